"""Limits the backends of each role and each server, and queues the clients that need one.

See journal/design/gateway-connection-budget.md.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Collection, Hashable
from typing import Any, NamedTuple

from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.idle_sessions import IdleSessions
from tenantshift.gateway.interface import ConnectionQuota, Statistics, TenantTarget, get_boot_time
from tenantshift.protocol.gateways import BackendUsage

MAX_BACKEND_AGE_SECONDS = 3600.0
MIN_BACKEND_AGE_SECONDS = 0.1
"""A backend serves its pool's queue for this long before another tenant's client may replace it.

A replacement costs the server about 11 ms of CPU time, and a reset 0.1 ms.
"""
RECLAIM_INTERVAL_SECONDS = 0.02
BURST_GAP_SECONDS = 0.002
"""A client whose transactions follow each other within this time is in a burst."""
MAX_TURN_SECONDS = 0.015
"""While its own pool has a queue, a client in a burst keeps its backend this long.

That delays the queue less than a reset before each transaction would.
"""


class BackendGrant(NamedTuple):
    backend: Backend
    is_new: bool  # The receiver must connect the backend, or abort it.
    evicted: Backend | None  # The new backend may connect once this one has exited.


class _BackendWaiter(NamedTuple):
    key: Hashable
    may_reuse: bool
    created_at: float
    grant: asyncio.Future[BackendGrant]


class ServerBudget:
    """The backends of all pools on one primary. It implements `interface.QuotaUser`."""

    def __init__(
        self, server: str, max_backend_count: int, quota: ConnectionQuota, totals: Statistics
    ) -> None:
        self.server = server
        self.quota = quota
        self.backends: set[Backend] = set()
        """One for each occupied connection. A replacement stands for the backend that it awaits."""
        self.idle_backends: dict[Backend, None] = {}  # in the order of their release
        self.waiting_pools: dict[Pool, None] = {}  # in the order of their turns
        self.is_over_quota = False
        self.totals = totals
        self._max_backend_count = max_backend_count
        self._tenant_counts = Counter[str]()  # of `backends`
        self._idle_sessions = IdleSessions()
        self._reclaim_timer: asyncio.TimerHandle | None = None
        quota.user = self

    def get_limit(self) -> int:
        return min(self._max_backend_count, self.quota.get_limit())

    def add_backend(self, backend: Backend) -> None:
        self.backends.add(backend)
        self._tenant_counts[backend.target.tenant] += 1

    def discard_backend(self, backend: Backend) -> None:
        if backend in self.backends:
            self.backends.remove(backend)
            tenant = backend.target.tenant
            self._tenant_counts[tenant] -= 1
            if not self._tenant_counts[tenant]:
                del self._tenant_counts[tenant]

    def measure_usage(self) -> BackendUsage:
        pools, now = self.waiting_pools, get_boot_time()
        busy_count = self._idle_sessions.count_busy_backends(self.backends)
        demand = busy_count + sum(pool.count_missing_backends() for pool in pools)
        return BackendUsage(
            backend_count=len(self.backends),
            idle_count=len(self.idle_backends),
            demand=min(demand, self._max_backend_count),
            waiting_count=sum(len(pool.waiters) for pool in pools),
            longest_wait_seconds=max((now - p.waiters[0].created_at for p in pools), default=0.0),
        )

    def list_pids(self) -> list[int]:
        return [backend.pid for backend in self.backends if not backend.target.is_standby]

    def serve_waiters(self) -> None:
        """Close the backends beyond the quota, and grant as many requests as the limits allow."""
        was_over_quota = self.is_over_quota
        self.is_over_quota = len(self.backends) > self.quota.count
        if self.is_over_quota:
            self.close_excess_backends(self.quota.count)
        elif was_over_quota:  # Another gateway is waiting for these connections.
            self.quota.request_renewal()
        blocked_pools: set[Pool] = set()
        while self.idle_backends or len(self.backends) < self.get_limit():
            if (pool := self._choose_waiting_pool(blocked_pools)) is None:
                break
            if not pool.serve_first_waiter():
                blocked_pools.add(pool)
        if (self.waiting_pools or self.is_over_quota) and self._reclaim_timer is None:
            self._reclaim_timer = asyncio.get_running_loop().call_later(
                RECLAIM_INTERVAL_SECONDS, self._reclaim_backends
            )

    def close_excess_backends(self, limit: int) -> None:
        for _ in range(min(self._count_open_backends() - limit, len(self.idle_backends))):
            next(iter(self.idle_backends)).retire()

    def _count_open_backends(self) -> int:
        return sum(not backend.is_retired for backend in self.backends)

    def _choose_waiting_pool(self, excluded: Collection["Pool"]) -> "Pool | None":
        """Return the pool whose tenant has the fewest backends. Equal ones take turns."""
        chosen, chosen_count = None, 0
        for pool in self.waiting_pools:
            if pool not in excluded:
                if not (count := self._tenant_counts[pool.target.tenant]):
                    return pool
                if chosen is None or count < chosen_count:
                    chosen, chosen_count = pool, count
        return chosen

    def should_release_backend(self, tenant: str) -> bool:
        """Return whether a backend of `tenant` should go to a waiting tenant that has fewer."""
        own_count = self._tenant_counts[tenant]
        for pool in self.waiting_pools:
            count = self._tenant_counts[pool.target.tenant]
            if (count == 0 or count + 1 < own_count) and pool.count_missing_backends():
                return True
        return False

    def _reclaim_backends(self) -> None:
        """Ask idle sessions for as many backends as the queues and the quota still need."""
        self._reclaim_timer, now = None, get_boot_time()
        missing_count, wait_seconds = 0, 0.0
        for pool in self.waiting_pools:
            pool_wait_seconds = now - pool.waiters[0].created_at
            if count := pool.count_missing_backends():
                missing_count += count
                wait_seconds = max(wait_seconds, pool_wait_seconds)
            else:
                self._idle_sessions.reclaim(pool.backends, len(pool.waiters), pool_wait_seconds)
        if missing_count:
            self.quota.request_renewal()
        limit = self.get_limit() if missing_count else self.quota.count
        if (count := self._count_open_backends() + missing_count - limit) > 0:
            self._idle_sessions.reclaim(self.backends, count, wait_seconds, self.is_over_quota)
        self.serve_waiters()


class Pool:
    """The backends of one role in one copy of a tenant."""

    def __init__(self, budget: ServerBudget, target: TenantTarget, max_backend_count: int) -> None:
        self.budget = budget
        self.target = target
        self.max_backend_count = max_backend_count
        self.backends: set[Backend] = set()  # including those that connect or exit
        self.idle_backends: dict[Backend, None] = {}
        self.waiters: deque[_BackendWaiter] = deque()
        self._reserved_backends: dict[Backend, None] = {}  # idle, but kept for their owners' bursts
        self._reservation_timer: asyncio.TimerHandle | None = None
        self._release_waiters: dict[asyncio.Future[Backend], Hashable] = {}  # with their keys

    def is_unused(self) -> bool:
        return not (self.backends or self.waiters)

    def count_missing_backends(self) -> int:
        """Return how many waiters only the server's budget holds back."""
        return max(min(len(self.waiters), self.max_backend_count - len(self.backends)), 0)

    async def request_backend(self, key: Hashable, may_reuse: bool) -> BackendGrant:
        budget = self.budget
        if may_reuse and not budget.waiting_pools and (backend := self._choose_idle_backend(key)):
            self.take_backend(backend)
            return BackendGrant(backend, False, None)
        waiter = _BackendWaiter(key, may_reuse, get_boot_time(), asyncio.Future())
        self.waiters.append(waiter)
        if len(self.waiters) == 1 or self.idle_backends:  # Otherwise it is behind a blocked one.
            budget.waiting_pools.setdefault(self)
            budget.serve_waiters()
        if waiter.grant.done():
            return waiter.grant.result()
        try:
            return await waiter.grant
        except asyncio.CancelledError:
            if not waiter.grant.cancelled():
                backend, is_new, _ = waiter.grant.result()
                if is_new:
                    backend.abort()
                else:
                    self.release_backend(backend)
            elif waiter in self.waiters:
                self.waiters.remove(waiter)
                if not self.waiters:
                    budget.waiting_pools.pop(self, None)
            raise
        finally:
            budget.totals.queue_wait_count += 1
            budget.totals.queue_wait_seconds += get_boot_time() - waiter.created_at

    async def wait_for_release(self, key: Hashable, login: asyncio.Task[None]) -> Backend | None:
        """Return a backend that a client releases before `login` ends, and that no queue needs."""
        release = asyncio.Future[Backend]()
        self._release_waiters[release] = key
        futures: list[asyncio.Future[Any]] = [release, login]
        try:
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        except asyncio.CancelledError:
            if release.done():
                self.release_backend(release.result())
            raise
        finally:
            self._release_waiters.pop(release, None)
        return release.result() if release.done() else None

    def _serve_release_waiter(self, backend: Backend) -> None:
        for release, key in self._release_waiters.items():
            if key == backend.key:
                del self._release_waiters[release]
                self.take_backend(backend)
                release.set_result(backend)
                return

    def take_backend(self, backend: Backend) -> None:
        backend.is_pooled = False
        if backend in self._reserved_backends:
            del self._reserved_backends[backend]
        else:
            del self.idle_backends[backend], self.budget.idle_backends[backend]

    def release_backend(self, backend: Backend, is_in_burst: bool = False) -> None:
        if backend.is_retired:
            return
        backend.released_at = now = get_boot_time()
        age_seconds = now - backend.started_at
        if age_seconds > MAX_BACKEND_AGE_SECONDS:
            backend.retire()
            return
        budget, backend.is_pooled = self.budget, True
        if is_in_burst and self.waiters and now - backend.granted_at < MAX_TURN_SECONDS:
            self._reserved_backends[backend] = None
            self._reservation_timer = self._reservation_timer or self._start_reservation_timer()
            return
        self.idle_backends[backend] = budget.idle_backends[backend] = None
        if budget.is_over_quota:
            budget.serve_waiters()
        elif budget.waiting_pools:
            if self.waiters and (
                age_seconds < MIN_BACKEND_AGE_SECONDS
                or len(budget.waiting_pools) == 1
                or not budget.should_release_backend(self.target.tenant)
            ):
                self.serve_first_waiter()
            if backend.is_pooled:
                budget.serve_waiters()
        elif self._release_waiters:
            self._serve_release_waiter(backend)

    def _start_reservation_timer(self) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(BURST_GAP_SECONDS, self._end_reservations)

    def _end_reservations(self) -> None:
        oldest_release = get_boot_time() - BURST_GAP_SECONDS
        for backend in list(self._reserved_backends):
            if backend in self._reserved_backends and backend.released_at < oldest_release:
                self.take_backend(backend)
                self.release_backend(backend)
        has_reservations = bool(self._reserved_backends)
        self._reservation_timer = self._start_reservation_timer() if has_reservations else None

    def serve_first_waiter(self) -> bool:
        """Return whether the first waiter has left the queue."""
        waiter = self.waiters[0]
        if not waiter.grant.cancelled():
            if (grant := self._create_grant(waiter)) is None:
                return False
            waiter.grant.set_result(grant)
        self.waiters.popleft()
        del self.budget.waiting_pools[self]
        if self.waiters:
            self.budget.waiting_pools[self] = None
        return True

    def _create_grant(self, waiter: _BackendWaiter) -> BackendGrant | None:
        if waiter.may_reuse and (backend := self._choose_idle_backend(waiter.key)):
            self.take_backend(backend)
            return BackendGrant(backend, is_new=False, evicted=None)
        budget, evicted, limit = self.budget, None, self.budget.get_limit()
        is_pool_full = len(self.backends) >= self.max_backend_count
        if is_pool_full and not self.idle_backends:
            return None
        if len(budget.backends) > limit:
            budget.close_excess_backends(limit)
            return None
        if is_pool_full or len(budget.backends) == limit:
            if not is_pool_full:
                budget.quota.request_renewal()
            evicted = next(iter(self.idle_backends if is_pool_full else budget.idle_backends), None)
            if evicted is None:
                return None
            evicted.retire()
            budget.discard_backend(evicted)
        backend = Backend(self.target, waiter.key)
        backend.on_retired = self._remove_idle_backend
        self.backends.add(backend)
        budget.add_backend(backend)
        backend.exit.add_done_callback(lambda _: self._remove_backend(backend, evicted))
        return BackendGrant(backend, is_new=True, evicted=evicted)

    def _choose_idle_backend(self, key: Hashable) -> Backend | None:
        """Prefer the newest that needs no reset. Otherwise take the least recently used."""
        chosen = None
        for backend in reversed(self.idle_backends):
            if backend.key == key:
                if backend.is_clean:
                    return backend
                chosen = backend
        return chosen

    def _remove_idle_backend(self, backend: Backend) -> None:
        if backend.is_pooled:
            self.take_backend(backend)

    def _remove_backend(self, backend: Backend, evicted: Backend | None) -> None:
        self.backends.remove(backend)
        self.budget.discard_backend(backend)
        if evicted and not evicted.exit.done():  # The replacement was abandoned.
            self.budget.add_backend(evicted)
        self.budget.serve_waiters()
