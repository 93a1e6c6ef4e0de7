"""Divides work between the live orchestrators of a region.

This is for efficiency only. Two orchestrators may both consider themselves the owner of a shard;
the catalog's transactions and the servers' fences make that harmless.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection
from functools import partial

import structlog
import xxhash

from tenantshift.catalog.client import Catalog
from tenantshift.catalog.keys import LEASES
from tenantshift.catalog.records import LeaseRecord
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.protocol.errors import TRANSIENT_ERRORS
from tenantshift.protocol.problems import Problem

RENEWAL_INTERVAL_SECONDS = 0.5
MIN_RENEWAL_INTERVAL_SECONDS = 0.1
LEASE_TIMEOUT_SECONDS = 2.5
CATALOG_TIMEOUT_SECONDS = 1.5
BACKLOG_RENEWAL_COUNT = 2
"""A process that was paused has read its sockets' backlog after this many further renewals."""
MOVE_SHARD = "moves"
"""One orchestrator both admits and runs the region's moves, so that their changes to a record share
commits instead of conflicting. See journal/design/admission.md."""

logger = structlog.get_logger()


class Leases:
    def __init__(
        self, catalog: Catalog, fleet: FleetView, process_name: str, rpc_address: str
    ) -> None:
        self._catalog = catalog
        self._fleet = fleet
        self._process_name = process_name
        self._rpc_address = rpc_address
        # Each expiry is measured on the local clock, so clocks need not agree.
        self._renewed_at: dict[str, float] = {}
        self._own_renewed_at = asyncio.get_running_loop().time()
        self.renewal_count = 0
        self._last_lapse: tuple[float, int] | None = None  # start, and `renewal_count` at its end
        self._unreachable_servers: dict[str, frozenset[str]] = {process_name: frozenset()}
        self._listeners: list[Callable[[], None]] = []
        for name, lease in catalog.mirror.get_records(LEASES).items():
            self._observe_lease(name, None, lease)
        catalog.mirror.subscribe(LEASES, self._observe_lease)

    def subscribe(self, listener: Callable[[], None]) -> None:
        """Call `listener` whenever `is_owner` may answer differently."""
        self._listeners.append(listener)

    @property
    def live_peer_count(self) -> int:
        return len(self._renewed_at)

    def is_catalog_reachable(self) -> bool:
        """Return whether this process has recently renewed its own lease."""
        return asyncio.get_running_loop().time() - self._own_renewed_at < CATALOG_TIMEOUT_SECONDS

    def find_lapse_start(self, renewal_count: int) -> float | None:
        """Return when this process's lease lapsed, if that can have delayed a request.

        The request was read at `renewal_count`. A pause or a partition from the catalog causes it.
        """
        if self._last_lapse and renewal_count < self._last_lapse[1] + BACKLOG_RENEWAL_COUNT:
            return self._last_lapse[0]
        return self._own_renewed_at if self._has_lapsed() else None

    def _has_lapsed(self) -> bool:
        return asyncio.get_running_loop().time() - self._own_renewed_at > LEASE_TIMEOUT_SECONDS

    def is_owner(self, shard: str, servers: Collection[str] = ()) -> bool:
        """Whether this process should do the work of `shard`, which needs to reach `servers`.

        Rendezvous hashing among the orchestrators that reach those servers. A shard that has the
        name of one of them belongs to it.
        """

        def get_rank(name: str) -> tuple[int, bool, bool, int]:
            unreachable = self._unreachable_servers[name]
            is_isolated = 2 * len(unreachable) > len(self._fleet.servers)
            weight = xxhash.xxh3_64_intdigest(f"{name}/{shard}".encode())
            missed_count = len(unreachable.intersection(servers)) if unreachable else 0
            return missed_count, is_isolated, name != shard, weight

        return min(self._unreachable_servers, key=get_rank) == self._process_name

    async def list_problems(self) -> list[Problem]:
        """Return what the live orchestrators have published with their leases."""
        return [problem for lease in self.list_live_leases() for problem in lease.problems]

    def list_live_leases(self) -> list[LeaseRecord]:
        leases = self._catalog.mirror.get_records(LEASES)
        return list(filter(None, map(leases.get, self._unreachable_servers)))

    async def run(
        self,
        list_unreachable_servers: Callable[[], list[str]],
        list_problems: Callable[[], tuple[Problem, ...]],
    ) -> None:
        while True:
            delay_seconds = RENEWAL_INTERVAL_SECONDS
            # While the catalog is down nobody can renew, so no lease expires either.
            with contextlib.suppress(*TRANSIENT_ERRORS):
                renew = partial(
                    self._renew_lease,
                    unreachable_servers=tuple(list_unreachable_servers()),
                    problems=list_problems(),
                )
                await self._catalog.transact([LEASES[self._process_name]], renew)
                self.renewal_count += 1
                if self._has_lapsed():
                    self._last_lapse = self._own_renewed_at, self.renewal_count
                self._own_renewed_at = asyncio.get_running_loop().time()
                self._expire_leases()
                delay_seconds = min([delay_seconds, *self._list_remaining_seconds()])
            await asyncio.sleep(max(delay_seconds, MIN_RENEWAL_INTERVAL_SECONDS))

    def _renew_lease(
        self,
        transaction: RecordTransaction,
        unreachable_servers: tuple[str, ...],
        problems: tuple[Problem, ...],
    ) -> None:
        key = LEASES[self._process_name]
        previous = transaction.get(key)
        count = previous.renewal_count + 1 if previous else 0
        lease = LeaseRecord(
            renewal_count=count,
            rpc_address=self._rpc_address,
            unreachable_servers=unreachable_servers,
            problems=problems,
        )
        transaction.put(key, lease)

    def _observe_lease(self, name: str, _: LeaseRecord | None, lease: LeaseRecord | None) -> None:
        if lease is None:
            return
        if name != self._process_name:
            self._renewed_at[name] = asyncio.get_running_loop().time()
        unreachable = frozenset(lease.unreachable_servers)
        if self._unreachable_servers.get(name) != unreachable:
            self._unreachable_servers[name] = unreachable
            self._notify_listeners()

    def _expire_leases(self) -> None:
        deadline = asyncio.get_running_loop().time() - LEASE_TIMEOUT_SECONDS
        for name in [name for name, time in self._renewed_at.items() if time < deadline]:
            logger.warning("lease_expired", orchestrator=name)
            del self._renewed_at[name], self._unreachable_servers[name]
            self._notify_listeners()

    def _list_remaining_seconds(self) -> list[float]:
        now = asyncio.get_running_loop().time()
        return [time + LEASE_TIMEOUT_SECONDS - now for time in self._renewed_at.values()]

    def _notify_listeners(self) -> None:
        for listener in self._listeners:
            listener()
