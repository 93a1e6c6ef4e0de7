"""Plans the cheapest moves that balance a fleet, or that fill some of its servers."""

from collections.abc import Collection
from dataclasses import dataclass
from math import inf

import numpy as np

from tenantshift.planner.assignment import Assignment
from tenantshift.planner.bands import Bands, Tolerance
from tenantshift.planner.fleet import FILES, LOAD, Constraints, Fleet, Floats, Mask, PlannedMove
from tenantshift.planner.search import BalanceSearch
from tenantshift.planner.steps import Planning

# Bounds one round to a few seconds. The caller plans again until a round returns no moves.
_MAX_STEP_COUNT = 2_000
_DONOR_COUNT = 32


@dataclass(frozen=True, slots=True)
class BalancePolicy:
    """A server outside `trigger` is brought inside `goal`; the gap is the dead band.

    A plan that reduces the penalty against `trigger` by less than `min_gain` is discarded, so
    that noise does not move tenants between servers that whole tenants cannot balance.
    """

    trigger: Tolerance
    goal: Tolerance
    min_gain: float = 0.0


REBALANCE_POLICY = BalancePolicy(
    trigger=Tolerance(above=(0.05, 0.1, 0.5, 0.5), below=(0.1, 0.1, inf, 0.5)),
    goal=Tolerance(above=(0.04, 0.095, 0.4, 0.4), below=(0.08, 0.095, inf, 0.4)),
)
# A refill is on the critical path of a rebuild, so it corrects only load and files, to 10%.
REFILL_POLICY = BalancePolicy(
    trigger=Tolerance(above=(0.1, 0.1, inf, inf), below=(0.1, 0.1, inf, inf)),
    goal=Tolerance(above=(0.08, 0.095, inf, inf), below=(0.08, 0.095, inf, inf)),
)


def plan_balance(
    fleet: Fleet,
    policy: BalancePolicy,
    constraints: Constraints,
    targets: Collection[str] | None = None,
) -> Planning[list[PlannedMove]]:
    """Plan one round of moves between active servers, only onto `targets` if those are given."""
    largest_demand = np.zeros_like(fleet.usage)
    trigger = Bands(fleet, largest_demand, policy.trigger)
    if not _compute_penalties(fleet, trigger, fleet.usage).any():
        return []
    sources = _select_sources(fleet, trigger)
    inventories = yield [fleet.names[index] for index in np.flatnonzero(sources)]
    tenant_count = sum(len(inventory.names) for inventory in inventories.values())
    assignment = Assignment(fleet, constraints, tenant_count)
    for name, inventory in inventories.items():
        assignment.add_inventory(fleet.indexes[name], inventory)
        largest_demand[fleet.indexes[name]] = inventory.demand.max(axis=0, initial=0)
        yield ()
    trigger = Bands(fleet, largest_demand, policy.trigger)
    penalties = _compute_penalties(fleet, trigger, fleet.usage)
    search = BalanceSearch(
        assignment,
        Bands(fleet, largest_demand, policy.goal),
        sources=fleet.build_mask(inventories),
        targets=fleet.is_active & fleet.build_mask(fleet.names if targets is None else targets),
        max_step_count=_MAX_STEP_COUNT,
    )
    yield from search.correct_servers(penalties > 0)
    gain = penalties.sum() - _compute_penalties(fleet, trigger, assignment.usage).sum()
    return assignment.build_moves() if gain > policy.min_gain else []


def _compute_penalties(fleet: Fleet, bands: Bands, usage: Floats) -> Floats:
    return bands.compute_penalty(np.arange(len(fleet.names)), usage) * fleet.is_active


def _select_sources(fleet: Fleet, bands: Bands) -> Mask:
    """Select the servers above their bands, and the fullest others, which can fill a deficit."""
    sources = (fleet.usage > bands.upper).any(axis=1) & fleet.is_active
    others = np.flatnonzero(fleet.is_active & ~sources)
    for resource in (LOAD, FILES):
        surplus = (fleet.usage - bands.even_usage)[others, resource]
        sources[others[np.argsort(-surplus, kind="stable")[:_DONOR_COUNT]]] = True
    return np.asarray(sources)
