"""The primary's connection to one standby: sends it the log, and monitors its health."""

import asyncio
import contextlib
from collections import Counter
from enum import Enum, auto
from typing import Protocol

import structlog

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.errors import TenantshiftError, UnreachableError
from tenantshift.protocol.network import Request
from tenantshift.protocol.types import LogPosition
from tenantshift.replication import rules
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.interfaces import Peer, StateMachine
from tenantshift.replication.local_log import LocalLog
from tenantshift.replication.messages import (
    AppendEntries,
    AutonomyNotice,
    ConfirmGeneration,
    InstallSnapshot,
    LogMismatchError,
    PrimaryState,
    StandbyState,
)
from tenantshift.replication.states import MemberSyncState
from tenantshift.replication.wal_format import Frame

TICK_SECONDS = 0.25
"""Failures are timed in ticks of the observer, so that its own pauses do not count."""

REQUEST_TIMEOUT_SECONDS = 1.0
RETRY_SECONDS = 0.05
MIN_BYTES_PER_SECOND = 1 << 19
SNAPSHOT_TIMEOUT_SECONDS = 15.0
SNAPSHOT_RETRY_SECONDS = 2.0

logger = structlog.get_logger()


class HealthCheckFailure(Enum):
    UNREACHABLE = auto()  # connections are refused
    UNRESPONSIVE = auto()
    LAGGING = auto()  # it lacks an entry that has been on the primary's disk for a tick
    NOT_READY = auto()
    INCOMPLETE = auto()


FAILURE_TICKS = {
    HealthCheckFailure.UNREACHABLE: 1,
    HealthCheckFailure.UNRESPONSIVE: 5,
    HealthCheckFailure.LAGGING: 8,
    HealthCheckFailure.NOT_READY: 3,
    HealthCheckFailure.INCOMPLETE: 8,
}
"""The number of consecutive ticks after which a failed check makes the standby count as failed."""


class LinkOwner(Protocol):
    """The primary, as a link sees it."""

    generation_record: LogPosition
    read_count: int
    is_serving: bool
    is_idle: bool

    def is_stalled(self) -> bool: ...

    def build_autonomy_notice(self) -> AutonomyNotice: ...

    def observe_standby(self, state: StandbyState) -> None: ...

    def review_links(self) -> None: ...


class StandbyLink:
    """Keeps one `AppendEntries` and one `ConfirmGeneration` in flight, besides urgent entries."""

    def __init__(
        self,
        name: str,
        owner: LinkOwner,
        group: ReplicaGroup,
        log: LocalLog,
        state_machine: StateMachine,
    ) -> None:
        self.name = name
        self.state: StandbyState | None = None
        self.matched_index = 0  # the standby's disk has the primary's log up to here
        self.acknowledged_index = 0  # the part of that which it held while caught up
        self.confirmed_read_count = self.reply_count = 0
        self.confirmed_boot_id: str | None = None  # of the catalog
        self.confirmed_notice_sequence = -1
        self.entries_wakeup = Wakeup()
        self.confirmation_wakeup = Wakeup()
        self._owner = owner
        self._group = group
        self._log = log
        self._state_machine = state_machine
        self._change_count = self._confirmed_change_count = 0  # of the primary's configuration
        self._snapshot_count = 0
        self._failure_ticks: Counter[HealthCheckFailure] = Counter()
        self._has_replied = False
        self._is_unreachable = False
        self._due_index = 0
        self._sent_index: int | None = None  # the last index in the unanswered `AppendEntries`
        self._urgent_sends: list[asyncio.Task[None]] = []

    def get_peer(self) -> Peer:
        return Peer(self.name, self._group.addresses.get(self.name, ""), self._get_boot_id())

    def observe_configuration_change(self) -> None:
        self._change_count += 1
        self.confirmation_wakeup.notify()

    def get_committable_index(self) -> int:
        is_current = rules.counts_towards_commit(self._confirmed_change_count, self._change_count)
        return self.acknowledged_index if is_current else 0

    def presume_failed(self) -> None:
        """Treat the standby as failed until it replies, and has the entries so far."""
        if self._owner.is_serving:
            self._due_index = self._log.durable.index
        self._failure_ticks[HealthCheckFailure.UNRESPONSIVE] = FAILURE_TICKS[
            HealthCheckFailure.UNRESPONSIVE
        ]

    def count_tick(self) -> None:
        self._failure_ticks = Counter(
            {failure: self._failure_ticks[failure] + 1 for failure in self._run_health_checks()}
        )
        self._has_replied = False
        if self._log.durable >= self._owner.generation_record:
            self._due_index = self._log.durable.index
        self.confirmation_wakeup.notify()

    def get_failures(self) -> list[HealthCheckFailure]:
        ticks = self._failure_ticks
        return [failure for failure in ticks if ticks[failure] >= FAILURE_TICKS[failure]]

    def is_blocking(self) -> bool:
        """Return whether a commit that waits for this standby would not finish."""
        return any(failure is not HealthCheckFailure.INCOMPLETE for failure in self.get_failures())

    def is_catching_up(self) -> bool:
        ticks = self._failure_ticks
        return (
            HealthCheckFailure.LAGGING in ticks
            and HealthCheckFailure.UNRESPONSIVE not in self.get_failures()
        )

    def is_healthy(self) -> bool:
        return not self._failure_ticks and self.acknowledged_index > 0

    def _run_health_checks(self) -> list[HealthCheckFailure]:
        state, is_serving = self.state, self._owner.is_serving
        required_state = MemberSyncState.READY if is_serving else MemberSyncState.APPLYING
        findings = {
            HealthCheckFailure.UNREACHABLE: self._is_unreachable,
            HealthCheckFailure.UNRESPONSIVE: not self._has_replied,
            HealthCheckFailure.LAGGING: self.acknowledged_index < self._due_index,
            HealthCheckFailure.NOT_READY: state is not None and state.sync_state < required_state,
            HealthCheckFailure.INCOMPLETE: is_serving
            and state is not None
            and not state.is_complete,
        }
        return [failure for failure, is_present in findings.items() if is_present]

    async def run(self) -> None:
        # A generation must be durable on a majority before any disk holds one of its entries.
        await self._log.wait_until_fence_durable()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._send_confirmations())
            tasks.create_task(self._send_entries())

    def send_last_entry(self) -> None:
        """Send the entry just appended behind the unanswered ones, if it directly follows them."""
        previous_index = self._log.end.index - 1
        if self._sent_index == previous_index:
            self._sent_index += 1
            frame = self._log.read_frame(self._log.get_position(previous_index))
            self._urgent_sends.append(asyncio.create_task(self._send_urgent_frame(frame)))

    async def _send_urgent_frame(self, frame: Frame) -> None:
        with contextlib.suppress(TenantshiftError):  # `_send_entries` repeats it.
            await self._send_frame(frame)

    async def _send_confirmations(self) -> None:
        """Confirm the generation at every tick, and whenever a read waits."""
        while True:
            read_count, primary = self._owner.read_count, self._build_primary_state()
            try:
                await self._call(ConfirmGeneration(primary), primary, REQUEST_TIMEOUT_SECONDS)
            except TenantshiftError as error:
                self._observe_error(error)
            if self.confirmed_read_count < read_count:
                await asyncio.sleep(RETRY_SECONDS)
            timeout_seconds = RETRY_SECONDS if self._is_storing_revocation(primary) else None
            await self.confirmation_wakeup.wait(timeout_seconds)

    def _observe_error(self, error: TenantshiftError) -> None:
        """A refused connection needs no timeout, because a busy process still accepts one."""
        self._is_unreachable = isinstance(error, UnreachableError)
        if self._is_unreachable and HealthCheckFailure.UNREACHABLE not in self._failure_ticks:
            self._failure_ticks[HealthCheckFailure.UNREACHABLE] = 1
            self._owner.review_links()

    def _is_storing_revocation(self, primary: PrimaryState) -> bool:
        order = primary.autonomy.revoked_order
        return self.is_healthy() and self.state is not None and self.state.revoked_order < order

    async def _send_entries(self) -> None:
        """Keep the standby's log equal to the primary's."""
        while True:
            await self.entries_wakeup.wait()
            if self.state is None or self._is_unreachable or self.state.durable == self._log.end:
                continue
            try:
                await self._send_next_entries(self.state)
            except LogMismatchError:
                await self._try_snapshot()
            except TenantshiftError:
                self.confirmation_wakeup.notify()  # It finds out whether the process has exited.
                await asyncio.sleep(RETRY_SECONDS)

    async def _send_next_entries(self, state: StandbyState) -> None:
        log = self._log
        # The standby's entries after `applied` may be from a primary that never committed them.
        common = state.durable if log.contains(state.durable) else state.applied
        previous_index = common.index
        while True:
            previous_index = min(max(previous_index, log.base.index), log.end.index)
            frame = log.read_frame(log.get_position(previous_index))
            await self._send_frame_and_urgent_entries(frame)
            # A frame that ends before the standby's first conflicting entry changes nothing there.
            is_unchanged = self.state is not None and self.state.durable == state.durable
            if not (frame.entries and is_unchanged) or log.contains(state.durable):
                return
            previous_index += len(frame.entries)

    async def _send_frame_and_urgent_entries(self, frame: Frame) -> None:
        self._sent_index = frame.previous.index + len(frame.entries)
        try:
            await self._send_frame(frame)
            while self._urgent_sends:
                await self._urgent_sends.pop(0)
        finally:
            self._sent_index = None
            while self._urgent_sends:
                self._urgent_sends.pop().cancel()

    async def _send_frame(self, frame: Frame) -> None:
        primary = self._build_primary_state()
        transfer_seconds = sum(entry.get_size() for entry in frame.entries) / MIN_BYTES_PER_SECOND
        request = AppendEntries(primary, frame)
        await self._call(request, primary, REQUEST_TIMEOUT_SECONDS + transfer_seconds)

    async def _try_snapshot(self) -> None:
        """Pause after a failure, because encoding a snapshot blocks the primary's event loop."""
        try:
            await self._send_snapshot()
        except TenantshiftError as error:
            logger.warning("snapshot_not_installed", standby=self.name, error=str(error))
            await asyncio.sleep(SNAPSHOT_RETRY_SECONDS)

    async def _send_snapshot(self) -> None:
        position, snapshot = self._log.applied, self._state_machine.encode_snapshot()
        self._snapshot_count += 1
        chunk_bytes = self._log.max_batch_bytes // 4
        for offset in range(0, len(snapshot), chunk_bytes):
            primary, end_offset = self._build_primary_state(), offset + chunk_bytes
            chunk, is_last = snapshot[offset:end_offset], end_offset >= len(snapshot)
            request = InstallSnapshot(
                primary, position, self._snapshot_count, offset, chunk, is_last
            )
            await self._call(request, primary, SNAPSHOT_TIMEOUT_SECONDS)

    def _get_boot_id(self) -> int:
        return 0 if self.state is None else self.state.boot_id

    def _build_primary_state(self) -> PrimaryState:
        return PrimaryState(
            self._group.build_envelope(self.name),
            self._owner.generation_record.generation,
            self._get_boot_id(),
            self._log.end,
            self._log.applied,
            self._owner.build_autonomy_notice(),
            self._owner.is_stalled(),
            self._owner.is_idle,
        )

    async def _call(
        self, request: Request[StandbyState], primary: PrimaryState, timeout_seconds: float
    ) -> None:
        """Send `request`. Its reply confirms the reads, configuration and boot known before it."""
        read_count = self._owner.read_count
        change_count, catalog_boot_id = self._change_count, self._group.catalog_boot_id
        state = await self._group.call_member(self.name, request, timeout_seconds)
        if not rules.keeps_acknowledgements(self._get_boot_id(), state.boot_id):
            self.acknowledged_index, self._confirmed_change_count = 0, -1
        self.state = state
        self.reply_count += 1
        self._has_replied, self._is_unreachable = True, False
        if state.generation == primary.generation:
            self._confirmed_change_count = max(self._confirmed_change_count, change_count)
            self.confirmed_boot_id = catalog_boot_id
            self.confirmed_notice_sequence = primary.autonomy.sequence
            self._record_progress(state)
            if state.sync_state.is_caught_up and state.applied.index >= primary.committed.index:
                self.confirmed_read_count = max(self.confirmed_read_count, read_count)
        self._owner.observe_standby(state)

    def _record_progress(self, state: StandbyState) -> None:
        self.matched_index = state.durable.index if self._log.contains(state.durable) else 0
        generation_record = self._owner.generation_record
        is_in_generation = state.durable.generation == generation_record.generation
        if state.sync_state.is_caught_up and is_in_generation:
            # A standby repairs its files only after the generation record has committed.
            is_ready = state.sync_state is MemberSyncState.READY
            index = state.durable.index if is_ready else generation_record.index
            self.acknowledged_index = max(self.acknowledged_index, index)
        if state.durable != self._log.end:
            self.entries_wakeup.notify()
