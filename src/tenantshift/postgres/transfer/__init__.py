"""Copies a database between two agents. See journal/design/postgres-copy-engine.md."""
