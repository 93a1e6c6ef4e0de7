"""Runs many random schedules, or traces one: `python -m tests.simulation --help`."""

import argparse
import collections
import multiprocessing
import sys
from functools import partial

from tests.simulation import losses
from tests.simulation.fleet import Fleet
from tests.simulation.rollbacks import create_rollback_fleet, run_rollback_schedule
from tests.simulation.scenario import run_random_schedule
from tests.simulation.staging import add_staging

SCHEDULES = {
    "faults": (Fleet, run_random_schedule),
    "autonomous": (partial(Fleet, replica_count=3, always_autonomous=True), run_random_schedule),
    "rollbacks": (create_rollback_fleet, run_rollback_schedule),
    "losses": (losses.create_loss_fleet, losses.run_loss_schedule),
    "double-rollbacks": (
        partial(losses.create_loss_fleet, replica_count=1),
        losses.run_double_rollback_schedule,
    ),
}
SCHEDULES |= {
    f"staged-{name}": (create_fleet, add_staging(run_schedule))
    for name, (create_fleet, run_schedule) in SCHEDULES.items()
}


def run_seed(schedule, seed):
    create_fleet, run_schedule = SCHEDULES[schedule]
    fleet, totals = create_fleet(seed), collections.Counter(schedules=1)
    started_at = fleet.loop.time()
    try:
        fleet.run_scenario(run_schedule)
    except Exception as error:
        print(f"seed={seed} {error!r}"[:400], flush=True)
        totals["failures"] = 1
    totals["acknowledged_writes"] = fleet.checker.acknowledged_write_count
    totals["handoffs"] = fleet.checker.handoff_count
    totals["staged_runs"] = len(fleet.checker.staged_runs)
    totals["virtual_seconds"] = round(fleet.loop.time() - started_at)
    return totals


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--schedule", choices=SCHEDULES, default="faults")
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--workers", type=int, help="default: one per core")
    parser.add_argument("--trace", choices=["logs", "messages"], help="print one seed's events")
    arguments = parser.parse_args()
    if arguments.trace:
        create_fleet, run_schedule = SCHEDULES[arguments.schedule]
        fleet = create_fleet(arguments.seed)
        fleet.network.prints_messages = arguments.trace == "messages"
        fleet.run_scenario(run_schedule, prints_trace=True)
        return 0
    seeds = range(arguments.seed, arguments.seed + arguments.count)
    totals = collections.Counter(failures=0)
    with multiprocessing.Pool(arguments.workers, maxtasksperchild=200) as pool:
        for result in pool.imap_unordered(partial(run_seed, arguments.schedule), seeds):
            totals.update(result)
    print(" ".join(f"{name}={count}" for name, count in totals.items()))
    return 1 if totals["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
