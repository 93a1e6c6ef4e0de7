"""The conditions that operations wait for. Nothing here plans or changes a record."""

import asyncio
import contextlib
from collections.abc import Callable

from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import (
    OperationRecord,
)
from tenantshift.orchestrator.operations.blockers import Blockers
from tenantshift.orchestrator.operations.move_history import MoveHistory
from tenantshift.orchestrator.operations.scheduler import (
    POLL_INTERVAL_SECONDS,
)
from tenantshift.orchestrator.operations.snapshot import (
    MAX_MEASURED_TENANTS,
    UNPUBLISHED_PHASES,
)
from tenantshift.orchestrator.operations.targets import TargetCache, Targets
from tenantshift.planner.campaign import Stage

BLOCKED_RETRY_SECONDS = 2.0
# Each attempt reads the usage of tenants from their servers, at most this many per second.
_BLOCKED_READ_RATE = 1_000


class OperationWaiter:
    def __init__(
        self, core: OrchestratorCore, history: MoveHistory, targets: TargetCache, blockers: Blockers
    ) -> None:
        self._core = core
        self._history = history
        self._targets = targets
        self._blockers = blockers

    def compute_retry_seconds(self) -> float:
        """Return how long a blocked operation waits between attempts."""
        view = self._core.fleet
        tenant_count = sum(view.get_capacity(name).placement_count for name in view.servers)
        read_count = min(tenant_count, MAX_MEASURED_TENANTS)
        return max(BLOCKED_RETRY_SECONDS, read_count / _BLOCKED_READ_RATE)

    async def wait_before_retry(self, is_resolved: Callable[[], bool] = lambda: False) -> None:
        """Return when a blocked operation should try again, at the latest when targets change.

        The end of a failed tenant's delay also ends the wait.
        """
        failures, get_time = self._history.failures, asyncio.get_running_loop().time

        def read_conditions() -> tuple[Targets, list[str]]:
            tenants = failures.list_failed_tenants()
            delayed = [name for name in tenants if failures.find_tenant_delay(name, get_time())]
            return self._targets.get_targets(), delayed

        conditions = read_conditions()
        for _ in range(round(self.compute_retry_seconds() / POLL_INTERVAL_SECONDS)):
            if read_conditions() == conditions:
                await self.wait_until(is_resolved, POLL_INTERVAL_SECONDS)

    async def wait_while_quarantined(self, record: OperationRecord) -> bool:
        """If one of the operation's servers is quarantined, report that, wait and return True."""
        for name, stage in record.stages.items():
            server = self._core.fleet.servers.get(name)
            if server and server.quarantine_reason and stage is not Stage.DONE:
                reason = f"server {name} is quarantined: {server.quarantine_reason}"
                self._blockers.set_blocker(record.id, "quarantine", reason)
                await self.wait_before_retry()
                return True
        self._blockers.set_blocker(record.id, "quarantine", None)
        return False

    async def wait_until(self, predicate: Callable[[], bool], timeout_seconds: float) -> None:
        """Return when `predicate` holds for the mirror, or after `timeout_seconds`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._core.catalog.mirror.wait_until(predicate)

    def list_open_move_ids(self, operation_id: str) -> list[str]:
        open_moves = self._core.fleet.open_moves
        return [move.id for move in open_moves.values() if move.operation_id == operation_id]

    async def wait_for_open_moves(self, operation_id: str) -> None:
        open_moves, move_ids = self._core.fleet.open_moves, self.list_open_move_ids(operation_id)
        await self._core.catalog.mirror.wait_until(lambda: open_moves.keys().isdisjoint(move_ids))

    async def wait_for_running_moves(self, operation_id: str) -> None:
        move_ids = self.list_open_move_ids(operation_id)
        while self.has_running_moves(move_ids):
            await self.wait_until(
                lambda: not self.has_running_moves(move_ids), POLL_INTERVAL_SECONDS
            )

    def has_running_moves(self, move_ids: list[str]) -> bool:
        """Ignores the moves whose cleanup waits for a server that is down."""
        return any(
            move.phase in UNPUBLISHED_PHASES or not self._core.fleet.find_unavailable_server(move)
            for move in filter(None, map(self._core.fleet.open_moves.get, move_ids))
        )
