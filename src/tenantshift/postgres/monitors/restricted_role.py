"""What `doctor` says about a server whose agent has no superuser."""

from tenantshift.postgres.fencing.database_access import CAN_ALTER_DATABASE
from tenantshift.postgres.schema.role_rights import (
    find_missing_administration,
    find_unknown_passwords,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.settings_check import IS_PLUGIN_ALLOWED
from tenantshift.postgres.state.ownership import provide_owner_membership
from tenantshift.postgres.state.vendor_objects import IS_VENDOR_DATABASE
from tenantshift.protocol.postgres import DatabaseRole, Finding

_MANUAL = "see docs/postgresql-managed.md"
_LIMITS = [
    Finding(
        "warning",
        "without a superuser, these checks cannot run: free disk space, orphaned files, WAL "
        "archiving, pg_hba.conf rules for clients' addresses, unknown passwords of other logins, "
        "dictionary and stop-word files, preloaded libraries, custom settings in postgresql.conf, "
        "lost clients and a suspended postmaster. File counts are estimates",
        f"set --byte-budget, and restrict access to the gateways; {_MANUAL}",
    ),
    Finding(
        "warning",
        "tenantshift assumes that a failover to a standby that it cannot see keeps every "
        "acknowledged commit, and stops the earlier primary. Direct clients are admitted before an "
        "agent has checked the server",
        f"confirm that with the vendor, and connect through the gateways; {_MANUAL}",
    ),
]
_VENDOR_DATABASES_QUERY = f"SELECT datname FROM pg_database WHERE {IS_VENDOR_DATABASE} ORDER BY 1"
_LOGINS_QUERY = """
SELECT rolname FROM pg_roles WHERE rolcanlogin AND pg_has_role(oid, 'MEMBER WITH ADMIN OPTION')
"""
_OWNERS_QUERY = f"""
SELECT DISTINCT pg_get_userbyid(datdba) FROM pg_database
WHERE datname = ANY(%s::name[]) AND NOT pg_has_role(datdba, 'USAGE') AND {CAN_ALTER_DATABASE}
"""
_HIDDEN_DEFAULTS_QUERY = """
SELECT DISTINCT split_part(item, '=', 1) FROM pg_db_role_setting, unnest(setconfig) item
WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
    AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND (setrole, setdatabase) <> (0, 0) AND item !~ '^tenantshift[.]' ORDER BY 1
"""


async def prepare_inspection(server: PostgresServer, databases: list[str]) -> None:
    """Get the right to connect to `databases`, adopted or not, and the current verifiers."""
    for owner in await server.fetch_column(_OWNERS_QUERY, databases):
        await provide_owner_membership(server, owner)
    await server.refresh_verifiers(await server.fetch_column(_LOGINS_QUERY), 0)


async def check_restricted_role(server: PostgresServer, roles: list[DatabaseRole]) -> list[Finding]:
    """`roles` are those that moves from this server carry."""
    if server.capabilities.is_superuser:
        return []
    conflicts = [
        await find_missing_administration(server, roles),
        *await find_unknown_passwords(server, roles),
    ]
    findings = [*(Finding("error", *conflict) for conflict in conflicts if conflict), *_LIMITS]
    if await server.fetch_column(f"SELECT {IS_PLUGIN_ALLOWED}") != [True]:
        problem = "output_plugin_libraries lacks test_decoding, so moves use dump"
        findings.append(Finding("error", problem, "add it in the server's parameters"))
    if names := await server.fetch_column(_HIDDEN_DEFAULTS_QUERY):
        problem = f"the agent cannot see the server's values of {', '.join(names)}"
        fix = "reset those settings of its role and of its database"
        findings.append(Finding("warning", problem, fix))
    if names := await server.fetch_column(_VENDOR_DATABASES_QUERY):
        problem = f"the vendor's databases are ignored: {', '.join(names)}"
        findings.append(Finding("warning", problem, "keep no data in them"))
    return findings
