"""Requests between the members of a server and the orchestrators of its region."""

from msgspec import Struct, field

from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.network import Request
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.resources import ConnectionUsage, ServerResources
from tenantshift.protocol.types import (
    EMPTY_LOG_POSITION,
    CatalogVersion,
    CopyId,
    DriverName,
    LogPosition,
    MoveParameters,
    ServerLimits,
    UsageReport,
)

HEARTBEAT_INTERVAL_SECONDS = 1.0
REPLACED_CATALOG_ADVICE = (
    "If it follows a later catalog, stop this server's members, start the catalog with its latest "
    "disk or an empty one, then start them"
)
_INTERVAL_SECONDS_PER_MEMBER = 0.001
_STANDBY_INTERVAL_SECONDS_PER_MEMBER = 0.018
_MAX_STANDBY_INTERVAL_SECONDS = 9.0


def get_heartbeat_interval(
    server_count: int, replica_count: int, *, is_standby: bool = False
) -> float:
    """Every orchestrator receives every heartbeat, so a large region sends them less often.

    A standby that has caught up can wait longest, because its primary reports its failure.
    """
    member_count = server_count * replica_count
    seconds = max(HEARTBEAT_INTERVAL_SECONDS, member_count * _INTERVAL_SECONDS_PER_MEMBER)
    if is_standby:
        standby_seconds = member_count * _STANDBY_INTERVAL_SECONDS_PER_MEMBER
        return max(seconds, min(standby_seconds, _MAX_STANDBY_INTERVAL_SECONDS))
    return seconds


class QuarantinedError(RefusedError):
    """The member's log is older than a position that its server reported as committed."""

    code = "quarantined"


ConfigurationOrder = tuple[int, int]  # a generation and a version
EMPTY_ORDER: ConfigurationOrder = (0, 0)


class ReplicaConfiguration(Struct, frozen=True, array_like=True):
    """The roles of one incarnation's members. Each change increments `version`."""

    in_sync: tuple[str, ...]
    generation: int = 0
    version: int = 0
    primary: str | None = None  # None until the first promotion
    primary_log_end: LogPosition = EMPTY_LOG_POSITION
    """As of the promotion request. A primary that has since lost these entries must decline."""
    may_be_stale: bool = False
    """No primary has confirmed `in_sync` to the catalog boot `boot_id`."""
    boot_id: str | None = None
    """The catalog boot of the promotion, or of the primary's last confirmation."""
    confirmed_order: ConfigurationOrder = EMPTY_ORDER
    """Identifies that confirmation. Members revoke it before they act without the catalog."""

    @property
    def order(self) -> ConfigurationOrder:
        return self.generation, self.version


class ForcedStart(Struct, frozen=True, array_like=True):
    """The primary of `generation` continued from `log_end`, without having heard from `member`."""

    member: str
    generation: int
    log_end: LogPosition


PostgresHosts = tuple[tuple[str, int], ...]  # the hosts and ports of an agent's connection string


class EndpointChange(Struct, frozen=True):
    """A conversion hook's new instance. It replaces `configured` in the connection string."""

    configured: PostgresHosts
    host: str
    port: int


class ServerAssignment(Struct, frozen=True, kw_only=True):
    """What the catalog records about a server. Members persist it, so it survives the catalog."""

    server: str
    driver: DriverName
    incarnation: int
    members: tuple[str, ...]
    labels: dict[str, str]
    limits: ServerLimits
    configuration: ReplicaConfiguration
    catalog: CatalogVersion | None = None
    """The version of the server's record. None while it is unconfirmed after a catalog restart."""
    server_count: int = 0  # of the region, which determines the heartbeat interval
    server_id: str | None = field(default=None, name="first_identity")  # see `ServerRecord`
    forced_starts: tuple[ForcedStart, ...] = ()  # only members know them, not the catalog
    endpoint_change: EndpointChange | None = None

    def is_successor_of(self, stored: "ServerAssignment") -> bool:
        """Whether this is a later incarnation of the server of `stored`, and not of a namesake."""
        is_same_server = self.server_id is not None and self.server_id == stored.server_id
        return is_same_server and self.incarnation > stored.incarnation


class AssignmentReply(Struct, frozen=True):
    assignment: ServerAssignment
    member_addresses: dict[str, str]  # RPC addresses of the members that have registered
    boot_id: str  # of the catalog
    accepted_position: LogPosition | None = None
    """Only for a promotion: the committed position that the promoted log was allowed to lack."""
    is_applied: bool = False
    """Whether this `RequestPromotion` changed the configuration, and so had its log checked."""
    is_catalog_reachable: bool = True  # only in the reply to a heartbeat
    has_accepted_rollback: bool = False  # until the server's repair has checked its copies
    orchestrator_addresses: tuple[str, ...] = ()  # of the live ones; only for a heartbeat


class MemberReport(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The state of one member."""

    assignment: ServerAssignment | None = None  # as persisted; None on an empty disk
    is_serving: bool = False  # it is the primary, and can commit
    is_ready: bool = False  # it is serving, or is a standby that has caught up
    is_repairing: bool = False  # it may lack files of a copy
    committed: LogPosition = EMPTY_LOG_POSITION
    tenantless_position: LogPosition = EMPTY_LOG_POSITION
    """PostgreSQL: where this agent last stopped serving, if the ledger had no tenant then."""
    usage: UsageReport | None = None  # only while serving
    problem: str | None = None  # a condition that needs an operator
    is_damaged: bool = False  # `problem` is that committed data is unreadable, with no other copy
    can_stream: bool = True  # False on PostgreSQL without wal_level = logical
    resources: ServerResources = ServerResources()
    connections: ConnectionUsage | None = None
    problems: tuple[Problem, ...] = ()  # shown by `status`; unlike `problem`, the member may serve


class Heartbeat(Request[AssignmentReply], frozen=True, kw_only=True):
    """Sent to every orchestrator. The reply may be stale; `NotFoundError` for an unknown server."""

    server: str
    member: str
    rpc_address: str
    http_address: str
    report: MemberReport
    postgres_hosts: PostgresHosts = ()

    @property
    def interval_seconds(self) -> float:
        """The longest time until the member's next heartbeat."""
        assignment = self.report.assignment
        if assignment is None:
            return HEARTBEAT_INTERVAL_SECONDS
        is_standby = self.report.is_ready and self.member != assignment.configuration.primary
        return get_heartbeat_interval(
            assignment.server_count, len(assignment.members), is_standby=is_standby
        )


class RefreshAssignment(Request[None], frozen=True):
    """From an orchestrator to a member: send a heartbeat now. It only saves time."""


class GetWaitId(Request[tuple[int, int]], frozen=True):
    """From an operator to a member: identify its current start, and the generation of its log."""


class ForceStart(Request[bool], frozen=True):
    """From an operator to a member: stop waiting for members or files. Replies if it was."""

    server: str
    wait_id: tuple[int, int]  # keeps a delayed request from ending a later wait


class FenceLostMember(Request[None], frozen=True, kw_only=True):
    """From an operator to a stand-in member: never serve `incarnation` again.

    The reply follows once the member has stopped, and has stored that durably.
    """

    server: str
    member: str
    incarnation: int
    is_probe: bool = False  # only check that the member answers


class ReadAssignment(Request[AssignmentReply], frozen=True):
    """Unlike the reply to a heartbeat, this one reflects every earlier change of the catalog."""

    server: str


class ChangeEndpoint(Request[AssignmentReply], frozen=True):
    """Give the incarnations after `incarnation`, which is being converted, another instance."""

    server: str
    incarnation: int
    change: EndpointChange


class RequestPromotion(Request[AssignmentReply], frozen=True, kw_only=True):
    """Make `member` the primary of a new generation, if the configuration is still `expected`.

    The reply has the resulting configuration, whether or not it changed. If `expected` is newer
    than the catalog's, the catalog has lost writes and first takes it over.
    """

    server: str
    incarnation: int
    expected: ReplicaConfiguration
    member: str
    log_end: LogPosition = EMPTY_LOG_POSITION
    revoked_order: ConfigurationOrder = EMPTY_ORDER  # Earlier confirmations are void.
    is_tentative: bool = False
    """`log_end` may be that of a superseded PostgreSQL primary, so it must not cause quarantine."""
    timeline_start: LogPosition = EMPTY_LOG_POSITION
    """PostgreSQL: orders after every position of earlier timelines, and before those of this one.

    A promotion or point-in-time recovery starts a timeline, and so gives up the commits it lacks.
    """
    is_erased_unsynced: bool = False
    """PostgreSQL: every instance has confirmed that the incarnation activated no copy."""


class LedgerVerdict(AssignmentReply, frozen=True, kw_only=True):
    superseded: list[MoveParameters]  # each one's `source_copy` must be fenced
    aborted: list[MoveParameters]  # must never hand off
    quarantine_reason: str | None
    revision: int  # of the server's record
    undecided: list[CopyId] = []  # Their targets do not answer, or would accept a token.
    may_lack_moves: bool = False  # The catalog is old or incomplete, so it excludes no handoff.
    suspect_databases: list[str] = []  # those of `unmanaged_databases` that may be a tenant's


class CheckLedger(Request[LedgerVerdict], frozen=True, kw_only=True):
    """From a new primary whose disk may be old, before it serves: what has happened since?"""

    server: str
    incarnation: int
    catalog: CatalogVersion | None  # as stored in the ledger
    catalog_boot_id: str | None
    active_copies: list[CopyId]
    exports: list[MoveParameters]
    fenced_copy: CopyId | None  # fenced after an earlier verdict, which proves that the disk is old
    is_repeated: bool = False  # It only asks about undecided copies, and starts no repair.
    epoch_floors: dict[str, int] = field(default_factory=dict)
    """By tenant of an active copy. No move up to that epoch can hand off any more."""
    unmanaged_databases: dict[str, str] = field(default_factory=dict)
    """`UnmanagedDatabase.identity` by name."""


class ProposeInSync(Request[AssignmentReply], frozen=True, kw_only=True):
    """From the primary: replace `in_sync`. `expected` and the reply are as for a promotion."""

    server: str
    incarnation: int
    expected: ReplicaConfiguration
    in_sync: tuple[str, ...]
    confirmed_boot_id: str | None = None
    """A catalog boot since whose start every member of `in_sync` has followed this primary."""
