"""What pacing knows about the tenants' requests."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from typing import Any

_TRAFFIC_TIMEOUT_SECONDS = 60.0
_SAMPLES_PER_TAIL = 32
_INITIAL_SAMPLE_COUNT = 15
_RETAINED_TAIL_COUNT = 48  # A lasting rise becomes the base after half of these.
_MIN_TAIL_INTERVAL_SECONDS = 1.0  # A short disturbance yields few tails, at any commit rate.


class BaseLatency:
    """Estimates the tail latency without bulk work, in `seconds`.

    It is the median of recent estimates of the 95th percentile, or of the samples until the
    first of those exists.
    """

    def __init__(self, get_time: Callable[[], float]) -> None:
        self.seconds = 0.0
        self._get_time = get_time
        self._samples: list[float] = []
        self._tails: deque[float] = deque(maxlen=_RETAINED_TAIL_COUNT)
        self._resume_at = -math.inf

    def needs_sample(self, has_bulk_work: bool) -> bool:
        """Samples during bulk work would let that work raise its own limit."""
        if has_bulk_work:
            return not self._tails and len(self._samples) < _INITIAL_SAMPLE_COUNT
        return self._get_time() >= self._resume_at

    def add_sample(self, latency_seconds: float) -> None:
        self._samples.append(latency_seconds)
        if len(self._samples) == _SAMPLES_PER_TAIL:
            self._tails.append(sorted(self._samples)[-2])
            self._samples.clear()
            self._resume_at = self._get_time() + _MIN_TAIL_INTERVAL_SECONDS
            self.seconds = sorted(self._tails)[len(self._tails) // 2]
        elif not self._tails:
            self.seconds = sorted(self._samples)[len(self._samples) // 2]


class TrafficMonitor:
    def __init__(self) -> None:
        self.base_write_seconds = 0.0  # The primary measures it, and sends it to the standbys.
        self.has_bulk_work = False
        self.has_busy_neighbour = False  # Another member on this machine does bulk work.
        self._get_time = asyncio.get_running_loop().time
        self._write_latency = BaseLatency(self._get_time)
        self._requested_at = -math.inf
        self._is_timing_write = False

    def observe_request(self) -> None:
        self._requested_at = self._get_time()

    def has_traffic(self) -> bool:
        return self._get_time() - self._requested_at < _TRAFFIC_TIMEOUT_SECONDS

    def time_write(self, reply: asyncio.Future[Any]) -> None:
        """Sample the time to a replicated commit. One sample at a time bounds the cost."""
        has_bulk_work = self.has_bulk_work or self.has_busy_neighbour
        if self._is_timing_write or not self._write_latency.needs_sample(has_bulk_work):
            return
        self._is_timing_write, started_at = True, self._get_time()

        def record_latency(_: object) -> None:
            self._is_timing_write = False
            self._write_latency.add_sample(self._get_time() - started_at)
            self.base_write_seconds = self._write_latency.seconds

        reply.add_done_callback(record_latency)
