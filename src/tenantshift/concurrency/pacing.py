"""Adapts the amount of bulk work to the latency of tenants' requests. See journal/bulk-io.md.

All bulk work pauses briefly at the same Unix times, on every machine. Requests during a pause show
the latency without that work, so delays that have another cause do not slow it down.
"""

import math
from collections import deque

PAUSE_PERIOD_SECONDS = 4.0
PAUSE_SECONDS = 0.2
MIN_LEVEL = 0.01
INITIAL_LEVEL = 0.5

_SETTLING_SECONDS = 0.07  # for the work in flight, and for the difference between clocks
_MAX_LEAD_SECONDS = 0.8
_HISTORY_SAMPLE_COUNT = 100
_MIN_SAMPLE_COUNT = 20
_REACTION_SECONDS = 0.05  # until a lower level has an effect

# Growth and decrease balance when 2.5% of the requests are slow at level 1, and 6% at `MIN_LEVEL`.
# A low level grows faster, so that the levels of servers that share a disk converge.
_DECREASE_FACTOR = 0.75
_INCREASE_FACTOR = 0.007
_INCREASE_EXPONENT = 0.8


def get_remaining_pause_seconds(unix_time: float, batch_seconds: float = 0.0) -> float:
    """Return how long a batch of `batch_seconds` must wait so that it overlaps no pause, or 0."""
    lead_seconds = min(batch_seconds, _MAX_LEAD_SECONDS)
    offset_seconds = (unix_time + lead_seconds) % PAUSE_PERIOD_SECONDS
    return max(0.0, lead_seconds + PAUSE_SECONDS - offset_seconds)


class PacingController:
    """Keeps `level`, the allowed fraction of the full amount of bulk work. It does no I/O.

    A request is slow if it exceeds the base latency, the 90th percentile during recent pauses, by
    `allowed_delay_seconds`, and also exceeds what other causes explain: every request of the last
    pause, and all but one of the recent pauses. Times are Unix times.
    """

    def __init__(self, min_delay_seconds: float) -> None:
        self.level = INITIAL_LEVEL
        self.allowed_delay_seconds = self._min_delay_seconds = min_delay_seconds
        self._limit_seconds = math.inf
        self._history: deque[float] = deque(maxlen=_HISTORY_SAMPLE_COUNT)
        self._initial_samples: list[float] = []
        self._pause_index = 0
        self._pause_max_seconds = 0.0
        self._level_at_pause = self._level_at_previous_pause = self.level
        self._decreased_at = -math.inf

    def observe_request(
        self, started_at: float, latency_seconds: float, *, has_bulk_work: bool
    ) -> None:
        """Take a sample of a stationary tenant's request, also while there is no bulk work."""
        pause_index, offset_seconds = divmod(started_at, PAUSE_PERIOD_SECONDS)
        if _SETTLING_SECONDS <= offset_seconds < PAUSE_SECONDS:
            self._add_pause_sample(int(pause_index), latency_seconds)
        elif len(self._history) < _MIN_SAMPLE_COUNT:
            self._add_initial_sample(latency_seconds)
        if has_bulk_work:
            self.observe_probe(started_at, latency_seconds)

    def observe_probe(self, started_at: float, latency_seconds: float) -> None:
        """Adapt the level only. A probe during bulk work can stand in for missing requests."""
        finished_at = started_at + latency_seconds
        has_reacted = started_at - _REACTION_SECONDS < self._decreased_at <= finished_at
        if has_reacted or get_remaining_pause_seconds(started_at):
            return
        if latency_seconds > self._limit_seconds:
            self.level = max(MIN_LEVEL, self.level * _DECREASE_FACTOR)
            self._decreased_at = finished_at
        else:
            self.level = min(1.0, self.level + _INCREASE_FACTOR * self.level**_INCREASE_EXPONENT)

    def _add_initial_sample(self, latency_seconds: float) -> None:
        """Until the pauses have enough samples, the first requests give the base."""
        if len(self._initial_samples) < _MIN_SAMPLE_COUNT:
            self._initial_samples.append(latency_seconds)
            if len(self._initial_samples) == _MIN_SAMPLE_COUNT:
                self._update_limit()

    def _add_pause_sample(self, pause_index: int, latency_seconds: float) -> None:
        if pause_index != self._pause_index:
            self._pause_index, self._pause_max_seconds = pause_index, 0.0
            self._level_at_previous_pause, self._level_at_pause = self._level_at_pause, self.level
        if latency_seconds > self._limit_seconds:
            # A request is slow without bulk work too, so the last decreases were needless.
            self.level = self._level_at_pause = max(self.level, self._level_at_previous_pause)
        self._pause_max_seconds = max(self._pause_max_seconds, latency_seconds)
        self._history.append(latency_seconds)
        self._update_limit()

    def _update_limit(self) -> None:
        has_history = len(self._history) >= _MIN_SAMPLE_COUNT
        ordered = sorted(self._history if has_history else self._initial_samples, reverse=True)
        if len(ordered) >= _MIN_SAMPLE_COUNT:
            base_seconds = ordered[len(ordered) // 10]
            self.allowed_delay_seconds = max(base_seconds, self._min_delay_seconds)
            self._limit_seconds = max(
                base_seconds + self.allowed_delay_seconds, ordered[1], self._pause_max_seconds
            )
