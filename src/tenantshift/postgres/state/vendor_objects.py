"""The roles and databases that a managed service reserves for itself."""

_VENDOR_LOGINS = [
    *("rdsadmin", "rdsrepladmin", "rdstopmgr", "rdsproxyadmin", "azuresu"),
    *("cloudsqladmin", "cloudsqlagent", "cloudsqlimportexport", "cloudsqlreplica"),
    *("cloudsqlconnpooladmin", "cloudsqlobservability"),
]
_VENDOR_DATABASES = ["azure_maintenance", "azure_sys"]

IS_SERVICE_ROLE = f"(rolname = session_user OR rolname = ANY(ARRAY{_VENDOR_LOGINS}::name[]))"
"""An SQL condition: the role is the agent's or the vendor's, so no move carries it."""
IS_VENDOR_DATABASE = f"""(NOT current_setting('is_superuser')::bool AND EXISTS (
    SELECT FROM pg_roles WHERE pg_roles.oid = datdba AND rolsuper AND datname <> 'postgres'
        AND (datname = rolname OR datname = ANY(ARRAY{_VENDOR_DATABASES}::name[]))))"""
"""An SQL condition on `pg_database`. `rdsadmin` and `cloudsqladmin` have their owners' names."""
