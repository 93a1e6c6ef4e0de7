"""Smoothed request rates, which drivers report to the planner."""

import math

SMOOTHING_SECONDS = 30.0
_MIN_OBSERVATION_SECONDS = 1.0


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
