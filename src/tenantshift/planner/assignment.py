"""A tentative assignment of tenants to servers, which the balance search edits and undoes."""

import numpy as np

from tenantshift.planner.fleet import (
    FILES,
    RESOURCE_COUNT,
    SOFT_LIMIT_FRACTION,
    Constraints,
    FleetArrays,
    Floats,
    Indexes,
    Labels,
    Mask,
    PlannedMove,
    TenantInventory,
    find_column_maxima,
)
from tenantshift.planner.steps import Inventories, Planning

# Redirecting a tenant that already moves costs nothing; the value only avoids a division by zero.
_REDIRECTION_COST = 0.05


class Assignment:
    """Tenants are numbered across all loaded inventories. Only movable tenants are numbered."""

    def __init__(
        self,
        fleet: FleetArrays,
        constraints: Constraints,
        cost_weights: Floats,
        max_tenant_count: int,
    ) -> None:
        """Moving a tenant costs `demand @ cost_weights`."""
        self._cost_weights = cost_weights
        self._fleet = fleet
        self._selectors = constraints.selectors
        self._immovable = constraints.pinned | constraints.cooling_down | set(constraints.delayed)
        self._names: list[str] = []
        server_count = len(fleet.names)
        self._known_selectors: dict[frozenset[tuple[str, str]], int] = {frozenset(): 0}
        self._selector_masks: Mask = np.ones((1, server_count), dtype=bool)
        self._selector_indexes = np.zeros(max_tenant_count, dtype=np.intp)
        self._versions = fleet.major_versions
        self.can_send = self._versions[:, None] <= self._versions
        """By source and target: whether the versions and any tenant's selector allow that move."""
        # Departures free capacity only when they finish, and moves start in any order.
        self._free_capacity = fleet.capacity - fleet.usage
        file_budgets = fleet.capacity[:, FILES]
        mean_use = fleet.usage[:, FILES].sum() / max(file_budgets[fleet.is_active].sum(), 1)
        self._soft_file_limits = file_budgets * max(SOFT_LIMIT_FRACTION, (1 + mean_use) / 2)
        self.usage = fleet.usage.copy()
        self.demand = np.empty((max_tenant_count, RESOURCE_COUNT))
        self.origins = np.zeros(max_tenant_count, dtype=np.intp)
        self.locations = np.zeros(max_tenant_count, dtype=np.intp)
        self.tenants_by_server: list[Indexes] = [np.empty(0, dtype=np.intp) for _ in fleet.names]
        self.undo_log: list[tuple[int, int]] = []
        self._largest_demand = np.zeros_like(self.usage)  # before any assignment
        self._largest_immovable_demand = np.zeros_like(self.usage)

    def add_inventories(self, inventories: Inventories) -> Planning[None]:
        for name, inventory in inventories.items():
            self._add_inventory(self._fleet.indexes[name], inventory)
            yield ()

    def _add_inventory(self, server: int, inventory: TenantInventory) -> None:
        names, demand = inventory.names, inventory.demand
        self._largest_demand[server] = find_column_maxima(demand)
        if not self._immovable.isdisjoint(names):
            movable = [index for index, name in enumerate(names) if name not in self._immovable]
            self._largest_immovable_demand[server] = find_column_maxima(
                np.delete(demand, movable, 0)
            )
            names, demand = [names[index] for index in movable], demand[movable]
        tenants = np.arange(len(self._names), len(self._names) + len(names))
        self._names.extend(names)
        self.demand[tenants] = demand
        self.origins[tenants] = self.locations[tenants] = server
        self.tenants_by_server[server] = tenants
        if self._selectors and len(names):
            indexes = [self._get_selector_index(self._selectors.get(name, {})) for name in names]
            self._selector_indexes[tenants] = indexes
            self.can_send[server] &= self._selector_masks[np.unique(indexes)].any(axis=0)

    def _get_selector_index(self, selector: Labels) -> int:
        key = frozenset(selector.items())
        if key not in self._known_selectors:
            self._known_selectors[key] = len(self._selector_masks)
            mask = self._fleet.match_selector(selector)
            self._selector_masks = np.vstack([self._selector_masks, mask])
        return self._known_selectors[key]

    def compute_costs(self, tenants: Indexes) -> Floats:
        """Return what reassigning each of `tenants` adds to the plan's cost."""
        is_unmoved = self.locations[tenants] == self.origins[tenants]
        return np.where(is_unmoved, self.demand[tenants] @ self._cost_weights, _REDIRECTION_COST)

    def compute_total_cost(self) -> float:
        return float((self.demand[self.list_moved_tenants()] @ self._cost_weights).sum())

    def find_largest_demand(self) -> Floats:
        """Like `FleetArrays.find_largest_demand`, with the tenants where they are assigned."""
        largest_demand, moved = self._largest_demand.copy(), self.list_moved_tenants()
        for server in {*self.origins[moved].tolist(), *self.locations[moved].tolist()}:
            largest_demand[server] = np.maximum(
                self._largest_immovable_demand[server],
                find_column_maxima(self.demand[self.tenants_by_server[server]]),
            )
        return largest_demand

    def check_constraints(self, tenants: Indexes, targets: Indexes, demand: Floats) -> Mask:
        """Return, per row, whether `demand` fits on the target, and its labels and version do."""
        is_allowed: Mask = np.asarray((demand <= self._free_capacity[targets]).all(axis=1))
        is_allowed &= (
            self.usage[targets, FILES] + demand[:, FILES] <= self._soft_file_limits[targets]
        )
        is_allowed &= self._selector_masks[self._selector_indexes[tenants], targets]
        is_allowed &= self._versions[self.origins[tenants]] <= self._versions[targets]
        is_allowed |= self.origins[tenants] == targets
        return is_allowed

    def assign_tenant(self, tenant: int, target: int) -> None:
        self.undo_log.append((tenant, int(self.locations[tenant])))
        self._set_location(tenant, target)

    def roll_back(self, log_length: int) -> None:
        """Undo every assignment made since `undo_log` had `log_length` entries."""
        while len(self.undo_log) > log_length:
            self._set_location(*self.undo_log.pop())

    def restore_locations(self, locations: Indexes) -> None:
        for tenant in np.flatnonzero(self.locations != locations).tolist():
            self.assign_tenant(tenant, int(locations[tenant]))

    def list_moved_tenants(self) -> list[int]:
        """Return the tenants that are not on their origin, most expensive first."""
        tenants = np.unique(np.array([tenant for tenant, _ in self.undo_log], dtype=np.intp))
        moved = tenants[self.locations[tenants] != self.origins[tenants]]
        order = np.argsort(-(self.demand[moved] @ self._cost_weights), kind="stable")
        return list(moved[order].tolist())

    def build_moves(self) -> list[PlannedMove]:
        return [
            self._fleet.build_move(
                self._names[tenant],
                self.origins[tenant],
                self.locations[tenant],
                self.demand[tenant].tolist(),
            )
            for tenant in self.list_moved_tenants()
        ]

    def _set_location(self, tenant: int, target: int) -> None:
        source, origin, demand = self.locations[tenant], self.origins[tenant], self.demand[tenant]
        self.locations[tenant] = target
        self.usage[source] -= demand
        self.usage[target] += demand
        if source != origin:
            self._free_capacity[source] += demand
        if target != origin:
            self._free_capacity[target] -= demand
        source_tenants = self.tenants_by_server[source]
        self.tenants_by_server[source] = source_tenants[source_tenants != tenant]
        self.tenants_by_server[target] = np.append(self.tenants_by_server[target], tenant)
