"""The move saga. The source decides the cutover; the saga starts it, learns it and cleans up."""

from collections.abc import Sequence
from functools import partial

from tenantshift.catalog.keys import OPEN_MOVES, SERVERS
from tenantshift.catalog.moves import MoveTransitions, holds_source, holds_target
from tenantshift.catalog.records import MoveRecord, ServerRecord
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.consistency.live_copy import fetch_placement
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.engine import Workflow
from tenantshift.orchestrator.core.leases import MOVE_SHARD
from tenantshift.orchestrator.workflows.lost_move import resolve_lost_move
from tenantshift.orchestrator.workflows.move_steps import MoveSteps, compute_progress_timeout
from tenantshift.orchestrator.workflows.moves import advance_move, cancel_move
from tenantshift.orchestrator.workflows.retired_copy import (
    begin_source_revival,
    finish_source_revival,
    release_retired_copy,
)
from tenantshift.orchestrator.workflows.staged_moves import list_blockers, resume_blocked_move
from tenantshift.protocol.commands import is_final_refusal
from tenantshift.protocol.errors import StaleEpochError, TenantshiftError
from tenantshift.protocol.types import MovePhase


class MoveWorkflow(Workflow[MoveRecord]):
    kind = "move"
    table = OPEN_MOVES

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core
        core.catalog.mirror.subscribe(SERVERS, self._observe_server)
        core.problems.register_reporter(partial(list_blockers, core))

    def _observe_server(
        self, name: str, previous: ServerRecord | None, current: ServerRecord | None
    ) -> None:
        if previous and current and not current.has_incarnation(previous.incarnation):
            staged = self._core.fleet.staged_moves
            move_ids = [*staged.get_by_source(name), *staged.get_by_target(name)]
            self._core.engine.mark_changed(self, move_ids)

    def get_shard(self, record: MoveRecord) -> str:
        return MOVE_SHARD

    def get_servers(self, record: MoveRecord) -> Sequence[str]:
        return record.source, record.target

    def is_open(self, record: MoveRecord) -> bool:
        if not record.is_idle or self._find_ended_server(record):
            return True
        return not (record.is_stage_only or record.pause.is_paused)

    def _find_ended_server(self, move: MoveRecord) -> str | None:
        servers = ((move.source, move.source_incarnation), (move.target, move.target_incarnation))
        has_ended = self._core.fleet.has_ended_incarnation
        return next((name for name, incarnation in servers if has_ended(name, incarnation)), None)

    def is_interrupted(self, previous: MoveRecord, current: MoveRecord) -> bool:
        is_changed = (previous.abort_reason, previous.pause) != (
            current.abort_reason,
            current.pause,
        )
        return current.is_undecided and is_changed

    async def run_step(self, record: MoveRecord) -> None:
        if record.is_undecided and record.abort_reason is None:
            ended_server = self._find_ended_server(record)
            if ended_server and (record.is_idle or not self._core.fleet.is_lost(ended_server)):
                await cancel_move(self._core, record, f"server {ended_server} has lost its data")
                return
        if await resolve_lost_move(self._core, record):
            return
        steps = MoveSteps(self._core, record)
        match record.phase:
            case MovePhase.STAGED if record.is_idle:
                await resume_blocked_move(self._core, record)
            case MovePhase.COPYING if record.abort_reason is None:
                await steps.copy_tenant()
            case MovePhase.COPYING | MovePhase.STAGED if steps.is_target_erased:
                await steps.abort_export()
            case MovePhase.COPYING | MovePhase.STAGED:
                await gather_all([steps.abort_export(), steps.discard_import()])
            case MovePhase.HANDED_OFF | MovePhase.PUBLISHED if await self._is_reviving(record):
                await finish_source_revival(self._core, record)
            case MovePhase.HANDED_OFF:
                try:
                    await steps.publish_route()
                except StaleEpochError:
                    await begin_source_revival(self._core, record)
            case _:
                await self._release_servers(record, steps)

    async def handle_failure(self, record: MoveRecord, error: Exception, seconds: float) -> None:
        """Only the copy can be abandoned. Every later step is retried until it succeeds."""
        if record.phase is not MovePhase.COPYING or record.abort_reason is not None:
            return
        cause = error.cause if isinstance(error, TenantshiftError) else None
        if is_final_refusal(error):
            await cancel_move(self._core, record, str(error), cause)
        elif seconds > compute_progress_timeout(self._core.settings, record):
            await cancel_move(
                self._core, record, f"no progress for {seconds:.0f} s: {error}", cause
            )

    async def _is_reviving(self, move: MoveRecord) -> bool:
        if move.revival_epoch is None:
            return False
        return (await fetch_placement(self._core, move.tenant)).workflow_id == move.id

    async def _release_servers(self, move: MoveRecord, steps: MoveSteps) -> None:
        """Release each side on its own confirmation, so a dead server holds only its own slot."""
        fleet, releases = self._core.fleet, []
        if holds_source(move, fleet.servers.get(move.source), fleet.get_capacity(move.source)):
            is_published = move.phase is MovePhase.PUBLISHED
            releases.append(
                release_retired_copy(self._core, move) if is_published else steps.abort_export()
            )
        is_reserved = holds_target(
            move, fleet.servers.get(move.target), fleet.get_capacity(move.target)
        )
        if is_reserved and move.phase is MovePhase.ABORTED:
            releases.append(steps.discard_import())
        if releases:
            await gather_all(releases)
        else:  # The server that held the last reservation was removed.
            await advance_move(self._core, move, "finish", MoveTransitions.finish_if_released)
