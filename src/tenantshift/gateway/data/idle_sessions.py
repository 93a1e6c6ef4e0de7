"""Finds the backends that their clients are not using, and asks sessions to give them up.

It compares each backend's count of batches between two scans, so that a query costs nothing.
"""

import asyncio
import heapq
from collections.abc import Collection
from weakref import WeakKeyDictionary

from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.interface import get_boot_time

MIN_IDLE_SECONDS = 0.1
"""A session that has been idle for less is probably about to send its next statement."""
MAX_DEFERRED_WAIT_SECONDS = 0.5
"""Once a client has been queued for this long, `MIN_IDLE_SECONDS` no longer applies."""
BUSY_SECONDS = 1.0
"""A backend counts toward the gateway's demand for this long after its last use."""


class IdleSessions:
    def __init__(self) -> None:
        self._last_uses = WeakKeyDictionary[Backend, tuple[int, float]]()
        """`sent_batch_count`, and when a scan first saw that value on an idle backend."""
        self._releases: dict[Backend, asyncio.Task[bool]] = {}

    def _measure_idle_seconds(self, backend: Backend, now: float) -> float:
        batch_count, used_at = self._last_uses.get(backend, (-1, now))
        if batch_count != backend.sent_batch_count or not backend.is_idle():
            self._last_uses[backend] = backend.sent_batch_count, now
            return 0.0
        return now - used_at

    def count_busy_backends(self, backends: Collection[Backend]) -> int:
        now = get_boot_time()
        return sum(self._measure_idle_seconds(item, now) < BUSY_SECONDS for item in backends)

    def reclaim(
        self,
        backends: Collection[Backend],
        required_count: int,
        wait_seconds: float,
        is_urgent: bool = False,
    ) -> None:
        """Start releases among `backends`, the longest idle first, until `required_count` run.

        `wait_seconds` is the longest wait of the clients that need them.
        """
        now, min_idle_seconds = get_boot_time(), MIN_IDLE_SECONDS
        if is_urgent or wait_seconds > MAX_DEFERRED_WAIT_SECONDS:
            min_idle_seconds = 0.0
        required_count -= sum(backend in backends for backend in self._releases)
        candidates = [
            (idle_seconds, backend, session)
            for backend in backends
            if (session := backend.session)
            and backend not in self._releases
            and (idle_seconds := self._measure_idle_seconds(backend, now)) >= min_idle_seconds
            and session.is_reclaimable()
        ]
        for _, backend, session in heapq.nlargest(required_count, candidates, lambda c: c[0]):
            self._track_release(backend, session.release_backend())

    def _track_release(self, backend: Backend, release: asyncio.Task[bool]) -> None:
        self._releases[backend] = release
        release.add_done_callback(lambda _: self._releases.pop(backend))
