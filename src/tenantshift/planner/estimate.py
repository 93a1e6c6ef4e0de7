"""Estimates a campaign in one region from its complete inventory."""

import dataclasses
from collections.abc import Callable, Sequence

import numpy as np

from tenantshift.planner.campaign import LARGE_CAMPAIGN_SERVER_COUNT, compute_growth_limit
from tenantshift.planner.chains import choose_default_max_draining
from tenantshift.planner.fleet import (
    FILES,
    HEADROOM_THRESHOLD,
    Constraints,
    FleetArrays,
    Labels,
    PlannedMove,
    Server,
    TenantInventory,
)
from tenantshift.planner.simulation import Simulation
from tenantshift.planner.steps import Inventories, run_planning
from tenantshift.planner.timing import Timing

MAX_SPARE_SERVER_COUNT = 10_000


@dataclasses.dataclass(frozen=True, slots=True)
class CampaignEstimate:
    """The other figures assume that the spare servers have been added."""

    server_count: int
    tenant_count: int
    move_count: int
    file_count: int
    size_bytes: int
    duration_seconds: float
    max_unavailable: int
    max_draining: int
    spare_server_count: int
    spare_capacity: float  # the fraction of all file budgets that is free
    missing_spare_count: int  # with as many more, no tenant would move to a pending server
    slowest_server: str | None
    slowest_server_seconds: float  # from the start of its drain to the end of its conversion
    binding_limit: str | None
    blocked_reason: str | None


def estimate_campaign(
    servers: Sequence[Server],
    inventories: Inventories,
    constraints: Constraints,
    *,
    rebuilt: Sequence[str],
    max_unavailable: int,
    max_draining: int | None,
    set_labels: Labels,
    timing: Timing,
    on_move_started: Callable[[PlannedMove], object] = lambda _: None,
    withdrawn_count: int | None = None,
) -> CampaignEstimate:
    """Simulate rebuilding the servers named in `rebuilt`, in that order.

    Spares are added until `withdrawn_count` servers can be empty at once. The default is
    `max_unavailable`, or 1 in a large campaign with chains, which runs as many as fit.
    """
    fleet = FleetArrays(servers)
    is_large = fleet.can_stage.any() and len(rebuilt) >= LARGE_CAMPAIGN_SERVER_COUNT
    withdrawn_count = withdrawn_count or (1 if is_large else max_unavailable)
    fraction = compute_growth_limit(fleet) if is_large else HEADROOM_THRESHOLD
    spares = _create_spare_servers(fleet, rebuilt, withdrawn_count, fraction)
    fleet, is_default = FleetArrays([*servers, *spares]), max_draining is None
    spare_capacity = 1 - fleet.usage[:, FILES].sum() / max(fleet.capacity[:, FILES].sum(), 1)
    max_draining = max_draining or choose_default_max_draining(
        fleet, rebuilt, max_unavailable, timing
    )
    empty = TenantInventory.from_columns([], [], [], [])
    simulation = Simulation(fleet, constraints, timing, on_move_started)
    run_planning(
        simulation.run_campaign(rebuilt, max_unavailable, max_draining, set_labels, is_default),
        {**inventories, **{spare.name: empty for spare in spares}},
    )
    outcome = simulation.outcome
    waiting_seconds, server_seconds = outcome.waiting_seconds, outcome.server_seconds
    return CampaignEstimate(
        server_count=len(rebuilt),
        tenant_count=sum(len(inventories[name].names) for name in rebuilt),
        move_count=outcome.move_count,
        file_count=outcome.file_count,
        size_bytes=outcome.size_bytes,
        duration_seconds=round(outcome.duration_seconds, 1),
        max_unavailable=max_unavailable,
        max_draining=max_draining,
        spare_server_count=len(spares),
        spare_capacity=round(float(spare_capacity), 4),
        missing_spare_count=outcome.missing_spare_count,
        slowest_server=max(server_seconds, key=server_seconds.__getitem__, default=None),
        slowest_server_seconds=round(max(server_seconds.values(), default=0.0), 1),
        binding_limit=max(waiting_seconds, key=waiting_seconds.__getitem__, default=None),
        blocked_reason=outcome.blocked_reason,
    )


def _create_spare_servers(
    fleet: FleetArrays, rebuilt: Sequence[str], withdrawn_count: int, fraction: float
) -> list[Server]:
    """Return empty copies of the largest server, so that no server exceeds `fraction`."""
    capacity = fleet.capacity * fraction
    is_rebuilt = fleet.build_mask(rebuilt)
    available = np.sort(capacity[is_rebuilt], axis=0)[:-withdrawn_count].sum(axis=0)
    available += capacity[~is_rebuilt & fleet.is_active].sum(axis=0)
    missing = np.maximum(fleet.usage[is_rebuilt | fleet.is_active].sum(axis=0) - available, 0)
    largest = int(capacity[:, FILES].argmax())
    spare_count = int(np.ceil(missing / capacity[largest]).max()) if rebuilt else 0
    template = TenantInventory.from_columns([], [], [], []).apply_totals(fleet.servers[largest])
    version = int(fleet.major_versions.max())
    template = dataclasses.replace(template, is_active=True, is_drained=False, is_draining=False)
    return [
        dataclasses.replace(template, name=f"spare.{index}", major_version=version)
        for index in range(min(spare_count, MAX_SPARE_SERVER_COUNT))
    ]
