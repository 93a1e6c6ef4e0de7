"""The planner's inputs and outputs: server totals, tenant inventories and planned moves.

Every quantity is a vector over four resources, indexed by LOAD, FILES, BYTES and TENANTS.
"""

import copy
from collections.abc import Collection, Iterable, Mapping, MutableMapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from types import MappingProxyType
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float64]
Indexes = NDArray[np.intp]
Mask = NDArray[np.bool_]
Labels = Mapping[str, str]
NO_LABELS: Labels = MappingProxyType({})

LOAD, FILES, BYTES, TENANTS = range(4)
RESOURCE_COUNT = 4

# A server mean below these values is noise: one more request or row must not look like imbalance.
MINIMUM_SCALE = (20.0, 1.0, float(1 << 30), 1.0)

# Tenants grow. A plan fills a server beyond the first fraction of a limit only to avoid moving a
# tenant twice or because the fleet is that full, and beyond the second only if no other fits.
SOFT_LIMIT_FRACTION = 0.9
HEADROOM_THRESHOLD = 0.98

# The cost of a move, in units of the time to create, sync and delete one file.
_COST_PER_BYTE = 1 / 32_768
_COST_PER_MOVE = 1_000.0
MOVE_COST_WEIGHTS = np.array([0.0, 1.0, _COST_PER_BYTE, _COST_PER_MOVE])


def compute_cost(move_count: int, file_count: int, size_bytes: int) -> float:
    return move_count * _COST_PER_MOVE + file_count + size_bytes * _COST_PER_BYTE


@dataclass(frozen=True, slots=True)
class Server:
    """One server's limits and totals. Only a server with `is_active` may receive tenants.

    A server that `is_avoided` receives only a drain's tenants that fit nowhere else. No tenant
    moves to a lower `major_version`. `free_bytes` is the space beyond `size_bytes`, if known.

    While it is empty, a server that `can_stage` copies all of its tenants before the first cuts
    over. Meanwhile it `is_reserved` for that drain or fill. Balancing leaves a spare empty.
    """

    name: str
    file_budget: int
    max_tenants: int
    byte_budget: int | None = None
    load_weight: float = 1.0
    max_inbound_moves: int = 8
    max_outbound_moves: int = 16
    labels: Labels = field(default_factory=dict)
    hosts: Collection[str] = ()  # of its members
    is_active: bool = True
    is_unavailable: bool = False  # it would be active if it were running
    is_draining: bool = False
    is_drained: bool = False  # sealed by a drain, or being converted
    is_avoided: bool = False
    can_stage: bool = False
    is_reserved: bool = False
    is_spare: bool = False
    major_version: int = 0
    free_bytes: int | None = None
    request_rate: float = 0.0
    file_count: int = 0
    size_bytes: int = 0
    tenant_count: int = 0


def count_independent_servers(servers: Collection[Server]) -> int:
    """Return how many of `servers` can work at once without sharing a host."""
    if hosts := {host for server in servers for host in server.hosts}:
        hosts_per_server = max(len(server.hosts) for server in servers)
        return min(len(servers), len(hosts) // hosts_per_server)
    return len(servers)


class PlannedMove(NamedTuple):
    tenant: str
    source: str
    target: str
    request_rate: float
    file_count: int
    size_bytes: int

    @property
    def cost(self) -> float:
        return compute_cost(1, self.file_count, self.size_bytes)

    @property
    def demand(self) -> tuple[float, int, int, int]:
        return (self.request_rate, self.file_count, self.size_bytes, 1)


@dataclass(frozen=True, slots=True)
class Alternatives:
    """Where a queued move may go instead, if its target has no free slot and another has one.

    `allowances` is the demand that each server may still receive in this way. A move to a server in
    `preferred` stays within that set. The tenants in `fixed` keep their targets.
    """

    allowances: dict[str, Floats] = field(default_factory=dict)
    preferred: Collection[str] = ()
    fixed: Collection[str] = ()


@dataclass(frozen=True, slots=True)
class Plan:
    """`blocked_reason` says why the goal is unmet after `moves`, if more planning cannot help."""

    moves: list[PlannedMove]
    blocked_reason: str | None = None
    is_delayed: bool = False  # the goal needs moves of tenants that cannot move yet
    alternatives: Alternatives = field(default_factory=Alternatives)


@dataclass(frozen=True, slots=True)
class TenantInventory:
    """The tenants of one server that are not already moving. `demand` has one row per name."""

    names: Sequence[str]
    demand: Floats

    @classmethod
    def from_columns(
        cls,
        names: Sequence[str],
        request_rates: ArrayLike,
        file_counts: ArrayLike,
        sizes_bytes: ArrayLike,
    ) -> "TenantInventory":
        columns = [request_rates, file_counts, sizes_bytes, np.ones(len(names))]
        return cls(names, np.column_stack(columns))

    def apply_totals(self, server: Server) -> Server:
        """Return `server` with the totals of these tenants as its usage."""
        total = self.demand.sum(axis=0)
        return replace(
            server,
            request_rate=float(total[LOAD]),
            file_count=int(total[FILES]),
            size_bytes=int(total[BYTES]),
            tenant_count=len(self.names),
        )


@dataclass(frozen=True, slots=True)
class Constraints:
    """Per-tenant restrictions, by tenant name.

    A `pinned` tenant never moves. A tenant in `selectors` moves only to servers with those
    labels. A tenant in `cooling_down` is moved by drains but not for balance. A tenant in
    `delayed` cannot move now; its value is the reason, or None if that needs no operator. A drain
    moves a tenant to one of its `failed_targets` only if it must, and then to the first. The caller
    may add a tenant's entries as late as when it supplies the inventory that has the tenant.
    """

    pinned: set[str] = field(default_factory=set)
    selectors: dict[str, Labels] = field(default_factory=dict)
    cooling_down: set[str] = field(default_factory=set)
    delayed: MutableMapping[str, str | None] = field(default_factory=dict)
    failed_targets: dict[str, Sequence[str]] = field(default_factory=dict)


class FleetArrays:
    """The servers of one region as arrays, with rows in name order so that ties break by name."""

    def __init__(self, servers: Iterable[Server]) -> None:
        self.servers = sorted(servers, key=lambda server: server.name)
        self.names = [server.name for server in self.servers]
        self.indexes = {name: index for index, name in enumerate(self.names)}
        self.is_active: Mask = np.array([server.is_active for server in self.servers], dtype=bool)
        self.is_unavailable: Mask = np.array([s.is_unavailable for s in self.servers], dtype=bool)
        self.is_draining: Mask = np.array([s.is_draining for s in self.servers], dtype=bool)
        self.is_avoided: Mask = np.array([s.is_avoided for s in self.servers], dtype=bool)
        self.is_drained: Mask = np.array([s.is_drained for s in self.servers], dtype=bool)
        self.can_stage: Mask = np.array([s.can_stage for s in self.servers], dtype=bool)
        self.is_reserved: Mask = np.array([s.is_reserved for s in self.servers], dtype=bool)
        self.is_spare: Mask = np.array([s.is_spare for s in self.servers], dtype=bool)
        self.major_versions = np.array([s.major_version for s in self.servers], dtype=np.intp)
        self.has_inbound_slots: Mask = np.array(
            [s.max_inbound_moves > 0 for s in self.servers], dtype=bool
        )
        self.usage = _build_matrix(
            (server.request_rate, server.file_count, server.size_bytes, server.tenant_count)
            for server in self.servers
        )
        self.capacity = _build_matrix(
            (np.inf, server.file_budget, server.byte_budget or np.inf, server.max_tenants)
            for server in self.servers
        )
        self.inbound_costs: Floats = np.zeros(len(self.servers))
        """The cost of each server's queued and running inbound moves."""
        self._selector_masks: dict[frozenset[tuple[str, str]], Mask] = {}
        self._weights = np.maximum(self.capacity, 1e-9)
        self._weights[:, LOAD] = [server.load_weight for server in self.servers]
        if np.isinf(self._weights[:, BYTES]).any():
            self._weights[:, BYTES] = self._weights[:, FILES]
        # Free space limits a server, but does not change its share.
        free_bytes = [np.inf if s.free_bytes is None else s.free_bytes for s in self.servers]
        disk_capacity = self.usage[:, BYTES] + free_bytes
        self.capacity[:, BYTES] = np.minimum(self.capacity[:, BYTES], disk_capacity)

    @cached_property
    def independent_server_count(self) -> int:
        return count_independent_servers(self.servers)

    def allow_downgrades(self) -> None:
        self.major_versions = np.zeros_like(self.major_versions)

    def add_labels(self, name: str, labels: Labels) -> None:
        index = self.indexes[name]
        merged = {**self.servers[index].labels, **labels}
        self.servers[index] = replace(self.servers[index], labels=merged)
        for key, mask in self._selector_masks.items():
            mask[index] = key <= merged.items()

    def match_version(self, source: int) -> Mask:
        """Return the servers whose major version can receive the tenants of `source`."""
        return np.asarray(self.major_versions >= self.major_versions[source])

    def copy_with_usage(self, usage: Floats) -> "FleetArrays":
        fleet = copy.copy(self)
        fleet.usage = usage
        return fleet

    def copy_without_spares(self) -> "FleetArrays":
        """Return the fleet that is balanced: its spares are inactive until they have a tenant."""
        fleet = copy.copy(self)
        fleet.is_active = self.is_active & ~(self.is_spare & (self.usage[:, TENANTS] == 0))
        return fleet

    def select_empty_servers(self) -> Mask:
        """Select the servers that could stage copies, and have no tenant and expect none."""
        return np.asarray(self.can_stage & ~self.is_reserved & (self.usage[:, TENANTS] == 0))

    def compute_shares(self, members: Mask) -> Floats:
        """Return each server's fraction of each resource when `members` share them evenly."""
        weights = self._weights * members[:, None]
        return np.asarray(weights / np.maximum(weights.sum(axis=0), 1e-9))

    def compute_scale(self) -> Floats:
        """Return the mean usage per active server, which makes the resources comparable."""
        mean_usage = self.usage.sum(axis=0) / max(int(self.is_active.sum()), 1)
        return np.asarray(np.maximum(mean_usage, MINIMUM_SCALE))

    def build_mask(self, names: Iterable[str]) -> Mask:
        """Return a mask of `names`, ignoring servers that have left the fleet."""
        mask = np.zeros(len(self.names), dtype=bool)
        mask[[self.indexes[name] for name in names if name in self.indexes]] = True
        return mask

    def list_names(self, mask: Mask) -> list[str]:
        return [self.names[index] for index in np.flatnonzero(mask)]

    def find_largest_demand(self, inventories: Mapping[str, TenantInventory]) -> Floats:
        """Return the largest tenant's demand per server and resource; zero without an inventory."""
        largest_demand = np.zeros_like(self.usage)
        for name, inventory in inventories.items():
            largest_demand[self.indexes[name]] = find_column_maxima(inventory.demand)
        return largest_demand

    def match_selector(self, selector: Labels) -> Mask:
        """Return the servers that have all of these labels. The result must not be modified."""
        key = frozenset(selector.items())
        if key not in self._selector_masks:
            self._selector_masks[key] = np.array([key <= s.labels.items() for s in self.servers])
        return self._selector_masks[key]

    def apply_moves(self, moves: Sequence[PlannedMove]) -> None:
        """Change `usage` to what it will be when `moves` have finished."""
        demand = _build_matrix(move.demand for move in moves)
        np.subtract.at(self.usage, [self.indexes[move.source] for move in moves], demand)
        np.add.at(self.usage, [self.indexes[move.target] for move in moves], demand)

    def build_move(
        self, tenant: str, source: int, target: int, demand: Sequence[float]
    ) -> PlannedMove:
        return PlannedMove(
            tenant,
            self.names[source],
            self.names[target],
            demand[LOAD],
            int(demand[FILES]),
            int(demand[BYTES]),
        )


def describe_resources(amounts: Floats) -> str:
    """Format the positive entries of a resource vector, such as "5,000 files and 2 tenants"."""
    units = ((FILES, 1, "files"), (BYTES, 1 << 20, "MiB"), (TENANTS, 1, "tenants"))
    return ", ".join(
        f"{np.ceil(amounts[resource] / divisor):,.0f} {unit}"
        for resource, divisor, unit in units
        if amounts[resource] > 0
    )


def find_column_maxima(demand: Floats) -> Floats:
    return np.asarray(
        demand.T.copy().max(axis=1, initial=0)
    )  # The copy makes it several times as fast.


def _build_matrix(rows: Iterable[Sequence[float]]) -> Floats:
    return np.array(list(rows), dtype=np.float64).reshape(-1, RESOURCE_COUNT)
