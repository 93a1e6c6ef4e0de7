"""Removes a server from the catalog, once no workflow can need it any more."""

from collections.abc import Sequence
from functools import partial

import structlog
from msgspec.structs import replace

from tenantshift.catalog import server_lifecycle
from tenantshift.catalog.keys import CREATIONS, DELETIONS, OPEN_MOVES, PLACEMENTS, TENANT_INDEX
from tenantshift.catalog.placements import (
    MAX_PLACEMENTS_PER_TRANSACTION,
    build_tombstone,
    read_placement,
    write_placement,
)
from tenantshift.catalog.records import MoveRecord
from tenantshift.catalog.servers import get_server_keys, read_server
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.batching import split_batches
from tenantshift.orchestrator.consistency.roster import publish_roster_entries
from tenantshift.orchestrator.consistency.witnesses import transfer_deletion_evidence
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import OPERATIONS, record_lost_tenants
from tenantshift.orchestrator.workflows.retired_copy import confirm_successor
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import MovePhase

logger = structlog.get_logger()


async def remove_server(core: OrchestratorCore, name: str, incarnation: int) -> None:
    moves = (await core.catalog.read_table(OPEN_MOVES)).values()
    resolved = {move.id for move in moves if await _is_resolved(core, name, move)}
    if (server := core.fleet.servers.get(name)) and core.fleet.is_available(server):
        server_lifecycle.check_removable(server, core.fleet.get_capacity(name), resolved)
        await transfer_deletion_evidence(core, server)
    remove = partial(
        server_lifecycle.remove_server,
        name=name,
        incarnation=incarnation,
        resolved_move_ids=resolved,
    )
    await core.catalog.transact(server_lifecycle.get_lifecycle_keys(name), remove)
    await publish_roster_entries(core, [name])


async def _is_resolved(core: OrchestratorCore, name: str, move: MoveRecord) -> bool:
    """A removed server may be erased, so the rule for deleting its retired copies applies."""
    if move.phase is MovePhase.PUBLISHED and move.source == name:
        return await confirm_successor(core, move)
    return move.is_decided


async def remove_lost_server(core: OrchestratorCore, name: str, incarnation: int) -> None:
    """Delete the tenants that no move could revive elsewhere, and then the server."""
    if workflow_ids := await _list_unresolved_workflows(core, name):
        raise UnavailableError(f"lost server {name} waits for {', '.join(workflow_ids)}")
    tenants = list(await core.catalog.read_table(TENANT_INDEX, f"{name}/"))
    if tenants:
        await _fail_operations(core, name, len(tenants))
        await _keep_retired_copies(core, set(tenants))
    for batch in split_batches(tenants, MAX_PLACEMENTS_PER_TRANSACTION):
        keys = [*get_server_keys(name), *(PLACEMENTS[tenant] for tenant in batch)]
        await core.catalog.transact(keys, partial(_delete_placements, server=name, tenants=batch))
        logger.warning("tenants_lost", server=name, tenants=batch)
    await remove_server(core, name, incarnation)


async def _keep_retired_copies(core: OrchestratorCore, tenants: set[str]) -> None:
    """Mark the open moves of lost `tenants`, which would take a tombstone for a deletion."""

    def mark_move(transaction: RecordTransaction, move_id: str) -> None:
        if move := transaction.get(OPEN_MOVES[move_id]):
            transaction.put(OPEN_MOVES[move_id], replace(move, keeps_source_copy=True))

    for move in (await core.catalog.read_table(OPEN_MOVES)).values():
        if move.tenant in tenants and move.phase is MovePhase.PUBLISHED:
            await core.catalog.transact([OPEN_MOVES[move.id]], partial(mark_move, move_id=move.id))


async def _fail_operations(core: OrchestratorCore, server: str, tenant_count: int) -> None:
    """Record the loss in the drains and rebuilds of `server`, before it looks empty to them."""
    for record in (await core.catalog.read_table(OPERATIONS)).values():
        if server in record.stages and not record.state.is_final:
            change = partial(
                record_lost_tenants,
                operation_id=record.id,
                server=server,
                tenant_count=tenant_count,
            )
            await core.catalog.transact([OPERATIONS[record.id]], change)


async def _list_unresolved_workflows(core: OrchestratorCore, server: str) -> list[str]:
    moves = await core.catalog.read_table(OPEN_MOVES)
    creations = await core.catalog.read_table(CREATIONS)
    deletions = await core.catalog.read_table(DELETIONS)
    return [
        move.id
        for move in moves.values()
        if server in (move.source, move.target) and move.phase is not MovePhase.ABORTED
    ] + [record.id for record in (creations | deletions).values() if record.server == server]


def _delete_placements(transaction: RecordTransaction, server: str, tenants: Sequence[str]) -> None:
    if not read_server(transaction, server).server.is_lost:
        return  # Another orchestrator finished, and the name was added again.
    for tenant in tenants:
        if (placement := read_placement(transaction, tenant)).server == server:
            write_placement(transaction, tenant, build_tombstone(placement))
