"""Compares the write pause of the two cutovers, with and without an orchestrator failure.

Run `python -m experiments.conventional_cutover`. The results are in journal/design/write-pause.md.
"""

import os
import shutil
import time
from pathlib import Path

from benchmarks.common import format_range, verify_recording
from benchmarks.write_pause import measure_cutover_writes
from tenantshift.verification.cluster import LocalCluster, SeededTenant, create_cluster_directory
from tenantshift.verification.guards import measure_move_impacts
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

TENANT = SeededTenant("moving", "db-0", 100, 500_000)
WORKLOAD = Workload(tenants=[], probed_tenants=[TENANT.name], requests_per_second=0)
FLEET = {
    "rebalancer": {"enabled": False},
    "servers": [{"name": f"db-{index}", "replica_count": 1} for index in range(2)],
}
# The orchestrator that runs the move fails just before it records the switch.
FAILPOINT = "orchestrator.before_handoff"
MOVE_COUNTS_BY_FAULT = {None: 10, "kill": 4}


def measure_pauses_ms(cluster, fault, move_count):
    directory = cluster.directory / f"history-{fault}"
    with Recording(cluster.get_endpoints(), WORKLOAD, directory) as recording:
        for index in range(1, move_count + 1):
            if fault:
                (cluster.directory / FAILPOINT).write_text(fault)
            cluster.run_json("move", TENANT.name, "--to", f"db-{index % 2}")
            assert not (cluster.directory / FAILPOINT).exists(), "the failpoint was not reached"
            cluster.start()
        time.sleep(0.5)
    verify_recording(recording)
    if fault:  # The guard's measure follows a refused write through its retries.
        return [1000 * item.write_pause_seconds for item in measure_move_impacts(recording.history)]
    return [1000 * seconds for seconds in measure_cutover_writes(recording.history)]


def main():
    for design in ("source decides", "conventional"):
        directory = create_cluster_directory("cutover")
        cluster = LocalCluster(directory, FLEET | {"failpoint_directory": str(directory)})
        if design == "conventional":
            cluster.environment["PYTHONPATH"] = os.fspath(Path(__file__).parent)
        with cluster:
            cluster.seed_tenants([TENANT])
            for fault, move_count in MOVE_COUNTS_BY_FAULT.items():
                pauses = format_range(measure_pauses_ms(cluster, fault, move_count), 1)
                print(f"{design}, fault={fault}: {pauses} ms", flush=True)
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
