"""Lists and cancels moves."""

from datetime import UTC, datetime

from tenantshift.catalog.keys import FINISHED_MOVES, OPEN_MOVES, get_history_name
from tenantshift.catalog.records import MoveRecord
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.workflows.moves import advance_move, cancel_move
from tenantshift.protocol import admin
from tenantshift.protocol.errors import NotFoundError

FILTERED_SCAN_SIZE = 5000


class MoveAdmin:
    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core

    async def list_moves(self, query: admin.MoveQuery) -> admin.MovePage:
        """Return moves newest first. The cursor is the ID of the last move that was examined."""
        after_name = get_history_name(query.after) if query.after else ""
        await self._core.catalog.synchronize_mirror()
        is_filtered = query.tenant or query.server or query.operation_id
        scan_size = max(query.limit, FILTERED_SCAN_SIZE) if is_filtered else query.limit
        # Open moves are taken first, so one that finishes meanwhile is not missed.
        open_moves = self._core.fleet.open_moves
        move_ids = [i for i in open_moves if not query.after or i < query.after]
        moves = {get_history_name(i): open_moves[i] for i in sorted(move_ids)[-scan_size:]}
        if query.include_finished:
            moves |= await self._core.catalog.read_page(
                FINISHED_MOVES, after_name=after_name, limit=scan_size
            )
        examined = [moves[name] for name in sorted(moves) if name > after_name][:scan_size]
        matching = [move for move in examined if _matches_query(move, query)][: query.limit]
        next_cursor = examined[-1].id if len(examined) == scan_size else None
        if len(matching) == query.limit:
            next_cursor = matching[-1].id
        return admin.MovePage(items=list(map(self.build_view, matching)), next_cursor=next_cursor)

    async def get_move(self, move_id: str) -> admin.MoveView:
        return self.build_view(await self._read_move(move_id))

    async def control_move(self, move_id: str, action: admin.ControlAction) -> admin.MoveView:
        move = await self._read_move(move_id)
        if action == "cancel":
            await cancel_move(self._core, move, "cancelled by an operator")
        else:
            is_paused = action == "pause"
            await advance_move(
                self._core, move, action, lambda change: change.set_paused(is_paused)
            )
        return await self.get_move(move_id)

    def build_view(self, move: MoveRecord) -> admin.MoveView:
        timeline = [
            admin.TimelineEntry(
                time=datetime.fromtimestamp(event.time, UTC), event=event.name, detail=event.detail
            )
            for event in move.events
        ]
        return admin.MoveView(
            id=move.id,
            region=self._core.settings.region,
            tenant=move.tenant,
            source=move.source,
            target=move.target,
            epoch=move.epoch,
            strategy=move.strategy,
            phase=move.phase,
            started_at=timeline[0].time,
            finished_at=timeline[-1].time if move.is_finished else None,
            write_pause_ms=move.write_pause_ms,
            file_count=move.footprint.file_count,
            size_bytes=move.footprint.size_bytes,
            operation_id=move.operation_id,
            paused=move.pause.is_paused and move.is_undecided,
            stage_only=move.is_stage_only and move.is_undecided,
            error=move.abort_reason,
            failure_cause=move.failure_cause,
            waiting_for=None if move.is_finished else self._core.fleet.describe_wait(move),
            timeline=timeline,
        )

    async def _read_move(self, move_id: str) -> MoveRecord:
        for key in (OPEN_MOVES[move_id], FINISHED_MOVES[get_history_name(move_id)]):
            if move := await self._core.catalog.read_record(key):
                return move
        raise NotFoundError(f"move {move_id} does not exist; `tenantshift moves --all` lists them")


def _matches_query(move: MoveRecord, query: admin.MoveQuery) -> bool:
    return (
        query.tenant in (None, move.tenant)
        and query.server in (None, move.source, move.target)
        and query.operation_id in (None, move.operation_id)
    )
