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
_MAX_PASS_COUNT = 4
_MIN_PASS_GAIN = 0.02
_MIN_SECONDARY_GAIN = 0.15  # of a server's mean bytes or tenant count
_MAX_RESTART_TENANT_COUNT = 1_000
MOVE_PRICE = 0.4
_BALANCE_GAIN = 0.2  # pays for moving half a server's tenants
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

    A plan that leaves the fleet unbalanced must remove `min_unbalanced_gain` of a mean share from
    the deviations in load and files. Any plan must reduce the common penalty by `move_price` for
    each mean server's number of tenants that it moves. Otherwise each new measurement would lead to
    another local minimum.

    With few tenants the search often ends in a local minimum. It then runs once for each of
    `overload_weights`, and the most balanced result wins, or among equals the cheapest. If that is
    unbalanced, the search continues from it.
    """

    trigger: Tolerance
    goal: Tolerance
    min_gain: float = 0.0
    is_time_critical: bool = False
    load_error_factor: float = 0.0
    min_unbalanced_gain: float = 0.0
    move_price: float = 0.0
    overload_weights: tuple[float, ...] = (DEFAULT_OVERLOAD_WEIGHT, 1.0, 3.0, 64.0)


# The definition of a balanced fleet. No policy gives this up for a tighter goal of its own.
BALANCED_TOLERANCE = Tolerance(above=(0.1, 0.1, inf, inf), below=(0.1, 0.1, inf, inf))
# Each policy with a `move_price` judges an unbalanced fleet by these bands, so that none
# undoes the moves of another.
_COMMON_TOLERANCE = Tolerance(above=(0.07, 0.1, inf, inf), below=(0.1, 0.1, inf, inf))

REBALANCE_POLICY = BalancePolicy(
    trigger=Tolerance(above=(0.05, 0.1, 0.5, 0.5), below=(0.1, 0.1, inf, 0.5)),
    goal=Tolerance(above=(0.045, 0.095, 0.4, 0.4), below=(0.09, 0.095, inf, 0.4)),
)
# The error is three standard deviations of a Poisson rate that is averaged over 60 s. The goal
# leaves a margin for it, so that the offered load is balanced too.
_LOAD_ERROR_FACTOR = 0.39
MEASURED_REBALANCE_POLICY = replace(
    REBALANCE_POLICY,
    goal=replace(REBALANCE_POLICY.goal, below=(0.06, 0.095, inf, 0.4)),
    load_error_factor=_LOAD_ERROR_FACTOR,
    move_price=MOVE_PRICE,
)
# A refill is on the critical path of a rebuild, so it corrects only load and files. Its load
# band leaves a margin for the error of the measured request rates.
REFILL_POLICY = BalancePolicy(
    trigger=Tolerance((0.09, 0.1, inf, inf), (0.09, 0.1, inf, inf), load_noise_factor=0.3),
    goal=Tolerance((0.08, 0.09, inf, inf), (0.08, 0.09, inf, inf), load_noise_factor=0.65),
    is_time_critical=True,
    move_price=MOVE_PRICE,
)
# Chains keep each server's tenants together, so a fleet that was balanced needs no margins.
SPARE_REFILL_POLICY = replace(
    REFILL_POLICY, trigger=BALANCED_TOLERANCE, load_error_factor=_LOAD_ERROR_FACTOR
)
# Where whole tenants allow no balance, each further round would exchange some for a small gain.
REPEATED_REFILL_POLICY = replace(REFILL_POLICY, min_unbalanced_gain=0.5)


@dataclass(frozen=True, slots=True)
class CampaignServers:
    affected: Collection[str]  # rebuilt by the campaign, or a target of its drains
    returning: Collection[str]  # still draining or converting; their share is left for them


def choose_refill_policy(spare_count: int) -> BalancePolicy:
    return SPARE_REFILL_POLICY if spare_count else REFILL_POLICY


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
    tenant_count = sum(len(inventory.names) for inventory in inventories.values())
    is_small = tenant_count <= _MAX_RESTART_TENANT_COUNT
    weights = policy.overload_weights[: None if is_small else 1]
    is_selected = scope if filled is None else fleet.build_mask(filled)
    sources = fleet.build_mask(inventories)
    targets = fleet.is_active & fleet.has_inbound_slots & ~fleet.is_avoided & is_selected
    targets &= ~fleet.is_reserved
    cost_weights = _compute_cost_weights(fleet, policy)

    assignment = Assignment(fleet, constraints, cost_weights, tenant_count)
    yield from assignment.add_inventories(inventories)

    def assess_assignment() -> _Assessment:
        return _Assessment(fleet, assignment, members, policy, max(weights))

    before = best = assess_assignment()
    for _ in range(_MAX_PASS_COUNT if is_small else 1):
        start = best
        for weight in weights:
            goal = Bands(fleet, members, policy.goal, start.largest_demand, weight)
            if campaign and campaign.returning:
                # The donors' excess load is for the returning servers, and must not go to these.
                goal.upper[~is_selected, LOAD] = inf
            search = BalanceSearch(assignment, goal, sources, targets, _MAX_STEP_COUNT)
            yield from search.correct_servers(is_selected & (start.penalties > 0))
            yield from search.remove_unnecessary_moves()
            best = min(best, assess_assignment(), key=lambda result: (result.rank(), result.cost))
            assignment.restore_locations(start.locations)
        assignment.restore_locations(best.locations)
        if best.is_balanced or best.common_penalty > start.common_penalty - _MIN_PASS_GAIN:
            break
    moves = assignment.build_moves()
    return Plan(moves if _is_worthwhile(before, best, len(moves), policy) else [])


class _Assessment:
    """The current state of an assignment. Its bands allow for tenants that exceed a share."""

    def __init__(
        self,
        fleet: FleetArrays,
        assignment: Assignment,
        members: Mask,
        policy: BalancePolicy,
        overload_weight: float,
    ) -> None:
        usage, largest_demand = assignment.usage, assignment.find_largest_demand()
        self.largest_demand = largest_demand
        self.locations = assignment.locations.copy()
        self.cost = assignment.compute_total_cost()
        bands = Bands(fleet, members, policy.trigger, largest_demand, overload_weight)
        self.scale = bands.scale
        self.penalties = _compute_penalties(fleet, bands, usage)
        self.distances = bands.compute_distances(usage)[fleet.is_active]
        balanced = Bands(fleet, members, BALANCED_TOLERANCE, largest_demand)
        deviations = balanced.compute_distances(usage)[fleet.is_active] / self.scale
        self.deviation = float(deviations.sum())
        """The distance from balance, in units of a mean share."""
        self.is_balanced = not self.deviation
        common = Bands(fleet, members, _COMMON_TOLERANCE, largest_demand)
        self.common_penalty = float(_compute_penalties(fleet, common, usage).sum())
        uses_common = policy.move_price and not self.is_balanced
        self._ranked_penalty = self.common_penalty if uses_common else float(self.penalties.sum())

    def rank(self, required_gain: float = 0.0) -> tuple[bool, float]:
        """A lower value is better: first a balanced fleet, then the lowest penalty."""
        return not self.is_balanced, round(self._ranked_penalty - required_gain, 6)


def _is_worthwhile(
    before: _Assessment, after: _Assessment, move_count: int, policy: BalancePolicy
) -> bool:
    if after.rank() >= before.rank(policy.min_gain):
        return False
    gains = before.distances.sum(axis=0) - after.distances.sum(axis=0)
    # Bytes and tenant counts have wide bands, so a small gain in them does not count.
    has_secondary_gain = (gains > _MIN_SECONDARY_GAIN * before.scale)[BYTES:].any()
    if policy.load_error_factor and gains[FILES] <= 0 and not has_secondary_gain:
        load_gain = before.distances[:, LOAD].max() - after.distances[:, LOAD].max()
        if load_gain <= policy.load_error_factor * np.sqrt(before.scale[LOAD]):
            return False
    if after.is_balanced and has_secondary_gain:
        return True
    gain = before.common_penalty - after.common_penalty
    gain += _BALANCE_GAIN * (after.is_balanced and not before.is_balanced)
    price = policy.move_price * move_count / before.scale[TENANTS]
    min_gain = 0.0 if after.is_balanced else policy.min_unbalanced_gain
    return not (
        (price and gain < price) or (min_gain and before.deviation - after.deviation < min_gain)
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
