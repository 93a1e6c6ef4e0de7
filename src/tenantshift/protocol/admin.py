"""Request and view types of the admin API.

`/openapi.json` is generated from these types, and their constraints are the API's input
validation. Request types reject unknown fields. View types ignore them, so an older client can
read a newer orchestrator's replies.
"""

from datetime import datetime
from enum import StrEnum
from typing import Annotated, Literal

from msgspec import Meta, Struct

from tenantshift.protocol.errors import FailureCause
from tenantshift.protocol.names import NAME_PATTERN
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.resources import ConnectionUsage, StandbyCount
from tenantshift.protocol.types import (
    DriverName,
    Durability,
    MovePhase,
    ServerState,
    Strategy,
    SyncState,
)
from tenantshift.protocol.windows import check_windows

ACTOR_HEADER = "Tenantshift-Actor"
ACCESS_HEADER = "Tenantshift-Access"  # in a response: `admin` or `read-only`
MAX_PAGE_SIZE = 10_000
MAX_BATCH_SIZE = 5_000
MAX_LABEL_COUNT = 64

# `$` also matches before a final newline in Python; the lookahead excludes that.
_NAME_PATTERN = rf"^{NAME_PATTERN.pattern}$(?!\n)"
_IDENTIFIER_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$(?!\n)"
_LABEL_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_./-]{0,62}$(?!\n)"
_PATTERN_DESCRIPTIONS = {
    _NAME_PATTERN: "1 to 48 characters from a-z, 0-9, '_' and '-'",
    _IDENTIFIER_PATTERN: "1 to 128 letters, digits, '_', '.' and '-'",
    _LABEL_PATTERN: "1 to 63 letters, digits, '_', '.', '/' and '-'",
}

Name = Annotated[str, Meta(pattern=_NAME_PATTERN)]
Identifier = Annotated[str, Meta(pattern=_IDENTIFIER_PATTERN)]
LabelText = Annotated[str, Meta(pattern=_LABEL_PATTERN)]
Labels = Annotated[dict[LabelText, LabelText], Meta(max_length=MAX_LABEL_COUNT)]
Names = Annotated[list[Name], Meta(max_length=MAX_BATCH_SIZE)]
Count = Annotated[int, Meta(ge=0, le=2**53)]
PositiveCount = Annotated[int, Meta(ge=1, le=2**53)]
LoadWeight = Annotated[float, Meta(ge=0.001, le=1000)]
PageSize = Annotated[int, Meta(ge=1, le=MAX_PAGE_SIZE)]
Cursor = Annotated[str, Meta(pattern=r"^[!-~]{1,256}$(?!\n)")]
Timestamp = Annotated[datetime, Meta(tz=True)]
Windows = Annotated[tuple[Annotated[str, Meta(max_length=200)], ...], Meta(max_length=32)]

ControlAction = Literal["pause", "resume", "cancel"]


def describe_validation_error(error: Exception) -> str:
    """Return msgspec's message, with words in place of this module's regular expressions."""
    message = str(error)
    for pattern, description in _PATTERN_DESCRIPTIONS.items():
        rule = f"use {description}, starting with a letter or digit"
        message = message.replace(f"Expected `str` matching regex {pattern!r}", rule)
    return message


class OperationState(StrEnum):
    RUNNING = "running"
    BLOCKED = "blocked"
    PAUSED = "paused"
    SUCCEEDED = "succeeded"
    FAILED = "failed"
    CANCELLED = "cancelled"

    @property
    def is_final(self) -> bool:
        return self in (OperationState.SUCCEEDED, OperationState.FAILED, OperationState.CANCELLED)


class Input(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base of request bodies and query strings."""


class View(Struct, frozen=True, kw_only=True):
    """Base of response bodies."""


class ErrorView(View, frozen=True, kw_only=True):
    """The body of every response whose status is not 2xx."""

    code: str
    message: str
    retryable: bool


# Servers

Zones = Annotated[tuple[LabelText, ...], Meta(max_length=9)]


class ServerSpec(Input, frozen=True, kw_only=True):
    """A server to register. Its members are named `NAME-0` to `NAME-(replica_count - 1)`.

    `zones` has the zone of each stand-in member or PostgreSQL instance.
    """

    name: Name
    driver: DriverName = DriverName.STANDIN
    labels: Labels = {}
    replica_count: Annotated[int, Meta(ge=1, le=9)] = 3
    file_budget: PositiveCount = 25_000_000
    byte_budget: PositiveCount | None = None
    max_tenants: Count = 4000
    max_inbound_moves: Count = 8
    max_outbound_moves: Count = 16
    load_weight: LoadWeight = 1.0
    standby_count: Count | None = None
    allow_degraded_evacuation: bool = False
    durability: Durability = Durability.SYNCHRONOUS
    zones: Zones = ()


class ServerUpdate(Input, frozen=True, kw_only=True):
    """Changes to a server. A null field keeps its value. A `byte_budget` of 0 removes it.

    `up` sets `declared` to the server's entry in the fleet file. A change is then skipped if the
    last such entry already had it, so that another host's `up` does not undo a later change.
    """

    file_budget: PositiveCount | None = None
    byte_budget: Count | None = None
    max_tenants: Count | None = None
    max_inbound_moves: Count | None = None
    max_outbound_moves: Count | None = None
    load_weight: LoadWeight | None = None
    standby_count: Count | None = None
    allow_degraded_evacuation: bool | None = None
    durability: Durability | None = None
    zones: Zones | None = None
    is_spare: bool | None = None
    set_labels: Labels = {}
    remove_labels: Annotated[list[LabelText], Meta(max_length=64)] = []
    declared: ServerSpec | None = None


class RequestAttempt(Input, frozen=True, kw_only=True):
    """Once an attempt has arrived, lower attempts with its `request_id` are refused."""

    request_id: Identifier | None = None
    attempt_number: Annotated[int, Meta(ge=0, le=1_000_000)] = 0


class ServerSelection(Input, frozen=True, kw_only=True):
    """The servers that one request changes."""

    servers: Names


class MemberView(View, frozen=True, kw_only=True):
    """One process of a server. `url` is null until its first heartbeat."""

    name: str
    url: str | None
    healthy: bool


class ServerView(View, frozen=True, kw_only=True):
    """A server's limits, usage and health. `load` is in requests per second.

    `major_version` and `standbys` are PostgreSQL's, and are null while no agent reports them.
    """

    name: str
    region: str
    driver: str
    state: ServerState
    state_reason: str | None = None
    labels: dict[str, str]
    incarnation: int
    tenant_count: int
    max_tenants: int
    file_count: int
    reserved_file_count: int
    file_budget: int
    size_bytes: int
    byte_budget: int | None = None
    load: float
    inbound_move_count: int
    max_inbound_moves: int
    outbound_move_count: int
    max_outbound_moves: int
    staged_inbound_move_count: int = 0
    staged_outbound_move_count: int = 0
    load_weight: float = 1.0
    standby_count: int | None = None
    allow_degraded_evacuation: bool = False
    durability: Durability = Durability.SYNCHRONOUS
    zones: tuple[str, ...] = ()
    sync_state: SyncState = SyncState.DURABLE
    is_spare: bool = False
    major_version: int | None = None
    standbys: StandbyCount | None = None
    healthy: bool
    generation: int
    primary: str | None
    in_sync: list[str]
    members: list[MemberView]


# Tenants

SqlName = Annotated[str, Meta(pattern=r"^[^\x00-\x1f]{1,63}$")]


class TenantSpec(Input, frozen=True, kw_only=True):
    """A tenant to create. A null `server` leaves the choice to the planner.

    `file_count` and `size_bytes` fill the tenant with generated rows. On PostgreSQL, only `owner`
    can connect to a database that has one, and `template` is a database on the same server.
    """

    name: Name
    server: Name | None = None
    file_count: Count = 0
    size_bytes: Count = 0
    pinned: bool = False
    selector: Labels = {}
    owner: SqlName | None = None
    template: SqlName | None = None


class TenantBatch(Input, frozen=True, kw_only=True):
    """Tenants to create. Each succeeds or fails independently."""

    tenants: Annotated[list[TenantSpec], Meta(max_length=MAX_BATCH_SIZE)]


class TenantSelection(Input, frozen=True, kw_only=True):
    """The names that one request looks up."""

    tenants: Names


class TenantUpdate(Input, frozen=True, kw_only=True):
    """Changes to a tenant's placement constraints. A null `pinned` or `selector` keeps its value.

    Both are removed at `pin_expires_at`, or never if that is null.
    """

    pinned: bool | None = None
    selector: Labels | None = None
    pin_expires_at: Timestamp | None = None


class TenantDeletion(Input, frozen=True, kw_only=True):
    """With any `epoch` of the tenant, a delayed request cannot delete a later one of that name."""

    epoch: PositiveCount


class TenantQuery(Input, frozen=True, kw_only=True):
    """Selects a page of tenants, in name order. `after` is the previous `next_cursor`."""

    server: Name | None = None
    prefix: Name | None = None
    after: Cursor | None = None
    limit: PageSize = 1000


class LiveCopyView(View, frozen=True, kw_only=True):
    """When `server` held a tenant. `live_from` is null for the earliest copy that is known."""

    server: str
    epoch: int
    live_from: datetime | None
    live_until: datetime | None
    move_id: str | None


class TenantView(View, frozen=True, kw_only=True):
    """A tenant's placement and usage. The usage is null if its server does not answer.

    `copies` is the tenant's history, oldest first. Lists of tenants omit it.
    """

    name: str
    region: str
    server: str
    epoch: int
    file_count: int | None
    size_bytes: int | None
    load: float = 0.0
    pinned: bool = False
    selector: dict[str, str] = {}
    pin_expires_at: datetime | None = None
    move_id: str | None = None
    connection_url: str | None = None
    replication_url: str | None = None
    read_only_url: str | None = None
    pool_mode: str | None = None
    single_host_urls: list[str] = []  # one per gateway, for drivers that accept only one host
    copies: list[LiveCopyView] = []


class TenantPage(View, frozen=True, kw_only=True):
    """`next_cursor` is null on the last page."""

    items: list[TenantView]
    next_cursor: str | None


class TenantBatchResult(View, frozen=True, kw_only=True):
    """`tenants` exist now, whether or not this request created them. `errors` is by name."""

    tenants: list[TenantView]
    errors: dict[str, ErrorView]


# Moves


class MoveQuery(Input, frozen=True, kw_only=True):
    """Selects a page of moves. `server` matches the source or the target."""

    include_finished: bool = False
    tenant: Name | None = None
    server: Name | None = None
    operation_id: Identifier | None = None
    after: Cursor | None = None
    limit: PageSize = 1000


class TimelineEntry(View, frozen=True, kw_only=True):
    """One step in the history of a move."""

    time: datetime
    event: str
    detail: str = ""


class MoveView(View, frozen=True, kw_only=True):
    """One tenant's transfer between two servers. `epoch` is the target's.

    With `stage_only`, the move does not cut over until its operation resumes it.
    """

    id: str
    region: str
    tenant: str
    source: str
    target: str
    epoch: int
    strategy: str
    phase: MovePhase
    started_at: datetime
    finished_at: datetime | None
    write_pause_ms: float | None
    file_count: int
    size_bytes: int
    operation_id: str | None = None
    paused: bool = False
    stage_only: bool = False
    error: str | None = None
    failure_cause: FailureCause | None = None
    waiting_for: str | None = None
    timeline: list[TimelineEntry] = []


class MovePage(View, frozen=True, kw_only=True):
    """`next_cursor` is null on the last page. An earlier page may be empty."""

    items: list[MoveView]
    next_cursor: str | None


# Operations


class MoveSpec(Input, frozen=True, kw_only=True, tag_field="kind", tag="move"):
    """Moves one tenant."""

    tenant: Name
    target: Name
    strategy: Strategy = Strategy.AUTO
    end_blocking_sessions: bool = False


class DrainSpec(Input, frozen=True, kw_only=True, tag_field="kind", tag="drain"):
    """Cordons and empties servers. `allow_downgrade` permits older PostgreSQL major versions."""

    servers: Names
    allow_downgrade: bool = False
    end_blocking_sessions: bool = False


class FillSpec(Input, frozen=True, kw_only=True, tag_field="kind", tag="fill"):
    """Uncordons servers and moves their share of the tenants onto them."""

    servers: Names
    allow_downgrade: bool = False


class RebuildSpec(Input, frozen=True, kw_only=True, tag_field="kind", tag="rebuild"):
    """Drains, converts and refills `servers`, or the servers whose labels match `selector`.

    At most `max_unavailable` servers are sealed, and `max_draining` are draining or sealed.
    """

    servers: Names = []
    selector: Labels = {}
    max_unavailable: PositiveCount = 1
    max_draining: PositiveCount | None = None
    hook: Name | None = None
    health_hook: Name | None = None
    set_labels: Labels = {}
    pause_after: PositiveCount | None = None
    windows: Windows = ()  # replace the region's maintenance windows
    allow_downgrade: bool = False
    end_blocking_sessions: bool = False

    def __post_init__(self) -> None:
        check_windows(self.windows)


class RebalanceSpec(Input, frozen=True, kw_only=True, tag_field="kind", tag="rebalance"):
    """Moves tenants until the region is balanced."""


OperationSpec = MoveSpec | DrainSpec | FillSpec | RebuildSpec | RebalanceSpec


class WaitQuery(Input, frozen=True, kw_only=True):
    """Makes a request a long poll."""

    wait_seconds: Annotated[float, Meta(ge=0, le=30)] = 0


class QueuedMoveView(View, frozen=True, kw_only=True):
    """A planned move. `waiting_for` names the limit that delays its admission."""

    tenant: str
    source: str
    target: str
    file_count: int
    size_bytes: int
    strategy: str = "auto"
    operation_id: str | None = None
    waiting_for: str | None = None


class PlanView(View, frozen=True, kw_only=True):
    """The result of a dry run. The moves that run may differ as the fleet changes."""

    region: str
    servers: list[str] = []
    moves: list[QueuedMoveView]
    blocked_reason: str | None = None
    estimated_duration_seconds: float | None = None
    measured_rates: dict[str, float] = {}  # The duration assumes a default for each other rate.
    tenant_count: int = 0  # on `servers`
    missing_spare_count: int = 0  # with as many more empty servers, each tenant would move once
    disconnections: dict[str, str] = {}  # by tenant: why its move ends its client connections


class ForecastQuery(Input, frozen=True, kw_only=True):
    """Selects the hook whose measured duration a forecast uses."""

    hook: Name | None = None


class ForecastInput(View, frozen=True, kw_only=True):
    """Each driver's rates in recent operations, and each server's hosts and major version."""

    measured_rates: dict[str, dict[str, float]]
    hosts: dict[str, list[str]]
    major_versions: dict[str, int]


class OperationView(View, frozen=True, kw_only=True):
    """An operation's progress. `blocked_reason` also explains `paused` and `failed`."""

    id: str
    region: str
    kind: str
    state: OperationState
    blocked_reason: str | None
    spec: OperationSpec
    created_at: datetime
    finished_at: datetime | None = None
    estimated_finish_at: datetime | None = None
    bottleneck: str | None = None
    total_move_count: int = 0
    succeeded_move_count: int = 0
    running_move_count: int = 0
    staged_move_count: int = 0
    rolled_back_move_count: int = 0
    server_steps: dict[str, str] = {}
    staging_phases: dict[str, str] = {}  # by target
    server_timelines: dict[str, list[TimelineEntry]] = {}  # not in lists of operations
    queued_moves: list[QueuedMoveView] = []


# Region


# An upgrade sends this to the previous release, which refuses a field that it does not know.
class RegionUpdate(Input, frozen=True, kw_only=True, omit_defaults=True):
    """Pauses or resumes the admission of moves in a region.

    `forget_absent_servers` resumes although a rebuilt catalog lacks servers and their tenants.
    """

    moves_paused: bool
    forget_absent_servers: bool = False
    reason: Annotated[str, Meta(max_length=500)] = ""


class WindowsUpdate(Input, frozen=True, kw_only=True):
    """Each window is `[DAYS] HH:MM-HH:MM [ZONE]`. With none, moves start at any time."""

    windows: Windows

    def __post_init__(self) -> None:
        check_windows(self.windows)


class AppServerView(View, frozen=True, kw_only=True):
    """A subscriber of the route feed. `lag_seconds` is the age of its oldest unapplied change.

    `healthy` is null if it may have reported to an orchestrator that is down or has restarted.
    """

    name: str
    applied_revision: int
    lag_seconds: float
    healthy: bool | None


class WritePauseView(View, frozen=True, kw_only=True):
    """Write pause percentiles over recently finished moves."""

    move_count: int
    p50_ms: float
    p99_ms: float
    max_ms: float


class RegionView(View, frozen=True, kw_only=True):
    """The state of a region's control plane. A null reason means normal operation."""

    region: str
    moves_paused_reason: str | None = None
    recovery_reason: str | None = None
    windows: tuple[str, ...] = ()
    write_pause: WritePauseView | None = None
    app_servers: list[AppServerView] = []
    connections: dict[str, ConnectionUsage] = {}  # by server, if a gateway uses it
    recent_moves: list[MoveView] = []
    problems: list[Problem] = []


class RegionDirectory(View, frozen=True, kw_only=True):
    """The answering orchestrator's `region`, and the orchestrator URLs of every region."""

    region: str
    urls: dict[str, list[str]]


class EventQuery(Input, frozen=True, kw_only=True):
    """Selects the newest events."""

    limit: Annotated[int, Meta(ge=1, le=1000)] = 100


class EventView(View, frozen=True, kw_only=True):
    """One request for a change. `actor` is the client's own claim; `token_id` is verified."""

    time: datetime
    region: str
    actor: str
    token_id: str
    client_address: str
    action: str
    arguments: str
    outcome: str


class AuditMismatch(View, frozen=True, kw_only=True):
    """One difference between the catalog and a server's disk."""

    server: str
    tenant: str | None
    kind: str
    message: str


class AuditView(View, frozen=True, kw_only=True):
    """The result of comparing the catalog with every server's disk."""

    region: str
    server_count: int
    tenant_count: int
    mismatches: list[AuditMismatch]
