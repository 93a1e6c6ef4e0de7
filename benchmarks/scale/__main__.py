"""Measures one region's control plane at up to 1.5 million tenants. See benchmarks/README.md.

Prints one JSON object for each measurement.
"""

import argparse
import itertools
import json
import os
from collections.abc import Callable

from benchmarks.scale import measurements
from benchmarks.scale.subscribers import SubscriberHost
from benchmarks.scale.testbed import (
    FULL_SERVER_COUNT,
    TENANTS_PER_SERVER,
    WORKER_PROCESS_COUNT,
    Testbed,
    assign_tenants,
    start_testbed,
)
from benchmarks.scale.workers import start_workers

MAX_DRAINED_SERVER_COUNT = 10
OPTIONAL_MEASURES = ("convergence", "moves", "commands", "cold_caches", "takeover")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is 1,000 servers and routers")
    parser.add_argument("--tenant-count", type=int, help="default: 1,500 for each server")
    parser.add_argument("--replica-count", type=int, default=3)
    parser.add_argument("--orchestrator-count", type=int, default=2)
    parser.add_argument("--soak-moves", type=int, default=0, help="then drain for this many moves")
    parser.add_argument(
        "--partition", action="store_true", help="also isolate the control plane; needs root"
    )
    parser.add_argument(
        "--skip", nargs="+", default=[], choices=OPTIONAL_MEASURES, metavar="MEASURE"
    )
    return parser.parse_args()


def print_figures(name: str, figures: measurements.Figures) -> None:
    figures = {"measure": name, **figures, "load_average": os.getloadavg()[0]}
    rounded = {key: round(v, 2) if isinstance(v, float) else v for key, v in figures.items()}
    print(json.dumps(rounded), flush=True)


def get_group_size(server_count: int) -> int:
    """Return how many servers are drained at once."""
    return min(MAX_DRAINED_SERVER_COUNT, server_count // 3)


def run_measurements(testbed: Testbed, arguments: argparse.Namespace) -> None:
    servers = list(testbed.tenants_by_server)
    group_size = get_group_size(len(servers))
    groups = itertools.cycle(
        [servers[i : i + group_size] for i in range(1, len(servers), group_size)]
    )

    def run_measure(
        name: str, measure: Callable[..., measurements.Figures], *inputs: object
    ) -> None:
        if name not in arguments.skip:
            print_figures(name, measure(testbed, *inputs))

    print_figures("members", {"start_seconds": testbed.start_seconds})
    run_measure("creation", measurements.measure_creation)
    run_measure("heartbeats", measurements.measure_heartbeats, arguments.replica_count)
    names = [f"router-{index}" for index in range(len(servers))]
    with start_workers(SubscriberHost, testbed.region, names, WORKER_PROCESS_COUNT) as subscribers:
        run_measure("convergence", measurements.measure_convergence, subscribers)
        run_measure("moves", measurements.measure_move_rate, next(groups))
        run_measure("commands", measurements.measure_commands)
        run_measure("cold_caches", measurements.measure_cold_caches, subscribers)
        run_measure("resources", measurements.measure_resources)
        if arguments.orchestrator_count > 1:
            run_measure("takeover", measurements.measure_takeover, next(groups))
        if arguments.partition:
            run_measure("partition", measurements.measure_partition, subscribers, next(groups))
        move_count = 0
        while move_count < arguments.soak_moves:
            figures = measurements.measure_move_rate(testbed, next(groups))
            figures["moves"] = move_count = move_count + figures["moves"]
            print_figures("soak", figures | measurements.measure_resources(testbed))
    print_figures("audit", {"seconds": measurements.time_call(testbed.check_consistency)})


def main() -> None:
    arguments = parse_arguments()
    server_count = round(FULL_SERVER_COUNT * arguments.scale)
    tenant_count = arguments.tenant_count or TENANTS_PER_SERVER * server_count
    tenants = assign_tenants(server_count, tenant_count, 2 * get_group_size(server_count))
    print_figures("start", vars(arguments))
    with start_testbed(
        tenants,
        arguments.replica_count,
        arguments.orchestrator_count,
        allows_partition=arguments.partition,
    ) as testbed:
        run_measurements(testbed, arguments)


if __name__ == "__main__":
    main()
