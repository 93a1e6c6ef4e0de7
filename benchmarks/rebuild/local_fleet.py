"""Runs the benchmark's fleet on this machine."""

import argparse
import contextlib
import os
from collections.abc import Callable, Iterator
from typing import Any

import psutil

from benchmarks.rebuild.machine import (
    MachineMonitor,
    MachineReport,
    mount_directory,
    mount_new_file_system,
)
from tenantshift.verification.cluster import LocalCluster

CONTROL_CORE_FRACTION = 0.15
"""At least this share of the cores runs the clients, the app servers and the control plane."""

ReportReader = Callable[[], list[MachineReport]]


def _pin_processes(processes: list[psutil.Process], cores: list[int]) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


def _divide_cores(options: argparse.Namespace) -> tuple[dict[str, list[int]], list[int]]:
    """Returns each server's cores, and the remaining ones."""
    cores = sorted(os.sched_getaffinity(0))
    share = int(len(cores) * (1 - CONTROL_CORE_FRACTION) / options.server_count)
    if share == 0:
        raise SystemExit(f"{len(cores)} cores are too few to divide: use --no-isolation")
    cores_by_server = {
        server: cores[index * share : (index + 1) * share]
        for index, server in enumerate(options.servers)
    }
    return cores_by_server, cores[options.server_count * share :]


@contextlib.contextmanager
def _run_isolated_fleet(
    options: argparse.Namespace, cluster: LocalCluster
) -> Iterator[list[MachineMonitor]]:
    cores_by_server, control_cores = _divide_cores(options)
    infix = "-postgres" if options.driver == "postgres" else ""
    monitors = {
        server: MachineMonitor(
            [server] * options.replica_count, cores, cluster.directory / server, options.neighbour
        )
        for server, cores in cores_by_server.items()
    }
    monitors[options.servers[0]].measure_roofline(options.scale)
    with contextlib.ExitStack() as stack:
        for server, monitor in monitors.items():
            stack.enter_context(mount_new_file_system(monitor.directory))
            for name in (f"{server}{infix}-{index}" for index in range(options.replica_count)):
                (monitor.directory / name).mkdir()
                mount_point = cluster.state_directory / "data" / name
                stack.enter_context(
                    mount_directory(mount_point, "--bind", monitor.directory / name)
                )
        stack.enter_context(cluster)
        for process in cluster.get_processes():
            cores = cores_by_server.get(process.server or "", control_cores)
            _pin_processes(process.list_process_tree(), cores)
        _pin_processes([psutil.Process()], control_cores)
        yield list(monitors.values())


@contextlib.contextmanager
def run_local_fleet(
    options: argparse.Namespace, fleet: dict[str, Any]
) -> Iterator[tuple[LocalCluster, ReportReader]]:
    cluster = LocalCluster(options.directory, fleet, options.executable)
    with contextlib.ExitStack() as stack:
        if options.isolation:
            monitors = stack.enter_context(_run_isolated_fleet(options, cluster))
        else:
            stack.enter_context(cluster)
            members, cores = options.servers * options.replica_count, os.sched_getaffinity(0)
            directory = cluster.state_directory / "data"
            monitors = [MachineMonitor(members, sorted(cores), directory, options.neighbour)]
        for monitor in monitors:
            processes = [item for item in cluster.get_processes() if item.server in monitor.servers]
            stack.enter_context(monitor.keep_sampling(processes))
        yield cluster, lambda: [monitor.build_report() for monitor in monitors]
