"""Keeps an old disk's unmanaged databases closed while they may be copies of a tenant.

The disk can be from before an adoption. The repair workflow then adopts or fences the database.
"""

from collections.abc import Awaitable, Callable

from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.fencing.closed_databases import OLD_LEDGER
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.postgres.state.suspects import SUSPECT_TABLE, list_suspect_databases
from tenantshift.protocol.problems import Problem

RequestSuspects = Callable[[dict[str, str]], Awaitable[list[str]]]
"""Takes the identities of databases by name, and returns those that may be a tenant's."""

_FORGET_DATABASES = f"""
DELETE FROM {SUSPECT_TABLE} WHERE NOT EXISTS (
    SELECT FROM pg_database WHERE oid = database_oid AND NOT datallowconn
        AND NOT EXISTS (SELECT FROM tenantshift.databases
                        WHERE name = datname AND name <> original_name))
"""


class SuspectDatabases:
    def __init__(
        self,
        server: PostgresServer,
        names: DatabaseNames,
        problems: ProblemBoard,
        request_suspects: RequestSuspects,
    ) -> None:
        self._server = server
        self._names = names
        self._problems = problems
        self._request_suspects = request_suspects
        self._has_suspects = True

    async def load(self) -> None:
        await self._server.execute(
            f"CREATE TABLE IF NOT EXISTS {SUSPECT_TABLE} (database_oid oid PRIMARY KEY)"
        )

    async def close_databases(self) -> None:
        """Call this before `admit_clients`. A database that its operator has closed stays so."""
        for name in await self._select_suspects(await self._names.list_unmanaged_databases()):
            fence = Fence(self._server, name)
            async with self._server.borrow_session() as session:
                is_quarantined = await OLD_LEDGER.has_database(session, name)
            if is_quarantined or not await fence.is_blocked():
                await self._server.execute(
                    f"INSERT INTO {SUSPECT_TABLE} SELECT oid FROM pg_database "
                    f"WHERE datname = {quote_literal(name)} ON CONFLICT DO NOTHING",
                    *([OLD_LEDGER.build_removal(self._server, name)] if is_quarantined else []),
                )
                await fence.set_access(is_allowed=False)
            await fence.terminate_sessions()

    async def release_databases(self) -> None:
        """Open the databases that are no tenant's, and report the others."""
        if not self._has_suspects:
            return
        await self._server.execute(_FORGET_DATABASES)
        closed = await list_suspect_databases(self._server)
        unmanaged = [*{*closed} & {*await self._names.list_unmanaged_databases()}]
        suspects = await self._select_suspects(unmanaged)
        for name in {*unmanaged} - {*suspects}:
            await Fence(self._server, name).set_access(is_allowed=True)
        self._problems.set_problems("suspect_databases", map(_build_problem, sorted(suspects)))
        self._has_suspects = bool(closed)

    async def _select_suspects(self, names: list[str]) -> list[str]:
        if not names:
            return []
        identities = await self._names.read_identities()
        return await self._request_suspects({name: identities.get(name, "") for name in names})


def _build_problem(name: str) -> Problem:
    return Problem(
        kind="suspect_database",
        message=f'the unmanaged database "{name}" is closed: this disk is old, and nothing shows '
        "that it is not an earlier copy of the tenant with its name",
        next_step="start that tenant's server. If it runs, drop or rename the database, or if it "
        f"is unrelated, run ALTER DATABASE {quote_identifier(name)} ALLOW_CONNECTIONS true",
        subject=name,
    )
