"""Transaction functions that keep a placement, the tenant index and capacities consistent."""

from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, PLACEMENTS, TENANT_INDEX
from tenantshift.catalog.records import Placement, TenantEntry
from tenantshift.catalog.servers import read_region
from tenantshift.catalog.tables import Key
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.errors import TenantNotFoundError

MAX_PLACEMENTS_PER_TRANSACTION = 40  # each writes up to three keys

_UNUSED_PLACEMENT = Placement()


def build_unknown_tenant_error(tenant: str) -> TenantNotFoundError:
    return TenantNotFoundError(
        f"tenant {tenant} does not exist; `tenantshift tenant list` lists the tenants"
    )


def get_index_key(server: str, tenant: str) -> Key[TenantEntry]:
    return TENANT_INDEX[f"{server}/{tenant}"]


def read_placement(transaction: RecordTransaction, tenant: str) -> Placement:
    return transaction.get(PLACEMENTS[tenant]) or _UNUSED_PLACEMENT


def compute_next_epoch(transaction: RecordTransaction, placement: Placement) -> int:
    """Return an epoch that the tenant has never had. `REGION` must be declared."""
    return max(placement.last_epoch, read_region(transaction).pruned_epoch) + 1


def write_placement(transaction: RecordTransaction, tenant: str, placement: Placement) -> None:
    """If the server changes, the capacities of the previous and the new one must be declared."""
    previous_server = read_placement(transaction, tenant).server
    write_indexed_placement(transaction, tenant, placement)
    if previous_server != placement.server:
        _add_placement_count(transaction, previous_server, -1)
        _add_placement_count(transaction, placement.server, 1)


def write_indexed_placement(
    transaction: RecordTransaction, tenant: str, placement: Placement
) -> None:
    """Write the placement and its index entry. The caller maintains its `CapacityRecord`."""
    previous = read_placement(transaction, tenant)
    transaction.put(PLACEMENTS[tenant], placement)
    has_moved = previous.server != placement.server
    if previous.server is not None and has_moved:
        transaction.delete(get_index_key(previous.server, tenant))
    entry = build_index_entry(placement)
    if placement.server is not None and (has_moved or entry != build_index_entry(previous)):
        transaction.put(get_index_key(placement.server, tenant), entry)


def build_tombstone(placement: Placement) -> Placement:
    return Placement(epoch=placement.epoch, last_epoch=placement.last_epoch)


def bound_first_epoch(previous: Placement, live_epoch: int, deleted_epoch: int = 0) -> Placement:
    """Return `previous` for a tenant whose copy a server has reported at `live_epoch`.

    If `previous` has no server, the catalog has lost the creation, which followed `deleted_epoch`.
    `adopted_database` is kept only for the same tenant: an earlier one may have been released.
    """
    if not previous.server or deleted_epoch >= previous.first_epoch:
        previous = replace(previous, adopted_database=None)
    previous = replace(previous, deletion=None)
    if previous.server and previous.epoch == live_epoch:
        return previous
    if previous.server:  # The catalog has lost a move, or a deletion and a creation.
        return replace(previous, recovered_epoch=live_epoch)
    min_first_epoch = max(previous.epoch, deleted_epoch) + 1
    return replace(previous, first_epoch=live_epoch, min_first_epoch=min_first_epoch)


def build_index_entry(placement: Placement) -> TenantEntry:
    return TenantEntry(
        epoch=placement.epoch,
        pinned=placement.pinned,
        selector=placement.selector,
        moved_at=placement.moved_at,
    )


def _add_placement_count(transaction: RecordTransaction, server: str | None, change: int) -> None:
    if server is not None and (capacity := transaction.get(CAPACITIES[server])):
        count = capacity.placement_count + change
        transaction.put(
            CAPACITIES[server], replace(capacity, placement_count=count, has_had_copies=True)
        )
