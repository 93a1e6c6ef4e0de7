"""Adapts the amount of bulk work to the latency of tenants' requests. See journal/pacing.md.

All bulk work pauses briefly at the same Unix times, on every machine. Requests during a pause show
the latency without that work, so delays that have another cause do not slow it down.
"""

import bisect
import math
import statistics
from collections import deque

PAUSE_PERIOD_SECONDS = 4.0
PAUSE_SECONDS = 0.2
MIN_LEVEL = 0.02
INITIAL_LEVEL = 0.0625

_SETTLING_SECONDS = 0.07  # for the work in flight, and for the difference between clocks
_MAX_LEAD_SECONDS = 0.8
_RETAINED_PAUSE_COUNT = 8
_INITIAL_SAMPLE_COUNT = 20
_REACTION_SECONDS = 0.2  # until a lower level has reached every worker, and queues have emptied

# Growth and decrease balance when 2.5% of the requests are slow at level 1, and 5% at `MIN_LEVEL`.
# A low level grows faster, so that the levels of servers that share a disk converge.
_DECREASE_FACTOR = 0.75
_INCREASE_FACTOR = 0.007
_INCREASE_EXPONENT = 0.8
_SLOW_START_WEIGHT = 4  # on the growth until the first decrease


def get_remaining_pause_seconds(unix_time: float, batch_seconds: float = 0.0) -> float:
    """Return how long a batch of `batch_seconds` must wait so that it overlaps no pause, or 0."""
    lead_seconds = min(batch_seconds, _MAX_LEAD_SECONDS)
    offset_seconds = (unix_time + lead_seconds) % PAUSE_PERIOD_SECONDS
    return max(0.0, lead_seconds + PAUSE_SECONDS - offset_seconds)


class PacingController:
    """Keeps `level`, the allowed fraction of the full amount of bulk work. It does no I/O.

    The base latency is the 90th percentile of a typical recent pause. A request is slow if it
    exceeds the base by `allowed_delay_seconds`, which is the base or `min_delay_seconds`, and also
    exceeds what other causes explain: every request of the last pause, and of all but one of the
    recent pauses. Times are Unix times.
    """

    def __init__(self, min_delay_seconds: float) -> None:
        self.level = INITIAL_LEVEL
        self.allowed_delay_seconds = self._min_delay_seconds = min_delay_seconds
        self._limit_seconds = math.inf
        self._pauses: deque[list[float]] = deque(maxlen=_RETAINED_PAUSE_COUNT)  # sorted latencies
        self._initial_samples: list[float] = []
        self._pause_index: float | None = None
        self._level_at_pause = self._level_at_previous_pause = self.level
        self._decreased_at = -math.inf

    def observe_request(
        self, started_at: float, latency_seconds: float, *, has_bulk_work: bool
    ) -> None:
        """Take a sample of a stationary tenant's request, also while there is no bulk work."""
        pause_index, offset_seconds = divmod(started_at, PAUSE_PERIOD_SECONDS)
        if _SETTLING_SECONDS <= offset_seconds < PAUSE_SECONDS:
            self._add_pause_sample(pause_index, latency_seconds)
        elif not self._pauses:
            self._add_initial_sample(latency_seconds)
        if has_bulk_work:
            self.observe_probe(started_at, latency_seconds)

    def observe_probe(self, started_at: float, latency_seconds: float, weight: float = 1) -> None:
        """Adapt the level only. A fast probe stands in for `weight` missing requests."""
        finished_at = started_at + latency_seconds
        has_reacted = started_at - _REACTION_SECONDS < self._decreased_at <= finished_at
        if has_reacted or get_remaining_pause_seconds(started_at):
            return
        if latency_seconds > self._limit_seconds:
            self.level = max(MIN_LEVEL, self.level * _DECREASE_FACTOR)
            self._decreased_at = finished_at
        else:
            if self._decreased_at == -math.inf:
                weight *= _SLOW_START_WEIGHT
            increase = weight * _INCREASE_FACTOR * self.level**_INCREASE_EXPONENT
            self.level = min(1.0, self.level + increase)

    def _add_initial_sample(self, latency_seconds: float) -> None:
        """Until the first pause, the first requests give the base."""
        if len(self._initial_samples) < _INITIAL_SAMPLE_COUNT:
            bisect.insort(self._initial_samples, latency_seconds)
            if len(self._initial_samples) == _INITIAL_SAMPLE_COUNT:
                self._set_limit(_get_p90(self._initial_samples), noise_seconds=0)

    def _add_pause_sample(self, pause_index: float, latency_seconds: float) -> None:
        pauses = self._pauses
        if pause_index != self._pause_index:
            self._pause_index = pause_index
            self._level_at_previous_pause, self._level_at_pause = self._level_at_pause, self.level
            pauses.append([])
        if latency_seconds > self._limit_seconds:
            # A request is slow without bulk work too, so the last decreases were needless.
            self.level = self._level_at_pause = max(self.level, self._level_at_previous_pause)
        bisect.insort(pauses[-1], latency_seconds)
        maxima = sorted(latencies[-1] for latencies in pauses)
        base_seconds = statistics.median(map(_get_p90, pauses))
        self._set_limit(base_seconds, noise_seconds=max([pauses[-1][-1], *maxima[:-1]]))

    def _set_limit(self, base_seconds: float, noise_seconds: float) -> None:
        self.allowed_delay_seconds = max(base_seconds, self._min_delay_seconds)
        self._limit_seconds = max(base_seconds + self.allowed_delay_seconds, noise_seconds)


def _get_p90(sorted_latencies: list[float]) -> float:
    return sorted_latencies[-1 - len(sorted_latencies) // 10]
