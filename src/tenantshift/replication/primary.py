"""The primary of one generation: group commit and read confirmation."""

import asyncio
from collections import deque
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

import structlog

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.errors import (
    InvalidRequestError,
    NotPrimaryError,
    OutcomeUnknownError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.types import LogPosition
from tenantshift.replication import rules
from tenantshift.replication.autonomy import AutonomyStage
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.in_sync import InSyncTracker
from tenantshift.replication.interfaces import StateMachine
from tenantshift.replication.latency_monitor import StandbyLatencyMonitor
from tenantshift.replication.local_log import LocalLog
from tenantshift.replication.messages import IDLE_DELAY_SECONDS, AutonomyNotice, StandbyState
from tenantshift.replication.standby_link import TICK_SECONDS, StandbyLink
from tenantshift.replication.wal_format import ENTRY_OVERHEAD_BYTES, RECORD_OVERHEAD_BYTES, LogEntry

MAX_QUEUED_BATCHES = 32
MAX_ENTRIES_IN_FLIGHT = 4
RETAINED_BATCHES = 4
"""Bounds the memory that lets a standby return from a short absence without a snapshot."""

CATCH_UP_RETAINED_BATCHES = 32
REFUSAL_TICKS = 3
"""A primary that could not commit for this long refuses requests, instead of queueing them."""

STALL_TICKS = 8
"""A primary that could not commit for this long asks its standbys to replace it."""

IDLE_TICKS = 4
"""After this many without a commit, read or failed check, ticks are `IDLE_DELAY_SECONDS` longer."""

logger = structlog.get_logger()


@dataclass(slots=True)
class _EntryBatch:
    """The records of one future entry, and their callers."""

    records: list[bytes] = field(default_factory=list)
    futures: list[asyncio.Future[None]] = field(default_factory=list)
    size_bytes: int = 0
    is_urgent: bool = False


def _fail_futures(futures: Iterable[asyncio.Future[None]], error: TenantshiftError) -> None:
    for future in futures:
        if not future.done():
            future.set_exception(type(error)(*error.args))


class LogPrimary:
    """Commits one entry at a time. Records that arrive meanwhile form the next entry.

    Only an urgent entry starts earlier. The uncommitted entries with records are together no
    larger than one full entry, so they always fit in the WAL.
    """

    def __init__(
        self,
        group: ReplicaGroup,
        log: LocalLog,
        state_machine: StateMachine,
        on_serving: Callable[[], None],
        on_newer_generation: Callable[[int], None],
        step_down: Callable[[], None],
        is_ready: Callable[[], bool],
    ) -> None:
        self.generation_record = LogPosition(group.configuration.generation, log.end.index + 1)
        self.is_serving = False
        self.is_idle = False
        self.read_count = 0
        self._name = group.own.name
        self._log = log
        self._state_machine = state_machine
        self._on_serving = on_serving
        self._is_ready = is_ready
        self._on_newer_generation = on_newer_generation
        self._loop = asyncio.get_running_loop()
        self._links = [
            StandbyLink(name, self, group, log, state_machine) for name in group.get_peer_names()
        ]
        self.in_sync = InSyncTracker(group, log, self._links, self.observe_progress, step_down)
        self._queued: deque[_EntryBatch] = deque()
        self._in_flight = deque(
            [_EntryBatch()]
        )  # the log's last entries; first the generation record
        self._reads: deque[asyncio.Future[None]] = deque()  # the last of `read_count` reads
        self._blocked_ticks = 0
        self._slow_disk_ticks = 0
        self._repair_ticks = 0
        self._inactive_ticks = 0
        self._request_wakeup = Wakeup()
        self._tasks: list[asyncio.Task[None]] = []

    async def run(self, suspects: Collection[str]) -> None:
        """Lead until `stop`. `suspects` are the members that the election found unresponsive."""
        self._log.append_entry(LogEntry(self.generation_record, []))
        async with asyncio.TaskGroup() as tasks:
            self._tasks.append(tasks.create_task(self.in_sync.run()))
            if self._links:
                self._tasks.append(tasks.create_task(self._monitor_links()))
            if len(self._links) >= 2:
                self._tasks.append(tasks.create_task(self._remove_late_standbys()))
            for link in self._links:
                if link.name in suspects:
                    link.presume_failed()
                self._tasks.append(tasks.create_task(link.run()))

    def stop(self) -> None:
        """End the generation at once: nothing is sent, appended or confirmed afterwards."""
        for task in self._tasks:
            task.cancel()
        if self.is_serving:
            self.is_serving = False
            self._state_machine.stop_serving()
        error = OutcomeUnknownError(f"{self._name} stopped being the primary during the commit")
        for batch in (*self._in_flight, *self._queued):
            _fail_futures(batch.futures, error)
        self._queued.clear()
        self._fail_reads()

    def require_serving(self) -> None:
        if not self.is_serving or self._blocked_ticks >= REFUSAL_TICKS:
            raise self._build_refusal()

    def require_standby_space(self) -> None:
        """Keep the WAL reserve of a standby with a full disk, if the majority needs it."""
        for link in self.in_sync.required_links:
            if link.state and link.state.has_only_reserve:
                other_count = sum(other.is_healthy() for other in self.in_sync.required_links)
                if 1 + other_count < rules.count_majority(len(self._links) + 1):
                    raise UnavailableError(
                        f"member {link.name} cannot write a checkpoint; free disk space, "
                        "or move tenants off the server"
                    )

    def append_record(self, record: bytes) -> asyncio.Future[None]:
        self.require_serving()
        if not self._is_ready():
            raise NotPrimaryError(f"{self._name} is still fetching files from its standbys")
        queued, size_bytes = self._queued, len(record) + RECORD_OVERHEAD_BYTES
        if not queued or queued[-1].size_bytes + size_bytes > self._log.max_batch_bytes:
            self._open_batch(len(record))
        batch, future = queued[-1], self._loop.create_future()
        batch.records.append(record)
        batch.futures.append(future)
        batch.size_bytes += size_bytes
        return future

    def expedite_commit(self) -> None:
        if self._queued and not self._queued[-1].is_urgent:
            self._queued[-1].is_urgent = True
            self._loop.call_soon(self._start_entry)

    async def confirm_read(self) -> None:
        self.require_serving()
        if self._links:
            self.read_count += 1
            future = self._loop.create_future()
            self._reads.append(future)
            self._request_wakeup.notify()
            for link in self.in_sync.required_links:
                link.confirmation_wakeup.notify()
            await future

    def can_commit(self) -> bool:
        """A brief wait for a change of `in_sync` does not count."""
        return self.is_serving and self._blocked_ticks < STALL_TICKS

    def is_stalled(self) -> bool:
        is_stuck = max(self._blocked_ticks, self._slow_disk_ticks) >= STALL_TICKS
        if self._repair_ticks >= STALL_TICKS:  # A standby that has the files should take over.
            is_stuck |= any(link.is_healthy() for link in self.in_sync.required_links)
        return is_stuck or self._log.get_storage_problem() is not None

    def build_autonomy_notice(self) -> AutonomyNotice:
        return self.in_sync.autonomy.build_notice()

    def observe_standby(self, state: StandbyState) -> None:
        if state.generation > self.generation_record.generation:
            self._on_newer_generation(state.generation)
        else:
            self.observe_progress()

    def observe_progress(self) -> None:
        """Complete the commit and the reads that no longer wait for any member."""
        log, links = self._log, self.in_sync.required_links
        if self.in_sync.autonomy.stage is AutonomyStage.ANNOUNCED:
            self.in_sync.review_autonomy()
        if self._blocked_ticks and not self.in_sync.is_blocked():
            self._blocked_ticks = 0
        if self._in_flight:
            indexes = [log.durable.index, *(link.get_committable_index() for link in links)]
            log.commit_through(rules.get_commit_index(indexes, self.generation_record.index))
            while len(self._in_flight) > log.end.index - log.applied.index:
                self._finish_entry(self._in_flight.popleft())
        if self._reads:
            counts = [link.confirmed_read_count for link in links]
            confirmed_count = rules.get_confirmed_read_count(self.read_count, counts)
            while len(self._reads) > self.read_count - confirmed_count:
                future = self._reads.popleft()
                if not future.done():
                    future.set_result(None)

    def _open_batch(self, record_bytes: int) -> None:
        if record_bytes > self._log.max_batch_bytes:
            raise InvalidRequestError(
                f"a log record of {record_bytes} bytes exceeds limit={self._log.max_batch_bytes}"
            )
        if len(self._queued) >= MAX_QUEUED_BATCHES:
            raise UnavailableError(f"the commit queue of {self._name} is full")
        self._queued.append(_EntryBatch())
        self._request_wakeup.notify()
        if not self._in_flight:
            self._loop.call_soon(self._start_entry)

    def _start_entry(self) -> None:
        if self._queued and self._can_start(self._queued[0]):
            batch, uncommitted_count = self._queued.popleft(), len(self._in_flight)
            self._in_flight.append(batch)
            position = LogPosition(self.generation_record.generation, self._log.end.index + 1)
            for link in self._links:
                link.entries_wakeup.notify()
            self._log.append_entry(LogEntry(position, batch.records, uncommitted_count))
            if uncommitted_count:
                for link in self._links:
                    link.send_last_entry()

    def _can_start(self, batch: _EntryBatch) -> bool:
        if not self._in_flight:
            return True
        size_bytes = sum(other.size_bytes + ENTRY_OVERHEAD_BYTES for other in self._in_flight)
        fits = size_bytes + batch.size_bytes <= self._log.max_batch_bytes
        return batch.is_urgent and fits and len(self._in_flight) < MAX_ENTRIES_IN_FLIGHT

    def _finish_entry(self, batch: _EntryBatch) -> None:
        for future in batch.futures:
            if not future.done():
                future.set_result(None)
        if not self.is_serving:
            self.is_serving = True
            logger.info("serving", position=str(self.generation_record))
            self._on_serving()
            self.in_sync.observe_serving()
            for link in self._links:
                link.confirmation_wakeup.notify()
        self._start_entry()
        matched_indexes = [link.matched_index for link in self._links]
        self._log.discard_through(min(matched_indexes, default=self._log.end.index))

    async def _monitor_links(self) -> None:
        log, due_index = self._log, 0
        while True:
            self.review_links()
            await self._wait_for_tick()
            self._blocked_ticks = self._blocked_ticks + 1 if self.in_sync.is_blocked() else 0
            is_repairing = self.is_serving and not (
                self._is_ready() and self._state_machine.is_complete()
            )
            self._repair_ticks = self._repair_ticks + 1 if is_repairing else 0
            is_disk_slow = log.durable.index < due_index or not log.is_fence_durable()
            self._slow_disk_ticks = self._slow_disk_ticks + 1 if is_disk_slow else 0
            due_index = max(link.acknowledged_index for link in self._links)
            if self._blocked_ticks >= REFUSAL_TICKS:
                self._fail_reads()
            is_catching_up = any(link.is_catching_up() for link in self._links)
            batch_count = CATCH_UP_RETAINED_BATCHES if is_catching_up else RETAINED_BATCHES
            log.discard_through(log.end.index, batch_count * log.max_batch_bytes)

    def review_links(self) -> None:
        self.in_sync.review_links(self._log.end.index + len(self._queued))

    async def _remove_late_standbys(self) -> None:
        monitor = StandbyLatencyMonitor(
            rules.count_majority(len(self._links) + 1),
            lambda: self.in_sync.required_links,
            lambda: (self._log.durable.index, self.read_count),
        )
        while True:
            if self._log.applied == self._log.end and not self._reads:
                await self._request_wakeup.wait()
            for link in await monitor.find_late_links():
                link.presume_failed()
                self.review_links()

    async def _wait_for_tick(self) -> None:
        applied, read_count = self._log.applied, self.read_count
        await asyncio.sleep(TICK_SECONDS + (IDLE_DELAY_SECONDS if self.is_idle else 0.0))
        for link in self._links:
            link.count_tick()
        has_requests = (self._log.end, self.read_count) != (applied, read_count)
        is_healthy = not self.is_stalled() and all(link.is_healthy() for link in self._links)
        self._inactive_ticks = self._inactive_ticks + 1 if is_healthy and not has_requests else 0
        self.is_idle = self._inactive_ticks >= IDLE_TICKS

    def _fail_reads(self) -> None:
        _fail_futures(self._reads, self._build_refusal())
        self._reads.clear()

    def _build_refusal(self) -> NotPrimaryError:
        return NotPrimaryError(f"{self._name} cannot confirm with its standbys that it is primary")
