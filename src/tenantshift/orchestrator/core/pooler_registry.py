"""The latest announcement of each PgBouncer's sidecars. They are kept only in memory."""

import asyncio
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_all
from tenantshift.protocol.poolers import MAX_SILENCE_SECONDS, AnnouncePoolers
from tenantshift.protocol.postgres import PoolerInstance, PoolerShards, get_shard_index
from tenantshift.protocol.problems import Problem
from tenantshift.runtime.addresses import is_postgres_answering, is_refusing_connections

ANNOUNCEMENT_TIMEOUT_SECONDS = 3.0
PROBE_TIMEOUT_SECONDS = 1.0
NO_SIDECAR = "no sidecar has announced the region's PgBouncers"
_START_PROCESSES = "run `tenantshift up` on its host"


class _Announcement(NamedTuple):
    request: AnnouncePoolers
    expires_at: float


class PoolerRegistry:
    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._announcements: dict[str, _Announcement] = {}  # by the PgBouncer's address
        self._shard_lists: dict[PoolerShards, float] = {}  # when each expires, the latest last
        self._stopped: set[str] = set()  # the addresses that refuse connections
        self._silent_since: dict[str, float] = {}  # by address
        self._first_request_time: float | None = None
        self.default_pool_mode: str | None = None

    def add_announcement(self, request: AnnouncePoolers) -> None:
        now = self._get_time()
        expires_at = now + ANNOUNCEMENT_TIMEOUT_SECONDS
        self._announcements[request.address] = _Announcement(request, expires_at)
        self._shard_lists.pop(request.shards, None)
        self._shard_lists = {key: time for key, time in self._shard_lists.items() if time > now}
        self._shard_lists[request.shards] = expires_at
        if request.is_responsive:
            self._stopped.discard(request.address)
            self.default_pool_mode = request.default_pool_mode

    def is_starting(self) -> bool:
        """Whether a PgBouncer's first announcement may still be on its way."""
        now = self._get_time()
        self._first_request_time = self._first_request_time or now
        if now > self._first_request_time + ANNOUNCEMENT_TIMEOUT_SECONDS:
            return False
        addresses = {instance.address for shard in self.get_shards() for instance in shard}
        return not addresses or not addresses <= self._announcements.keys()

    def get_shards(self) -> PoolerShards:
        """A PgBouncer is removed once no running sidecar lists it."""
        lists = list(self._shard_lists) or [()]
        if len(lists) == 1:
            return lists[0]
        comparable = [shards for shards in reversed(lists) if len(shards) == len(lists[-1])]
        return tuple(
            tuple(dict.fromkeys(instance for shard in versions for instance in shard))
            for versions in zip(*comparable, strict=True)
        )

    def get_hold_reason(self, tenant: str) -> str | None:
        """Return why a PostgreSQL tenant's move must not start."""
        if not (shards := self.get_shards()):
            return NO_SIDECAR
        for instance in shards[get_shard_index(tenant, len(shards))]:
            if self._may_have_clients(instance.address) and (fault := self._find_fault(instance)):
                return f"PgBouncer at {instance.address} cannot follow a cutover: {fault}"
        return None

    def _may_have_clients(self, address: str) -> bool:
        now = self._get_time()
        silence_seconds = now - self._silent_since.get(address, now)
        return address not in self._stopped and silence_seconds < MAX_SILENCE_SECONDS

    def _find_fault(self, instance: PoolerInstance) -> str | None:
        last = self._announcements.get(instance.address)
        if last is None or last.expires_at < self._get_time():
            return "its sidecars do not answer"
        return None if last.request.is_responsive else "it does not answer"

    async def probe_poolers(self) -> None:
        """Find the PgBouncers that are known to serve nobody."""
        instances = (instance for shard in self.get_shards() for instance in shard)
        addresses = [instance.address for instance in instances if self._find_fault(instance)]
        results = await gather_all(
            is_refusing_connections(address, PROBE_TIMEOUT_SECONDS) for address in addresses
        )
        self._stopped = {
            address for address, is_stopped in zip(addresses, results, strict=True) if is_stopped
        }
        answers = await gather_all(
            is_postgres_answering(address, PROBE_TIMEOUT_SECONDS) for address in addresses
        )
        self._silent_since = {
            address: self._silent_since.get(address, self._get_time())
            for address, is_answering in zip(addresses, answers, strict=True)
            if not is_answering
        }

    def list_conflicting_roles(self) -> set[str]:
        now = self._get_time()
        recent = (request for request, time in self._announcements.values() if time > now)
        return {role for request in recent for role in request.conflicting_roles}

    def list_problems(self) -> list[Problem]:
        problems = []
        for shard_index, instances in enumerate(self.get_shards()):
            for instance in instances:
                problems += self._list_instance_problems(shard_index, instance)
        return problems

    def _list_instance_problems(self, shard_index: int, instance: PoolerInstance) -> list[Problem]:
        address = instance.address
        if (fault := self._find_fault(instance)) is None:
            return [
                replace(item, message=f"PgBouncer at {address} {item.message}", subject=address)
                for item in self._announcements[address].request.problems
            ]
        if address in self._stopped:
            problem = Problem(
                kind="pgbouncer_down",
                message=f"PgBouncer at {address} is not running",
                next_step=f"{_START_PROCESSES}, and read its log if that fails",
                is_critical=True,
            )
        else:
            effect = "holds the moves" if self._may_have_clients(address) else "serves no client"
            problem = Problem(
                kind="pgbouncer_unreachable",
                message=f"PgBouncer at {address} {effect} of shard {shard_index}: {fault}",
                next_step=f"{_START_PROCESSES}, or stop it; if the host is lost, remove it from "
                "the fleet file and run `up` and `restart` on the other hosts",
            )
        return [replace(problem, subject=address)]
