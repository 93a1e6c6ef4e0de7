"""The processes that run jobs off the event loop that serves tenants."""
