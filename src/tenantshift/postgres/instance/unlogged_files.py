"""Keeps the unlogged tables of a primary that was shut down cleanly.

Each instance starts as a standby, and recovery empties unlogged relations. So their files get hard
links before the start. PostgreSQL puts those back if it is promoted without any later WAL.

A GiST index orders its page splits by a counter, which recovery resets, so scans of the old file
would miss rows. It gets an empty file instead, on which each access fails until REINDEX.
"""

import os
import secrets
import shutil
import sys
from pathlib import Path

from tenantshift.postgres.instance.settings import WalState
from tenantshift.postgres.sql.wal_positions import parse_lsn
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.data_directory import sync_directory

_DIRECTORY_NAME = "unlogged-files"
_TABLESPACE_PREFIX = "tenantshift-unlogged-"
RESTORE_COMMAND = (
    f"test -d ../{_DIRECTORY_NAME} || exit 0; "
    f"cp -Rl --remove-destination ../{_DIRECTORY_NAME}/base . && sync base/* || exit 127; "
    f"for t in pg_tblspc/*; do s=../{_DIRECTORY_NAME}/$t; test ! -L $s || "
    "{ cp -Rl --remove-destination $s/* $t/ && sync -f $t/; } || exit 127; done"
)
"""As `recovery_end_command`, it follows the reset, and precedes any access. 127 ends PostgreSQL."""
_MAX_CHECKPOINT_BYTES = 200  # with a page header
_GIST_PAGE_ID = (0xFF81).to_bytes(2, sys.byteorder)  # the last bytes of each page


class UnloggedFiles:
    """`directory` contains the data directory."""

    def __init__(self, directory: Path) -> None:
        self._pgdata = directory / "pgdata"
        self._directory = directory / _DIRECTORY_NAME
        self._checkpoint_file = self._directory / "checkpoint"

    def save_files(self, control: dict[str, str]) -> None:
        """Call this before each start, with the fields of `pg_control`."""
        if control.get("Database cluster state") != "shut down":
            return
        self.discard_files()
        paths = [
            path.relative_to(self._pgdata)
            for pattern in ("base/*", f"pg_tblspc/*/PG_*_{control['Catalog version number']}/*")
            for item in self._pgdata.glob(pattern)
            for path in _list_files(item)
        ]
        if not paths:
            return
        directories = sorted({Path("base"), *(item for path in paths for item in path.parents)})
        for directory in directories:
            self._create_directory(directory)
        for path in paths:
            if not _is_gist_file(self._pgdata / path):
                os.link(self._pgdata / path, self._directory / path, follow_symlinks=False)
            elif path.name.isdecimal():
                write_service_file(self._directory / path, "")
        for directory in directories:
            sync_directory(self._directory / directory)
        sync_directory(self._directory.parent)
        timeline, lsn = (
            control["Latest checkpoint's TimeLineID"],
            control["Latest checkpoint location"],
        )
        write_service_file(self._checkpoint_file, f"{timeline} {parse_lsn(lsn)}")

    def list_emptied_indexes(self) -> list[Path]:
        """Return the saved files of GiST indexes, relative to the data directory."""
        paths = (
            path.relative_to(self._directory)
            for pattern in ("base/*/*", "pg_tblspc/*/*/*/*")
            for path in self._directory.glob(pattern)
        )
        return [path for path in paths if _is_gist_file(self._pgdata / path)]

    def has_relations(self) -> bool:
        """Return whether the data directory has an unlogged relation."""
        patterns = "base/*/*_init", "pg_tblspc/*/PG_*/*/*_init"
        return any(any(self._pgdata.glob(pattern)) for pattern in patterns)

    def are_current(self, wal: WalState | None) -> bool:
        """Return whether files are saved, and `wal` ends with the checkpoint that wrote them."""
        if wal is None or wal.is_primary or not self._checkpoint_file.exists():
            return False
        timeline, lsn = map(int, self._checkpoint_file.read_text().split())
        return wal.timeline == timeline and 0 < wal.flush_lsn - lsn <= _MAX_CHECKPOINT_BYTES

    def discard_files(self) -> None:
        if self._directory.exists():
            self._checkpoint_file.unlink(missing_ok=True)
            sync_directory(self._directory)
            for link in self._directory.glob("pg_tblspc/*"):
                if link.readlink().name.startswith(_TABLESPACE_PREFIX):
                    shutil.rmtree(link.readlink(), ignore_errors=True)  # Its disk can be absent.
            shutil.rmtree(self._directory)

    def _create_directory(self, relative_path: Path) -> None:
        """A hard link cannot cross file systems, so a tablespace's are in its own location."""
        path = self._directory / relative_path
        if relative_path.parent == Path("pg_tblspc"):
            location = (self._pgdata / relative_path).resolve()
            path.symlink_to(location / f"{_TABLESPACE_PREFIX}{secrets.token_hex(4)}")
            sync_directory(path.parent)
            path.readlink().mkdir()
            sync_directory(location)
        else:
            path.mkdir()
        os.chown(path, self._pgdata.stat().st_uid, -1)


def _get_init_fork(path: Path) -> Path:
    return path.with_name(f"{path.name.partition('.')[0].partition('_')[0]}_init")


def _is_gist_file(path: Path) -> bool:
    """Return whether `path`, a file of an unlogged relation, belongs to a GiST index."""
    return _get_init_fork(path).read_bytes().endswith(_GIST_PAGE_ID)


def _list_files(directory: Path) -> list[Path]:
    """Return the files of the unlogged relations, without their init forks."""
    init_forks = set(directory.glob("*_init"))
    return [
        path
        for path in (directory.iterdir() if init_forks else [])
        if _get_init_fork(path) in init_forks and path not in init_forks
    ]
