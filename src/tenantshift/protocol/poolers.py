"""What PgBouncer's supervisor and sidecars share with agents and orchestrators."""

import hashlib
import math
from enum import StrEnum

from msgspec import Struct

from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.network import Request
from tenantshift.protocol.postgres import PoolerShards
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId, ServerEndpoint

TIMELINE_QUERY = "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint"
"""Fails on a standby."""
POOL_MODE_SETTING = "tenantshift.pool_mode"
"""A setting of the tenant's database, so moves, standbys and backups carry it."""
MAX_SILENCE_SECONDS = 20.0
"""Cutovers go on without a PgBouncer that has not answered on its client port for this long."""


def format_release_setting(tenant: str) -> str:
    """Return the setting of a database that is no longer `tenant`. PgBouncer refuses to use it."""
    return f"tenantshift.released_{hashlib.sha256(tenant.encode()).hexdigest()[:16]}"


class PoolMode(StrEnum):
    TRANSACTION = "transaction"
    SESSION = "session"


class AnnouncePoolers(Request[None], frozen=True):
    """Sidecar to orchestrator, periodically. Orchestrators keep this only in memory."""

    shards: PoolerShards
    address: str  # of the sender's PgBouncer
    is_responsive: bool
    problems: list[Problem]
    conflicting_roles: list[str]  # whose password hash differs between servers
    default_pool_mode: str = PoolMode.TRANSACTION


class GetPoolers(Request[PoolerShards], frozen=True):
    pass


class ProbeSidecar(Request[bool], frozen=True):
    """Fails unless the sidecar's PgBouncer answers, and its host reaches `target`.

    The reply is whether that host connects to the target's primary over TCP.
    """

    target: ServerEndpoint


class LoginMethod(StrEnum):
    """What a server requests at the start of a login."""

    NONE = "none"
    CLEARTEXT = "cleartext"
    MD5 = "md5"
    SASL = "sasl"
    REJECTED = "rejected"  # also for a method that PgBouncer does not support


class ProbeLogins(Request[dict[str, LoginMethod]], frozen=True):
    """Agent to sidecar: how `server` answers each of `roles` when that PgBouncer logs in."""

    server: ServerEndpoint
    database: str
    roles: list[str]


class WaitForRoutes(Request[None], frozen=True):
    """Orchestrator to sidecar: reply once PgBouncer has loaded these epochs, or later ones."""

    epochs: dict[str, int]  # by tenant
    timeout_seconds: float


class WaitForPoolMode(Request[bool], frozen=True):
    """Orchestrator to sidecar: whether PgBouncer has loaded the mode within `timeout_seconds`."""

    tenant: str
    pool_mode: PoolMode
    timeout_seconds: float


class GetPoolerVerifiers(Request[dict[str, str]], frozen=True):
    """Orchestrator to sidecar: the hash that PgBouncer has for each of `roles`, if any."""

    roles: list[str]


class PauseTenant(Request[bool], frozen=True):
    """Source to sidecar: queue the tenant's transactions in PgBouncer until the cutover ends.

    The reply is False if transactions were still open after `timeout_seconds`. The supervisor
    learns the outcome of the cutover through `LocateDatabase`, and resumes by itself.
    """

    copy: CopyId
    source: ServerEndpoint
    timeout_seconds: float


class RemoveRoute(Request[bool], frozen=True):
    """Agent to sidecar: the reply is True, once PgBouncer has no connection to `copy`."""

    copy: CopyId


class PrimaryConfirmation(Struct, frozen=True):
    """A synchronous commit on this primary began at most `age_seconds` before the reply."""

    host: str
    port: int
    timeline: int
    age_seconds: float  # infinite from an agent that does not serve this primary yet
    maintenance_database: str


class ConfirmPrimary(ServerRequest[PrimaryConfirmation], frozen=True):
    """Renews a PgBouncer's lease. Concurrent requests share one commit."""


class GetLeaseDatabase(ServerRequest[str | None], frozen=True):
    """Where a supervisor logs in to renew its lease without agents. None: no lease is needed."""


class ListIdleBackends(ServerRequest[list[int]], frozen=True):
    """The reply has those of `pids` that are between two transactions."""

    pids: list[int]


class BusyBackend(Struct, frozen=True):
    is_waiting_for_client: bool
    transaction_start: str  # only for comparisons
    is_waiting_for_advisory_lock: bool = False


class GetBusyBackends(ServerRequest[dict[int, BusyBackend]], frozen=True):
    """The reply has those of `pids` that are in a transaction, a pipeline or a two-phase commit."""

    pids: list[int]


class EndIdleBackends(ServerRequest[None], frozen=True):
    """Terminates those of `pids` that are idle in `copy`, and that a transaction may wait for.

    These are the `queued_pids` that hold no advisory lock. Such a lock can protect the work of
    another session. So a holder ends only with all of `pids`, once all `other_pids` wait for an
    advisory lock, and one of `pids` blocks a waiter. Every holder must block each of `other_pids`,
    except one that has written nothing and waits in `pg_advisory_lock`.
    """

    copy: CopyId
    pids: list[int]
    queued_pids: list[int]  # whose clients have sent a statement that PgBouncer has not read
    other_pids: list[int]  # of the PgBouncer's remaining sessions in `copy`


class SetPoolMode(ServerRequest[None], frozen=True):
    copy: CopyId
    pool_mode: PoolMode


class VerifierHistory(Struct, frozen=True):
    """A role's password hashes, as far as the serving agent has seen them."""

    current: str
    earlier: tuple[str, ...]
    age_seconds: float = math.inf  # of `current`; infinite if it is not known
    copied: str | None = None  # the hash of a recent `ReplaceVerifier`
    is_stored_password: bool = False  # `current` is a SCRAM hash of the agent's stored password


class GetVerifierHistory(ServerRequest[VerifierHistory | None], frozen=True):
    """The reply is None if no tenant of the server uses the role."""

    role: str


class ReplaceVerifier(ServerRequest[None], frozen=True):
    """Does nothing unless the role's hash is `expected`."""

    role: str
    expected: str
    verifier: str
    is_stored_password: bool = False  # Refused unless this agent stores the password of `verifier`.


class GetRoleVersion(ServerRequest[str | None], frozen=True):
    """The reply changes with the role. It is None if `SetRoleVerifier` would skip the role."""

    role: str
