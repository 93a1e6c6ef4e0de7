"""The phases through which a supervised instance turns `fsync` off and on again.

An instance may be erased only in an open phase, and the server activates a copy only after every
instance has left those. See journal/design/unsynced-staging.md.
"""

from enum import StrEnum

from msgspec import Struct

from tenantshift.protocol.network import Request
from tenantshift.runtime.stored_json import FORMAT_VERSION

OPEN_PHASE_SETTING = "tenantshift.open_sync_phase"
"""The instance's phase while that is open, and otherwise empty."""
ERASED_INCARNATION_SETTING = "tenantshift.erased_incarnation"
"""The incarnation whose damaged data every instance had sealed before this one was initialized."""


class SyncPhase(StrEnum):
    RECORDED = "recorded"  # The ledger refuses everything irreplaceable.
    UNSYNCED = "unsynced"  # `fsync` may be off, so a restart damages the data.
    SYNCED = "synced"
    DURABLE = "durable"  # final: the data may become irreplaceable
    SEALED = "sealed"  # PostgreSQL is stopped, and the peers may count on its erasure.

    @property
    def is_open(self) -> bool:
        return self not in (SyncPhase.DURABLE, SyncPhase.SEALED)


class SyncMarker(Struct, frozen=True):
    """What an instance stores beside its data directory."""

    incarnation: int
    phase: SyncPhase
    next_ended_incarnation: int  # of the installation that would replace the data
    major_version: int | None
    is_damaged: bool = False  # `SEALED` only: the previous phase was `UNSYNCED`
    format_version: int = FORMAT_VERSION


class AdvanceSyncPhase(Request[bool], frozen=True):
    """Agent to supervisor: reach `phase`, which is not `SEALED`. The reply is False until then."""

    incarnation: int
    phase: SyncPhase
    checkpoint_lsn: int = 0  # `SYNCED` only: a standby first replays the WAL up to here


class SealInstance(Request[None], frozen=True):
    """Supervisor to its peers: seal the data, if it is empty or in an open phase of `marker`."""

    marker: SyncMarker
