"""Adapts a member's bulk disk work to the latency of its commits. See journal/bulk-io.md."""

from tenantshift.dbserver.jobs.pacer import MAX_SHARE

MIN_WINDOW = 0.25
MAX_WINDOW = 32.0
_INITIAL_WINDOW = 1.0
_MAX_WINDOW_WITH_TRAFFIC = 8.0
_MIN_SHARE = 0.01  # A waiting transfer still advances, so that its move does not time out.

# These two factors balance when 5% of the commits are slow.
_INCREASE_FACTOR = 1.0086
_DECREASE_FACTOR = 0.85

_MIN_ALLOWED_DELAY_SECONDS = 0.002
_BASE_SAMPLE_COUNT = 32
_BASE_SAMPLE_RANK = 28  # about the 90th percentile
_BASE_RISE_FRACTION = 0.01


class PacingController:
    """Keeps a `window`, the total of the jobs' shares, as a delay-based congestion controller does.

    A commit is slow if it takes twice the base latency, which is what commits take without bulk
    work. The base falls at once. It rises slowly, and only while this member's own work cannot be
    the cause, so a disk or a processor that is slow anyway does not starve the moves.
    """

    def __init__(self) -> None:
        self.window = _INITIAL_WINDOW
        self._base_seconds: float | None = None
        self._samples: list[float] = []

    def observe_commit(self, latency_seconds: float, job_count: int) -> None:
        self._samples.append(latency_seconds)
        if len(self._samples) == _BASE_SAMPLE_COUNT:
            self._update_base(may_rise=job_count == 0 or self.window < 2 * MIN_WINDOW)
        if job_count and (base := self._base_seconds) is not None:
            if latency_seconds > base + max(base, _MIN_ALLOWED_DELAY_SECONDS):
                self.window = max(MIN_WINDOW, self.window * _DECREASE_FACTOR)
            elif self.window < min(_MAX_WINDOW_WITH_TRAFFIC, job_count * MAX_SHARE):
                self.window *= _INCREASE_FACTOR

    def _update_base(self, *, may_rise: bool) -> None:
        observed_seconds = sorted(self._samples)[_BASE_SAMPLE_RANK]
        self._samples.clear()
        if self._base_seconds is None or observed_seconds < self._base_seconds:
            self._base_seconds = observed_seconds
        elif may_rise:
            self._base_seconds += _BASE_RISE_FRACTION * (observed_seconds - self._base_seconds)


def divide_window(window: float, job_count: int) -> list[float]:
    """Return the jobs' shares. Earlier jobs go first, so a move's next phase can start early."""
    if window >= job_count:
        return [min(MAX_SHARE, window / job_count) for _ in range(job_count)]
    return [min(1.0, max(_MIN_SHARE, window - index)) for index in range(job_count)]
