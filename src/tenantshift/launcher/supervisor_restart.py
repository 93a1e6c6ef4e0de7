"""Restarts a PgBouncer's supervisor without ending the connections of its clients."""

import contextlib
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
import psutil

from tenantshift.launcher.processes import POLL_INTERVAL_SECONDS, is_process_running
from tenantshift.launcher.state import ProcessRecord
from tenantshift.pgbouncer.instance.settings import RESTART_FILE_NAME, RESTART_SIGNAL
from tenantshift.runtime.data_directory import replace_file

SUPERVISOR_MODULE = "tenantshift.pgbouncer.instance"
HANDOVER_TIMEOUT_SECONDS = 60.0
"""The supervisor first finishes its cutovers."""


def replace_supervisor(
    process: psutil.Process, records: Iterable[ProcessRecord], name: str
) -> bool:
    """Return whether `process` is a supervisor, and now runs the argv of the record `name`."""
    record = next(record for record in records if record.name == name)
    if SUPERVISOR_MODULE not in record.argv:
        return False
    request_file = Path(record.data_dir, RESTART_FILE_NAME)
    deadline = time.monotonic() + HANDOVER_TIMEOUT_SECONDS
    with contextlib.suppress(psutil.NoSuchProcess, OSError):
        replace_file(request_file, msgspec.json.encode(record.argv))
        process.send_signal(RESTART_SIGNAL)
        while is_process_running(process) and time.monotonic() < deadline:
            if not request_file.exists():
                return True
            if process.status() == psutil.STATUS_STOPPED:
                break
            time.sleep(POLL_INTERVAL_SECONDS)
    return False
