"""Ends the states in which a postmaster serves its open sessions, but admits no new one.

Patroni, the agents and the supervisor keep their sessions, so their health checks still pass. The
evidence is the state of the process, because a probe's timeout also expires on a busy host.
"""

import asyncio
import contextlib
import re
import signal
from pathlib import Path

import psutil
import structlog

from tenantshift.postgres.sql.postmaster_faults import PostmasterFault
from tenantshift.protocol.postgres import SUPERUSER_ROLE

POLL_INTERVAL_SECONDS = 0.5
MIN_SAMPLE_COUNT = 6
"""Consecutive samples of one fault. Unlike a duration, it excludes a pause of the whole host."""

_STOPPED_STATUSES = (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
# A standby's WAL sender has "streaming" there, once it has sent anything.
_CHANGE_STREAM_TITLE = re.compile(rf"walsender {SUPERUSER_ROLE} .*\) START_REPLICATION")

logger = structlog.get_logger()


class PostmasterWatchdog:
    def __init__(self, pgdata: Path) -> None:
        self._pid_file = pgdata / "postmaster.pid"
        self._sample: tuple[psutil.Process, PostmasterFault] | None = None
        self._sample_count = 0

    def get_problem(self) -> str | None:
        if self._sample and self._sample_count >= MIN_SAMPLE_COUNT:
            return self._sample[1].value
        return None

    async def run(self) -> None:
        while True:
            try:
                self.check_postmaster()
            except Exception:
                logger.exception("postmaster_watchdog_failed")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def check_postmaster(self) -> None:
        sample = self._read_sample()
        self._sample_count = self._sample_count + 1 if sample == self._sample else 1
        self._sample = sample
        if sample is None or self._sample_count % MIN_SAMPLE_COUNT:
            return
        postmaster, fault = sample
        if self._sample_count == MIN_SAMPLE_COUNT:
            logger.warning("postmaster_admits_no_session", pid=postmaster.pid, problem=fault.value)
        with contextlib.suppress(psutil.NoSuchProcess):
            if fault is PostmasterFault.SUSPENDED:
                _resume_process_tree(postmaster)
            else:
                # A smart shutdown becomes a fast one. A fast or immediate one ignores SIGINT.
                postmaster.send_signal(signal.SIGINT)
                _terminate_change_streams(postmaster)

    def _read_sample(self) -> tuple[psutil.Process, PostmasterFault] | None:
        # The file can be incomplete, and the PID is negative in single-user mode.
        with contextlib.suppress(FileNotFoundError, ValueError, psutil.NoSuchProcess):
            pid, *_, status = self._pid_file.read_bytes().split()
            postmaster = psutil.Process(int(pid))
            if postmaster.status() in _STOPPED_STATUSES:
                fault = PostmasterFault.SUSPENDED
            elif status == b"stopping":
                fault = PostmasterFault.SHUTTING_DOWN
            else:
                return None
            # The file survives a crash, after which another process can have that PID.
            if postmaster.name() == "postgres" and psutil.Process() in postmaster.parents():
                return postmaster, fault
        return None


def _terminate_change_streams(postmaster: psutil.Process) -> None:
    """A shutdown waits for each stream's agent, although it rolls that move back."""
    for process in postmaster.children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if _CHANGE_STREAM_TITLE.search(" ".join(process.cmdline())):
                process.terminate()


def _resume_process_tree(postmaster: psutil.Process) -> None:
    for process in [*postmaster.children(recursive=True), postmaster]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
