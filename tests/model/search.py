"""Exhaustive search of the model, bounded by a sequence of events."""

from collections import deque
from collections.abc import Sequence
from itertools import product
from typing import NamedTuple

from tests.model.state import State, build_initial_state
from tests.model.transitions import Model

EVENT_KINDS = ("write", "propose", "promote", "crash", "lose_disk", "roll_back", "confirm")
"""Steps that occur only where a schedule lists them. All others occur any number of times."""

_Node = tuple[State, tuple[str, ...]]  # with the remaining events


class Schedule(NamedTuple):
    in_sync: str  # of the initial state
    events: Sequence[str]  # label prefixes: "promote" matches any member, "promote B" only one


class SearchResult(NamedTuple):
    state_count: int
    counterexample: list[str]  # the labels of a shortest one, then the violation; empty if none


def list_schedules(event_count: int) -> list[Schedule]:
    """Return every schedule of `event_count` events that has a write, and so can fail."""
    return [
        Schedule(in_sync, events)
        for events in product(EVENT_KINDS, repeat=event_count)
        if "write" in events
        for in_sync in ("AB", "AC", "ABC")
    ]


def search_schedule(model: Model, schedule: Schedule) -> SearchResult:
    """Visit every interleaving of the schedule's events with the other steps, breadth first."""
    queue = deque([(build_initial_state(schedule.in_sync), tuple(schedule.events))])
    parents: dict[_Node, tuple[_Node, str] | None] = dict.fromkeys(queue)
    while queue:
        state, events = node = queue.popleft()
        if state.violation:
            return SearchResult(len(parents), [*_trace_labels(parents, node), state.violation])
        for label, successor in model.generate_steps(state):
            if label.partition(" ")[0] not in EVENT_KINDS:
                child = (successor, events)
            elif events and f"{label} ".startswith(f"{events[0]} "):
                child = (successor, events[1:])
            else:
                continue
            if child not in parents:
                parents[child] = (node, label)
                queue.append(child)
    return SearchResult(len(parents), [])


def _trace_labels(parents: dict[_Node, tuple[_Node, str] | None], node: _Node) -> list[str]:
    labels = []
    while parent := parents[node]:
        node, label = parent
        labels.append(label)
    return labels[::-1]
