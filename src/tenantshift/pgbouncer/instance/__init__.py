"""Runs one PgBouncer process for `tenantshift up`."""
