"""Requests between the members of one server."""

from msgspec import Struct

from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.membership import ConfigurationOrder, ForcedStart, ReplicaConfiguration
from tenantshift.protocol.network import Request
from tenantshift.protocol.types import LogPosition
from tenantshift.replication.interfaces import Peer
from tenantshift.replication.states import FileState, MemberSyncState
from tenantshift.replication.wal_format import Frame

IDLE_DELAY_SECONDS = 0.75
"""An idle primary waits this much longer between confirmations, which saves CPU and packets."""

WATCH_SECONDS = 60.0  # until the reply to `WatchPrimary`


class LogMismatchError(RefusedError):
    """The standby's log lacks the entry that precedes the ones sent."""

    code = "log_mismatch"


class Envelope(Struct, frozen=True, array_like=True, gc=False):
    """Addresses are reused, so every request names the member that it is meant for."""

    sender: Peer
    recipient: str
    incarnation: int
    initialization_id: str | None = None  # as in `ReplicaGroup`
    forced_starts: tuple[ForcedStart, ...] = ()  # as stored on the sender's disk


class AutonomyNotice(Struct, frozen=True, array_like=True, gc=False):
    """See `autonomy.py`."""

    sequence: int  # orders the notices of one generation
    revoked_order: ConfigurationOrder
    granted: ReplicaConfiguration | None  # the primary's, while the members are autonomous
    has_accepted_rollback: bool = False  # as in `ReplicaGroup`


class PrimaryState(Struct, frozen=True, array_like=True, gc=False):
    envelope: Envelope
    generation: int
    recipient_boot_id: int  # proves that the request was sent after the recipient's last start
    end: LogPosition
    committed: LogPosition
    autonomy: AutonomyNotice
    is_stalled: bool  # the primary cannot commit, and a standby should replace it
    is_idle: bool = False  # the next request may come `IDLE_DELAY_SECONDS` later than usual


class StandbyState(Struct, frozen=True, array_like=True, gc=False):
    boot_id: int
    generation: int
    durable: LogPosition
    applied: LogPosition
    sync_state: MemberSyncState
    file_state: FileState
    revoked_order: ConfigurationOrder  # as stored on its disk
    has_only_reserve: bool  # see `LocalLog.has_only_reserve`

    @property
    def is_complete(self) -> bool:
        """Whether it holds the files of every copy now, and can keep them current."""
        return self.sync_state is MemberSyncState.READY and self.file_state is FileState.COMPLETE


class AppendEntries(Request[StandbyState], frozen=True, array_like=True):
    """The reply follows once the entries are durable."""

    primary: PrimaryState
    frame: Frame


class ConfirmGeneration(Request[StandbyState], frozen=True, array_like=True):
    """Confirms reads, and shows both sides that the other is alive. Never waits for the disk."""

    primary: PrimaryState


class InstallSnapshot(Request[StandbyState], frozen=True):
    """One chunk of a snapshot. The reply to the last one follows the installation."""

    primary: PrimaryState
    position: LogPosition
    snapshot_id: int
    offset: int
    chunk: bytes
    is_last: bool


class LogSummary(Struct, frozen=True):
    end: LogPosition
    is_caught_up: bool
    required_end: LogPosition | None
    """No entry that the member acknowledged and then lost is after this. None if unknown."""
    revoked_order: ConfigurationOrder
    is_autonomous: bool
    boot_id: int
    skipped_members: tuple[str, ...] = ()  # `required_end` omits their logs, after `force-start`


class FenceMember(Request[LogSummary | None], frozen=True):
    """Reject the generations below `generation`. The reply is None until that is durable."""

    envelope: Envelope
    generation: int
    revoked_order: ConfigurationOrder


class ProbeReply(Struct, frozen=True):
    configuration: ReplicaConfiguration
    has_primary: bool  # it is a working primary, or has just heard from one
    is_stalled: bool  # it is a primary that cannot commit
    is_complete: bool  # it is ready, and holds the files of every copy
    log: LogSummary
    fenced_generation: int
    addresses: dict[str, str]  # of the members, for one that cannot reach an orchestrator
    has_accepted_rollback: bool = False  # according to the catalog, or to its last primary


class WatchPrimary(Request[None], frozen=True):
    """From a standby. The reply is late, so that a closed connection shows an exit at once."""

    envelope: Envelope


class ProbeMember(Request[ProbeReply], frozen=True):
    """Sent by a member that hears no primary. It changes no role."""

    envelope: Envelope
    is_restarting: bool = False  # Then any member answers, once the `end` of its reply is durable.
