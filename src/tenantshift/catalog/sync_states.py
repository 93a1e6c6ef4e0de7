"""Transaction functions for a server that stages copies without syncing its writes.

`orchestrator.workflows.server_sync` carries the requests out.
See journal/design/unsynced-staging.md.
"""

from msgspec.structs import replace

from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.servers import read_server, write_server
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import ServerState, SyncState

MAX_DAMAGE_COUNT = 2
"""After this many restarts during one operation, the server stages with `fsync` on."""


def request_unsynced(transaction: RecordTransaction, name: str, operation_id: str) -> bool:
    """Let an empty, active server skip syncs until `request_durable`, or the operation's end.

    Returns False if the server stays durable. It can receive staged copies either way.
    """
    server, capacity = read_server(transaction, name)
    if not server.is_durable:
        return server.sync_state is not SyncState.SYNCING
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
    if server.sync_state in (SyncState.UNSYNCING, SyncState.UNSYNCED):
        write_server(transaction, replace(server, sync_state=SyncState.SYNCING))


def check_durable(server: ServerRecord) -> None:
    if not server.is_durable:
        raise UnavailableError(
            f"server {server.name} is {server.sync_state}: it accepts only staged copies until "
            f"operation {server.sync_operation_id} has made it durable"
        )
