"""Keeps the unlogged tables of a primary that was shut down cleanly.

Each instance starts as a standby, and recovery empties unlogged relations. So their files get hard
links before the start. PostgreSQL puts those back if it is promoted without any later WAL.
"""

import os
import shutil
import sys
from pathlib import Path

import structlog

from tenantshift.postgres.instance.settings import WalState
from tenantshift.postgres.instance.wal_positions import parse_lsn
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.data_directory import sync_directory

_DIRECTORY_NAME = "unlogged-files"
RESTORE_COMMAND = (
    f"test ! -d ../{_DIRECTORY_NAME} || "
    f"{{ cp -Rl --remove-destination ../{_DIRECTORY_NAME}/base . && sync base/* || exit 127; }}"
)
"""As `recovery_end_command`, it follows the reset, and precedes any access. 127 ends PostgreSQL."""
_MAX_CHECKPOINT_BYTES = 200  # with a page header
_GIST_PAGE_ID = 0xFF81

logger = structlog.get_logger()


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
        paths = [path for item in self._pgdata.glob("base/*") for path in self._list_files(item)]
        if not paths:
            return
        directories = [self._directory, self._directory / "base"]
        directories += {directories[1] / path.parent.name for path in paths}
        for directory in directories:
            directory.mkdir()
            os.chown(directory, self._pgdata.stat().st_uid, -1)
        for path in paths:
            os.link(path, self._directory / path.relative_to(self._pgdata), follow_symlinks=False)
        for directory in (*directories, self._directory.parent):
            sync_directory(directory)
        timeline, lsn = (
            control["Latest checkpoint's TimeLineID"],
            control["Latest checkpoint location"],
        )
        write_service_file(self._checkpoint_file, f"{timeline} {parse_lsn(lsn)}")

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
            shutil.rmtree(self._directory)

    def _list_files(self, database: Path) -> list[Path]:
        """Return the unlogged files of `database`, unless some of them cannot be restored.

        A hard link cannot cross into a tablespace. A GiST index needs a counter that recovery
        resets, or its scans return rows twice.
        """
        init_forks = list(database.glob("*_init"))
        if not init_forks:
            return []
        in_tablespaces = self._pgdata.glob(f"pg_tblspc/*/PG_*/{database.name}/*_init")
        if any(in_tablespaces) or any(map(_is_gist_index, init_forks)):
            logger.warning("unlogged_tables_are_emptied", database_oid=database.name)
            return []
        numbers = {path.name.removesuffix("_init") for path in init_forks}
        return [
            path
            for path in database.iterdir()
            if path.name.partition(".")[0].partition("_")[0] in numbers
            if not path.name.endswith("_init")
        ]


def _is_gist_index(init_fork: Path) -> bool:
    return init_fork.read_bytes()[-2:] == _GIST_PAGE_ID.to_bytes(2, sys.byteorder)
