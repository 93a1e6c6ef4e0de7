"""Plans the moves that empty one server."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from tenantshift.planner.assignment import Assignment
from tenantshift.planner.balance import REFILL_POLICY
from tenantshift.planner.bands import Bands
from tenantshift.planner.campaign import (
    Stage,
    Stages,
    count_withdrawn,
    describe_excluded_targets,
    describe_unavailable_targets,
    list_servers,
)
from tenantshift.planner.chains import fill_chain_target
from tenantshift.planner.fleet import (
    BYTES,
    FILES,
    MOVE_COST_WEIGHTS,
    SOFT_LIMIT_FRACTION,
    TENANTS,
    Alternatives,
    Constraints,
    FleetArrays,
    Floats,
    Mask,
    Plan,
    PlannedMove,
    TenantInventory,
    describe_resources,
)
from tenantshift.planner.placement import Placer
from tenantshift.planner.search import BalanceSearch
from tenantshift.planner.spreading import compute_fan_out, compute_quotas, select_spare_targets
from tenantshift.planner.steps import Planning

_TENANTS_PER_STEP = 128
_MAX_EVICTION_CANDIDATES = 8
_MAX_LISTED_TENANTS = 5
_MAX_READ_SERVER_COUNT = 32
# All drains together may redirect this much of a server's mean usage to it.
_ALLOWED_SHARE = 0.3
_MAX_ALTERNATIVE_COUNT = 16
# With more tenants than this, placing them one at a time is already even.
_MAX_REFINED_MOVE_COUNT = 500
_MAX_REFINEMENT_STEP_COUNT = 100
# Concurrent drains are planned in turn, so they share this many steps.
_SHARED_REFINEMENT_STEP_COUNT = 600


def plan_drain(
    fleet: FleetArrays,
    source: str,
    constraints: Constraints,
    stages: Stages,
    chain_target: str | None = None,
) -> Planning[Plan]:
    """Place the tenants of `source`, largest first, on the other active servers.

    `stages` describes the running campaigns. Their pending servers will be drained later, so
    they receive only what the others cannot take. So do the empty servers in a campaign's drain,
    because each is for one chain. The drain's own `chain_target` takes all that it can.

    If a tenant fits nowhere, the plan only evicts smaller tenants from a server that can then
    hold it. The caller plans again when those moves have finished.
    """
    inventory = (yield [source]).get(source)
    if inventory is None:
        return Plan([], f"server {source} is unreachable", is_delayed=True)
    fleet = fleet.copy_with_usage(fleet.usage.copy())
    chained: list[PlannedMove] = []
    if chain_target is not None:
        chained, inventory = fill_chain_target(fleet, source, chain_target, inventory, constraints)
        if not inventory.names:
            return Plan(chained)
        fleet.apply_moves(chained)
    if source in stages and (chain_target or Stage.PENDING in stages.values()):
        fleet.is_avoided = fleet.is_avoided | fleet.select_empty_servers()
    plan = yield from _plan_inventory(fleet, source, inventory, constraints, stages)
    if chained:  # A move that waits for the chain's target must not go to a busy server instead.
        return Plan(chained + plan.moves, plan.blocked_reason)
    return plan


def _plan_inventory(
    fleet: FleetArrays,
    source: str,
    inventory: TenantInventory,
    constraints: Constraints,
    stages: Stages,
) -> Planning[Plan]:
    source_index = fleet.indexes[source]
    eligible = fleet.is_active & ~fleet.build_mask([source]) & fleet.match_version(source_index)
    eligible = _narrow_mask(eligible, ~fleet.is_reserved)
    eligible = _narrow_mask(eligible, fleet.has_inbound_slots)
    pending = list_servers(stages, Stage.PENDING)
    permanent = eligible & ~fleet.is_avoided & ~fleet.build_mask(pending)
    is_campaign_drain = stages.get(source) is Stage.DRAINING
    drain_count = len(list_servers(stages, Stage.DRAINING))
    fan_out = compute_fan_out(fleet, source_index, drain_count) if is_campaign_drain else 1.0
    if stages and fan_out == 1:
        permanent &= ~select_spare_targets(fleet, source_index, permanent)
    preferred = _narrow_mask(_narrow_mask(eligible, ~fleet.is_avoided), permanent)
    quotas = None
    if fan_out > 1:
        # The next drains have the fewest targets, so they should have the least to move.
        preferred = _narrow_mask(preferred, ~fleet.build_mask(pending[: drain_count + 1]))
        quotas = compute_quotas(fleet, inventory.demand.sum(axis=0), preferred, fan_out)
    # Hot tenants go first too, unless capacity is so tight that only the packing matters.
    for divisor in (fleet.compute_scale(), _compute_free_capacity(fleet, eligible).sum(axis=0) + 1):
        placer = Placer(
            fleet, eligible, None if (preferred == eligible).all() else preferred, quotas
        )
        order = np.argsort(-(inventory.demand / divisor).max(axis=1), kind="stable").tolist()
        moves, unplaced = yield from _place_tenants(
            fleet, placer, source, inventory, order, constraints
        )
        if not unplaced:
            is_retry = any(move.tenant in constraints.failed_targets for move in moves)
            if 0 < len(moves) <= _MAX_REFINED_MOVE_COUNT and not is_retry:
                moves = yield from _refine_targets(
                    fleet, moves, permanent, constraints, stages, placer.has_reached_quota
                )
            plan = Plan(moves, _describe_immovable_tenants(source, inventory, constraints))
            if stages and moves:  # A campaign's refill corrects what this does to the balance.
                alternatives = _list_alternatives(fleet, moves, permanent, constraints, stages)
                plan = replace(plan, alternatives=alternatives)
            return plan
    name, demand = inventory.names[unplaced[0]], inventory.demand[unplaced[0]]
    evictions = yield from _plan_evictions(fleet, placer, name, demand, constraints)
    if evictions:
        return Plan(moves + evictions)
    return Plan(moves, _describe_shortage(fleet, placer, source, inventory, unplaced, constraints))


def _narrow_mask(mask: Mask, condition: Mask) -> Mask:
    """Apply `condition` unless it excludes every server in `mask`."""
    return mask & condition if (mask & condition).any() else mask


def _compute_free_capacity(fleet: FleetArrays, eligible: Mask) -> Floats:
    return np.asarray(np.maximum(fleet.capacity - fleet.usage, 0)[eligible])


def _place_tenants(
    fleet: FleetArrays,
    placer: Placer,
    source: str,
    inventory: TenantInventory,
    order: list[int],
    constraints: Constraints,
) -> Planning[tuple[list[PlannedMove], list[int]]]:
    """Return the moves, and the indexes of the movable tenants that fit nowhere."""
    moves, unplaced = [], []
    source_index, has_avoided = fleet.indexes[source], bool(fleet.is_avoided.any())
    for position, index in enumerate(order):
        if position % _TENANTS_PER_STEP == 0:
            yield ()
        name, demand = inventory.names[index], inventory.demand[index]
        if name in constraints.pinned or name in constraints.delayed:
            continue
        target = None
        for allowed in _iterate_target_masks(fleet, name, constraints, has_avoided):
            if (target := placer.place_tenant(demand, allowed)) is not None:
                break
        if target is None:
            unplaced.append(index)
        else:
            moves.append(fleet.build_move(name, source_index, target, demand.tolist()))
    return moves, unplaced


def _iterate_target_masks(
    fleet: FleetArrays, tenant: str, constraints: Constraints, has_avoided: bool
) -> Iterator[Mask | None]:
    """Yield the sets of servers to try for `tenant`, the best first. None means all servers."""
    selector = constraints.selectors.get(tenant, {})
    failed_targets = constraints.failed_targets.get(tenant, ())
    if failed_targets or has_avoided:
        for start in range(len(failed_targets) + 1):
            allowed = fleet.match_selector(selector) & ~fleet.build_mask(failed_targets[start:])
            yield allowed & ~fleet.is_avoided
            yield allowed
    else:
        yield fleet.match_selector(selector) if selector else None


def _refine_targets(
    fleet: FleetArrays,
    moves: list[PlannedMove],
    targets: Mask,
    constraints: Constraints,
    stages: Stages,
    keeps_file_counts: bool,
) -> Planning[list[PlannedMove]]:
    """Exchange targets between `moves`, which costs nothing, so that less balancing follows.

    With `keeps_file_counts`, each target aims at a load in proportion to its planned files.
    """
    matches = [fleet.match_selector(constraints.selectors.get(move.tenant, {})) for move in moves]
    targets = targets & np.any(matches, axis=0)
    returning = fleet.build_mask(list_servers(stages, Stage.DRAINING, Stage.CONVERTING))
    members = fleet.is_active | returning
    projected = fleet.copy_with_usage(fleet.usage.copy())
    projected.apply_moves(moves)
    has_excess = (fleet.usage > Bands(projected, members, REFILL_POLICY.goal).upper).any(axis=1)
    is_read = targets & has_excess
    if is_read.sum() > _MAX_READ_SERVER_COUNT:
        is_read &= fleet.build_mask(move.target for move in moves)
    inventories = yield fleet.list_names(is_read)[:_MAX_READ_SERVER_COUNT]
    drained = TenantInventory(
        [move.tenant for move in moves], np.array([move.demand for move in moves])
    )
    selectors = Constraints(selectors=constraints.selectors)
    assignment = Assignment(fleet, selectors, MOVE_COST_WEIGHTS, len(moves))
    yield from assignment.add_inventories({moves[0].source: drained})
    largest_demand = fleet.find_largest_demand(inventories)
    for tenant, move in enumerate(moves):
        target = fleet.indexes[move.target]
        assignment.assign_tenant(tenant, target)
        largest_demand[target] = np.maximum(largest_demand[target], move.demand)
    bands = Bands(projected, members, REFILL_POLICY.goal, largest_demand)
    if keeps_file_counts:
        bands.scale_to_file_counts(projected.usage[:, FILES])
    shared_count = _SHARED_REFINEMENT_STEP_COUNT // max(int(returning.sum()), 1)
    step_count = min(shared_count, _MAX_REFINEMENT_STEP_COUNT)
    search = BalanceSearch(assignment, bands, targets, targets, step_count)
    yield from search.correct_servers(targets)
    return assignment.build_moves()


def _list_alternatives(
    fleet: FleetArrays,
    moves: list[PlannedMove],
    preferred: Mask,
    constraints: Constraints,
    stages: Stages,
) -> Alternatives:
    """Let the plan's faster targets take a bounded part of the slower ones' moves."""
    projected = fleet.copy_with_usage(fleet.usage.copy())
    projected.apply_moves(moves)
    free = fleet.capacity * SOFT_LIMIT_FRACTION - projected.usage
    shares = np.tile(_ALLOWED_SHARE * fleet.compute_scale(), (len(fleet.names), 1))
    allowances = np.minimum(free, shares / max(count_withdrawn(stages), 1))
    targets = fleet.build_mask(move.target for move in moves) & ~fleet.is_avoided
    if (targets & fleet.select_empty_servers()).any():
        return Alternatives()  # A staged copy is cheaper than one into a busy server.
    indexes = np.flatnonzero(targets & (allowances > 0).all(axis=1))
    indexes = indexes[np.argsort(-free[indexes, FILES], kind="stable")[:_MAX_ALTERNATIVE_COUNT]]
    return Alternatives(
        {fleet.names[index]: allowances[index] for index in indexes},
        set(fleet.list_names(preferred & targets)),
        constraints.selectors.keys() | constraints.failed_targets.keys(),
    )


def _plan_evictions(
    fleet: FleetArrays, placer: Placer, tenant: str, demand: Floats, constraints: Constraints
) -> Planning[list[PlannedMove]]:
    """Return moves after which one server has capacity for `demand`, or no moves."""
    allowed = placer.eligible & fleet.match_selector(constraints.selectors.get(tenant, {}))
    candidates = np.flatnonzero(allowed & (demand <= fleet.capacity).all(axis=1))
    shortage = np.maximum(placer.usage + demand - fleet.capacity, 0) / fleet.compute_scale()
    order = np.argsort(shortage[candidates].sum(axis=1), kind="stable")
    names = [fleet.names[index] for index in candidates[order][:_MAX_EVICTION_CANDIDATES]]
    for name, inventory in (yield names).items():
        evictions = yield from _evict_tenants(fleet, placer, name, inventory, demand, constraints)
        if evictions:
            return evictions
    return []


def _evict_tenants(
    fleet: FleetArrays,
    placer: Placer,
    server: str,
    inventory: TenantInventory,
    demand: Floats,
    constraints: Constraints,
) -> Planning[list[PlannedMove]]:
    server_index = fleet.indexes[server]
    targets = placer.eligible & fleet.match_version(server_index) & ~fleet.build_mask([server])
    trial = Placer(fleet.copy_with_usage(placer.usage), targets)
    shortage = placer.usage[server_index] + demand - fleet.capacity[server_index]
    scarcest = int((shortage / fleet.compute_scale()).argmax())
    order = np.argsort(-inventory.demand[:, scarcest], kind="stable").tolist()
    moves, _ = yield from _place_tenants(fleet, trial, server, inventory, order, constraints)
    for move_count, move in enumerate(moves, start=1):
        shortage -= move.demand
        if (shortage <= 0).all():
            return moves[:move_count]
    return []


def _describe_immovable_tenants(
    source: str, inventory: TenantInventory, constraints: Constraints
) -> str | None:
    reasons = [reason for name in inventory.names if (reason := constraints.delayed.get(name))]
    if len(reasons) > 1:
        reasons = [f"{len(reasons)} tenants on {source} cannot move now; {reasons[0]}"]
    if pinned := [name for name in inventory.names if name in constraints.pinned]:
        reasons.append(
            f"{len(pinned)} tenant(s) on {source} are pinned "
            f"({', '.join(pinned[:_MAX_LISTED_TENANTS])}); run `tenantshift tenant unpin`"
        )
    return ". ".join(reasons) or None


def _describe_shortage(
    fleet: FleetArrays,
    placer: Placer,
    source: str,
    inventory: TenantInventory,
    unplaced: list[int],
    constraints: Constraints,
) -> str:
    """Include the tenants that other draining servers have not placed."""
    name = inventory.names[unplaced[0]]
    selector = constraints.selectors.get(name, {})
    allowed = placer.eligible & fleet.match_selector(selector)
    free = np.maximum(fleet.capacity - placer.usage, 0)[allowed]
    needed = inventory.demand[unplaced].sum(axis=0)
    needed += fleet.usage[fleet.is_draining & ~fleet.build_mask([source])].sum(axis=0)
    missing = describe_resources(needed - free.sum(axis=0))
    labels = "".join(f" {key}={value}" for key, value in selector.items())
    servers = f"the other active servers{' with' if labels else ''}{labels}"
    detail = (
        f"{servers} lack capacity for {missing}"
        if missing
        else f"none of {servers} has capacity for all of tenant {name}"
    )
    is_disk_full = (free[:, BYTES] < inventory.demand[unplaced[0], BYTES]).any()
    remedy = (
        "add disk space or byte budget" if is_disk_full else "raise a file budget or tenant limit"
    )
    return (
        f"{describe_unavailable_targets(fleet, source)}"
        f"{needed[TENANTS]:,.0f} tenant(s) with {needed[FILES]:,.0f} files fit on no server: "
        f"{detail}; add or uncordon a server, or {remedy}"
        f"{describe_excluded_targets(fleet, source)}"
    )
