"""Estimates a campaign in one region from its complete inventory."""

import dataclasses
from collections.abc import Callable, Sequence

import numpy as np

from tenantshift.planner.campaign import choose_max_draining
from tenantshift.planner.chains import count_spares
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
from tenantshift.planner.simulation import Simulation, Timing
from tenantshift.planner.steps import Inventories, run_planning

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
    spare_server_count: int
    missing_spare_count: int  # with as many more, no tenant would move to a pending server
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
    on_move_started: Callable[[PlannedMove], object],
) -> CampaignEstimate:
    """Simulate rebuilding the servers named in `rebuilt`, in that order."""
    spares = _create_spare_servers(FleetArrays(servers), rebuilt, max_unavailable)
    is_default = max_draining is None
    fleet = FleetArrays([*servers, *spares])
    spare_count = count_spares(fleet, rebuilt)
    max_draining = max_draining or choose_max_draining(max_unavailable, servers, spare_count)
    empty = TenantInventory.from_columns([], [], [], [])
    simulation = Simulation(fleet, constraints, timing, on_move_started)
    run_planning(
        simulation.run_campaign(rebuilt, max_unavailable, max_draining, set_labels, is_default),
        {**inventories, **{spare.name: empty for spare in spares}},
    )
    outcome = simulation.outcome
    waiting_seconds = outcome.waiting_seconds
    return CampaignEstimate(
        server_count=len(rebuilt),
        tenant_count=sum(len(inventories[name].names) for name in rebuilt),
        move_count=outcome.move_count,
        file_count=outcome.file_count,
        size_bytes=outcome.size_bytes,
        duration_seconds=round(outcome.duration_seconds, 1),
        spare_server_count=len(spares),
        missing_spare_count=outcome.missing_spare_count,
        binding_limit=max(waiting_seconds, key=waiting_seconds.__getitem__, default=None),
        blocked_reason=outcome.blocked_reason,
    )


def _create_spare_servers(
    fleet: FleetArrays, rebuilt: Sequence[str], max_unavailable: int
) -> list[Server]:
    """Return as many empty copies of the largest server as `max_unavailable` requires."""
    capacity = fleet.capacity * HEADROOM_THRESHOLD
    is_rebuilt = fleet.build_mask(rebuilt)
    available = np.sort(capacity[is_rebuilt], axis=0)[:-max_unavailable].sum(axis=0)
    available += capacity[~is_rebuilt].sum(axis=0)
    missing = np.maximum(fleet.usage.sum(axis=0) - available, 0)
    largest = int(capacity[:, FILES].argmax())
    spare_count = int(np.ceil(missing / capacity[largest]).max()) if rebuilt else 0
    template = TenantInventory.from_columns([], [], [], []).apply_totals(fleet.servers[largest])
    return [
        dataclasses.replace(template, name=f"spare.{index}")
        for index in range(min(spare_count, MAX_SPARE_SERVER_COUNT))
    ]
