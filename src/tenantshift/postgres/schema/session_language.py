"""Gives an agent's session PL/pgSQL in a tenant's database that has dropped it."""

import secrets

from tenantshift.postgres.sql.session import SqlSession

IS_PERMANENT_LANGUAGE = "(lanispl OR oid < 16384)"

_LANGUAGE_QUERY = """
SELECT lanname FROM pg_language JOIN pg_proc p ON p.oid = lanplcallfoid
WHERE lanname = 'plpgsql' OR pronamespace = pg_my_temp_schema()
"""
# The language is dropped with its handlers when the session ends. It is untrusted, so only a
# superuser can write code in it. Without `lanispl`, pg_dump omits it.
_CREATE_LANGUAGE = """
SET LOCAL session_replication_role = replica;
CREATE FUNCTION pg_temp.tenantshift_call_handler() RETURNS language_handler
    LANGUAGE c AS '$libdir/plpgsql', 'plpgsql_call_handler';
CREATE FUNCTION pg_temp.tenantshift_inline_handler(internal) RETURNS void
    LANGUAGE c STRICT AS '$libdir/plpgsql', 'plpgsql_inline_handler';
REVOKE ALL ON FUNCTION pg_temp.tenantshift_call_handler, pg_temp.tenantshift_inline_handler
    FROM PUBLIC;
CREATE LANGUAGE {0} HANDLER pg_temp.tenantshift_call_handler
    INLINE pg_temp.tenantshift_inline_handler;
UPDATE pg_language SET lanispl = false WHERE lanname = '{0}'
"""


async def provide_language(session: SqlSession) -> str:
    """Return the name under which `session` can use PL/pgSQL."""
    name: str | None = await session.fetch_value(_LANGUAGE_QUERY)
    if name is None:
        name = f"tenantshift_{secrets.token_hex(8)}"
        await session.execute(_CREATE_LANGUAGE.format(name))
    return name
