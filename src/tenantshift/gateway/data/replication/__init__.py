"""Relays logical replication connections, and keeps their streams continuous across moves."""
