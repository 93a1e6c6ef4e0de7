"""Blocks SIGINT during a commit with a transaction callback that PL/Python registers.

See journal/design/cancelled-commits.md. `PLPYTHON` is the path of plpython3.so, if it is not
installed:

    pytest -s experiments/commit_callback.py -p tests.conftest
"""

import contextlib
import os
import time

import psutil
import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.external_server import run_external_server

LIBRARY = os.environ.get("PLPYTHON", "$libdir/plpython3")
SETUP = f"""
CREATE TABLE note (body text);
CREATE FUNCTION call_python() RETURNS language_handler AS '{LIBRARY}', 'plpython3_call_handler'
LANGUAGE c;
CREATE LANGUAGE python HANDLER call_python;
CREATE FUNCTION register_callback() RETURNS void LANGUAGE python AS $$
import ctypes, signal
server = ctypes.CDLL(None)
is_cancel_pending = ctypes.c_int.in_dll(server, "QueryCancelPending")
def handle_event(event, _):
    is_before_commit = event in (5, 7)  # XACT_EVENT_PRE_COMMIT and XACT_EVENT_PRE_PREPARE
    how = signal.SIG_BLOCK if is_before_commit else signal.SIG_UNBLOCK
    signal.pthread_sigmask(how, [signal.SIGINT])
    is_cancel_pending.value = 0
GD["callback"] = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_void_p)(handle_event)
server.RegisterXactCallback(GD["callback"], None)
$$
"""
WAITING_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = %s"


def open_writer(primary, has_callback):
    writer = primary.connect()
    if has_callback:
        writer.execute("SELECT register_callback()")
    return writer


def count_skipped_waits(writer):
    """Returns the successful inserts of about 1 ms, and how many of them had the warning."""
    warnings, success_count = [], 0
    writer.add_notice_handler(warnings.append)
    writer.execute("SET statement_timeout = 1")
    for index in range(4000):
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            query = f"INSERT INTO note SELECT count(*) FROM generate_series(1, {index * 3})"
            writer.execute(query, prepare=False)
            success_count += 1
    return success_count, len(warnings)


@pytest.mark.parametrize("has_callback", [False, True])
def test_print_outcomes(has_callback):
    with run_external_server() as (primary, standby), primary.connect() as monitor:
        monitor.execute(SETUP)
        primary.change_setting("synchronous_standby_names", "*")
        durations = []
        for _ in range(20):
            start_time = time.perf_counter()
            with open_writer(primary, has_callback) as writer:
                durations.append(time.perf_counter() - start_time)
                memory = psutil.Process(writer.info.backend_pid).memory_full_info().uss
        print(f"\n{has_callback=}: login {min(durations) * 1000:.1f} ms, {memory >> 10} KiB")
        with open_writer(primary, has_callback) as writer:
            print("successes and skipped waits:", count_skipped_waits(writer))
        standby.crash()
        for cause in ("request", "pg_cancel_backend", "pg_terminate_backend"):
            with contextlib.closing(open_writer(primary, has_callback)) as writer:
                pid = writer.info.backend_pid
                writer.pgconn.send_query(f"INSERT INTO note VALUES ('{cause}')".encode())
                wait_until(lambda p=pid: fetch_value(monitor, WAITING_QUERY, p), "it waits")
                if cause == "request":
                    writer.cancel()
                else:
                    monitor.execute(f"SELECT {cause}({pid})")
                time.sleep(2)
                query = "SELECT count(*) > 0 FROM note WHERE body = %s"
                print(f"visible after {cause}:", fetch_value(monitor, query, cause))
