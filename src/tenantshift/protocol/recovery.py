"""Admin API types for catalog backups, lost servers and unexpected copies."""

from typing import Annotated

from msgspec import Meta, field

from tenantshift.protocol.admin import (
    MAX_BATCH_SIZE,
    Count,
    Input,
    Labels,
    Name,
    PositiveCount,
    ServerSpec,
    Timestamp,
    View,
    Windows,
)
from tenantshift.protocol.errors import RefusedError


class NotFencedError(RefusedError):
    """A server that was to be declared lost may still acknowledge writes."""

    code = "not_fenced"


class ServerBackup(Input, frozen=True, kw_only=True):
    """A server's settings."""

    spec: ServerSpec
    incarnation: PositiveCount
    version: Count
    cordoned: bool


class TenantBackup(Input, frozen=True, kw_only=True, omit_defaults=True):
    """A placement. `server` is null for a deleted tenant, whose epochs are never reused."""

    name: Name
    server: Name | None
    epoch: Count
    last_epoch: Count
    pinned: bool = False
    selector: Labels = field(default_factory=dict)
    pin_expires_at: Timestamp | None = None
    deleted_tenant_id: Annotated[str, Meta(max_length=64)] | None = None  # deleted at `epoch`


class BackupQuery(Input, frozen=True, kw_only=True):
    """Selects a page of a backup. `after` is the previous page's `next_cursor`."""

    after: Name | None = None


class BackupPage(Input, frozen=True, kw_only=True):
    """Part of a region's catalog. The first page has the servers; the last has no cursor."""

    region: Name
    servers: Annotated[list[ServerBackup], Meta(max_length=MAX_BATCH_SIZE)]
    tenants: Annotated[list[TenantBackup], Meta(max_length=MAX_BATCH_SIZE)]
    next_cursor: Name | None
    windows: Windows = ()


class AffectedTenant(View, frozen=True, kw_only=True):
    """`other_server` is the peer in an open move. Its copy, if usable, may lack recent writes."""

    name: str
    other_server: str | None


class LossReport(View, frozen=True, kw_only=True):
    """The tenants whose data may be lost with a server."""

    server: str
    incarnation: int
    tenants: list[AffectedTenant]
    is_provisional: bool = False  # The catalog is being rebuilt, so `tenants` may be wrong.


class LossDeclaration(Input, frozen=True, kw_only=True):
    """Confirms a `LossReport`. It is refused if the server has other tenants by now.

    Each member must acknowledge a fence, or the hook `fence` must succeed. Two statements replace
    that: `is_powered_off`, that the silent members and PostgreSQL instances are stopped for good,
    and `is_postgres_checked`, that every instance answers and no primary has the server's data.
    """

    incarnation: PositiveCount
    tenants: list[Name]
    is_postgres_checked: bool = False
    is_powered_off: bool = False


class CopyQuery(Input, frozen=True, kw_only=True):
    """Selects one of a tenant's copies."""

    epoch: PositiveCount
