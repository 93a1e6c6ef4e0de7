"""Keeps stale routes out of a released database, which has the same name and OID as before."""

from tenantshift.postgres.access.router_sessions import terminate_router_sessions
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.protocol.gateways import format_release_setting
from tenantshift.protocol.types import CopyId


async def fence_routes(
    server: PostgresServer, gateways: GatewayClient, copy: CopyId, database: str
) -> None:
    """Call this once `LocateDatabase` refuses `copy`.

    A gateway's sessions look like those of direct clients. So all sessions end, unless each
    gateway confirms that it has closed its own.
    """
    if not await server.fetch_rows("SELECT FROM pg_database WHERE datname = %s", database):
        return
    setting = format_release_setting(copy.tenant)
    await server.execute(f"ALTER DATABASE {quote_identifier(database)} SET {setting} = on")
    await terminate_router_sessions(server, database)
    if not await gateways.close_copy(copy):
        await Fence(server, database).terminate_sessions()


async def admit_routes(server: PostgresServer, tenant: str, database: str) -> None:
    """Undo `fence_routes` for a database that becomes `tenant` again."""
    setting = format_release_setting(tenant)
    await server.execute(f"ALTER DATABASE {quote_identifier(database)} RESET {setting}")
