"""Detects a tablespace whose disk is older or newer than the data directory's.

Recovery repairs only the pages that changed after the last checkpoint, and checks no others. So
each location has a stamp, a counter that advances together with a record beside the data directory.
The record names the checkpoint that was complete before the stamp was written. So a disk with the
recorded stamp has all pages of that checkpoint.
"""

import asyncio
import contextlib
import os
import secrets
import threading
import weakref
from collections.abc import Callable
from pathlib import Path

import msgspec
import structlog

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.pid_file import is_postmaster_running
from tenantshift.postgres.instance.tablespaces import get_stamp_file
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

STAMP_INTERVAL_SECONDS = 1.0
CHECKPOINT_POLL_INTERVAL_SECONDS = 0.02
"""A crash this soon after a checkpoint makes an intact tablespace look old."""

logger = structlog.get_logger()


class TablespaceStamp(msgspec.Struct, frozen=True):
    oid: str
    directory: str
    counter: int
    checkpoint_lsn: int | None = None  # None in the record of an earlier release


class StampRecord(msgspec.Struct, frozen=True):
    stamps: list[TablespaceStamp]
    checkpoint_lsn: int | None = None  # The tablespaces without a stamp are newer than it.
    format_version: int = FORMAT_VERSION


def format_stamp_owner(instance_name: str, system_identifier: int | None) -> str:
    return f"{instance_name}-{system_identifier}"


def _encode_counter(counter: int) -> bytes:
    return b"%020d\n" % counter


def _close_descriptors(descriptors: dict[str, int]) -> None:
    while descriptors:
        os.close(descriptors.popitem()[1])


class TablespaceStamps:
    """`owner` names the instance and its system identifier. The methods block on the disks."""

    def __init__(self, files: DataFiles, owner: str) -> None:
        self.owner = owner
        self._files = files
        self._record_file = files.pgdata.parent / "tablespace-stamps.json"
        self._lock = threading.Lock()
        self._write_error: str | None = None
        self._has_matched = False
        """Whether PostgreSQL has kept running since a match, and so made any new tablespace."""
        self._descriptors: dict[str, int] = {}
        """The directories that have matched their checkpoint. An open one cannot be unmounted."""
        weakref.finalize(self, _close_descriptors, self._descriptors)

    async def monitor_directories(self, restart_instance: Callable[[], None]) -> None:
        """Stamp after each checkpoint, and stop PostgreSQL if a disk is replaced while it runs."""
        was_current = False
        while True:
            try:
                checkpoint_lsn = await asyncio.to_thread(self._read_checkpoint_lsn)
                problem = await asyncio.to_thread(self.advance_counters)
                if problem and was_current and (self._files.pgdata / "postmaster.pid").exists():
                    logger.warning("tablespace_was_replaced", problem=problem)
                    restart_instance()
                was_current = problem is None
                await self._wait_for_checkpoint(checkpoint_lsn)
            except Exception:
                logger.exception("tablespace_monitor_failed")
                await asyncio.sleep(STAMP_INTERVAL_SECONDS)

    def _read_checkpoint_lsn(self) -> int | None:
        with contextlib.suppress(FileNotFoundError):
            return self._files.read_checkpoint_lsn()
        return None

    async def _wait_for_checkpoint(self, previous_lsn: int | None) -> None:
        """Return when the next stamp is due, or at the next checkpoint if there are tablespaces."""
        if not self._descriptors:
            await asyncio.sleep(STAMP_INTERVAL_SECONDS)
            return
        for _ in range(round(STAMP_INTERVAL_SECONDS / CHECKPOINT_POLL_INTERVAL_SECONDS)):
            await asyncio.sleep(CHECKPOINT_POLL_INTERVAL_SECONDS)
            if await asyncio.to_thread(self._read_checkpoint_lsn) != previous_lsn:
                return

    def check_directories(self) -> str | None:
        """Like `advance_counters`, for a stopped PostgreSQL, which is dropping no tablespace."""
        for link in self._files.tablespaces.list_links():
            if not self._files.tablespaces.list_directories([link]):
                return f"the tablespace {link.readlink()} has no data: mount its disk"
        return self.advance_counters()

    def advance_counters(self, has_just_stopped: bool = False) -> str | None:
        """Return the problem instead, if a stamp does not match the record.

        `has_just_stopped` means that the caller has stopped PostgreSQL, so no disk was replaced.
        """
        with self._lock:
            if not self._files.read_system_identifier():
                return None
            record, checkpoint_lsn = self._read_record(), self._files.read_checkpoint_lsn()
            self._has_matched &= has_just_stopped or is_postmaster_running(self._files.pgdata)
            if directory := self._find_outdated_directory(record, checkpoint_lsn):
                self._has_matched = False
                _close_descriptors(self._descriptors)
                return (
                    f"the tablespace {directory} may be from another time than the data "
                    f"directory: mount its latest disk, or remove {self._record_file} to "
                    "accept missing rows"
                )
            self._has_matched = True
            stamps = self._write_stamps(record.stamps, checkpoint_lsn)
            try:
                self._replace_record(record, StampRecord(stamps, checkpoint_lsn))
            except OSError as error:
                self._log_write_error(error)
            return None

    def _read_record(self) -> StampRecord:
        if not (path := self._record_file).exists():
            return StampRecord([])
        return decode_stored_json(path.read_bytes(), StampRecord, path)

    def _find_outdated_directory(self, record: StampRecord, checkpoint_lsn: int) -> str | None:
        """A clone or a rewind has just written every tablespace, and left a `backup_label`."""
        if self._files.backup_label.exists():
            return None
        for stamp in record.stamps:
            if not self._is_current(stamp, checkpoint_lsn) and self._is_linked(stamp):
                return stamp.directory
        if self._has_matched or record.checkpoint_lsn in (None, checkpoint_lsn):
            return None
        stamped = {stamp.directory for stamp in record.stamps}
        directories = map(str, self._files.tablespaces.list_directories())
        return next((path for path in directories if path not in stamped), None)

    def _is_current(self, stamp: TablespaceStamp, checkpoint_lsn: int) -> bool:
        """A stamp is written before the record. A directory that has stayed open is the same."""
        try:
            contents = get_stamp_file(Path(stamp.directory), self.owner).read_bytes()
            status = os.stat(stamp.directory)
        except FileNotFoundError:
            return False
        descriptor = self._descriptors.get(stamp.directory)
        is_open = descriptor is not None and os.path.samestat(os.fstat(descriptor), status)
        has_checkpoint = is_open or stamp.checkpoint_lsn in (None, checkpoint_lsn)
        return has_checkpoint and contents in map(
            _encode_counter, (stamp.counter, stamp.counter + 1)
        )

    def _is_linked(self, stamp: TablespaceStamp) -> bool:
        """Return False if the tablespace was dropped, or moved to another location."""
        link = self._files.pgdata / "pg_tblspc" / stamp.oid
        return link.resolve() == Path(stamp.directory).parent.resolve()

    def _write_stamps(
        self, recorded: list[TablespaceStamp], checkpoint_lsn: int
    ) -> list[TablespaceStamp]:
        """A tablespace whose disk refuses the write keeps its stamp, if it has one."""
        tablespaces, stamps = self._files.tablespaces, []
        previous_stamps = {(stamp.oid, stamp.directory): stamp for stamp in recorded}
        _close_descriptors(self._descriptors)
        for link in tablespaces.list_links():
            for directory in tablespaces.list_directories([link]):
                stamp = previous_stamps.get((link.name, str(directory)))
                try:
                    self._descriptors[str(directory)] = os.open(directory, os.O_DIRECTORY)
                    counter = (stamp.counter if stamp else secrets.randbits(60)) + 1
                    self._write_stamp(directory, counter)
                    stamp = TablespaceStamp(link.name, str(directory), counter, checkpoint_lsn)
                except OSError as error:
                    self._log_write_error(error)
                if stamp:
                    stamps.append(stamp)
        return stamps

    def _write_stamp(self, directory: Path, counter: int) -> None:
        """Overwriting one sector is atomic, and needs no free space."""
        path = get_stamp_file(directory, self.owner)
        if path.exists():
            with open(os.open(path, os.O_WRONLY | os.O_NOFOLLOW | os.O_DSYNC), "wb") as file:
                file.write(_encode_counter(counter))
        else:
            write_service_file(path, _encode_counter(counter).decode())

    def _replace_record(self, old: StampRecord, new: StampRecord) -> None:
        """A tablespace whose directory is missing stays in the record until it is dropped."""
        directories = {stamp.directory for stamp in new.stamps}
        absent = [stamp for stamp in old.stamps if stamp.directory not in directories]
        new = StampRecord([*new.stamps, *filter(self._is_linked, absent)], new.checkpoint_lsn)
        if new != old:
            write_service_file(self._record_file, msgspec.json.encode(new).decode())
        for stamp in {*absent} - {*new.stamps}:
            get_stamp_file(Path(stamp.directory), self.owner).unlink(missing_ok=True)

    def _log_write_error(self, error: OSError) -> None:
        if error.strerror != self._write_error:
            self._write_error = error.strerror
            logger.warning("tablespace_stamp_failed", error=str(error))
