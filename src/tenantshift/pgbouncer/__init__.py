"""Runs PgBouncer: a supervisor owns its configuration, and two sidecars send it the routes."""
