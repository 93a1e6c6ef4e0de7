"""Pacing variants that were not chosen. The results are in journal/bulk-io.md.

    PYTHONPATH=$PWD/experiments/pacing_variants VARIANT=slow_start python -m benchmarks.rebuild

`VARIANTS` has the names.
"""

import itertools
import math
import os
import sys

MIN_CONTINUOUS_SHARE = 0.25


def enable_continuous_deletion():
    """A small share reduces a deletion's thread count, and not its fraction of the time."""
    from tenantshift.dbserver.jobs import delete

    async def remove_files(disk, pacer, paths):
        remaining = iter(paths)
        while batch := list(itertools.islice(remaining, math.ceil(512 * min(2, pacer.share)))):
            thread_count = min(32, math.ceil(16 * pacer.share**1.5))
            await disk.remove_files(batch, thread_count=thread_count, is_idle=thread_count > 3)
            if pacer.share < MIN_CONTINUOUS_SHARE:
                await pacer.finish_batch()
            else:
                pacer._resumed_at = pacer._get_time()

    delete._remove_files = remove_files


def enable_slow_start():
    """A member's first job starts at the minimum window if a neighbour is busy."""
    from tenantshift.dbserver.workers import pacing, pool

    run_job = pool.ProcessPool.run_job

    def reset_window_and_run_job(self, job):
        if not self._jobs and self._activity_lock.has_other_holder():
            self._controller.window = pacing.MIN_WINDOW
        return run_job(self, job)

    pool.ProcessPool.run_job = reset_window_and_run_job


def enable_slow_growth():
    from tenantshift.dbserver.workers import pacing

    pacing._INCREASE_FACTOR, pacing.MIN_WINDOW = 0.007, 0.15


def enable_short_history():
    """The base latency covers the last 1,024 commits, including those during neighbours' jobs."""
    from tenantshift.dbserver.jobs import traffic
    from tenantshift.dbserver.workers.activity_lock import ActivityLock

    traffic._MIN_TAIL_INTERVAL_SECONDS = 0
    ActivityLock.has_other_holder = lambda self: False


def set_batch_limit(cost_kib, file_cost_kib):
    from tenantshift.dbserver.jobs import writer

    writer._SMALL_BATCH = writer._BatchLimit(cost_kib * 1024, file_cost_kib * 1024)


VARIANTS = {
    "continuous_deletion": enable_continuous_deletion,
    "short_history": enable_short_history,
    "slow_start": enable_slow_start,
    "slow_growth": enable_slow_growth,
    "three_files": lambda: set_batch_limit(256, 100),
    "one_mebibyte": lambda: set_batch_limit(1024, 108),
}

if {"tenantshift.dbserver", "tenantshift.dbserver.workers"} & set(sys.orig_argv):
    VARIANTS[os.environ["VARIANT"]]()
