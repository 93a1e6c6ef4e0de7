"""The applied state of one member, with the totals and indexes that are derived from it."""

import asyncio
from typing import NamedTuple

from msgspec import Struct

from tenantshift.dbserver.settings import (
    DEFAULT_SCRUB_INTERVAL_SECONDS,
    DEFAULT_SCRUB_READS_PER_SECOND,
)
from tenantshift.dbserver.store.copy import StoredCopy, TenantCopy
from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import EMPTY_LOG_POSITION, CopyId, Footprint, LogPosition

SERVER_FOOTPRINT = Footprint(file_count=8)
"""The WAL, the checkpoint, the identity, their replacements, `tenants` and two archives."""

_SNAPSHOT_GENERATION_COUNT = 64
_FLUSH_FAILURE_SECONDS = 2.0


class StorageLimits(Struct, frozen=True):
    """The bounds and intervals of a member. A simulation lowers them to reach every path."""

    flush_threshold_bytes: int = 16 * 1024 * 1024  # Writes wait at twice this, imports at 3 times.
    flush_interval_seconds: float = 300.0
    cached_row_count: int = 250_000
    scrub_interval_seconds: float = DEFAULT_SCRUB_INTERVAL_SECONDS
    scrub_reads_per_second: float = DEFAULT_SCRUB_READS_PER_SECOND


class MemberSnapshot(Struct, frozen=True):
    """Everything except the table files."""

    ledger: LedgerState
    copies: list[StoredCopy]
    usage: dict[CopyId, Footprint]
    committed_indexes: dict[int, int] = {}  # of the latest generations; see `MemberStore`


class _FlushFailure(NamedTuple):
    first_time: float
    message: str


class MemberStore:
    """In memory only. Its events tell the background tasks when the files need attention."""

    def __init__(self, limits: StorageLimits) -> None:
        self.limits = limits
        self.applied = EMPTY_LOG_POSITION
        self.ledger = LocalLedger()
        self.copies: dict[CopyId, TenantCopy] = {}  # all that are not being deleted
        self.incomplete_copies: dict[CopyId, TenantCopy] = {}
        self.committed_indexes: dict[int, int] = {}  # by generation: its last entry with records
        self.change_bytes = 0
        self.total_usage = SERVER_FOOTPRINT
        self.repair_needed = asyncio.Event()
        self.flush_needed = asyncio.Event()  # set while `change_bytes` is above the threshold
        self.memory_available = asyncio.Event()  # set while more changes may be accepted
        self.memory_available.set()
        self.delayed_memory_available = asyncio.Event()  # the same for the delayed copies
        self.delayed_memory_available.set()
        self.delayed_bytes = 0  # of the copies whose flush cannot be expected soon
        self.flush_failures: dict[CopyId, _FlushFailure] = {}  # least recently tried first
        self._usage: dict[CopyId, Footprint] = {}  # from activation until the files are gone

    def build_snapshot(self) -> MemberSnapshot:
        """The snapshot shares mutable state with the store, so encode it at once."""
        copies = [copy.build_stored_copy() for copy in self.copies.values()]
        indexes = dict(sorted(self.committed_indexes.items())[-_SNAPSHOT_GENERATION_COUNT:])
        return MemberSnapshot(self.ledger.state, copies, self._usage, indexes)

    def restore_snapshot(self, position: LogPosition, snapshot: MemberSnapshot) -> None:
        self.applied = position
        for copy_id in list(self.copies):
            self.remove_copy(copy_id)
        self.ledger.state = snapshot.ledger
        self.committed_indexes = snapshot.committed_indexes
        self._usage = snapshot.usage
        self.total_usage = sum(snapshot.usage.values(), SERVER_FOOTPRINT)
        for stored in snapshot.copies:
            self.add_copy(stored)

    def get_copy(self, copy_id: CopyId) -> TenantCopy:
        if copy_id not in self.copies:
            raise UnavailableError(f"this member has no copy {copy_id}")
        return self.copies[copy_id]

    def add_copy(self, stored: StoredCopy) -> None:
        copy = self.copies[stored.id] = TenantCopy(stored)
        self._add_change_bytes(copy, copy.change_bytes)
        self._update_completeness(copy)

    def remove_copy(self, copy_id: CopyId) -> TenantCopy:
        copy = self.copies.pop(copy_id)
        self.incomplete_copies.pop(copy_id, None)
        self.flush_failures.pop(copy_id, None)
        self._add_change_bytes(copy, -copy.change_bytes)
        return copy

    def count_usage(self, copy: TenantCopy) -> None:
        footprint = copy.summary.footprint
        self.total_usage += footprint - self._usage.get(copy.id, Footprint())
        self._usage[copy.id] = footprint

    def release_usage(self, copy_id: CopyId) -> None:
        self.total_usage -= self._usage.pop(copy_id, Footprint())

    def record_applied(self, position: LogPosition, *, has_records: bool) -> None:
        was_replicated, self.applied = self.has_replicated_changes(), position
        if has_records:
            self.committed_indexes[position.generation] = position.index
        if was_replicated != has_records:
            self._update_memory_events()

    def has_replicated_changes(self) -> bool:
        """Return whether a majority held its files when the latest entry committed.

        A generation record commits without that, and a flush could then move the last copy of a
        change into a corrupt file.
        """
        return self.applied.generation in self.committed_indexes

    def get_memory_event(self, copy: TenantCopy) -> asyncio.Event:
        """Return the event that is set while `copy` may accept more changes."""
        return self.delayed_memory_available if copy.is_delayed else self.memory_available

    def has_memory_for_import(self, copy: TenantCopy) -> bool:
        """An import has a higher limit, because the writes of an overload take all of theirs."""
        limit_bytes = 3 * self.limits.flush_threshold_bytes
        return self.get_memory_event(copy).is_set() or self.change_bytes <= limit_bytes

    def record_slow_job(self, copy: TenantCopy, *, is_running: bool) -> None:
        copy.has_slow_job = is_running
        self._update_delay(copy)

    def record_flush_failure(self, copy: TenantCopy, error: Exception) -> None:
        if self.copies.get(copy.id) is copy:
            previous = self.flush_failures.pop(copy.id, None)
            first_time = previous.first_time if previous else asyncio.get_running_loop().time()
            self.flush_failures[copy.id] = _FlushFailure(first_time, str(error))
            self._update_delay(copy)

    def get_flush_problem(self) -> str | None:
        """Return the cause if a flush that is needed has been failing for a while.

        No flush is retried before a generation's first write, so a failure may be outdated then.
        """
        if self.flush_failures and self.flush_needed.is_set() and self.has_replicated_changes():
            failure = min(self.flush_failures.values())
            if asyncio.get_running_loop().time() - failure.first_time > _FLUSH_FAILURE_SECONDS:
                return f"cannot flush to the table files: {failure.message}"
        return None

    def discard_changes(self, copy: TenantCopy) -> None:
        """Leave all changes of `copy` to a later transfer from another member's files."""
        self._release_changes(copy, copy.summary.lsn)
        self._update_completeness(copy)

    def apply_change(self, copy: TenantCopy, change: RowChange) -> None:
        """Apply `change` if it continues the copy. A transfer may repeat earlier changes."""
        if change.previous_lsn == copy.summary.lsn:
            byte_count = copy.add_change(change)
            self.change_bytes += byte_count
            if copy.is_delayed:
                self.delayed_bytes += byte_count
            if self.change_bytes > self.limits.flush_threshold_bytes:
                self._update_memory_events()
            if change.size_delta and copy.id in self._usage:
                self.count_usage(copy)

    def advance_base(self, copy: TenantCopy, summary: CopySummary) -> None:
        """Skip ahead to `summary`, whose data bypassed the log."""
        if summary.lsn > copy.summary.lsn:
            self._release_changes(copy, summary.lsn)
            self.flush_failures.pop(copy.id, None)
            copy.summary = summary
            self._update_completeness(copy)

    def record_files(
        self, copy: TenantCopy, summary: CopySummary, repaired_files: tuple[str, ...]
    ) -> None:
        """Note that this member's durable manifest has `summary`."""
        copy.file_summary = summary
        self.flush_failures.pop(copy.id, None)
        copy.corrupt_files = tuple(
            name for name in copy.corrupt_files if name not in repaired_files
        )
        self._release_changes(copy, summary.lsn)
        self._update_completeness(copy)

    def mark_corrupt(self, copy: TenantCopy, file_name: str) -> None:
        if self.copies.get(copy.id) is copy and file_name not in copy.corrupt_files:
            copy.corrupt_files += (file_name,)
            self._update_completeness(copy)

    def _release_changes(self, copy: TenantCopy, last_lsn: int) -> None:
        previous_bytes = copy.change_bytes
        copy.release_changes(last_lsn)
        self._add_change_bytes(copy, copy.change_bytes - previous_bytes)

    def _add_change_bytes(self, copy: TenantCopy, byte_count: int) -> None:
        self.change_bytes += byte_count
        if copy.is_delayed:
            self.delayed_bytes += byte_count
        self._update_memory_events()

    def _update_memory_events(self) -> None:
        threshold = self.limits.flush_threshold_bytes
        _assign_event(self.flush_needed, self.change_bytes > threshold)
        # If the flush waits for a write, that write must not wait for the flush.
        is_full = self.change_bytes > 2 * threshold and self.has_replicated_changes()
        _assign_event(self.delayed_memory_available, not is_full)
        # Delayed copies hold only their own writes, unless they take most of twice that limit.
        counted_bytes = self.change_bytes - min(self.delayed_bytes, 2 * threshold)
        _assign_event(self.memory_available, not is_full or counted_bytes <= 2 * threshold)

    def _update_delay(self, copy: TenantCopy) -> None:
        is_delayed = copy.has_slow_job or copy.id in self.flush_failures or not copy.has_manifest()
        if is_delayed != copy.is_delayed and self.copies.get(copy.id) is copy:
            copy.is_delayed = is_delayed
            self.delayed_bytes += copy.change_bytes if is_delayed else -copy.change_bytes
            self._update_memory_events()

    def _update_completeness(self, copy: TenantCopy) -> None:
        if not copy.has_manifest():  # Its flush is not tried again before its repair.
            self.flush_failures.pop(copy.id, None)
        self._update_delay(copy)
        if copy.is_complete():
            self.incomplete_copies.pop(copy.id, None)
        else:
            self.incomplete_copies[copy.id] = copy
            self.repair_needed.set()


def _assign_event(event: asyncio.Event, is_set: bool) -> None:
    if is_set:
        event.set()
    else:
        event.clear()
