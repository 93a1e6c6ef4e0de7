"""Measures a server with thousands of tenants of 5,000 mostly empty files, under checked traffic.

`rebuild` restarts and then rebuilds it. `catch-up` gives its primary an empty disk during a
campaign on two other servers. Each member has its own ext4 file system, so this needs root.
"""

import argparse
import contextlib
import itertools
import os
import random
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.common import format_range
from benchmarks.rebuild.machine import BYTES_PER_INODE, MachineMonitor, mount_new_file_system
from benchmarks.rebuild.tenants import ZIPF_EXPONENT
from benchmarks.region_conversion.campaign import OperationRunner
from benchmarks.server_resources import RESTART_COUNT, can_read_row
from tenantshift.verification.cluster import (
    DEFAULT_EXECUTABLE,
    LocalCluster,
    SeededTenant,
    create_cluster_directory,
)
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.polling import wait_until
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

LARGE_SERVER = "db-0"
OTHER_SERVERS = ["db-1", "db-2"]
OTHER_TENANT_COUNT = 10
FILES_ADDED_PER_TENANT = 12
IDLE_SECONDS = 30
CAMPAIGN_LEAD_SECONDS = 10
CHECKED_TENANT_COUNT = 16
TIMEOUT_SECONDS = 7200
CATCH_UP_CORE_COUNT = 2


class LargeServerFleet:
    def __init__(self, arguments: argparse.Namespace, replica_count: int) -> None:
        self._arguments = arguments
        counts = {LARGE_SERVER: arguments.tenant_count}
        counts |= dict.fromkeys(OTHER_SERVERS, OTHER_TENANT_COUNT)
        self.tenants = [  # Hottest first, so every server has traffic.
            SeededTenant(f"{server}-{index}", server, arguments.file_count, arguments.size_bytes)
            for index, server in itertools.product(range(max(counts.values())), counts)
            if index < counts[server]
        ]
        self.file_budget = len(self.tenants) * (arguments.file_count + FILES_ADDED_PER_TENANT)
        servers = [{"name": LARGE_SERVER, "replica_count": replica_count}]
        fleet = {
            "rebalancer": {"enabled": False},
            "server_defaults": {"file_budget": self.file_budget, "replica_count": 1},
            "servers": servers + [{"name": name} for name in OTHER_SERVERS],
        }
        directory = create_cluster_directory("large-server")
        self.cluster = LocalCluster(directory, fleet, arguments.executable)
        members = [f"{LARGE_SERVER}-{index}" for index in range(replica_count)]
        members += [f"{name}-0" for name in OTHER_SERVERS]
        self._mounts = {member: contextlib.ExitStack() for member in members}

    def get_volume(self, member: str) -> Path:
        return self.cluster.state_directory / "data" / member

    def replace_volume(self, member: str) -> None:
        self._mounts[member].close()
        image_bytes = max(2 * self.file_budget * BYTES_PER_INODE, 1 << 30)
        volume = self.get_volume(member)
        self._mounts[member].enter_context(mount_new_file_system(volume, image_bytes))
        (volume / "lost+found").rmdir()

    def count_inodes(self, member: str) -> int:
        usage = os.statvfs(self.get_volume(member))
        return usage.f_files - usage.f_ffree

    @contextlib.contextmanager
    def run_seeded(self) -> Iterator[None]:
        """Ends with `audit`, and a check of some tenants' seeded rows."""
        with contextlib.ExitStack() as stack:
            for member, mount in self._mounts.items():
                stack.enter_context(mount)
                self.replace_volume(member)
            stack.enter_context(self.cluster)
            started_at = time.monotonic()
            self.cluster.seed_tenants(self.tenants)
            os.sync()
            print(f"seeded in {time.monotonic() - started_at:.0f} s", flush=True)
            yield
            checked = random.sample(self.tenants, CHECKED_TENANT_COUNT)
            if violations := check_seeded_rows(self.cluster.get_endpoints(), checked):
                raise AssertionError(violations[:10])
            started_at = time.monotonic()
            self.cluster.run_json("audit")
            print(f"audit passed in {time.monotonic() - started_at:.0f} s", flush=True)
        shutil.rmtree(self.cluster.directory)

    @contextlib.contextmanager
    def record_traffic(self, name: str) -> Iterator[None]:
        """Runs the block after `IDLE_SECONDS` of traffic, and prints the checked report."""
        workload = Workload(
            tenants=[tenant.name for tenant in self.tenants],
            requests_per_second=self._arguments.requests_per_second,
            zipf_exponent=ZIPF_EXPONENT,
            max_probed_moves=1,
            sample_interval_seconds=1,
            move_poll_interval_seconds=0.25,
        )
        endpoints = self.cluster.get_endpoints()
        endpoints.local_members.clear()  # Counting millions of files would outlast the traffic.
        with Recording(endpoints, workload, self.cluster.directory / name) as recording:
            time.sleep(IDLE_SECONDS)
            yield
        report = recording.verify()
        print(report.format_summary(), flush=True)
        if report.violations:
            raise AssertionError("the history check failed, so the run has no result")


def measure_restarts(fleet: LargeServerFleet) -> None:
    """The page cache is dropped before each restart, as by a reboot."""
    member, durations = fleet.cluster.get_primary(LARGE_SERVER), []
    for _ in range(RESTART_COUNT):
        member.kill()
        Path("/proc/sys/vm/drop_caches").write_text("3")
        started_at = time.monotonic()
        member.start()
        wait_until(lambda: can_read_row(fleet.cluster, member, fleet.tenants[0].name), "it serves")
        durations.append(time.monotonic() - started_at)
    print(f"restart: {format_range(durations, 2)} s", flush=True)


def measure_rebuild(arguments: argparse.Namespace) -> None:
    fleet = LargeServerFleet(arguments, replica_count=1)
    with fleet.run_seeded():
        with fleet.record_traffic("before-restarts"):
            pass
        measure_restarts(fleet)
        runner = OperationRunner(fleet.cluster.create_admin_client(), {})
        monitor = MachineMonitor([], [0], fleet.get_volume(f"{LARGE_SERVER}-0"), None)
        with fleet.record_traffic("history"), monitor.keep_sampling([]):
            started_at = time.monotonic()
            runner.run_operation({"kind": "rebuild", "servers": [LARGE_SERVER]}, TIMEOUT_SECONDS)
            seconds = time.monotonic() - started_at
    peak_count = max(sample.inode_count for sample in monitor.build_report().samples)
    print(f"most inodes of {LARGE_SERVER}: {peak_count:,}, budget {fleet.file_budget:,}")
    print(f"rebuild: {seconds:.1f} s, {seconds / arguments.tenant_count:.3f} s per tenant")
    print(f"tenants converted per second: {arguments.tenant_count / seconds:.2f}")


def measure_catch_up(arguments: argparse.Namespace) -> None:
    """The emptied member has its own cores, on which the roofline is measured first."""
    fleet = LargeServerFleet(arguments, replica_count=3)
    cluster, cores = fleet.cluster, sorted(os.sched_getaffinity(0))
    own_cores, other_cores = cores[:CATCH_UP_CORE_COUNT], cores[CATCH_UP_CORE_COUNT:]
    monitor = MachineMonitor([], own_cores, cluster.directory / "roofline", None)
    monitor.measure_roofline(1, file_bytes=0)
    roofline = monitor.build_report().roofline.files_per_second

    def is_in_sync() -> bool:
        server = cluster.get_servers()[LARGE_SERVER]
        return all(m["healthy"] and m["name"] in server["in_sync"] for m in server["members"])

    os.sched_setaffinity(0, other_cores)
    with fleet.run_seeded():
        member = cluster.get_primary(LARGE_SERVER)
        with fleet.record_traffic("history"):
            operation = cluster.run_json("rebuild", *OTHER_SERVERS, "--detach")
            time.sleep(CAMPAIGN_LEAD_SECONDS)
            member.kill()
            fleet.replace_volume(member.name)
            os.sched_setaffinity(0, own_cores)
            started_at = time.monotonic()
            member.start()
            os.sched_setaffinity(0, other_cores)
            wait_until(lambda: not is_in_sync(), "the member has left in_sync")
            while not is_in_sync():
                time.sleep(0.5)
            seconds, file_count = time.monotonic() - started_at, fleet.count_inodes(member.name)
            operation = cluster.run_json("show", operation["id"])
            print(f"campaign: {operation['state']}, {operation['succeeded_move_count']} moves")
            if operation["finished_at"] is None:
                cluster.run_json("cancel", operation["id"])
    rate = file_count / seconds
    print(f"caught up with {file_count:,} files in {seconds:.1f} s: {rate:,.0f} files/s")
    print(f"roofline: {roofline:,.0f} files/s, of which that is {rate / roofline:.0%}")


def main() -> None:
    measurements = {"rebuild": measure_rebuild, "catch-up": measure_catch_up}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--tenant-count", type=int, default=1333)
    parser.add_argument("--file-count", type=int, default=5000, help="of each tenant")
    parser.add_argument("--size-bytes", type=int, default=50, help="one byte in as many files")
    parser.add_argument("--requests-per-second", type=float, default=300)
    parser.add_argument("--executable", type=Path, default=DEFAULT_EXECUTABLE)
    arguments = parser.parse_args()
    measurements[arguments.measurement](arguments)


if __name__ == "__main__":
    main()
