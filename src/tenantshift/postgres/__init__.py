"""The agent that drives a PostgreSQL server."""
