"""Ends the open transactions in the WAL of a stopped instance, which appends checkpoints to it.

It lets a standby that may be promoted accept connections, and makes a crashed primary rewindable.
"""

import asyncio
from pathlib import Path

import structlog

from tenantshift.postgres.instance.control_file import read_control_fields
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.child_process import ServiceDirectory

_TIMELINE_FIELDS = "Latest checkpoint's TimeLineID", "Min recovery ending loc's timeline"
_UNLIMITED_MEGABYTES = 2**31 - 1

logger = structlog.get_logger()


async def run_crash_recovery(directory: ServiceDirectory, files: DataFiles, programs: Path) -> None:
    """Patroni then starts the instance as a standby again."""
    control = await asyncio.to_thread(read_control_fields, files.pgdata, programs)
    # Crash recovery follows no later timeline than those of `pg_control`.
    if max(int(control[name]) for name in _TIMELINE_FIELDS) < files.read_newest_timeline():
        logger.warning("crash_recovery_skipped_for_later_timeline")
        return
    (files.pgdata / "standby.signal").unlink(missing_ok=True)
    argv = [programs / "postgres", "--single", "-D", directory.child_path / "pgdata"]
    argv += [f"--wal_keep_size={_UNLIMITED_MEGABYTES}", "template1"]  # A rewind reads earlier WAL.
    try:
        await directory.run_child(["sh", "-c", 'exec "$@" </dev/null', "sh", *argv])
    except RefusedError as error:  # The monitor clones an instance that cannot start.
        logger.warning("crash_recovery_failed", error=str(error))
