"""Times planning rounds for 1,000 servers and 1.5 million tenants.

Usage: python -m benchmarks.planner.planning_round

The longest slice is how long the round keeps an orchestrator's event loop from other work.
"""

import gc
import time

from tenantshift.concurrency.batching import split_batches
from tenantshift.orchestrator.operations.snapshot import PLANNING_STEPS_PER_YIELD
from tenantshift.planner.balance import REBALANCE_POLICY, plan_balance
from tenantshift.planner.drain import plan_drain
from tenantshift.planner.fleet import Constraints, FleetArrays
from tenantshift.planner.steps import run_planning
from tenantshift.planner.synthetic import generate_region


def time_steps(planning, step_durations):
    response = None
    while True:
        started_at = time.monotonic()
        try:
            request = planning.send(response)
        except StopIteration as stop:
            return stop.value
        finally:
            step_durations.append(time.monotonic() - started_at)
        response = yield request


def main():
    for seed in (1000, 1001, 1002):
        servers, inventories = generate_region(seed, 1_000, 1_500_000)
        gc.freeze()
        rounds = {
            "rebalance": plan_balance(FleetArrays(servers), REBALANCE_POLICY, Constraints()),
            "drain": plan_drain(FleetArrays(servers), "db-0", Constraints(), {}),
        }
        for name, planning in rounds.items():
            durations = []
            plan = run_planning(time_steps(planning, durations), inventories)
            slices = split_batches(durations, PLANNING_STEPS_PER_YIELD)
            print(
                f"seed {seed} {name}: {len(plan.moves)} moves in {sum(durations):.2f} s, "
                f"longest slice {max(map(sum, slices)) * 1000:.0f} ms"
            )


if __name__ == "__main__":
    main()
