"""What SQL gateways share with agents and orchestrators."""

import hashlib
from enum import StrEnum
from typing import Annotated

from msgspec import Meta, Struct, field

from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.network import Request
from tenantshift.protocol.postgres import DatabaseLocation
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId, Redirect, ServerEndpoint

TIMELINE_QUERY = "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint"
"""Fails on a standby."""
POOL_MODE_SETTING = "tenantshift.pool_mode"
"""A setting of the tenant's database, so moves, standbys and backups carry it."""
END_LOCK_HOLDERS_SETTING = "tenantshift.end_lock_holders"
"""If this setting of the database is `on`, a cutover ends the sessions that hold advisory locks."""
READ_ONLY_SUFFIX = ".ro"
"""Follows the tenant's name in the database of its `read_only_url`."""
WATCH_INTERVAL_SECONDS = 0.5
"""Time between two `WatchCopies` requests of a gateway to an agent."""
SUBSCRIPTION_SECONDS = 2.0
"""Maximum time for which a copy's other clients wait for its listeners to subscribe."""
MAX_REPORT_SECONDS = 90.0
"""Maximum time for which a report is held, and so the maximum age of one for which others are."""


def format_release_setting(tenant: str) -> str:
    """Return the setting of a database that is no longer `tenant`. No gateway uses it."""
    return f"tenantshift.released_{hashlib.sha256(tenant.encode()).hexdigest()[:16]}"


class PoolMode(StrEnum):
    TRANSACTION = "transaction"
    SESSION = "session"


class GatewayAddress(Struct, frozen=True, array_like=True):
    sql: str
    rpc: str


class AnnounceGateway(Request[bool], frozen=True):
    """A gateway's periodic report, which orchestrators keep in memory.

    The reply is whether the orchestrator has the list of `peers_digest`. If it does not, the next
    report includes `peers`.
    """

    gateway: GatewayAddress
    problems: list[Problem]
    peers_digest: bytes
    peers: tuple[GatewayAddress, ...] | None  # all gateways of the region, the sender included
    first_seen_times: tuple[float, ...] = ()
    """With `peers`: the wall time at which the sender first had each of them in its list."""
    former_peers: tuple[str, ...] = ()
    """With `peers`: the SQL addresses that the sender's list once had, and no longer has."""


class IsGatewayRemoved(Request[bool], frozen=True):
    """Whether `gateway` has left the fleet file. A new one is unknown to others at first."""

    gateway: GatewayAddress


class ListGateways(Request[list[GatewayAddress]], frozen=True):
    """The running gateways that the URL of `tenant` may have. With None: all of the region."""

    tenant: str | None


class ServerList(Struct, frozen=True):
    digest: bytes
    endpoints: list[ServerEndpoint]


class ListPostgresServers(Request[ServerList | None], frozen=True):
    """Gateway to orchestrator. The reply is None if the list still has `known_digest`."""

    known_digest: bytes


class PrimaryIdentity(Struct, frozen=True):
    """The fields of `DatabaseLocation` that all copies of a server share."""

    host: str
    port: int
    generation: int
    timeline: int
    start_time: int
    major_version: int

    @classmethod
    def from_location(cls, location: DatabaseLocation) -> "PrimaryIdentity":
        return cls(*(getattr(location, name) for name in cls.__struct_fields__))

    @property
    def order(self) -> tuple[int, int]:
        """Greater for a later primary of one server, unless the server was restored."""
        return self.generation, self.timeline


class WatchReply(Struct, frozen=True):
    primary: PrimaryIdentity
    inactive_tenants: list[str]  # whose copy in the request is not active


class WatchCopies(ServerRequest[WatchReply], frozen=True):
    """Tells an agent which of its copies `gateway` serves, so that their cutovers pause it."""

    gateway: GatewayAddress
    process_id: int
    epochs: dict[str, int]  # by tenant


class BackendUsage(Struct, frozen=True, array_like=True):
    """The backends and queues of one gateway process on one primary."""

    backend_count: int = 0
    idle_count: int = 0  # that no client holds
    demand: int = 0  # the recently used backends, and those that queued clients need
    waiting_count: int = 0
    longest_wait_seconds: float = 0.0


class QuotaGrant(Struct, frozen=True):
    count: int
    reserved_count: int  # the limit after `duration_seconds`, counted from the request
    duration_seconds: float


class RenewQuota(ServerRequest[QuotaGrant], frozen=True):
    """Asks for a part of the connection budget. The sender ignores replies to earlier requests."""

    gateway: GatewayAddress
    process_id: int
    sequence: int
    start_time: int  # of the primary
    held_count: int  # the backends that the process has, or may open without a reply
    reserved_count: int  # of its current grant
    usage: BackendUsage
    pids: list[int]  # of its backends
    own_transaction_counts: dict[str, int] = field(default_factory=dict)
    """By database, the transactions that have reset backends since the previous request."""


class StandbyLag(Struct, frozen=True):
    host: str
    port: int
    start_time: int
    lag_seconds: float = 0.0  # It has every commit from before this long ago.


class StandbyReadsReply(Struct, frozen=True):
    standbys: list[StandbyLag]
    granted_copies: list[CopyId]  # No cutover begins for `duration_seconds` from the request.
    draining_copies: list[CopyId]  # those of them whose new transactions must use the primary
    duration_seconds: float


class RenewStandbyReads(ServerRequest[StandbyReadsReply], frozen=True):
    start_time: int  # of the primary
    copies: list[CopyId]
    busy_copies: list[CopyId]  # those of them with an open transaction on a standby


class ListQuotaHolders(Request[list[int]], frozen=True):
    """Agent to gateway: the IDs of the processes at this address that follow `server`."""

    server: str


class TenantLocation(Struct, frozen=True, tag=True):
    location: DatabaseLocation
    pool_mode: PoolMode


class LocateTenant(ServerRequest[TenantLocation | Redirect], frozen=True):
    """`LocateDatabase` for a gateway, which the copy's cutovers then pause."""

    gateway: GatewayAddress
    copy: CopyId
    token: bytes


class FindActiveEpoch(ServerRequest[int | None], frozen=True):
    """Replaces a route lookup while no orchestrator answers. None: the tenant is not here."""

    tenant: str


class LoginRefusal(StrEnum):
    """Why the tenant's server would not admit a login."""

    ADDRESS = "address"  # `pg_hba.conf` does not admit the client.
    ROLE = "role"  # It is missing, NOLOGIN, expired, a superuser, or tenantshift's own.
    CONNECT = "connect"  # It lacks CONNECT on the database.


class LoginFacts(Struct, frozen=True):
    primary: PrimaryIdentity
    pool_mode: PoolMode
    refusal: LoginRefusal | None
    role_oid: int = 0
    verifier: str | None = None
    connection_limit: int | None = None  # the lower of the role's and the database's
    settings_digest: str = ""  # of the settings and memberships that a backend reads at its start
    needs_new_backend: bool = False  # for a login trigger, or a doubt about the gateway's address


class GetLoginFacts(ServerRequest[LoginFacts], frozen=True):
    """Reads the role as it is now. Each address is an IP address, or None for a Unix socket."""

    copy: CopyId
    role: str
    client_address: str | None
    gateway_address: str | None  # from which the gateway connects to the primary
    may_use_tls: bool  # on the gateway's connection to the primary


class PrepareSessions(Request[bool], frozen=True):
    """Source to gateway, before a pause: hold the next reports, and read idle sessions' state.

    The reply is whether the cutover should wait for a report, a cursor or a temporary object. A
    hold ends by itself unless this request is repeated.
    """

    copy: CopyId
    reports: dict[int, str]
    """The long transactions that have written nothing: by PID, the query if that is slow too."""
    lock_holder_pids: list[int] | None = None  # Unless None, no other session takes a lock.


class PauseReply(Struct, frozen=True):
    is_idle: bool  # No transaction is open.
    listener_pids: list[int] = []  # of the sessions that can follow once they are drained


class PauseSessions(Request[PauseReply], frozen=True):
    """Source to gateway: hold the tenant's new transactions until the cutover ends.

    The reply comes within `timeout_seconds`. The gateway learns the outcome of the cutover through
    `LocateTenant`, and resumes by itself.
    """

    copy: CopyId
    timeout_seconds: float
    admitted_pids: list[int]  # These backends' sessions may each start one more transaction.
    max_pause_seconds: float = 0.0  # of an escalated move, which can exceed the gateway's own limit


class EndSessions(Request[None], frozen=True):
    """Source to gateway: the cutover ends a lock's holder, so no `session` client may follow.

    The lock can protect the work of any of them.
    """

    copy: CopyId


class DrainListeners(Request[bool], frozen=True):
    """Source to gateway: only the backends `pids` of its listeners, and others', are left.

    The gateway delivers their last notifications and closes them. The reply is whether it has held
    them since it named them.
    """

    copy: CopyId
    pids: list[int]


class ExpectListeners(ServerRequest[None], frozen=True):
    """Source to itself and to the target: `gateways` have drained their listeners.

    `copy` is closed now. This replaces the request of an earlier cutover.
    """

    copy: CopyId
    gateways: list[GatewayAddress]


class ConfirmListeners(ServerRequest[bool], frozen=True):
    """Asks whether the backends `pids` have subscribed before `copy` had any other client."""

    copy: CopyId
    gateway: GatewayAddress
    pids: list[int]


class ThrottleWrites(Request[bool], frozen=True):
    """Source to gateway: make each write transaction take `slowdown` times as long for its client.

    The request replaces the previous one, and a `slowdown` of 1 ends the throttle. The reply is
    whether the gateway serves `copy`.
    """

    copy: CopyId
    slowdown: Annotated[float, Meta(ge=1)]
    duration_seconds: Annotated[float, Meta(gt=0)]
    includes_reads: bool = False  # for a tenant whose functions write during a SELECT


class RefreshTenant(Request[None], frozen=True):
    """Agent to gateway: the tenant's pool mode has changed."""

    tenant: str


class CloseCopy(Request[None], frozen=True):
    """Agent to gateway: reply once the gateway has no connection to `copy`."""

    copy: CopyId


class CancelStatement(Request[None], frozen=True):
    """A gateway to the process that it has replaced: a client's cancel request had this key."""

    key: bytes


class ProbeServer(Request[bool], frozen=True):
    """Fails unless the gateway reaches the agents and the primary of `server`.

    The reply is whether it connects to that primary over TCP.
    """

    server: ServerEndpoint


class LoginMethod(StrEnum):
    """What a server requests at the start of a login."""

    NONE = "none"
    CLEARTEXT = "cleartext"
    MD5 = "md5"
    SASL = "sasl"
    REJECTED = "rejected"  # also for a method that the gateway does not support


class ProbeLogins(Request[dict[str, LoginMethod]], frozen=True):
    """Asks a gateway how `server` answers the start of its login as each of `roles`."""

    server: ServerEndpoint
    database: str
    roles: list[str]


class PrimaryConfirmation(Struct, frozen=True):
    """A synchronous commit on this primary began at most `age_seconds` before the reply."""

    host: str
    port: int
    timeline: int
    age_seconds: float  # infinite from an agent that does not serve this primary yet
    maintenance_database: str


class ConfirmPrimary(ServerRequest[PrimaryConfirmation], frozen=True):
    """Renews a gateway's lease. Concurrent requests share one commit."""


class GetLeaseDatabase(ServerRequest[str | None], frozen=True):
    """Where a gateway logs in to renew its lease without agents. None: no lease is needed."""


class SetPoolMode(ServerRequest[None], frozen=True):
    copy: CopyId
    pool_mode: PoolMode
    ends_lock_holders: bool = False


class GetRoleVersion(ServerRequest[str | None], frozen=True):
    """The reply changes with the role. It is None if `SetRoleVerifier` would skip the role."""

    role: str
