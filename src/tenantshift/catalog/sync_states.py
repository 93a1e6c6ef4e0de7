"""Transaction functions for a server that stages copies without syncing its writes.

`orchestrator.workflows.server_sync` carries the requests out.
See journal/design/unsynced-staging.md.
"""

from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, REGION
from tenantshift.catalog.records import CapacityRecord, ServerRecord
from tenantshift.catalog.server_states import change_server_state
from tenantshift.catalog.servers import (
    read_region,
    read_server,
    write_next_incarnation,
    write_server,
)
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import ServerState, SyncState

DAMAGE_REASON = "it restarted while it staged copies with fsync off, and was erased"
MAX_DAMAGE_COUNT = 2
"""After this many restarts during one operation, the server stages with `fsync` on."""
_STAGING_STATES = (SyncState.UNSYNCING, SyncState.UNSYNCED)


def request_unsynced(transaction: RecordTransaction, name: str, operation_id: str) -> bool:
    """Let an empty, active server skip syncs until `request_durable`, or the operation's end.

    Returns False if the server stays durable. It can receive staged copies either way.
    """
    server, capacity = read_server(transaction, name)
    if not server.is_durable:
        return server.sync_state in _STAGING_STATES
    damage_count = server.damage_count if server.sync_operation_id == operation_id else 0
    if (
        DRIVERS[server.driver].agent_count is None
        or server.state is not ServerState.ACTIVE
        or not capacity.is_empty
        or damage_count >= MAX_DAMAGE_COUNT
    ):
        return False
    requested = replace(
        server,
        sync_state=SyncState.UNSYNCING,
        sync_operation_id=operation_id,
        damage_count=damage_count,
    )
    write_server(transaction, requested)
    return True


def request_durable(transaction: RecordTransaction, name: str) -> None:
    """Start to sync the server, unless it is durable or already syncing."""
    server = read_server(transaction, name).server
    if server.sync_state in _STAGING_STATES:
        write_server(transaction, replace(server, sync_state=SyncState.SYNCING))


def record_damage(transaction: RecordTransaction, server: ServerRecord) -> ServerRecord | None:
    """End an incarnation whose instances have erased themselves, unless it had more than copies.

    No confirmed record is needed, because only the erased ledger could have confirmed it.
    """
    capacity = transaction.get(CAPACITIES[server.name]) or CapacityRecord()
    has_tenants = (
        capacity.placement_count or capacity.outbound_move_ids or capacity.staged_export_count
    )
    if has_tenants or (server.is_durable and not capacity.is_empty):
        return None
    if (region := read_region(transaction)).recovery_attempt_id:
        transaction.put(REGION, replace(region, recovery_attempt_id=None))
    if server.state is ServerState.ACTIVE:  # Otherwise it stays out of service as it is.
        server = change_server_state(server, ServerState.DRAINED, DAMAGE_REASON)
    damaged = replace(
        server,
        sync_state=SyncState.DAMAGED if server.state is ServerState.DRAINED else SyncState.DURABLE,
        damage_count=server.damage_count + 1,
        confirmed_boot_id=transaction.boot_id,
        quarantine_reason=None,
    )
    return write_next_incarnation(transaction, damaged, capacity)


def match_sync_state(server: ServerRecord, is_unsynced: bool) -> ServerRecord:
    """Correct a rebuilt record by the server's ledger. A recovery rolls staged moves back."""
    if is_unsynced:
        return replace(server, sync_state=SyncState.SYNCING)
    if server.sync_state in (*_STAGING_STATES, SyncState.SYNCING):
        return replace(server, sync_state=SyncState.DURABLE)
    return server


def check_durable(server: ServerRecord) -> None:
    if not server.is_durable:
        raise UnavailableError(
            f"server {server.name} is {server.sync_state}: it accepts only staged copies until "
            "it is durable"
        )
