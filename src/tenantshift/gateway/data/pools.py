"""Limits the backends of each role and each server, and queues the clients that need one."""

import asyncio
from collections import deque
from collections.abc import Hashable
from typing import NamedTuple

from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.interface import TenantTarget, get_boot_time

MAX_BACKEND_AGE_SECONDS = 3600.0
MAX_OVERTAKING_SECONDS = 0.1
"""A released backend stays in its pool, unless another pool's client has waited this much longer.

A replacement costs the server about 11 ms of CPU time, and a reset 0.1 ms.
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
    """The backends of all pools on one primary."""

    def __init__(self, server: str, max_backend_count: int) -> None:
        self.server = server
        self.max_backend_count = max_backend_count
        self.backend_count = 0
        self.idle_backends: dict[Backend, Pool] = {}  # in the order of their release
        self.waiting_pools: dict[Pool, None] = {}  # in the order in which they are served

    def serve_waiters(self) -> None:
        """Give the pools one backend each in turn, while any can be granted."""
        has_granted = True
        while has_granted:
            has_granted = False
            for pool in list(self.waiting_pools):
                if not self.idle_backends and self.backend_count >= self.max_backend_count:
                    return
                has_granted |= pool.serve_first_waiter()


class Pool:
    """The backends of one role in one copy of a tenant."""

    def __init__(self, budget: ServerBudget, target: TenantTarget, max_backend_count: int) -> None:
        self.budget = budget
        self.target = target
        self.max_backend_count = max_backend_count
        self.backends: set[Backend] = set()  # including those that connect or exit
        self.idle_backends: dict[Backend, None] = {}
        self._waiters: deque[_BackendWaiter] = deque()

    def is_unused(self) -> bool:
        return not (self.backends or self._waiters)

    async def request_backend(self, key: Hashable, may_reuse: bool) -> BackendGrant:
        waiter = _BackendWaiter(key, may_reuse, get_boot_time(), asyncio.Future())
        self._waiters.append(waiter)
        self.budget.waiting_pools.setdefault(self)
        self.budget.serve_waiters()
        try:
            return await waiter.grant
        except asyncio.CancelledError:
            if not waiter.grant.cancelled():
                backend, is_new, _ = waiter.grant.result()
                if is_new:
                    backend.abort()
                else:
                    self.release_backend(backend)
            elif waiter in self._waiters:
                self._waiters.remove(waiter)
                if not self._waiters:
                    self.budget.waiting_pools.pop(self, None)
            raise

    def take_backend(self, backend: Backend) -> None:
        backend.is_pooled = False
        del self.idle_backends[backend], self.budget.idle_backends[backend]

    def release_backend(self, backend: Backend) -> None:
        if backend.is_retired:
            return
        backend.released_at = now = get_boot_time()
        if now - backend.started_at > MAX_BACKEND_AGE_SECONDS:
            backend.retire()
            return
        budget, backend.is_pooled = self.budget, True
        self.idle_backends[backend], budget.idle_backends[backend] = None, self
        if budget.waiting_pools:
            if self._waiters and not self._has_starved_rival():
                self.serve_first_waiter()
            budget.serve_waiters()

    def _has_starved_rival(self) -> bool:
        threshold = self._waiters[0].created_at - MAX_OVERTAKING_SECONDS
        for pool in self.budget.waiting_pools:
            if pool is not self and len(pool.backends) < pool.max_backend_count:
                return pool._waiters[0].created_at < threshold
        return False

    def serve_first_waiter(self) -> bool:
        """Return whether the first waiter has left the queue."""
        waiter = self._waiters[0]
        if not waiter.grant.cancelled():
            if (grant := self._create_grant(waiter)) is None:
                return False
            waiter.grant.set_result(grant)
        self._waiters.popleft()
        del self.budget.waiting_pools[self]
        if self._waiters:
            self.budget.waiting_pools[self] = None
        return True

    def _create_grant(self, waiter: _BackendWaiter) -> BackendGrant | None:
        budget, evicted = self.budget, None
        if waiter.may_reuse and (backend := self._choose_idle_backend(waiter.key)):
            self.take_backend(backend)
            return BackendGrant(backend, is_new=False, evicted=None)
        is_pool_full = len(self.backends) >= self.max_backend_count
        if is_pool_full or budget.backend_count >= budget.max_backend_count:
            evicted = next(iter(self.idle_backends if is_pool_full else budget.idle_backends), None)
            if evicted is None:
                return None
            evicted.retire()
        backend = Backend(self.target, waiter.key)
        backend.on_retired = self._remove_idle_backend
        self.backends.add(backend)
        budget.backend_count += 1
        backend.exit.add_done_callback(lambda _: self._remove_backend(backend))
        return BackendGrant(backend, is_new=True, evicted=evicted)

    def _choose_idle_backend(self, key: Hashable) -> Backend | None:
        """Prefer the newest that needs no reset. Otherwise take the least recently used."""
        candidates = [backend for backend in self.idle_backends if backend.key == key]
        clean_backends = (backend for backend in reversed(candidates) if backend.is_clean)
        return next(clean_backends, candidates[0] if candidates else None)

    def _remove_idle_backend(self, backend: Backend) -> None:
        if backend.is_pooled:
            self.take_backend(backend)

    def _remove_backend(self, backend: Backend) -> None:
        self.backends.remove(backend)
        self.budget.backend_count -= 1
        self.budget.serve_waiters()
