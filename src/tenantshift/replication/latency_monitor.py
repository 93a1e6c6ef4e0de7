"""Notices within 200 ms that one standby delays commits or reads.

See journal/design/failover.md.
"""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from tenantshift.replication.standby_link import StandbyLink

CHECK_INTERVAL_SECONDS = 0.025
JITTER_CHECK_COUNT = 3
FAILURE_CHECK_COUNT = 6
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


@dataclass
class _StandbyDelay:
    """The consecutive checks at which a standby was late, and those without any reply from it."""

    check_count: int = 0
    silent_count: int = 0

    def is_jitter(self) -> bool:
        """A sync that is slow, but not slow enough for a removal, is normal during a move."""
        return self.silent_count >= JITTER_CHECK_COUNT or self.check_count >= FAILURE_CHECK_COUNT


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
        self._delays: dict[StandbyLink, _StandbyDelay] = {}

    async def find_late_links(self) -> list[StandbyLink]:
        """Wait for one interval, and return the standbys that should leave `in_sync` at once."""
        links, get_time = self._get_required_links(), asyncio.get_running_loop().time
        own_index, read_count = self._get_own_progress()
        due_index = self._get_majority_value(own_index, [x.acknowledged_index for x in links])
        due_count = self._get_majority_value(read_count, [x.confirmed_read_count for x in links])
        reply_counts = [link.reply_count for link in links]
        due_time = get_time() + CHECK_INTERVAL_SECONDS
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        previous, self._delays = self._delays, {}
        for link, reply_count in zip(links, reply_counts, strict=True):
            if link.acknowledged_index < due_index or link.confirmed_read_count < due_count:
                delay = self._delays[link] = previous.get(link) or _StandbyDelay()
                delay.check_count += 1
                delay.silent_count += link.reply_count == reply_count
                link.confirmation_wakeup.notify()  # Its reply does not wait for the disk.
        has_recovered = any(
            x.is_jitter() and link not in self._delays for link, x in previous.items()
        )
        if has_recovered or get_time() - due_time > JITTER_CHECK_COUNT * CHECK_INTERVAL_SECONDS:
            self._history.record_jitter()
        delays = self._delays.items() if self._history.is_stable() else ()
        return [link for link, delay in delays if delay.check_count == FAILURE_CHECK_COUNT]

    def _get_majority_value(self, own_value: int, values: list[int]) -> int:
        """Return the greatest value that the primary and enough standbys have reached."""
        peer_count = self._majority_count - 1
        return min(own_value, sorted(values)[-peer_count]) if len(values) > peer_count else 0
