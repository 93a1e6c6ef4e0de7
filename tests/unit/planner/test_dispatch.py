from collections import defaultdict

from tenantshift.planner.dispatch import (
    STARVATION_TIMEOUT_SECONDS,
    MoveQueue,
    Priority,
    ServerSlots,
    dispatch_moves,
)
from tenantshift.planner.fleet import PlannedMove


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
