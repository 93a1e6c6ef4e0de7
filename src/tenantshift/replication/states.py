"""How far a member has recovered since its start or its last snapshot, and all transitions."""

from enum import Enum, IntEnum, auto


class MemberSyncState(IntEnum):
    """Ordered: each state after `CATCHING_UP` implies the guarantees of those before it."""

    INSTALLING_SNAPSHOT = auto()
    CATCHING_UP = auto()
    """Its disk may be old, so its acknowledgements count for nothing."""
    APPLYING = auto()
    """Its log has equalled a primary's. It may acknowledge a generation record."""
    REPAIRING = auto()
    """It has applied what was committed then, and may change its table files."""
    READY = auto()
    """It has held the files of every copy. It may acknowledge any entry."""

    @property
    def is_caught_up(self) -> bool:
        return self >= MemberSyncState.APPLYING


class FileState(IntEnum):
    """A member's table files at one moment. Damage changes this, but not the `MemberSyncState`."""

    INCOMPLETE = auto()  # or not yet compared with the applied log
    DISK_FULL = auto()  # They are complete, but checkpoints fail.
    COMPLETE = auto()


class SyncEvent(Enum):
    SNAPSHOT_RECEIVED = auto()
    INSTALLATION_ENDED = auto()
    LOG_MATCHED = auto()  # Also a validated promotion, after which its log is the primary's.
    COMMITS_APPLIED = auto()  # Also the commit of its own generation record.
    FILES_ACCEPTED = auto()  # They are complete, or an operator has given up the missing ones.


_State, _Event = MemberSyncState, SyncEvent

TRANSITIONS = {
    (_State.CATCHING_UP, _Event.LOG_MATCHED): _State.APPLYING,
    (_State.CATCHING_UP, _Event.SNAPSHOT_RECEIVED): _State.INSTALLING_SNAPSHOT,
    (_State.APPLYING, _Event.LOG_MATCHED): _State.APPLYING,
    (_State.APPLYING, _Event.COMMITS_APPLIED): _State.REPAIRING,
    (_State.APPLYING, _Event.SNAPSHOT_RECEIVED): _State.INSTALLING_SNAPSHOT,
    (_State.REPAIRING, _Event.LOG_MATCHED): _State.REPAIRING,
    (_State.REPAIRING, _Event.COMMITS_APPLIED): _State.REPAIRING,
    (_State.REPAIRING, _Event.FILES_ACCEPTED): _State.READY,
    (_State.REPAIRING, _Event.SNAPSHOT_RECEIVED): _State.INSTALLING_SNAPSHOT,
    (_State.READY, _Event.LOG_MATCHED): _State.READY,
    (_State.READY, _Event.COMMITS_APPLIED): _State.READY,
    (_State.READY, _Event.SNAPSHOT_RECEIVED): _State.INSTALLING_SNAPSHOT,
    (_State.INSTALLING_SNAPSHOT, _Event.INSTALLATION_ENDED): _State.CATCHING_UP,
}


class InvalidSyncEventError(Exception):
    """A bug: the event cannot occur in the member's state."""


def get_next_state(state: MemberSyncState, event: SyncEvent) -> MemberSyncState:
    if (state, event) not in TRANSITIONS:
        raise InvalidSyncEventError(f"event={event.name} is invalid in state={state.name}")
    return TRANSITIONS[state, event]
