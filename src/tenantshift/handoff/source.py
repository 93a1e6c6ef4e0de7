"""The source's commands: start, resume, abort and report exports."""

import contextlib

import structlog

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.cutover import Cutover
from tenantshift.handoff.held_copies import HeldCopies
from tenantshift.handoff.primary import Primary
from tenantshift.handoff.records import (
    CopyFenced,
    ExportAborted,
    ExportClosed,
    ExportPauseSet,
    ExportStarted,
    KeyGenerated,
)
from tenantshift.handoff.tokens import SERVER_KEY_BYTES
from tenantshift.protocol.commands import (
    AbortExport,
    CopyStatus,
    ExportState,
    ExportStatus,
    FenceCopy,
    RunExport,
)
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import RefusedError, StaleEpochError, TenantshiftError
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CatalogVersion, CopyId, CopyRole, MoveParameters

RETAINED_CUTOVER_COUNT = 1024
"""Finished cutovers are kept so that a later command can report their pause or abort reason."""

logger = structlog.get_logger()


class Source:
    def __init__(self, primary: Primary, environment: Environment, held_copies: HeldCopies) -> None:
        self._held_copies = held_copies
        self._primary = primary
        self._random = environment.random
        self._get_wall_time = environment.get_wall_time
        self._client = ServerClient(environment.network)
        self._cutovers: dict[tuple[CopyId, int], Cutover] = {}  # by target copy and run number

    def resume_exports(self) -> None:
        """Continue the previous primary's work, so that no cutover needs the control plane."""
        state = self._primary.state
        for export in state.exports.values():
            self._start_jobs(export.move)
        for entry in state.copies.values():
            if entry.role is CopyRole.RETIRED and entry.move:
                self._start_jobs(entry.move)

    def list_stalls(self) -> list[Problem]:
        moves = [export.move for export in self._primary.state.exports.values()]
        problems = (self._get_cutover(move).stall.find_problem(move) for move in moves)
        return [problem for problem in problems if problem]

    def is_target_lost(self, move: MoveParameters) -> bool:
        return self._get_cutover(move).is_target_lost

    async def run_export(self, command: RunExport) -> ExportStatus:
        move, primary = command.move, self._primary
        if not primary.state.server_key:
            await primary.commit(KeyGenerated(self._random.randbytes(SERVER_KEY_BYTES)))
        state = primary.state
        earlier = state.exports.get(move.tenant) or state.staged_exports.get(move.tenant)
        if earlier and earlier.move.epoch < move.epoch:
            await self._abort(earlier.move, f"superseded by move {move.move_id}", command.catalog)
            await self._wait_for_status(earlier.move, command.wait_seconds)
        elif (export := state.find_export(move)) and export.move.run_number < move.run_number:
            reason = f"the source has lost the end of run_number={export.move.run_number}"
            await self._abort(export.move, reason, command.catalog)
        await primary.commit(ExportStarted(move, catalog=command.catalog))
        await primary.commit(ExportPauseSet(move, catalog=command.catalog))
        return await self._wait_for_status(move, command.wait_seconds)

    async def abort_export(self, command: AbortExport) -> ExportStatus:
        if command.is_target_lost:
            self._get_cutover(command.move).is_target_lost = True
        await self._abort(command.move, command.reason, command.catalog)
        return await self._wait_for_status(command.move, command.wait_seconds)

    async def fence_copy(self, command: FenceCopy) -> CopyStatus:
        await self._fence(command.move, command.catalog)
        return self._primary.get_copy_status(command.move.source_copy)

    async def _fence(self, move: MoveParameters, catalog: CatalogVersion | None) -> None:
        if self._primary.state.get_role(move.source_copy) is CopyRole.ACTIVE:
            with contextlib.suppress(StaleEpochError):  # It is no longer active.
                await self._primary.commit(CopyFenced(move, catalog=catalog))
            if export := self._primary.state.exports.get(move.tenant):
                self._start_jobs(export.move)

    async def _abort(
        self, move: MoveParameters, reason: str, catalog: CatalogVersion | None
    ) -> None:
        await self._primary.commit(ExportAborted(move, reason, catalog=catalog))
        self._start_jobs(move)

    def _get_cutover(self, move: MoveParameters) -> Cutover:
        """Return the open run's, because a delayed command may name an earlier run."""
        export = self._primary.state.find_export(move)
        if export and export.move.run_number != move.run_number:
            move = export.move
        key = move.target_copy, move.run_number
        cutover = self._cutovers.pop(key, None)
        self._cutovers[key] = cutover or Cutover(
            self._primary, self._client, move, self._get_wall_time
        )
        if len(self._cutovers) > RETAINED_CUTOVER_COUNT:
            del self._cutovers[next(iter(self._cutovers))]
        return self._cutovers[key]

    def _start_jobs(self, move: MoveParameters) -> None:
        """Start whichever job the committed state of `move` calls for."""
        state, jobs = self._primary.state, self._primary.jobs
        export, cutover = state.find_export(move), self._get_cutover(move)
        if export and (reason := export.abort_reason) is not None:
            jobs.start(("roll_back", move.target_copy), lambda: self._roll_back(cutover, reason))
        elif export or state.get_role(move.source_copy) is CopyRole.RETIRED:
            jobs.start(("export", move.target_copy), lambda: self._run_cutover(cutover))

    async def _run_cutover(self, cutover: Cutover) -> None:
        move = cutover.move
        if self._primary.state.find_export(move):
            try:
                await cutover.run()
            except Exception as error:
                if isinstance(error, TenantshiftError):
                    cutover.failure_cause = error.cause
                else:
                    logger.exception("export_failed", move_id=move.move_id)
                # The target refuses an export that it has completed. Then this disk is old.
                if isinstance(error, StaleEpochError) and await cutover.is_target_activated():
                    with contextlib.suppress(RefusedError):  # The orchestrator repeats it.
                        await self._fence(move, None)
                await self._abort(move, str(error) or repr(error), None)
        if self._primary.state.is_handed_off(move):
            self._primary.jobs.start(
                ("finish", move.target_copy), lambda: self._deliver_token(cutover)
            )

    async def _deliver_token(self, cutover: Cutover) -> None:
        move, primary = cutover.move, self._primary

        async def send_token_while_retired() -> None:
            if primary.state.get_role(move.source_copy) is CopyRole.RETIRED:
                await cutover.send_token()

        description = f"activating tenant {move.tenant} on {move.target.name} after its handoff"
        delivery = primary.problems.tasks.retry_action(description, send_token_while_retired)
        await gather_all([cutover.close_export(), delivery])

    async def _roll_back(self, cutover: Cutover, reason: str) -> None:
        move, primary = cutover.move, self._primary
        logger.info("export_aborted", move_id=move.move_id, reason=reason)
        await primary.jobs.cancel(("export", move.target_copy))
        await primary.problems.tasks.retry_action(f"unfreezing {move.tenant}", cutover.unfreeze)
        await cutover.close_export()
        cutover.abort_reason = reason
        await self._held_copies.wait_for_decision(move.source_copy)
        await primary.commit(ExportClosed(move))

    async def _wait_for_status(self, move: MoveParameters, wait_seconds: float) -> ExportStatus:
        cutover, jobs = self._get_cutover(move), self._primary.jobs
        if cutover.move.run_number == move.run_number:
            cutover.move = move  # The command has the target's latest addresses.
        self._start_jobs(move)
        await jobs.wait(wait_seconds, ("export", move.target_copy), ("roll_back", move.target_copy))
        if self._primary.state.is_handed_off(move):
            return ExportStatus(
                ExportState.HANDED_OFF,
                token=self._primary.state.compute_handoff_token(move.tenant),
                copied_bytes=cutover.copied_bytes,
                write_pause_ms=cutover.write_pause_ms,
                activation_report=cutover.activation_report,
                handoff_time=self._primary.state.handoffs[move.tenant].time,
            )
        staged = self._primary.state.find_staged_export(move)
        if staged and staged.move.run_number >= move.run_number:
            return ExportStatus(
                ExportState.STAGED, reason=staged.blocker, copied_bytes=cutover.copied_bytes
            )
        is_open = staged or self._primary.state.find_export(move)
        return ExportStatus(
            ExportState.RUNNING if is_open else ExportState.ABORTED,
            reason=cutover.abort_reason or cutover.stall.last_error,
            failure_cause=cutover.failure_cause,
            copied_bytes=cutover.copied_bytes,
        )
