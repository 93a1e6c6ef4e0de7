"""Follows the open moves, and writes to each moving tenant every 5 ms until after its cutover."""

import asyncio
import time
from collections.abc import Callable

from tenantshift.verification.admin_client import AdminClient, ControlPlaneUnavailableError
from tenantshift.verification.history import Move, MoveInterval, Origin
from tenantshift.verification.session import Session, sleep_until

PROBE_INTERVAL_SECONDS = 0.005
SECONDS_AFTER_CUTOVER = 0.25
_POLL_INTERVAL_SECONDS = 0.05
_POLL_TIMEOUT_SECONDS = 2.0


class PauseProbe:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._workload = session.settings.workload
        self._eligible_tenants = set(self._workload.tenants) - set(self._workload.probed_tenants)
        self._open_intervals: dict[str, MoveInterval] = {}
        self._probed_move_count = 0

    async def run(self) -> None:
        for tenant in self._workload.probed_tenants:
            self._session.tasks.create_task(self._write_while(tenant, lambda: True))
        admin = AdminClient(self._session.settings.endpoints, _POLL_TIMEOUT_SECONDS)
        while not self._session.is_stopping:
            try:
                self._update_open_moves(await asyncio.to_thread(admin.list_moves))
            except ControlPlaneUnavailableError:
                self._update_open_moves([item.move for item in self._open_intervals.values()])
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        self._update_open_moves([])

    def _update_open_moves(self, moves: list[Move]) -> None:
        now = time.monotonic()
        for move_id in self._open_intervals.keys() - {move.id for move in moves}:
            interval = self._open_intervals.pop(move_id)
            interval.last_seen_at = now
            self._session.writer.append(interval)
        for move in moves:
            if move.id not in self._open_intervals:
                self._open_intervals[move.id] = MoveInterval(move, now, now)
                if self._should_probe(move):
                    self._probed_move_count += 1
                    self._session.tasks.create_task(self._probe_move(move))
            self._open_intervals[move.id].move = move

    def _should_probe(self, move: Move) -> bool:
        return (
            move.phase == "copying"
            and move.tenant in self._eligible_tenants
            and self._probed_move_count < self._workload.max_probed_moves
        )

    async def _probe_move(self, move: Move) -> None:
        def is_before_cutover() -> bool:
            is_open = move.id in self._open_intervals
            return is_open and self._session.get_epoch(move.tenant) < move.epoch

        await self._write_while(move.tenant, is_before_cutover)
        self._probed_move_count -= 1

    async def _write_while(self, tenant: str, condition: Callable[[], bool]) -> None:
        """Writes until `SECONDS_AFTER_CUTOVER` after `condition` was last true."""
        session = self._session
        due_at = last_true_at = time.monotonic()
        while not session.is_stopping and due_at < last_true_at + SECONDS_AFTER_CUTOVER:
            write = session.create_insert(Origin.PAUSE_PROBE, tenant, due_at)
            session.tasks.create_task(session.execute_operation(write))
            due_at += PROBE_INTERVAL_SECONDS
            await sleep_until(due_at)
            if condition():
                last_true_at = due_at
