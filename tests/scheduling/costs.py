"""The recorded duration and CPU time of each test. `make record-test-costs` updates them."""

import csv
from collections import defaultdict
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

COST_FILE = Path(__file__).with_name("costs.tsv")
MIN_LISTED_SECONDS = 2.0
"""The tests of one file that are shorter than this share one row, which has their mean."""


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float


UNKNOWN_COST = Cost(seconds=30, cpu_seconds=45)
"""The assumed cost of a test whose file has never been recorded."""


def get_file_name(test_id):
    return test_id.partition("::")[0]


def compute_mean(costs):
    return Cost(*map(fmean, zip(*costs, strict=True)))


class CostTable:
    def __init__(self, path=COST_FILE):
        with path.open(newline="") as file:
            rows = csv.reader(file, delimiter="\t")
            self._costs = {name: Cost(float(seconds), float(cpu)) for seconds, cpu, name in rows}
        costs_by_file = defaultdict(list)
        for name, cost in self._costs.items():
            costs_by_file[get_file_name(name)].append(cost)
        for file_name, costs in costs_by_file.items():
            self._costs.setdefault(file_name, compute_mean(costs))

    def get_cost(self, test_id):
        return self._costs.get(test_id) or self._costs.get(get_file_name(test_id), UNKNOWN_COST)


def write_costs(costs_by_test, path=COST_FILE):
    costs_by_name = defaultdict(list)
    for test_id, cost in costs_by_test.items():
        name = test_id if cost.seconds >= MIN_LISTED_SECONDS else get_file_name(test_id)
        costs_by_name[name].append(cost)
    with path.open("w", newline="") as file:
        writer = csv.writer(file, delimiter="\t", lineterminator="\n")
        for name, costs in sorted(costs_by_name.items()):
            writer.writerow([*(f"{value:.2f}" for value in compute_mean(costs)), name])
