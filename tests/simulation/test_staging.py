"""Fixed seeds of the schedules with staged moves, and mutations that they must catch."""

import pytest

from tenantshift.catalog import admission
from tenantshift.handoff import records
from tests.simulation.__main__ import SCHEDULES
from tests.simulation.checker import ViolationError

SEED_COUNTS = {"staged-faults": 12, "staged-rollbacks": 6, "staged-losses": 6}


def run_schedule(name, seed):
    create_fleet, run = SCHEDULES[name]
    fleet = create_fleet(seed)
    fleet.run_scenario(run)
    return fleet


@pytest.mark.parametrize("name", SEED_COUNTS)
def test_schedules_with_staged_moves_are_safe_and_converge(name):
    fleets = (run_schedule(name, seed) for seed in range(SEED_COUNTS[name]))
    assert sum(len(fleet.checker.staged_runs) for fleet in fleets) > SEED_COUNTS[name]


def keep_prepare_when_staged(patch):
    def mark_staged(record, state):
        state.put_copy(records.replace(state.copies[record.copy], is_staged=True))

    patch(records.ImportStaged, "apply", mark_staged)


def resume_without_inbound_slot(patch):
    """The catalog and the server each enforce the limit, so both must ignore it."""
    check = records.ImportResumed.check

    def check_without_limit(record, state):
        try:
            check(record, state)
        except records.MoveLimitError:
            return

    patch(records.ImportResumed, "check", check_without_limit)
    patch(admission, "_check_inbound_slot", lambda *_: None)


@pytest.mark.parametrize(
    ("mutate", "message"),
    [(keep_prepare_when_staged, "is prepared"), (resume_without_inbound_slot, "inbound limit")],
)
def test_mutation_is_caught(mutate, message, monkeypatch):
    mutate(monkeypatch.setattr)
    with pytest.raises(ViolationError, match=message):
        for seed in range(200):
            run_schedule("staged-faults", seed)
