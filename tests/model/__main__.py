"""Searches the replication model: `python -m tests.model --event-count 5`."""

import argparse
import multiprocessing
from functools import partial
from random import Random

from tests.model.search import list_schedules, search_schedule
from tests.model.table_files import FileModel
from tests.model.transitions import Model


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--event-count", type=int, default=4, help="length of each schedule")
    parser.add_argument("--sample-size", type=int, help="search only this many random schedules")
    parser.add_argument("--seed", type=int, default=0, help="of the sample")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--table-files", action="store_true", help="search that model instead")
    parser.add_argument("--require", nargs="+", default=[], help="events that a schedule must have")
    arguments = parser.parse_args()
    model = FileModel() if arguments.table_files else Model()
    schedules, state_count = list_schedules(model, arguments.event_count), 0
    schedules = [item for item in schedules if set(item.events).issuperset(arguments.require)]
    if arguments.sample_size:
        Random(arguments.seed).shuffle(schedules)
        del schedules[arguments.sample_size :]
    check_schedule = partial(search_schedule, model)
    with multiprocessing.Pool(arguments.workers) as pool:
        for schedule, result in zip(
            schedules, pool.imap(check_schedule, schedules, 16), strict=True
        ):
            if result.counterexample:
                raise SystemExit("\n".join([str(schedule), *result.counterexample]))
            state_count += result.state_count
    print(f"no violation in {len(schedules):,} schedules with {state_count:,} states")


if __name__ == "__main__":
    main()
