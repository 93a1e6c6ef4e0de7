"""Fixed seeds of the random schedule. `python -m tests.simulation` runs many more."""

import os
import subprocess
import sys

import pytest

from tests.simulation.fleet import Fleet
from tests.simulation.scenario import run_random_schedule


@pytest.mark.parametrize("seed", range(200))
def test_schedule_is_safe_and_converges(seed):
    fleet = Fleet(seed)
    fleet.run_scenario(run_random_schedule)
    assert fleet.checker.acknowledged_write_count > 0


@pytest.mark.parametrize("seed", range(20))
def test_schedule_of_always_autonomous_servers_is_safe_and_converges(seed):
    Fleet(seed, replica_count=3, always_autonomous=True).run_scenario(run_random_schedule)


def test_seed_reproduces_every_message(pytestconfig):
    def trace_schedule(hash_seed):
        argv = [sys.executable, "-m", "tests.simulation", "--seed=6", "--trace=messages"]
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        return subprocess.check_output(argv, env=environment, cwd=pytestconfig.rootpath)

    trace = trace_schedule("1")
    assert b"RowRequest" in trace
    assert hash(trace) == hash(trace_schedule("2"))
