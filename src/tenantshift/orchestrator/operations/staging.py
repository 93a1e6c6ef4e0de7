"""Takes an empty server from its first staged copy to its last cutover.

    copying -> syncing -> cutting_over
       `----------`------------`-> cancelling

Drains and fills plan and queue the copies. See journal/design/chains.md.
"""

import asyncio
import itertools
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.keys import SERVERS
from tenantshift.catalog.records import MoveRecord, ServerRecord
from tenantshift.catalog.servers import set_server_state
from tenantshift.catalog.sync_states import request_durable
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.operation_records import OPERATIONS, set_stages
from tenantshift.orchestrator.operations.archive import cancel_moves
from tenantshift.orchestrator.operations.context import SchedulingWorkflow
from tenantshift.orchestrator.operations.cutovers import CutoverQueue, list_inbound_moves
from tenantshift.orchestrator.operations.drain import count_unmoved_tenants
from tenantshift.orchestrator.operations.scheduler import POLL_INTERVAL_SECONDS
from tenantshift.orchestrator.operations.server_states import change_server
from tenantshift.orchestrator.operations.staging_records import (
    STAGINGS,
    StagingPhase,
    StagingRecord,
    get_staging_keys,
    open_staging,
)
from tenantshift.planner.campaign import Stage, list_servers
from tenantshift.protocol.admin import RebuildSpec
from tenantshift.protocol.failpoints import reach_failpoint, reach_task_failpoint
from tenantshift.protocol.types import ServerState, SyncState

IDLE_TIMEOUT_SECONDS = 5.0
"""How long the cutovers wait for a tenant that has no move, such as one whose copy has failed."""
CHAIN_TIMEOUT_FACTOR = 5
"""A chain waits this many times as long as a move for its target, which has no good substitute."""
_CONVERTED_STAGES = (Stage.FILLING, Stage.CHECKING, Stage.DONE)


class StagingWorkflow(SchedulingWorkflow[StagingRecord]):
    kind = "staging"
    table = STAGINGS

    async def run_step(self, record: StagingRecord) -> None:
        if record.phase is StagingPhase.CANCELLING:
            await self._cancel_moves(record)
            return
        outage, idleness = _Timer(), _Timer()
        cutovers = CutoverQueue(self._context, record)
        while self._context.stagings.get(record.target) == record:
            server = self._fleet.servers.get(record.target)
            if server is None or self._is_abandoned(record, server, outage):
                await self._set_phase(record, StagingPhase.CANCELLING)
            elif server.incarnation != record.incarnation:
                await self._reopen_staging(record, server)
            elif record.phase is StagingPhase.COPYING:
                await self._wait_for_copies(record, idleness)
            elif record.phase is StagingPhase.SYNCING:
                await self._wait_for_durability(record)
            elif any(move.is_undecided for move in self._iterate_moves(record)):
                await cutovers.start_cutovers()
            elif not await self._close_staging(record):
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _is_abandoned(self, record: StagingRecord, server: ServerRecord, outage: "_Timer") -> bool:
        """Whether the operation has ended, or the target was withdrawn or has failed for long."""
        operation = self._context.operations.get(record.operation_id)
        if operation is None or operation.state.is_final or server.is_lost:
            return True
        if server.state is not ServerState.ACTIVE:
            is_converted_again = server.operation_id == operation.id
            return not (is_converted_again or _awaits_restoration(server))
        is_usable = self._fleet.is_available(server) and not (
            record.phase is StagingPhase.COPYING and self._fleet.find_import_blocker(server)
        )
        is_usable = is_usable and not self._lacks_standby(record)
        timeout_seconds = self._context.core.settings.move_progress_timeout_seconds
        if record.source is not None:
            timeout_seconds *= CHAIN_TIMEOUT_FACTOR
        return outage.measure_seconds(is_running=not is_usable) > timeout_seconds

    def _lacks_standby(self, record: StagingRecord) -> bool:
        """Whether the target's cutovers would wait, because a source has more live standbys."""
        standbys = self._fleet.get_resources(record.target).standbys
        if standbys is None or not standbys.is_degraded:
            return False
        counts = (
            self._fleet.get_resources(s).live_standby_count for s in self._list_sources(record)
        )
        return not all(standbys.can_replace(count) for count in counts if count is not None)

    async def _reopen_staging(self, record: StagingRecord, server: ServerRecord) -> None:
        """The target has lost its copies, and starts again once it is back in service."""
        if not self._fleet.accepts_tenants(server):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            return

        def reopen(transaction: RecordTransaction) -> None:
            if transaction.get(STAGINGS[record.target]) == record and not open_staging(
                transaction, record.target, record.operation_id, record.source
            ):
                transaction.delete(STAGINGS[record.target])

        await self._catalog.transact(get_staging_keys(record.target), reopen)

    async def _wait_for_copies(self, record: StagingRecord, idleness: "_Timer") -> None:
        await self._wait_until(lambda: not self._is_copying(record))
        sources = self._list_sources(record)
        is_idle = not self._is_copying(record) and self._can_plan(record, sources)
        is_complete = self._fleet.staged_moves.get_by_target(record.target) and not any(
            map(self._has_unplanned_tenants, sources)
        )
        if idleness.measure_seconds(is_running=is_idle) > IDLE_TIMEOUT_SECONDS or (
            is_idle and is_complete
        ):
            await reach_task_failpoint("orchestrator.before_staging_sync")
            await self._set_phase(record, StagingPhase.SYNCING)
            reach_failpoint("orchestrator.after_staging_sync")
        elif not self._is_copying(record):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _is_copying(self, record: StagingRecord) -> bool:
        """Copies that are stalled or keep failing do not count, so they delay no other tenant."""
        failures = self._context.history.failures
        if failures.is_target_failing(record.target):
            return False
        queued = self._context.scheduler.queued.iterate_moves_to([record.target])
        running = (
            move
            for move in list_inbound_moves(self._fleet, record.target)
            if not (move.is_decided or self._fleet.describe_stall(move))
        )
        tenants = itertools.chain((move.tenant for move in queued), (m.tenant for m in running))
        return not all(map(failures.is_tenant_failing, tenants))

    def _list_sources(self, record: StagingRecord) -> list[str]:
        operation = self._context.operations.get(record.operation_id)
        draining = list_servers(operation.stages, Stage.DRAINING) if operation else []
        return [name for name in draining if record.source in (None, name)]

    def _can_plan(self, record: StagingRecord, sources: list[str]) -> bool:
        """Whether the operation has had the opportunity to queue further copies."""
        context, view = self._context, self._fleet
        names = [record.target, *filter(sources.__contains__, [record.source])]
        servers = filter(None, map(view.servers.get, filter(None, names)))
        return (
            context.scheduler.is_running(record.operation_id)
            and not context.rounds.is_planning_for(record)
            and all(server.is_lost or view.is_available(server) for server in servers)
        )

    def _has_unplanned_tenants(self, source: str) -> bool:
        queued = self._context.scheduler.queued.by_source.get(source)
        return count_unmoved_tenants(self._fleet, source) > (queued.move_count if queued else 0)

    async def _wait_for_durability(self, record: StagingRecord) -> None:
        def is_durable() -> bool:
            server = self._fleet.servers.get(record.target)
            return bool(server and server.is_durable and server.incarnation == record.incarnation)

        await self._wait_until(is_durable)
        if is_durable():
            await self._set_phase(record, StagingPhase.CUTTING_OVER)
            reach_failpoint("orchestrator.before_staging_cutovers")

    async def _wait_until(self, predicate: Callable[[], bool]) -> None:
        await self._context.waiter.wait_until(predicate, POLL_INTERVAL_SECONDS)

    async def _set_phase(self, record: StagingRecord, phase: StagingPhase) -> None:
        """Every phase after the first needs a durable server."""

        def set_phase(transaction: RecordTransaction) -> None:
            if transaction.get(STAGINGS[record.target]) != record:
                return
            transaction.put(STAGINGS[record.target], replace(record, phase=phase))
            server = transaction.get(SERVERS[record.target])
            if server is not None and not (server.is_durable or server.is_lost):
                request_durable(transaction, record.target)

        await self._catalog.transact(get_staging_keys(record.target), set_phase)

    def _iterate_moves(self, record: StagingRecord) -> Iterator[MoveRecord]:
        """Yield the operation's moves to the target, except those that resume by themselves."""
        for move in list_inbound_moves(self._fleet, record.target):
            if move.operation_id == record.operation_id and not move.blocker:
                yield move
        staged = self._fleet.staged_moves.get_by_target(record.target).values()
        yield from (move for move in staged if move.is_stage_only)

    async def _cancel_moves(self, record: StagingRecord) -> None:
        await self._catalog.synchronize_mirror()
        reason = f"server {record.target} has stopped staging for operation {record.operation_id}"
        moves = [move for move in self._iterate_moves(record) if move.is_stage_only]
        await cancel_moves(self._context.core, moves, reason)
        if not await self._close_staging(record):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _close_staging(self, record: StagingRecord) -> bool:
        """After `COPYING` no staged move is admitted, so a current mirror has all of them."""
        await self._catalog.synchronize_mirror()
        moves = (move for move in self._fleet.open_moves.values() if move.target == record.target)
        if any(move.is_stage_only and not move.abort_reason for move in moves):
            return False

        def close(transaction: RecordTransaction) -> None:
            if transaction.get(STAGINGS[record.target]) == record:
                transaction.delete(STAGINGS[record.target])

        await self._catalog.transact([STAGINGS[record.target]], close)
        return True


class _Timer:
    def __init__(self) -> None:
        self._started_at: float | None = None

    def measure_seconds(self, *, is_running: bool) -> float:
        """Return for how long each call has had `is_running`."""
        now = asyncio.get_running_loop().time()
        if not is_running or self._started_at is None:
            self._started_at = now if is_running else None
            return 0.0
        return now - self._started_at


def _awaits_restoration(server: ServerRecord) -> bool:
    is_damaged = server.sync_state is SyncState.DAMAGED
    return is_damaged and server.state is ServerState.DRAINED and server.operation_id is None


class DamagedServerWorkflow(SchedulingWorkflow[ServerRecord]):
    """Returns to service a server that has erased itself after a restart with unsynced writes.

    The campaign that converted it converts it again, because the erasure undid part of its hook.
    """

    kind = "damaged_server"
    table = SERVERS

    def is_open(self, record: ServerRecord) -> bool:
        return _awaits_restoration(record)

    async def run_step(self, record: ServerRecord) -> None:
        operation_id = record.sync_operation_id or ""
        restore = partial(_restore_server, operation_id)
        await change_server(self._catalog, record.name, restore, [operation_id])


def _restore_server(
    operation_id: str, transaction: RecordTransaction, server: ServerRecord, _: object
) -> None:
    if not _awaits_restoration(server):
        return
    campaign = transaction.get(OPERATIONS[operation_id]) if operation_id else None
    if (
        campaign is not None
        and isinstance(campaign.spec, RebuildSpec)
        and not campaign.state.is_final
        and campaign.stages.get(server.name) in _CONVERTED_STAGES
    ):
        set_server_state(transaction, server.name, ServerState.DRAINED, operation_id=campaign.id)
        set_stages(transaction, campaign, {server.name: Stage.DRAINING})
    else:
        set_server_state(transaction, server.name, ServerState.ACTIVE)
