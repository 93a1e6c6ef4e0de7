"""Fixed seeds of the rollback schedule, which fails without any one of the rules for old disks."""

import pytest

from tenantshift.catalog import moves
from tenantshift.orchestrator.recovery import verdict
from tenantshift.orchestrator.workflows import retired_copy
from tests.simulation.checker import ViolationError
from tests.simulation.rollbacks import create_rollback_fleet, run_rollback_schedule

SEEDS = range(20)


def run_seed(seed):
    fleet = create_rollback_fleet(seed)
    fleet.run_scenario(run_rollback_schedule)
    assert fleet.checker.acknowledged_write_count > 0


@pytest.mark.parametrize("seed", SEEDS)
def test_rollback_loses_only_what_the_disk_alone_had(seed):
    run_seed(seed)


def delete_without_confirmation(patch):
    async def confirm_always(*_):
        return True

    patch(retired_copy, "confirm_successor", confirm_always)


def serve_without_verdict(patch):
    async def list_nothing(*_):
        return [], []

    patch(verdict, "_list_superseded_copies", list_nothing)


def fence_without_quarantine(patch):
    for module in (moves, verdict):
        patch(module, "report_rollback", lambda txn, name, _: moves.request_repair(txn, name))


@pytest.mark.extended
@pytest.mark.parametrize(
    ("mutate", "expected_message"),
    [
        (delete_without_confirmation, "without a confirmed successor"),
        (serve_without_verdict, "stale read|two writers"),
        (fence_without_quarantine, "never quarantined"),
    ],
)
def test_mutation_is_caught(mutate, expected_message, monkeypatch):
    mutate(monkeypatch.setattr)
    with pytest.raises(ViolationError, match=expected_message):
        for seed in range(300):
            run_seed(seed)
