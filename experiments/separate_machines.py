"""Drains and refills servers on emulated 2-core machines, with TLS and a delayed network.

Run `unshare --net python -m experiments.separate_machines` as root. Each host is a network
namespace with a TUN device, and one process delays the packets between them. Three hosts have two
cores and three members each. Results are in journal/design/write-pause.md.
"""

import argparse
import contextlib
import fcntl
import multiprocessing
import os
import select
import shutil
import struct
import subprocess
import time
from collections import deque
from pathlib import Path

from benchmarks.common import verify_recording
from benchmarks.write_pause import print_probe_latencies
from tenantshift.verification.cluster import (
    DEFAULT_EXECUTABLE,
    LocalCluster,
    SeededTenant,
    create_cluster_directory,
)
from tenantshift.verification.guards import measure_move_impacts, summarize_durations
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFORMATION = 0x1001
MTU_BYTES = 60_000
DESTINATION_HOST_OFFSET = 19  # of the last byte of the destination in an IPv4 header
DATABASE_HOSTS = ["a", "b", "c"]
HOSTS = ["control", *DATABASE_HOSTS]
SERVERS = ["db-0", "db-1", "db-2"]
IDLE_SECONDS = 4


def get_address(host: str) -> str:
    return f"10.9.0.{HOSTS.index(host) + 1}"


def forward_packets(descriptors: list[int], delay_seconds: float) -> None:
    os.setsid()
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
        for descriptor in select.select(descriptors, [], [], timeout)[0]:
            packet = os.read(descriptor, MTU_BYTES)
            if packet[0] >> 4 == 4:
                queue.append((time.monotonic() + delay_seconds, packet))
        while queue and queue[0][0] <= time.monotonic():
            _, packet = queue.popleft()
            os.write(descriptors[packet[DESTINATION_HOST_OFFSET] - 1], packet)


def create_network(stack: contextlib.ExitStack, delay_seconds: float) -> dict[str, list[str]]:
    """Returns the command prefix that enters each host. This process is on the control host."""
    prefixes, descriptors = {"control": []}, []
    for host in HOSTS:
        descriptors.append(os.open("/dev/net/tun", os.O_RDWR))
        device = f"tun-{host}"
        request = struct.pack("16sH", device.encode(), TUN_WITHOUT_PACKET_INFORMATION)
        fcntl.ioctl(descriptors[-1], TUNSETIFF, request)
        if host in DATABASE_HOSTS:
            command = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
            holder = subprocess.Popen(command, stdout=subprocess.PIPE)
            stack.callback(holder.kill)
            holder.stdout.readline()
            subprocess.run(["ip", "link", "set", device, "netns", str(holder.pid)], check=True)
            prefixes[host] = ["nsenter", "--net", "--target", str(holder.pid)]
        script = (
            f"ip link set lo up && ip address add {get_address(host)}/24 dev {device} && "
            f"ip link set {device} mtu {MTU_BYTES} up"
        )
        subprocess.run([*prefixes[host], "sh", "-c", script], check=True)
    forwarder = multiprocessing.get_context("fork").Process(
        target=forward_packets, args=(descriptors, delay_seconds)
    )
    forwarder.start()
    stack.callback(forwarder.kill)
    return prefixes


def start_cluster(stack: contextlib.ExitStack, arguments: argparse.Namespace) -> LocalCluster:
    prefixes = create_network(stack, arguments.round_trip_ms / 2000)
    hosts = [{"name": host, "address": get_address(host)} for host in HOSTS]
    hosts[0] |= {"catalog": True, "orchestrator_count": 1, "app_server_count": 4}
    servers = [
        {"name": name, "hosts": DATABASE_HOSTS[index:] + DATABASE_HOSTS[:index]}
        for index, name in enumerate(SERVERS)
    ]
    fleet = {"rebalancer": {"enabled": False}, "hosts": hosts, "servers": servers}
    cluster = LocalCluster(create_cluster_directory("machines"), fleet, arguments.executable)
    stack.callback(shutil.rmtree, cluster.directory)
    cluster.run_json("certificates", "fleet.toml")
    for index, host in enumerate(DATABASE_HOSTS):
        core = arguments.first_core + 2 * index
        prefixes[host] += ["taskset", "-c", f"{core},{core + 1}"]
    launchers = []
    for host, state_directory in zip(HOSTS, ["state", *DATABASE_HOSTS], strict=True):
        stack.callback(cluster.run_json, "down", "--state-dir", state_directory)
        command = [*prefixes[host], arguments.executable.absolute(), "up", "fleet.toml"]
        command += ["--host", host, "--state-dir", state_directory, "--json"]
        launchers.append(
            subprocess.Popen(command, cwd=cluster.directory, stdout=subprocess.DEVNULL)
        )
    if any(exit_codes := [launcher.wait() for launcher in launchers]):
        raise RuntimeError(f"`up` failed on a host: {exit_codes=}")
    return cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--first-core", type=int, default=0, help="of six consecutive cores")
    parser.add_argument("--round-trip-ms", type=float, default=2)
    parser.add_argument("--tenant-count", type=int, default=18)
    parser.add_argument("--file-count", type=int, default=5000, help="of each tenant")
    parser.add_argument("--max-probed-moves", type=int, default=2)
    arguments = parser.parse_args()
    names = [f"tenant-{index}" for index in range(arguments.tenant_count)]
    workload = Workload(
        tenants=names, requests_per_second=300, max_probed_moves=arguments.max_probed_moves
    )
    with contextlib.ExitStack() as stack:
        cluster = start_cluster(stack, arguments)
        size_bytes = 5000 * arguments.file_count
        cluster.seed_tenants(
            SeededTenant(name, SERVERS[index % len(SERVERS)], arguments.file_count, size_bytes)
            for index, name in enumerate(names)
        )
        endpoints = cluster.get_endpoints()
        with Recording(endpoints, workload, cluster.directory / "history") as recording:
            time.sleep(IDLE_SECONDS)
            started_at = time.monotonic()
            for server in SERVERS * 2:
                cluster.run_json("drain", server)
                cluster.run_json("uncordon", server)
            print(f"six drains took {time.monotonic() - started_at:.1f} s")
        print(verify_recording(recording).format_summary())
    print_probe_latencies(recording.history)
    pauses = (impact.write_pause_seconds for impact in measure_move_impacts(recording.history))
    print(f"write pause: {summarize_durations(pauses)}")


if __name__ == "__main__":
    main()
