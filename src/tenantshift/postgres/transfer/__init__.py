"""Copies a database between two agents. See journal/postgres-copy-engine.md."""
