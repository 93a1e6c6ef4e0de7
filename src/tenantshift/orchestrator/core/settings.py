"""The flags of the orchestrator process."""

from typing import Annotated, Literal

from msgspec import Meta, field

from tenantshift.runtime.settings import ProcessSettings

ProcessZones = dict[str, list[tuple[str, str]]]
"""By role, the host address and the zone of each of the region's processes."""


class OrchestratorSettings(ProcessSettings, frozen=True, kw_only=True):
    """Runs one of a region's orchestrators. All of them are active at once."""

    catalog: Annotated[
        Literal["sqlite", "etcd", "existing-etcd"], Meta(description="kind of store")
    ] = "sqlite"
    catalog_addresses: Annotated[
        tuple[str, ...], Meta(description="JSON list of the catalog's HOST:PORT addresses")
    ]
    etcd_tls_directory: Annotated[
        str | None, Meta(description="certificates for etcd, which always requires mutual TLS")
    ] = None
    max_write_pause_ms: Annotated[
        int | None, Meta(description="a source unfreezes after this; the default is per driver")
    ] = None
    move_progress_timeout_seconds: Annotated[
        float, Meta(gt=0, description="a move that makes no progress for this long rolls back")
    ] = 60.0
    blocked_cutover_deadline_seconds: Annotated[
        float, Meta(gt=0, description="a cutover that sessions block for this long escalates")
    ] = 120.0
    blocked_write_pause_ms: Annotated[
        int, Meta(ge=1, description="the write pause of a cutover that has escalated")
    ] = 120_000  # This leaves a third of the promised 3 minutes for a failover during the pause.
    max_concurrent_cutovers: Annotated[
        int, Meta(ge=1, description="most staged moves that catch up on one server at once")
    ] = 8
    max_moves_per_host: Annotated[
        int | None, Meta(description="of the agents on one host; the default is by its cores")
    ] = None
    rebalancer_enabled: Annotated[bool, Meta(description="rebalance continuously")] = True
    rebalancer_dead_band: Annotated[
        float, Meta(ge=0, description="deviation from the mean that continuous rebalancing ignores")
    ] = 0.2
    rebalancer_sustain_seconds: Annotated[
        float, Meta(ge=0, description="how long an imbalance must last before tenants move")
    ] = 30.0
    rebalancer_cooldown_seconds: Annotated[
        float, Meta(ge=0, description="continuous rebalancing skips tenants moved this recently")
    ] = 600.0
    daily_move_allowance: Annotated[
        int, Meta(ge=0, description="moves per day of continuous rebalancing")
    ] = 1000
    hooks: Annotated[
        dict[str, tuple[str, ...]], Meta(description="JSON object of argv lists by hook name")
    ] = field(default_factory=dict)
    erasing_hooks: Annotated[
        tuple[str, ...], Meta(description="conversion hooks that erase every database")
    ] = ()
    hook_timeout_seconds: Annotated[float, Meta(gt=0)] = 3600.0
    region_urls: Annotated[
        dict[str, tuple[str, ...]],
        Meta(description="JSON object of orchestrator URLs by region"),
    ] = field(default_factory=dict)
    process_zones: Annotated[
        ProcessZones | None, Meta(description="JSON object of [host address, zone] lists by role")
    ] = None
    history_max_count: Annotated[int, Meta(ge=1, description="finished moves that are kept")] = (
        100_000
    )
    history_max_age_seconds: Annotated[float, Meta(gt=0)] = 30 * 86_400.0

    def list_zones(self, role: str) -> list[tuple[str, str]]:
        return (self.process_zones or {}).get(role, [])
