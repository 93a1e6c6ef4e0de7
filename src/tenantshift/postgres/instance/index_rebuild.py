"""Rebuilds the unlogged GiST indexes that a clean restart has emptied, before clients connect."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import structlog

from tenantshift.postgres.instance.admission import ADMISSION_FILE_NAME
from tenantshift.postgres.instance.parameters import MAINTENANCE_FILE_NAME
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.session import SessionLostError, SqlError
from tenantshift.postgres.sql.settings_check import ADMISSION_HOLD_SUFFIX
from tenantshift.runtime.child_process import write_service_file

POLL_INTERVAL_SECONDS = 0.1
RETRY_INTERVAL_SECONDS = 10.0
_DEFAULT_TABLESPACE_OID = 1663
# These override the settings of the tenant's database, apart from those that its functions need.
_SESSION_OPTIONS = (
    "-c role=none -c default_transaction_read_only=off -c statement_timeout=0 -c lock_timeout=0 "
    "-c synchronous_commit=local"
)
_INDEX_NAME_QUERY = "SELECT pg_catalog.pg_filenode_relation({}, {})::pg_catalog.text"

logger = structlog.get_logger()


class IndexRebuild:
    """`directory` contains the data directory and the files that `pg_hba.conf` includes."""

    def __init__(self, directory: Path, wal_reader: WalReader) -> None:
        self._hold_file = directory / f"{ADMISSION_FILE_NAME}{ADMISSION_HOLD_SUFFIX}"
        self._maintenance_file = directory / MAINTENANCE_FILE_NAME
        self._wal_reader = wal_reader
        self._paths: list[Path] = []
        self._has_paths = asyncio.Event()
        self._hold_file.unlink(missing_ok=True)

    def schedule_indexes(self, paths: list[Path]) -> None:
        """Call this before a promotion. The agents admit no client until `paths` were tried."""
        self._paths = paths
        if paths:
            write_service_file(self._hold_file, "unlogged GiST indexes are being rebuilt")
            self._has_paths.set()
        else:
            self._hold_file.unlink(missing_ok=True)

    async def rebuild_indexes(self) -> None:
        """An index that fails, as in a database that a move has closed, is tried again later."""
        while await self._has_paths.wait():
            wal = await self._wal_reader.read_state()
            if not (wal and wal.is_primary):
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                continue
            async with self._admit_supervisor():
                self._paths = [path for path in self._paths if not await self._rebuild_index(path)]
            self._hold_file.unlink(missing_ok=True)
            if self._paths:
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            else:
                self._has_paths.clear()

    @contextlib.asynccontextmanager
    async def _admit_supervisor(self) -> AsyncIterator[None]:
        """Let the superuser of this host into the databases that no agent has admitted yet."""
        write_service_file(self._maintenance_file, "all\n")
        try:
            await self._wal_reader.reload_configuration()
            yield
        finally:
            write_service_file(self._maintenance_file, "postgres\n")
        await self._wal_reader.reload_configuration()

    async def _rebuild_index(self, path: Path) -> bool:
        """Return False if it failed. PostgreSQL runs the index's functions as its owner."""
        tablespace_oid = (
            int(path.parts[1]) if path.parts[0] == "pg_tblspc" else _DEFAULT_TABLESPACE_OID
        )
        try:
            async with self._wal_reader.open_database(
                int(path.parent.name), _SESSION_OPTIONS
            ) as session:
                query = _INDEX_NAME_QUERY.format(tablespace_oid, int(path.name))
                if session and (name := await session.fetch_value(query)):
                    await session.execute(f"REINDEX INDEX {name}")
        except (SessionLostError, SqlError) as error:
            logger.warning("index_not_rebuilt", path=str(path), error=str(error))
            return False
        return True
