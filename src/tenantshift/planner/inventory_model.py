"""Tenant inventories as they will be after simulated moves."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from tenantshift.planner.fleet import RESOURCE_COUNT, PlannedMove, TenantInventory
from tenantshift.planner.steps import Inventories, Planning, Result


class InventoryModel:
    """Requests each server's real inventory once, on first use, and applies moves to it."""

    def __init__(self) -> None:
        self._inventories: dict[str, TenantInventory] = {}
        self._arrivals: defaultdict[str, dict[str, PlannedMove]] = defaultdict(dict)
        self._departures: defaultdict[str, set[str]] = defaultdict(set)

    def apply_moves(self, moves: Iterable[PlannedMove]) -> None:
        """Record moves that were planned from inventories which `run` supplied."""
        for move in moves:
            if self._arrivals[move.source].pop(move.tenant, None) is None:
                self._departures[move.source].add(move.tenant)
            self._arrivals[move.target][move.tenant] = move

    def run(self, planning: Planning[Result]) -> Planning[Result]:
        """Run `planning` on the modelled inventories."""
        try:
            names = next(planning)
            while True:
                names = planning.send((yield from self._read_inventories(names)))
        except StopIteration as stop:
            result: Result = stop.value
            return result

    def _read_inventories(self, servers: Sequence[str]) -> Planning[Inventories]:
        self._inventories.update(
            (yield [name for name in servers if name not in self._inventories])
        )
        inventories = {}
        for server in servers:
            if server in self._inventories:
                inventories[server] = self._inventories[server] = self._merge_moves(server)
                yield ()
        return inventories

    def _merge_moves(self, server: str) -> TenantInventory:
        inventory = self._inventories[server]
        departures, arrivals = self._departures.pop(server, ()), self._arrivals.pop(server, {})
        if not (departures or arrivals):
            return inventory
        kept = [index for index, name in enumerate(inventory.names) if name not in departures]
        arrived = np.array([move.demand for move in arrivals.values()]).reshape(-1, RESOURCE_COUNT)
        return TenantInventory(
            [*(inventory.names[index] for index in kept), *arrivals],
            np.vstack([inventory.demand[kept], arrived]),
        )
