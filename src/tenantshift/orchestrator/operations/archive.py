"""Cleans up after finished operations, and keeps their records up to a bounded count."""

import asyncio
import itertools
from collections.abc import Sequence
from functools import partial

from tenantshift.catalog.client import Catalog
from tenantshift.catalog.committer import MAX_KEYS_PER_TRANSACTION
from tenantshift.catalog.keys import MOVE_TOTALS, get_history_name
from tenantshift.catalog.records import MoveRecord, MoveTotals
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import (
    DELIVERY_CURSOR,
    FINISHED_OPERATION_NAMES,
    FINISHED_OPERATIONS,
    OPERATION_ALIASES,
    OPERATIONS,
    PROGRESS,
    FinishedOperation,
    OperationRecord,
    Progress,
)
from tenantshift.orchestrator.operations.context import (
    OperationContext,
    SchedulingWorkflow,
)
from tenantshift.orchestrator.operations.server_states import (
    change_server,
    is_converting,
    release_server,
)
from tenantshift.orchestrator.operations.waiting import BLOCKED_RETRY_SECONDS
from tenantshift.orchestrator.workflows.moves import cancel_move
from tenantshift.protocol.types import Footprint

MAX_FINISHED_OPERATIONS = 10_000
MAX_CONCURRENT_CANCELLATIONS = 256
_ARCHIVE_COUNT_PER_TRIM = 1_000


def sum_move_totals(core: OrchestratorCore, operation_id: str) -> MoveTotals:
    parts = core.fleet.get_move_totals(operation_id).values()
    return MoveTotals(
        succeeded_count=sum(part.succeeded_count for part in parts),
        rolled_back_count=sum(part.rolled_back_count for part in parts),
        moved=sum((part.moved for part in parts), Footprint()),
    )


async def read_finished_operation(catalog: Catalog, operation_id: str) -> FinishedOperation | None:
    name = await catalog.read_record(FINISHED_OPERATION_NAMES[operation_id])
    return None if name is None else await catalog.read_record(FINISHED_OPERATIONS[name])


async def stop_operation_work(context: OperationContext, record: OperationRecord) -> None:
    """Release the servers of a finished operation, and abort its moves that can still abort."""
    catalog, view = context.core.catalog, context.core.fleet
    for name in record.stages:
        if name in view.servers and view.servers[name].operation_id == record.id:
            await change_server(catalog, name, release_server)
    reason = f"operation {record.id} was cancelled"
    moves = [m for m in view.open_moves.values() if m.operation_id == record.id and m.is_undecided]
    await cancel_moves(context.core, moves, reason)


async def cancel_moves(core: OrchestratorCore, moves: Sequence[MoveRecord], reason: str) -> None:
    cancel = partial(cancel_move, core, reason=reason)
    await map_concurrently(cancel, moves, MAX_CONCURRENT_CANCELLATIONS)


class ArchiveWorkflow(SchedulingWorkflow[OperationRecord]):
    """Moves a finished operation out of the mirrored tables once nothing refers to it."""

    kind = "archive"
    table = OPERATIONS

    def __init__(self, context: OperationContext) -> None:
        super().__init__(context)
        self._step_counter = itertools.count()

    def is_open(self, record: OperationRecord) -> bool:
        return record.state.is_final

    async def run_step(self, record: OperationRecord) -> None:
        if next(self._step_counter) % _ARCHIVE_COUNT_PER_TRIM == 0:
            await self._delete_oldest_records()
        await self._catalog.synchronize_mirror()
        await stop_operation_work(self._context, record)
        await self._context.waiter.wait_for_open_moves(record.id)
        servers = (self._fleet.servers.get(name) for name in record.converted_incarnations)
        if any(s and s.operation_id == record.id and is_converting(s) for s in servers):
            await asyncio.sleep(BLOCKED_RETRY_SECONDS)
        else:
            await self._archive_operation(record)

    async def _archive_operation(self, record: OperationRecord) -> None:
        core, name_key = self._context.core, FINISHED_OPERATION_NAMES[record.id]
        name = get_history_name(core.generate_id("operation"))
        progress = core.catalog.mirror.get_record(PROGRESS[record.id]) or Progress()
        finished = FinishedOperation(
            record=record,
            totals=sum_move_totals(core, record.id),
            total_move_count=progress.total_move_count,
        )
        totals_keys = [MOVE_TOTALS[key] for key in self._fleet.get_move_totals(record.id)]
        batch_size = MAX_KEYS_PER_TRANSACTION // 2

        def archive(transaction: RecordTransaction) -> None:
            if transaction.get(name_key) is None:
                transaction.put(name_key, name)
                transaction.put(FINISHED_OPERATIONS[name], finished)
            transaction.delete(OPERATIONS[record.id])
            transaction.delete(PROGRESS[record.id])
            for key in totals_keys[:batch_size]:
                transaction.delete(key)

        await self._catalog.delete_records(totals_keys[batch_size:])
        await self._catalog.transact([name_key], archive)

    async def _delete_oldest_records(self) -> None:
        """Keep a page that the webhook may still need, for up to `history_max_age_seconds`."""
        core, cursor = self._context.core, await self._catalog.read_record(DELIVERY_CURSOR)
        oldest_time = core.environment.get_wall_time() - core.settings.history_max_age_seconds
        kept_count = 0
        async for page in self._catalog.scan_pages(FINISHED_OPERATIONS):
            if kept_count < MAX_FINISHED_OPERATIONS:
                kept_count += len(page)
                continue
            if cursor and any(
                name < cursor
                and (entry.record.finished_at or entry.record.created_at) > oldest_time
                for name, entry in page.items()
            ):
                continue
            name_keys = [FINISHED_OPERATION_NAMES[entry.record.id] for entry in page.values()]
            await self._delete_aliases({entry.record.id for entry in page.values()})
            await self._catalog.delete_records(name_keys)
            await self._catalog.delete_records([FINISHED_OPERATIONS[name] for name in page])

    async def _delete_aliases(self, operation_ids: set[str]) -> None:
        async for page in self._catalog.scan_pages(OPERATION_ALIASES):
            aliases = [alias for alias, attached_id in page.items() if attached_id in operation_ids]
            await self._catalog.delete_records([OPERATION_ALIASES[alias] for alias in aliases])
