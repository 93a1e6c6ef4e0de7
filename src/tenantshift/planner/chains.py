"""Chains of servers: each drained and converted server is the next drain's empty target.

An empty server takes copies at full speed, because it has no tenant to disturb, and a tenant that
goes there does not move again. See journal/design/chains.md.
"""

import math
import operator
from collections import Counter
from collections.abc import Collection, Sequence

import numpy as np

from tenantshift.planner.campaign import (
    LARGE_CAMPAIGN_SERVER_COUNT,
    SERVERS_PER_MADE_CHAIN,
    DrainSelection,
    Stage,
    Stages,
    choose_max_draining,
    compute_missing_capacity,
    count_made_chains,
    list_servers,
    select_drains,
)
from tenantshift.planner.fleet import (
    FILES,
    HEADROOM_THRESHOLD,
    NO_LABELS,
    SOFT_LIMIT_FRACTION,
    TENANTS,
    Constraints,
    FleetArrays,
    Labels,
    Mask,
    PlannedMove,
    TenantInventory,
)
from tenantshift.planner.timing import Timing

MIN_STAGED_MOVE_COUNT = 2
"""A single move to an empty server already copies without a neighbour."""
_GROWTH_FRACTION = 0.01
_ROUNDING_FRACTION = 1e-9


def count_spares(fleet: FleetArrays, servers: Sequence[str]) -> int:
    """Count the empty servers that a campaign over `servers` has at its start, and leaves empty.

    A server that is not marked as a spare counts only if one of `servers` has tenants for it. A
    single server forms no chain, and is refilled.
    """
    is_rebuilt = fleet.build_mask(servers)
    is_empty = fleet.select_empty_servers()
    is_candidate = is_empty & ~fleet.is_drained & (fleet.is_active | is_rebuilt)
    source_count = int((is_rebuilt & ~is_empty).sum()) if len(servers) > 1 else 0
    marked_count = int((is_candidate & fleet.is_spare).sum())
    return marked_count + min(int(is_candidate.sum()) - marked_count, source_count)


def choose_chain_count(server_count: int, spare_count: int, max_unavailable: int) -> int:
    """Return how many chains a campaign over `server_count` servers runs by default.

    A chain without a spare starts with a drain into busy servers and ends with a refill, which
    together move two servers' tenants once more.
    """
    made_count = count_made_chains(max_unavailable, server_count)
    return max(spare_count, min(made_count, server_count // 2)) if spare_count else made_count


def choose_default_max_draining(
    fleet: FleetArrays, servers: Sequence[str], max_unavailable: int, timing: Timing
) -> int:
    """A large campaign also gets the chains that keep `max_unavailable` conversions running."""
    chain_count = count_spares(fleet, servers)
    if fleet.can_stage.any() and len(servers) >= LARGE_CAMPAIGN_SERVER_COUNT:
        usage = fleet.usage[fleet.build_mask(servers)].mean(axis=0)
        fill_seconds = timing.compute_fill_seconds(usage, is_staged=True)
        useful_count = max_unavailable * (1 + fill_seconds / max(timing.conversion_seconds, 1e-3))
        made_count = min(len(servers) // SERVERS_PER_MADE_CHAIN, math.ceil(useful_count))
        chain_count = max(chain_count, made_count)
    active = [server for server in fleet.servers if server.is_active]
    return choose_max_draining(max_unavailable, active, chain_count)


def select_chain_drains(
    fleet: FleetArrays,
    stages: Stages,
    max_count: int,
    max_unavailable: int,
    *,
    chain_count: int,
    set_labels: Labels = NO_LABELS,
    blocked: Collection[str] = (),
) -> DrainSelection:
    """Select up to `max_count` pending servers whose drains start now, and their empty targets.

    Empty pending servers go first, because they become targets without a move. A drain without a
    target starts only while fewer than `chain_count` servers are about to become one. The drains
    of the servers in `blocked` are not expected to finish.
    """
    pending = list_servers(stages, Stage.PENDING)
    is_empty = fleet.select_empty_servers()
    is_filling = fleet.build_mask(list_servers(stages, Stage.FILLING))
    # A server may be unusable for a moment after its conversion, which its drain can wait for.
    is_idle = fleet.is_active & ~fleet.is_avoided
    is_idle |= is_filling & (fleet.is_active | fleet.is_unavailable)
    is_idle &= is_empty & fleet.has_inbound_slots & ~fleet.build_mask(pending)
    is_draining = fleet.is_draining | fleet.build_mask(list_servers(stages, Stage.DRAINING))
    selected = [name for name in pending if is_empty[fleet.indexes[name]]][:max_count]
    targets: dict[str, str] = {}
    for name in pending:
        if len(selected) >= max_count or not is_idle.any():
            break
        source = fleet.indexes[name]
        target = None if name in selected else _choose_target(fleet, source, is_idle)
        if target is None:
            continue
        if (fleet.usage[source] > fleet.capacity[target]).any():
            missing = compute_missing_capacity(fleet, name, is_draining, 1.0, set_labels)
            if (missing[FILES:] > 0).any():
                continue
        selected.append(name)
        targets[name] = fleet.names[target]
        is_idle[target], is_draining[source] = False, True
    stages = {**stages, **dict.fromkeys(selected, Stage.DRAINING)}
    future_targets = set(list_servers(stages, Stage.DRAINING, Stage.CONVERTING)).difference(blocked)
    new_count = min(chain_count - len(future_targets), max_count - len(selected))
    if new_count <= 0:
        return DrainSelection(selected, targets=targets)
    # A large campaign lasts long, so only its first drain may use the capacity for growth.
    is_large = len(stages) >= LARGE_CAMPAIGN_SERVER_COUNT
    others = select_drains(fleet, stages, new_count, 1 if is_large else max_unavailable, set_labels)
    return DrainSelection(selected + others.servers, others.blocked_reason, targets)


def _choose_target(fleet: FleetArrays, source: int, is_idle: Mask) -> int | None:
    """Prefer the labels of `source`, which its tenants may require, and then the closest size."""
    labels, usage = fleet.servers[source].labels.items(), fleet.usage[source, FILES:]

    def rank_target(index: int) -> tuple[int, float, float, bool]:
        capacity = fleet.capacity[index, FILES:]
        return (
            len(labels - fleet.servers[index].labels.items()),
            max(float((usage / np.maximum(capacity, 1)).max()), SOFT_LIMIT_FRACTION),
            abs(capacity[0] - fleet.capacity[source, FILES]),
            not fleet.is_active[index],
        )

    candidates = np.flatnonzero(is_idle & fleet.match_version(source)).tolist()
    return min(candidates, key=rank_target, default=None)


def fill_chain_target(
    fleet: FleetArrays,
    source: str,
    target: str,
    inventory: TenantInventory,
    constraints: Constraints,
) -> tuple[list[PlannedMove], TenantInventory]:
    """Return the moves of the tenants that `target` can take, and the inventory of the others.

    The target may become as full as its source is, because the alternative is a second move.
    """
    source_index, target_index = fleet.indexes[source], fleet.indexes[target]
    total = inventory.demand.sum(axis=0) + fleet.usage[target_index]
    fractions = np.minimum(total / np.maximum(fleet.capacity[source_index], 1), 1)
    with_growth = np.clip(fractions + _GROWTH_FRACTION, SOFT_LIMIT_FRACTION, HEADROOM_THRESHOLD)
    fractions = np.maximum(fractions + _ROUNDING_FRACTION, with_growth).clip(max=1)
    fractions[TENANTS] = 1.0
    free = (fleet.capacity[target_index] * fractions - fleet.usage[target_index]).tolist()
    labels = fleet.servers[target_index].labels.items()
    moves, remaining = [], []
    demands = inventory.demand.tolist()
    for index in np.argsort(-inventory.demand[:, FILES], kind="stable").tolist():
        name, demand = inventory.names[index], demands[index]
        left = list(map(operator.sub, free, demand))
        if (
            min(left) >= 0
            and name not in constraints.pinned
            and name not in constraints.delayed
            and target not in constraints.failed_targets.get(name, ())
            and constraints.selectors.get(name, NO_LABELS).items() <= labels
        ):
            free = left
            moves.append(fleet.build_move(name, source_index, target_index, demand))
        else:
            remaining.append(index)
    remaining.sort()
    names = [inventory.names[index] for index in remaining]
    return moves, TenantInventory(names, inventory.demand[remaining])


def list_staging_targets(fleet: FleetArrays, moves: Sequence[PlannedMove]) -> list[str]:
    """Return the empty servers that stage their `moves`, which `fleet` does not include yet."""
    is_empty = fleet.select_empty_servers()
    move_counts = Counter(move.target for move in moves)
    return [
        name
        for name, count in move_counts.items()
        if count >= MIN_STAGED_MOVE_COUNT and is_empty[fleet.indexes[name]]
    ]


def list_refilled_servers(stages: Stages, spare_count: int) -> list[str] | None:
    """Return the withdrawn servers that will get a share, or None if no idle server gets one now.

    The servers that return last become the spares, so the others are refilled meanwhile.
    """
    withdrawn = list_servers(stages, Stage.DRAINING, Stage.CONVERTING)
    if Stage.PENDING in stages.values() or len(withdrawn) < max(spare_count, 1):
        return None
    return withdrawn[: len(withdrawn) - spare_count]


def select_new_spares(fleet: FleetArrays, stages: Stages, spare_count: int) -> list[str]:
    """Return the empty servers to mark as spares, so that the campaign leaves `spare_count`."""
    is_empty = fleet.select_empty_servers() & (fleet.is_active | fleet.is_unavailable)
    is_empty &= ~fleet.build_mask(list_servers(stages, Stage.PENDING))
    missing_count = spare_count - int((is_empty & fleet.is_spare).sum())
    names = sorted(fleet.list_names(is_empty & ~fleet.is_spare), key=stages.__contains__)
    return names[: max(missing_count, 0)]
