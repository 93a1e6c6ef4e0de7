"""Fixed seeds of the rollback schedule, which fails without any one of the rules for old disks."""

from functools import partial

import pytest

from tenantshift.catalog import moves
from tenantshift.orchestrator.recovery import verdict
from tenantshift.orchestrator.workflows import retired_copy
from tenantshift.protocol.data import RowOperation
from tests.simulation.checker import ViolationError
from tests.simulation.rollbacks import (
    create_rollback_fleet,
    run_forgotten_handoff_schedule,
    run_rollback_schedule,
)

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
        (fence_without_quarantine, "never quarantined"),
    ],
)
def test_mutation_is_caught(mutate, expected_message, monkeypatch):
    mutate(monkeypatch.setattr)
    with pytest.raises(ViolationError, match=expected_message):
        for seed in range(300):
            run_seed(seed)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    ("operation", "expected_message"),
    [(RowOperation.GET, "stale read"), (RowOperation.PUT, "two writers")],
)
def test_only_the_verdict_fences_a_forgotten_handoff(
    seed, operation, expected_message, monkeypatch
):
    schedule = partial(run_forgotten_handoff_schedule, operation=operation)
    create_rollback_fleet(seed).run_scenario(schedule)

    serve_without_verdict(monkeypatch.setattr)
    with pytest.raises(ViolationError, match=expected_message):
        create_rollback_fleet(seed).run_scenario(schedule)
