"""Marks a server that continues without commits, until its ledger has been checked.

The next generation hides the loss from the catalog, so an agent's memory would not suffice.
"""

from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SqlSession

_TABLE = "tenantshift.lost_commits"


async def mark_lost_commits(session: SqlSession) -> None:
    """The first commit of the next generation makes this durable."""
    await session.execute(f"CREATE TABLE IF NOT EXISTS {_TABLE} ()")


async def has_lost_commits(server: PostgresServer) -> bool:
    return await server.fetch_column("SELECT to_regclass(%s)::text", _TABLE) != [None]


async def clear_lost_commits(server: PostgresServer) -> None:
    await server.execute(f"DROP TABLE IF EXISTS {_TABLE}")
