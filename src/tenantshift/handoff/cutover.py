"""One run of an export: copy, then stage, or freeze, prepare, hand off and deliver the token."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

import structlog

from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.handoff.driver import ProgressCallback
from tenantshift.handoff.primary import Primary
from tenantshift.handoff.records import ACTIVATED_ROLES, ExportStaged, HandoffCommitted
from tenantshift.handoff.stall import StallTracker
from tenantshift.handoff.tokens import compute_token, hash_token
from tenantshift.protocol.commands import ActivateImport, ConfirmCopy, FreezePoint, PrepareImport
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    CutoverBlockedError,
    FailureCause,
    RefusedError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import MoveParameters, Strategy, UsageReport

RETRY_DELAYS_SECONDS = (0.1, 0.4, 1.0, 2.0, 4.0, 8.0, 0.0)
"""The least wait after each failed freeze. Together they outlast a restart of the target."""
FREEZE_TIMEOUT_FRACTION = 0.9
"""The part of `max_write_pause` after which a freeze ends. The rest is for the queued writes."""
UNFROZEN_TO_FROZEN_RATIO = 4
"""After a failed freeze the tenant runs this many times as long, which keeps 80% of its goodput."""
PAUSED_CATCH_UP_INTERVAL_SECONDS = 1.0
TOKEN_TIMEOUT_SECONDS = 1.0

logger = structlog.get_logger()


def check_prepared_lsn(point: FreezePoint, prepared_lsn: int) -> None:
    """Only a reply to the current freeze allows the handoff."""
    if prepared_lsn != point.lsn:
        raise UnavailableError(f"the target prepared lsn={prepared_lsn}, expected lsn={point.lsn}")


class _BlockedTooLongError(Exception):
    """Ends the attempts of a run, which then stages its copy."""


class Cutover:
    def __init__(
        self,
        primary: Primary,
        client: ServerClient,
        move: MoveParameters,
        get_wall_time: Callable[[], float],
    ) -> None:
        self._primary = primary
        self._get_wall_time = get_wall_time
        self._driver = primary.driver
        self._client = client
        self._get_time = asyncio.get_running_loop().time
        self._is_token_delivered = False
        self._started_at = self._get_time()
        self._blocked_deadline = math.inf
        self._blocker = ""  # of the latest attempt
        self.move = move
        self.copied_bytes = 0
        self.stall = StallTracker()
        self.abort_reason = ""
        self.is_target_lost = False
        self.failure_cause: FailureCause | None = None
        self.write_pause_ms: float | None = None
        self.activation_report: UsageReport | None = None

    async def run(self) -> None:
        """Return once the move is handed off or staged. After `RefusedError` it must abort."""
        await self.unfreeze()  # A PostgreSQL freeze outlives the primary that began it.
        if self.move.is_stage_only:
            await self._stage(blocker="")
            return
        try:
            await self._hand_off()
        except _BlockedTooLongError as error:
            await self.unfreeze()
            await self._stage(str(error))

    async def _stage(self, blocker: str) -> None:
        await self._copy(self._driver.stage_copy)
        await self.unfreeze()  # Also ends any throttling of the tenant.
        await self.close_export()
        await self._primary.commit(ExportStaged(self.move, blocker))

    async def close_export(self) -> None:
        await self._primary.problems.tasks.retry_action(
            f"closing the export of {self.move.move_id}",
            lambda: self._driver.close_export(self.move),
        )

    async def _hand_off(self) -> None:
        for delay_seconds in RETRY_DELAYS_SECONDS:
            await self._catch_up()
            while self._is_paused():
                await self.unfreeze()  # Also ends any throttling of the tenant.
                await asyncio.sleep(PAUSED_CATCH_UP_INTERVAL_SECONDS)
                await self._catch_up()
            frozen_at = self._get_time()
            if point := await self._freeze_and_prepare():
                self._record_pause(frozen_at)  # A command may ask as soon as the record applies.
                # No timeout: once this write has started, only its outcome may end the freeze.
                await self._primary.commit(
                    HandoffCommitted(self.move, point.lsn, self._get_wall_time())
                )
                self._record_pause(frozen_at)
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    await self.send_token()
                self._record_pause(frozen_at)
                return
            await self.unfreeze()
            frozen_seconds = self._get_time() - frozen_at
            await asyncio.sleep(max(delay_seconds, frozen_seconds * UNFROZEN_TO_FROZEN_RATIO))
        if self._blocker:
            raise _BlockedTooLongError(self._blocker)
        raise RefusedError(
            f"{len(RETRY_DELAYS_SECONDS)} cutover attempts failed: {self.stall.last_error}",
            cause=self.stall.last_cause,
        )

    def _is_paused(self) -> bool:
        export = self._primary.state.find_export(self.move)
        return export is not None and export.move.pause.is_paused

    async def unfreeze(self) -> None:
        await retry_transient_errors(lambda: self._driver.unfreeze(self.move), self._record_error)

    async def _catch_up(self) -> None:
        async def copy_unless_blocked(move: MoveParameters, report: ProgressCallback) -> None:
            if self._blocker and self._get_time() >= self._blocked_deadline:
                raise _BlockedTooLongError(self._blocker)
            await self._driver.copy_until_caught_up(move, report)

        await self._copy(copy_unless_blocked)
        self._blocker = ""

    async def _copy(
        self, transfer: Callable[[MoveParameters, ProgressCallback], Awaitable[None]]
    ) -> None:
        timeout_seconds, stall = self.move.progress_timeout_seconds, self.stall
        stall.start_attempt()

        def report_progress(byte_count: int) -> None:
            self.copied_bytes += byte_count
            stall.record_progress(byte_count)

        copying = asyncio.ensure_future(
            retry_transient_errors(lambda: transfer(self.move, report_progress), self._record_error)
        )
        try:
            while not copying.done():
                remaining_seconds = timeout_seconds - stall.get_stalled_seconds()
                if remaining_seconds <= 0:
                    detail = f": {stall.last_error}" if stall.last_error else ""
                    raise RefusedError(
                        f"the copy made no progress for {timeout_seconds:g} s{detail}",
                        cause=stall.last_cause,
                    )
                await asyncio.wait([copying], timeout=remaining_seconds)
            copying.result()
        finally:
            if copying.cancel():
                await asyncio.wait([copying])

    async def _freeze_and_prepare(self) -> FreezePoint | None:
        """Return the point at which the target is prepared, or None after a transient failure."""
        move, server_key = self.move, self._primary.state.server_key
        timeout_seconds = move.max_write_pause_ms / 1000 * FREEZE_TIMEOUT_FRACTION
        entry = self._primary.state.copies.get(move.source_copy)
        tenant_id = entry.tenant_id if entry else ""  # The freeze refuses an absent copy.
        await reach_task_failpoint("server.before_freeze")
        point = None
        try:
            async with asyncio.timeout(timeout_seconds):
                point = await self._driver.freeze(move)
                await reach_task_failpoint("server.after_freeze")
                token = compute_token(server_key, move.target_copy, point.lsn, move.run_number)
                request = PrepareImport(
                    move.target_copy,
                    point,
                    hash_token(token),
                    self._primary.generation,
                    tenant_id,
                    move.run_number,
                    server=move.target.name,
                    incarnation=move.target.incarnation,
                )
                prepared_lsn = await self._client.call(move.target, request, timeout_seconds)
            check_prepared_lsn(point, prepared_lsn)
        except TimeoutError:
            message = f"not prepared within max_write_pause_ms={move.max_write_pause_ms}"
            if move.strategy is Strategy.DUMP:
                self._record_error(UnavailableError(message, cause=FailureCause.STRATEGY))
            elif point is None and not move.is_escalated:  # A longer pause may suffice.
                self._record_error(CutoverBlockedError(message))
            else:
                self._record_error(UnavailableError(message))
        except TRANSIENT_ERRORS as error:
            self._record_error(error)
        else:
            return point
        return None

    async def is_target_activated(self) -> bool:
        """Return whether the target answers that a token has activated its copy."""
        target = self.move.target
        request = ConfirmCopy(
            self.move.target_copy, False, server=target.name, incarnation=target.incarnation
        )
        try:
            status = await self._client.call(target, request, TOKEN_TIMEOUT_SECONDS)
        except TenantshiftError:
            return False
        return status.role in ACTIVATED_ROLES

    async def send_token(self) -> None:
        """Activate the target, unless it has already answered."""
        if self._is_token_delivered or not self._primary.state.is_handed_off(self.move):
            return
        target = self.move.target
        request = ActivateImport(
            self.move.target_copy,
            self._primary.state.compute_handoff_token(self.move.tenant),
            server=target.name,
            incarnation=target.incarnation,
        )
        # A refusal means that the target's copy has already moved on or been deleted.
        with contextlib.suppress(RefusedError):
            status = await self._client.call(target, request, TOKEN_TIMEOUT_SECONDS)
            self.activation_report = status.report
        self._is_token_delivered = True

    def _record_pause(self, frozen_at: float) -> None:
        self.write_pause_ms = (self._get_time() - frozen_at) * 1000

    def _record_error(self, error: TenantshiftError) -> None:
        if str(error) != self.stall.last_error:
            logger.info("export_retrying", move_id=self.move.move_id, error=str(error))
        self.stall.record_error(error)
        self._blocker = str(error) if isinstance(error, CutoverBlockedError) else ""
        if self._blocker and self._blocked_deadline == math.inf:
            # A resumption may repeat this run's work, so the run waits as long as that work took.
            now = self._get_time()
            self._blocked_deadline = now + max(
                self.move.min_blocked_seconds, now - self._started_at
            )
