"""Divisions of the pacing window that showed no gain. The results are in journal/bulk-io.md.

    PYTHONPATH=$PWD/experiments/window_division DIVISION=halving python -m benchmarks.rebuild

`halving` gives each job half of the remaining window. `deletions` doubles the deletions' shares.
"""

import os
import sys

if "tenantshift.dbserver" in sys.orig_argv:
    from tenantshift.dbserver.jobs.messages import DeleteJob
    from tenantshift.dbserver.workers import pacing, pool


def halve_window(window, job_count):
    shares = []
    for index in range(job_count):
        share = window if index == job_count - 1 else max(min(1.0, window), window / 2)
        shares.append(max(pacing._MIN_SHARE, min(pacing.MAX_SHARE, share)))
        window -= shares[-1]
    return shares


def double_deletion_shares(window, jobs):
    shares = pacing.assign_shares(window, jobs)
    deleted = [job.copy for job in jobs if isinstance(job, DeleteJob)]
    window = min(pacing._MAX_DELETION_WINDOW, 2 * sum(shares[copy] for copy in deleted))
    return shares | dict(zip(deleted, pacing.divide_window(window, len(deleted)), strict=True))


if "tenantshift.dbserver" in sys.orig_argv:
    module, name, function = {
        "halving": (pacing, "divide_window", halve_window),
        "deletions": (pool, "assign_shares", double_deletion_shares),
    }[os.environ["DIVISION"]]
    setattr(module, name, function)
