"""Refuses a move whose roles would gain access to the databases that the target already has."""

import asyncio
from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.access.activity import read_activity
from tenantshift.postgres.access.boundary import inspect_grantees, read_connect_grants
from tenantshift.postgres.schema.roles import refuse_conflict
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError
from tenantshift.postgres.state.names import DatabaseNames, parse_database_name
from tenantshift.protocol.access import (
    DATA_ROLES,
    PUBLIC,
    Boundary,
    LoginRights,
    RoleGraph,
    describe_gain,
)
from tenantshift.protocol.errors import MoveWaitingError
from tenantshift.protocol.types import CopyId

MAX_CONCURRENT_INSPECTIONS = 4

# OFFSET forces an index scan, which ends at the first match.
_FIRST_USE_QUERY = """
SELECT datname FROM (
    SELECT dbid FROM pg_shdepend
    WHERE refclassid = 'pg_authid'::regclass AND refobjid = (
        SELECT oid FROM pg_authid WHERE rolname = %s) OFFSET 0) uses
JOIN pg_database d ON d.oid = dbid WHERE datname = ANY(%s::name[]) LIMIT 1
"""
_IS_OPEN_QUERY = "SELECT FROM pg_database WHERE datname = %s AND datallowconn"


class GranteeInspection(NamedTuple):
    start_time: float
    activity: str | None  # as from `read_activity`, before the inspection
    grantees: frozenset[str]  # as from `inspect_grantees`


@dataclass
class ResidentCheck:
    """One attempt of an import, or all moves of one dry run."""

    server: PostgresServer
    ledger: LocalLedger
    names: DatabaseNames
    inspections: dict[CopyId, GranteeInspection]  # shared by all checks of the server
    start_time: float  # of the first attempt, so that each further one makes progress
    deadline: float | None  # None for a dry run, which also skips the frozen databases
    _boundaries: dict[str, Boundary] | None = None

    async def refuse_gains(
        self, before: RoleGraph, after: RoleGraph, logins: list[str], shared_groups: Collection[str]
    ) -> None:
        """Compare the access of `logins` in both graphs, except that through `shared_groups`.

        A login that gets another password must be unable to log in according to `before`.
        """
        for login in logins:
            node, rights = before.nodes.get(login), after.compute_rights(login)
            earlier = before.compute_rights(login) if node and node.can_log_in else None
            if rights == earlier or rights.is_unrestricted:
                continue
            boundaries = await self._read_boundaries()
            gains = _collect_gains(login, earlier, rights, boundaries)
            for role in sorted(gains.keys() - shared_groups):
                if database := await self._find_grant(role, gains[role]):
                    is_restrictable = not rights.usable & boundaries[database].grantors
                    subject = f'database "{database}"'
                    refuse_conflict(describe_gain(login, role, subject, is_restrictable))

    async def _read_boundaries(self) -> dict[str, Boundary]:
        if self._boundaries is None:
            names = [n for n in await self.names.list_databases() if not parse_database_name(n)]
            self._boundaries = await read_connect_grants(self.server, names)
        return self._boundaries

    async def _find_grant(self, role: str, databases: list[str]) -> str | None:
        """Return one of `databases` whose data `role` can use."""
        boundaries = await self._read_boundaries()
        for database in databases:
            if role in DATA_ROLES or role in boundaries[database].grantees:
                return database
        if role == PUBLIC or role.startswith("pg_"):
            return await self._find_unrecorded_grant(role, databases)
        return next(iter(await self.server.fetch_column(_FIRST_USE_QUERY, role, databases)), None)

    async def _find_unrecorded_grant(self, role: str, databases: list[str]) -> str | None:
        """Inspect those of `databases` that are tenants, unless they provably have not changed."""
        state, all_copies = self.ledger.state, self.names.get_copies_by_name()
        for copy in self.inspections.keys() - state.copies.keys():
            del self.inspections[copy]
        copies = {name: all_copies[name] for name in databases if name in all_copies}
        activities = await read_activity(self.server, list(copies))
        found, outdated = [], []
        for database, copy in copies.items():
            inspection = self.inspections.get(copy)
            if not (inspection and self._is_current(inspection, activities.get(database))):
                outdated.append(database)
            elif role in inspection.grantees:
                found.append(database)

        async def check_database(database: str) -> None:
            copy, activity = copies[database], activities.get(database)
            if not found and role in await self._inspect_database(database, copy, activity):
                found.append(database)

        await map_concurrently(check_database, outdated, MAX_CONCURRENT_INSPECTIONS)
        return min(found, default=None)

    def _is_current(self, inspection: GranteeInspection, activity: str | None) -> bool:
        is_unchanged = activity is not None and activity == inspection.activity
        return is_unchanged or inspection.start_time >= self.start_time

    async def _inspect_database(
        self, database: str, copy: CopyId, activity: str | None
    ) -> frozenset[str]:
        """Nobody can use a database that is closed, but a frozen one may open again."""
        start_time = asyncio.get_running_loop().time()
        if self.deadline is not None and start_time > self.deadline:
            raise MoveWaitingError("the target is reading the grants of its databases")
        try:
            grantees = await inspect_grantees(self.server, database)
        except SessionLostError as error:
            is_frozen = self.deadline is not None and copy.tenant in self.ledger.state.exports
            if is_frozen or await self.server.fetch_rows(_IS_OPEN_QUERY, database):
                raise MoveWaitingError(
                    f'the target cannot read the grants of database "{database}": {error}'
                ) from None
            return frozenset()
        self.inspections[copy] = GranteeInspection(start_time, activity, grantees)
        return grantees


def _collect_gains(
    login: str, earlier: LoginRights | None, rights: LoginRights, boundaries: dict[str, Boundary]
) -> dict[str, list[str]]:
    """Return, for each role, the databases in which `login` could use it for the first time."""
    gains: dict[str, list[str]] = {}
    for database, boundary in boundaries.items():
        if login in boundary.accepted_roles or not rights.can_connect(boundary):
            continue
        known = earlier.usable if earlier and earlier.can_connect(boundary) else set()
        for role in rights.usable - known - boundary.accepted_roles:
            gains.setdefault(role, []).append(database)
    return gains
