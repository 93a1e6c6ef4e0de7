"""Times the steps of a write pause in every member and app server. See `__main__.py`."""

import asyncio
import os
import signal
import sys
import time
import traceback
from pathlib import Path

TICK_SECONDS = 0.01
STALL_SECONDS = 0.008


def record_duration(name, started_at, detail=""):
    os.write(trace_descriptor, f"{name}\t{started_at}\t{time.time()}\t{detail}\n".encode())


def trace_coroutine(owner, method, name, is_traced=lambda *_: True):
    original = getattr(owner, method)

    async def run_traced(*arguments, **keywords):
        started_at, should_record = time.time(), is_traced(*arguments)
        try:
            return await original(*arguments, **keywords)
        finally:
            if should_record:
                record_duration(name if isinstance(name, str) else name(*arguments), started_at)

    setattr(owner, method, run_traced)


def trace_future(owner, method, name):
    original = getattr(owner, method)

    def call_traced(*arguments):
        started_at, future = time.time(), original(*arguments)
        future.add_done_callback(lambda _: record_duration(name, started_at))
        return future

    setattr(owner, method, call_traced)


async def trace_stalls():
    """Attributes each late timer to computing, the run queue, or a blocking system call."""
    statistics_descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    frames = []

    def read_counters():
        queued_seconds = int(os.pread(statistics_descriptor, 100, 0).split()[1]) / 1e9
        return time.time(), time.thread_time(), queued_seconds

    def record_stack(_, frame):
        frames.extend(item.f_code.co_name for item, _ in traceback.walk_stack(frame))

    signal.signal(signal.SIGALRM, record_stack)
    while True:
        frames.clear()
        before = read_counters()
        signal.setitimer(signal.ITIMER_REAL, TICK_SECONDS + STALL_SECONDS)
        await asyncio.sleep(TICK_SECONDS)
        elapsed, cpu, queued = (new - old for new, old in zip(read_counters(), before, strict=True))
        if elapsed > TICK_SECONDS + STALL_SECONDS:
            causes = {
                "cpu": cpu,
                "queued": queued,
                "blocked": elapsed - TICK_SECONDS - cpu - queued,
            }
            cause = max(causes, key=causes.get)
            location = "" if cause == "queued" else "<".join(frames[:4])
            record_duration(f"stall.{cause}", before[0] + TICK_SECONDS, location)


def trace_member():
    from tenantshift.dbserver.member import Member
    from tenantshift.dbserver.os_disk import OsDisk
    from tenantshift.dbserver.serving.driver import StandinDriver
    from tenantshift.dbserver.store.table_cache import TableCache
    from tenantshift.handoff.cutover import Cutover
    from tenantshift.replication.primary import LogPrimary

    trace_coroutine(OsDisk, "write_durably", "sync")
    trace_future(LogPrimary, "append_record", "commit")
    trace_coroutine(StandinDriver, "commit", lambda _, record: f"commit.{type(record).__name__}")
    trace_coroutine(StandinDriver, "freeze", "freeze")
    trace_coroutine(Cutover, "_freeze_and_prepare", "freeze_and_prepare")
    trace_coroutine(Cutover, "send_token", "send_token", lambda self: not self._is_token_delivered)
    trace_coroutine(TableCache, "load_table", "load_table")
    return Member


def trace_app_server():
    from tenantshift.router import Router, RowClient
    from tenantshift.router.server_link import ServerLink

    trace_coroutine(ServerLink, "_confirm_primary", "app.confirm_primary")
    trace_coroutine(RowClient, "execute", lambda _, request: f"app.{request.operation.name}")
    return Router


TRACERS = {"tenantshift.dbserver": trace_member, "tenantshift.appserver": trace_app_server}
for module in TRACERS.keys() & sys.orig_argv:
    trace_path = Path(os.environ["PAUSE_TRACE_DIRECTORY"], f"{os.getpid()}.trace")
    trace_descriptor = os.open(trace_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    service = TRACERS[module]()
    service.run = lambda self, run=service.run: asyncio.gather(run(self), trace_stalls())
