"""Reads operations for the admin API."""

import asyncio
from collections import Counter
from datetime import UTC, datetime, timedelta

from msgspec.structs import replace

from tenantshift.catalog.records import MoveTotals
from tenantshift.catalog.store import MAX_READ_KEYS, get_prefix_end
from tenantshift.orchestrator.core.operation_records import (
    FINISHED_OPERATIONS,
    OPERATION_ALIASES,
    OPERATIONS,
    PROGRESS,
    FinishedOperation,
    OperationRecord,
    Progress,
)
from tenantshift.orchestrator.operations.archive import read_finished_operation, sum_move_totals
from tenantshift.orchestrator.operations.context import OperationContext
from tenantshift.orchestrator.operations.scheduler import wait_for_event
from tenantshift.protocol import admin
from tenantshift.protocol.admin import OperationState
from tenantshift.protocol.errors import NotFoundError


class OperationReader:
    def __init__(self, context: OperationContext) -> None:
        self._context = context
        self._core = context.core
        self._progress = context.core.catalog.mirror.get_records(PROGRESS)
        self._state_changes: dict[str, asyncio.Event] = {}
        context.core.catalog.mirror.subscribe(OPERATIONS, self._notify_waiters)

    async def list_operations(self) -> list[admin.OperationView]:
        """Return the open operations and one page of the latest finished ones, oldest first."""
        return (await self.list_recent_operations())[0]

    async def list_recent_operations(
        self, before_name: str | None = None
    ) -> tuple[list[admin.OperationView], str]:
        """Like `list_operations`, but with all in `FINISHED_OPERATIONS` before a `before_name`.

        Also return the `before_name` that selects the latest page, and whatever finishes later.
        """
        views = {
            view.id: view for view in self._build_open_views(*self._context.operations.values())
        }
        page_end = None
        async for page in self._core.catalog.scan_pages(
            FINISHED_OPERATIONS, before_name=before_name
        ):
            views |= {item.record.id: self._build_finished_view(item) for item in page.values()}
            if page_end is None and len(page) == MAX_READ_KEYS:
                page_end = get_prefix_end(max(page))
            if before_name is None:
                break
        ordered = sorted(views.values(), key=lambda view: view.created_at)
        return ordered, page_end or before_name or get_prefix_end("")

    async def get_operation(self, operation_id: str) -> admin.OperationView:
        catalog = self._core.catalog
        record = self._context.operations.get(operation_id)
        if record := record or await catalog.read_record(OPERATIONS[operation_id]):
            return _add_timelines(self._build_open_views(record)[0], record)
        if finished := await read_finished_operation(catalog, operation_id):
            return _add_timelines(self._build_finished_view(finished), finished.record)
        if attached_id := await catalog.read_record(OPERATION_ALIASES[operation_id]):
            return await self.get_operation(attached_id)
        raise NotFoundError(
            f"operation {operation_id} does not exist; `tenantshift operations` lists operations"
        )

    async def wait_for_operation(
        self, operation_id: str, timeout_seconds: float
    ) -> admin.OperationView:
        """Return when the operation finishes, is paused or is resumed, or after the timeout."""
        view = await self.get_operation(operation_id)
        if view.state.is_final or not timeout_seconds:
            return view
        operation_id = view.id
        if operation_id not in self._context.operations:
            await self._core.catalog.synchronize_mirror()
        record = self._context.operations.get(operation_id)
        if record is not None and not record.state.is_final:
            event = self._state_changes.setdefault(operation_id, asyncio.Event())
            await wait_for_event(event, timeout_seconds)
        return await self.get_operation(operation_id)

    async def list_queued_moves(self) -> list[admin.QueuedMoveView]:
        views = self._build_open_views(*self._context.operations.values())
        return [move for view in views for move in view.queued_moves]

    def _notify_waiters(
        self, operation_id: str, previous: OperationRecord | None, record: OperationRecord | None
    ) -> None:
        has_same_state = previous and record and previous.state is record.state
        if not has_same_state and (event := self._state_changes.pop(operation_id, None)):
            event.set()

    def _build_open_views(self, *records: OperationRecord) -> list[admin.OperationView]:
        running_counts = Counter(
            move.operation_id for move in self._core.fleet.running_moves.values()
        )
        return [
            self._build_view(
                record,
                sum_move_totals(self._core, record.id),
                self._progress.get(record.id, Progress()),
                running_counts[record.id],
            )
            for record in records
        ]

    def _build_finished_view(self, finished: FinishedOperation) -> admin.OperationView:
        progress = Progress(total_move_count=finished.total_move_count)
        return self._build_view(finished.record, finished.totals, progress, 0)

    def _build_view(
        self,
        record: OperationRecord,
        totals: MoveTotals,
        progress: Progress,
        running_move_count: int,
    ) -> admin.OperationView:
        state, reason = record.state, record.reason
        if state is OperationState.SUCCEEDED:  # Its last total was only an estimate.
            progress = Progress()
        elif state.is_final:
            progress = Progress(total_move_count=progress.total_move_count)
        if state is OperationState.RUNNING and progress.blocked_reason:
            state, reason = OperationState.BLOCKED, progress.blocked_reason
        is_running = state is OperationState.RUNNING
        staged_count = len(self._core.fleet.staged_moves.get_by_operation(record.id))
        stagings = (s for s in self._context.stagings.values() if s.operation_id == record.id)
        return admin.OperationView(
            id=record.id,
            region=self._core.settings.region,
            kind=str(record.spec.__struct_config__.tag),
            state=state,
            blocked_reason=reason,
            spec=record.spec,
            created_at=datetime.fromtimestamp(record.created_at, UTC),
            finished_at=_convert_time(record.finished_at),
            estimated_finish_at=_convert_time(progress.estimated_finish_at if is_running else None),
            bottleneck=progress.bottleneck,
            total_move_count=max(
                totals.succeeded_count + running_move_count + staged_count,
                progress.total_move_count,
            ),
            succeeded_move_count=totals.succeeded_count,
            running_move_count=running_move_count,
            staged_move_count=staged_count,
            rolled_back_move_count=totals.rolled_back_count,
            server_steps=dict(record.stages) if isinstance(record.spec, admin.RebuildSpec) else {},
            staging_phases={staging.target: staging.phase for staging in stagings},
            queued_moves=list(progress.queued_moves),
        )


def _add_timelines(view: admin.OperationView, record: OperationRecord) -> admin.OperationView:
    timelines = {
        name: [
            admin.TimelineEntry(time=view.created_at + timedelta(seconds=offset), event=stage)
            for stage, offset in sorted(offsets.items(), key=lambda item: item[1])
        ]
        for name, offsets in record.stage_offsets.items()
    }
    return replace(view, server_timelines=timelines)


def _convert_time(unix_time: float | None) -> datetime | None:
    return None if unix_time is None else datetime.fromtimestamp(unix_time, UTC)
