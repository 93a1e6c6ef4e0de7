"""Notices within 200 ms that one standby delays commits or reads. See journal/failover.md."""

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence

from tenantshift.replication.standby_link import StandbyLink

CHECK_INTERVAL_SECONDS = 0.04
JITTER_CHECK_COUNT = 2
FAILURE_CHECK_COUNT = 4
STABLE_SECONDS = 10.0
"""Short timeouts apply only after this long without jitter, which a busy machine never has."""


class JitterHistory:
    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._jitter_time = self._get_time()

    def record_jitter(self) -> None:
        self._jitter_time = self._get_time()

    def is_stable(self) -> bool:
        return self._get_time() - self._jitter_time >= STABLE_SECONDS


class StandbyLatencyMonitor:
    """A standby is late while it lacks what a majority had already answered at the last check."""

    def __init__(
        self,
        majority_count: int,
        get_required_links: Callable[[], Sequence[StandbyLink]],
        get_own_progress: Callable[[], tuple[int, int]],
    ) -> None:
        """`get_own_progress` returns the primary's durable index and its read count."""
        self._majority_count = majority_count
        self._get_required_links = get_required_links
        self._get_own_progress = get_own_progress
        self._history = JitterHistory()
        self._late_counts: Counter[StandbyLink] = Counter()

    async def find_late_links(self) -> list[StandbyLink]:
        """Wait for one interval, and return the standbys that should leave `in_sync` at once."""
        links, get_time = self._get_required_links(), asyncio.get_running_loop().time
        own_index, read_count = self._get_own_progress()
        due_index = self._get_majority_value(own_index, [x.acknowledged_index for x in links])
        due_count = self._get_majority_value(read_count, [x.confirmed_read_count for x in links])
        due_time = get_time() + CHECK_INTERVAL_SECONDS
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        previous_counts, self._late_counts = self._late_counts, Counter()
        for link in links:
            if link.acknowledged_index < due_index or link.confirmed_read_count < due_count:
                self._late_counts[link] = previous_counts[link] + 1
        has_recovered = any(
            count >= JITTER_CHECK_COUNT and link not in self._late_counts
            for link, count in previous_counts.items()
        )
        if has_recovered or get_time() - due_time > JITTER_CHECK_COUNT * CHECK_INTERVAL_SECONDS:
            self._history.record_jitter()
        late_links = [x for x, count in self._late_counts.items() if count == FAILURE_CHECK_COUNT]
        return late_links if self._history.is_stable() else []

    def _get_majority_value(self, own_value: int, values: list[int]) -> int:
        """Return the greatest value that the primary and enough standbys have reached."""
        peer_count = self._majority_count - 1
        return min(own_value, sorted(values)[-peer_count]) if len(values) > peer_count else 0
