"""The file that lists the databases to which an instance admits clients.

It has only `postgres` at each start. An agent opens a primary once it has checked it, and the
supervisor opens a standby once it has caught up.
"""

from pathlib import Path

from tenantshift.postgres.fencing.closed_databases import TERMINATE_CLIENTS
from tenantshift.postgres.fencing.gated_rules import Audience
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.runtime.child_process import write_service_file

ADMISSION_FILE_NAME = "admitted-databases"
_MAINTENANCE_DATABASE = "postgres"
# Only a rule in pg_hba.conf closes such a copy, and the supervisor has rewritten that file.
_CHECK_HELD_COPIES = """
SELECT 1 / (CASE WHEN to_regclass('tenantshift.held_copies') IS NULL THEN true ELSE query_to_xml($$
    SELECT name FROM tenantshift.held_copies JOIN tenantshift.databases USING (tenant, epoch)
    JOIN pg_database ON datname = name WHERE datallowconn$$, false, true, '')::text = '' END)::int
"""


class AdmissionFile:
    def __init__(self, data_directory: Path, wal_reader: WalReader) -> None:
        self._path = data_directory / ADMISSION_FILE_NAME
        self._wal_reader = wal_reader
        self._is_opened = False
        self._reset_count = 0

    def reset_contents(self) -> None:
        self._reset_count += 1
        self._is_opened = False
        write_service_file(self._path, f"{_MAINTENANCE_DATABASE}\n")

    async def admit_clients(self) -> None:
        reset_count = self._reset_count
        if self._is_opened or not await self._wal_reader.reload_configuration(_CHECK_HELD_COPIES):
            return
        if reset_count == self._reset_count:
            write_service_file(self._path, f"{Audience.CLIENTS.keyword}\n")
            self._is_opened = await self._wal_reader.reload_configuration()

    async def exclude_clients(self) -> bool:
        """Return whether PostgreSQL has applied it. A standby's sessions survive its promotion."""
        self.reset_contents()
        condition = f"d.datname <> '{_MAINTENANCE_DATABASE}'"
        statement = TERMINATE_CLIENTS.format(condition=condition)
        # The second statement also ends the logins that were in progress during the reload.
        return all([await self._wal_reader.reload_configuration(s) for s in ("SELECT", statement)])
