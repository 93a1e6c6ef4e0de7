"""Flags and requests of a PostgreSQL supervisor."""

from typing import Annotated

from msgspec import Meta, Struct, field

from tenantshift.postgres.state.sync_phases import SyncMarker
from tenantshift.protocol.network import Request
from tenantshift.runtime.settings import ProcessSettings
from tenantshift.runtime.stored_json import FORMAT_VERSION


class InstanceAddress(Struct, frozen=True):
    name: str
    rpc_address: str
    sql_address: str


class PatroniSettings(Struct, frozen=True):
    scope: str
    api_address: str
    etcd_addresses: tuple[str, ...]
    tls_directory: str  # Patroni's API and etcd always require TLS.


class InstanceSettings(ProcessSettings, frozen=True, kw_only=True):
    """Runs one PostgreSQL instance."""

    data_directory: str
    instances: Annotated[
        tuple[InstanceAddress, ...], Meta(description="JSON list of the server's instances")
    ]
    initializer: Annotated[
        str | None, Meta(description="initializes a new server; default: the first of --instances")
    ] = None
    major_version: Annotated[
        int | None, Meta(description="for a new data directory; default: the oldest installed")
    ] = None
    parameters: Annotated[
        dict[str, str], Meta(description="JSON object of PostgreSQL settings")
    ] = field(default_factory=dict)
    patroni: Annotated[
        PatroniSettings | None, Meta(description="JSON object; required with several instances")
    ] = None
    removed_directory: Annotated[
        str, Meta(description="receives data that does not belong in the data directory")
    ]

    def __post_init__(self) -> None:
        if len(self.instances) > 1 and self.patroni is None:
            raise ValueError(f"--instances lists {len(self.instances)}, which requires --patroni")

    @property
    def slot_name(self) -> str:
        """The replication slot that Patroni keeps for this instance."""
        return self.name.lower().replace("-", "_").replace(".", "_")[:63]

    def get_own_address(self) -> InstanceAddress:
        return next(item for item in self.instances if item.name == self.name)

    def list_peers(self) -> list[InstanceAddress]:
        return [item for item in self.instances if item.name != self.name]


class Installation(Struct, frozen=True):
    ended_incarnation: int  # the incarnation whose rebuild replaced the previous installation
    major_version: int | None
    format_version: int = FORMAT_VERSION
    initializer: str | None = None  # overrides that setting until the data directory exists

    def satisfies_request(self, requested: "Installation") -> bool:
        return self.ended_incarnation == requested.ended_incarnation and (
            requested.major_version in (None, self.major_version)
        )


class WalState(Struct, frozen=True, kw_only=True):
    """What a running PostgreSQL reports. LSNs are byte offsets."""

    is_primary: bool
    timeline: int
    flush_lsn: int
    replay_lsn: int
    is_streaming: bool = False
    is_waiting_for_wal: bool = False  # It has replayed all valid WAL on its disk.
    upstream_addresses: frozenset[str] = frozenset()  # from which it receives or requests WAL
    is_verified: bool = False
    """Since its start it has been a primary or caught up with one, so its disk is not old."""
    has_had_follower: bool = False
    """Since its promotion, a standby has received all earlier commits from this primary."""

    @property
    def position(self) -> tuple[int, int]:
        return self.timeline, self.flush_lsn


class CloneSource(Struct, frozen=True):
    """The primary for whose data an instance gave up its own."""

    sql_address: str
    position: tuple[int, int]
    format_version: int = FORMAT_VERSION


class UncheckedWal(Struct, frozen=True):
    """The valid WAL of a crashed primary, or of a standby that needs more to become consistent."""

    timeline: int
    start_lsn: int  # It can be on an ancestor of `timeline`.
    end_lsn: int
    format_version: int = FORMAT_VERSION
    history: str = ""  # the history file of `timeline`

    @property
    def position(self) -> tuple[int, int]:
        return self.timeline, self.end_lsn


class InstanceStatus(Struct, frozen=True):
    installation: Installation
    system_identifier: int | None  # None without a complete data directory
    wal: WalState | None  # None while PostgreSQL does not answer
    may_be_primary: bool = True  # by its files, so also if it is paused
    is_damaged: bool = False  # It has files, but does not start on them.
    copy_source: CloneSource | None = None  # only while the clone or rewind is incomplete
    is_only_copy: bool = False  # Since its initialization, no other instance has had data.
    has_previous_data: bool = False  # It gets that data back if its running clone fails.
    has_unlogged_data: bool = False  # Only its promotion would keep that.
    tablespace_identities: frozenset[str] = frozenset()
    unchecked_wal: UncheckedWal | None = None  # only without `wal`
    unchecked_wal_upstreams: frozenset[str] = frozenset()  # which could extend `unchecked_wal`
    has_responsive_disk: bool = False  # No recent write to it was slow.
    sync_marker: SyncMarker | None = None  # possibly of an earlier installation
    lost_primary_name: str | None = None  # This standby's primary, if it has stopped answering

    @property
    def is_empty(self) -> bool:
        return self.system_identifier is None and not (self.is_damaged or self.has_previous_data)

    @property
    def is_ready(self) -> bool:
        wal = self.wal
        return wal is not None and wal.is_verified and (wal.is_primary or wal.is_streaming)


PeerStatuses = dict[InstanceAddress, InstanceStatus]


class ProbeInstance(Request[InstanceStatus], frozen=True):
    sender: InstanceAddress | None = None
    """Set until the sender is first verified. The receiver's flags may have its old address."""


class ReadUncheckedWal(Request[bytes], frozen=True):
    """The reply is the WAL from `lsn` to the end of its segment, or to the end of `wal`."""

    wal: UncheckedWal  # The request fails unless the receiver still reports this value.
    lsn: int


class PlanRestart(Request[float], frozen=True):
    """Keep the receiver the primary across its restart, if a failover would empty its tables.

    The reply is how many seconds its shutdown may then take, or 0.
    """


class DelayPromotion(Request[None], frozen=True):
    """Approve no promotion until `primary_name`, the primary of `timeline`, has restarted."""

    primary_name: str
    timeline: int


class ReinstallInstance(Request[InstanceStatus], frozen=True):
    """Erase the instance, unless it already has this installation or a later one."""

    installation: Installation
    incarnation: int | None = None  # that is being rebuilt, unless it is `ended_incarnation`


class ChooseEndedIncarnation(Request[int], frozen=True):
    """The reply is the lowest `ended_incarnation` of an installation that follows `incarnation`.

    It is higher than `incarnation` if a new catalog has numbered the server from 1 again.
    """

    incarnation: int
