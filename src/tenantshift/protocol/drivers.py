"""What the control plane has to know about each kind of database server."""

from msgspec import Struct

from tenantshift.protocol.postgres import AGENT_COUNT
from tenantshift.protocol.types import DriverName


class DriverTraits(Struct, frozen=True, kw_only=True):
    default_max_write_pause_ms: int
    agent_count: int | None
    """The members are this many agents of one database server. None: each has its own disk."""
    has_named_databases: bool
    """A tenant is a database that can be adopted or released, and has an owner and a template."""
    has_gateways: bool
    """Clients connect through a gateway."""
    can_stage: bool
    """An empty server receives all copies of a drain or fill before the first one cuts over."""
    is_erased_by_every_conversion: bool
    repairs_tenants_after_rollback: bool
    """The server can lose commits by design, so an old disk quarantines none of its tenants."""


DRIVERS = {
    DriverName.STANDIN: DriverTraits(
        default_max_write_pause_ms=1000,
        agent_count=None,
        has_named_databases=False,
        has_gateways=False,
        # Staging fills an empty server 1.7 times as fast, but made a small fleet's rebuild slower.
        # It may suit servers with millions of files. See journal/design/pacing.md.
        can_stage=False,
        is_erased_by_every_conversion=True,
        repairs_tenants_after_rollback=False,
    ),
    DriverName.POSTGRES: DriverTraits(
        default_max_write_pause_ms=5000,
        agent_count=AGENT_COUNT,
        has_named_databases=True,
        has_gateways=True,
        can_stage=True,
        is_erased_by_every_conversion=False,
        repairs_tenants_after_rollback=True,
    ),
}
