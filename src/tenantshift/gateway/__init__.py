"""The SQL gateway: a PostgreSQL wire-protocol proxy that follows tenants between servers."""
