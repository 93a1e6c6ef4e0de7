"""Adapts a member's bulk disk work to the latency of its commits. See journal/bulk-io.md."""

from collections import deque

from tenantshift.dbserver.jobs.pacer import MAX_SHARE

MIN_WINDOW = 0.5
MAX_WINDOW = 32.0
_INITIAL_WINDOW = 1.0
_MAX_WINDOW_WITH_TRAFFIC = 8.0
_MIN_SHARE = 0.01  # A waiting transfer still advances, so that its move does not time out.

# These two factors balance when 5% of the commits are slow.
_INCREASE_FACTOR = 1.0086
_DECREASE_FACTOR = 0.85

_SAMPLES_PER_TAIL = 32
_RETAINED_TAIL_COUNT = 256


class PacingController:
    """Keeps a `window`, the total of the jobs' shares, as a delay-based congestion controller does.

    A commit is slow if it exceeds the base latency by both `allowed_delay_seconds` and the base
    itself. The base is the tail latency while this member does no bulk work, or the minimum, so a
    machine that is slow anyway does not starve its moves. It is the lower quartile of many
    estimates, so that the bulk work of other members on the same disk does not raise it.
    """

    def __init__(self, allowed_delay_seconds: float) -> None:
        self.window = _INITIAL_WINDOW
        self._allowed_delay_seconds = self._threshold_seconds = allowed_delay_seconds
        self._samples: list[float] = []
        self._tails: deque[float] = deque(maxlen=_RETAINED_TAIL_COUNT)

    def observe_commit(self, latency_seconds: float, job_count: int) -> None:
        if job_count == 0 or self.window * _DECREASE_FACTOR < MIN_WINDOW:
            self._observe_base(latency_seconds)
        if job_count and latency_seconds > self._threshold_seconds:
            self.window = max(MIN_WINDOW, self.window * _DECREASE_FACTOR)
        elif self.window < min(_MAX_WINDOW_WITH_TRAFFIC, job_count * MAX_SHARE):
            self.window *= _INCREASE_FACTOR

    def _observe_base(self, latency_seconds: float) -> None:
        self._samples.append(latency_seconds)
        if len(self._samples) == _SAMPLES_PER_TAIL:
            self._tails.append(sorted(self._samples)[-2])  # about the 95th percentile
            self._samples.clear()
            base_seconds = sorted(self._tails)[len(self._tails) // 4]
            self._threshold_seconds = base_seconds + max(base_seconds, self._allowed_delay_seconds)


def divide_window(window: float, job_count: int) -> list[float]:
    """Return the jobs' shares. Earlier jobs go first, so a move's next phase can start early."""
    if window >= job_count:
        return [min(MAX_SHARE, window / job_count) for _ in range(job_count)]
    return [min(1.0, max(_MIN_SHARE, window - index)) for index in range(job_count)]
