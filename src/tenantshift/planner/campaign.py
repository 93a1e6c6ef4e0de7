"""The decisions of a rebuild campaign, shared by the orchestrator and the offline simulation.

A converted server is not refilled by itself. It is the emptiest server that will not be drained
again, so the next drain fills it. Only the servers converted last need moves of their own.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field
from enum import StrEnum

import numpy as np

from tenantshift.planner.fleet import (
    BYTES,
    FILES,
    MINIMUM_SCALE,
    MOVE_COST_WEIGHTS,
    NO_LABELS,
    SOFT_LIMIT_FRACTION,
    FleetArrays,
    Floats,
    Labels,
    Mask,
    Server,
    count_independent_servers,
    describe_resources,
)
from tenantshift.planner.spreading import compute_deficits

EXTRA_DRAIN_COUNT = 2
_RESERVED_SERVER_COUNT = 3
SERVERS_PER_DEFAULT_DRAIN = 20
"""At this ratio, the concurrent drains add about a tenth to the moves."""
LARGE_CAMPAIGN_SERVER_COUNT = 100
SERVERS_PER_MADE_CHAIN = 10
"""A large campaign makes up to one chain for this many servers, which adds a fifth to the moves."""
# A fleet above the soft limit keeps this part of its free files for growth.
_GROWTH_SHARE = 0.1
_MIN_UNCOVERED_DRAIN_COUNT = 1 + EXTRA_DRAIN_COUNT
_SERVERS_PER_UNCOVERED_DRAIN = 6
# A server with this many times the median bytes probably has a tenant whose move is long.
_LARGE_SERVER_FACTOR = 1.4
_MAX_BALANCED_FRACTION = 1.1
_UNLIMITED_CAPACITY = 1e18  # Unlike infinity, it can be subtracted from a sum.
REPLANNED_DRAINS_PER_SERVER = 2
"""When no new drain will fill a converted server, this many running ones plan again."""


class Stage(StrEnum):
    """The progress of one server through a campaign, in order."""

    PENDING = "pending"
    DRAINING = "draining"
    CONVERTING = "converting"
    FILLING = "filling"
    CHECKING = "checking"
    DONE = "done"


Stages = Mapping[str, Stage]


@dataclass(frozen=True, slots=True)
class DrainSelection:
    """`blocked_reason` is set if only capacity keeps a campaign with no running drain waiting."""

    servers: list[str]
    blocked_reason: str | None = None
    targets: Mapping[str, str] = field(default_factory=dict)  # by server, its chain's empty target


def list_servers(stages: Stages, *selected: Stage) -> list[str]:
    return [name for name, stage in stages.items() if stage in selected]


def choose_max_draining(
    max_unavailable: int, servers: Collection[Server], chain_count: int = 0
) -> int:
    """Return how many of the active `servers` may be draining or converting by default.

    A draining server still serves. Each further drain fills one more server at a time, and costs
    about one server's tenants in extra moves. That pays only while other machines would idle, so
    servers that share hosts count as fewer. See journal/design/campaigns.md.
    """
    server_count = count_independent_servers(servers)
    max_count = (server_count - _RESERVED_SERVER_COUNT) // 2  # A drain also occupies a target.
    extra_count = max(EXTRA_DRAIN_COUNT, server_count // SERVERS_PER_DEFAULT_DRAIN)
    chain_count = min(chain_count, server_count // 2)
    return max(max_unavailable, min(max_unavailable + extra_count, max_count), chain_count)


def choose_max_uncovered(max_unavailable: int, server_count: int) -> int:
    """Return the default `max_uncovered_count` of `select_drains`, before delayed servers.

    Each such drain moves a server's tenants once more at the start of the campaign, and again at
    its end. This keeps those moves near a third of the fleet's tenants.
    """
    max_count = math.ceil(server_count / _SERVERS_PER_UNCOVERED_DRAIN)
    drain_count = max_unavailable + server_count // SERVERS_PER_DEFAULT_DRAIN
    return max(min(drain_count, max_count), _MIN_UNCOVERED_DRAIN_COUNT)


def count_made_chains(max_unavailable: int, server_count: int) -> int:
    """Return the most chains that a campaign makes from the free capacity of its servers."""
    is_large = server_count >= LARGE_CAMPAIGN_SERVER_COUNT
    large_count = server_count // SERVERS_PER_MADE_CHAIN if is_large else 0
    return max(choose_max_uncovered(max_unavailable, server_count), large_count)


def compute_growth_limit(fleet: FleetArrays) -> float:
    """Return the fraction of their limits up to which concurrent drains may fill the servers."""
    file_use = fleet.usage[:, FILES].sum() / max(fleet.capacity[:, FILES].sum(), 1)
    return float(max(SOFT_LIMIT_FRACTION, 1 - _GROWTH_SHARE * (1 - file_use)))


def count_withdrawn(stages: Stages) -> int:
    """Count the servers that accept no tenants because of the campaign."""
    return len(list_servers(stages, Stage.DRAINING, Stage.CONVERTING))


def order_servers(
    fleet: FleetArrays, names: Collection[str], max_unavailable: int = 1
) -> list[str]:
    """Order a campaign smallest first, because the tenants of its first servers move twice.

    Servers on the least used hosts take precedence, so that concurrent drains and refills do not
    compete for one host's disk and cores. After the servers that start chains come those with
    long moves, so that no chain is still copying one when the others have ended.
    """
    costs = fleet.usage @ MOVE_COST_WEIGHTS
    by_cost = sorted(names, key=lambda name: (costs[fleet.indexes[name]], name))
    hosts = [fleet.servers[fleet.indexes[name]].hosts for name in by_cost]
    ranks_by_host: defaultdict[str, list[int]] = defaultdict(list)
    for rank, server_hosts in enumerate(hosts):
        for host in server_hosts:
            ranks_by_host[host].append(rank)
    use_counts = np.zeros(len(by_cost))
    ordered = []
    for _ in by_cost:
        rank = int(use_counts.argmin())
        ordered.append(by_cost[rank])
        use_counts[rank] = np.inf
        for host in hosts[rank]:
            use_counts[ranks_by_host[host]] += 1
    if not fleet.can_stage.any():
        return ordered
    first_count = min(count_made_chains(max_unavailable, len(names)), _count_free_servers(fleet))
    sizes = dict(
        zip(fleet.names, fleet.usage[:, BYTES] * _select_large_servers(fleet), strict=True)
    )
    return ordered[:first_count] + sorted(ordered[first_count:], key=lambda name: -sizes[name])


def _count_free_servers(fleet: FleetArrays) -> int:
    """Return how many mean servers' files fit into the free capacity of the others."""
    file_use = fleet.usage[:, FILES].sum() / max(fleet.capacity[:, FILES].sum(), 1)
    return math.ceil(len(fleet.names) * max(1 - file_use, 0))


def describe_unavailable_targets(fleet: FleetArrays, source: str) -> str:
    """Return the start of a sentence about a shortage, which names the servers that are down."""
    names = fleet.list_names(fleet.is_unavailable & ~fleet.build_mask([source]))
    if not names:
        return ""
    others = f", as are {len(names) - 1} more" if len(names) > 1 else ""
    return f"server {names[0]} is unavailable{others}. Until that ends, "


def describe_excluded_targets(fleet: FleetArrays, source: str) -> str:
    """Return clauses that name the active servers which the version of `source` excludes."""
    source_index = fleet.indexes[source]
    older = fleet.list_names(fleet.is_active & ~fleet.match_version(source_index))
    if not older:
        return ""
    return (
        f". {len(older)} server(s), such as {older[0]}, are older than PostgreSQL "
        f"{fleet.major_versions[source_index]} and are used only with --allow-downgrade"
    )


def _iterate_label_groups(
    fleet: FleetArrays, name: str, is_draining: Mask, set_labels: Labels
) -> Iterator[Mask]:
    """Yield the servers that have all labels which `name` shares with a draining server.

    Tenants' selectors are not known here, and each may require exactly those labels.
    """
    labels = fleet.servers[fleet.indexes[name]].labels
    converted_labels = {**labels, **set_labels}.items()
    kept_labels = frozenset(item for item in labels.items() if item in converted_labels)
    draining = (fleet.servers[index] for index in np.flatnonzero(is_draining))
    for shared_labels in {kept_labels.intersection(server.labels.items()) for server in draining}:
        yield fleet.match_selector(dict(shared_labels))


def select_drains(
    fleet: FleetArrays,
    stages: Stages,
    max_count: int,
    max_unavailable: int,
    set_labels: Labels = NO_LABELS,
    max_uncovered_count: float = math.inf,
) -> DrainSelection:
    """Select up to `max_count` pending servers whose drains start now.

    The free capacity of the remaining active servers must cover each new drain and what the
    running drains have not placed yet. So must that of the servers with the labels which it shares
    with any running drain, except the labels that `set_labels` changes. A drain beyond
    `max_unavailable` must also leave capacity for growth.

    A drain is uncovered if it brings more than the converted servers lack, so that tenants must
    move twice. It starts only while fewer than `max_uncovered_count` servers are withdrawn.
    """
    is_draining = fleet.is_draining | fleet.build_mask(list_servers(stages, Stage.DRAINING))
    withdrawn_count, pending = count_withdrawn(stages), list_servers(stages, Stage.PENDING)
    is_permanent = fleet.is_active & ~fleet.build_mask(pending)
    deficit = compute_deficits(fleet, _MAX_BALANCED_FRACTION)[is_permanent].sum()
    if is_permanent.any() and len(stages) <= withdrawn_count + max_count:
        max_uncovered_count = math.inf  # No tenant needs a pending server.
    elif not is_permanent.any() and withdrawn_count + max_count > 1:
        pending = _defer_large_servers(fleet, pending)
    growth_limit = compute_growth_limit(fleet)
    selected: list[str] = []
    blocked_reason = None
    cannot_fit: Mask | None = None  # None: not computed since the last selection
    for name in pending:
        if cannot_fit is not None and cannot_fit[fleet.indexes[name]]:
            continue
        running_count = withdrawn_count + len(selected)
        would_drain = is_draining | fleet.build_mask([name])
        is_uncovered = fleet.usage[would_drain, FILES].sum() > deficit
        if len(selected) >= max_count or (is_uncovered and running_count >= max_uncovered_count):
            break
        fraction = growth_limit if running_count >= max_unavailable else 1.0
        missing = compute_missing_capacity(fleet, name, is_draining, fraction, set_labels)
        if (missing[FILES:] <= 0).all():
            selected.append(name)
            is_draining, cannot_fit = would_drain, None
            continue
        if cannot_fit is None:
            cannot_fit = _select_oversized_drains(fleet, is_draining, fraction)
        if blocked_reason is None:
            blocked_reason = (
                f"{describe_unavailable_targets(fleet, name)}"
                f"cannot drain {name}: the other active servers lack capacity for "
                f"{describe_resources(missing)}; add or uncordon a server, or raise a limit"
                f"{describe_excluded_targets(fleet, name)}"
            )
    return DrainSelection(selected, None if selected or withdrawn_count else blocked_reason)


def _defer_large_servers(fleet: FleetArrays, names: list[str]) -> list[str]:
    """Keep long moves out of the first drains, whose tenants all move twice."""
    is_large = _select_large_servers(fleet)
    return sorted(names, key=lambda name: bool(is_large[fleet.indexes[name]]))


def _select_large_servers(fleet: FleetArrays) -> Mask:
    sizes = fleet.usage[:, BYTES]
    return np.asarray(sizes > _LARGE_SERVER_FACTOR * max(np.median(sizes), MINIMUM_SCALE[BYTES]))


def _select_oversized_drains(fleet: FleetArrays, is_draining: Mask, fraction: float) -> Mask:
    """Apply the first check of `compute_missing_capacity` to all servers at once."""
    is_target = fleet.is_active & ~is_draining
    free = np.maximum(fleet.capacity * fraction - fleet.usage, 0)
    free = np.where(is_target[:, None], np.minimum(free, _UNLIMITED_CAPACITY), 0)
    needed = fleet.usage[is_draining].sum(axis=0) + fleet.usage * ~is_draining[:, None]
    return np.asarray((needed > free.sum(axis=0) - free)[:, FILES:].any(axis=1))


def compute_missing_capacity(
    fleet: FleetArrays, name: str, is_draining: Mask, fraction: float, set_labels: Labels
) -> Floats:
    """Return by how much the drain of `name` would exceed `fraction` of the others' capacity."""
    is_source = fleet.build_mask([name])
    would_drain = is_draining | is_source
    free_capacity = np.maximum(fleet.capacity * fraction - fleet.usage, 0)
    targets = fleet.is_active & ~would_drain
    groups = [
        np.ones_like(targets),
        fleet.match_version(fleet.indexes[name]),
        *_iterate_label_groups(fleet, name, is_draining & ~is_source, set_labels),
    ]
    shortages = [
        fleet.usage[would_drain & group].sum(axis=0) - free_capacity[targets & group].sum(axis=0)
        for group in groups
    ]
    return np.asarray(np.max(shortages, axis=0))
