"""Injects the faults of `--faults`, each on the machine of the affected process.

Every machine has that list. The client publishes only when each fault starts, and which members
have the roles then.
"""

import argparse
import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks.overload import list_processes, measure_peak_memory
from benchmarks.rebuild.remote_fleet import fetch_status, publish_status
from benchmarks.threads import run_in_background
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.faults.partitions import apply_filter_commands
from tenantshift.verification.process import ClusterProcess

POLL_INTERVAL_SECONDS = 0.3
FAULT_SECONDS = 3.0
FAULT_SECONDS_IN_OUTAGE = 6.0
SLOW_DISK_WRITES_PER_SECOND = 2
THROTTLE_FILE = Path("/sys/fs/cgroup/blkio/blkio.throttle.write_iops_device")


class FaultStart(msgspec.Struct):
    """`members` has a member's name by role."""

    unix_time: float
    members: dict[str, str]


class LatencyHostStatus(msgspec.Struct):
    fault_starts: list[FaultStart] = []  # only on the client
    peak_mib: int = 0


@contextlib.contextmanager
def kill_member(member: ClusterProcess, _: argparse.Namespace) -> Iterator[None]:
    member.kill()
    yield
    member.start()


@contextlib.contextmanager
def restart_member(member: ClusterProcess, _: argparse.Namespace) -> Iterator[None]:
    member.restart()
    yield


@contextlib.contextmanager
def pause_member(member: ClusterProcess, _: argparse.Namespace) -> Iterator[None]:
    with member.keep_paused():
        yield


@contextlib.contextmanager
def isolate_member(_: ClusterProcess, options: argparse.Namespace) -> Iterator[None]:
    """Drops the TCP packets between this machine and the fleet's others, except its status."""
    peers = list(map(socket.gethostbyname, options.addresses))
    address = peers.pop(options.host_index)
    others, ports = ", ".join(peers), f"{options.status_port - 1}-{options.status_port}"
    action = f"tcp sport != {ports} tcp dport != {ports} drop"
    apply_filter_commands(
        "add table ip latency",
        "add chain ip latency input { type filter hook input priority 0; }",
        "add chain ip latency output { type filter hook postrouting priority 0; }",
        f"add rule ip latency input ip saddr {{ {others} }} ip daddr {address} {action}",
        f"add rule ip latency output ip saddr {address} ip daddr {{ {others} }} {action}",
    )
    try:
        yield
    finally:
        apply_filter_commands("delete table ip latency")


@contextlib.contextmanager
def throttle_disk(member: ClusterProcess, _: argparse.Namespace) -> Iterator[None]:
    """Needs cgroup v1, whose root group also covers the kernel threads that run the syncs."""
    device_id = member.data_directory.stat().st_dev
    device = f"{os.major(device_id)}:{os.minor(device_id)}"
    THROTTLE_FILE.write_text(f"{device} {SLOW_DISK_WRITES_PER_SECOND}")
    try:
        yield
    finally:
        THROTTLE_FILE.write_text(f"{device} 0")


class MemberFault(NamedTuple):
    """With `outage_lead_seconds`, the control plane is paused from that long before the fault."""

    role: str
    inject: Callable[[ClusterProcess, argparse.Namespace], contextlib.AbstractContextManager[None]]
    outage_lead_seconds: float | None = None

    @property
    def steady_seconds(self) -> float:
        """Members shorten their timeouts after 10 s without jitter. An exit needs no timeout."""
        return 3 if self.inject in (kill_member, restart_member) else 10

    @property
    def end_seconds(self) -> float:
        lead_seconds = self.outage_lead_seconds
        return FAULT_SECONDS if lead_seconds is None else lead_seconds + FAULT_SECONDS_IN_OUTAGE


FAULTS = {
    "standby-killed": MemberFault("standby", kill_member),
    "standby-paused": MemberFault("standby", pause_member),
    "standby-slow-disk": MemberFault("standby", throttle_disk),
    "primary-killed": MemberFault("primary", kill_member),
    "primary-paused": MemberFault("primary", pause_member),
    "primary-isolated": MemberFault("primary", isolate_member),
    "standby-restarted-with-outage": MemberFault("standby", restart_member, 0),
    "primary-killed-2s-into-outage": MemberFault("primary", kill_member, 2),
}


def sleep_until_unix_time(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def inject_fault(
    options: argparse.Namespace, cluster: LocalCluster, fault: MemberFault, start: FaultStart
) -> None:
    """Affects only the processes of this machine."""
    name = start.members[fault.role]
    members = [item for item in cluster.get_processes() if item.name == name and item.is_running()]
    control_plane = [
        item
        for item in cluster.get_processes("catalog", "orchestrator")
        if fault.outage_lead_seconds is not None and item.is_running()
    ]
    with contextlib.ExitStack() as repairs:
        sleep_until_unix_time(start.unix_time)
        for process in control_plane:
            repairs.enter_context(process.keep_paused())
        sleep_until_unix_time(start.unix_time + (fault.outage_lead_seconds or 0))
        for member in members:
            repairs.enter_context(fault.inject(member, options))
        sleep_until_unix_time(start.unix_time + fault.end_seconds)


def fetch_host_status(options: argparse.Namespace, address: str) -> LatencyHostStatus:
    status = fetch_status(address, options.status_port - 1, LatencyHostStatus)
    return status or LatencyHostStatus()


def measure_host_memory(cluster: LocalCluster) -> int:
    return measure_peak_memory(list_processes(cluster, "app_server", "db_server"))


@contextlib.contextmanager
def follow_fault_schedule(options: argparse.Namespace, cluster: LocalCluster) -> Iterator[None]:
    def inject_faults(is_stopped: threading.Event) -> None:
        index = 0
        while not is_stopped.wait(POLL_INTERVAL_SECONDS):
            starts = []
            with contextlib.suppress(OSError):
                starts = fetch_host_status(options, options.addresses[0]).fault_starts
            if index < len(starts) and starts[index].unix_time > time.time():
                inject_fault(options, cluster, FAULTS[options.faults[index]], starts[index])
                index += 1

    def build_status() -> LatencyHostStatus:
        return LatencyHostStatus(peak_mib=measure_host_memory(cluster))

    with (
        publish_status(options, build_status, options.status_port - 1),
        run_in_background(inject_faults),
    ):
        yield
