"""Adapts the amount of bulk work to the latency of tenants' requests. See journal/design/pacing.md.

All bulk work pauses briefly at the same Unix times, on every machine. Requests during a pause show
the latency without that work, so delays that have another cause do not slow it down.
"""

import bisect
import itertools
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
_NOISE_FACTOR = 1.5
_RETAINED_PROBE_COUNT = 20  # of about three pauses
_REACTION_SECONDS = 0.2  # until a lower level has reached every worker, and queues have emptied

# Growth and decrease balance when 1.4% of the requests are slow at level 1, and 4% at `MIN_LEVEL`.
# A low level grows faster, so that the levels of servers that share a disk converge.
_DECREASE_FACTOR = 0.75
_INCREASE_FACTOR = 0.004
_INCREASE_EXPONENT = 0.7
# One stall causes one decrease. Each further request that it delays cancels some fast ones.
_DEBT_PER_SLOW_REQUEST = 40
_MAX_DEBT = 160
_SLOW_START_WEIGHT = 4  # on the growth until the first decrease


def get_remaining_pause_seconds(unix_time: float, batch_seconds: float = 0.0) -> float:
    """Return how long a batch of `batch_seconds` must wait so that it overlaps no pause, or 0."""
    lead_seconds = min(batch_seconds, _MAX_LEAD_SECONDS)
    offset_seconds = (unix_time + lead_seconds) % PAUSE_PERIOD_SECONDS
    return max(0.0, lead_seconds + PAUSE_SECONDS - offset_seconds)


class PacingController:
    """Keeps `level`, the allowed fraction of the full amount of bulk work. It does no I/O.

    The base latency is the 95th percentile of a typical recent pause. A request is slow if it
    exceeds the base by `allowed_delay_seconds`, and also exceeds what other causes explain: the
    90th percentile of the last pause, and by half the 99th of all but the worst recent pause.

    `unobserved_seconds` is the part of a client's latency that the samples omit. Times are Unix
    times.
    """

    def __init__(self, min_delay_seconds: float, initial_level: float = INITIAL_LEVEL) -> None:
        self.level = initial_level
        self.unobserved_seconds = 0.0
        self._min_delay_seconds = min_delay_seconds
        self._base_seconds = 0.0
        self._noise_seconds = math.inf  # No request is slow until the base is known.
        self._pauses: deque[list[float]] = deque(maxlen=_RETAINED_PAUSE_COUNT)  # sorted latencies
        self._initial_samples: list[float] = []
        self._pause_index: float | None = None
        self._level_at_pause = self._level_at_previous_pause = self.level
        self._pause_probes: deque[float] = deque(maxlen=_RETAINED_PROBE_COUNT)
        self._decreased_at = -math.inf
        self._debt = 0.0  # the number of fast requests until the level grows again

    @property
    def allowed_delay_seconds(self) -> float:
        """The delay that doubles a client's base latency, or `min_delay_seconds`."""
        return max(self._base_seconds + self.unobserved_seconds, self._min_delay_seconds)

    @property
    def _limit_seconds(self) -> float:
        return max(self._base_seconds + self.allowed_delay_seconds, self._noise_seconds)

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
            self._adapt_level(started_at, latency_seconds, self._limit_seconds, weight=1)

    def observe_probe(self, started_at: float, latency_seconds: float, weight: float = 1) -> None:
        """Take a sample that imitates `weight` missing requests, and leaves their base as it is.

        A probe is slow only if it also takes twice as long as those in recent pauses.
        """
        if _SETTLING_SECONDS <= started_at % PAUSE_PERIOD_SECONDS < PAUSE_SECONDS:
            self._pause_probes.append(latency_seconds)
        probe_base_seconds = _get_percentile(sorted([0.0, *self._pause_probes]), 90)
        limit_seconds = max(self._limit_seconds, 2 * probe_base_seconds)
        self._adapt_level(started_at, latency_seconds, limit_seconds, weight)

    def _adapt_level(
        self, started_at: float, latency_seconds: float, limit_seconds: float, weight: float
    ) -> None:
        finished_at = started_at + latency_seconds
        has_reacted = started_at - _REACTION_SECONDS < self._decreased_at <= finished_at
        if get_remaining_pause_seconds(started_at):
            return
        if has_reacted:
            if latency_seconds > limit_seconds and started_at < self._decreased_at:
                self._debt = min(_MAX_DEBT, self._debt + _DEBT_PER_SLOW_REQUEST)
        elif latency_seconds > limit_seconds:
            self.level = max(MIN_LEVEL, self.level * _DECREASE_FACTOR)
            self._decreased_at = finished_at
        elif self._debt > 0:
            self._debt -= weight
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
                self._base_seconds = _get_percentile(self._initial_samples, 95)
                self._noise_seconds = 0.0

    def _add_pause_sample(self, pause_index: float, latency_seconds: float) -> None:
        pauses = self._pauses
        if pause_index != self._pause_index:
            self._pause_index = pause_index
            self._level_at_previous_pause, self._level_at_pause = self._level_at_pause, self.level
            pauses.append([])
        if latency_seconds > self._limit_seconds:
            # A request is slow without bulk work too, so the last decreases were needless.
            self.level = self._level_at_pause = max(self.level, self._level_at_previous_pause)
            self._debt = 0
        bisect.insort(pauses[-1], latency_seconds)
        self._base_seconds = statistics.median_low(_get_percentile(item, 95) for item in pauses)
        other_pauses = sorted(pauses, key=lambda latencies: latencies[-1])[:-1]
        pooled = sorted(itertools.chain([0.0], *other_pauses))
        self._noise_seconds = max(
            _get_percentile(pauses[-1], 90), _NOISE_FACTOR * _get_percentile(pooled, 99)
        )


def _get_percentile(sorted_latencies: list[float], percent: int) -> float:
    return sorted_latencies[-1 - len(sorted_latencies) * (100 - percent) // 100]
