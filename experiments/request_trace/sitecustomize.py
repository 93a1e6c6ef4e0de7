"""Shows which step of a request bulk work delays. The results are in journal/design/pacing.md.

    PYTHONPATH=$PWD/experiments/request_trace TRACE_DIRECTORY=trace python -m benchmarks.rebuild

Each member writes the percentiles of each step to `TRACE_DIRECTORY/PID`, separately for times at
which it fills, does other bulk work, or has done none yet. `timer` is the lateness of a timer, and
`run_queue` the time for which the event loop waited for a core between two timers.
"""

import asyncio
import os
import sys
import time
from collections import defaultdict
from pathlib import Path

TICK_SECONDS = 0.01
TICKS_PER_REPORT = 300

samples = defaultdict(list)
windows = []
phase = None


def record_duration(step, seconds):
    if phase:
        samples[phase, step].append(seconds)


def trace_coroutine(owner, method):
    original = getattr(owner, method)

    async def run_traced(*arguments):
        started_at = time.time()
        await original(*arguments)
        record_duration(method, time.time() - started_at)

    setattr(owner, method, run_traced)


def write_report(text_by_step):
    directory = Path(os.environ["TRACE_DIRECTORY"])
    directory.mkdir(parents=True, exist_ok=True)
    lines = [*(text for _, text in sorted(text_by_step.items())), " ".join(windows)]
    (directory / str(os.getpid())).write_text("\n".join(lines) + "\n")


def format_percentiles(key):
    ordered = sorted(samples[key])
    values = (f"{1000 * ordered[len(ordered) * rank // 100]:.1f}" for rank in (50, 90, 99))
    return f"{' '.join(key)} {'/'.join(values)} n={len(ordered)}"


async def trace_event_loop(pool):
    global phase
    descriptor, queued_seconds = os.open("/proc/thread-self/schedstat", os.O_RDONLY), 0
    has_worked, text_by_step, tick_count = False, {}, 0
    while True:
        due_at, tick_count = time.time() + TICK_SECONDS, tick_count + 1
        await asyncio.sleep(TICK_SECONDS)
        record_duration("timer", time.time() - due_at)
        previous, queued_seconds = queued_seconds, int(os.pread(descriptor, 99, 0).split()[1]) / 1e9
        record_duration("run_queue", queued_seconds - previous)
        kinds = {type(running.job).__name__ for running in pool._jobs.values()}
        if not pool.traffic.has_traffic() or "SeedJob" in kinds:
            phase = None
        elif pool.traffic.has_bulk_work():
            phase, has_worked = "fill" if "PullJob" in kinds else "other", True
        else:
            phase = None if has_worked else "idle"
        if tick_count % 100 == 0 and has_worked and phase:
            windows.append(f"{phase[0]}{pool.get_window():.1f}")
        if samples and tick_count % 19 == 0:  # One sort at a time keeps the stall short.
            key = list(samples)[tick_count // 19 % len(samples)]
            text_by_step[key] = format_percentiles(key)
        if tick_count % TICKS_PER_REPORT == 0:
            await asyncio.to_thread(write_report, dict(text_by_step))


def install_tracing():
    from tenantshift.concurrency.pacing import PacingController
    from tenantshift.dbserver.os_disk import OsDisk
    from tenantshift.dbserver.workers.pool import ProcessPool
    from tenantshift.replication.primary import LogPrimary

    trace_coroutine(OsDisk, "write_durably")
    trace_coroutine(LogPrimary, "confirm_read")
    write_at, create_pool = OsDisk.write_at, ProcessPool.__init__
    observe_request = PacingController.observe_request

    def trace_write(*arguments):
        started_at = time.time()
        write_at(*arguments)
        record_duration("write_at", time.time() - started_at)

    def trace_request(controller, started_at, latency_seconds, **keywords):
        record_duration("request", latency_seconds)
        observe_request(controller, started_at, latency_seconds, **keywords)

    def start_tracing(pool, *arguments):
        create_pool(pool, *arguments)
        pool.tracing_task = asyncio.create_task(trace_event_loop(pool))

    OsDisk.write_at, ProcessPool.__init__ = trace_write, start_tracing
    PacingController.observe_request = trace_request


if "tenantshift.dbserver" in sys.orig_argv:
    install_tracing()
