"""General asyncio helpers. They use only the event loop's clock, so they run in simulation."""
