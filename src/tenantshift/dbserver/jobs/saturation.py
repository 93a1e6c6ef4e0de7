"""Caps the pacing level while bulk work saturates a busy primary.

See journal/design/peak-traffic.md.

Such a primary's backlog outlasts the pauses in which `PacingController` measures its base latency,
so that base rises with the delay. The lowest recent median does not.
"""

import statistics
from collections import deque

from tenantshift.concurrency.pacing import PAUSE_SECONDS

MIN_LEVEL_CAP = 0.05
"""The latency may have another cause, such as an overload that a drain should relieve."""
MIN_SAMPLE_COUNT = 40  # in an interval; a server with fewer requests is not short of CPU time

_RETAINED_INTERVAL_COUNT = 300
_BASE_FRACTION = 0.02  # The base is this quantile of the retained medians.
_DECREASE_FACTOR = 0.6
_INCREASE_FACTOR = 1.05


class SaturationGuard:
    """Judges the median latency of each interval of `PAUSE_SECONDS`. It does no I/O."""

    def __init__(self) -> None:
        self.level_cap = 1.0
        self._interval_index = 0.0
        self._latencies: list[float] = []
        self._medians: deque[float] = deque(maxlen=_RETAINED_INTERVAL_COUNT)

    def observe_request(
        self, finished_at: float, latency_seconds: float, level: float, extra_seconds: float
    ) -> None:
        """A median may be twice the base, plus `extra_seconds`. `finished_at` is a Unix time."""
        interval_index = finished_at // PAUSE_SECONDS
        if interval_index != self._interval_index:
            if self._is_saturated(extra_seconds):
                self.level_cap = max(MIN_LEVEL_CAP, min(level, self.level_cap) * _DECREASE_FACTOR)
            else:
                self.level_cap = min(1.0, self.level_cap * _INCREASE_FACTOR)
            self._interval_index, self._latencies = interval_index, []
        self._latencies.append(latency_seconds)

    def _is_saturated(self, extra_seconds: float) -> bool:
        if len(self._latencies) < MIN_SAMPLE_COUNT:
            return False
        self._medians.append(median_seconds := statistics.median(self._latencies))
        base_seconds = sorted(self._medians)[int(len(self._medians) * _BASE_FRACTION)]
        return median_seconds > 2 * base_seconds + extra_seconds
