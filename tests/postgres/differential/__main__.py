"""Runs the differential test on many seeds: python -m tests.postgres.differential --help."""

import argparse
import dataclasses
import json
import re
import shutil
import sys
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tenantshift.verification.cluster import (
    DEFAULT_EXECUTABLE,
    LocalCluster,
    create_cluster_directory,
)
from tests.postgres.differential.comparison import DifferentialFleet, ScenarioResult, build_fleet


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--versions", type=int, nargs=2, default=(15, 15), metavar="MAJOR")
    parser.add_argument("--concurrency", type=int, default=2, help="seeds at a time on one fleet")
    parser.add_argument("--executable", type=Path, default=DEFAULT_EXECUTABLE, help="under test")
    parser.add_argument("--output", type=Path, help="append one JSON line per seed to this file")
    return parser.parse_args()


def check_seed(fleet, seed, output_path):
    try:
        result = fleet.check_seed(seed)
    except Exception:
        result = ScenarioResult(seed, "", [], False, differences=[traceback.format_exc()])
    lines = result.differences[:5] + ([] if result.may_be_refused else result.refusals[:1])
    for line in lines:
        print(f"seed={seed} strategy={result.strategy} is_moved={result.is_moved}: {line}")
    if output_path:
        with output_path.open("a") as file:
            file.write(json.dumps(dataclasses.asdict(result)) + "\n")
    return result


def main():
    arguments = parse_arguments()
    directory = create_cluster_directory("differential")
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with (
        LocalCluster(directory, build_fleet(*arguments.versions), arguments.executable) as cluster,
        ThreadPoolExecutor(arguments.concurrency) as executor,
    ):
        fleet = DifferentialFleet(cluster, arguments.versions[0])
        results = list(executor.map(lambda seed: check_seed(fleet, seed, arguments.output), seeds))
    refusals = (re.sub(r"\d+", "N", text)[:160] for item in results for text in item.refusals)
    for cause, count in Counter(refusals).most_common():
        print(f"{count} refusals: {cause}")
    oids = Counter(result.first_table_oid for result in results if result.is_moved)
    print(f"{sum(count for count in oids.values() if count > 1)} shared a template")
    failed_seeds = [result.seed for result in results if result.differences]
    print(f"{sum(result.is_moved for result in results)} of {len(results)} moved; {failed_seeds=}")
    if failed_seeds:
        sys.exit(f"the logs are in {directory}")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
