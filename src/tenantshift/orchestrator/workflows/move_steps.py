"""The steps of a move: each sends idempotent commands and records what the replies prove."""

import contextlib
from collections.abc import Callable

from msgspec.structs import replace

from tenantshift.catalog.moves import MoveTransitions
from tenantshift.catalog.records import MoveRecord
from tenantshift.orchestrator.consistency.live_copy import fetch_placement, revoke_import
from tenantshift.orchestrator.consistency.tenant_repair import repair_active_copy
from tenantshift.orchestrator.core.command_sender import (
    LONG_POLL_SECONDS,
    REPLY_TIMEOUT_SECONDS,
    CommandHeader,
)
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.orchestrator.workflows.moves import advance_move
from tenantshift.orchestrator.workflows.staged_moves import get_blocked_interval
from tenantshift.protocol.commands import (
    AbortExport,
    ActivateImport,
    CopyStatus,
    DiscardImport,
    ExportState,
    ExportStatus,
    FenceCopy,
    RunExport,
    StageImport,
    StartImport,
)
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    FailureCause,
    RefusedError,
    StaleEpochError,
    TenantshiftError,
    attribute_errors,
)
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.types import (
    CopyRole,
    MoveParameters,
    MovePhase,
    ServerEndpoint,
    UsageReport,
)

PROMPT_ACTIVATION_SECONDS = 1.0
COPIED_BYTES_PER_SECOND = 100e6
MAX_OUTAGE_SECONDS = 900.0

_HANDED_OFF_WITHOUT_TOKEN = ExportStatus(ExportState.HANDED_OFF)


def compute_progress_timeout(settings: OrchestratorSettings, move: MoveRecord) -> float:
    """A large move outlasts an outage for about as long as its copy would take again."""
    copy_seconds = min(move.footprint.size_bytes / COPIED_BYTES_PER_SECOND, MAX_OUTAGE_SECONDS)
    return max(settings.move_progress_timeout_seconds, copy_seconds)


class MoveSteps:
    def __init__(self, core: OrchestratorCore, move: MoveRecord) -> None:
        self._core = core
        self._move = move
        self._send = core.commands.send
        is_staged = move.is_source_staged or move.is_target_staged
        self._send_release = core.commands.send_queued if is_staged else self._send

    @property
    def is_target_erased(self) -> bool:
        """A server erases itself only while it can have prepared no import."""
        move, fleet = self._move, self._core.fleet
        has_ended = fleet.has_ended_incarnation(move.target, move.target_incarnation)
        return has_ended and not fleet.is_lost(move.target)

    async def copy_tenant(self) -> None:
        """Start both sides, and learn of the handoff from whichever server answers."""
        spec, move, get_header = (
            self._build_spec(),
            self._move,
            self._core.commands.get_start_header,
        )
        try:
            with attribute_errors(FailureCause.TARGET):
                header = get_header(move.target, move.target_incarnation, move.id)
                target_status = await self._send(StartImport(spec, **header))
        except StaleEpochError as error:  # The target has done nothing wrong.
            raise RefusedError(f"the import was revoked after a restart: {error}") from None
        if target_status.role is CopyRole.ACTIVE:
            with contextlib.suppress(*TRANSIENT_ERRORS):  # The release of the source repeats it.
                await self.fence_source(PROMPT_ACTIVATION_SECONDS)
        try:
            header = get_header(move.source, move.source_incarnation, move.id)
            export = RunExport(spec, LONG_POLL_SECONDS, **header)
            with attribute_errors(FailureCause.SOURCE):
                status = await self._send(export)
        except TenantshiftError:  # A source with an old disk may refuse a move that it has made.
            if target_status.role is not CopyRole.ACTIVE:
                raise
            status = _HANDED_OFF_WITHOUT_TOKEN
        if status.state is ExportState.HANDED_OFF:
            await self._publish_handoff(status)
        elif status.state is ExportState.STAGED:
            await self._stage_import(status.reason)
        else:
            await self._record_export_status(status)

    async def _stage_import(self, blocker: str) -> None:
        move = self._move
        command = StageImport(move.target_copy, move.run_number, **self._get_target_header())
        with attribute_errors(FailureCause.TARGET):
            status = await self._send(command)
        if status.role is CopyRole.IMPORTING:
            await self._advance(
                "stage", lambda change: change.record_staging(move.run_number, blocker)
            )
        else:
            await self.record_import_status(status)

    async def _publish_handoff(self, export: ExportStatus) -> None:
        """Record the handoff and publish in one transaction, unless the target is slow or down."""
        reach_failpoint("orchestrator.before_handoff")
        try:
            report = export.activation_report or await self._activate_import(
                export.token, PROMPT_ACTIVATION_SECONDS
            )
        except TenantshiftError:
            await self._record_export_status(export)
            return

        def record_and_publish(change: MoveTransitions) -> None:
            change.record_handoff(export.token, export.write_pause_ms, export.handoff_time)
            change.publish_route(report)

        await self._advance("publish", record_and_publish)
        reach_failpoint("orchestrator.after_handoff")

    async def publish_route(self) -> None:
        report = await self._activate_import(self._move.token, REPLY_TIMEOUT_SECONDS)
        await self._advance("publish", lambda change: change.publish_route(report))

    async def _activate_import(self, token: bytes, timeout_seconds: float) -> UsageReport:
        move = self._move
        activation = ActivateImport(
            move.target_copy, token, server=move.target, incarnation=move.target_incarnation
        )
        return (await self._send(activation, timeout_seconds)).report

    async def fence_source(self, timeout_seconds: float = REPLY_TIMEOUT_SECONDS) -> CopyStatus:
        """Fence the source's copy if an old disk has made it active again after its handoff."""
        command = FenceCopy(self._build_spec(), **self._get_source_header())
        return await self._send(command, timeout_seconds)

    async def abort_export(self) -> None:
        reason = self._move.abort_reason or "the target was declared lost"
        spec, header = self._build_spec(), self._get_source_header()
        is_lost = self._core.fleet.is_lost(self._move.target) or self.is_target_erased
        status = await self._send_release(
            AbortExport(spec, reason, LONG_POLL_SECONDS, is_lost, **header)
        )
        await self._record_export_status(status)

    async def discard_import(self) -> None:
        await self.record_import_status(await self.send_discard())

    async def send_discard(self) -> CopyStatus:
        """Until the abort is recorded, the target keeps an import that it has prepared."""
        copy, header = self._move.target_copy, self._get_target_header()
        is_aborted = self._move.phase is MovePhase.ABORTED
        return await self._send_release(
            DiscardImport(copy, is_aborted, LONG_POLL_SECONDS, **header)
        )

    async def record_import_status(self, status: CopyStatus) -> None:
        def record_discard(change: MoveTransitions) -> None:
            change.record_abort("the target discarded the import")
            if status.role is None:
                change.release_target(status.report)

        def record_lost_abort(change: MoveTransitions) -> None:
            change.report_rollback(self._move.source, f"it lost the handoff of {self._move.id}")
            change.release_target(status.report)

        if self._move.phase is MovePhase.ABORTED and status.role not in (CopyRole.DELETING, None):
            if status.role is CopyRole.ACTIVE:
                await self._repair_activated_import()
            await self._advance("discard", record_lost_abort)
        elif status.role is CopyRole.ACTIVE:
            await self._record_export_status(_HANDED_OFF_WITHOUT_TOKEN)
        elif status.role in (CopyRole.DELETING, None):
            await self._advance("discard", record_discard)

    async def _repair_activated_import(self) -> None:
        """Publish or fence the target's copy while the move is open, so it is never unreported."""
        move = self._move
        placement = await fetch_placement(self._core, move.tenant)
        if (placement.server, placement.epoch) != (move.target, move.epoch):
            await repair_active_copy(self._core, move.target, move.target_copy, placement)

    async def _record_export_status(self, status: ExportStatus) -> None:
        def record_handoff(change: MoveTransitions) -> None:
            change.record_handoff(status.token, status.write_pause_ms, status.handoff_time)

        def record_abort(change: MoveTransitions) -> None:
            change.record_abort(
                status.reason or "the source aborted the export", status.failure_cause
            )
            if change.move.phase is MovePhase.ABORTED:
                change.release_source(None)

        def record_trusted_abort(change: MoveTransitions) -> None:
            if change.move.is_source_suspect == self._move.is_source_suspect:
                record_abort(change)

        def record_lost_prepare(change: MoveTransitions) -> None:
            change.report_rollback(self._move.target, f"it lost the prepare of {self._move.id}")
            change.release_source(None)

        if status.state is ExportState.HANDED_OFF and self._move.phase is MovePhase.ABORTED:
            await self._advance("abort", record_lost_prepare)
        elif status.state is ExportState.HANDED_OFF:
            await self._advance("handoff", record_handoff)
        elif status.state is ExportState.ABORTED and await self._has_target_overruled_source():
            await self.fence_source()
            await self._record_export_status(_HANDED_OFF_WITHOUT_TOKEN)
        elif status.state is ExportState.ABORTED:
            await self._advance("abort", record_trusted_abort)

    async def _has_target_overruled_source(self) -> bool:
        """Ask the target about a suspect source's abort, which would let its copy move again."""
        move = self._move
        has_ended = self._core.fleet.has_ended_incarnation(move.target, move.target_incarnation)
        if move.phase is not MovePhase.COPYING or has_ended or not move.is_source_suspect:
            return False
        return (await revoke_import(self._core, move)).role is CopyRole.ACTIVE

    async def _advance(self, step_name: str, apply: Callable[[MoveTransitions], None]) -> None:
        await advance_move(self._core, self._move, step_name, apply)

    def _get_source_header(self) -> CommandHeader:
        return self._core.commands.get_header(self._move.source, self._move.source_incarnation)

    def _get_target_header(self) -> CommandHeader:
        return self._core.commands.get_header(self._move.target, self._move.target_incarnation)

    def _get_endpoint(self, server_name: str, incarnation: int) -> ServerEndpoint:
        fleet = self._core.fleet
        if server_name not in fleet.servers:  # It was removed, and the other side rolls back.
            return ServerEndpoint(server_name, incarnation, generation=0, addresses=())
        return replace(fleet.get_endpoint(fleet.servers[server_name]), incarnation=incarnation)

    def _build_spec(self) -> MoveParameters:
        move, settings = self._move, self._core.settings
        source = self._get_endpoint(move.source, move.source_incarnation)
        pause_ms = settings.max_write_pause_ms or DRIVERS[source.driver].default_max_write_pause_ms
        if move.escalated_run_count:
            pause_ms = max(pause_ms, settings.blocked_write_pause_ms)
        return MoveParameters(
            move_id=move.id,
            tenant=move.tenant,
            source=source,
            source_epoch=move.source_epoch,
            target=self._get_endpoint(move.target, move.target_incarnation),
            epoch=move.epoch,
            strategy=move.strategy,
            footprint=move.footprint,
            pause=move.pause,
            run_number=move.run_number,
            is_stage_only=move.is_stage_only,
            is_escalated=move.escalated_run_count > 0,
            ends_blocking_sessions=move.ends_blocking_sessions and move.escalated_run_count > 1,
            min_blocked_seconds=get_blocked_interval(settings),
            max_write_pause_ms=pause_ms,
            progress_timeout_seconds=compute_progress_timeout(settings, move),
        )
