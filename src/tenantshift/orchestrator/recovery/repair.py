"""The workflow that compares a server's copies with the catalog after its disk may have been old.

It stays open until they agree. Tenants whose copies agree keep serving and moving meanwhile.
"""

import asyncio
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.keys import PLACEMENTS, SERVERS, TENANT_INDEX
from tenantshift.catalog.records import Placement, ServerRecord
from tenantshift.catalog.servers import get_server_keys, read_server, write_server
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.tasks import gather_all, map_concurrently
from tenantshift.orchestrator.consistency.audit import get_open_workflows
from tenantshift.orchestrator.consistency.live_copy import fetch_copy_status, fetch_placement
from tenantshift.orchestrator.consistency.tenant_repair import get_current_header, repair_copy
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.engine import Workflow
from tenantshift.orchestrator.recovery.lost_adoptions import find_lost_adoptions, repeat_adoption
from tenantshift.orchestrator.workflows.moves import cancel_move
from tenantshift.protocol.commands import (
    AbortExport,
    CopyEntry,
    GetInventory,
    PruneFloors,
    ServerInventory,
    SetSuspended,
    StageImport,
    is_final_refusal,
)
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId, CopyRole, ServerState

MAX_CONCURRENT_REPAIRS = 8
MAX_LISTED_PROBLEMS = 50  # bounds the server's record; `audit` lists all
PASS_INTERVAL_SECONDS = 2.0


class RepairWorkflow(Workflow[ServerRecord]):
    kind = "repair"
    table = SERVERS
    reports_failures = True

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core

    def get_servers(self, record: ServerRecord) -> Sequence[str]:
        return (record.name,)

    def is_open(self, record: ServerRecord) -> bool:
        return record.repair_requested_at is not None and not record.is_lost

    def is_interrupted(self, previous: ServerRecord, current: ServerRecord) -> bool:
        return previous.has_diverged != current.has_diverged

    async def list_problems(self) -> list[Problem]:
        return [p for server in self._core.fleet.servers.values() for p in server.tenant_problems]

    async def run_step(self, record: ServerRecord) -> None:
        core = self._core
        reason = record.quarantine_reason if record.has_diverged else None
        await core.commands.send(SetSuspended(reason, **core.commands.get_state_header(record)))
        if not record.quarantine_reason:
            # An old disk lacks the epoch floors that refuse delayed commands of ended workflows.
            header = core.commands.get_header(record.name, record.incarnation)
            await core.commands.send(PruneFloors({}, **header))
        inventory = await core.commands.send(GetInventory(**get_recipient(record)))
        repair_pass = _RepairPass(core, record)
        await repair_pass.run(inventory)
        finish = partial(repair_pass.record_outcome, inventory=inventory)
        is_open = await core.catalog.transact(get_server_keys(record.name), finish)
        if is_open and not repair_pass.has_progress:
            await asyncio.sleep(PASS_INTERVAL_SECONDS)


class _RepairPass:
    def __init__(self, core: OrchestratorCore, server: ServerRecord) -> None:
        self._core = core
        self._server = server
        self._name = server.name
        self._problems: list[Problem] = []
        self._has_mismatch = False
        self.has_progress = False

    async def run(self, inventory: ServerInventory) -> None:
        catalog = self._core.catalog
        index = await catalog.read_table(TENANT_INDEX, f"{self._name}/")
        placed = {CopyId(tenant, entry.epoch) for tenant, entry in index.items()}
        entries = {entry.copy: entry for entry in inventory.copies if not entry.is_deferred}
        active = {copy for copy, entry in entries.items() if entry.role is CopyRole.ACTIVE}
        copies = sorted((placed | entries.keys()) - (placed & active))
        placements = await catalog.read_records(PLACEMENTS, [copy.tenant for copy in copies])
        await catalog.synchronize_mirror()
        workflows = get_open_workflows(self._core, self._name).values()
        busy = {copy for workflow_copies in workflows for copy in workflow_copies}
        staged = self._core.fleet.staged_moves.get_by_target(self._name).values()
        self._has_mismatch = bool(set(copies).difference(move.target_copy for move in staged))
        await self._repair_staged_moves(inventory, placed - active)
        busy |= await self._repeat_adoptions(inventory, busy)

        async def repair_reporting_errors(copy: CopyId) -> None:
            try:
                await self._repair(copy, entries.get(copy), placements.get(copy.tenant))
            except TenantshiftError as error:
                message = f"copy {copy} on server {self._name} is not repaired yet: {error}"
                self._add_problem("repair_waiting", copy, message, "resolve that cause")

        idle = [copy for copy in copies if copy not in busy]
        await map_concurrently(repair_reporting_errors, idle, MAX_CONCURRENT_REPAIRS)

    async def _repair_staged_moves(
        self, inventory: ServerInventory, missing_copies: set[CopyId]
    ) -> None:
        """Repeat the ends of runs and moves that the disk has lost, and free missing tenants.

        A missing import needs no repair, because the next run copies the tenant again.
        """
        core, name = self._core, self._name
        moves = core.fleet.staged_moves.get_by_source(name).values()
        reason = f"server {name} lacks the tenant's copy, because its disk is old"
        await gather_all(
            [cancel_move(core, m, reason) for m in moves if m.source_copy in missing_copies]
        )
        for spec in inventory.staged_exports:
            if spec.move_id not in core.fleet.open_moves:
                header = get_current_header(core, name)
                await core.commands.send(AbortExport(spec, "the move had ended", 0, **header))
        open_imports = {entry.copy for entry in inventory.copies if entry.holds_inbound_slot}
        for move in [*core.fleet.staged_moves.get_by_target(name).values()]:
            if move.target_copy in open_imports:
                header = get_current_header(core, name)
                await core.commands.send(StageImport(move.target_copy, move.run_number, **header))

    async def _repeat_adoptions(self, inventory: ServerInventory, busy: set[CopyId]) -> set[CopyId]:
        """Return the copies that the rest of this pass must skip."""
        creating = {entry.copy for entry in inventory.copies if entry.role is CopyRole.CREATING}
        try:
            header = get_current_header(self._core, self._name)
            adoptions, errors = await find_lost_adoptions(self._core, self._server, inventory)
        except TenantshiftError:  # The ledger's other copies must be fenced regardless.
            self._has_mismatch = True
            return creating
        self._has_mismatch |= bool(adoptions or errors)
        for live_copy, cause in errors.items():
            message = (
                f"an unmanaged database on server {self._name} may be an old copy of tenant "
                f"{live_copy.tenant}, whose server cannot be asked: {cause}"
            )
            self._add_problem("repair_waiting", live_copy, message, "resolve that cause")
        skipped = set(adoptions)

        async def repeat_reporting_errors(copy: CopyId) -> None:
            try:
                await repeat_adoption(self._core, self._name, copy, adoptions[copy], header)
                self.has_progress = True
            except TenantshiftError as error:
                database, placement = adoptions[copy]
                next_step = "resolve that cause"
                if is_final_refusal(error):
                    skipped.discard(copy)
                    next_step = (
                        "it is superseded: save what you need, then drop or rename it"
                        if placement.epoch > copy.epoch
                        else f"run `tenantshift tenant delete {copy.tenant}`, then `tenant adopt`"
                    )
                message = (
                    f'server {self._name} has the database "{database or copy.tenant}" of tenant '
                    f"{copy.tenant} from before its adoption, and cannot take it over: {error}"
                )
                self._add_problem("repair_waiting", copy, message, next_step)

        idle = [copy for copy in skipped - busy if not adoptions[copy].placement.workflow_id]
        await map_concurrently(repeat_reporting_errors, sorted(idle), MAX_CONCURRENT_REPAIRS)
        unknown = {copy.tenant for copy in errors}
        return skipped | {copy for copy in creating if copy.tenant in unknown}

    async def _repair(
        self, copy: CopyId, entry: CopyEntry | None, placement: Placement | None
    ) -> None:
        """Act only on a role that was read between two reads of the same, idle placement."""
        core, placement = self._core, placement or Placement()
        role = (await fetch_copy_status(core, self._name, copy)).role
        if placement.workflow_id or placement != await fetch_placement(core, copy.tenant):
            return
        is_routed = (placement.server, placement.epoch) == (self._name, copy.epoch)
        if role is not (entry.role if entry else None) or (is_routed and role is CopyRole.ACTIVE):
            return
        if entry and role is not CopyRole.DELETING:
            if await repair_copy(core, self._name, entry, placement):
                self.has_progress = True
            elif not is_routed:
                self._report_kept_copy(entry, placement)
            else:
                self._report_missing_copy(copy, role)
        elif is_routed:
            self._report_missing_copy(copy, role)

    def _report_missing_copy(self, copy: CopyId, role: CopyRole | None) -> None:
        self._add_problem(
            "missing_copy",
            copy,
            f"tenant {copy.tenant} is down: its copy {copy} on server {self._name} is "
            f"{role or 'absent'}, because the server's disk is old",
            "restore a later backup, or run `tenantshift server revive-copy` for a copy that "
            f"`tenantshift audit` lists, or `tenantshift tenant delete {copy.tenant}`",
        )

    def _report_kept_copy(self, entry: CopyEntry, placement: Placement) -> None:
        arguments = f"{self._name} {entry.copy}"
        next_step = f"save what you need, then run `tenantshift server delete-copy {arguments}`"
        if placement.server is None:
            next_step = (
                f"unless tenant {entry.copy.tenant} was deleted or released, run "
                f"`tenantshift server revive-copy {arguments}`; otherwise {next_step}"
            )
        self._add_problem(
            "kept_copy",
            entry.copy,
            f"server {self._name} keeps the {entry.role} copy {entry.copy}, which serves nobody "
            "but may have data that no other copy has",
            next_step,
        )

    def _add_problem(self, kind: str, copy: CopyId, message: str, next_step: str) -> None:
        self._problems.append(
            Problem(
                kind=kind,
                message=message,
                next_step=next_step,
                server=self._name,
                subject=copy.tenant,
                is_critical=kind == "missing_copy",
            )
        )

    def record_outcome(self, transaction: RecordTransaction, inventory: ServerInventory) -> bool:
        """Store the pass's problems, and return whether another pass must follow."""
        server, capacity = read_server(transaction, self._name)
        started = self._server
        if (server.version, server.repair_requested_at, server.configuration) != (
            started.version,
            started.repair_requested_at,
            started.configuration,
        ):
            self.has_progress = True
            return True
        problems = sorted(self._problems, key=lambda p: (not p.is_critical, p.message))
        updated = replace(server, tenant_problems=tuple(problems[:MAX_LISTED_PROBLEMS]))
        if set(server.accepted_workflow_ids or ()).isdisjoint(capacity.workflow_ids):
            updated = replace(updated, accepted_workflow_ids=None)
        is_open = self._has_mismatch or updated.accepted_workflow_ids is not None
        if not is_open:
            updated = replace(updated, repair_requested_at=None)
        if (resealed := _request_lost_seal_change(updated, inventory)) != updated:
            write_server(transaction, resealed)
        elif updated != server:
            transaction.put(SERVERS[self._name], updated)
        return is_open


def _request_lost_seal_change(server: ServerRecord, inventory: ServerInventory) -> ServerRecord:
    """Repeat a seal or unseal that the disk has lost. A refused seal ends the state `drained`."""
    if server.state is ServerState.DRAINED and not inventory.sealed:
        return replace(server, needs_seal=True)
    awaits_unseal = inventory.sealed or any(entry.is_deferred for entry in inventory.copies)
    if server.state in (ServerState.ACTIVE, ServerState.CORDONED) and awaits_unseal:
        return replace(server, needs_unseal=True)
    return server
