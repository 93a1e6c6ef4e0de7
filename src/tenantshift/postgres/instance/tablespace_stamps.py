"""Detects a tablespace whose disk is older or newer than the data directory's.

Recovery repairs only the pages that changed after the last checkpoint, and checks no others. So
each location has a stamp, a counter that advances together with a record beside the data directory.
"""

import os
import secrets
import threading
from pathlib import Path

import msgspec
import structlog

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.tablespaces import get_stamp_file
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

STAMP_INTERVAL_SECONDS = 1.0

logger = structlog.get_logger()


class TablespaceStamp(msgspec.Struct, frozen=True):
    oid: str
    directory: str
    counter: int


class StampRecord(msgspec.Struct, frozen=True):
    stamps: list[TablespaceStamp]
    format_version: int = FORMAT_VERSION


def format_stamp_owner(instance_name: str, system_identifier: int | None) -> str:
    return f"{instance_name}-{system_identifier}"


def _encode_counter(counter: int) -> bytes:
    return b"%020d\n" % counter


class TablespaceStamps:
    """`owner` names the instance and its system identifier. The methods block on the disks."""

    def __init__(self, files: DataFiles, owner: str) -> None:
        self.owner = owner
        self._files = files
        self._record_file = files.pgdata.parent / "tablespace-stamps.json"
        self._lock = threading.Lock()
        self._write_error: str | None = None

    def check_directories(self) -> str | None:
        """Like `advance_counters`, for a stopped PostgreSQL, which is dropping no tablespace."""
        for link in self._files.tablespaces.list_links():
            if not self._files.tablespaces.list_directories([link]):
                return f"the tablespace {link.readlink()} has no data: mount its disk"
        return self.advance_counters()

    def advance_counters(self) -> str | None:
        """Return the problem instead, if a stamp does not match the record."""
        with self._lock:
            if not self._files.read_system_identifier():
                return None
            recorded = self._read_record()
            is_backup = (self._files.pgdata / "backup_label").exists()
            for stamp in [] if is_backup else recorded:
                if not self._is_current(stamp) and self._is_linked(stamp):
                    return (
                        f"the tablespace {stamp.directory} is from another time than the data "
                        f"directory: mount its latest disk, or remove {self._record_file} to "
                        "accept missing rows"
                    )
            stamps = self._write_stamps({(s.oid, s.directory): s.counter for s in recorded})
            try:
                self._replace_record(recorded, stamps)
            except OSError as error:
                self._log_write_error(error)
            return None

    def _read_record(self) -> list[TablespaceStamp]:
        if not (path := self._record_file).exists():
            return []
        return decode_stored_json(path.read_bytes(), StampRecord, path).stamps

    def _is_current(self, stamp: TablespaceStamp) -> bool:
        """A stamp is written before the record."""
        try:
            contents = get_stamp_file(Path(stamp.directory), self.owner).read_bytes()
        except FileNotFoundError:
            return False
        return contents in map(_encode_counter, (stamp.counter, stamp.counter + 1))

    def _is_linked(self, stamp: TablespaceStamp) -> bool:
        """Return False if the tablespace was dropped, or moved to another location."""
        link = self._files.pgdata / "pg_tblspc" / stamp.oid
        return link.resolve() == Path(stamp.directory).parent.resolve()

    def _write_stamps(self, counters: dict[tuple[str, str], int]) -> list[TablespaceStamp]:
        """A tablespace whose disk refuses the write keeps its counter, if it has one."""
        tablespaces, stamps = self._files.tablespaces, []
        for link in tablespaces.list_links():
            for directory in tablespaces.list_directories([link]):
                counter = counters.get((link.name, str(directory)))
                try:
                    counter = self._write_stamp(directory, (counter or secrets.randbits(60)) + 1)
                except OSError as error:
                    self._log_write_error(error)
                if counter:
                    stamps.append(TablespaceStamp(link.name, str(directory), counter))
        return stamps

    def _write_stamp(self, directory: Path, counter: int) -> int:
        """Overwriting one sector is atomic, and needs no free space."""
        path = get_stamp_file(directory, self.owner)
        if path.exists():
            with open(os.open(path, os.O_WRONLY | os.O_NOFOLLOW | os.O_DSYNC), "wb") as file:
                file.write(_encode_counter(counter))
        else:
            write_service_file(path, _encode_counter(counter).decode())
        return counter

    def _replace_record(self, old: list[TablespaceStamp], new: list[TablespaceStamp]) -> None:
        """A tablespace whose directory is missing stays in the record until it is dropped."""
        directories = {stamp.directory for stamp in new}
        absent = [stamp for stamp in old if stamp.directory not in directories]
        new = [*new, *filter(self._is_linked, absent)]
        if new != old:
            write_service_file(self._record_file, msgspec.json.encode(StampRecord(new)).decode())
        for stamp in {*absent} - {*new}:
            get_stamp_file(Path(stamp.directory), self.owner).unlink(missing_ok=True)

    def _log_write_error(self, error: OSError) -> None:
        if error.strerror != self._write_error:
            self._write_error = error.strerror
            logger.warning("tablespace_stamp_failed", error=str(error))
