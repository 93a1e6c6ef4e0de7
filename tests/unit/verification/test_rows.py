import itertools
import math
import random

import pytest

from tenantshift.verification.checks.violation import Promise
from tenantshift.verification.history import Method, Origin, Outcome
from tests.unit.verification.builders import (
    create_delete,
    create_read,
    create_write,
    find_broken_promises,
)

VALID_HISTORIES = {
    "concurrent writes in either order": [
        create_write("a", 0, 3),
        create_write("b", 1, 2),
        create_read("a", 4, 5),
    ],
    "unknown write applied much later": [
        create_write("a", 0, 1, outcome=Outcome.UNKNOWN),
        create_write("b", 2, 3),
        create_read("a", 8, 9),
    ],
    "unknown write never applied": [
        create_write("a", 0, 1, outcome=Outcome.UNKNOWN),
        create_read(None, 2, 3),
    ],
    "absent after a delete": [
        create_write("a", 0, 1),
        create_delete(2, 3),
        create_read(None, 4, 5),
    ],
}

INVALID_HISTORIES = {
    "stale read": [create_write("a", 0, 1), create_write("b", 2, 3), create_read("a", 4, 5)],
    "value reverts": [
        create_write("a", 0, 1),
        create_write("b", 2, 9),
        create_read("b", 3, 4),
        create_read("a", 5, 6),
    ],
    "read before write": [create_read("a", 0, 1), create_write("a", 2, 3)],
    "value never written": [create_read("a", 0, 1)],
    "absent without a delete": [create_write("a", 0, 1), create_read(None, 2, 3)],
    "absent although written after the delete": [
        create_delete(0, 1),
        create_write("a", 2, 3),
        create_read(None, 4, 5),
    ],
    "present after a delete": [
        create_write("a", 0, 1),
        create_delete(2, 3),
        create_read("a", 4, 5),
    ],
    "one ETag matched twice": [
        create_write("a", 0, 1),
        create_write("b", 2, 5, expected_value="a"),
        create_write("c", 3, 4, expected_value="a"),
    ],
    "stale ETag matched": [
        create_write("a", 0, 1),
        create_write("b", 2, 3),
        create_write("c", 4, 5, expected_value="a"),
    ],
    "current ETag rejected": [
        create_write("a", 0, 1),
        create_write("b", 2, 3, expected_value="a", outcome=Outcome.PRECONDITION_FAILED),
    ],
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_passes(name):
    assert find_broken_promises(*VALID_HISTORIES[name]) == set()


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_invalid_history_breaks_linearizability(name):
    assert find_broken_promises(*INVALID_HISTORIES[name]) == {Promise.LINEARIZABILITY}


def test_row_missing_in_final_check_breaks_durability():
    final_read = create_read(None, 2, 3, origin=Origin.FINAL_CHECK)
    assert find_broken_promises(create_write("a", 0, 1), final_read) == {Promise.DURABILITY}


@pytest.mark.parametrize("outcome", [Outcome.REFUSED, Outcome.PRECONDITION_FAILED])
def test_applied_write_that_was_refused_is_reported(outcome):
    write = create_write("a", 0, 1, outcome=outcome)
    assert find_broken_promises(write, create_read("a", 2, 3)) == {Promise.REFUSAL}


def execute_on_register(generator, operation_count, kinds):
    """Returns a linearizable history: operation `index` takes effect at time `index`."""
    operations, current_value, acknowledged_values = [], None, []
    for index in range(operation_count):
        times = (index - generator.uniform(0, 2.5), index + generator.uniform(0, 2.5))
        kind = generator.choice(kinds)
        if kind == "read":
            operations.append(create_read(current_value, *times))
            continue
        operation = create_delete(*times) if kind == "delete" else create_write(str(index), *times)
        operations.append(operation)
        if kind == "conditional" and acknowledged_values:
            operation.expected_value = generator.choice(acknowledged_values[-2:])
        if operation.expected_value not in (None, current_value):
            operation.outcome = Outcome.PRECONDITION_FAILED
        elif generator.random() < 0.2:
            operation.outcome, operation.completed_at = Outcome.UNKNOWN, operation.sent_at
            current_value = generator.choice([current_value, operation.value])
        else:
            current_value = operation.value
            acknowledged_values += filter(None, [current_value])
    return operations


def search_for_linearization(operations, current_value=None):
    """The definition of linearizability, by exhaustive search."""
    deadline = min(
        (item.completed_at for item in operations if item.outcome is not Outcome.UNKNOWN),
        default=math.inf,
    )
    return deadline == math.inf or any(
        search_for_linearization([other for other in operations if other is not item], item.value)
        for item in operations
        if item.sent_at <= deadline
        and (item.method is not Method.GET or item.value == current_value)
        and item.expected_value in (None, current_value)
    )


def test_no_linearizable_history_is_rejected():
    for seed in range(2000):
        kinds = ["read", "read", "write", "conditional", "delete"]
        operations = execute_on_register(random.Random(seed), 20, kinds)
        assert find_broken_promises(*operations) == set(), f"{seed=}"


def test_result_equals_exhaustive_search_after_a_read_is_changed():
    results = []
    for seed, operation_count in itertools.product(range(1000), [4, 8]):
        generator = random.Random(seed)
        executed = execute_on_register(generator, operation_count, ["read", "write", "conditional"])
        operations = [item for item in executed if item.outcome is not Outcome.PRECONDITION_FAILED]
        if reads := [item for item in operations if item.method is Method.GET]:
            generator.choice(reads).value = generator.choice(operations).value
        expected = search_for_linearization(operations)
        assert (not find_broken_promises(*operations)) == expected, f"{seed=} {operation_count=}"
        results.append(expected)
    assert results.count(False) > 200
    assert results.count(True) > 200
