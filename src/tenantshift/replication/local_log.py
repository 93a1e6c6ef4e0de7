"""One member's copy of the log: writes entries to the WAL and applies the committed ones."""

import asyncio
from collections.abc import Callable, Sequence
from typing import NoReturn

import structlog

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.membership import ConfigurationOrder
from tenantshift.protocol.types import LogPosition
from tenantshift.replication import rules
from tenantshift.replication.interfaces import StateMachine
from tenantshift.replication.wal import WriteAheadLog
from tenantshift.replication.wal_format import Frame, LogEntry

CHECKPOINT_RETRY_SECONDS = 1.0

logger = structlog.get_logger()


class CommittedConflictError(RefusedError):
    """A primary's log lacks an entry that this member knows to be committed."""


class LocalLog:
    """Keeps `base <= applied <= durable <= end`. The entries after `base` are in memory."""

    def __init__(
        self, wal: WriteAheadLog, state_machine: StateMachine, recovered: Sequence[LogEntry]
    ) -> None:
        self.base = self.applied = self.end = state_machine.get_checkpoint_position()
        self.fenced_generation = wal.fenced_generation
        self.revoked_order = wal.revoked_order
        self.retained_bytes = 0
        self.max_batch_bytes = wal.size_bytes // 8
        self.checkpoint_problem: str | None = None  # set while checkpoints fail
        self.on_durable: Callable[[], None] = lambda: None
        self._wal = wal
        self._state_machine = state_machine
        self._entries: dict[int, LogEntry] = {}
        self._commit_index = 0
        self._failure: asyncio.Future[NoReturn] = asyncio.get_running_loop().create_future()
        self._write_finished = asyncio.Event()
        self._writer_wakeup = Wakeup()
        self._checkpoint_wakeup = Wakeup()
        self._checkpoint_lock = asyncio.Lock()
        for entry in recovered:
            self.append_entry(entry)
        self.durable = self.end
        self.commit_through(max(map(rules.get_implied_commit_index, recovered), default=0))

    async def run(self) -> None:
        """Write entries and checkpoints until cancelled. A failed write or apply propagates."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._write_entries())
            tasks.create_task(self._write_checkpoints())
            await self._failure

    def get_position(self, index: int) -> LogPosition:
        return self.base if index == self.base.index else self._entries[index].position

    def contains(self, position: LogPosition) -> bool:
        """Return whether the log includes `position`, which must be from a primary's log."""
        if position.index < self.base.index:
            return position.generation <= self.base.generation
        return position.index <= self.end.index and self.get_position(position.index) == position

    def read_frame(self, previous: LogPosition) -> Frame:
        """Return the entries after `previous`: at least one, and more up to `max_batch_bytes`."""
        entries: list[LogEntry] = []
        size_bytes = 0
        for index in range(previous.index + 1, self.end.index + 1):
            size_bytes += self._entries[index].get_size()
            if entries and size_bytes > self.max_batch_bytes:
                break
            entries.append(self._entries[index])
        return Frame(previous, entries, self.fenced_generation, self.revoked_order)

    def record_fence(self, generation: int) -> None:
        """Start to store `generation`. It goes in the WAL, which works on a full disk."""
        self.fenced_generation = max(self.fenced_generation, generation)
        self._writer_wakeup.notify()

    def record_revocation(self, order: ConfigurationOrder) -> None:
        """Start to store `order`, as a part of the fence."""
        self.revoked_order = max(self.revoked_order, order)
        self._writer_wakeup.notify()

    def get_durable_revocation(self) -> ConfigurationOrder:
        return self._wal.revoked_order

    def is_fence_durable(self) -> bool:
        stored = (self._wal.fenced_generation, self._wal.revoked_order)
        return stored == (self.fenced_generation, self.revoked_order)

    async def wait_until_fence_durable(self) -> None:
        while not self.is_fence_durable():
            self._write_finished.clear()
            await self._write_finished.wait()

    async def wait_until_durable(self, position: LogPosition) -> None:
        """Return once the entry at `position` is on disk, or has been replaced."""
        while self.durable < position and self.contains(position):
            self._write_finished.clear()
            await self._write_finished.wait()

    def get_storage_problem(self) -> str | None:
        return self.checkpoint_problem or self._state_machine.get_flush_problem()

    def has_only_reserve(self) -> bool:
        """While checkpoints fail, half of the WAL is kept for the records that free disk space."""
        return bool(self.checkpoint_problem) and self._wal.used_bytes > self._wal.size_bytes // 2

    def require_space(self) -> None:
        if self.has_only_reserve():
            raise UnavailableError(
                f"the server {self.checkpoint_problem}; free disk space, or move tenants off it"
            )

    def require_uncommitted(self, position: LogPosition) -> None:
        """Refuse to overwrite committed entries, of which this may be the last copy."""
        if position.index <= self.applied.index:
            raise CommittedConflictError(
                f"entry {position} conflicts with the committed position {self.applied}: "
                "more than one member of this server has lost data"
            )

    def append_entry(self, entry: LogEntry) -> None:
        """Add `entry`, replacing any entries from its index on."""
        self.require_uncommitted(entry.position)
        for index in range(entry.position.index, self.end.index + 1):
            self.retained_bytes -= self._entries.pop(index).get_size()
            self.durable = min(self.durable, self.get_position(entry.position.index - 1))
        self._entries[entry.position.index] = entry
        self.retained_bytes += entry.get_size()
        self.end = entry.position
        self._writer_wakeup.notify()

    def commit_through(self, index: int) -> None:
        """Apply the entries up to `index`, each as soon as it is durable here."""
        self._commit_index = max(self._commit_index, index)
        while self.applied.index < min(self._commit_index, self.durable.index):
            self._apply_entry(self._entries[self.applied.index + 1])
        if self._is_checkpoint_due():
            self._checkpoint_wakeup.notify()

    def commit_soon(self, index: int) -> None:
        """Like `commit_through`, but first let the write of the entries just appended start."""
        self._commit_index = max(self._commit_index, index)
        asyncio.get_running_loop().call_soon(lambda: self.commit_through(self._commit_index))

    def discard_through(self, index: int, min_retained_bytes: int = 0) -> None:
        """Free the memory of applied entries up to `index`."""
        index = min(index, self.applied.index)
        while self.base.index < index and self.retained_bytes > min_retained_bytes:
            entry = self._entries.pop(self.base.index + 1)
            self.retained_bytes -= entry.get_size()
            self.base = entry.position

    async def install_snapshot(self, position: LogPosition, snapshot: bytes) -> None:
        """Replace the state and the log. The caller appends and commits nothing meanwhile."""
        self._commit_index = self.applied.index
        indexes = range(self.applied.index + 1, self.end.index + 1)
        unapplied = [self._entries[index] for index in indexes]
        async with self._checkpoint_lock:
            reach_failpoint("replication.before_install_snapshot")
            await self._state_machine.install_snapshot(position, snapshot, unapplied)
            reach_failpoint("replication.after_install_snapshot")
        self.base = self.applied = self.durable = self.end = position
        self._write_finished.set()
        self._entries.clear()
        self.retained_bytes = 0

    def _apply_entry(self, entry: LogEntry) -> None:
        self.applied = entry.position
        try:
            self._state_machine.apply_entry(entry.position, entry.records)
        except Exception as error:
            # The caller may be an RPC handler, which would leave the member in sync without it.
            if not self._failure.done():
                self._failure.set_exception(error)
            raise

    async def _write_entries(self) -> None:
        while True:
            await self._writer_wakeup.wait()
            while self.durable != self.end or not self.is_fence_durable():
                frame = self.read_frame(self.durable)
                self._wal.release_space(self._state_machine.get_checkpoint_position())
                reach_failpoint("wal.before_write")
                if not await self._wal.write_frame(frame):
                    break
                reach_failpoint("wal.after_write")
                self._write_finished.set()
                written = frame.entries[-1].position if frame.entries else frame.previous
                if written.index > self.durable.index and self.contains(written):
                    self.durable = written
                    self.commit_through(self._commit_index)
                self.on_durable()

    def _is_checkpoint_due(self) -> bool:
        return (
            self._wal.used_bytes > self._wal.size_bytes // 4
            and self.applied != self._state_machine.get_checkpoint_position()
        )

    async def _write_checkpoints(self) -> None:
        while True:
            await self._checkpoint_wakeup.wait()
            self._wal.release_space(self._state_machine.get_checkpoint_position())
            try:
                if self._is_checkpoint_due():
                    async with self._checkpoint_lock:
                        await self._state_machine.write_checkpoint()
            except OSError as error:
                if self.checkpoint_problem is None:
                    logger.error("checkpoint_failed", error=str(error))
                self.checkpoint_problem = f"cannot write a checkpoint: {error.strerror}"
                await asyncio.sleep(CHECKPOINT_RETRY_SECONDS)
                self._checkpoint_wakeup.notify()
            else:
                self.checkpoint_problem = None
                self._writer_wakeup.notify()
