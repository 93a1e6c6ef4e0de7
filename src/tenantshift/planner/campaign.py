"""The decisions of a rebuild campaign, shared by the orchestrator and the offline simulation.

A converted server is not refilled by itself. It is the emptiest server that will not be drained
again, so the next drain fills it. Only the servers converted last need moves of their own.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from enum import StrEnum

import numpy as np

from tenantshift.planner.fleet import (
    FILES,
    MOVE_COST_WEIGHTS,
    SOFT_LIMIT_FRACTION,
    FleetArrays,
    Mask,
    Server,
    describe_resources,
)

EXTRA_DRAIN_COUNT = 2
_RESERVED_SERVER_COUNT = 3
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


def list_servers(stages: Stages, *selected: Stage) -> list[str]:
    return [name for name, stage in stages.items() if stage in selected]


def choose_max_draining(max_unavailable: int, servers: Collection[Server]) -> int:
    """Return how many of the active `servers` may be draining or converting by default.

    A draining server still serves. Each further drain fills one more server at a time, and costs
    about one server's tenants in extra moves. That pays only while other machines would idle, so
    servers that share hosts count as fewer. See journal/campaigns.md.
    """
    server_count = len(servers)
    if hosts := {host for server in servers for host in server.hosts}:
        hosts_per_server = max(len(server.hosts) for server in servers)
        server_count = min(server_count, len(hosts) // hosts_per_server)
    max_count = (server_count - _RESERVED_SERVER_COUNT) // 2  # A drain also occupies a target.
    return max(max_unavailable, min(max_unavailable + EXTRA_DRAIN_COUNT, max_count))


def count_withdrawn(stages: Stages) -> int:
    """Count the servers that accept no tenants because of the campaign."""
    return len(list_servers(stages, Stage.DRAINING, Stage.CONVERTING))


def order_servers(fleet: FleetArrays, names: Collection[str]) -> list[str]:
    """Order a campaign smallest first, because the tenants of its first servers move twice.

    Servers on the least used hosts take precedence, so that concurrent drains and refills do not
    compete for one host's disk and cores.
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
    return ordered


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
    fleet: FleetArrays, name: str, is_draining: Mask, replaced_label_keys: Collection[str]
) -> Iterator[Mask]:
    """Yield the servers that have all labels which `name` shares with a draining server.

    Tenants' selectors are not known here, and each may require exactly those labels.
    """
    labels = fleet.servers[fleet.indexes[name]].labels
    kept_labels = frozenset(item for item in labels.items() if item[0] not in replaced_label_keys)
    draining = (fleet.servers[index] for index in np.flatnonzero(is_draining))
    for shared_labels in {kept_labels.intersection(server.labels.items()) for server in draining}:
        yield fleet.match_selector(dict(shared_labels))


def select_drains(
    fleet: FleetArrays,
    stages: Stages,
    max_count: int,
    max_unavailable: int,
    replaced_label_keys: Collection[str] = (),
) -> DrainSelection:
    """Select up to `max_count` pending servers whose drains start now.

    The free capacity of the remaining active servers must cover each new drain and what the
    running drains have not placed yet. A drain beyond `max_unavailable` must also leave capacity
    for growth, and on the servers with its labels, except those that the campaign replaces.
    """
    is_draining = fleet.build_mask(list_servers(stages, Stage.DRAINING))
    withdrawn_count = count_withdrawn(stages)
    selected: list[str] = []
    blocked_reason = None
    for name in list_servers(stages, Stage.PENDING):
        if len(selected) >= max_count:
            break
        is_extra = withdrawn_count + len(selected) >= max_unavailable
        fraction = SOFT_LIMIT_FRACTION if is_extra else 1.0
        free_capacity = np.maximum(fleet.capacity * fraction - fleet.usage, 0)
        would_drain = is_draining | fleet.build_mask([name])
        needed = fleet.usage[would_drain].sum(axis=0)
        targets = fleet.is_active & ~would_drain
        missing = needed - free_capacity[targets].sum(axis=0)
        # Only servers of at least its major version can take this server's tenants.
        groups = [fleet.match_version(fleet.indexes[name])]
        if is_extra:
            groups += _iterate_label_groups(fleet, name, is_draining, replaced_label_keys)
        for group in groups:
            needed = fleet.usage[would_drain & group].sum(axis=0)
            missing = np.maximum(missing, needed - free_capacity[targets & group].sum(axis=0))
        if (missing[FILES:] <= 0).all():
            selected.append(name)
            is_draining = would_drain
        elif blocked_reason is None:
            blocked_reason = (
                f"cannot drain {name}: the other active servers lack capacity for "
                f"{describe_resources(missing)}; add or uncordon a server, or raise a limit"
                f"{describe_excluded_targets(fleet, name)}"
            )
    return DrainSelection(selected, None if selected or withdrawn_count else blocked_reason)
