"""Refuses a move whose roles would gain access to the databases that the target already has."""

import asyncio
from collections.abc import Collection
from math import inf

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.access.boundary import inspect_grantees, read_connect_grants
from tenantshift.postgres.schema.roles import refuse_conflict
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError
from tenantshift.postgres.state.names import DatabaseNames, parse_database_name
from tenantshift.protocol.access import PUBLIC, Boundary, LoginRights, RoleGraph, describe_gain
from tenantshift.protocol.errors import MoveWaitingError
from tenantshift.protocol.types import CopyRole

MAX_CONCURRENT_INSPECTIONS = 4
INSPECTION_TIMEOUT_SECONDS = 2.0
"""The source repeats its request after this, and the finished inspections are kept."""
UNCACHED_DATABASE_COUNT = 32
CACHE_SECONDS_PER_DATABASE = 0.25
"""Each inspection needs a session. This age limits a large server to four of them a second."""

# OFFSET forces an index scan, which ends at the first match.
_FIRST_USE_QUERY = """
SELECT datname FROM (
    SELECT dbid FROM pg_shdepend
    WHERE refclassid = 'pg_authid'::regclass AND refobjid = (
        SELECT oid FROM pg_authid WHERE rolname = %s) OFFSET 0) uses
JOIN pg_database d ON d.oid = dbid WHERE datname = ANY(%s::name[]) LIMIT 1
"""
_IS_OPEN_QUERY = "SELECT FROM pg_database WHERE datname = %s AND datallowconn"


class ResidentDatabases:
    def __init__(self, server: PostgresServer, ledger: LocalLedger, names: DatabaseNames) -> None:
        self._server = server
        self._ledger = ledger
        self._names = names
        self._inspections: dict[str, tuple[float, frozenset[str]]] = {}  # with their start times

    async def refuse_gains(
        self,
        before: RoleGraph,
        after: RoleGraph,
        logins: list[str],
        shared_groups: Collection[str],
        dry_run_time: float | None,
    ) -> None:
        """Compare the access of `logins` in both graphs, except that through `shared_groups`.

        A login that gets another password must be unable to log in according to `before`.
        The checks of one dry run pass its start time, and share their inspections.
        """
        boundaries: dict[str, Boundary] | None = None
        for login in logins:
            node, rights = before.nodes.get(login), after.compute_rights(login)
            earlier = before.compute_rights(login) if node and node.can_log_in else None
            if rights == earlier or rights.is_unrestricted:
                continue
            if boundaries is None:
                names = [
                    n for n in await self._names.list_databases() if not parse_database_name(n)
                ]
                boundaries = await read_connect_grants(self._server, names)
            gains = _collect_gains(login, earlier, rights, boundaries)
            for role in sorted(gains.keys() - shared_groups):
                if database := await self._find_grant(role, gains[role], boundaries, dry_run_time):
                    is_restrictable = not rights.usable & boundaries[database].grantors
                    subject = f'database "{database}"'
                    refuse_conflict(describe_gain(login, role, subject, is_restrictable))

    async def _find_grant(
        self,
        role: str,
        databases: list[str],
        boundaries: dict[str, Boundary],
        dry_run_time: float | None,
    ) -> str | None:
        """Return one of `databases` whose data `role` can use."""
        for database in databases:
            if role in boundaries[database].data_roles:
                return database
        if role != PUBLIC and not role.startswith("pg_"):
            uses = await self._server.fetch_column(_FIRST_USE_QUERY, role, databases)
            return next(iter(uses), None)
        return await self._find_unrecorded_grant(role, databases, dry_run_time)

    async def _find_unrecorded_grant(
        self, role: str, databases: list[str], dry_run_time: float | None
    ) -> str | None:
        """Inspect those of `databases` that are tenants. A refusal needs a current result."""
        get_time, state = asyncio.get_running_loop().time, self._ledger.state
        tenants = {
            name: copy.tenant
            for name, copy in self._names.get_copies_by_name().items()
            if state.get_role(copy) is CopyRole.ACTIVE
        }
        self._inspections = {k: item for k, item in self._inspections.items() if k in tenants}
        databases, start_time = [n for n in databases if n in tenants], dry_run_time or get_time()
        max_age = CACHE_SECONDS_PER_DATABASE * max(0, len(databases) - UNCACHED_DATABASE_COUNT)
        deadline = start_time + INSPECTION_TIMEOUT_SECONDS if max_age and not dry_run_time else inf
        found: list[str] = []

        def is_outdated(database: str) -> bool:
            inspection_time, grantees = self._inspections.get(database, (-inf, frozenset()))
            return inspection_time < start_time - (0 if role in grantees else max_age)

        async def inspect_database(database: str) -> None:
            if found:
                return
            if (inspection_time := get_time()) > deadline:
                raise MoveWaitingError("the target is reading the grants of its databases")
            try:
                grantees = await inspect_grantees(self._server, database)
            except SessionLostError as error:
                is_frozen = tenants[database] in self._ledger.state.exports
                if not dry_run_time and (
                    is_frozen or await self._server.fetch_rows(_IS_OPEN_QUERY, database)
                ):
                    raise MoveWaitingError(
                        f'the target cannot read the grants of database "{database}": {error}'
                    ) from None
                self._inspections.pop(database, None)
                return
            self._inspections[database] = inspection_time, grantees
            found.extend([database] * (role in grantees))

        outdated = [database for database in databases if is_outdated(database)]
        current = set(databases).difference(outdated)
        found += sorted(database for database in current if role in self._inspections[database][1])
        await map_concurrently(inspect_database, outdated, MAX_CONCURRENT_INSPECTIONS)
        return min(found, default=None)


def _collect_gains(
    login: str, earlier: LoginRights | None, rights: LoginRights, boundaries: dict[str, Boundary]
) -> dict[str, list[str]]:
    """Return, for each role, the databases in which `login` could use it for the first time."""
    gains: dict[str, list[str]] = {}
    for database, boundary in sorted(boundaries.items()):
        if login in boundary.accepted_roles or not rights.can_connect(boundary):
            continue
        known = earlier.usable if earlier and earlier.can_connect(boundary) else set()
        for role in rights.usable - known - boundary.accepted_roles:
            gains.setdefault(role, []).append(database)
    return gains
