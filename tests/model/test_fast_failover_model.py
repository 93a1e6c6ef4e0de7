"""A promotion whose lease wait overlaps the detection allows no stale read, also after faults."""

from itertools import product

import pytest

from tests.model.fast_failover import STALE_READ, FastFailoverModel, LeaseRule
from tests.model.search import Schedule, parse_schedule, search_schedule

FAULTS = ("supersede", "crash", "bad_disk", "power_loss")


@pytest.mark.parametrize("rule", LeaseRule, ids=lambda rule: rule.name.lower())
def test_search_finds_a_stale_read_without_the_rule(rule):
    result = search_schedule(
        FastFailoverModel(3, [rule]), parse_schedule("ABC", "write, supersede")
    )
    assert result.counterexample[-1:] == [STALE_READ]


@pytest.mark.parametrize(
    ("instance_count", "fault_count"),
    [
        (2, 2),
        (3, 1),
        *(pytest.param(*case, marks=pytest.mark.extended) for case in [(2, 3), (3, 2)]),
    ],
)
def test_faults_around_a_false_suspicion_lose_no_commit_and_allow_no_stale_read(
    instance_count, fault_count
):
    """`supersede` replaces a running primary. It is at each position among the other faults."""
    for faults, index in product(product(FAULTS, repeat=fault_count - 1), range(fault_count)):
        events = (*faults[:index], "write", "supersede", "write", *faults[index:])
        model = FastFailoverModel(instance_count)  # A shared cache would need over 5 GB.
        assert search_schedule(model, Schedule("ABC", events)).counterexample == [], events
