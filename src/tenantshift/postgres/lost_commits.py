"""Marks a server that continues without commits, until its ledger has been checked.

The next generation hides the loss from the catalog, so an agent's memory would not suffice.
"""

import asyncio

from tenantshift.handoff.held_copies import describe_held_copy
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SqlSession
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import CopyId

_TABLE = "tenantshift.lost_commits"
RETRY_SECONDS = 2.0


async def mark_lost_commits(session: SqlSession) -> None:
    """The first commit of the next generation makes this durable."""
    await session.execute(f"CREATE TABLE IF NOT EXISTS {_TABLE} ()")


async def has_lost_commits(server: PostgresServer) -> bool:
    return await server.fetch_column("SELECT to_regclass(%s)::text", _TABLE) != [None]


async def clear_lost_commits(server: PostgresServer) -> None:
    await server.execute(f"DROP TABLE IF EXISTS {_TABLE}")


async def require_known_handoffs(server: PostgresServer, undecided: list[CopyId]) -> None:
    """A promoted standby may serve, because it has the freeze that preceded any handoff."""
    if undecided and await server.fetch_column("SELECT pg_last_wal_receive_lsn()") == [None]:
        await asyncio.sleep(RETRY_SECONDS)  # Each attempt takes a generation.
        raise UnavailableError(f"{describe_held_copy(undecided[0])}: start it, or declare it lost")
