"""An agent's requests to the region's gateways, and its record of the copies that each serves."""

import asyncio
import contextlib
import math
from dataclasses import dataclass, field

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.state.standby_grants import StandbyGrants
from tenantshift.protocol.errors import (
    FailureCause,
    MoveWaitingError,
    OutcomeUnknownError,
    RefusedError,
    TenantshiftError,
    UnavailableError,
    UnreachableError,
)
from tenantshift.protocol.gateways import (
    WATCH_INTERVAL_SECONDS,
    CloseCopy,
    GatewayAddress,
    IsGatewayRemoved,
    ListGateways,
    ListQuotaHolders,
    LoginMethod,
    ProbeLogins,
    ProbeServer,
    RefreshTenant,
    ThrottleWrites,
    WatchCopies,
)
from tenantshift.protocol.network import Network, ReplyT, Request
from tenantshift.protocol.types import CopyId, MoveParameters, ServerEndpoint
from tenantshift.router.orchestrators import OrchestratorClient

SILENCE_SECONDS = 6 * WATCH_INTERVAL_SECONDS
"""A gateway that has sent no request for this long is not asked to pause."""
PAUSE_REPLY_SECONDS = 0.5
"""A cutover continues without a gateway whose reply is this late."""
REQUEST_TIMEOUT_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 2.0
ROLES_PER_PROBE = 16
ROUND_TRIP_SAMPLE_COUNT = 5
MAX_MEASUREMENT_SECONDS = 0.1
MAX_WAIT_SECONDS = 30.0
"""A move rolls back after this wait for a gateway, because its slots would hold other moves."""


@dataclass
class _GatewayRecord:
    seen_at: float = -math.inf
    watches: dict[int, tuple[float, dict[str, int]]] = field(default_factory=dict)
    """By process, of which a restart leaves several: the time and epochs of its last request."""
    located_at: dict[CopyId, float] = field(default_factory=dict)
    """The recent `LocateTenant` requests. A `WatchCopies` that was sent earlier lacks them."""

    def has_copy(self, copy: CopyId) -> bool:
        watched_epochs = (epochs.get(copy.tenant) for _, epochs in self.watches.values())
        return copy.epoch in watched_epochs or copy in self.located_at


class GatewayClient:
    def __init__(self, network: Network, orchestrators: OrchestratorClient) -> None:
        self._network = network
        self._orchestrators = orchestrators
        self._get_time = asyncio.get_running_loop().time
        self._records: dict[GatewayAddress, _GatewayRecord] = {}
        self.standby_grants = StandbyGrants()
        self._waiting_since: dict[CopyId, float] = {}  # by the target's copy
        self._throttles: dict[str, tuple[float, float]] = {}  # by tenant: slowdown and expiry

    def record_watch(self, request: WatchCopies) -> None:
        record = self._update_record(request.gateway)
        oldest_time = record.seen_at - SILENCE_SECONDS
        record.watches[request.process_id] = record.seen_at, request.epochs
        record.watches = {p: item for p, item in record.watches.items() if item[0] > oldest_time}
        record.located_at = {c: time for c, time in record.located_at.items() if time > oldest_time}

    def record_location(self, gateway: GatewayAddress, copy: CopyId) -> None:
        record = self._update_record(gateway)
        record.located_at[copy] = record.seen_at

    def _update_record(self, gateway: GatewayAddress) -> _GatewayRecord:
        record = self._records.setdefault(gateway, _GatewayRecord())
        record.seen_at = self._get_time()
        return record

    def list_serving_gateways(self, copy: CopyId) -> list[GatewayAddress]:
        """Return the gateways that have recently said that they serve `copy`."""
        oldest_time = self._get_time() - SILENCE_SECONDS
        self._records = {g: item for g, item in self._records.items() if item.seen_at > oldest_time}
        return [gateway for gateway, record in self._records.items() if record.has_copy(copy)]

    async def prepare_cutover(self, move: MoveParameters) -> list[GatewayAddress]:
        """Return the tenant's running gateways that reach the target over TCP.

        Raises `MoveWaitingError` while one of them answers that it cannot reach the target.
        """
        gateways = set(self.list_serving_gateways(move.source_copy))
        with contextlib.suppress(TenantshiftError):
            request = ListGateways(move.tenant)
            gateways.update(await self._orchestrators.call(request, REQUEST_TIMEOUT_SECONDS))
        try:
            replies = await gather_all(self._probe(g, ProbeServer(move.target)) for g in gateways)
        except UnavailableError as error:
            since = self._waiting_since.setdefault(move.target_copy, self._get_time())
            if self._get_time() - since < MAX_WAIT_SECONDS:
                raise MoveWaitingError(str(error)) from None
            del self._waiting_since[move.target_copy]
            raise RefusedError(str(error), cause=FailureCause.TENANT) from None
        self._waiting_since.pop(move.target_copy, None)
        return [gateway for gateway, is_tcp in zip(gateways, replies, strict=True) if is_tcp]

    async def probe_logins(
        self, gateway: GatewayAddress, server: ServerEndpoint, database: str, roles: list[str]
    ) -> dict[str, LoginMethod]:
        """Return how `server` answers each role's login from `gateway`, unless that is silent."""
        methods: dict[str, LoginMethod] = {}
        for start in range(0, len(roles), ROLES_PER_PROBE):
            request = ProbeLogins(server, database, roles[start : start + ROLES_PER_PROBE])
            methods |= await self._probe(gateway, request) or {}
        return methods

    async def _probe(self, gateway: GatewayAddress, request: Request[ReplyT]) -> ReplyT | None:
        """Return None if `gateway` is silent."""
        try:
            return await self._network.call(gateway.rpc, request, PROBE_TIMEOUT_SECONDS)
        except (UnreachableError, OutcomeUnknownError):
            self._records.pop(gateway, None)
            return None
        except UnavailableError as error:
            raise UnavailableError(
                f"the gateway at {gateway.sql} cannot follow a cutover: {error}"
            ) from None

    async def try_call(
        self, gateway: GatewayAddress, request: Request[ReplyT], duration_seconds: float
    ) -> ReplyT | None:
        """Return None if the reply to a request that takes `duration_seconds` is late or fails."""
        with contextlib.suppress(TenantshiftError):
            timeout_seconds = duration_seconds + PAUSE_REPLY_SECONDS
            return await self._network.call(gateway.rpc, request, timeout_seconds)
        return None

    async def throttle_writes(
        self, copy: CopyId, slowdown: float, duration_seconds: float, includes_reads: bool = False
    ) -> int:
        """Send `ThrottleWrites`, and return the number of gateways that have applied it."""
        request = ThrottleWrites(copy, slowdown, duration_seconds, includes_reads)

        async def send_request(gateway: GatewayAddress) -> bool:
            with contextlib.suppress(TenantshiftError):
                return await self._network.call(gateway.rpc, request, REQUEST_TIMEOUT_SECONDS)
            return False

        gateway_count = sum(await gather_all(map(send_request, self.list_serving_gateways(copy))))
        expiry = self._get_time() + duration_seconds if gateway_count and slowdown > 1 else 0.0
        self._throttles[copy.tenant] = slowdown, expiry
        return gateway_count

    def list_write_slowdowns(self) -> dict[str, float]:
        now = self._get_time()
        self._throttles = {name: item for name, item in self._throttles.items() if item[1] > now}
        return {name: round(slowdown, 2) for name, (slowdown, _) in self._throttles.items()}

    async def refresh_tenant(self, copy: CopyId) -> None:
        """Make the gateways read the pool mode again. A silent one does at its next login."""
        with contextlib.suppress(TenantshiftError):
            await gather_all(
                self._network.call(gateway.rpc, RefreshTenant(copy.tenant), PROBE_TIMEOUT_SECONDS)
                for gateway in self.list_serving_gateways(copy)
            )

    async def close_copy(self, copy: CopyId) -> bool:
        """Return whether every gateway of the region confirms that it has left `copy`."""
        with contextlib.suppress(TenantshiftError):
            gateways = await self._orchestrators.call(ListGateways(None), REQUEST_TIMEOUT_SECONDS)
            await gather_all(
                self._network.call(gateway.rpc, CloseCopy(copy), PROBE_TIMEOUT_SECONDS)
                for gateway in {*gateways, *self.list_serving_gateways(copy)}
            )
            return bool(gateways)
        return False

    async def list_quota_holders(
        self, gateway: GatewayAddress, request: ListQuotaHolders
    ) -> list[int] | None:
        """Return None if `gateway` is silent, unless an operator has removed it from the fleet."""
        with contextlib.suppress(TenantshiftError):
            return await self._network.call(gateway.rpc, request, REQUEST_TIMEOUT_SECONDS)
        with contextlib.suppress(TenantshiftError):
            if await self._orchestrators.call(IsGatewayRemoved(gateway), REQUEST_TIMEOUT_SECONDS):
                return []
        return None

    async def measure_round_trip(self) -> float:
        """Return the seconds to an orchestrator, whose hosts run gateways by default, or else 0."""
        durations = []
        with contextlib.suppress(TenantshiftError, TimeoutError):
            async with asyncio.timeout(MAX_MEASUREMENT_SECONDS):
                for _ in range(ROUND_TRIP_SAMPLE_COUNT):
                    started_at = self._get_time()
                    await self._orchestrators.call(ListGateways(""), REQUEST_TIMEOUT_SECONDS)
                    durations.append(self._get_time() - started_at)
        return min(durations, default=0.0)
