"""Runs one PostgreSQL server process for `tenantshift up`."""
