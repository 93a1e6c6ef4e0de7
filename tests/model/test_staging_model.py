"""The rules of staged moves hold in every interleaving, and each of them is necessary."""

import pytest

from tests.model.search import Schedule, list_schedules, search_schedule
from tests.model.staging import MUTATIONS, StagingModel

SCHEDULES = [*list_schedules(StagingModel, 2), Schedule("", ["restart", "write", "restart"])]


@pytest.mark.parametrize("schedule", SCHEDULES, ids=lambda schedule: "-".join(schedule.events))
def test_no_interleaving_violates_a_promise(schedule):
    result = search_schedule(StagingModel(), schedule)
    assert result.counterexample == []
    assert result.state_count > 500


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_mutation_is_caught(mutation):
    model = StagingModel(mutation)
    assert any(search_schedule(model, schedule).counterexample for schedule in SCHEDULES)
