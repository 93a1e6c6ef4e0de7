"""Exports and restores what the servers' inventories cannot tell a recovery.

That is cordons, pins, selectors, the epochs of deleted tenants, and which servers and tenants
should exist. A backup need not be consistent or recent: a restore only adds to the catalog, and
starts a recovery whenever it adds a server or a route.
"""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import asdict, replace

from tenantshift.catalog.keys import PLACEMENTS, REGION, REMOVED_SERVERS, SERVERS
from tenantshift.catalog.pins import find_pin_expiry, write_pin_expiry
from tenantshift.catalog.placements import (
    MAX_PLACEMENTS_PER_TRANSACTION,
    read_placement,
    write_indexed_placement,
)
from tenantshift.catalog.records import Placement, ServerRecord
from tenantshift.catalog.server_lifecycle import build_server_record, get_lifecycle_keys
from tenantshift.catalog.server_states import change_server_state
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.consistency.detection import begin_recovery, restore_server_record
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.windows import REGION_WINDOWS, RegionWindows, list_region_windows
from tenantshift.protocol.admin import MAX_BATCH_SIZE, ServerSpec
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.recovery import BackupPage, ServerBackup, TenantBackup
from tenantshift.protocol.types import DeletionEvidence, ServerState

RECOVERY_REASON = "a backup was restored"


async def read_backup_page(core: OrchestratorCore, after_tenant: str | None) -> BackupPage:
    servers = {} if after_tenant else await core.catalog.read_table(SERVERS)
    page = await core.catalog.read_page(PLACEMENTS, after_name=after_tenant, limit=MAX_BATCH_SIZE)
    await core.catalog.synchronize_mirror()
    core.fleet.check_catalog_complete()  # An incomplete backup could replace a complete one.
    return BackupPage(
        region=core.settings.region,
        windows=() if after_tenant else list_region_windows(core),
        servers=[_export_server(server) for server in servers.values() if not server.is_lost],
        tenants=[_export_tenant(core, name, placement) for name, placement in page.items()],
        next_cursor=next(reversed(page)) if len(page) == MAX_BATCH_SIZE else None,
    )


async def restore_backup_page(core: OrchestratorCore, page: BackupPage) -> None:
    if page.region != core.settings.region:
        raise InvalidRequestError(
            f"the backup is of region {page.region}, not {core.settings.region}"
        )
    identity, transact = core.generate_id("catalog"), core.catalog.transact
    if page.windows:
        await transact([REGION_WINDOWS], partial(_restore_windows, windows=page.windows))
    await gather_all(
        transact(
            get_lifecycle_keys(server.spec.name),
            partial(_restore_server, backup=server, new_identity=identity),
        )
        for server in page.servers
    )
    await gather_all(
        transact(
            [REGION, *(PLACEMENTS[tenant.name] for tenant in batch)],
            partial(_restore_tenants, backups=batch, new_identity=identity),
        )
        for batch in split_batches(page.tenants, MAX_PLACEMENTS_PER_TRANSACTION)
    )


def _export_server(server: ServerRecord) -> ServerBackup:
    spec = ServerSpec(
        name=server.name,
        driver=server.driver,
        labels=server.labels,
        replica_count=len(server.members),
        **asdict(server.limits),
    )
    cordoned = server.state is not ServerState.ACTIVE
    return ServerBackup(
        spec=spec, incarnation=server.incarnation, version=server.version, cordoned=cordoned
    )


def _export_tenant(core: OrchestratorCore, name: str, placement: Placement) -> TenantBackup:
    return TenantBackup(
        name=name,
        server=placement.server,
        epoch=placement.epoch,
        last_epoch=placement.last_epoch,
        pinned=placement.pinned,
        selector=placement.selector,
        pin_expires_at=find_pin_expiry(core.catalog.mirror, name, placement),
        deleted_tenant_id=placement.deletion.tenant_id if placement.deletion else None,
    )


def _restore_windows(transaction: RecordTransaction, windows: tuple[str, ...]) -> None:
    if transaction.get(REGION_WINDOWS) is None:  # Cleared windows leave an empty record.
        transaction.put(REGION_WINDOWS, RegionWindows(windows=windows))


def _restore_server(
    transaction: RecordTransaction, backup: ServerBackup, new_identity: str
) -> None:
    name = backup.spec.name
    server = transaction.get(SERVERS[name])
    if server is None and transaction.get(REMOVED_SERVERS[name]) is None:
        server = build_server_record(backup.spec)
        server = replace(server, incarnation=backup.incarnation, version=backup.version)
        restore_server_record(transaction, server)
        begin_recovery(transaction, RECOVERY_REASON, new_identity)
    if server is None:
        return
    may_lack_cordon = (server.state, server.incarnation) == (ServerState.ACTIVE, backup.incarnation)
    if backup.cordoned and may_lack_cordon and not server.was_uncordoned:
        server = change_server_state(server, ServerState.CORDONED, RECOVERY_REASON)
    transaction.put(SERVERS[name], replace(server, backup_incarnation=backup.incarnation))


def _restore_tenants(
    transaction: RecordTransaction, backups: Sequence[TenantBackup], new_identity: str
) -> None:
    for backup in backups:
        current = read_placement(transaction, backup.name)
        restored = replace(current, last_epoch=max(current.last_epoch, backup.last_epoch))
        if backup.server and current.epoch == 0:  # This catalog has never routed the tenant.
            restored = replace(
                restored,
                server=backup.server,
                epoch=backup.epoch,
                recovered_epoch=backup.epoch,
                is_from_backup=True,
            )
            begin_recovery(transaction, RECOVERY_REASON, new_identity)
        if backup.deleted_tenant_id is not None and not (restored.server or restored.deletion):
            deletion = DeletionEvidence("", 0, backup.epoch, backup.deleted_tenant_id)
            restored = replace(restored, deletion=deletion)
        if restored.server and not (current.pinned or current.selector or current.has_pin_decision):
            restored = replace(restored, pinned=backup.pinned, selector=backup.selector)
            if expires_at := backup.pin_expires_at:
                write_pin_expiry(transaction, backup.name, restored, expires_at.timestamp())
        if restored != current:
            write_indexed_placement(transaction, backup.name, restored)
