"""A sidecar's requests to the supervisor of its PgBouncer."""

from pathlib import Path

from msgspec import Struct, field

from tenantshift.protocol.errors import UnreachableError
from tenantshift.protocol.network import Network, ReplyT, Request
from tenantshift.protocol.postgres import DatabaseDirectory, DatabaseLocation
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.routing import RouteSet
from tenantshift.protocol.types import ServerEndpoint

ADDRESS_FILE_NAME = "supervisor.address"
REQUEST_TIMEOUT_SECONDS = 5.0


class StoredRoute(Struct, frozen=True):
    server: str | None
    location: DatabaseLocation


class AddRoutes(Request[dict[str, StoredRoute]], frozen=True):
    """Older locations and password hashes than those that the supervisor has are ignored.

    The reply has the stored route of each tenant whose location was ignored.
    """

    endpoint: ServerEndpoint
    directory: DatabaseDirectory
    lost_routes: dict[str, StoredRoute] = field(default_factory=dict)
    """By tenant, the stored routes that `directory` replaces although it is older."""
    orchestrator_addresses: list[str] = field(default_factory=list)


class RemoveRoutes(Request[None], frozen=True):
    max_epochs: dict[str, int]  # by tenant


class GetStoredRoutes(Request[RouteSet], frozen=True):
    pass


class PoolerReport(Struct, frozen=True):
    boot_id: str
    problems: list[Problem]
    conflicting_roles: list[str]
    default_pool_mode: str


class GetPoolerReport(Request[PoolerReport], frozen=True):
    """Fails unless PgBouncer's console answers."""


class GetServerTlsParameters(Request[dict[str, str]], frozen=True):
    """The reply has the libpq parameters that match PgBouncer's TLS settings toward servers."""


class SupervisorClient:
    def __init__(self, network: Network, directory: Path) -> None:
        self._network = network
        self._address_file = directory / ADDRESS_FILE_NAME

    async def call(
        self, request: Request[ReplyT], timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> ReplyT:
        try:
            address = self._address_file.read_text()
        except FileNotFoundError:
            raise UnreachableError(f"{self._address_file} does not exist yet") from None
        return await self._network.call(address, request, timeout_seconds)
