"""Decides which queued moves start next, given the free move slots."""

import math
import operator
import zlib
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Protocol, TypeVar

import numpy as np

from tenantshift.planner.fleet import TENANTS, Alternatives, Plan, PlannedMove

# A queue that has started nothing for this long gets one slot ahead of higher priorities.
STARVATION_TIMEOUT_SECONDS = 30.0
_MAX_COMPARED_TARGETS = 8
_MAX_COMPARED_MOVES = 8


class Priority(IntEnum):
    """A lower value starts first."""

    MANUAL = 0
    DRAIN = 1
    REBALANCE = 2


@dataclass(slots=True, eq=False)
class HostSlots:
    """Shared by the servers of one host. A move between two of them takes one slot."""

    free_count: float = math.inf


@dataclass(slots=True)
class ServerSlots:
    max_inbound_moves: int
    free_inbound_count: int
    free_outbound_count: int
    # After failures. These do not apply to manual moves.
    is_source_delayed: bool = False
    is_target_delayed: bool = False
    host: HostSlots = field(default_factory=HostSlots)

    def can_send(self, obeys_delays: bool = True) -> bool:
        is_delayed = obeys_delays and self.is_source_delayed
        return self.free_outbound_count > 0 and self.host.free_count > 0 and not is_delayed

    def can_receive(self, obeys_delays: bool = True) -> bool:
        is_delayed = obeys_delays and self.is_target_delayed
        return self.free_inbound_count > 0 and self.host.free_count > 0 and not is_delayed

    def occupy_slots(self, target: "ServerSlots") -> None:
        self.free_outbound_count -= 1
        target.free_inbound_count -= 1
        for host in {self.host, target.host}:
            host.free_count -= 1


class SlotTable(Protocol):
    def __getitem__(self, server: str, /) -> ServerSlots: ...


@dataclass(slots=True)
class _PairQueue:
    """The queued moves from one source to one target, most expensive first."""

    moves: deque[PlannedMove] = field(default_factory=deque)
    total_cost: float = 0.0


class MoveQueue:
    """One operation's queued moves, by source and target, so a full target blocks no other."""

    def __init__(self, priority: Priority) -> None:
        self.priority = priority
        self.waiting_since = 0.0
        self.alternatives = Alternatives()
        self._pairs: dict[str, dict[str, _PairQueue]] = {}
        self._move_count = 0

    def __len__(self) -> int:
        return self._move_count

    def __iter__(self) -> Iterator[PlannedMove]:
        for pairs in self._pairs.values():
            for pair in pairs.values():
                yield from pair.moves

    def add_moves(self, moves: Iterable[PlannedMove], now: float) -> None:
        if not self._move_count:
            self.waiting_since = now
        for move in sorted(moves, key=_get_start_order):
            pairs = self._pairs.setdefault(move.source, {})
            if move.target not in pairs:
                pairs[move.target] = _PairQueue()
            pair = pairs[move.target]
            pair.moves.append(move)
            pair.total_cost += move.cost
            self._move_count += 1

    def remove_moves(self) -> list[PlannedMove]:
        moves, self._pairs, self._move_count = list(self), {}, 0
        return moves

    def compute_total_cost(self) -> float:
        return sum(pair.total_cost for pairs in self._pairs.values() for pair in pairs.values())

    def take_moves(self, slots: SlotTable) -> Iterator[PlannedMove]:
        """Remove and yield moves that have a free slot on both servers, occupying those slots."""
        obeys_delays = self.priority is not Priority.MANUAL
        for source in list(self._pairs):
            source_slots = slots[source]
            while source_slots.can_send(obeys_delays) and source in self._pairs:
                target = _select_target(self._pairs[source], slots, obeys_delays)
                if target is None:
                    break
                source_slots.occupy_slots(slots[target])
                yield self._remove_move(source, target, 0)

    def take_redirected_moves(self, slots: SlotTable) -> Iterator[PlannedMove]:
        """Like `take_moves`, but give idle `alternatives` the moves that wait for other targets."""
        for source in list(self._pairs):
            source_slots = slots[source]
            for target in self.alternatives.allowances:
                while (
                    source_slots.can_send()
                    and slots[target].can_receive()
                    and (move := self._remove_redirectable_move(source, target))
                ):
                    self.alternatives.allowances[target] -= move.demand
                    source_slots.occupy_slots(slots[target])
                    yield move._replace(target=target)

    def _remove_redirectable_move(self, source: str, new_target: str) -> PlannedMove | None:
        """Take a costly move from the target that has the most work left."""
        alternatives, pairs = self.alternatives, self._pairs.get(source, {})
        allowance = alternatives.allowances[new_target].tolist()
        if allowance[TENANTS] < 1:
            return None
        for target in sorted(pairs, key=lambda name: -pairs[name].total_cost):
            if new_target in alternatives.preferred or target not in alternatives.preferred:
                moves = pairs[target].moves
                # They are sorted by cost, so this samples all sizes.
                for index in range(0, len(moves), len(moves) // _MAX_COMPARED_MOVES + 1):
                    move = moves[index]
                    is_fixed = move.tenant in alternatives.fixed
                    if not is_fixed and all(map(operator.ge, allowance, move.demand)):
                        return self._remove_move(source, target, index)
        return None

    def _remove_move(self, source: str, target: str, index: int) -> PlannedMove:
        pairs = self._pairs[source]
        pair = pairs[target] = pairs.pop(target)  # The other targets are now compared first.
        move = pair.moves[index]
        del pair.moves[index]
        pair.total_cost -= move.cost
        self._move_count -= 1
        if not pair.moves:
            del pairs[target]
            if not pairs:
                del self._pairs[source]
        return move


def _get_start_order(move: PlannedMove) -> tuple[float, int]:
    """Break ties pseudorandomly, so that concurrent drains use different targets."""
    return -move.cost, zlib.crc32(move.tenant.encode())


def _select_target(
    pairs: dict[str, _PairQueue], slots: SlotTable, obeys_delays: bool
) -> str | None:
    """Among the next targets with a free slot, select the one whose moves will take longest."""
    best_target, longest_duration, candidate_count = None, 0.0, 0
    for target, pair in pairs.items():
        target_slots = slots[target]
        if target_slots.can_receive(obeys_delays):
            duration = max(pair.moves[0].cost, pair.total_cost / target_slots.max_inbound_moves)
            if duration > longest_duration:
                best_target, longest_duration = target, duration
            candidate_count += 1
            if candidate_count == _MAX_COMPARED_TARGETS:
                break
    return best_target


Queue = TypeVar("Queue", bound=MoveQueue)


def reduce_allowances(queues: Iterable[MoveQueue], plan: Plan) -> None:
    """Limit the allowances of earlier `queues` to the capacity that `plan` leaves."""
    targets, remaining = {move.target for move in plan.moves}, plan.alternatives.allowances
    for allowances in (queue.alternatives.allowances for queue in queues):
        for target in targets.intersection(allowances):
            if target in remaining:
                allowances[target] = np.minimum(allowances[target], remaining[target])
            else:
                del allowances[target]


def dispatch_moves(
    queues: Iterable[Queue], slots: SlotTable, now: float
) -> list[tuple[Queue, PlannedMove]]:
    """Fill every usable slot, by priority, and within one priority the longest waiting first."""
    ordered = sorted(filter(len, queues), key=lambda queue: (queue.priority, queue.waiting_since))
    starved = [
        queue for queue in ordered if now - queue.waiting_since >= STARVATION_TIMEOUT_SECONDS
    ]
    started = []
    for queue in sorted(starved, key=lambda queue: queue.waiting_since):
        if (move := next(queue.take_moves(slots), None)) is not None:
            started.append((queue, move))
    for queue in ordered:
        started += [(queue, move) for move in queue.take_moves(slots)]
    for queue in ordered:
        if queue.alternatives.allowances:
            started += [(queue, move) for move in queue.take_redirected_moves(slots)]
    for queue, _ in started:
        queue.waiting_since = now
    return started
