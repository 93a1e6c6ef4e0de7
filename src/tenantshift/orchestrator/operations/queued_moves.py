"""Totals over all queued moves, so that no snapshot has to visit each of them."""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import TypeVar

import numpy as np

from tenantshift.planner.dispatch import MoveQueue
from tenantshift.planner.fleet import RESOURCE_COUNT, FleetArrays, PlannedMove

KeyT = TypeVar("KeyT")


class _ServerMoves:
    """The queued moves from one server, or to one."""

    def __init__(self) -> None:
        self.moves: Counter[PlannedMove] = Counter()
        self.request_rate = self.cost = 0.0
        self.file_count = self.size_bytes = self.move_count = 0

    def add_move(self, move: PlannedMove, count: int) -> None:
        _add_count(self.moves, move, count)
        self.request_rate += count * move.request_rate
        self.file_count += count * move.file_count
        self.size_bytes += count * move.size_bytes
        self.move_count += count
        self.cost += count * move.cost


class QueuedMoves:
    """The moves that wait in a queue or are being admitted. Two queues may hold one tenant."""

    def __init__(self) -> None:
        self._by_queue: dict[MoveQueue, dict[str, PlannedMove]] = {}
        self.tenants: Counter[str] = Counter()
        self.by_source: dict[str, _ServerMoves] = {}
        self.by_target: dict[str, _ServerMoves] = {}

    def put_move(self, queue: MoveQueue, move: PlannedMove) -> None:
        """Add `move`, in place of any that `queue` has for its tenant."""
        self.remove_move(queue, move.tenant)
        self._by_queue.setdefault(queue, {})[move.tenant] = move
        self._add_to_totals(move, 1)

    def remove_move(self, queue: MoveQueue, tenant: str) -> None:
        if move := self._by_queue.get(queue, {}).pop(tenant, None):
            self._add_to_totals(move, -1)

    def remove_queue(self, queue: MoveQueue) -> None:
        for move in self._by_queue.pop(queue, {}).values():
            self._add_to_totals(move, -1)

    def _add_to_totals(self, move: PlannedMove, count: int) -> None:
        _add_count(self.tenants, move.tenant, count)
        for totals, server in ((self.by_source, move.source), (self.by_target, move.target)):
            if server not in totals:
                totals[server] = _ServerMoves()
            totals[server].add_move(move, count)
            if not totals[server].move_count:
                del totals[server]

    def iterate_moves_to(self, targets: Iterable[str]) -> Iterator[PlannedMove]:
        for target in targets:
            if target in self.by_target:
                yield from self.by_target[target].moves

    def iterate_moves_from(self, queue: MoveQueue, source: str) -> Iterator[PlannedMove]:
        return (move for move in self._by_queue.get(queue, {}).values() if move.source == source)

    def apply_to_fleet(self, fleet: FleetArrays) -> None:
        """Change the usage to what it will be after these moves, and add their inbound costs."""
        for totals, sign in ((self.by_source, -1), (self.by_target, 1)):
            known = {fleet.indexes[n]: item for n, item in totals.items() if n in fleet.indexes}
            demand = [
                (item.request_rate, item.file_count, item.size_bytes, item.move_count)
                for item in known.values()
            ]
            fleet.usage[list(known)] += sign * np.array(demand).reshape(-1, RESOURCE_COUNT)
        fleet.inbound_costs[list(known)] += [item.cost for item in known.values()]


def _add_count(counts: Counter[KeyT], key: KeyT, count: int) -> None:
    if total := counts.get(key, 0) + count:
        counts[key] = total
    else:
        del counts[key]
