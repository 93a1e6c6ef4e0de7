"""Exhaustive search of the model, bounded by a sequence of events."""

from collections import deque
from collections.abc import Sequence
from itertools import product
from typing import NamedTuple


class Schedule(NamedTuple):
    in_sync: str  # of the initial state
    events: Sequence[str]  # label prefixes: "promote" matches any member, "promote B" only one


class SearchResult(NamedTuple):
    state_count: int
    counterexample: list[str]  # the labels of a shortest one, then the violation; empty if none


def list_schedules(model, event_count: int) -> list[Schedule]:
    """Return every schedule of `event_count` events that has a write, and so can fail."""
    return [
        Schedule(in_sync, events)
        for events in product(model.event_kinds, repeat=event_count)
        if "write" in events
        for in_sync in model.initial_in_sync_sets
    ]


def parse_schedule(in_sync: str, events: str) -> Schedule:
    return Schedule(in_sync, events.split(", "))


def search_schedule(model, schedule: Schedule) -> SearchResult:
    """Visit every interleaving of the schedule's events with the other steps, breadth first.

    Steps of `model.event_kinds` occur only where the schedule lists them, all others at any time.
    """
    queue = deque([(model.build_initial_state(schedule.in_sync), tuple(schedule.events))])
    parents = dict.fromkeys(queue)
    while queue:
        state, events = node = queue.popleft()
        if violation := model.find_violation(state):
            return SearchResult(len(parents), [*_trace_labels(parents, node), violation])
        for label, successor in model.generate_steps(state):
            if label.partition(" ")[0] not in model.event_kinds:
                child = (successor, events)
            elif events and f"{label} ".startswith(f"{events[0]} "):
                child = (successor, events[1:])
            else:
                continue
            if child not in parents:
                parents[child] = (node, label)
                queue.append(child)
    return SearchResult(len(parents), [])


def can_recover(model, start, is_recovered, recoverable_states: set) -> bool:
    """Return whether steps without an event lead from `start` to a state that `is_recovered`.

    `recoverable_states` caches the states on each such path.
    """
    parents, stack = {start: None}, [start]
    while stack:
        state = stack.pop()
        if state in recoverable_states or is_recovered(state):
            while state:
                recoverable_states.add(state)
                state = parents[state]
            return True
        for label, successor in model.generate_steps(state):
            if label.partition(" ")[0] not in model.event_kinds and successor not in parents:
                parents[successor] = state
                stack.append(successor)
    return False


def _trace_labels(parents, node) -> list[str]:
    labels = []
    while parent := parents[node]:
        node, label = parent
        labels.append(label)
    return labels[::-1]
