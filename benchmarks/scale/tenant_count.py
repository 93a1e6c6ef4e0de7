"""Measures whether a move, a heartbeat or `status` costs more in a catalog with more tenants.

The additional tenants are on cordoned servers, so that every run makes the same moves. On active
servers they would change the choice of targets, and with it the number of moves in a commit.
"""

import argparse
import itertools
import time

from benchmarks.scale import measurements
from benchmarks.scale.__main__ import MAX_DRAINED_SERVER_COUNT, print_figures
from benchmarks.scale.testbed import TENANTS_PER_SERVER, Testbed, start_testbed
from benchmarks.whole_fleet.topology import split_evenly
from tenantshift.concurrency.batching import split_batches

ACTIVE_SERVERS = [f"db-{index}" for index in range(100)]
CORDONED_SERVERS = [f"cordoned-{index}" for index in range(100)]
MIN_TENANT_COUNT = TENANTS_PER_SERVER * len(ACTIVE_SERVERS)


def measure_moves(testbed: Testbed, duration_seconds: float) -> measurements.Figures:
    """Average the figures of successive drains, weighted by their moves."""
    groups = itertools.cycle(split_batches(ACTIVE_SERVERS, MAX_DRAINED_SERVER_COUNT))
    deadline, drains = time.monotonic() + duration_seconds, []
    while not drains or time.monotonic() < deadline:
        drains.append(measurements.measure_move_rate(testbed, next(groups)))
        print_figures("drain", drains[-1])
    move_count = sum(drain["moves"] for drain in drains)
    return {"moves": move_count} | {
        name: sum(drain[name] * drain["moves"] for drain in drains) / move_count
        for name in drains[0]
        if name.endswith("_per_move")
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenant-count", type=int, default=MIN_TENANT_COUNT)
    parser.add_argument(
        "--duration-seconds", type=float, default=600, help="etcd compacts every 300 s"
    )
    arguments = parser.parse_args()
    if arguments.tenant_count < MIN_TENANT_COUNT:
        parser.error(f"--tenant-count must be at least {MIN_TENANT_COUNT}")
    counts = [TENANTS_PER_SERVER] * len(ACTIVE_SERVERS)
    counts += split_evenly(arguments.tenant_count - MIN_TENANT_COUNT, len(CORDONED_SERVERS))
    tenants = {  # These names interleave the servers' tenants in the catalog's key order.
        server: [f"tenant-{index}-{server}" for index in range(count)]
        for server, count in zip(ACTIVE_SERVERS + CORDONED_SERVERS, counts, strict=True)
    }
    with start_testbed(tenants, replica_count=1, orchestrator_count=2) as testbed:
        print_figures("creation", measurements.measure_creation(testbed))
        testbed.cluster.run_json("cordon", *CORDONED_SERVERS)
        print_figures("moves", measure_moves(testbed, arguments.duration_seconds))
        print_figures("heartbeats", measurements.measure_heartbeats(testbed, replica_count=1))
        print_figures("commands", measurements.measure_commands(testbed))
        testbed.check_consistency()


if __name__ == "__main__":
    main()
