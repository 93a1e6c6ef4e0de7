"""Replaces the tablespaces of an erased or partly cloned instance.

pg_basebackup needs an empty location, and Patroni deletes it after a failure. So a clone writes to
a staging directory inside each location, which can have other files.
"""

import json
import re
import shutil
from collections.abc import Collection, Iterable
from pathlib import Path

from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.data_directory import sync_directory

_VERSION_DIRECTORY = re.compile(r"PG_\d+_\d+")
_BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")
_STAGING_PREFIX = "tenantshift-clone-"


def identify_directory(path: Path) -> str:
    """Return a value that is equal only for the same directory of the same host."""
    status = path.stat()
    return f"{_BOOT_ID_FILE.read_text().strip()}/{status.st_dev}/{status.st_ino}"


def get_stamp_file(directory: Path, owner: str) -> Path:
    """It is beside `directory`, in which any file would fail DROP TABLESPACE."""
    return directory.with_name(f"{directory.name}.tenantshift-{owner}")


def list_stamp_files(directory: Path) -> list[Path]:
    return list(directory.parent.glob(get_stamp_file(directory, "*").name))


def _is_staged(link: Path) -> bool:
    return link.resolve().name.startswith(_STAGING_PREFIX)


def _read_paths(record: Path) -> list[Path]:
    return [*map(Path, json.loads(record.read_text()))] if record.exists() else []


def _add_paths(record: Path, paths: Iterable[Path]) -> None:
    if marked := {*paths, *_read_paths(record)}:
        write_service_file(record, json.dumps(sorted(map(str, marked))))


class TablespaceDirectories:
    """`directory` contains the data directory. Other clusters can use the same locations."""

    def __init__(self, directory: Path, pgdata_name: str = "pgdata") -> None:
        self._directory = directory
        self._pgdata = directory / pgdata_name
        self._record = directory / "erasable-tablespaces.json"
        self._copied_stamps_record = directory / "copied-stamps.json"

    def _list_all_links(self) -> list[Path]:
        return sorted(filter(Path.is_symlink, self._pgdata.glob("pg_tblspc/*")))

    def list_links(self) -> list[Path]:
        return [link for link in self._list_all_links() if not _is_staged(link)]

    def list_directories(self, links: Iterable[Path] | None = None) -> list[Path]:
        """Return the directories that the data directory uses, or only those of `links`."""
        try:
            version = (self._pgdata / "PG_VERSION").read_text().strip()
        except FileNotFoundError:
            return []
        links = self.list_links() if links is None else links
        return [path for link in links for path in link.resolve().glob(f"PG_{version}_*/")]

    def list_foreign_entries(self) -> list[Path]:
        """Return the locations' entries that belong to neither this cluster nor a supervisor."""
        return [
            path
            for directory in self.list_directories()
            for path in directory.parent.iterdir()
            if path not in (directory, *list_stamp_files(directory))
            if not path.name.startswith("tenantshift-")
        ]

    def prepare_staging(self, directories: Iterable[Path], owner: str) -> None:
        """Write the arguments that pg_basebackup.sh adds."""
        arguments = []
        for location in {directory.parent for directory in directories}:
            staging = location / f"{_STAGING_PREFIX}{owner}"
            shutil.rmtree(staging, ignore_errors=True)
            old, new = (str(path).replace("=", r"\=") for path in (location, staging))
            arguments.append(f"--tablespace-mapping={old}={new}\n")
        write_service_file(self._directory / "clone-arguments", "".join(arguments))

    def finish_staging(self) -> None:
        """Move a complete clone's tablespaces into their locations. This can be repeated."""
        for link in filter(_is_staged, self._list_all_links()):
            staging, new_link = link.readlink(), self._directory / "tablespace-link"
            if staging.exists():  # Otherwise its disk is absent, which the next check finds.
                for path in staging.glob("PG_*"):
                    path.rename(staging.parent / path.name)
                sync_directory(staging.parent)
            new_link.unlink(missing_ok=True)
            new_link.symlink_to(staging.parent)
            new_link.replace(link)
            sync_directory(link.parent)
            shutil.rmtree(staging, ignore_errors=True)

    def list_erasable(self) -> list[Path]:
        return _read_paths(self._record)

    def mark_erasable(self, paths: Iterable[Path]) -> None:
        """The next `erase_directories` erases those that are unused by then."""
        _add_paths(self._record, paths)

    def mark_copied_stamps(self, owner: str, used_identities: Collection[str]) -> None:
        """Call this before pg_rewind copies the stamps of `owner`, which would prevent a clone."""
        directories = self.list_directories() if used_identities else []
        unused = (path for path in directories if identify_directory(path) not in used_identities)
        _add_paths(self._copied_stamps_record, (get_stamp_file(path, owner) for path in unused))

    def remove_copied_stamps(self) -> None:
        for path in _read_paths(self._copied_stamps_record):
            if path in (item for d in self.list_directories() for item in list_stamp_files(d)):
                path.unlink()
                sync_directory(path.parent)
        self._copied_stamps_record.unlink(missing_ok=True)

    def _clear_marks(self) -> None:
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
                for stamp_file in list_stamp_files(path):
                    stamp_file.unlink()
                sync_directory(path.parent)
        self._clear_marks()
