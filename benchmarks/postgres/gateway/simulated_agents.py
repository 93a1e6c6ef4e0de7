"""Lightweight servers that also answer a gateway like the two agents of a server with standbys.

They name one real PostgreSQL server as their primary. A gateway follows them as it would real
ones, but none of their tenants has a database.
"""

from benchmarks.scale.servers import ServerHost
from benchmarks.scale.workers import Region
from tenantshift.protocol import gateways, postgres, role_lookup
from tenantshift.protocol.network import Dispatcher

QUOTA = 15
_REQUEST_TYPES = (
    *(gateways.LocateTenant, gateways.WatchCopies, gateways.RenewQuota, gateways.ConfirmPrimary),
    *(gateways.GetLoginFacts, postgres.GetConnectionDetails, role_lookup.ReportRoles),
)


class SimulatedRegion(Region):
    """Adds the agents' handlers to each server that it serves."""

    postgres_port: int

    async def serve_rpc(self, dispatcher: Dispatcher, port: int = 0) -> str:
        for request_type in _REQUEST_TYPES:
            dispatcher.register(request_type, self._handle_request)
        return await super().serve_rpc(dispatcher, port)

    async def _handle_request(self, request: object) -> object:
        address, mode = ("127.0.0.1", self.postgres_port), gateways.PoolMode.TRANSACTION
        primary = gateways.PrimaryIdentity(*address, 1, 1, 0, 15)
        match request:
            case gateways.LocateTenant(copy=copy):
                location = postgres.DatabaseLocation(*address, copy.tenant, copy.epoch, 1, 0, 15, 1)
                return gateways.TenantLocation(location, mode)
            case gateways.WatchCopies():
                return gateways.WatchReply(primary, [])
            case gateways.RenewQuota():
                return gateways.QuotaGrant(QUOTA, QUOTA, 5)
            case gateways.ConfirmPrimary():
                return gateways.PrimaryConfirmation(*address, 1, 0.0, "postgres")
            case gateways.GetLoginFacts():
                return gateways.LoginFacts(primary, mode, None, 0, None)
            case postgres.GetConnectionDetails():
                return {}
        return []


def create_agent_host(
    region: Region, names: list[str], dispatcher: Dispatcher, postgres_port: int, **options: object
) -> ServerHost:
    simulated_region = SimulatedRegion(*region)
    simulated_region.postgres_port = postgres_port
    return ServerHost(simulated_region, names, dispatcher, postgres.AGENT_COUNT, **options)
