"""Logs each SQL round trip and RPC of the agents and gateways.

See journal/design/postgres-move-cost.md.

Run a benchmark with PYTHONPATH=experiments/postgres_trace and TRACE_FILE set. Each line has the
start time, the duration and the backend's CPU time in milliseconds, the process, the database and
the statement. `summarize.py` adds them up.
"""

import functools
import inspect
import os
import sys
import time
from collections import Counter


def read_backend_milliseconds(session):
    try:
        with open(f"/proc/{session.pid}/schedstat") as file:
            return int(file.read().split()[0]) / 1e6
    except (AttributeError, OSError):
        return 0.0


def trace_method(owner, name, describe):
    method = getattr(owner, name)
    assert inspect.iscoroutinefunction(method)

    @functools.wraps(method)
    async def run_traced(self, *arguments, **options):
        subject, started_at = describe(self, *arguments), time.time()
        session = getattr(self, "_session", self)
        try:
            return await method(self, *arguments, **options)
        finally:
            text = " ".join(subject[:1500].split())[:300]
            milliseconds = (time.time() - started_at) * 1000
            previous, total = getattr(session, "traced_cpu", 0), read_backend_milliseconds(session)
            if total:
                session.traced_cpu = total
            times = f"{started_at:.4f} {milliseconds:7.1f} {max(0, total - previous):6.1f}"
            line = f"{times} {process_name} {text}\n"
            os.write(descriptor, line.encode(errors="replace"))

    setattr(owner, name, run_traced)


def describe_statement(session, *statements):
    session.traced_statement = f"{session.info.dbname}: {'; '.join(map(str, statements[:9]))}"
    return session.traced_statement


def describe_pipeline(pipeline):
    return f": pipeline {dict(Counter(type(e.step).__name__ for e in pipeline._entries))}"


def describe_request(request):
    steps = Counter(type(step).__name__ for step in getattr(request, "steps", ()))
    return f"{getattr(request, 'copy', '')}: RPC {type(request).__name__} {dict(steps) or ''}"


if "TRACE_FILE" in os.environ and {
    "tenantshift.postgres",
    "tenantshift.gateway",
} & set(sys.orig_argv):
    from tenantshift.gateway.control.server_watch import ServerWatch
    from tenantshift.gateway.data.proxy import Proxy
    from tenantshift.postgres.sql.server import PostgresServer
    from tenantshift.postgres.sql.session import SqlSession
    from tenantshift.postgres.transfer.step_pipeline import StepPipeline
    from tenantshift.protocol.server_client import ServerClient

    descriptor = os.open(os.environ["TRACE_FILE"], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    process_name = next(a for a in sys.orig_argv if a.startswith("--name="))
    process_name = process_name.removeprefix("--name=")[:12]
    for method_name in ("execute", "fetch_rows", "copy_in", "start_copy", "commit_and_query"):
        trace_method(SqlSession, method_name, describe_statement)
    trace_method(StepPipeline, "run_steps", describe_pipeline)
    trace_method(SqlSession, "read_copy_messages", lambda s: s.traced_statement)
    trace_method(PostgresServer, "_connect", lambda _: "connect")
    trace_method(PostgresServer, "run_client_program", lambda _, name, *__: name)
    trace_method(ServerClient, "call", lambda _, __, request, *___: describe_request(request))
    trace_method(ServerWatch, "call_agent", lambda _, request, __: f"RPC {type(request).__name__}")
    trace_method(Proxy, "pause_tenant", lambda _, tenant, *__: f"pause {tenant}")
