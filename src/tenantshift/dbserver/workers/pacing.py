"""Adapts a member's bulk disk work to the latency of its commits. See journal/bulk-io.md."""

import math
from collections.abc import Callable, Sequence

from tenantshift.dbserver.jobs.messages import DeleteJob, FlushJob, Job
from tenantshift.dbserver.jobs.pacer import MAX_SHARE
from tenantshift.dbserver.jobs.traffic import BaseLatency
from tenantshift.protocol.types import CopyId

MIN_WINDOW = 0.3
MAX_WINDOW = 32.0
_INITIAL_WINDOW = 1.0
_MAX_WINDOW_WITH_TRAFFIC = 8.0
_MAX_DELETION_WINDOW = 4.0  # Above it the kernel throttles discards, which then do not merge.
_MIN_SHARE = 0.01  # A waiting transfer still advances, so that its move does not time out.

# A small window grows faster, so that the windows of members that share a disk converge. Growth and
# decrease balance when 4.7% of the commits are slow at a window of 1, and 2.4% at a window of 4.
_INCREASE_FACTOR = 0.011
_DECREASE_FACTOR = 0.8


class PacingController:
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


def assign_shares(window: float, jobs: Sequence[Job]) -> dict[CopyId, float]:
    """A flush goes before moves, because writes wait for it."""
    copies = [job.copy for job in sorted(jobs, key=lambda job: not isinstance(job, FlushJob))]
    shares = dict(zip(copies, divide_window(window, len(copies)), strict=True))
    deleted = [job.copy for job in jobs if isinstance(job, DeleteJob)]
    if sum(shares[copy] for copy in deleted) > _MAX_DELETION_WINDOW:
        shares.update(zip(deleted, divide_window(_MAX_DELETION_WINDOW, len(deleted)), strict=True))
    return shares


def divide_window(window: float, job_count: int) -> list[float]:
    """Return the jobs' shares. Earlier jobs go first, so a move's next phase can start early."""
    if window >= job_count:
        return [min(MAX_SHARE, window / job_count) for _ in range(job_count)]
    return [min(1.0, max(_MIN_SHARE, window - index)) for index in range(job_count)]
