"""Refuses a move whose roles would gain access to the databases that the target already has."""

import asyncio
from collections.abc import Collection, Mapping

from tenantshift.postgres.access.boundary import read_connect_grants
from tenantshift.postgres.access.grant_inspector import (
    FrozenDatabaseError,
    Grantees,
    GrantInspector,
    PendingInspection,
)
from tenantshift.postgres.schema.roles import refuse_conflict
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.names import DatabaseNames, parse_database_name
from tenantshift.protocol.access import (
    DATA_ROLES,
    PUBLIC,
    Boundary,
    LoginRights,
    RoleGraph,
    describe_gain,
)
from tenantshift.protocol.errors import MoveWaitingError, TenantshiftError
from tenantshift.protocol.types import CopyId

ATTEMPT_WAIT_SECONDS = 0.1
"""An attempt of an import holds a lock, so it waits only this long for inspections."""

# OFFSET forces an index scan, which ends at the first match.
_FIRST_USE_QUERY = """
SELECT datname FROM (
    SELECT dbid FROM pg_shdepend
    WHERE refclassid = 'pg_authid'::regclass AND refobjid = (
        SELECT oid FROM pg_roles WHERE rolname = %s) OFFSET 0) uses
JOIN pg_database d ON d.oid = dbid WHERE datname = ANY(%s::name[]) LIMIT 1
"""


class InspectionsPendingError(MoveWaitingError):
    """`ResidentCheck.wait_for_inspections` returns when another attempt can finish."""


class ResidentCheck:
    """All attempts of one change of an import's roles, or all moves of one dry run.

    It sees each grant that was committed before its creation, and inspects no database twice.
    """

    def __init__(
        self,
        server: PostgresServer,
        names: DatabaseNames,
        inspector: GrantInspector,
        is_dry_run: bool = False,
    ) -> None:
        """A dry run waits for all inspections, and skips the frozen databases."""
        self._server = server
        self._names = names
        self._inspector = inspector
        self._is_dry_run = is_dry_run
        self._start_time = asyncio.get_running_loop().time()
        self._boundaries: dict[str, Boundary] | None = None
        self._grantees: dict[CopyId, Grantees] = {}
        self._pending: dict[CopyId, PendingInspection] = {}
        self.is_waiting = False
        """Whether the latest attempt ended because an inspection was unfinished or had failed."""

    def start_attempt(self) -> None:
        """Only the inspections remain from earlier attempts."""
        self._boundaries, self.is_waiting = None, False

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
            names = [n for n in await self._names.list_databases() if not parse_database_name(n)]
            self._boundaries = await read_connect_grants(self._server, names)
        return self._boundaries

    async def _find_grant(self, role: str, databases: list[str]) -> str | None:
        """Return one of `databases` whose data `role` can use."""
        boundaries = await self._read_boundaries()
        for database in databases:
            if role in DATA_ROLES or role in boundaries[database].grantees:
                return database
        if role == PUBLIC or role.startswith("pg_"):
            return await self._find_unrecorded_grant(role, databases)
        return next(iter(await self._server.fetch_column(_FIRST_USE_QUERY, role, databases)), None)

    async def _find_unrecorded_grant(self, role: str, databases: list[str]) -> str | None:
        """Only those of `databases` count that are tenants."""
        all_copies = self._names.get_copies_by_name()
        names = {all_copies[name]: name for name in databases if name in all_copies}
        await self._request_grantees(names)
        try:
            await self.wait_for_inspections(None if self._is_dry_run else ATTEMPT_WAIT_SECONDS)
        except MoveWaitingError:
            if not self._find_grantee(role, names):
                self.is_waiting = True
                raise
        return self._find_grantee(role, names)

    def _find_grantee(self, role: str, names: Mapping[CopyId, str]) -> str | None:
        found = (name for copy, name in names.items() if role in self._grantees.get(copy, ()))
        return min(found, default=None)

    async def _request_grantees(self, names: Mapping[CopyId, str]) -> None:
        known = self._grantees.keys() | self._pending.keys()
        if unknown := {copy: name for copy, name in names.items() if copy not in known}:
            results = await self._inspector.request_grantees(unknown, self._start_time)
            for copy, result in results.items():
                if isinstance(result, frozenset):
                    self._grantees[copy] = result
                else:
                    self._pending[copy] = result

    async def wait_for_inspections(self, timeout_seconds: float | None) -> None:
        """Raise the error of a failed inspection, which the next attempt repeats."""
        if self._pending:
            await asyncio.wait(self._pending.values(), timeout=timeout_seconds)
        errors: list[TenantshiftError] = []
        for copy in [copy for copy, inspection in self._pending.items() if inspection.done()]:
            result = self._pending.pop(copy).result()
            if isinstance(result, frozenset):
                self._grantees[copy] = result
            elif self._is_dry_run and isinstance(result, FrozenDatabaseError):
                self._grantees[copy] = frozenset()
            else:
                errors.append(result)
        if errors:
            raise errors[0]
        if self._pending:
            raise InspectionsPendingError(
                f"the target is reading the grants of {len(self._pending)} of its databases"
            )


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
