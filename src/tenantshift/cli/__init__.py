"""The `tenantshift` command."""
