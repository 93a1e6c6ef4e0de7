"""Runs one PostgreSQL instance for `tenantshift up`: under Patroni, if its server has several."""
