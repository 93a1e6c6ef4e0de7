"""The etcd data directories of one member: a new one for each time that it joins a cluster."""

import os
import secrets
import shutil
from pathlib import Path

from tenantshift.runtime.data_directory import sync_directory

_PREFIX = "data-"


class MemberDirectories:
    """The file `current` names the last directory that belonged to a voter."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._pointer_file = root / "current"

    def find_current(self) -> Path | None:
        if not self._pointer_file.exists():
            return None
        name = self._pointer_file.read_text(errors="replace")
        return next((path for path in self._list_directories() if path.name == name), None)

    def allocate_directory(self) -> Path:
        """Return an unused path. The current directory stays until `set_current` replaces it."""
        self._delete_obsolete()
        return self._root / f"{_PREFIX}{secrets.token_hex(4)}"

    def set_current(self, directory: Path) -> None:
        temporary_path = self._pointer_file.with_suffix(".new")
        with temporary_path.open("wb", buffering=0) as file:
            file.write(directory.name.encode())
            os.fsync(file.fileno())
        temporary_path.replace(self._pointer_file)
        sync_directory(self._root)
        self._delete_obsolete()

    def quarantine_directory(self, directory: Path) -> None:
        """Keep an unreadable directory for the operator. The member then counts as empty."""
        directory.rename(self._root / f"unreadable-{directory.name}")

    def _list_directories(self) -> list[Path]:
        return list(self._root.glob(f"{_PREFIX}*"))

    def _delete_obsolete(self) -> None:
        for directory in self._list_directories():
            if directory != self.find_current():
                shutil.rmtree(directory)
