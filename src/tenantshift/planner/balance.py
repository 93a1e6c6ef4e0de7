"""Plans the cheapest moves that balance a fleet, or that fill some of its servers."""

from collections.abc import Collection
from dataclasses import dataclass, replace
from math import inf

import numpy as np

from tenantshift.planner.assignment import Assignment
from tenantshift.planner.bands import DEFAULT_OVERLOAD_WEIGHT, Bands, Tolerance
from tenantshift.planner.fleet import (
    BYTES,
    FILES,
    LOAD,
    TENANTS,
    Constraints,
    FleetArrays,
    Floats,
    Mask,
    Plan,
)
from tenantshift.planner.search import BalanceSearch
from tenantshift.planner.steps import Planning

# Bounds one round to a few seconds. The caller plans again until a round returns no moves.
_MAX_STEP_COUNT = 2_000
# A larger round may have been cut short by the planner's step limit. After a smaller one, further
# rounds mostly follow noise in the measured load, with few moves open.
SMALL_ROUND_MOVE_COUNT = 500
MAX_SMALL_ROUNDS = 2
_DONOR_COUNT = 32
_MIN_SECONDARY_GAIN = 0.15  # of a server's mean bytes or tenant count
_MAX_RESTART_TENANT_COUNT = 1_000
# What an average tenant's files, bytes and write pause each add to the cost of its move.
_DISRUPTION_COSTS = np.array([0.0, 0.1, 1.0, 3.0])
# A refill must copy the same files whichever tenants it takes, so it prefers few moves and bytes.
_REFILL_COSTS = np.array([0.0, 1.0, 1 / 8_192, 20_000.0])


@dataclass(frozen=True, slots=True)
class BalancePolicy:
    """A server outside `trigger` is brought inside `goal`; the gap is the dead band.

    A plan that reduces the penalty against `trigger` by less than `min_gain` is discarded, so
    that noise does not move tenants between servers that whole tenants cannot balance. A plan that
    `is_time_critical` minimizes copy time; any other minimizes write pauses and bytes.

    `load_error_factor` times the square root of a server's load is the error of that measurement. A
    plan whose gain lies within that error is discarded too.

    So is one that leaves the fleet unbalanced, unless it removes `min_unbalanced_gain` of a mean
    share from the deviations in load and files.

    With few tenants the search often ends in a local minimum. It then runs once for each of
    `overload_weights`, and the most balanced result wins, or among equals the cheapest.
    """

    trigger: Tolerance
    goal: Tolerance
    min_gain: float = 0.0
    is_time_critical: bool = False
    load_error_factor: float = 0.0
    min_unbalanced_gain: float = 0.0
    overload_weights: tuple[float, ...] = (DEFAULT_OVERLOAD_WEIGHT, 1.0, 3.0, 64.0)


# The definition of a balanced fleet. No policy gives this up for a tighter goal of its own.
BALANCED_TOLERANCE = Tolerance(above=(0.1, 0.1, inf, inf), below=(0.1, 0.1, inf, inf))

REBALANCE_POLICY = BalancePolicy(
    trigger=Tolerance(above=(0.05, 0.1, 0.5, 0.5), below=(0.1, 0.1, inf, 0.5)),
    goal=Tolerance(above=(0.045, 0.095, 0.4, 0.4), below=(0.09, 0.095, inf, 0.4)),
)
# The error is three standard deviations of a Poisson rate that is averaged over 60 s. The goal
# leaves a margin for it, so that the offered load is balanced too.
MEASURED_REBALANCE_POLICY = replace(
    REBALANCE_POLICY,
    goal=replace(REBALANCE_POLICY.goal, below=(0.06, 0.095, inf, 0.4)),
    load_error_factor=0.39,
)
# A refill is on the critical path of a rebuild, so it corrects only load and files. Its load
# band leaves a margin for the error of the measured request rates.
REFILL_POLICY = BalancePolicy(
    trigger=Tolerance((0.09, 0.1, inf, inf), (0.09, 0.1, inf, inf), load_noise_factor=0.3),
    goal=Tolerance((0.08, 0.09, inf, inf), (0.08, 0.09, inf, inf), load_noise_factor=0.65),
    is_time_critical=True,
)
# Where whole tenants allow no balance, each further round would exchange some for a small gain.
REPEATED_REFILL_POLICY = replace(REFILL_POLICY, min_unbalanced_gain=0.5)


@dataclass(frozen=True, slots=True)
class CampaignServers:
    affected: Collection[str]  # rebuilt by the campaign, or a target of its drains
    returning: Collection[str]  # still draining or converting; their share is left for them


def plan_balance(
    fleet: FleetArrays,
    policy: BalancePolicy,
    constraints: Constraints,
    filled: Collection[str] | None = None,
    campaign: CampaignServers | None = None,
) -> Planning[Plan]:
    """Plan one round of moves between active servers, or only those that fill `filled`."""
    fleet = fleet.copy_without_spares()
    members = fleet.is_active | fleet.build_mask(campaign.returning if campaign else ())
    trigger = Bands(fleet, members, policy.trigger)
    scope = fleet.is_active & _select_scope(fleet, trigger, campaign)
    if not _compute_penalties(fleet, trigger, fleet.usage)[scope].any():
        return Plan([])
    inventories = yield fleet.list_names(_select_sources(fleet, trigger, scope))
    largest_demand = np.zeros_like(fleet.usage)
    for name, inventory in inventories.items():
        largest_demand += fleet.find_largest_demand({name: inventory})
        yield ()
    tenant_count = sum(len(inventory.names) for inventory in inventories.values())
    weights = policy.overload_weights[: None if tenant_count <= _MAX_RESTART_TENANT_COUNT else 1]
    trigger = Bands(fleet, members, policy.trigger, largest_demand, max(weights))
    is_selected = scope if filled is None else fleet.build_mask(filled)
    is_triggered = _compute_penalties(fleet, trigger, fleet.usage) > 0
    sources = fleet.build_mask(inventories)
    targets = fleet.is_active & fleet.has_inbound_slots & ~fleet.is_avoided & is_selected
    targets &= ~fleet.is_reserved
    cost_weights = _compute_cost_weights(fleet, policy)
    assignments = [Assignment(fleet, constraints, cost_weights, tenant_count) for _ in weights]
    for assignment, weight in zip(assignments, weights, strict=True):
        yield from assignment.add_inventories(inventories)
        goal = Bands(fleet, members, policy.goal, largest_demand, weight)
        if campaign and campaign.returning:
            # The donors' excess load is for the returning servers, and must not go to these.
            goal.upper[~is_selected, LOAD] = inf
        search = BalanceSearch(assignment, goal, sources, targets, _MAX_STEP_COUNT)
        yield from search.correct_servers(is_selected & is_triggered)
        yield from search.remove_unnecessary_moves()
    balanced = Bands(fleet, members, BALANCED_TOLERANCE)
    best = _select_assignment(fleet, assignments, balanced, trigger, policy.min_gain)
    if best is None or _is_gain_within_error(fleet, best.usage, trigger, policy):
        return Plan([])
    before, after = (_sum_deviations(fleet, balanced, item) for item in (fleet.usage, best.usage))
    if policy.min_unbalanced_gain and after and before - after < policy.min_unbalanced_gain:
        return Plan([])
    return Plan(best.build_moves())


def _sum_deviations(fleet: FleetArrays, bands: Bands, usage: Floats) -> float:
    """Return the active servers' distances from `bands`, in units of a mean share."""
    distances = np.maximum(np.maximum(usage - bands.upper, bands.lower - usage), 0) / bands.scale
    return float(distances[fleet.is_active].sum())


def _is_gain_within_error(
    fleet: FleetArrays, usage: Floats, trigger: Bands, policy: BalancePolicy
) -> bool:
    """Whether `usage` corrects no files, and load only within the error of its measurement.

    Bytes and tenant counts have wide bands, so a small gain in them does not count either.
    """
    if not policy.load_error_factor:
        return False
    before, after = (
        np.maximum(np.maximum(item - trigger.upper, trigger.lower - item), 0)[fleet.is_active]
        for item in (fleet.usage, usage)
    )
    gains = before.max(axis=0, initial=0) - after.max(axis=0, initial=0)
    error = policy.load_error_factor * np.sqrt(trigger.scale[LOAD])
    total_gains = before.sum(axis=0) - after.sum(axis=0)
    return bool(
        gains[LOAD] <= error
        and total_gains[FILES] <= 0
        and (total_gains <= _MIN_SECONDARY_GAIN * trigger.scale)[BYTES:].all()
    )


def is_balanced(fleet: FleetArrays) -> bool:
    """Whether every active server, except the spares, is inside its bands."""
    fleet = fleet.copy_without_spares()
    bands = Bands(fleet, fleet.is_active, BALANCED_TOLERANCE)
    is_outside = (fleet.usage > bands.upper) | (fleet.usage < bands.lower)
    return not is_outside[fleet.is_active].any()


def find_missing_donor(fleet: FleetArrays, is_down: Mask) -> str | None:
    """Name the fullest server in `is_down` if without those servers a fill would end too low."""
    with_all, without = (
        fleet.usage[members, FILES].sum() / max(fleet.capacity[members, FILES].sum(), 1)
        for members in (fleet.is_active | is_down, fleet.is_active)
    )
    if without >= (1 - BALANCED_TOLERANCE.below[FILES]) * with_all:
        return None
    return fleet.names[int((fleet.usage[:, FILES] * is_down).argmax())]


def _select_assignment(
    fleet: FleetArrays,
    assignments: list[Assignment],
    balanced: Bands,
    trigger: Bands,
    min_gain: float,
) -> Assignment | None:
    """Prefer a result inside `balanced`, then the nearest to `trigger`, then the cheapest."""

    def rank_usage(usage: Floats, required_gain: float = 0.0) -> tuple[bool, float]:
        is_outside = bool(_compute_penalties(fleet, balanced, usage).any())
        return is_outside, round(_compute_penalties(fleet, trigger, usage).sum() - required_gain, 6)

    best = min(
        assignments, key=lambda result: (rank_usage(result.usage), result.compute_total_cost())
    )
    return best if rank_usage(best.usage) < rank_usage(fleet.usage, min_gain) else None


def _compute_cost_weights(fleet: FleetArrays, policy: BalancePolicy) -> Floats:
    if policy.is_time_critical:
        return _REFILL_COSTS
    total = np.maximum(fleet.usage.sum(axis=0), 1)
    return np.asarray(_DISRUPTION_COSTS * total[TENANTS] / total)


def _compute_penalties(fleet: FleetArrays, bands: Bands, usage: Floats) -> Floats:
    return bands.compute_penalty(np.arange(len(fleet.names)), usage) * fleet.is_active


def _select_scope(fleet: FleetArrays, bands: Bands, campaign: CampaignServers | None) -> Mask:
    """Leave the rest of the region alone if the servers of `campaign` hold at least their share."""
    if campaign is not None:
        affected = fleet.build_mask(campaign.affected)
        if (fleet.usage[affected].sum(axis=0) >= bands.lower[affected].sum(axis=0)).all():
            return affected
    return np.ones_like(fleet.is_active)


def _select_sources(fleet: FleetArrays, bands: Bands, scope: Mask) -> Mask:
    """Select the servers above their bands, and the fullest others, which can fill a deficit."""
    sources = (fleet.usage > bands.upper).any(axis=1) & scope
    others = np.flatnonzero(scope & ~sources)
    for resource in (LOAD, FILES):
        surplus = (fleet.usage - bands.even_usage)[others, resource]
        sources[others[np.argsort(-surplus, kind="stable")[:_DONOR_COUNT]]] = True
    return np.asarray(sources)
