"""How many converted servers a campaign's drain fills at once. See journal/design/campaigns.md."""

import numpy as np

from tenantshift.planner.fleet import (
    FILES,
    LOAD,
    MINIMUM_SCALE,
    MOVE_COST_WEIGHTS,
    SOFT_LIMIT_FRACTION,
    TENANTS,
    FleetArrays,
    Floats,
    Mask,
)
from tenantshift.planner.placement import PREFERENCE_THRESHOLD

# Drains spread over this many servers in all. Each adds half a server to the last refill.
_MAX_FILLED_SERVER_COUNT = 4
_MAX_SPREAD_DRAIN_COUNT = 2
SOURCE_SPEED_FACTOR = 2.5
"""A source sends this many times as fast as a target receives."""
_UNDERFILLED_FRACTION = 0.9
_BISECTION_STEP_COUNT = 16


def compute_fan_out(fleet: FleetArrays, source: int, drain_count: int) -> float:
    """Return how many targets `source` should fill at once; 1 if no machine would idle."""
    if drain_count > _MAX_SPREAD_DRAIN_COUNT:
        return 1.0
    target_count = min(fleet.independent_server_count - drain_count, _MAX_FILLED_SERVER_COUNT)
    slot_count = max(fleet.servers[source].max_inbound_moves, 1)
    round_count = float(fleet.usage[source, TENANTS]) / slot_count
    return max(min(target_count / drain_count, round_count, SOURCE_SPEED_FACTOR), 1)


def compute_deficits(fleet: FleetArrays, fraction: float = 1.0) -> Floats:
    """Return the files that each server lacks to `fraction` of its share after the campaign.

    A server that already has its share of the load can take few further tenants, so it lacks none.
    """
    even_usage = fleet.compute_shares(np.ones_like(fleet.is_active)) * fleet.usage.sum(axis=0)
    is_busy = fleet.usage[:, LOAD] > np.maximum(even_usage[:, LOAD], MINIMUM_SCALE[LOAD])
    deficits = np.maximum(fraction * even_usage[:, FILES] - fleet.usage[:, FILES], 0)
    return np.where(is_busy, 0.0, deficits)


def select_spare_targets(fleet: FleetArrays, source: int, targets: Mask) -> Mask:
    """Select the underfilled `targets` that this drain leaves to the campaign's other drains.

    It keeps enough of them for its tenants and its outbound slots. If every drain used every
    converted server, all drains would wait for the slowest one.
    """
    deficits = compute_deficits(fleet)
    underfilled = np.flatnonzero(targets & (compute_deficits(fleet, _UNDERFILLED_FRACTION) > 0))
    file_count, slot_count = fleet.usage[source, FILES], fleet.servers[source].max_outbound_moves
    is_spare = np.zeros_like(targets)
    for index in underfilled[np.argsort(-deficits[underfilled], kind="stable")]:
        is_spare[index] = file_count <= 0 and slot_count <= 0
        file_count -= deficits[index]
        slot_count -= fleet.servers[index].max_inbound_moves
    return is_spare


def compute_quotas(fleet: FleetArrays, demand: Floats, targets: Mask, fan_out: float) -> Floats:
    """Return the cost of moves that each server can receive before the drain would wait for it.

    The drain of `demand` lasts until `targets` have received it after their earlier moves, and at
    least for as long as `fan_out` idle targets would need.
    """
    total_cost, file_counts = float(demand @ MOVE_COST_WEIGHTS), fleet.usage[:, FILES]
    even_counts = fleet.compute_shares(fleet.is_active)[:, FILES] * file_counts.sum()
    limits = np.minimum(
        PREFERENCE_THRESHOLD * even_counts, SOFT_LIMIT_FRACTION * fleet.capacity[:, FILES]
    )
    free_costs = np.maximum(limits - file_counts, 0)[targets] * total_cost / max(demand[FILES], 1)
    backlogs = fleet.inbound_costs[targets]
    lower, upper = total_cost / fan_out, total_cost + backlogs.max(initial=0)
    for _ in range(_BISECTION_STEP_COUNT):
        middle = (lower + upper) / 2
        if np.clip(middle - backlogs, 0, free_costs).sum() < total_cost:
            lower = middle
        else:
            upper = middle
    return np.asarray(upper - fleet.inbound_costs)
