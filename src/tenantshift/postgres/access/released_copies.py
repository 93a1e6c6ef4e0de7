"""Keeps stale routes out of a released database, which has the same name and OID as before."""

from tenantshift.postgres.access.router_sessions import terminate_router_sessions
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.postgres.state.own_settings import build_own_setting
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.gateways import format_release_setting
from tenantshift.protocol.types import CopyId


async def fence_routes(
    server: PostgresServer, gateways: GatewayClient, copy: CopyId, database: str
) -> None:
    """Call this once `LocateDatabase` refuses `copy`.

    A gateway's sessions look like those of direct clients. So all sessions end, unless each
    gateway confirms that it has closed its own. Only a superuser can set the mark that stops the
    other gateways, so any other agent waits for them.
    """
    if not await server.fetch_rows("SELECT FROM pg_database WHERE datname = %s", database):
        return
    setting, is_marked = format_release_setting(copy.tenant), server.capabilities.is_superuser
    if is_marked:
        await server.execute(f"ALTER DATABASE {quote_identifier(database)} SET {setting} = on")
    await terminate_router_sessions(server, database)
    if not await gateways.close_copy(copy):
        if not is_marked:
            raise UnavailableError(f"a gateway has not confirmed the release of {copy.tenant}")
        await Fence(server, database).terminate_sessions()


async def admit_routes(server: PostgresServer, tenant: str, database: str) -> None:
    """Undo `fence_routes` for a database that becomes `tenant` again."""
    setting = format_release_setting(tenant)
    await server.execute(build_own_setting(database, setting, None))
