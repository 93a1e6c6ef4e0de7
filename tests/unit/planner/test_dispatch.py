from collections import defaultdict

import numpy as np
import pytest

from tenantshift.planner.dispatch import (
    STARVATION_TIMEOUT_SECONDS,
    MoveQueue,
    Priority,
    ServerSlots,
    dispatch_moves,
    reduce_allowances,
)
from tenantshift.planner.fleet import Alternatives, Plan, PlannedMove


def create_queue(priority, targets, file_counts=None):
    queue = MoveQueue(priority)
    sizes = zip(targets, file_counts or [1] * len(targets), strict=True)
    queue.add_moves([PlannedMove(priority.name, "source", t, 0, n, 0) for t, n in sizes], now=0)
    return queue


def start_moves(queues, outbound_count, now=0, full_targets=()):
    slots = defaultdict(lambda: ServerSlots(2, 2, outbound_count))
    slots.update({target: ServerSlots(2, 0, 0) for target in full_targets})
    return [move for _, move in dispatch_moves(queues, slots, now)]


def test_moves_start_in_priority_order():
    queues = [create_queue(priority, "ab") for priority in reversed(Priority)]
    assert [move.tenant for move in start_moves(queues, 3)] == ["MANUAL", "MANUAL", "DRAIN"]


def test_starved_queue_gets_one_slot():
    queues = [create_queue(Priority.DRAIN, "abcdef"), create_queue(Priority.REBALANCE, "gh")]
    start_moves(queues, 1, now=STARVATION_TIMEOUT_SECONDS - 1)
    moves = start_moves(queues, 3, now=STARVATION_TIMEOUT_SECONDS)
    assert [move.tenant for move in moves] == ["REBALANCE", "DRAIN", "DRAIN"]


def test_full_target_blocks_no_other_move():
    queues = [create_queue(Priority.MANUAL, "a"), create_queue(Priority.DRAIN, "aabbb")]
    assert [move.target for move in start_moves(queues, 16, full_targets="a")] == ["b", "b"]
    assert [len(queue) for queue in queues] == [1, 3]


def test_longest_moves_start_first():
    queue = create_queue(Priority.DRAIN, "aabb", [10, 50_000, 20_000, 30])
    assert [move.file_count for move in start_moves([queue], 2)] == [50_000, 20_000]


def create_redirectable_queue(allowed_file_count, preferred="", fixed=()):
    queue = MoveQueue(Priority.DRAIN)
    queue.add_moves([PlannedMove(f"t{index}", "source", "a", 0, 10, 0) for index in range(3)], 0)
    allowances = {"b": np.array([0.0, allowed_file_count, 0, 100])}
    queue.alternatives = Alternatives(allowances, preferred, fixed)
    return queue


@pytest.mark.parametrize(
    ("options", "expected_targets"),
    [
        ({"allowed_file_count": 100}, "bb"),
        ({"allowed_file_count": 15}, "b"),
        ({"allowed_file_count": 100, "preferred": "a"}, ""),
        ({"allowed_file_count": 100, "preferred": "ab"}, "bb"),
        ({"allowed_file_count": 100, "fixed": {"t0", "t1"}}, "b"),
    ],
)
def test_idle_target_takes_the_moves_of_a_full_one(options, expected_targets):
    moves = start_moves([create_redirectable_queue(**options)], 16, full_targets="a")
    assert "".join(move.target for move in moves) == expected_targets


def test_planned_target_with_a_free_slot_comes_first():
    moves = start_moves([create_redirectable_queue(100)], 16)
    assert [move.target for move in moves] == ["a", "a", "b"]


@pytest.mark.parametrize(("file_count", "expected_targets"), [(None, ""), (15, "b"), (500, "bb")])
def test_later_plan_reduces_the_allowance_of_its_target(file_count, expected_targets):
    queue = create_redirectable_queue(25)
    allowances = {"b": np.array([0.0, file_count, 0, 100])} if file_count else {}
    later_moves = [PlannedMove("later", "other", "b", 0, 10, 0)]
    reduce_allowances([queue], Plan(later_moves, alternatives=Alternatives(allowances)))
    moves = start_moves([queue], 16, full_targets="a")
    assert "".join(move.target for move in moves) == expected_targets
