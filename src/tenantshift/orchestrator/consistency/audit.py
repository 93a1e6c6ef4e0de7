"""Compares the catalog with each server's local ledger, and that ledger with its members' disks."""

import asyncio
from collections.abc import Iterator, Mapping

from tenantshift.catalog.keys import CREATIONS, DELETIONS, PLACEMENTS, TENANT_INDEX
from tenantshift.catalog.placements import build_index_entry
from tenantshift.catalog.records import Placement, ServerRecord, TenantEntry
from tenantshift.catalog.servers import check_not_recovering
from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.admin import AuditMismatch, AuditView
from tenantshift.protocol.commands import DiskScan, GetInventory, ServerInventory
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.types import CopyId, CopyRole, Footprint, ServerState

MAX_CONCURRENT_SERVERS = 32
SCAN_TIMEOUT_SECONDS = 20.0
SCANNED_FILES_PER_SECOND = 20_000  # a lower bound, which extends the timeout of a large server
PASS_COUNT = 3
PASS_INTERVAL_SECONDS = 0.5

_ERASING_STATES = (ServerState.DRAINING, ServerState.DRAINED, ServerState.REBUILDING)


async def run_audit(core: OrchestratorCore) -> AuditView:
    await core.catalog.synchronize_mirror()
    check_not_recovering(core.fleet.region)
    audits = [_ServerAudit(core, name) for name in sorted(core.fleet.servers)]
    results = await map_concurrently(_ServerAudit.run, audits, MAX_CONCURRENT_SERVERS)
    return AuditView(
        region=core.settings.region,
        server_count=len(audits),
        tenant_count=sum(audit.tenant_count for audit in audits),
        mismatches=[mismatch for mismatches in results for mismatch in mismatches],
    )


def get_open_workflows(core: OrchestratorCore, server: str) -> dict[str, list[CopyId]]:
    """Return the copies on `server` that each open workflow is changing, or has staged."""
    mirror, staged = core.catalog.mirror, core.fleet.staged_moves
    workflows: dict[str, list[CopyId]] = {move_id: [] for move_id in staged.get_by_source(server)}
    workflows |= {move.id: [move.target_copy] for move in staged.get_by_target(server).values()}
    for move in core.fleet.running_moves.values():
        if server in (move.source, move.target):
            is_source = move.source == server
            workflows[move.id] = [move.source_copy if is_source else move.target_copy]
    for creation in mirror.get_records(CREATIONS).values():
        if creation.server == server:
            workflows[creation.id] = [spec.copy for spec in creation.specs]
    for deletion in mirror.get_records(DELETIONS).values():
        if deletion.server == server:
            workflows[deletion.id] = [deletion.copy]
    return workflows


class _ServerAudit:
    def __init__(self, core: OrchestratorCore, name: str) -> None:
        self._core = core
        self._name = name
        self.tenant_count = 0

    async def run(self) -> list[AuditMismatch]:
        """Return the mismatches of every pass. One pass is not atomic, and moves keep running."""
        mismatches = await self._run_pass()
        for _ in range(PASS_COUNT - 1):
            if mismatches:
                await asyncio.sleep(PASS_INTERVAL_SECONDS)
                mismatches = _select_persistent(mismatches, await self._run_pass())
        return mismatches

    async def _run_pass(self) -> list[AuditMismatch]:
        catalog, fleet = self._core.catalog, self._core.fleet
        if (server := fleet.servers.get(self._name)) is None:
            return []
        try:
            inventory = await self._fetch_inventory(server)
        except TenantshiftError as error:
            return [self._build_mismatch("unreachable", str(error))]
        entries = await catalog.read_table(TENANT_INDEX, f"{self._name}/")
        placements = await catalog.read_records(PLACEMENTS, list(entries))
        await catalog.synchronize_mirror()
        self.tenant_count = len(entries)
        workflows = get_open_workflows(self._core, self._name)
        busy = {copy for copies in workflows.values() for copy in copies}
        if server.state in _ERASING_STATES:
            busy.update(entry.copy for entry in inventory.copies if entry.is_deferred)
        return [
            *self._check_placements(entries, placements, workflows),
            *self._check_capacity(len(entries), workflows),
            *self._check_copies(entries, inventory, busy),
            *self._check_staged_moves(server, inventory),
            *self._check_server(server, inventory, workflows),
            *(m for disk in inventory.disks for m in self._check_disk(disk, inventory, busy)),
        ]

    async def _fetch_inventory(self, server: ServerRecord) -> ServerInventory:
        file_count = self._core.fleet.get_capacity(self._name).usage.file_count
        timeout_seconds = SCAN_TIMEOUT_SECONDS + file_count / SCANNED_FILES_PER_SECOND
        request = GetInventory(scan_disks=True, **get_recipient(server))
        return await self._core.commands.send(request, timeout_seconds)

    def _check_placements(
        self,
        entries: Mapping[str, TenantEntry],
        placements: Mapping[str, Placement],
        workflows: Mapping[str, object],
    ) -> Iterator[AuditMismatch]:
        for tenant, entry in entries.items():
            placement = placements.get(tenant, Placement())
            if placement.server != self._name or build_index_entry(placement) != entry:
                message = f"the placement has server={placement.server}, epoch={placement.epoch}"
                yield self._build_mismatch("wrong_index_entry", message, tenant)
            elif placement.workflow_id and placement.workflow_id not in workflows:
                message = f"the placement is held by {placement.workflow_id}, which is not open"
                yield self._build_mismatch("leaked_workflow", message, tenant)

    def _check_capacity(
        self, placement_count: int, workflows: Mapping[str, object]
    ) -> Iterator[AuditMismatch]:
        capacity = self._core.fleet.get_capacity(self._name)
        if capacity.placement_count != placement_count and not workflows:
            message = f"the catalog counts {capacity.placement_count} of {placement_count} tenants"
            yield self._build_mismatch("wrong_tenant_count", message)
        for workflow_id in capacity.workflow_ids:
            if workflow_id not in workflows:
                yield self._build_mismatch("leaked_reservation", f"{workflow_id} is not open")

    def _check_copies(
        self, entries: Mapping[str, TenantEntry], inventory: ServerInventory, busy: set[CopyId]
    ) -> Iterator[AuditMismatch]:
        roles = {entry.copy: entry.role for entry in inventory.copies}
        placed = {CopyId(tenant, entry.epoch) for tenant, entry in entries.items()}
        for copy in sorted(placed - busy):
            if roles.get(copy) is not CopyRole.ACTIVE:
                message = f"the catalog routes to copy {copy}, which is {roles.get(copy, 'absent')}"
                yield self._build_mismatch("missing_copy", message, copy.tenant)
        for copy in sorted(roles.keys() - placed - busy):
            message = f"copy {copy} is {roles[copy]}, but has no placement or open workflow"
            yield self._build_mismatch("unexpected_copy", message, copy.tenant)

    def _check_staged_moves(
        self, server: ServerRecord, inventory: ServerInventory
    ) -> Iterator[AuditMismatch]:
        fleet = self._core.fleet
        idle_imports = fleet.staged_moves.get_by_target(self._name).values()
        staged_copies = {entry.copy for entry in inventory.copies if entry.is_staged}
        stored = [set(disk.copies) for disk in inventory.disks]
        for move in idle_imports:
            if not all(move.target_copy in copies for copies in (staged_copies, *stored)):
                message = f"{move.id} is staged, but the server lacks its copy {move.target_copy}"
                yield self._build_mismatch("missing_staged_copy", message, move.tenant)
        capacity, running = fleet.get_capacity(self._name), fleet.running_moves.values()
        imports = [
            move.footprint
            for move in (*idle_imports, *running)
            if move.is_target_staged and move.target == self._name
            if server.has_incarnation(move.target_incarnation)
        ]
        export_count = len(fleet.staged_moves.get_by_source(self._name))
        export_count += sum(m.is_source_staged and m.source == self._name for m in running)
        counted = (capacity.staged_import_count, capacity.staged, capacity.staged_export_count)
        expected = (len(imports), sum(imports, Footprint()), export_count)
        if counted != expected:
            message = f"the catalog's totals of staged moves are {counted}, expected {expected}"
            yield self._build_mismatch("wrong_staged_total", message)

    def _check_server(
        self, server: ServerRecord, inventory: ServerInventory, workflows: Mapping[str, object]
    ) -> Iterator[AuditMismatch]:
        if server.state is ServerState.DRAINED and not inventory.sealed:
            yield self._build_mismatch("not_sealed", "the state is drained, but there is no seal")
        for move in (*inventory.exports, *inventory.staged_exports):
            if move.move_id not in workflows:
                yield self._build_mismatch(
                    "leaked_export", f"{move.move_id} is not open", move.tenant
                )

    def _check_disk(
        self, disk: DiskScan, inventory: ServerInventory, busy: set[CopyId]
    ) -> Iterator[AuditMismatch]:
        recorded = {entry.copy for entry in inventory.copies}
        for copy in sorted(set(disk.copies) - recorded - busy):
            message = f"member {disk.member} stores copy {copy}, which its ledger does not have"
            yield self._build_mismatch("orphan_on_disk", message, copy.tenant)
        for copy in sorted(recorded - set(disk.copies) - busy):
            message = f"member {disk.member} does not store copy {copy}"
            yield self._build_mismatch("missing_on_disk", message, copy.tenant)
        if inventory.limits and disk.file_count > (budget := inventory.limits.file_budget):
            message = f"member {disk.member} has {disk.file_count} files; file_budget={budget}"
            yield self._build_mismatch("over_budget", message)
        for problem in disk.problems:
            yield self._build_mismatch("disk_problem", f"member {disk.member}: {problem}")

    def _build_mismatch(self, kind: str, message: str, tenant: str | None = None) -> AuditMismatch:
        return AuditMismatch(server=self._name, tenant=tenant, kind=kind, message=message)


def _select_persistent(
    earlier: list[AuditMismatch], later: list[AuditMismatch]
) -> list[AuditMismatch]:
    """A pass that did not reach the server disproves nothing."""
    if any(mismatch.kind == "unreachable" for mismatch in earlier + later):
        return later
    subjects = {(mismatch.kind, mismatch.tenant) for mismatch in earlier}
    return [mismatch for mismatch in later if (mismatch.kind, mismatch.tenant) in subjects]
