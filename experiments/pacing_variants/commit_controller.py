"""The earlier controller: each member reacts to its own syncs, and never pauses its work.

A lock on `/` keeps the members of a machine from measuring their base during each other's jobs.
"""

import math
import time
from collections import deque
from collections.abc import Callable

from activity_lock import ActivityLock

from tenantshift.dbserver.jobs import pacer, read_limiter
from tenantshift.dbserver.jobs.pacer import MAX_SHARE
from tenantshift.dbserver.jobs.traffic import PacingLevel
from tenantshift.dbserver.workers import pool
from tenantshift.dbserver.workers.pacing import MAX_WINDOW

_SAMPLES_PER_TAIL = 32
_INITIAL_SAMPLE_COUNT = 15
_RETAINED_TAIL_COUNT = 48  # A lasting rise becomes the base after half of these.
_MIN_TAIL_INTERVAL_SECONDS = 1.0  # A short disturbance yields few tails, at any commit rate.
MIN_WINDOW = 0.3
_INITIAL_WINDOW = 1.0
_MAX_WINDOW_WITH_TRAFFIC = 8.0

# A small window grows faster, so that the windows of members that share a disk converge. Growth and
# decrease balance when 4.7% of the commits are slow at a window of 1, and 2.4% at a window of 4.
_INCREASE_FACTOR = 0.011
_DECREASE_FACTOR = 0.8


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


class CommitController:
    """Keeps a `window`, the total of the jobs' shares, as a delay-based congestion controller does.

    Bulk work may double the latency of a write, which includes the network and the standbys. A
    write waits for up to two commits, so a commit is slow if it exceeds its own base latency by
    half that of a write. The base is measured while no member on this machine is busy, so a machine
    that is slow anyway does not starve its moves.
    """

    def __init__(self, min_delay_seconds: float, get_time: Callable[[], float]) -> None:
        self.window = _INITIAL_WINDOW
        self._min_delay_seconds = min_delay_seconds
        self._base = BaseLatency(get_time)

    def compute_allowed_delay(self, base_write_seconds: float) -> float:
        """The app server's round trip is assumed to last as long as that to the standbys."""
        round_trip_seconds = max(0.0, base_write_seconds - 2 * self._base.seconds)
        request_seconds = base_write_seconds + round_trip_seconds
        return max(self._min_delay_seconds, self._base.seconds, request_seconds / 2)

    def observe_commit(
        self,
        latency_seconds: float,
        job_count: int,
        base_write_seconds: float,
        has_busy_neighbour: bool,
    ) -> None:
        if self._base.needs_sample(has_busy_neighbour or is_member_busy(self.window, job_count)):
            self._base.add_sample(latency_seconds)
        allowed_delay_seconds = self.compute_allowed_delay(base_write_seconds)
        if job_count and latency_seconds > self._base.seconds + allowed_delay_seconds:
            self.window = max(MIN_WINDOW, self.window * _DECREASE_FACTOR)
        elif self.window < min(_MAX_WINDOW_WITH_TRAFFIC, job_count * MAX_SHARE):
            self.window += _INCREASE_FACTOR * math.sqrt(self.window)


def is_member_busy(window: float, job_count: int) -> bool:
    """Return whether a member does more than the minimum of bulk work."""
    return job_count > 0 and window * _DECREASE_FACTOR >= MIN_WINDOW


def install_controller(has_slow_start=False):
    """With `has_slow_start`, a first job starts at the minimum window if a neighbour is busy."""
    initialize_pool, run_job = pool.ProcessPool.__init__, pool.ProcessPool.run_job

    def initialize_with_controller(self, settings, network, disk, lock_descriptor):
        initialize_pool(self, settings, network, disk, lock_descriptor)
        controller = self.commits = CommitController(
            settings.pacing_delay_ms / 1000, time.monotonic
        )
        lock = self.activity_lock = ActivityLock("/")
        write_durably, get_request_pacing = disk.write_durably, self.traffic.get_pacing

        async def time_commit(*arguments):
            started_at = time.monotonic()
            await write_durably(*arguments)
            lock.set_held(is_member_busy(controller.window, len(self._jobs)))
            base_write_seconds = get_request_pacing().allowed_delay_seconds
            controller.observe_commit(
                time.monotonic() - started_at,
                len(self._jobs),
                base_write_seconds,
                lock.has_other_holder(),
            )

        def get_commit_pacing():
            delay = controller.compute_allowed_delay(get_request_pacing().allowed_delay_seconds)
            return PacingLevel(controller.window / MAX_WINDOW, delay)

        disk.write_durably = time_commit
        self._get_pacing = lambda: get_commit_pacing() if self.traffic.has_traffic() else None

    def reset_window_and_run_job(self, job):
        if has_slow_start and not self._jobs and self.activity_lock.has_other_holder():
            self.commits.window = MIN_WINDOW
        return run_job(self, job)

    pool.ProcessPool.__init__ = initialize_with_controller
    pool.ProcessPool.run_job = reset_window_and_run_job
    pool.compute_read_pace = lambda pacing: pacer.Pace()
    for module in (pacer, read_limiter):
        module.get_remaining_pause_seconds = lambda *_: 0
