"""What the parts of the protocol share while a member is the primary in one generation."""

import contextlib
import functools
import itertools
import re
from collections.abc import Callable

from msgspec.structs import replace

from tenantshift.handoff.activations import RecentActivations
from tenantshift.handoff.driver import Driver
from tenantshift.handoff.jobs import Jobs
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.handoff.records import AlreadyAppliedError, Record, ReservationExtended
from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.commands import CopyStatus
from tenantshift.protocol.errors import NotPrimaryError, RefusedError
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.resources import ServerResources
from tenantshift.protocol.types import CopyId, Footprint, UsageReport


@functools.cache
def get_failpoint_names(record_type: type) -> tuple[str, str]:
    """Return the failpoints around a commit, such as `server.before_handoff_committed`."""
    suffix = re.sub("(?=[A-Z])", "_", record_type.__name__).lower()
    return f"server.before{suffix}", f"server.after{suffix}"


class Primary:
    def __init__(
        self,
        driver: Driver,
        incarnation: int,
        generation: int,
        problems: ProblemBoard,
        get_resources: Callable[[], ServerResources],
    ) -> None:
        self.get_resources = get_resources
        self.problems = problems
        self.driver = driver
        self.incarnation = incarnation
        self.generation = generation
        self.jobs = Jobs()
        self.is_closed = False
        self.suspension_reason: str | None = None  # while set, row requests are refused
        self._suspension_revision = 0
        self._report_sequence = itertools.count(1)
        self.activations = RecentActivations()

    @property
    def state(self) -> LedgerState:
        """Committed state. It is old if another member has been promoted meanwhile."""
        return self.driver.ledger.state

    def close(self) -> None:
        self.is_closed = True
        self.jobs.close()

    def set_suspension(self, reason: str | None, revision: int) -> None:
        if revision >= self._suspension_revision:
            self.suspension_reason, self._suspension_revision = reason, revision

    def is_applied(self, record: Record) -> bool:
        """Only `AlreadyAppliedError` is final on old state. Other refusals come from the log."""
        try:
            self.driver.ledger.check_record(record)
        except RefusedError as error:
            return isinstance(error, AlreadyAppliedError)
        return False

    async def commit(self, record: Record) -> None:
        """The one path of every durable decision. Repeating a record is not an error."""
        if self.is_closed:
            raise NotPrimaryError(f"generation={self.generation} has ended")
        if self.is_applied(record):
            return
        before, after = get_failpoint_names(type(record))
        await reach_task_failpoint(before)
        with contextlib.suppress(AlreadyAppliedError):
            await self.driver.commit(record)
        await reach_task_failpoint(after)

    async def commit_reservation(self, record: Record, requested: Footprint) -> None:
        """Commit a record that reserves `requested`, if that fits the budgets and the disk."""
        if not self.is_applied(record):
            if size_bytes := requested.size_bytes:
                # An extension ignores the reservations, since its own is already on the disk.
                # So are the staged copies.
                if not isinstance(record, ReservationExtended):
                    reserved = self.driver.ledger.get_reserved()
                    size_bytes += reserved.size_bytes - self.state.staged_size_bytes
                self.get_resources().check_disk_space(size_bytes)
            with self.driver.ledger.hold_capacity(record, self.driver.get_usage(), requested):
                await self.commit(record)

    async def commit_activation(self, record: Record, copy: CopyId) -> None:
        """Commit a record that turns the reservation of `copy` into usage."""
        # Added first, because a report can be built between the record's effect and this return.
        self.activations.add_copy(copy, self.state.catalog.revision if self.state.catalog else 0)
        await self.commit(record)

    def build_report(self) -> UsageReport:
        usage = self.driver.get_usage()
        return UsageReport(
            incarnation=self.incarnation,
            generation=self.generation,
            sequence=next(self._report_sequence),
            file_count=usage.file_count,
            size_bytes=usage.size_bytes,
            tenant_count=len(self.state.copies) - self.state.reserved_copy_count,
            request_rate=self.driver.get_request_rate(),
            activated=self.activations.list_copies(self.state),
            committed=self.driver.get_committed_position(),
            is_unsynced=self.state.is_unsynced,
        )

    def get_copy_status(self, copy: CopyId) -> CopyStatus:
        entry, report = self.state.copies.get(copy), self.build_report()
        if entry:
            status = CopyStatus(entry.role, report, entry.is_deferred)
        else:
            status = CopyStatus(None, report, deletion=self.state.find_own_deletion(copy))
        if (handoff := self.state.handoffs.get(copy.tenant)) and handoff.time:
            return replace(status, last_handoff=(handoff.epoch, handoff.time))
        return status
