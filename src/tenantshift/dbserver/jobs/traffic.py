"""What pacing knows about the tenants' requests."""

import asyncio
import math
from collections import deque
from typing import Any

_TRAFFIC_TIMEOUT_SECONDS = 60.0
_SAMPLES_PER_TAIL = 32
_RETAINED_TAIL_COUNT = 32  # A lasting rise becomes the base after three quarters of these.


class BaseLatency:
    """Estimates the tail latency without bulk work, in `seconds`.

    It is the lower quartile of many estimates of the 95th percentile, so that the bulk work of
    other members on the same machine does not raise it.
    """

    def __init__(self) -> None:
        self.seconds = 0.0
        self._samples: list[float] = []
        self._tails: deque[float] = deque(maxlen=_RETAINED_TAIL_COUNT)

    def add_sample(self, latency_seconds: float) -> None:
        self._samples.append(latency_seconds)
        if len(self._samples) == _SAMPLES_PER_TAIL:
            self._tails.append(sorted(self._samples)[-2])
            self._samples.clear()
            self.seconds = sorted(self._tails)[len(self._tails) // 4]
        elif not self._tails:
            self.seconds = sorted(self._samples)[len(self._samples) // 2]


class TrafficMonitor:
    def __init__(self) -> None:
        self.base_write_seconds = 0.0  # The primary measures it, and sends it to the standbys.
        self.has_bulk_work = False
        self._write_latency = BaseLatency()
        self._get_time = asyncio.get_running_loop().time
        self._requested_at = -math.inf
        self._is_timing_write = False

    def observe_request(self) -> None:
        self._requested_at = self._get_time()

    def has_traffic(self) -> bool:
        return self._get_time() - self._requested_at < _TRAFFIC_TIMEOUT_SECONDS

    def time_write(self, reply: asyncio.Future[Any]) -> None:
        """Sample the time to a replicated commit. One sample at a time bounds the cost."""
        has_estimate = self._write_latency.seconds > 0
        if self._is_timing_write or (self.has_bulk_work and has_estimate):
            return
        self._is_timing_write, started_at = True, self._get_time()

        def record_latency(_: object) -> None:
            self._is_timing_write = False
            self._write_latency.add_sample(self._get_time() - started_at)
            self.base_write_seconds = self._write_latency.seconds

        reply.add_done_callback(record_latency)
