"""Writes JSON log lines to standard error, and bounds the file behind it."""

import contextlib
import logging
import os
import shutil
import threading
import time
from pathlib import Path

import structlog
from prometheus_client import Counter

SIZE_CHECK_INTERVAL_SECONDS = 1.0
_STANDARD_ERROR = 2
_DROPPED_LINES = Counter(
    "tenantshift_dropped_log_lines", "Log lines that could not be written, as on a full disk"
)


class _LossyLogger:
    """Drops a line that cannot be written, so that a full log disk stops no process."""

    def write_line(self, line: str) -> None:
        try:
            os.write(_STANDARD_ERROR, f"{line}\n".encode())
        except OSError:
            _DROPPED_LINES.inc()

    debug = info = warning = error = critical = write_line


def configure_logging(process_name: str, max_log_bytes: int | None) -> None:
    """Log one JSON object per line. With `max_log_bytes`, rotate standard error's file."""
    structlog.configure(
        processors=[
            structlog.contextvars.merge_contextvars,
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            structlog.processors.format_exc_info,
            structlog.processors.JSONRenderer(default=str),
        ],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=_LossyLogger,
        cache_logger_on_first_use=True,
    )
    structlog.contextvars.bind_contextvars(process=process_name)
    if max_log_bytes:
        threading.Thread(target=_run_rotation, args=[max_log_bytes], daemon=True).start()


def _run_rotation(max_log_bytes: int) -> None:
    """Copy a file above `max_log_bytes` to NAME.1, and truncate it.

    Renaming would not do, because children such as PostgreSQL and etcd share the descriptor.
    """
    link = Path(f"/proc/self/fd/{_STANDARD_ERROR}")
    while True:
        time.sleep(SIZE_CHECK_INTERVAL_SECONDS)
        if os.fstat(_STANDARD_ERROR).st_size > max_log_bytes:
            with contextlib.suppress(OSError):
                shutil.copyfile(link, f"{link.readlink()}.1")
            with contextlib.suppress(OSError):
                os.ftruncate(_STANDARD_ERROR, 0)
