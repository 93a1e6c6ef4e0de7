"""Converts a server's pacing level into the pace of a member's jobs and reads."""

import math
from collections.abc import Sequence

from tenantshift.dbserver.jobs.messages import DeleteJob, FlushJob, Job, PullJob
from tenantshift.dbserver.jobs.pacer import MAX_SHARE, Pace
from tenantshift.dbserver.jobs.traffic import PacingLevel

MAX_WINDOW = 16.0
"""The total of the jobs' shares at level 1."""
_MAX_DELETION_WINDOW = 4.0  # Above it the kernel throttles discards, which then do not merge.
_MIN_SHARE = 0.01  # A waiting transfer still advances, so that its move does not time out.
_MIN_READ_SHARE = 0.1
_FULL_READ_WINDOW = 8.0  # Below it, a worker serves reads for a fraction of the time.
_LARGE_BATCH_DELAY_SECONDS = 0.007  # about what a large batch adds to a write


def compute_job_pace(pacing: PacingLevel | None, job: Job, jobs: Sequence[Job]) -> Pace:
    """`jobs` are the member's running jobs, oldest first. `pacing` is None for full speed.

    Writes wait for a flush, so it neither pauses nor sleeps. It takes nothing from the other jobs.
    A repair runs at full speed: until it ends, the server lacks a member or cannot commit.
    """
    if isinstance(job, PullJob) and job.is_repair:
        return Pace(MAX_SHARE, uses_large_batches=True)
    window = pacing.level * MAX_WINDOW if pacing else math.inf
    uses_large_batches = not pacing or pacing.allowed_delay_seconds >= _LARGE_BATCH_DELAY_SECONDS
    if isinstance(job, FlushJob):
        return Pace(min(MAX_SHARE, max(1.0, window)), uses_large_batches)
    share = _divide_window(window, job, [item for item in jobs if not isinstance(item, FlushJob)])
    if isinstance(job, DeleteJob):
        deletions = [item for item in jobs if isinstance(item, DeleteJob)]
        share = min(share, _divide_window(_MAX_DELETION_WINDOW, job, deletions))
    return Pace(share, uses_large_batches, has_pauses=pacing is not None)


def compute_read_pace(pacing: PacingLevel | None) -> Pace:
    if pacing is None:
        return Pace()
    share = pacing.level * MAX_WINDOW / _FULL_READ_WINDOW
    return Pace(min(1.0, max(share, _MIN_READ_SHARE)), has_pauses=True)


def _divide_window(window: float, job: Job, jobs: Sequence[Job]) -> float:
    """Return the share of `job`. Earlier jobs go first, so a move's next phase can start early."""
    if window >= len(jobs):
        return min(MAX_SHARE, window / len(jobs))
    index = [item.copy for item in jobs].index(job.copy)
    return min(1.0, max(_MIN_SHARE, window - index))
