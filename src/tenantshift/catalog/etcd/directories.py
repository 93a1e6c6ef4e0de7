"""The etcd data directories of one member: a new one for each time that it joins a cluster."""

import contextlib
import secrets
import shutil
from pathlib import Path

import msgspec

from tenantshift.catalog.etcd.wal import CorruptLogError, LogEnd, has_own_promotion
from tenantshift.protocol.errors import InvalidRequestError, UnavailableError
from tenantshift.runtime.data_directory import replace_file, sync_directory
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

_PREFIX = "data-"
_LOG_END_FILE_NAME = "log-end.json"
_MIN_FREE_BYTES = 128 << 20  # etcd preallocates two log segments of 64 MB.


class _Pointer(msgspec.Struct):
    directory_name: str
    format_version: int = FORMAT_VERSION


class MemberDirectories:
    """The file `current` names the last directory that belonged to a voter.

    The file `joining` names a learner's directory, which may have become a voter's unnoticed.
    """

    def __init__(self, root: Path) -> None:
        self._root = root
        self._pointer_file = root / "current"
        self._joining_file = root / "joining"
        self.find_current()  # Refuses a newer format before anything is deleted.

    def find_current(self) -> Path | None:
        return self._read_pointer(self._pointer_file)

    def _read_pointer(self, pointer_file: Path) -> Path | None:
        try:
            pointer = decode_stored_json(pointer_file.read_bytes(), _Pointer, pointer_file)
        except (FileNotFoundError, InvalidRequestError):
            return None
        name = pointer.directory_name
        return next((path for path in self._list_directories() if path.name == name), None)

    def allocate_directory(self) -> Path:
        """Return an unused path. The current directory stays until `set_current` replaces it."""
        self._delete_obsolete()
        return self._root / f"{_PREFIX}{secrets.token_hex(4)}"

    def set_current(self, directory: Path) -> None:
        replace_file(self._pointer_file, msgspec.json.encode(_Pointer(directory.name)))
        self._joining_file.unlink(missing_ok=True)
        self._delete_obsolete()

    def set_joining(self, directory: Path) -> None:
        replace_file(self._joining_file, msgspec.json.encode(_Pointer(directory.name)))

    def adopt_promoted_directory(self) -> bool:
        """Make a stopped learner's directory current if it was promoted, and return whether it was.

        A write that counted on its vote follows its promotion in the log.
        """
        with contextlib.suppress(CorruptLogError):
            directory = self._read_pointer(self._joining_file)
            if directory and has_own_promotion(directory):
                self.set_current(directory)
                return True
        return False

    def retain_log_end(self, directory: Path, log_end: LogEnd) -> LogEnd:
        """Return the first `log_end` given for `directory`. Each inspection appends entries."""
        path = directory / _LOG_END_FILE_NAME
        if not path.exists():
            replace_file(path, msgspec.json.encode(log_end))
        return msgspec.json.decode(path.read_bytes(), type=LogEnd)

    def discard_log_end(self, directory: Path) -> None:
        if directory.exists():
            (directory / _LOG_END_FILE_NAME).unlink(missing_ok=True)
            sync_directory(directory)

    def check_free_space(self, directory: Path) -> None:
        if (free_bytes := shutil.disk_usage(directory).free) < _MIN_FREE_BYTES:
            raise UnavailableError(
                f"etcd cannot open {directory}, whose disk has {free_bytes=}: free some space"
            )

    def quarantine_directory(self, directory: Path) -> None:
        """Keep an unreadable directory for the operator. The member then counts as empty."""
        self.check_free_space(directory)
        directory.rename(self._root / f"unreadable-{directory.name}")

    def measure_database_bytes(self) -> int:
        with contextlib.suppress(FileNotFoundError):
            if directory := self.find_current():
                return (directory / "member/snap/db").stat().st_size
        return 0

    def _list_directories(self) -> list[Path]:
        return list(self._root.glob(f"{_PREFIX}*"))

    def _delete_obsolete(self) -> None:
        for directory in self._list_directories():
            if directory != self.find_current():
                shutil.rmtree(directory)
