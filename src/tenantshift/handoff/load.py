"""Smoothed request rates, which drivers report to the planner."""

import math
import statistics
from array import array

from tenantshift.protocol.types import LOAD_WINDOW_SECONDS

SMOOTHING_SECONDS = 30.0
MAX_BURST_SECONDS = 20.0
"""In whole intervals, so any burst of up to 10 s is recognized. A longer rise counts as load."""
_MIN_OBSERVATION_SECONDS = 1.0
_SETTLING_SECONDS = 1.5
_INTERVAL_SECONDS = 5.0
_NOISE_DEVIATIONS = 4.0


def _compute_weight(seconds: float) -> float:
    return -math.expm1(-seconds / SMOOTHING_SECONDS)


class RateMeter:
    """An exponentially weighted rate of events. Add each event to `count`.

    The rate is corrected for the time observed, so that a tenant that has just moved does not
    appear idle.
    """

    __slots__ = ("_rate", "_started_at", "_updated_at", "count")

    def __init__(self, started_at: float) -> None:
        self.count = 0
        self._rate = 0.0
        self._started_at = self._updated_at = started_at

    def compute_rate(self, now: float) -> float:
        """Return events per second. `count` is spread evenly over the time since the last call."""
        if (elapsed := now - self._updated_at) > 0:
            self._rate += _compute_weight(elapsed) * (self.count / elapsed - self._rate)
            self.count, self._updated_at = 0, now
        return self._rate / _compute_weight(max(now - self._started_at, _MIN_OBSERVATION_SECONDS))


class LoadMeter(RateMeter):
    """Also measures the sustained rate over `LOAD_WINDOW_SECONDS`, by which tenants are placed.

    Call `compute_rate` every few seconds. The first seconds are left out, because a tenant that has
    just moved repeats the requests that its cutover delayed.
    """

    __slots__ = ("_counts", "_durations")

    def __init__(self, started_at: float) -> None:
        super().__init__(started_at)
        self._counts = array("f", [0])  # by interval, oldest first; the last one is open
        self._durations = array("f", [0])

    def compute_rate(self, now: float) -> float:
        elapsed, counts, durations = now - self._updated_at, self._counts, self._durations
        if elapsed > 0 and self._updated_at >= self._started_at + _SETTLING_SECONDS:
            if durations[-1] >= _INTERVAL_SECONDS:
                while durations and sum(durations) - durations[0] >= LOAD_WINDOW_SECONDS:
                    del counts[0], durations[0]
                counts.append(0)
                durations.append(0)
            counts[-1] += self.count
            durations[-1] += elapsed
        return super().compute_rate(now)

    def compute_sustained_rate(self, now: float) -> tuple[float, float]:
        """Return the events per second without a single burst, and the seconds observed."""
        smoothed_rate = self.compute_rate(now)
        count, seconds = sum(self._counts), sum(self._durations)
        if seconds < _MIN_OBSERVATION_SECONDS:
            return smoothed_rate, 0.0
        burst = self._find_burst()
        burst_seconds = sum(self._durations[burst])
        if 0 < burst_seconds <= MAX_BURST_SECONDS:
            other_count = count - sum(self._counts[burst])
            # A tenant's first traffic is all that is known about it, for as long as it lasts.
            if other_count or burst.stop < len(self._counts):
                return other_count / (seconds - burst_seconds), seconds
        return count / seconds, seconds

    def _find_burst(self) -> slice:
        """Return the range from the first to the last interval that is far above the median."""
        if max(self._counts) <= _NOISE_DEVIATIONS:
            return slice(0, 0)
        intervals = list(zip(self._counts, self._durations, strict=True))
        median_rate = statistics.median_high([count / seconds for count, seconds in intervals])
        limit = 2 * median_rate
        indexes = [
            index
            for index, (count, seconds) in enumerate(intervals)
            if count > limit * seconds + _NOISE_DEVIATIONS * math.sqrt(median_rate * seconds + 1)
        ]
        return slice(indexes[0], indexes[-1] + 1) if indexes else slice(0, 0)
