"""Follows the open moves, and writes to each moving tenant every 5 ms around its cutover."""

import asyncio
import os
import random
import time
from collections.abc import Callable
from pathlib import Path

from tenantshift.verification.admin_client import CheckerAdminClient, ControlPlaneUnavailableError
from tenantshift.verification.endpoints import ProcessEntry
from tenantshift.verification.history import Move, MoveInterval, Origin
from tenantshift.verification.sampling import scan_directory
from tenantshift.verification.session import TrafficSession, sleep_until

PROBE_INTERVAL_SECONDS = 0.005
SECONDS_AFTER_CUTOVER = 0.25
_POLL_TIMEOUT_SECONDS = 2.0
_PROGRESS_INTERVAL_SECONDS = 0.02
_SAMPLED_FILE_COUNT = 40
_MAX_MISSING_FILE_COUNT = 6


class _CopyProgress:
    """Estimates a copy's progress from a sample of the source's file names.

    Probing for the whole move would make the tenant look hot, and so change the planner's choices.
    A copy whose directories are not on this machine always counts as nearly complete.
    """

    def __init__(self, move: Move, members: list[ProcessEntry]) -> None:
        def get_directories(server: str) -> list[Path]:
            return [Path(item.data_dir, "tenants") for item in members if item.server == server]

        pattern = f"{move.tenant}.*"
        sources = [path for parent in get_directories(move.source) for path in parent.glob(pattern)]
        self._targets = [
            f"{parent}/{move.tenant}.{move.epoch}" for parent in get_directories(move.target)
        ]
        entries = scan_directory(str(sources[0])) if sources and self._targets else []
        sample = random.sample(entries, min(len(entries), _SAMPLED_FILE_COUNT))
        self._missing_names = [entry.name for entry in sample]

    def is_nearly_complete(self) -> bool:
        missing_count = 0
        for name in list(self._missing_names):
            if any(os.access(f"{target}/{name}", os.F_OK) for target in self._targets):
                self._missing_names.remove(name)
            elif (missing_count := missing_count + 1) > _MAX_MISSING_FILE_COUNT:
                return False
        return True


class PauseProbe:
    def __init__(self, session: TrafficSession) -> None:
        self._session = session
        self._workload = session.settings.workload
        self._eligible_tenants = set(self._workload.tenants) - set(self._workload.probed_tenants)
        self._open_intervals: dict[str, MoveInterval] = {}
        self._probed_move_count = 0

    async def run(self) -> None:
        for tenant in self._workload.probed_tenants:
            self._session.tasks.create_task(self._write_while(tenant, lambda: True))
        admin = CheckerAdminClient(self._session.settings.endpoints, _POLL_TIMEOUT_SECONDS)
        while not self._session.is_stopping:
            try:
                self._update_open_moves(await asyncio.to_thread(admin.list_moves))
            except ControlPlaneUnavailableError:
                self._update_open_moves([item.move for item in self._open_intervals.values()])
            await asyncio.sleep(self._workload.move_poll_interval_seconds)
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
                if move.phase == "copying" and move.tenant in self._eligible_tenants:
                    self._session.tasks.create_task(self._probe_move(move))
            self._open_intervals[move.id].move = move

    async def _probe_move(self, move: Move) -> None:
        def is_before_cutover() -> bool:
            is_open = move.id in self._open_intervals
            return is_open and self._session.get_epoch(move.tenant) < move.epoch

        progress = _CopyProgress(move, self._session.settings.endpoints.local_members)
        while is_before_cutover() and not progress.is_nearly_complete():
            await asyncio.sleep(_PROGRESS_INTERVAL_SECONDS)
        if is_before_cutover() and self._probed_move_count < self._workload.max_probed_moves:
            self._probed_move_count += 1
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
