"""Keeps a tenant from owning a copy that is not active.

An owner can open its database from any other one, and then change it. So the bootstrap superuser
owns imports and retired copies. Only `datdba` changes, because `ALTER DATABASE ... OWNER` would
merge the grants of both roles. `pg_shdepend` still names the tenant's role, and prevents its DROP.
"""

from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer

_BOOTSTRAP_SUPERUSER_OID = 10
# A built-in role has no dependency, and therefore remains the owner.
_RECORDED_OWNER = """(SELECT refobjid FROM pg_shdepend
    WHERE (dbid, classid, objid, deptype) = (0, 'pg_database'::regclass, d.oid, 'o'))"""
OWNER_EXPRESSION = f"coalesce({_RECORDED_OWNER}, d.datdba)"
"""The OID of the role that owns `pg_database d` whenever that is active."""

_WITHHOLD_OWNERSHIP = f"""UPDATE pg_database d SET datdba = {_BOOTSTRAP_SUPERUSER_OID}
WHERE datname = {{}} AND datdba = {_RECORDED_OWNER}"""
_RESTORE_OWNERSHIP = f"""UPDATE pg_database d SET datdba = {_RECORDED_OWNER}
WHERE datname = {{}} AND datdba = {_BOOTSTRAP_SUPERUSER_OID} AND datdba <> {_RECORDED_OWNER}"""

BEGIN_TEMPORARY_OWNERSHIP = f"""{_RESTORE_OWNERSHIP.format("current_database()")} AND EXISTS (
    SELECT FROM pg_namespace WHERE has_schema_privilege('pg_database_owner', oid, 'USAGE')
        > has_schema_privilege('public', oid, 'USAGE')
    UNION ALL SELECT FROM pg_proc WHERE oid >= 16384 AND proacl::text ~ 'pg_database_owner'
    UNION ALL SELECT FROM pg_class WHERE oid >= 16384
        AND (relowner = 'pg_database_owner'::regrole OR relacl::text ~ 'pg_database_owner'))"""
"""Gives tenant code in an import the privileges of `pg_database_owner`, if that role has any.

Run `END_TEMPORARY_OWNERSHIP` in the same transaction, so that no other session sees the change.
"""
END_TEMPORARY_OWNERSHIP = _WITHHOLD_OWNERSHIP.format("current_database()")


def build_ownership_statement(database: str, is_active: bool) -> str:
    """Without a superuser, the statement does nothing, and the tenant owns all of its copies."""
    template = _RESTORE_OWNERSHIP if is_active else _WITHHOLD_OWNERSHIP
    statement = template.format(quote_literal(database))
    block = f"BEGIN IF current_setting('is_superuser')::bool THEN {statement}; END IF; END"
    return f"DO {quote_literal(block)}"


def format_membership_grant(role: str) -> str:
    """Return PL/pgSQL that gives the agent the rights of `role`, an expression of type regrole."""
    return f"""IF (CASE WHEN NOT current_setting('is_superuser')::bool
    THEN NOT (pg_has_role({role}, 'USAGE') AND pg_has_role({role}, 'SET')) END) THEN
    EXECUTE format('GRANT %s TO SESSION_USER WITH INHERIT TRUE, SET TRUE', {role});
END IF;"""


async def provide_owner_membership(server: PostgresServer, owner: str) -> None:
    """Without a superuser, only the owner's rights can create, close, rename or drop a database."""
    if not server.capabilities.is_superuser:
        grant = format_membership_grant(f"{quote_literal(quote_identifier(owner))}::regrole")
        await server.execute(f"DO {quote_literal(f'BEGIN {grant} END')}")
