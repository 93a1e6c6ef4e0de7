"""Pacing variants that were not chosen. See journal/design/bulk-io.md and pacing.md.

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
        while batch := list(itertools.islice(remaining, math.ceil(512 * min(2, pacer.pace.share)))):
            thread_count = min(32, math.ceil(16 * pacer.pace.share**1.5))
            await disk.remove_files(batch, thread_count=thread_count, is_idle=thread_count > 3)
            if pacer.pace.share < MIN_CONTINUOUS_SHARE:
                await pacer.finish_batch()
            else:
                pacer.reset_busy_time()

    delete._remove_files = remove_files


def enable_commit_controller(has_slow_start=False, **constants):
    import commit_controller

    vars(commit_controller).update(constants)
    commit_controller.install_controller(has_slow_start)


def enable_short_history():
    """The base latency covers the last 1,024 commits, including those during neighbours' jobs."""
    from activity_lock import ActivityLock

    ActivityLock.has_other_holder = lambda self: False
    enable_commit_controller(_MIN_TAIL_INTERVAL_SECONDS=0)


def set_batch_limit(cost_kib, file_cost_kib):
    from tenantshift.dbserver.jobs import writer

    writer._SMALL_BATCH_BYTES = cost_kib * 1024
    writer._SMALL_BATCH_FILE_COST_BYTES = file_cost_kib * 1024


def enable_large_batches():
    from tenantshift.dbserver.workers import pacing

    pacing._LARGE_BATCH_DELAY_SECONDS = 0.0


def enable_staging():
    """The checker's count of copies on disk cannot tell a staged one, which holds no slot."""
    from msgspec.structs import replace

    from tenantshift.dbserver.jobs import traffic
    from tenantshift.protocol.drivers import DRIVERS
    from tenantshift.protocol.types import DriverName
    from tenantshift.verification.checks import limits

    DRIVERS[DriverName.STANDIN] = replace(DRIVERS[DriverName.STANDIN], can_stage=True)
    traffic._TRAFFIC_TIMEOUT_SECONDS = 2.0  # An emptied server is otherwise paced for a minute.
    limits._measure_concurrent_moves = lambda history: ()


VARIANTS = {
    "large_batches": enable_large_batches,
    "staging": enable_staging,
    "continuous_deletion": enable_continuous_deletion,
    "short_history": enable_short_history,
    "commit_controller": enable_commit_controller,
    "slow_start": lambda: enable_commit_controller(has_slow_start=True),
    "slow_growth": lambda: enable_commit_controller(_INCREASE_FACTOR=0.007, MIN_WINDOW=0.15),
    "three_files": lambda: set_batch_limit(256, 100),
    "one_mebibyte": lambda: set_batch_limit(1024, 108),
}

MODULES = {"tenantshift.dbserver", "tenantshift.dbserver.workers"}
if os.environ.get("VARIANT") == "staging":
    MODULES |= {"tenantshift.orchestrator", "benchmarks.rebuild"}
if MODULES & set(sys.orig_argv):
    VARIANTS[os.environ["VARIANT"]]()
