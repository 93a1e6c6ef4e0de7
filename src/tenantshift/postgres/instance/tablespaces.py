"""Erases the tablespaces of an erased or partly cloned instance. A clone needs them to be empty."""

import json
import re
import shutil
from collections.abc import Collection, Iterable
from pathlib import Path

from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.data_directory import sync_directory

_VERSION_DIRECTORY = re.compile(r"PG_\d+_\d+")
_BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")


def identify_directory(path: Path) -> str:
    """Return a value that is equal only for the same directory of the same host."""
    status = path.stat()
    return f"{_BOOT_ID_FILE.read_text().strip()}/{status.st_dev}/{status.st_ino}"


class TablespaceDirectories:
    """`directory` contains the data directory. Other clusters can use the same locations."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._record = directory / "erasable-tablespaces.json"

    def list_directories(self) -> list[Path]:
        """Return the directories that the data directory uses."""
        try:
            version = (self._directory / "pgdata/PG_VERSION").read_text().strip()
        except FileNotFoundError:
            return []
        links = filter(Path.is_symlink, self._directory.glob("pgdata/pg_tblspc/*"))
        return [path for link in links for path in link.readlink().glob(f"PG_{version}_*")]

    def list_erasable(self) -> list[Path]:
        return [*map(Path, json.loads(self._record.read_text()))] if self._record.exists() else []

    def mark_erasable(self, paths: Iterable[Path]) -> None:
        """They are erased once the data directory is empty, unless `clear_marks` precedes that."""
        if marked := {*paths, *self.list_erasable()}:
            write_service_file(self._record, json.dumps(sorted(map(str, marked))))

    def clear_marks(self) -> None:
        if self._record.exists():
            self._record.unlink()
            sync_directory(self._directory)

    def erase_directories(self, used_identities: Collection[str]) -> None:
        """Instances on one host can share a directory, so those of `used_identities` are kept."""
        for path in filter(Path.exists, self.list_erasable()):
            is_own = path.lstat().st_uid == self._directory.stat().st_uid
            is_unused = identify_directory(path) not in used_identities
            if _VERSION_DIRECTORY.fullmatch(path.name) and is_own and is_unused:
                shutil.rmtree(path)
                sync_directory(path.parent)
        self.clear_marks()
