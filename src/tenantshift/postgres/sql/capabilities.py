"""What the agent's role may do on a server. A managed service gives nobody a superuser."""

from typing import NamedTuple

from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.errors import RefusedError

MIN_RESTRICTED_VERSION = 16
"""Before it, `CREATEROLE` has other rules, and a membership has no `INHERIT` or `SET` option."""
RESTRICTED_MAINTENANCE_DATABASE = "postgres"

_RIGHTS_QUERY = """
SELECT pg_has_role('pg_checkpoint', 'USAGE'), array_remove(ARRAY[
    CASE WHEN NOT rolcreatedb THEN 'ALTER ROLE {role} CREATEDB' END,
    CASE WHEN NOT rolcreaterole THEN 'ALTER ROLE {role} CREATEROLE' END,
    CASE WHEN NOT rolreplication AND pg_has_role(to_regrole('rds_replication'), 'USAGE') IS NOT true
        THEN 'ALTER ROLE {role} REPLICATION' END,
    CASE WHEN NOT pg_has_role('pg_monitor', 'USAGE') THEN 'GRANT pg_monitor TO {role}' END,
    CASE WHEN NOT pg_has_role('pg_signal_backend', 'USAGE')
        THEN 'GRANT pg_signal_backend TO {role}' END,
    CASE WHEN NOT has_database_privilege(current_database(), 'CREATE')
        THEN 'GRANT CREATE ON DATABASE {database} TO {role}' END], NULL)
FROM pg_roles WHERE rolname = current_user
"""


class ServerCapabilities(NamedTuple):
    """The defaults are those of a superuser. See journal/design/managed-servers.md."""

    is_superuser: bool = True
    """Whether the agent can write catalogs, read `pg_authid`, and use files and programs."""
    can_checkpoint: bool = True


SUPERUSER_CAPABILITIES = ServerCapabilities()


async def detect_capabilities(session: SqlSession, host_count: int) -> ServerCapabilities:
    """Raise `RefusedError` with the missing grants, if the role cannot be an agent's."""
    if session.is_superuser:
        return SUPERUSER_CAPABILITIES
    role, database = map(quote_identifier, (session.info.user, session.info.dbname))
    if session.major_version < MIN_RESTRICTED_VERSION:
        raise RefusedError(
            f"before PostgreSQL {MIN_RESTRICTED_VERSION}, the agent needs a superuser: "
            f"ALTER ROLE {role} SUPERUSER"
        )
    if host_count > 1 or session.info.dbname != RESTRICTED_MAINTENANCE_DATABASE:
        raise RefusedError(
            f"role {role} is no superuser: give the connection string only one host, which "
            f"always leads to the primary, and dbname={RESTRICTED_MAINTENANCE_DATABASE}"
        )
    ((can_checkpoint, fixes),) = await session.fetch_rows(_RIGHTS_QUERY)
    if fixes:
        statements = "; ".join(fix.format(role=role, database=database) for fix in fixes)
        raise RefusedError(f"the agent's role is no superuser, and lacks rights: {statements}")
    return ServerCapabilities(is_superuser=False, can_checkpoint=can_checkpoint)
