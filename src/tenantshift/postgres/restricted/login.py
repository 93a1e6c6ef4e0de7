"""The temporary login whose sessions restore and write an import.

Such a session evaluates the tenant's checks, generated columns and index expressions. Its role has
only the rights of the tenant's owners, so `RESET ROLE` gains nothing.
"""

import contextlib
import secrets
from collections.abc import Callable, Collection

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.restricted.owners import build_membership_grant
from tenantshift.postgres.schema.properties import revoke_properties
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession

LOGIN_PREFIX = "tenantshift_import_"
MAX_CONNECTION_SECONDS = 60
"""The password expires then, also if the agent has crashed."""

SESSION_SETUP = (
    "SET lock_timeout = 0",  # These sessions wait for each other's loads and index builds.
    "SET max_parallel_workers = 0",
)
_EXPIRY_QUERY = f"SELECT (now() + interval '{MAX_CONNECTION_SECONDS} s')::text"
_UNUSED_LOGINS_QUERY = f"""
SELECT rolname FROM pg_roles r WHERE starts_with(rolname, '{LOGIN_PREFIX}')
    AND (NOT rolcanlogin OR rolvaliduntil < now())
    AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE usesysid = r.oid)
    AND NOT EXISTS (SELECT FROM pg_shdepend WHERE refobjid = r.oid AND dbid <> 0)
"""


async def open_login_sessions(
    server: PostgresServer,
    database: str,
    encoding: str,
    role_names: Collection[str],
    session_count: int,
    add_session: Callable[[SqlSession], None],
) -> None:
    """Pass each new session to `add_session`. The agent owns `database`, or is in its owner.

    Afterwards the database has no grant and no other session, and the login cannot connect again.
    """
    login, password = f"{LOGIN_PREFIX}{secrets.token_hex(8)}", secrets.token_urlsafe(24)
    target, pids = f"DATABASE {quote_identifier(database)}", []
    await revoke_properties(server, database)
    async with server.borrow_session() as agent:
        verifier, expiry = (
            agent.compute_verifier(login, password),
            await agent.fetch_value(_EXPIRY_QUERY),
        )
        await agent.execute(
            f"CREATE ROLE {login} LOGIN PASSWORD '{verifier}' VALID UNTIL {quote_literal(expiry)}",
            *(build_membership_grant(name, login) for name in role_names),
            f"GRANT CONNECT ON {target} TO {login}",
            f"ALTER {target} ALLOW_CONNECTIONS true CONNECTION LIMIT -1",
        )

    async def open_session() -> None:
        session = await server.open_session(database, encoding, user=login, password=password)
        add_session(session)
        pids.append(session.pid)
        await session.execute(*SESSION_SETUP)

    try:
        await gather_all(open_session() for _ in range(session_count))
    finally:
        await server.execute(
            f"ALTER {target} ALLOW_CONNECTIONS false",
            f"REVOKE CONNECT ON {target} FROM {login}",
            f"ALTER ROLE {login} NOLOGIN",
        )
    await Fence(server, database, pids).terminate_sessions()


async def drop_unused_logins(server: PostgresServer) -> None:
    """A login that owns part of an unfinished import remains until that is dropped."""
    if not server.capabilities.is_superuser:
        for name in await server.fetch_column(_UNUSED_LOGINS_QUERY):
            with contextlib.suppress(SqlError):
                await server.execute(f"DROP ROLE {quote_identifier(name)}")
