"""The transactions by which operations change a server's state.

    active <-> cordoned -> draining -> drained -> rebuilding -> active

`ServerRecord.operation_id` names the one operation that may advance a server past `cordoned`.
"""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.client import Catalog
from tenantshift.catalog.keys import SERVERS
from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.servers import get_server_keys, read_server, set_server_state
from tenantshift.catalog.sync_states import request_durable
from tenantshift.catalog.tables import AnyKey
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationRecord,
    count_allowed_drains,
    read_running_operation,
    set_operation_state,
    set_stages,
)
from tenantshift.orchestrator.operations.staging_records import get_staging_keys, open_staging
from tenantshift.planner.campaign import Stage
from tenantshift.protocol.admin import OperationState, RebuildSpec
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.types import ServerState

SYNC_TIMEOUT_SECONDS = 10.0

ServerChange = Callable[[RecordTransaction, ServerRecord, OperationRecord | None], None]
"""Receives a server and the operation that owns it."""


async def change_server(
    catalog: Catalog,
    name: str,
    change: ServerChange,
    operation_ids: Sequence[str] = (),
    other_keys: Sequence[AnyKey] = (),
) -> None:
    """Run `change` in a transaction over the server, its owner and the other listed records."""

    def apply_change(transaction: RecordTransaction) -> str | None:
        server = read_server(transaction, name).server
        if server.operation_id == owner_id:
            change(transaction, server, transaction.get(OPERATIONS[owner_id]) if owner_id else None)
        return server.operation_id

    mirrored = catalog.mirror.get_record(SERVERS[name])
    owner_id = mirrored.operation_id if mirrored else None
    while True:
        operation_keys = [OPERATIONS[key] for key in (owner_id, *operation_ids) if key]
        keys = [*get_server_keys(name), *operation_keys, *other_keys]
        actual_id = await catalog.transact(keys, apply_change)
        if actual_id == owner_id:
            return
        owner_id = actual_id


def check_can_claim(server: ServerRecord, owner: OperationRecord | None) -> None:
    if server.is_lost:
        raise RefusedError(f"server {server.name} was declared lost")
    if server.quarantine_reason:
        raise RefusedError(f"server {server.name} is quarantined: {server.quarantine_reason}")
    # A cancelled campaign keeps a server until its running conversion has ended.
    if (
        owner
        and isinstance(owner.spec, RebuildSpec)
        and (not owner.state.is_final or is_converting(server))
    ):
        raise RefusedError(f"operation {owner.id} is rebuilding server {server.name}; wait for it")


def release_server(
    transaction: RecordTransaction, server: ServerRecord, owner: OperationRecord | None
) -> None:
    """Stop the drain of a server whose operation has finished, or was lost with the catalog."""
    if owner is not None and not owner.state.is_final:
        return
    is_claimed = server.state in (ServerState.DRAINING, ServerState.DRAINED)
    if is_claimed and owner is not None and isinstance(owner.spec, RebuildSpec):
        previous = owner.previous_states.get(server.name, ServerState.ACTIVE)
        is_unverified = previous is ServerState.DRAINING or (
            previous is ServerState.DRAINED and server.state is ServerState.DRAINING
        )
        is_cordoned = previous is ServerState.ACTIVE and server.cordon_operation_id == owner.id
        state = ServerState.CORDONED if is_unverified or is_cordoned else previous
        set_server_state(transaction, server.name, state)
    elif server.state is ServerState.DRAINING:
        set_server_state(transaction, server.name, ServerState.CORDONED)
    elif server.state is ServerState.DRAINED:
        set_server_state(transaction, server.name, ServerState.DRAINED)


async def claim_server(
    catalog: Catalog, name: str, operation_id: str, target: str | None = None, held_count: int = 0
) -> None:
    """Start the operation's drain of a pending server, taking it over from a plain drain.

    With `target`, the drain starts only if it gets that empty server to stage its tenants. For
    `held_count`, see `count_allowed_drains`.
    """

    def claim(
        transaction: RecordTransaction, server: ServerRecord, owner: OperationRecord | None
    ) -> None:
        record = read_running_operation(transaction, operation_id)
        if record.stages[name] is not Stage.PENDING:
            return
        if isinstance(record.spec, RebuildSpec) and count_allowed_drains(record, held_count) <= 0:
            return
        check_can_claim(server, owner)
        if target is not None and not open_staging(transaction, target, operation_id, name):
            return
        if server.state is not ServerState.ACTIVE:
            record = replace(record, previous_states=record.previous_states | {name: server.state})
        set_stages(transaction, record, {name: Stage.DRAINING})
        if owner and isinstance(record.spec, RebuildSpec):
            # The drain must not report as safe to erase a server that is about to be refilled.
            reason = f"operation {operation_id} is rebuilding server {name}"
            set_operation_state(transaction, owner.id, OperationState.CANCELLED, reason)
        # A drained server seals itself again, because it may have gained an unmanaged database.
        state = server.state if server.state is ServerState.REBUILDING else ServerState.DRAINING
        set_server_state(
            transaction, name, state, reason=server.state_reason, operation_id=operation_id
        )

    await change_server(
        catalog, name, claim, [operation_id], get_staging_keys(target) if target else ()
    )


async def wait_until_durable(catalog: Catalog, name: str) -> None:
    """Make a server that stages copies with `fsync` off ready for a tenant that needs it now.

    Its remaining copies are then slower. Raises `UnavailableError` after `SYNC_TIMEOUT_SECONDS`.
    """

    def is_durable() -> bool:
        server = catalog.mirror.get_record(SERVERS[name])
        return server is None or server.is_durable

    if is_durable():
        return
    await catalog.transact(get_server_keys(name), partial(request_durable, name=name))
    try:
        async with asyncio.timeout(SYNC_TIMEOUT_SECONDS):
            await catalog.mirror.wait_until(is_durable)
    except TimeoutError:
        raise UnavailableError(f"server {name} is still syncing its staged copies") from None


def is_converting(server: ServerRecord) -> bool:
    """A rebuilding server with a `state_reason` waits for a retry of its failed hook."""
    return server.state is ServerState.REBUILDING and server.state_reason is None
