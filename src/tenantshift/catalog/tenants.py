"""The transaction functions that finish the creation or deletion of tenants."""

from collections.abc import Mapping

from msgspec.structs import replace

from tenantshift.catalog.keys import CREATIONS, DELETIONS, PLACEMENTS, UNWITNESSED_DELETIONS
from tenantshift.catalog.placements import build_tombstone, read_placement, write_placement
from tenantshift.catalog.records import CreationRecord, DeletionRecord, UnwitnessedDeletion
from tenantshift.catalog.rollbacks import request_repair
from tenantshift.catalog.servers import get_server_keys, release_reservations
from tenantshift.catalog.tables import AnyKey
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.types import DeletionEvidence, UsageReport

MAX_TENANTS_PER_CREATION = 40  # each writes a placement and an index entry, of up to 9 kB each


def get_creation_keys(creation: CreationRecord) -> list[AnyKey]:
    placements = (PLACEMENTS[spec.copy.tenant] for spec in creation.specs)
    return [CREATIONS[creation.id], *get_server_keys(creation.server), *placements]


def finish_creation(
    transaction: RecordTransaction,
    creation: CreationRecord,
    refusals: Mapping[str, tuple[str, str]],
    report: UsageReport | None,
) -> None:
    """Record the outcome of one step. Refused copies stay reserved until they are deleted.

    Two orchestrators may get different answers for one copy. The first commit decides.
    """
    key = CREATIONS[creation.id]
    if transaction.get(key) != creation:
        return
    if not creation.is_compensating:
        _publish_routes(transaction, creation, refusals)
    finished = [spec.copy for spec in creation.specs if spec.copy.tenant not in refusals]
    release_reservations(transaction, creation.server, finished, report)
    if refused := tuple(spec for spec in creation.specs if spec.copy.tenant in refusals):
        transaction.put(key, replace(creation, specs=refused, is_compensating=True))
    else:
        transaction.delete(key)


def _publish_routes(
    transaction: RecordTransaction,
    creation: CreationRecord,
    refusals: Mapping[str, tuple[str, str]],
) -> None:
    for spec in creation.specs:
        tenant, epoch = spec.copy.tenant, spec.copy.epoch
        placement = read_placement(transaction, tenant)
        if error := refusals.get(tenant):
            placement = replace(build_tombstone(placement), creation_error=error)
        else:
            placement = replace(placement, server=creation.server, epoch=epoch, workflow_id=None)
        write_placement(transaction, tenant, placement)


def get_deletion_keys(deletion: DeletionRecord) -> list[AnyKey]:
    placement = PLACEMENTS[deletion.copy.tenant]
    return [DELETIONS[deletion.id], *get_server_keys(deletion.server), placement]


def finish_deletion(
    transaction: RecordTransaction,
    deletion: DeletionRecord,
    report: UsageReport | None,
    evidence: DeletionEvidence | None = None,
    needs_witness: bool = False,
) -> None:
    if transaction.get(DELETIONS[deletion.id]) is None:
        return
    tenant = deletion.copy.tenant
    tombstone = build_tombstone(read_placement(transaction, tenant))
    tombstone = replace(tombstone, is_released=deletion.keep_data, deletion=evidence)
    write_placement(transaction, tenant, tombstone)
    if evidence and needs_witness:
        record = UnwitnessedDeletion(tenant=tenant, deletion=evidence)
        transaction.put(UNWITNESSED_DELETIONS[str(deletion.copy)], record)
    release_reservations(transaction, deletion.server, [], report)
    transaction.delete(DELETIONS[deletion.id])


def abandon_deletion(transaction: RecordTransaction, deletion: DeletionRecord) -> None:
    """Keep the tenant, and let the repair of its server report the copy."""
    if transaction.get(DELETIONS[deletion.id]) is None:
        return
    placement = read_placement(transaction, deletion.copy.tenant)
    write_placement(transaction, deletion.copy.tenant, replace(placement, workflow_id=None))
    release_reservations(transaction, deletion.server, [], None)
    request_repair(transaction, deletion.server)
    transaction.delete(DELETIONS[deletion.id])
