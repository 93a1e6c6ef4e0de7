"""Commands about a whole server: limits, sealing, conversion, usage and inventory."""

from collections.abc import Awaitable, Callable

from tenantshift.handoff import records
from tenantshift.handoff.copies import CopyLifecycle
from tenantshift.handoff.primary import Primary
from tenantshift.protocol.commands import (
    AdoptCatalog,
    CatalogFence,
    FenceCatalogBoot,
    GetCatalogVersion,
    GetInventory,
    GetUsageReport,
    ListDeletions,
    ListTenantUsage,
    ListUnmanagedData,
    MergeRoster,
    PruneFloors,
    RunConversion,
    ServerInventory,
    SetLimits,
    SetSealed,
    SetSuspended,
    WitnessChange,
    describe_unmanaged_data,
)
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.roster import list_roster_changes
from tenantshift.protocol.types import (
    CatalogVersion,
    CopyId,
    CopyRole,
    DeletionEvidence,
    TenantUsage,
    UsageReport,
)

RunHook = Callable[[str, str, int], Awaitable[None]]
"""Takes the hook's name, the server and its incarnation. Raises `RefusedError` on failure."""


class Administration:
    def __init__(self, primary: Primary, copies: CopyLifecycle, run_hook: RunHook) -> None:
        self._copies = copies
        self._primary = primary
        self._driver = primary.driver
        self._run_hook = run_hook

    async def set_limits(self, command: SetLimits) -> UsageReport:
        catalog, is_first = command.catalog, self._primary.state.limits is None
        initialization_id = f"{catalog.identity}/{catalog.revision}" if is_first else ""
        record = records.LimitsSet(
            command.limits, catalog.revision, initialization_id, catalog=catalog
        )
        if record.revision >= self._primary.state.limits_revision:
            with self._driver.ledger.hold_limits(self._driver.get_usage(), command.limits):
                await self._primary.commit(record)
        return self._primary.build_report()

    async def set_sealed(self, command: SetSealed) -> UsageReport:
        if command.sealed and not self._primary.state.conversion_started:
            await self._refuse_unmanaged_databases(command.server)
        elif command.sealed and not self._primary.state.is_ready_for_hook():
            return self._primary.build_report()  # It is sealed, and `_convert_server` deletes.
        await self._primary.commit(
            records.SealSet(command.sealed, command.catalog.revision, catalog=command.catalog)
        )
        self._copies.resume_deletions()
        return self._primary.build_report()

    async def prune_floors(self, command: PruneFloors) -> None:
        await self._primary.commit(
            records.FloorsPruned(command.floors, command.catalog.revision, catalog=command.catalog)
        )

    async def witness_change(self, command: WitnessChange) -> None:
        catalog = command.catalog
        for tenant, deletion in command.deletions:
            record = records.TenantDeleted(
                CopyId(tenant, deletion.epoch),
                remote_server=(deletion.server, deletion.incarnation),
                tenant_id=deletion.tenant_id,
                catalog=catalog,
            )
            await self._primary.commit(record)
        if not command.deletions:  # Repeating the fence changes only the stored revision.
            boot_id = catalog.boot_id
            await self._primary.commit(
                records.CatalogBootFenced(catalog.identity, boot_id, boot_id, catalog=catalog)
            )

    async def list_deletions(
        self, request: ListDeletions
    ) -> dict[str, tuple[DeletionEvidence, ...]]:
        if self._primary.state.conversion_started:
            return {}
        await self._driver.confirm_primary()
        return dict(self._primary.state.deletions)

    async def merge_roster(self, request: MergeRoster) -> None:
        state = self._primary.state
        changes = list_roster_changes(state.roster, request.roster)
        if changes or (request.server_id and not state.server_id):
            await self._primary.commit(records.RosterMerged(changes, request.server_id))

    async def set_suspended(self, command: SetSuspended) -> None:
        self._primary.set_suspension(command.reason, command.catalog.revision)

    async def list_unmanaged_data(self, request: ListUnmanagedData) -> list[str]:
        return await self._driver.list_unmanaged_databases()

    async def _refuse_unmanaged_databases(self, server: str) -> None:
        if names := await self._driver.list_unmanaged_databases():
            raise RefusedError(f"{describe_unmanaged_data(server, names)}. Adopt or remove them")

    async def run_conversion(self, command: RunConversion) -> bool:
        primary = self._primary
        if not primary.state.conversion_started:
            await self._refuse_unmanaged_databases(command.server)
        # After a catalog loss, a later rebuild of this incarnation can have another hook.
        is_restart = primary.state.conversion_finished and not primary.state.is_converted_by(
            command.hook
        )
        await primary.commit(
            records.ConversionStarted(command.catalog.revision, is_restart, catalog=command.catalog)
        )
        if not primary.state.conversion_finished:
            primary.jobs.start("convert", lambda: self._convert_server(command))
            await primary.jobs.wait(command.wait_seconds, "convert")
        return primary.state.is_converted_by(command.hook)

    async def _convert_server(self, command: RunConversion) -> None:
        if self._primary.state.copies and not command.erases_copies:
            await self._primary.commit(records.DeferralsEnded())
            self._copies.resume_deletions()
        while not self._primary.state.is_ready_for_hook():
            entries = self._primary.state.copies.values()
            copy = next(entry.copy for entry in entries if not entry.is_deferred)
            await self._copies.wait_for_deletion(copy, command.wait_seconds)
        if command.hook is not None:
            await self._refuse_unmanaged_databases(command.server)
            await self._run_hook(command.hook, command.server, command.incarnation)
        await self._primary.commit(records.ConversionFinished(command.hook or ""))

    async def get_usage_report(self, request: GetUsageReport) -> UsageReport:
        return self._primary.build_report()

    async def list_tenant_usage(self, request: ListTenantUsage) -> list[TenantUsage]:
        state = self._primary.state
        return [
            self._driver.get_tenant_usage(copy)
            for copy in (state.copies if request.copies is None else request.copies)
            if state.get_role(copy) is CopyRole.ACTIVE
        ]

    async def get_catalog_version(self, request: GetCatalogVersion) -> CatalogVersion | None:
        await self._driver.confirm_primary()
        return self._primary.state.catalog

    async def fence_catalog_boot(self, request: FenceCatalogBoot) -> CatalogFence:
        await self._primary.commit(
            records.CatalogBootFenced(request.identity, request.previous_boot_id, request.boot_id)
        )
        state = self._primary.state
        return CatalogFence(state.catalog_boot_id, state.catalog, state.server_id)

    async def adopt_catalog(self, request: AdoptCatalog) -> ServerInventory:
        await self._primary.commit(
            records.CatalogAdopted(request.previous_identity, request.catalog)
        )
        self._copies.resume_deletions()
        return await self._build_inventory(scan_disks=False)

    async def get_inventory(self, request: GetInventory) -> ServerInventory:
        await self._driver.confirm_primary()
        return await self._build_inventory(request.scan_disks)

    async def _build_inventory(self, scan_disks: bool) -> ServerInventory:
        disks = await self._driver.scan_disks() if scan_disks else []
        state = self._primary.state
        return ServerInventory(
            catalog=state.catalog,
            limits=state.limits,
            report=self._primary.build_report(),
            copies=list(state.copies.values()),
            exports=[export.move for export in state.exports.values()],
            staged_exports=[export.move for export in state.staged_exports.values()],
            epoch_floors=dict(state.epoch_floors),
            sealed=state.sealed,
            conversion_started=state.conversion_started,
            disks=disks,
            pruned_epoch=state.pruned_epoch,
            deleted_epochs=dict(state.deleted_epochs),
            deletions=dict(state.deletions),
            roster=state.roster,
            server_id=state.server_id,
        )
