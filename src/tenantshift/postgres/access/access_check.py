"""Refuses a move after which a login could use data that it cannot use now.

The check compares the catalogs as they are. See journal/design/connect-boundary.md.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping
from functools import partial

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.records import IMPORT_ROLES
from tenantshift.handoff.state import LedgerState
from tenantshift.postgres.access.boundary import read_role_graph
from tenantshift.postgres.access.grant_inspector import GrantInspector
from tenantshift.postgres.access.residents import InspectionsPendingError, ResidentCheck
from tenantshift.postgres.access.role_changes import RoleChanges
from tenantshift.postgres.schema.roles import DatabaseRoles, refuse_conflict
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.protocol.access import PUBLIC, RoleConflict, RoleGraph
from tenantshift.protocol.errors import MoveWaitingError, RefusedError
from tenantshift.protocol.password_hashes import is_hash_of_password
from tenantshift.protocol.postgres import OWNER_ROLE, DatabaseRole
from tenantshift.protocol.types import CopyId, CopyRole

MAX_WAIT_SECONDS = 2.0
"""For inspections and other imports. The source then repeats its request."""


class AccessCheck:
    """Runs on the target."""

    def __init__(
        self,
        server: PostgresServer,
        ledger: LocalLedger,
        names: DatabaseNames,
        get_passwords: Callable[[], Mapping[str, str]],
    ) -> None:
        inspector = GrantInspector(server, ledger)
        self._create_resident_check = partial(ResidentCheck, server, names, inspector)
        self._resident_checks: dict[CopyId, ResidentCheck] = {}  # of unfinished role changes
        self._server = server
        self._ledger = ledger
        self._get_passwords = get_passwords
        self._imports: dict[CopyId, DatabaseRoles] = {}  # those that passed their latest check

    def is_stored_password(self, name: str, verifier: str | None) -> bool:
        password = self._get_passwords().get(name)
        return bool(password and verifier and is_hash_of_password(verifier, name, password))

    def _is_one_password(self, name: str, first: str | None, second: str | None) -> bool:
        """Only the password itself can show that two salted hashes are of the same one."""
        return first == second or all(self.is_stored_password(name, v) for v in (first, second))

    def has_same_password(self, role: DatabaseRole, other: DatabaseRole) -> bool:
        is_same = self._is_one_password(role.name, role.verifier, other.verifier)
        return is_same and role.valid_until == other.valid_until

    def _find_gain(
        self,
        graph: RoleGraph,
        required: DatabaseRoles,
        departed_names: frozenset[str] = frozenset(),
    ) -> RoleConflict | None:
        """`departed_names` are readers that will have left the source before the cutover."""
        if required.boundary is None:
            return None
        equal_passwords = {OWNER_ROLE} | {  # `PasswordMonitor` compares that role's password.
            role.name
            for role in required.roles
            if (node := graph.nodes.get(role.name))
            and self._is_one_password(role.name, role.verifier, node.verifier)
        }
        readers = {k: reader for k, reader in required.readers.items() if k not in departed_names}
        equal_passwords.update(
            name
            for name, reader in readers.items()
            if (node := graph.nodes.get(name))
            and self.is_stored_password(name, node.verifier)
            and reader.has_password(name, self._get_passwords()[name])
        )
        return graph.find_gain(required.boundary, readers, equal_passwords)

    async def check_boundary(self, required: DatabaseRoles) -> None:
        """Refuse a login of this server that has more access to the tenant than on its source."""
        graph = await read_role_graph(self._server, required.boundary)
        refuse_conflict(self._find_gain(graph, required))

    async def run_role_change(
        self, copy: CopyId, lock: asyncio.Lock, change_roles: Callable[[], Awaitable[None]]
    ) -> None:
        """Call `change_roles`, which calls `check_import`, with the `lock` of all role changes.

        Waits for inspections without `lock`. Raises `MoveWaitingError` after `MAX_WAIT_SECONDS`.
        """
        residents = self._resident_checks.setdefault(copy, self._create_resident_check())
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + MAX_WAIT_SECONDS
        while True:
            await residents.wait_for_inspections(deadline - get_time())
            try:
                async with asyncio.timeout_at(deadline):
                    await lock.acquire()
            except TimeoutError:
                raise MoveWaitingError("the target is changing other tenants' roles") from None
            residents.start_attempt()
            try:
                with contextlib.suppress(InspectionsPendingError):
                    return await change_roles()
            finally:
                lock.release()
                if not residents.is_waiting:
                    self.discard_inspections(copy)

    def discard_inspections(self, copy: CopyId) -> None:
        """Make the next role change of `copy` see each grant that precedes it."""
        self._resident_checks.pop(copy, None)

    async def check_import(self, copy: CopyId, changes: RoleChanges) -> None:
        """Call this within `run_role_change`, before `changes` are made for `copy`."""
        required, state = changes.required, self._ledger.state
        residents = self._resident_checks.setdefault(copy, self._create_resident_check())
        if required.boundary:
            self._imports.pop(copy, None)
        for other in [other for other in self._imports if not _is_running_import(state, other)]:
            del self._imports[other]
        if not changes.is_empty:
            others = {other: roles for other, roles in self._imports.items() if other != copy}
            graph = await read_role_graph(self._server)
            predicted = changes.apply_to_graph(graph)
            refuse_conflict(self._find_gain(predicted, required))
            await _check_residents(residents, graph, predicted, changes)
            if changes.list_affected_logins(predicted):
                self._wait_for_imports(copy, others, graph, predicted)
        if required.boundary:
            self._imports[copy] = required

    def _wait_for_imports(
        self,
        copy: CopyId,
        others: Mapping[CopyId, DatabaseRoles],
        graph: RoleGraph,
        predicted: RoleGraph,
    ) -> None:
        """An import can become active without another check, even if an earlier agent had it.

        A staged import cannot, because it receives its roles again when it resumes.
        """
        for other, entry in self._ledger.state.copies.items():
            if roles := others.get(other):
                is_exposed = self._find_gain(predicted, roles) and not self._find_gain(graph, roles)
            else:
                is_exposed = (
                    entry.role is CopyRole.PREPARED and not entry.is_staged and other != copy
                )
            if is_exposed:
                raise MoveWaitingError(
                    f"its logins could gain access to tenant {other.tenant}, which is arriving too"
                )

    async def check_arrivals(self, plans: list[RoleChanges]) -> list[RefusedError | None]:
        """Return the refusal of each move of one source, in whichever order they will run."""
        residents = self._create_resident_check(is_dry_run=True)
        graph = final_graph = await read_role_graph(self._server)
        for changes in plans:
            final_graph = changes.apply_to_graph(final_graph)
        arriving_names = frozenset[str]().union(*(changes.defined_names for changes in plans))
        errors: list[RefusedError | None] = []
        for changes in plans:
            departed_names = arriving_names - {role.name for role in changes.required.roles}
            try:
                refuse_conflict(self._find_gain(final_graph, changes.required, departed_names))
                if not changes.is_empty:
                    predicted = changes.apply_to_graph(graph)
                    await _check_residents(residents, graph, predicted, changes)
                errors.append(None)
            except SqlError:
                raise
            except RefusedError as error:
                errors.append(error)
        return errors


def _is_running_import(state: LedgerState, copy: CopyId) -> bool:
    return state.get_role(copy) in IMPORT_ROLES and not state.copies[copy].is_staged


async def _check_residents(
    residents: ResidentCheck, graph: RoleGraph, predicted: RoleGraph, changes: RoleChanges
) -> None:
    """Only a resident itself can accept access through PUBLIC."""
    boundary = changes.required.boundary
    await residents.refuse_gains(
        changes.remove_logins(graph),
        predicted,
        changes.list_affected_logins(predicted),
        boundary.accepted_roles - {PUBLIC} if boundary else (),
    )
