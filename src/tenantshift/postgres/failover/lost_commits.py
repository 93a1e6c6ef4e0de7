"""Marks a server that lacks commits, or may lack them, until its ledger has been checked.

The next generation hides the loss from the catalog, so an agent's memory would not suffice.
"""

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession

_TABLE = "tenantshift.lost_commits"
_START_TABLE = "tenantshift.checked_start"


async def mark_lost_commits(session: SqlSession) -> None:
    """The first commit of the next generation makes this durable."""
    await session.execute(f"CREATE TABLE IF NOT EXISTS {_TABLE} ()")


async def has_lost_commits(server: PostgresServer) -> bool:
    return await server.fetch_column("SELECT to_regclass(%s)::text", _TABLE) != [None]


async def clear_lost_commits(server: PostgresServer) -> None:
    await server.execute(f"DROP TABLE IF EXISTS {_TABLE}")


async def has_restarted(server: PostgresServer) -> bool:
    """Return whether PostgreSQL has started, possibly on an old disk, since `record_start`."""
    await server.execute(f"CREATE TABLE IF NOT EXISTS {_START_TABLE} (start_time bigint NOT NULL)")
    return await server.fetch_column(f"TABLE {_START_TABLE}") not in ([], [server.start_time])


async def record_start(server: PostgresServer) -> None:
    """Call `has_restarted` first. The next ledger record makes this durable."""
    await server.execute(
        f"DELETE FROM {_START_TABLE}", f"INSERT INTO {_START_TABLE} VALUES ({server.start_time})"
    )
