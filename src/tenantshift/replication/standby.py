"""The passive side of a member: it follows the primary of the highest generation."""

import asyncio
import math
from collections.abc import Callable

import structlog

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.membership import ConfigurationOrder
from tenantshift.protocol.types import EMPTY_LOG_POSITION, LogPosition
from tenantshift.replication import rules
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.interfaces import Peer, StateMachine
from tenantshift.replication.latency_monitor import JitterHistory
from tenantshift.replication.local_log import LocalLog
from tenantshift.replication.messages import (
    IDLE_DELAY_SECONDS,
    AppendEntries,
    ConfirmGeneration,
    Envelope,
    FenceMember,
    InstallSnapshot,
    LogMismatchError,
    LogSummary,
    PrimaryState,
    StandbyState,
)
from tenantshift.replication.standby_link import TICK_SECONDS
from tenantshift.replication.states import FileState, MemberSyncState, SyncEvent, get_next_state

FENCE_SYNC_WAIT_SECONDS = 0.4
"""Shorter than the timeout of `FenceMember`, so that a slow disk does not look like a failure."""
MAX_REGULAR_CONTACT_GAP_SECONDS = TICK_SECONDS + 0.1

logger = structlog.get_logger()


class Standby:
    """`on_fenced` is called whenever the generation rises, before anything else changes."""

    def __init__(
        self,
        group: ReplicaGroup,
        log: LocalLog,
        state_machine: StateMachine,
        boot_id: int,
        on_fenced: Callable[[], None],
        on_ready: Callable[[], None],
    ) -> None:
        self.generation: int | None = None  # None: not read from the catalog yet, or stopped
        self.primary: Peer | None = None
        self.state = MemberSyncState.CATCHING_UP
        self.required_end: LogPosition | None = None  # see `LogSummary`
        self.trusted_order: ConfigurationOrder | None = None
        """The catalog's confirmation on which `generation` relies, until the member catches up."""
        self.last_contact_time = -math.inf  # plus `IDLE_DELAY_SECONDS` if the primary is idle
        self._installation: asyncio.Task[None] | None = None
        self.skipped_members: tuple[str, ...] = ()  # as in `LogSummary`
        self._group = group
        self._log = log
        self._state_machine = state_machine
        self._boot_id = boot_id
        self._on_fenced = on_fenced
        self._on_ready = on_ready
        self._catch_up_target: PrimaryState | None = None  # from the generation's first request
        self.contact_history = JitterHistory()
        self.primary_wakeup = Wakeup()  # notified when `primary` is set
        self._notice_key = (0, 0)  # the generation and sequence of the latest `AutonomyNotice`
        self._progress = asyncio.Event()
        self._snapshot_key = (0, 0)
        self._snapshot = bytearray()

    def raise_generation(self, generation: int) -> None:
        if self.generation is None or generation > self.generation:
            self._on_fenced()
            self.generation = generation
            self.primary = self._catch_up_target = None
            self.observe_progress()

    @property
    def is_ready(self) -> bool:
        return self.state is MemberSyncState.READY

    def apply_event(self, event: SyncEvent) -> None:
        """Change the state, and run the action of the state that is entered."""
        previous, self.state = self.state, get_next_state(self.state, event)
        if self.state is previous:
            return
        if self.state is MemberSyncState.INSTALLING_SNAPSHOT:
            self._catch_up_target = None
        elif self.state is MemberSyncState.APPLYING:
            self.required_end, self.trusted_order = EMPTY_LOG_POSITION, None
            self.skipped_members = ()
        elif self.state is MemberSyncState.REPAIRING:
            self._state_machine.notify_caught_up()
        elif self.state is MemberSyncState.READY:
            self._on_ready()

    def get_file_state(self) -> FileState:
        if self.state < MemberSyncState.REPAIRING or not self._state_machine.is_complete():
            return FileState.INCOMPLETE
        return FileState.DISK_FULL if self._log.get_storage_problem() else FileState.COMPLETE

    def is_complete(self) -> bool:
        """Return whether this member holds the files of every copy, and can keep them current."""
        return self.is_ready and self.get_file_state() is FileState.COMPLETE

    def has_unapplied_backlog(self) -> bool:
        """Return whether an entry from before its catch-up, which may need files, is unapplied."""
        target = self._catch_up_target
        return target is not None and self._log.applied < target.end

    def lacks_only_files(self) -> bool:
        target = self._catch_up_target
        is_current = target is not None and self._log.applied.generation == target.generation
        return self.state is MemberSyncState.REPAIRING and is_current

    def summarize_log(self) -> LogSummary:
        return LogSummary(
            self._log.end,
            self.state.is_caught_up,
            self.required_end,
            self._group.revoked_order,
            self._group.is_autonomous,
            self._boot_id,
            self.skipped_members,
        )

    def has_generation_bound(self) -> bool:
        """Return whether `generation` covers every generation that this member has followed."""
        return self.generation is not None and rules.is_restart_generation_valid(
            self.trusted_order, self._group.revoked_order
        )

    def limit_required_end(self, newest_end: LogPosition) -> None:
        """Stop requiring an entry after `newest_end`, the greatest log end of all members."""
        if self.required_end is not None:
            self.required_end = min(self.required_end, newest_end)

    def stop(self) -> None:
        """Refuse all further requests."""
        self.generation = None
        self._progress.set()
        if self._installation is not None:
            self._installation.cancel()

    def observe_progress(self) -> None:
        """Advance the catch-up state after the log has grown, and wake waiting replies."""
        self._progress.set()
        self._progress.clear()
        target, log = self._catch_up_target, self._log
        log.discard_through(log.applied.index)
        if self.is_ready or target is None or not log.contains(target.end):
            return
        if log.durable.index >= target.end.index and log.is_fence_durable():
            self.apply_event(SyncEvent.LOG_MATCHED)
        # Until its generation record commits, a primary does not know what is committed.
        is_current = log.applied.generation == target.generation
        # That record may need this member to join, and no commit depends on its files before then.
        may_repair = is_current or self._group.own.name not in self._group.configuration.in_sync
        if self.state.is_caught_up and log.applied >= target.committed and may_repair:
            self.apply_event(SyncEvent.COMMITS_APPLIED)
            if is_current and self._state_machine.is_complete():
                self.apply_event(SyncEvent.FILES_ACCEPTED)

    async def append_entries(self, request: AppendEntries) -> StandbyState:
        log, frame, primary = self._log, request.frame, request.primary
        if self._follow_primary(primary, defers_commit=True):
            self._require_no_installation()
            if not log.contains(frame.previous):
                log.require_uncommitted(frame.previous)
                raise LogMismatchError(f"the log ends at {log.end} and lacks {frame.previous}")
            for entry in frame.entries:
                if not log.contains(entry.position):
                    log.append_entry(entry)
            last_index = frame.previous.index + len(frame.entries)
            log.commit_soon(min(last_index, primary.committed.index))
            while log.durable.index < last_index and self.generation == primary.generation:
                await self._progress.wait()
        return self._build_state(primary.envelope)

    async def confirm_generation(self, request: ConfirmGeneration) -> StandbyState:
        self._follow_primary(request.primary)
        return self._build_state(request.primary.envelope)

    async def install_snapshot(self, request: InstallSnapshot) -> StandbyState:
        if self._follow_primary(request.primary) and not self._log.contains(request.position):
            self._require_no_installation()
            key = (request.primary.generation, request.snapshot_id)
            if request.offset == 0 and key > self._snapshot_key:
                self._snapshot_key, self._snapshot = key, bytearray()
            if (key, request.offset) != (self._snapshot_key, len(self._snapshot)):
                raise UnavailableError(f"snapshot chunk at offset={request.offset} is out of order")
            self._snapshot += request.chunk
            if request.is_last:
                await self._install_received_snapshot(request.position)
        return self._build_state(request.primary.envelope)

    async def fence_member(self, request: FenceMember) -> LogSummary | None:
        generation = self._get_generation(request.envelope)
        if generation > request.generation:
            raise UnavailableError(f"generation={request.generation} is older than {generation}")
        self.raise_generation(rules.get_fenced_generation(generation, request.generation))
        self._log.record_fence(request.generation)
        self._group.observe_revocation(request.revoked_order)
        self.last_contact_time = asyncio.get_running_loop().time()
        try:
            await asyncio.wait_for(self._log.wait_until_fence_durable(), FENCE_SYNC_WAIT_SECONDS)
        except TimeoutError:
            return None
        return self.summarize_log()

    async def _install_received_snapshot(self, position: LogPosition) -> None:
        snapshot, self._snapshot = bytes(self._snapshot), bytearray()
        self._log.require_uncommitted(position)
        logger.info("installing_snapshot", position=str(position), log_end=str(self._log.end))
        self.apply_event(SyncEvent.SNAPSHOT_RECEIVED)
        self._installation = asyncio.create_task(self._log.install_snapshot(position, snapshot))
        try:
            await self._installation
        except OSError as error:
            raise UnavailableError(f"cannot store the snapshot: {error}") from None
        finally:
            self.apply_event(SyncEvent.INSTALLATION_ENDED)

    def _require_no_installation(self) -> None:
        if self.state is MemberSyncState.INSTALLING_SNAPSHOT:
            raise UnavailableError("a snapshot is being installed")

    def _get_generation(self, envelope: Envelope) -> int:
        self._group.accept_envelope(envelope)
        if self.generation is None:
            raise UnavailableError("this member has not read its generation from the catalog")
        return self.generation

    def _follow_primary(self, primary: PrimaryState, *, defers_commit: bool = False) -> bool:
        """Return whether the request is current. Otherwise the reply tells the sender why not."""
        if primary.generation < self._get_generation(primary.envelope):
            return False
        self._group.observe_revocation(primary.autonomy.revoked_order)
        if not self.has_generation_bound():
            raise UnavailableError(f"{self._group.own.name} has not heard from all other members")
        self.raise_generation(primary.generation)
        self._observe_autonomy(primary)
        if self.primary is None:
            self.primary_wakeup.notify()
        self.primary = primary.envelope.sender
        if not (primary.is_stalled and self.is_complete()):
            delay_seconds = IDLE_DELAY_SECONDS if primary.is_idle else 0.0
            now = asyncio.get_running_loop().time()
            if now - self.last_contact_time > MAX_REGULAR_CONTACT_GAP_SECONDS:
                self.contact_history.record_jitter()
            self.last_contact_time = now + delay_seconds
        if primary.recipient_boot_id != self._boot_id:
            return False
        if self.state is not MemberSyncState.INSTALLING_SNAPSHOT:
            self._catch_up_target = self._catch_up_target or primary
            committed = self._log.applied if defers_commit else primary.committed
            if self._log.contains(committed):
                self._log.commit_through(committed.index)  # Also applies a deferred commit.
            self.observe_progress()
        return True

    def _observe_autonomy(self, primary: PrimaryState) -> None:
        """A grant from before this member's start may have been withdrawn since."""
        notice, group = primary.autonomy, self._group
        if (key := (primary.generation, notice.sequence)) >= self._notice_key:
            is_current = primary.recipient_boot_id == self._boot_id
            self._notice_key, group.is_autonomous = key, is_current and notice.granted is not None
            group.follows_accepted_rollback = notice.has_accepted_rollback
            if notice.granted is not None:
                group.observe_configuration(notice.granted)

    def _build_state(self, envelope: Envelope) -> StandbyState:
        return StandbyState(
            self._boot_id,
            self._get_generation(envelope),
            self._log.durable,
            self._log.applied,
            self.state,
            self.get_file_state(),
            self._log.get_durable_revocation(),
            self._log.has_only_reserve(),
        )
