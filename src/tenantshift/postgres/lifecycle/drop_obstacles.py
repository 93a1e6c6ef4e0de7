"""Removes what makes PostgreSQL refuse to drop the database of a deleted copy."""

import contextlib

import structlog

from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.state.ownership import provide_owner_membership

PUBLISHER_TIMEOUT_SECONDS = 10

_OBSTACLES_QUERY = """
SELECT datistemplate, datallowconn, EXISTS (SELECT FROM pg_prepared_xacts WHERE database = datname)
    OR EXISTS (SELECT FROM pg_subscription WHERE subdbid = d.oid)
FROM pg_database d WHERE datname = %s
"""
_PREPARED_QUERY = "SELECT gid, owner FROM pg_prepared_xacts WHERE database = current_database()"
_SUBSCRIPTIONS_QUERY = """
SELECT subname, subslotname FROM pg_subscription JOIN pg_database d ON d.oid = subdbid
WHERE datname = current_database()
"""

logger = structlog.get_logger()


async def remove_drop_obstacles(server: PostgresServer, database: str, was_live: bool) -> None:
    """Without `was_live`, a subscription's slot stays on its publisher, for the live copy."""
    subject = f"ALTER DATABASE {quote_identifier(database)}"
    for is_template, is_open, needs_session in await server.fetch_rows(_OBSTACLES_QUERY, database):
        if needs_session:
            if not is_open:
                await server.execute(f"{subject} CONNECTION LIMIT 0 ALLOW_CONNECTIONS true")
            await Fence(server, database).remove_login_block()
            await _remove_inner_obstacles(server, database, was_live)
        if is_template:
            await server.execute(f"{subject} IS_TEMPLATE false")


async def _remove_inner_obstacles(server: PostgresServer, database: str, was_live: bool) -> None:
    with contextlib.closing(await server.open_session(database)) as session:
        await _discard_prepared_transactions(server, session, database)  # One may lock its row.
        fence = Fence(server, database, [session.pid])
        await fence.set_access(is_allowed=False)
        await fence.terminate_sessions()
        await _discard_prepared_transactions(server, session, database)
        if session.is_superuser:  # They would run the tenant's functions as a superuser.
            await session.execute("UPDATE pg_event_trigger SET evtenabled = 'D'")
        for name, slot in await session.fetch_rows(_SUBSCRIPTIONS_QUERY):
            await _drop_subscription(session, quote_identifier(name), slot, was_live)


async def _discard_prepared_transactions(
    server: PostgresServer, session: SqlSession, database: str
) -> None:
    for identifier, owner in await session.fetch_rows(_PREPARED_QUERY):
        if not session.is_superuser:
            await provide_owner_membership(server, owner)
            await session.execute(f"SET ROLE {quote_identifier(owner)}")
        await session.execute(f"ROLLBACK PREPARED {quote_literal(identifier)}")
        await session.execute("RESET ROLE")
        logger.info("prepared_transaction_discarded", database=database, gid=identifier)


async def _drop_subscription(
    session: SqlSession, name: str, slot: str | None, drops_slot: bool
) -> None:
    await session.execute(f"ALTER SUBSCRIPTION {name} DISABLE")
    await session.execute(f"SET statement_timeout = '{PUBLISHER_TIMEOUT_SECONDS}s'")
    if drops_slot:
        with contextlib.suppress(SqlError):
            return await session.execute(f"DROP SUBSCRIPTION {name}")
    if slot:
        logger.warning("publisher_slot_kept", subscription=name, slot=slot)
    await session.execute(f"ALTER SUBSCRIPTION {name} SET (slot_name = NONE)")
    return await session.execute(f"DROP SUBSCRIPTION {name}")
