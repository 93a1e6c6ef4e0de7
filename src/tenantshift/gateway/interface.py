"""The contract between the gateway's data plane and its control plane."""

import asyncio
import ssl
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field
from functools import partial
from typing import Annotated, Protocol

from msgspec import Meta, Struct

from tenantshift.protocol.gateways import BackendUsage, PoolMode, PrepareSessions, ThrottleWrites
from tenantshift.protocol.postgres import DatabaseLocation

get_boot_time = partial(time.clock_gettime, time.CLOCK_BOOTTIME)
"""The clock of leases. It is monotonic, and advances while the host is suspended."""

ALPN_PROTOCOL = "postgresql"

_Count = Annotated[int, Meta(ge=1)]
_Seconds = Annotated[float, Meta(gt=0)]


class DataPlaneSettings(Struct, frozen=True, kw_only=True):
    """The limits of one gateway process."""

    max_client_connections: _Count = 10_000
    max_server_connections: _Count = 400
    """Maximum number of backends on one server. Further clients queue."""
    pool_size: _Count = 25
    """Maximum number of backends of one role in a tenant with transaction pooling."""
    session_pool_size: _Count = 100
    """Maximum number of backends, and so of sessions, of one role in any other tenant."""
    queue_timeout_s: _Seconds = 120
    """Maximum time for which a client waits for a backend, a cutover or a failover."""
    idle_backend_timeout_s: _Seconds = 60
    """Time after which a backend that no client uses is closed."""
    stall_timeout_s: _Seconds = 15
    """Maximum time for which a client may stall during its login, or within a message."""
    max_standby_lag_s: _Seconds = 5
    """A read-only client's transaction sees every commit from before this long ago."""
    drain_timeout_s: _Seconds = 86_400
    """Maximum time for which a process that a restart has replaced keeps its clients."""


@dataclass(frozen=True)
class TlsContexts:
    for_clients: ssl.SSLContext | None = None
    """If set, logins require TLS."""
    for_servers: ssl.SSLContext | None = None
    """If set, TLS is requested on each TCP connection to a server."""
    is_required_for_servers: bool = False
    certificate_hash: bytes = b""
    """Binds a client's login to the certificate of `for_clients` (RFC 5929), unless it is empty."""


class LeaseState(Protocol):
    """Evidence that a primary has not been superseded."""

    @property
    def expiry(self) -> float:
        """The end of the lease on the clock `get_boot_time`; infinite without standbys."""

    @property
    def start_deadline(self) -> float:
        """No transaction starts after it. It precedes `expiry` while the primary is silent."""

    async def wait_until_valid(self) -> None:
        """Return once `start_deadline` is in the future."""


class QuotaUser(Protocol):
    """The data plane's pools on one primary."""

    def measure_usage(self) -> BackendUsage: ...

    def list_pids(self) -> list[int]: ...

    def serve_waiters(self) -> None:
        """Apply a changed quota."""


@dataclass(eq=False)
class ConnectionQuota:
    """This process's part of the connection budget of one run of a primary."""

    count: int = 0
    reserved_count: int = 0
    expiry: float = 0.0
    """After this time of `get_boot_time`, backends may stay, but open only within the reserve."""
    request_renewal: Callable[[], None] = lambda: None
    user: QuotaUser | None = None
    own_transaction_counts: Counter[str] = field(default_factory=Counter)
    """As in `RenewQuota`; the next renewal reports and clears them."""
    is_closed: bool = False

    def get_limit(self) -> int:
        return self.count if get_boot_time() < self.expiry else self.reserved_count


@dataclass(frozen=True)
class TenantTarget:
    """The active copy of a tenant."""

    tenant: str
    server: str
    location: DatabaseLocation
    pool_mode: PoolMode
    lease: LeaseState
    quota: ConnectionQuota
    is_standby: bool = False


class StandbyAccess(LeaseState, Protocol):
    """The right to read one copy on a standby. It is also the lease of the standbys' targets."""

    primary: TenantTarget
    is_closed: bool
    first_reply: asyncio.Event

    def get_target(self) -> TenantTarget | None:
        """Return the standby on which a transaction may start now, if any."""

    def report_failure(self, target: TenantTarget) -> None: ...


class StandbyReaders(Protocol):
    """One tenant's read-only clients. An access is renewed while either method returns True."""

    max_lag_seconds: float

    def is_current(self, access: StandbyAccess) -> bool: ...

    def has_open_transaction(self, access: StandbyAccess) -> bool: ...


@dataclass(frozen=True)
class Rejection:
    sqlstate: str
    message: str


@dataclass(frozen=True)
class Admission:
    """What the tenant's server says about one role that logs in from one client address."""

    role_oid: int = 0
    verifier: str | None = None
    """The SCRAM or MD5 hash that the client must match. With None, no password matches."""
    rejection: Rejection | None = None
    """The client's error. Only that of `pg_hba.conf`, 28000, precedes the password check."""
    stored_password: str | None = field(default=None, repr=False)
    """The fleet's password for the role, for a server that does not accept the client's proof."""
    connection_limit: int | None = None
    """The lower of the role's and the database's `CONNECTION LIMIT`."""
    settings_digest: str = ""
    """A hash of the settings and role memberships that a backend applies only at its start."""
    needs_new_backend: bool = False
    """Whether the server itself must check the login, even with transaction pooling."""
    is_fresh: bool = True
    """False for cached facts, which are no evidence that a password is wrong."""


class ControlPlane(Protocol):
    """What the data plane calls. Each coroutine may raise `TenantshiftError`, or be cancelled."""

    async def resolve_target(self, tenant: str) -> TenantTarget:
        """Return the target that is current at the return. Wait during a cutover or failover.

        Raise `TenantNotFoundError` only on positive evidence.
        """

    def report_stale(self, target: TenantTarget) -> None:
        """Record that a backend of `target` has failed. A `resolve_target` call follows."""

    def open_standby_access(
        self, primary: TenantTarget, readers: StandbyReaders
    ) -> StandbyAccess: ...

    async def fetch_admission(
        self, target: TenantTarget, role: str, client_address: str, uses_tls: bool
    ) -> Admission: ...

    async def confirm_cancellation(
        self, target: TenantTarget, backend_pid: int, is_signalled: bool
    ) -> None:
        """Send `ConfirmCancellation`, unless `target` is a standby or has none."""

    async def wait_for_quorum(self, target: TenantTarget) -> None:
        """Return after a lease renewal that started after this call, or without standbys."""


@dataclass
class Statistics:
    """Current numbers, followed by totals since the start."""

    client_count: int = 0
    waiting_client_count: int = 0
    backend_counts: dict[str, int] = field(default_factory=dict)  # by server
    idle_backend_counts: dict[str, int] = field(default_factory=dict)  # by server
    backend_limits: dict[str, int] = field(default_factory=dict)  # by server
    queued_client_counts: dict[str, int] = field(default_factory=dict)  # by server
    write_slowdowns: dict[str, float] = field(default_factory=dict)  # by throttled tenant
    throttled_transaction_count: int = 0
    throttle_delay_seconds: float = 0.0
    queue_wait_count: int = 0
    queue_wait_seconds: float = 0.0
    login_count: int = 0
    failed_login_count: int = 0
    opened_backend_count: int = 0
    reset_count: int = 0
    cancel_request_count: int = 0
    ended_session_count: int = 0  # by an error of the gateway


class DataPlane(Protocol):
    """What the control plane calls. A tenant without connections keeps only a pause."""

    def has_connections(self, tenant: str) -> bool:
        """Return whether `tenant` has a client or a backend. Its lease is needed that long."""

    def get_statistics(self) -> Statistics: ...

    async def prepare_pause(self, request: PrepareSessions) -> bool:
        """Implement `PrepareSessions`."""

    async def pause_tenant(
        self, tenant: str, timeout_seconds: float, admitted_pids: Collection[int] = ()
    ) -> bool:
        """Hold new transactions, also of later clients, and return whether none is open.

        The sessions on the backends `admitted_pids` may each start one transaction during the
        call. After a True, nothing starts before the next call or `resume_tenant`. No client is
        disconnected.
        """

    def end_stateful_sessions(self, tenant: str) -> None:
        """Implement `EndSessions`."""

    def list_listener_pids(self, tenant: str) -> list[int]:
        """Return the backends of the paused sessions that only their `LISTEN` keeps there."""

    async def drain_listeners(self, tenant: str, pids: Collection[int]) -> bool:
        """Implement `DrainListeners`."""

    async def subscribe_listeners(
        self, tenant: str, confirm: Callable[[list[int]], Awaitable[bool]]
    ) -> None:
        """Connect the drained listeners, and end them unless `confirm` accepts their PIDs."""

    def resume_tenant(self, tenant: str) -> None:
        """End the pause, and the drained listeners that have not been confirmed."""

    def throttle_writes(self, request: ThrottleWrites) -> None: ...

    def set_target(self, target: TenantTarget) -> None:
        """Apply a new pool mode, lease, primary or copy. A pause continues.

        A new primary or copy closes the former backends, and ends the sessions that use them.
        """

    async def remove_tenant(self, tenant: str) -> None:
        """Disconnect the tenant's clients, and return once it has no backend."""
