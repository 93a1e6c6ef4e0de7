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

_COPY_EVENT = re.compile(r'"event": "(schema_change_followed|import_patch\w+|import_started_over)"')


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--versions", type=int, nargs=2, default=(15, 15), metavar="MAJOR")
    parser.add_argument("--concurrency", type=int, default=2, help="seeds at a time on one fleet")
    parser.add_argument("--staged", action="store_true", help="move those together, in a drain")
    parser.add_argument("--executable", type=Path, default=DEFAULT_EXECUTABLE, help="under test")
    parser.add_argument("--output", type=Path, help="append one JSON line per seed to this file")
    return parser.parse_args()


def check_seeds(fleet, seeds, arguments):
    try:
        results = (
            fleet.check_staged_seeds(seeds) if arguments.staged else [fleet.check_seed(*seeds)]
        )
    except Exception:
        results = [ScenarioResult(seeds[0], "", [], False, differences=[traceback.format_exc()])]
    return [report_result(result, arguments.output) for result in results]


def report_result(result, output_path):
    lines = result.differences[:5] + ([] if result.may_be_refused else result.refusals[:1])
    for line in lines:
        print(
            f"seed={result.seed} {result.strategy} is_moved={result.is_moved}: {line}", flush=True
        )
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
        ThreadPoolExecutor(1 if arguments.staged else arguments.concurrency) as executor,
    ):
        fleet = DifferentialFleet(cluster, arguments.versions[0])
        size = arguments.concurrency if arguments.staged else 1
        groups = [seeds[start : start + size] for start in range(0, len(seeds), size)]
        outcomes = executor.map(lambda group: check_seeds(fleet, group, arguments), groups)
        results = [result for outcome in outcomes for result in outcome]
    for name in ("write_count", "migration_count", "interruption_count"):
        print(f"{name}={sum(getattr(result, name) for result in results)}")
    logs = "".join(path.read_text(errors="replace") for path in directory.rglob("*-[01].log"))
    print(dict(Counter(_COPY_EVENT.findall(logs))))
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
