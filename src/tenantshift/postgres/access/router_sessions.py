"""Ends the sessions of routers, which check a copy's epoch only when they connect."""

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.postgres import ROUTER_LOCK_KEY

_ROUTER_SESSIONS_QUERY = f"""
SELECT pid FROM pg_locks JOIN pg_database d ON d.oid = database
WHERE datname = %s AND (locktype, classid, objid, objsubid)
    = ('advisory', {ROUTER_LOCK_KEY >> 32}, {ROUTER_LOCK_KEY & 0xFFFFFFFF}, 1)
"""


async def terminate_router_sessions(server: PostgresServer, database: str) -> None:
    """Call this once `LocateDatabase` refuses the copy. Direct clients stay connected."""
    await server.terminate_backends(await server.fetch_column(_ROUTER_SESSIONS_QUERY, database))
