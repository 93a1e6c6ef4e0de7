"""Looks for unmanaged data before each run of a conversion hook.

An earlier run may have restarted or erased the server, so this uses new sessions and no table of
the agents.
"""

import contextlib
from collections.abc import Callable, Mapping
from typing import Any

from tenantshift.postgres.fencing.gated_rules import Audience
from tenantshift.postgres.fencing.start_gate import StartGate
from tenantshift.postgres.moves.audit import list_built_in_data
from tenantshift.postgres.sql.hosts import close_after_timeout, connect_to_primaries
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import ConnectionFailedError, SqlSession
from tenantshift.postgres.sql.settings_check import ADMISSION_FILE_SETTING
from tenantshift.postgres.state.names import DatabaseNames, list_user_databases
from tenantshift.protocol.errors import TenantshiftError, UnavailableError

INSPECTION_TIMEOUT_SECONDS = 30.0


async def _admit_database(session: SqlSession, database: str) -> None:
    """A restart resets the admission file. Add only `database`: no agent has checked the disk."""
    if path := await session.fetch_value(
        "SELECT current_setting(%s, true)", ADMISSION_FILE_SETTING
    ):
        lines = (await session.fetch_value("SELECT pg_read_file(%s)", path)).splitlines()
        if not {Audience.CLIENTS.keyword, database}.intersection(lines):
            rows = ", ".join(f"({quote_literal(line)})" for line in (*lines, database))
            await session.execute(f"COPY (VALUES {rows}) TO {quote_literal(path)}")
        await session.execute("SELECT pg_reload_conf()")


class ConversionCheck:
    def __init__(
        self,
        names: DatabaseNames,
        get_connection_parameters: Callable[[], Mapping[str, Any]],
        is_restart_expected: Callable[[], bool],
    ) -> None:
        self._is_restart_expected = is_restart_expected
        self._names = names
        self._get_connection_parameters = get_connection_parameters
        self._is_stopped_by_hook = False

    async def record_hook_failure(self) -> None:
        """Only a server that the hook has left unusable can be converted without an answer."""
        self._is_stopped_by_hook = True
        with contextlib.suppress(TenantshiftError):
            await self._inspect_server()

    async def monitor_server(self) -> None:
        """A server that has answered since its hook failed may have got new data."""
        if self._is_stopped_by_hook:
            await self._inspect_server()
        if self._is_restart_expected():
            await self._admit_hook()

    async def _admit_hook(self) -> None:
        """Open a sealed server after each start, so that its hook can clone and configure it."""
        async with connect_to_primaries(self._get_connection_parameters()) as primaries:
            session = primaries[0].session
            if not session.is_superuser:
                return
            with close_after_timeout(session, INSPECTION_TIMEOUT_SECONDS):
                gate = await StartGate.load(session)
                await gate.write_keyword(Audience.REPLICATION)
                if not await self._list_unmanaged_databases(session):
                    await gate.write_keyword(Audience.CLIENTS)

    async def _list_unmanaged_databases(self, session: SqlSession) -> list[str]:
        managed = self._names.get_copies_by_name()
        return [name for name in await list_user_databases(session) if name not in managed]

    async def list_unmanaged_data(self) -> list[str]:
        try:
            return await self._inspect_server()
        except TenantshiftError as error:
            if self._is_stopped_by_hook:
                return []
            raise UnavailableError(f"cannot look for unmanaged databases: {error}") from None

    async def _inspect_server(self) -> list[str]:
        async with connect_to_primaries(self._get_connection_parameters()) as primaries:
            self._is_stopped_by_hook = False
            session, parameters = primaries[0].session, primaries[0].parameters

            async def open_session(database: str) -> SqlSession:
                with contextlib.suppress(ConnectionFailedError):
                    return await SqlSession.connect(parameters | {"dbname": database})
                await _admit_database(session, database)
                return await SqlSession.connect(parameters | {"dbname": database})

            with close_after_timeout(session, INSPECTION_TIMEOUT_SECONDS):
                found = await self._list_unmanaged_databases(session)
                return found + await list_built_in_data(session, open_session, session.is_superuser)
