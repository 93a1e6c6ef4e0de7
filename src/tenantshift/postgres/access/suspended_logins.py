"""Finds the logins that an operator has suspended, although a database of the server uses them.

A move does not carry such a role, but the target's copy of it could read the tenant through PUBLIC.
The names enter no tenant's history, which would outlast the suspension.
"""

from tenantshift.postgres.access.role_history import CAN_LOG_IN, EXCLUDED_NAMES, IS_DISABLED
from tenantshift.postgres.schema.role_uses import find_using_databases, list_inactive_databases
from tenantshift.postgres.schema.roles import INTERNAL_ROLE_PREFIX
from tenantshift.postgres.sql.catalog_text import has_invalid_bytes
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.names import BUILT_IN_DATABASES

# A role without LOGIN, a password or an observed session is a group.
_CANDIDATES_QUERY = f"""
SELECT rolname FROM pg_authid r
WHERE NOT ({CAN_LOG_IN} OR {IS_DISABLED} OR rolsuper)
    AND NOT starts_with(rolname, '{INTERNAL_ROLE_PREFIX}') AND rolname NOT IN ({EXCLUDED_NAMES})
    AND (rolcanlogin OR rolpassword IS NOT NULL
        OR rolname IN (SELECT role_name FROM tenantshift.logins WHERE is_carried))
"""


async def list_suspended_logins(server: PostgresServer, database: str) -> list[str]:
    names = await server.fetch_column(_CANDIDATES_QUERY, database)
    if not (names := [name for name in names if not has_invalid_bytes(name)]):
        return []
    ignored = [server.maintenance_database, *BUILT_IN_DATABASES]
    ignored += await list_inactive_databases(server)
    return sorted(await find_using_databases(server, names, ignored))
