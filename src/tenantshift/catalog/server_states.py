"""The legal changes of a server's state. Every change goes through `change_server_state`."""

from msgspec.structs import replace

from tenantshift.catalog.records import ServerRecord
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.types import ServerState, SyncState

SERVER_TRANSITIONS: dict[ServerState, set[ServerState]] = {
    ServerState.ACTIVE: {
        ServerState.CORDONED,  # `cordon`, or a catalog backup with a cordon
        ServerState.DRAINING,  # a drain or rebuild claims it
        ServerState.DRAINED,  # it refuses to unseal, is found sealed, or was erased while unsynced
    },
    ServerState.CORDONED: {
        ServerState.ACTIVE,  # `uncordon`
        ServerState.DRAINING,
        ServerState.DRAINED,
    },
    ServerState.DRAINING: {
        ServerState.ACTIVE,  # `uncordon`, or a cancelled rebuild
        ServerState.CORDONED,  # its operation has ended
        ServerState.DRAINED,  # it has sealed itself
    },
    ServerState.DRAINED: {
        ServerState.ACTIVE,
        ServerState.CORDONED,  # a cancelled rebuild, or it has lost its seal
        ServerState.DRAINING,  # another operation claims it, and repeats the seal
        ServerState.REBUILDING,  # its conversion starts
    },
    ServerState.REBUILDING: {
        ServerState.ACTIVE,  # its conversion has finished
        ServerState.CORDONED,  # it was cordoned meanwhile, or a recovery finds it refilled
    },
}
"""`QUARANTINED` is never stored: `ServerRecord.visible_state` derives it."""


def change_server_state(
    server: ServerRecord, state: ServerState, reason: str | None
) -> ServerRecord:
    """Return `server` in `state`, which may be its current one. Refuse an illegal change."""
    if state is not server.state and state not in SERVER_TRANSITIONS[server.state]:
        raise RefusedError(f"server {server.name} is {server.state}, and cannot become {state}")
    if state is ServerState.ACTIVE and server.state is not ServerState.ACTIVE:
        server = replace(server, was_uncordoned=True, cordon_operation_id=None)
    if server.sync_state is SyncState.DAMAGED and state is not ServerState.DRAINED:
        server = replace(server, sync_state=SyncState.DURABLE)
    return replace(server, state=state, state_reason=reason)
