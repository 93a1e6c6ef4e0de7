"""The schedules of `losses` pass, and fail without the rule that each one checks."""

import asyncio

import pytest

from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.orchestrator.recovery import lost_server
from tests.simulation.__main__ import SCHEDULES
from tests.simulation.checker import ViolationError

MUTATIONS = {
    "losses": (lost_server, "fence_server", lambda *_: asyncio.sleep(0)),
    "double-rollbacks": (FleetView, "describe_unconfirmed_servers", lambda *_, **__: None),
}
FIRST_SEEDS = {"losses": [], "double-rollbacks": [406, 2314, 2406]}
"""Seeds that have caught a mutation that only about one schedule in 300 reaches."""


def run_schedule(name, seed):
    create_fleet, run_scenario = SCHEDULES[name]
    create_fleet(seed).run_scenario(run_scenario)


@pytest.mark.parametrize("seed", [0, 1, 2, *FIRST_SEEDS["double-rollbacks"]])
@pytest.mark.parametrize("name", MUTATIONS)
def test_superseded_copy_takes_no_write(name, seed):
    run_schedule(name, seed)


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_is_caught(name, monkeypatch):
    monkeypatch.setattr(*MUTATIONS[name])
    with pytest.raises(ViolationError, match="superseded writer"):
        for seed in (*FIRST_SEEDS[name], *range(100)):
            run_schedule(name, seed)
