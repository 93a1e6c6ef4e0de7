"""Sends requests to servers, stamped with the fences that the servers check."""

import asyncio
from collections import defaultdict
from typing import NamedTuple, TypedDict

from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.servers import check_not_recovering
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    UnavailableError,
)
from tenantshift.protocol.network import Network, ReplyT
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CatalogVersion

LONG_POLL_SECONDS = 2.0
REPLY_TIMEOUT_SECONDS = 5.0
MIN_OUTAGE_SECONDS = 1.5 * REPLY_TIMEOUT_SECONDS  # a failover alone costs one timeout
OUTAGE_RETENTION_SECONDS = 30.0
MAX_QUEUED_CONCURRENCY = 8


class _Outage(NamedTuple):
    start: float
    last_failure: float


class Recipient(TypedDict):
    server: str
    incarnation: int


class CommandHeader(Recipient):
    catalog: CatalogVersion
    released_revision: int


def get_recipient(server: ServerRecord) -> Recipient:
    """Return the common fields of a `ServerRequest`."""
    return {"server": server.name, "incarnation": server.incarnation}


class CommandSender:
    def __init__(self, network: Network, fleet: FleetView) -> None:
        self._client = ServerClient(network)
        self._fleet = fleet
        self._outages: dict[str, _Outage] = {}
        self._queues: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_QUEUED_CONCURRENCY)
        )

    def get_header(self, server_name: str, incarnation: int) -> CommandHeader:
        """Return the common fields of a command about a copy that was admitted in `incarnation`."""
        capacity = self._fleet.get_capacity(server_name)
        header = self._build_header(self._fleet.get_server(server_name), capacity.version)
        return {
            **header,
            "incarnation": incarnation,
            "released_revision": capacity.released_version,
        }

    def get_start_header(
        self, server_name: str, incarnation: int, workflow_id: str
    ) -> CommandHeader:
        """Like `get_header`, for a command that starts an import, export or creation.

        Its revision is that of a ledger with the workflow's reservation. See `floor_pruning`.
        """
        if workflow_id not in self._fleet.get_capacity(server_name).workflow_ids:
            raise UnavailableError(f"{workflow_id} has no reservation on server {server_name}")
        return self.get_header(server_name, incarnation)

    def get_state_header(self, server: ServerRecord) -> CommandHeader:
        """Return the common fields of a command that this very `server` record authorizes.

        The server orders seals and limits by version, so a stale record must not get a newer one.
        """
        return self._build_header(server, server.version)

    async def send(
        self, request: ServerRequest[ReplyT], timeout_seconds: float = REPLY_TIMEOUT_SECONDS
    ) -> ReplyT:
        """Send `request` to its server's primary, once."""
        endpoint = self._fleet.get_endpoint(self._fleet.get_server(request.server))
        get_time = asyncio.get_running_loop().time
        sent_at = get_time()
        try:
            reply = await self._client.call(endpoint, request, timeout_seconds)
        except TRANSIENT_ERRORS:
            earlier = self._outages.get(request.server)
            self._outages[request.server] = _Outage(
                earlier.start if earlier else sent_at, get_time()
            )
            raise
        self._outages.pop(request.server, None)
        return reply

    async def send_queued(self, request: ServerRequest[ReplyT]) -> ReplyT:
        """Like `send`, for requests that no move slot bounds, such as those of staged moves."""
        async with self._queues[request.server]:
            return await self.send(request)

    def list_unreachable_servers(self) -> list[str]:
        """Return the servers that send this process no heartbeats, or keep failing its calls."""
        expiry = asyncio.get_running_loop().time() - OUTAGE_RETENTION_SECONDS
        self._outages = {name: o for name, o in self._outages.items() if o.last_failure > expiry}
        failing = {
            n for n, o in self._outages.items() if o.last_failure - o.start > MIN_OUTAGE_SECONDS
        }
        get_heartbeats = self._fleet.heartbeats.get_recent_heartbeats
        return [name for name in self._fleet.servers if name in failing or not get_heartbeats(name)]

    def _build_header(self, server: ServerRecord, version: int) -> CommandHeader:
        """Raises `UnavailableError` while the records may be old."""
        check_not_recovering(self._fleet.region)
        if not self._fleet.is_confirmed(server):
            raise UnavailableError(f"server {server.name} has not confirmed its records yet")
        catalog = CatalogVersion(self._fleet.identity, version, self._fleet.boot_id)
        return {**get_recipient(server), "catalog": catalog, "released_revision": 0}
