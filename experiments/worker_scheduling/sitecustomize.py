"""Scheduling policies that lost against niceness. The results are in journal/design/write-pause.md.

Select one for any benchmark:

    PYTHONPATH=$PWD/experiments/worker_scheduling SCHEDULING=idle \\
        taskset -c 0,1 python -m benchmarks.drain_pause --tenant-count 4

`idle` and `batch` set the policy of the workers. `short_slice` lets members and app servers preempt
other tasks when they wake up. `idle_long_slice` lets every process preempt a worker. Both need
Linux 6.12 on x86-64.
"""

import ctypes
import os
import struct
import sys

WORKER_POLICIES = {
    "idle": os.SCHED_IDLE,
    "batch": os.SCHED_BATCH,
    "short_slice": os.SCHED_OTHER,
    "idle_long_slice": os.SCHED_IDLE,
}
SCHED_SETATTR_SYSCALL = 314
SHORT_SLICE_NANOSECONDS = 300_000
LONG_SLICE_NANOSECONDS = 10_000_000


def set_scheduling(policy, slice_nanoseconds=0):
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, os.nice(0), 0, slice_nanoseconds, 0, 0)
    if ctypes.CDLL(None, use_errno=True).syscall(SCHED_SETATTR_SYSCALL, 0, attributes, 0):
        raise OSError(ctypes.get_errno(), "sched_setattr failed")


variant = os.environ["SCHEDULING"]
is_serving = {"tenantshift.dbserver", "tenantshift.appserver"} & set(sys.orig_argv)
if "tenantshift.dbserver.workers" in sys.orig_argv:
    if variant == "idle_long_slice":
        set_scheduling(os.SCHED_OTHER, LONG_SLICE_NANOSECONDS)
    set_scheduling(WORKER_POLICIES[variant])
elif is_serving and variant == "short_slice":
    set_scheduling(os.SCHED_OTHER, SHORT_SLICE_NANOSECONDS)
