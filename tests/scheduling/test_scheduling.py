import multiprocessing
import time

from tests.scheduling.costs import UNKNOWN_COST, Cost, CostTable, write_costs
from tests.scheduling.groups import build_groups
from tests.scheduling.semaphore import FileSemaphore


def build_table(directory, seconds_by_test):
    path = directory / "costs.tsv"
    write_costs({name: Cost(seconds, 1) for name, seconds in seconds_by_test.items()}, path)
    return CostTable(path)


def test_unlisted_test_has_the_cost_of_its_file(tmp_path):
    table = build_table(tmp_path, {"a::x": 0.5, "a::y": 1.5, "a::z": 9, "b::x": 10, "b::y": 30})
    seconds = [table.get_cost(name).seconds for name in ("a::x", "a::z", "a::new", "b::new")]
    assert seconds == [1, 9, 1, 20]
    assert table.get_cost("c::new") == UNKNOWN_COST


def test_groups_keep_every_test_and_start_with_the_longest(tmp_path):
    seconds_by_test = {"a::1": 50, "a::2": 50, "a::3": 50, "b::1": 5, "c::1": 300, "c::2": 3}
    groups = build_groups(seconds_by_test, build_table(tmp_path, seconds_by_test))
    assert groups == [["c::1"], ["a::1", "a::2"], ["a::3"], ["b::1"], ["c::2"]]


def test_postgres_tests_precede_longer_ones(tmp_path):
    seconds_by_test = {"tests/faults/a::1": 100, "tests/postgres/b::1": 5}
    groups = build_groups(seconds_by_test, build_table(tmp_path, seconds_by_test))
    assert groups == [["tests/postgres/b::1"], ["tests/faults/a::1"]]


def measure_hold(path, count):
    with FileSemaphore(path, 5).hold_units(count):
        start_time = time.monotonic()
        time.sleep(0.05)
        return start_time, time.monotonic(), min(count, 5)


def test_processes_never_hold_more_units_than_the_semaphore_has(tmp_path):
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        holds = pool.starmap(measure_hold, [(tmp_path / "units", n) for n in (3, 2, 9, 4, 1) * 4])
    held_counts = [
        sum(count for start, end, count in holds if start <= instant < end)
        for instant, _, _ in holds
    ]
    assert max(held_counts) == 5
