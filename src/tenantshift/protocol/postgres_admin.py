"""Request and view types of the admin API's PostgreSQL routes."""

from typing import Annotated, Literal

from msgspec import Meta, field

from tenantshift.protocol.admin import MAX_BATCH_SIZE, Input, Name, PositiveCount, View
from tenantshift.protocol.gateways import PoolMode

Patterns = Annotated[list[Annotated[str, Meta(max_length=256)]], Meta(max_length=MAX_BATCH_SIZE)]


class AdoptionSpec(Input, frozen=True, kw_only=True):
    """Selects a server's unmanaged databases, by name or by shell pattern."""

    include: Patterns
    exclude: Patterns = field(default_factory=list)
    dry_run: bool = False


class AdoptionView(View, frozen=True, kw_only=True):
    """One selected database. With an `error`, it stays unmanaged."""

    database: str
    tenant: str
    file_count: int
    size_bytes: int
    error: str | None


class ReleaseSpec(Input, frozen=True, kw_only=True):
    """`epoch` keeps a delayed request from releasing a later tenant of the same name."""

    epoch: PositiveCount


class ReleaseView(View, frozen=True, kw_only=True):
    """Where a released database is."""

    server: str
    database: str


class RoleSyncSpec(Input, frozen=True, kw_only=True):
    """A login role that is not a superuser."""

    role: Annotated[str, Meta(max_length=63)]


class RolePasswordSpec(RoleSyncSpec, frozen=True, kw_only=True):
    """A login role and its current password."""

    password: Annotated[str, Meta(min_length=1, max_length=1024, pattern=r"^[^\x00]*$")]


class RoleSyncView(View, frozen=True, kw_only=True):
    """The servers that have the role, and now the same password hash for it."""

    servers: list[str]


class PoolModeSpec(View, frozen=True, kw_only=True):
    """With `session`, a client has its own backend, and a move carries its state.

    With `end_lock_holders`, a cutover does not wait for the sessions that hold advisory locks.
    """

    pool_mode: PoolMode
    end_lock_holders: bool = False


class DoctorQuery(Input, frozen=True, kw_only=True):
    """`server` selects the only server whose databases are inspected."""

    server: Name | None = None


class ProgressView(View, frozen=True, kw_only=True):
    """The databases of one orchestrator's running adoptions, dry runs and `doctor` requests."""

    completed_count: int
    total_count: int


class DifferenceSpec(Input, frozen=True, kw_only=True):
    """An object that no move can keep equal, as a refusal names it."""

    object: Annotated[str, Meta(max_length=512)]
    accepted: bool = True


class DifferencesView(View, frozen=True, kw_only=True):
    """The objects whose differences no longer prevent a tenant's moves."""

    accepted: list[str]


class TenantRolesUpdate(Input, frozen=True, kw_only=True):
    """`add` lists logins, `exclude` accepts a role's access, and `restrict` limits CONNECT."""

    add: Patterns = field(default_factory=list)
    exclude: Patterns = field(default_factory=list)
    restrict: bool = False


class TenantRoleView(View, frozen=True, kw_only=True):
    """A move carries a `tenant` role. A `server` role must exist on the target."""

    name: str
    kind: str


class FindingView(View, frozen=True, kw_only=True):
    """A problem of a PostgreSQL server. An error makes some moves fail."""

    severity: Literal["error", "warning"]
    server: str
    problem: str
    fix: str


class DatabaseView(View, frozen=True, kw_only=True):
    """Where to connect to a tenant without a gateway, until its next move."""

    tenant: str
    epoch: int
    host: str
    port: int
    database: str
