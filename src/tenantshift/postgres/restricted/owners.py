"""Gives an agent the rights of the roles that own a database's objects."""

from collections.abc import Collection

from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.protocol.errors import FailureCause, RefusedError

_ACL_COLUMNS = {
    "pg_attribute": "attacl",
    "pg_class": "relacl",
    "pg_largeobject_metadata": "lomacl",
    "pg_namespace": "nspacl",
    "pg_proc": "proacl",
    "pg_type": "typacl",
}
_ACLS = " UNION ".join(
    f"SELECT {column}::text FROM {name}" for name, column in _ACL_COLUMNS.items()
)
# The agents' own roles can own temporary objects.
_OWNERS = """
SELECT rolname::text FROM pg_roles WHERE NOT rolsuper AND rolname !~ '^(pg|tenantshift_import)_'
    AND rolname <> current_user AND oid IN (
        SELECT refobjid FROM pg_shdepend, pg_database d
        WHERE datname = {database} AND deptype = 'o'
            AND (dbid = d.oid OR (dbid, classid, objid) = (0, d.tableoid, d.oid)) {others})
ORDER BY 1
"""
_OWNERS_QUERY = _OWNERS.format(database="%s", others="")
ACTING_ROLES_QUERY = _OWNERS.format(
    database="current_database()",
    others=f"""UNION SELECT grantor FROM (
        {_ACLS} UNION SELECT datacl::text FROM pg_database WHERE datname = current_database()
    ) acls(acl), aclexplode(nullif(acl, '{{}}')::aclitem[])""",
)
_MISSING_MEMBERSHIPS_QUERY = """
SELECT name, current_user::text FROM unnest(%s::name[]) name
WHERE NOT (pg_has_role(name, 'USAGE') AND pg_has_role(name, 'SET'))
"""


async def read_acting_roles(session: SqlSession) -> list[str]:
    """Return the owners and grantors in the session's database, as which a restore must act."""
    return [name for (name,) in await session.fetch_rows(ACTING_ROLES_QUERY)]


def build_membership_grant(role: str, member: str) -> str:
    role, member = quote_identifier(role), quote_identifier(member)
    return f"GRANT {role} TO {member} WITH INHERIT TRUE, SET TRUE"


async def join_roles(server: PostgresServer, names: Collection[str]) -> None:
    """Make the agent a member of `names`. That adds nothing to its `ADMIN OPTION` on them."""
    for name, agent in await server.fetch_rows(_MISSING_MEMBERSHIPS_QUERY, list(names)):
        try:
            await server.execute(build_membership_grant(name, agent))
        except SqlError as error:
            raise RefusedError(
                f'the agent cannot act as role "{name}" ({error}): run '
                f"GRANT {quote_identifier(name)} TO {quote_identifier(agent)} WITH ADMIN TRUE",
                cause=FailureCause.TENANT,
            ) from None


async def provide_owner_rights(server: PostgresServer, database: str) -> None:
    """Let the agent dump and read `database`."""
    if not server.capabilities.is_superuser:
        await join_roles(server, await server.fetch_column(_OWNERS_QUERY, database))
