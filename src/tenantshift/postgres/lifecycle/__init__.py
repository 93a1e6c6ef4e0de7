"""Creates, measures and drops the copies of tenants."""
