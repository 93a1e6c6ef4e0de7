"""The file that lists the databases to which an instance admits clients.

It has only `postgres` at each start. An agent opens a primary once it has checked it, and the
supervisor opens a standby once it has caught up.
"""

from pathlib import Path

from tenantshift.postgres.fencing.closed_databases import ALL_DATABASES, TERMINATE_CLIENTS
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.runtime.child_process import write_service_file

ADMISSION_FILE_NAME = "admitted-databases"
_MAINTENANCE_DATABASE = "postgres"


class AdmissionFile:
    def __init__(self, data_directory: Path, wal_reader: WalReader) -> None:
        self._path = data_directory / ADMISSION_FILE_NAME
        self._wal_reader = wal_reader
        self._is_opened = False

    def reset_contents(self) -> None:
        self._is_opened = False
        write_service_file(self._path, f"{_MAINTENANCE_DATABASE}\n")

    async def admit_clients(self) -> None:
        if not self._is_opened:
            write_service_file(self._path, f"{ALL_DATABASES}\n")
            self._is_opened = await self._wal_reader.reload_configuration()

    async def exclude_clients(self) -> bool:
        """Return whether PostgreSQL has applied it. A standby's sessions survive its promotion."""
        self.reset_contents()
        condition = f"d.datname <> '{_MAINTENANCE_DATABASE}'"
        statement = TERMINATE_CLIENTS.format(condition=condition)
        # The second statement also ends the logins that were in progress during the reload.
        return all([await self._wal_reader.reload_configuration(s) for s in ("SELECT", statement)])
