"""The region's PostgreSQL servers, stored so that a gateway starts without the control plane."""

import asyncio
import contextlib
import time
from pathlib import Path

import msgspec
import structlog
from msgspec import Struct

from tenantshift.concurrency.tasks import get_first_result
from tenantshift.protocol.errors import InvalidRequestError, TenantshiftError, UnavailableError
from tenantshift.protocol.gateways import FindActiveEpoch, ListPostgresServers
from tenantshift.protocol.network import Network
from tenantshift.protocol.types import Redirect, ServerEndpoint
from tenantshift.router.orchestrators import OrchestratorClient
from tenantshift.runtime.data_directory import replace_file
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

FILE_NAME = "servers.json"
REQUEST_TIMEOUT_SECONDS = 1.0
MAX_CONCURRENT_SEARCHES = 4

logger = structlog.get_logger()


class _StoredServers(Struct):
    endpoints: dict[str, ServerEndpoint] = {}
    primary_orders: dict[str, tuple[int, int, int]] = {}
    """By server: its incarnation, and the greatest `PrimaryIdentity.order` seen in it."""
    gateway_times: dict[str, float] = {}
    """By the SQL address of a gateway: the time at which this gateway first listed it."""
    format_version: int = FORMAT_VERSION


class ServerDirectory:
    """The file is only a cache. A missing, damaged or unwritable one stops nothing."""

    def __init__(self, network: Network, orchestrators: OrchestratorClient, path: Path) -> None:
        self._network = network
        self._orchestrators = orchestrators
        self._path = path
        self._servers = _StoredServers()
        try:
            self._servers = decode_stored_json(path.read_bytes(), _StoredServers, path)
        except FileNotFoundError:
            pass
        except (OSError, InvalidRequestError) as error:
            logger.warning("servers_not_loaded", error=str(error))
        self._digest = b""
        self._change_count = self._stored_change_count = 0
        self._search_slots = asyncio.Semaphore(MAX_CONCURRENT_SEARCHES)

    def get_current_endpoint(self, known: ServerEndpoint) -> ServerEndpoint:
        """Return `known`, unless the catalog has other agents for that incarnation."""
        listed = self._servers.endpoints.get(known.name, known)
        return listed if self._digest and listed.incarnation == known.incarnation else known

    def get_primary_order(self, endpoint: ServerEndpoint) -> tuple[int, int]:
        stored = self._servers.primary_orders.get(endpoint.name)
        return stored[1:] if stored and stored[0] == endpoint.incarnation else (0, 0)

    def set_primary_order(self, endpoint: ServerEndpoint, order: tuple[int, int]) -> None:
        self._servers.primary_orders[endpoint.name] = endpoint.incarnation, *order
        self._change_count += 1

    def record_gateways(self, addresses: list[str]) -> dict[str, float]:
        """Return the wall time at which each of `addresses`, and each earlier one, was recorded."""
        servers = self._servers
        servers.gateway_times = dict.fromkeys(addresses, time.time()) | servers.gateway_times
        self._change_count += 1
        return servers.gateway_times

    async def refresh_servers(self) -> None:
        with contextlib.suppress(TenantshiftError):
            request = ListPostgresServers(self._digest)
            if reply := await self._orchestrators.call(request, REQUEST_TIMEOUT_SECONDS):
                self._servers.endpoints = {endpoint.name: endpoint for endpoint in reply.endpoints}
                self._digest = reply.digest
                self._change_count += 1

    async def store_servers(self) -> None:
        if self._stored_change_count != (change_count := self._change_count):
            await asyncio.to_thread(replace_file, self._path, msgspec.json.encode(self._servers))
            self._stored_change_count = change_count

    async def search_servers(self, tenant: str) -> Redirect:
        """Ask every agent for the tenant's active copy. Raises `UnavailableError` without one."""

        async def ask_agent(endpoint: ServerEndpoint, address: str) -> Redirect:
            request = FindActiveEpoch(
                tenant, server=endpoint.name, incarnation=endpoint.incarnation
            )
            if epoch := await self._network.call(address, request, REQUEST_TIMEOUT_SECONDS):
                return Redirect(endpoint, epoch, b"")
            raise UnavailableError(f"{endpoint.name} has no active copy of tenant {tenant}")

        async with self._search_slots:
            if endpoints := self._servers.endpoints.values():
                with contextlib.suppress(TenantshiftError):
                    return await get_first_result(
                        ask_agent(item, address) for item in endpoints for address in item.addresses
                    )
        raise UnavailableError(f"no orchestrator or agent has located tenant {tenant}")
