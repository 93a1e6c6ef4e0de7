"""How many staged moves catch up on one server at once. See journal/design/chains.md.

On a slow network a catch-up mostly waits for round trips, so many can run without disturbing the
tenants. Once catch-ups slow each other, they also compete with the tenants for cores and disks.
"""

import statistics
from collections import deque
from collections.abc import Collection

MIN_CUTOVER_COUNT = 2
MAX_SLOWDOWN = 1.25
# A run that takes this long, and this many times as long as the baseline, is a large tenant's.
# Its target paces it, and it no longer delays the next cutover.
MIN_LONG_RUN_SECONDS = 10.0
LONG_RUN_FACTOR = 4
_BASELINE_RUN_COUNT = 4


class CutoverLimit:
    """Each run that is about as fast as those at the lowest limit raises the limit by one.

    Each slower run lowers it by one. If the tenants are slower by themselves, the limit falls until
    it has measured a new baseline.
    """

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._min_count = self.count = min(MIN_CUTOVER_COUNT, max_count)
        self._baseline_durations = deque[float](maxlen=_BASELINE_RUN_COUNT)
        self._runs: dict[str, tuple[float, int]] = {}  # by move ID, its start time and limit

    def allows_start(self, move_ids: Collection[str], now: float) -> bool:
        """Return whether another run may start. Call this when the running `move_ids` change."""
        previous = self._runs
        self._runs = {move_id: previous.pop(move_id, (now, self.count)) for move_id in move_ids}
        for start_time, start_count in previous.values():
            self._record_duration(now - start_time, start_count)
        max_seconds = max(LONG_RUN_FACTOR * self._compute_baseline(), MIN_LONG_RUN_SECONDS)
        return sum(now - time < max_seconds for time, _ in self._runs.values()) < self.count

    def _compute_baseline(self) -> float:
        return statistics.median_low(self._baseline_durations or [0.0])

    def _record_duration(self, seconds: float, start_count: int) -> None:
        if start_count == self._min_count:
            self._baseline_durations.append(seconds)
        step = 1 if seconds <= MAX_SLOWDOWN * self._compute_baseline() else -1
        self.count = min(max(self.count + step, self._min_count), self._max_count)
