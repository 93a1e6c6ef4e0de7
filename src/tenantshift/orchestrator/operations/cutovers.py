"""Resumes one server's staged moves, a few at a time, because the server now has live tenants."""

import asyncio
from collections import defaultdict

from tenantshift.catalog.admission import AdmissionError
from tenantshift.catalog.records import MoveRecord
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationStoppedError,
    read_running_operation,
)
from tenantshift.orchestrator.operations.context import OperationContext
from tenantshift.orchestrator.operations.scheduler import POLL_INTERVAL_SECONDS
from tenantshift.orchestrator.operations.staging_records import StagingRecord
from tenantshift.orchestrator.workflows.moves import resume_move
from tenantshift.planner.cutover_limit import CutoverLimit
from tenantshift.planner.timing import LARGE_TENANT_BYTES
from tenantshift.protocol.types import MovePhase


def list_inbound_moves(fleet: FleetView, target: str) -> list[MoveRecord]:
    """Return the moves that hold an inbound slot of `target`."""
    reservations = fleet.get_capacity(target).reservations.values()
    return list(filter(None, (fleet.open_moves.get(item.workflow_id) for item in reservations)))


class CutoverQueue:
    """The quietest tenants go first, so that the target has little traffic for the longest time.

    Only large tenants precede them, whose long catch-ups then overlap with the other cutovers.
    """

    def __init__(self, context: OperationContext, staging: StagingRecord) -> None:
        self._context = context
        self._fleet = context.core.fleet
        self._staging = staging
        self._queues: dict[str, list[tuple[float, int, str]]] = {}
        """By source, each move's rank, which ends with its ID. The next move is the last."""
        self._rates: dict[str, float] = {}  # by tenant
        self._resumed_tenants: set[str] = set()
        self._limit = CutoverLimit(context.core.settings.max_concurrent_cutovers)

    async def start_cutovers(self) -> None:
        """Resume the next move if the limits allow it now. Otherwise wait for a short time."""
        if not self._queues:
            await self._fill_queues()
        if (move := self._select_move()) is None:
            capacity = self._fleet.get_capacity(self._staging.target)
            await self._context.waiter.wait_until(
                lambda: (
                    self._select_move() is not None
                    or self._fleet.get_capacity(self._staging.target) is not capacity
                ),
                POLL_INTERVAL_SECONDS,
            )
            return

        def check_operation(transaction: RecordTransaction) -> None:
            read_running_operation(transaction, self._staging.operation_id)

        keys = [OPERATIONS[self._staging.operation_id]]
        hosts = self._context.scheduler.hosts
        hosts.count_admission(move.source, move.target, 1, is_cutover=True)
        try:
            await resume_move(self._context.core, move, keys, check_operation)
        except (AdmissionError, OperationStoppedError):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            return
        finally:
            hosts.count_admission(move.source, move.target, -1, is_cutover=True)
        self._resumed_tenants.add(move.tenant)
        rate, now = self._rates.get(move.tenant, 0.0), asyncio.get_running_loop().time()
        self._context.history.loads.renew_rate(move.tenant, rate, now)

    async def _fill_queues(self) -> None:
        moves_by_source = defaultdict[str, list[MoveRecord]](list)
        for move in self._fleet.staged_moves.get_by_target(self._staging.target).values():
            if _is_resumable(move):
                moves_by_source[move.source].append(move)
        for source, moves in moves_by_source.items():
            usages = await self._context.reader.read_usage(source) or ()
            self._rates |= {usage.tenant: usage.request_rate for usage in usages}
            self._queues[source] = sorted(map(self._rank_move, moves), reverse=True)

    def _rank_move(self, move: MoveRecord) -> tuple[float, int, str]:
        if (size_bytes := move.footprint.size_bytes) >= LARGE_TENANT_BYTES:
            return -1.0, -size_bytes, move.id
        return self._rates.get(move.tenant, 0.0), size_bytes, move.id

    def _select_move(self) -> MoveRecord | None:
        scheduler, target = self._context.scheduler, self._staging.target
        staged = self._fleet.staged_moves.get_by_target(target)
        for source, queue in list(self._queues.items()):
            while queue and not _is_resumable(staged.get(queue[-1][-1])):
                queue.pop()
            if not queue:
                del self._queues[source]
        now = asyncio.get_running_loop().time()
        if not self._limit.allows_start(self._list_running_move_ids(), now):
            return None
        # Failed copies delay no cutover. A failed cutover does, so that few staged copies are lost.
        failed_tenants = self._context.history.failures.list_failed_tenants()
        obeys_delays = not self._resumed_tenants.isdisjoint(failed_tenants)
        candidates = [
            queue[-1]
            for source, queue in self._queues.items()
            if not scheduler.explain_wait(
                self._staging.operation_id,
                source,
                target,
                obeys_delays=obeys_delays,
                is_cutover=True,
            )
        ]
        return staged[min(candidates)[-1]] if candidates else None

    def _list_running_move_ids(self) -> list[str]:
        """A stalled move does no work, so it does not count."""
        return [
            move.id
            for move in list_inbound_moves(self._fleet, self._staging.target)
            if move.phase is MovePhase.COPYING and not self._fleet.describe_stall(move)
        ]


def _is_resumable(move: MoveRecord | None) -> bool:
    return move is not None and move.is_stage_only and not move.pause.is_paused
