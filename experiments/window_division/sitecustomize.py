"""Divisions of the pacing window that showed no gain. The results are in journal/design/bulk-io.md.

    PYTHONPATH=$PWD/experiments/window_division DIVISION=halving python -m benchmarks.rebuild

`halving` gives each job half of the remaining window. `deletions` doubles the deletions' shares.
"""

import os
import sys

if "tenantshift.dbserver" in sys.orig_argv:
    from msgspec.structs import replace

    from tenantshift.dbserver.jobs.messages import DeleteJob
    from tenantshift.dbserver.workers import pacing, pool


def halve_window(window, job_count):
    shares = []
    for index in range(job_count):
        share = window if index == job_count - 1 else max(min(1.0, window), window / 2)
        shares.append(max(pacing._MIN_SHARE, min(pacing.MAX_SHARE, share)))
        window -= shares[-1]
    return shares


def get_halved_share(window, job, jobs):
    return halve_window(window, len(jobs))[[item.copy for item in jobs].index(job.copy)]


def double_deletion_share(pacing_level, job, jobs):
    pace = pacing.compute_job_pace(pacing_level, job, jobs)
    if not isinstance(job, DeleteJob):
        return pace
    deletions = [item for item in jobs if isinstance(item, DeleteJob)]
    shares = [pacing.compute_job_pace(pacing_level, item, jobs).share for item in deletions]
    window = min(pacing._MAX_DELETION_WINDOW, 2 * sum(shares))
    return replace(pace, share=pacing._divide_window(window, job, deletions))


if "tenantshift.dbserver" in sys.orig_argv:
    module, name, function = {
        "halving": (pacing, "_divide_window", get_halved_share),
        "deletions": (pool, "compute_job_pace", double_deletion_share),
    }[os.environ["DIVISION"]]
    setattr(module, name, function)
