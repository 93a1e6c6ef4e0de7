"""Checks that a tenant's PgBouncers can follow its cutover, and makes them queue its transactions.

The fence alone keeps writes safe. This keeps clients from being left on the old copy.
"""

import asyncio
import contextlib
import math
from collections.abc import Sequence
from typing import NamedTuple

from tenantshift.concurrency.tasks import gather_all
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import (
    FailureCause,
    MoveWaitingError,
    RefusedError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.network import ReplyT, Request
from tenantshift.protocol.poolers import (
    MAX_SILENCE_SECONDS,
    GetPoolers,
    LoginMethod,
    PauseTenant,
    ProbeLogins,
    ProbeSidecar,
    RemoveRoute,
)
from tenantshift.protocol.postgres import PoolerInstance, PoolerShards, get_shard_index
from tenantshift.protocol.types import CopyId, MoveParameters, ServerEndpoint
from tenantshift.router.orchestrators import OrchestratorClient
from tenantshift.runtime.addresses import is_postgres_answering, is_refusing_connections

REQUEST_TIMEOUT_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 2.0
ROLES_PER_PROBE = 16
REFRESH_INTERVAL_SECONDS = 10.0
ROUND_TRIP_SAMPLE_COUNT = 5
MAX_MEASUREMENT_SECONDS = 0.1
MAX_WAIT_SECONDS = 30.0
"""A move then rolls back, because its slots would hold the moves of other shards."""


class _Silence(NamedTuple):
    """When the first and the latest of a PgBouncer's consecutive probes failed."""

    first_time: float
    latest_time: float

    @property
    def is_lasting(self) -> bool:
        return self.latest_time - self.first_time >= MAX_SILENCE_SECONDS


class PoolerClient:
    def __init__(self, environment: Environment, orchestrator_addresses: Sequence[str]) -> None:
        self._network = environment.network
        self._orchestrators = OrchestratorClient(environment, orchestrator_addresses)
        self._get_time = asyncio.get_running_loop().time
        self._shards: PoolerShards = ()
        self._refreshed_at = -math.inf
        self._preferred_sidecars: dict[PoolerInstance, str] = {}
        self._silences: dict[PoolerInstance, _Silence] = {}
        self._waiting_since: dict[CopyId, float] = {}  # by the target's copy

    async def prepare_cutover(self, move: MoveParameters) -> list[PoolerInstance]:
        """Return the serving PgBouncers that reach the target over TCP.

        Raises `MoveWaitingError` while one of them could not follow the cutover.
        """
        try:
            await self._refresh_shards()
            replies = await self._call_poolers(
                move, ProbeSidecar(move.target), PROBE_TIMEOUT_SECONDS
            )
        except UnavailableError as error:
            self._refreshed_at = -math.inf  # The operator may remove that PgBouncer.
            since = self._waiting_since.setdefault(move.target_copy, self._get_time())
            if self._get_time() - since < MAX_WAIT_SECONDS:
                raise MoveWaitingError(str(error)) from None
            del self._waiting_since[move.target_copy]
            raise RefusedError(str(error), cause=FailureCause.TENANT) from None
        self._waiting_since.pop(move.target_copy, None)
        return [instance for instance, is_tcp in replies.items() if is_tcp]

    async def probe_logins(
        self, instance: PoolerInstance, server: ServerEndpoint, database: str, roles: list[str]
    ) -> dict[str, LoginMethod]:
        """The result is by role, and empty if the PgBouncer is not running."""
        methods: dict[str, LoginMethod] = {}
        for start in range(0, len(roles), ROLES_PER_PROBE):
            request = ProbeLogins(server, database, roles[start : start + ROLES_PER_PROBE])
            methods |= await self._call_pooler(instance, request, PROBE_TIMEOUT_SECONDS) or {}
        return methods

    async def measure_round_trip(self) -> float:
        """Return the seconds to an orchestrator, whose hosts also run the PgBouncers, or else 0."""
        durations = []
        with contextlib.suppress(TenantshiftError, TimeoutError):
            async with asyncio.timeout(MAX_MEASUREMENT_SECONDS):
                for _ in range(ROUND_TRIP_SAMPLE_COUNT):
                    started_at = self._get_time()
                    await self._orchestrators.call(GetPoolers(), REQUEST_TIMEOUT_SECONDS)
                    durations.append(self._get_time() - started_at)
        return min(durations, default=0.0)

    async def pause_tenant(self, move: MoveParameters, grace_seconds: float) -> None:
        request = PauseTenant(move.source_copy, move.source, grace_seconds)
        timeout_seconds = grace_seconds + REQUEST_TIMEOUT_SECONDS
        if not all((await self._call_poolers(move, request, timeout_seconds)).values()):
            raise UnavailableError(
                f"a transaction through PgBouncer stayed open for more than {grace_seconds:g} s"
            )

    async def remove_route(self, copy: CopyId) -> bool:
        """Return whether each of the tenant's PgBouncers has confirmed it.

        One that refuses connections may be shutting down, and still serve its existing clients.
        """
        self._refreshed_at = -math.inf
        await self._refresh_shards()
        with contextlib.suppress(UnavailableError):
            request = RemoveRoute(copy)
            instances = self._list_instances(copy.tenant)
            calls = (self._call_pooler(item, request, PROBE_TIMEOUT_SECONDS) for item in instances)
            return all(await gather_all(calls))
        return False

    def _list_instances(self, tenant: str) -> Sequence[PoolerInstance]:
        if not self._shards:
            raise UnavailableError("no sidecar has announced the region's PgBouncers")
        return self._shards[get_shard_index(tenant, len(self._shards))]

    async def _refresh_shards(self) -> None:
        if not self._shards or self._get_time() - self._refreshed_at > REFRESH_INTERVAL_SECONDS:
            self._refreshed_at = self._get_time()
            with contextlib.suppress(TenantshiftError):
                shards = await self._orchestrators.call(GetPoolers(), REQUEST_TIMEOUT_SECONDS)
                self._shards = shards or self._shards

    async def _call_poolers(
        self, move: MoveParameters, request: Request[ReplyT], timeout_seconds: float
    ) -> dict[PoolerInstance, ReplyT]:
        """Return the reply for each PgBouncer of the tenant that is running."""
        instances = self._list_instances(move.tenant)
        calls = (self._call_pooler(instance, request, timeout_seconds) for instance in instances)
        replies = zip(instances, await gather_all(calls), strict=True)
        return {instance: reply for instance, reply in replies if reply is not None}

    async def _call_pooler(
        self, instance: PoolerInstance, request: Request[ReplyT], timeout_seconds: float
    ) -> ReplyT | None:
        """Return None if the PgBouncer is known to serve nobody.

        Only a `ProbeSidecar` waits for a silent one again, and at most once in a while.
        """
        if (silence := self._silences.get(instance)) and silence.is_lasting:
            is_recent = self._get_time() - silence.latest_time < REFRESH_INTERVAL_SECONDS
            if is_recent or not isinstance(request, ProbeSidecar):
                return None
        preferred, failures = self._preferred_sidecars.get(instance), []
        for address in sorted(instance.sidecar_addresses, key=lambda item: item != preferred):
            try:
                reply = await self._network.call(address, request, timeout_seconds)
            except TenantshiftError as error:
                failures.append(str(error))
            else:
                self._preferred_sidecars[instance] = address
                self._silences.pop(instance, None)
                return reply
        if await is_refusing_connections(instance.address, REQUEST_TIMEOUT_SECONDS):
            return None
        if isinstance(request, ProbeSidecar) and await self._has_stayed_silent(instance):
            return None
        causes = "; ".join(dict.fromkeys(failures))
        raise UnavailableError(f"PgBouncer at {instance.address} cannot follow a cutover: {causes}")

    async def _has_stayed_silent(self, instance: PoolerInstance) -> bool:
        if await is_postgres_answering(instance.address, REQUEST_TIMEOUT_SECONDS):
            self._silences.pop(instance, None)
            return False
        now = self._get_time()
        previous = self._silences.get(instance, _Silence(now, now))
        is_continued = previous.is_lasting or now - previous.latest_time < MAX_SILENCE_SECONDS
        self._silences[instance] = _Silence(previous.first_time if is_continued else now, now)
        return self._silences[instance].is_lasting
