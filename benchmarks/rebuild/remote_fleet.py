"""Runs the benchmark's fleet on separate machines, each of which runs the same command.

Each machine publishes a read-only status. The others start their processes once the client's status
names a run, and stop them when it no longer does.
"""

import argparse
import contextlib
import http.server
import os
import threading
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from typing import Any, TypeVar

import msgspec

from benchmarks.rebuild.local_fleet import ReportReader
from benchmarks.rebuild.machine import MachineMonitor, MachineReport, mount_new_file_system
from benchmarks.rebuild.tenants import APP_SERVER_COUNT
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.polling import wait_until

START_TIMEOUT_SECONDS = 600
STATUS_TIMEOUT_SECONDS = 10
POLL_INTERVAL_SECONDS = 0.5

StatusT = TypeVar("StatusT")


class HostStatus(msgspec.Struct):
    """`run_id` is None while the machine waits for the next run."""

    run_id: str | None = None
    report: MachineReport | None = None


class HostCluster(LocalCluster):
    """This machine's part of a fleet with `[[hosts]]`."""

    def __init__(self, options: argparse.Namespace, fleet: dict[str, Any]) -> None:
        super().__init__(options.directory, fleet, options.executable)
        self._options = options

    def start(self) -> None:
        host = self._options.addresses[self._options.host_index]
        secrets_directory = self._options.secrets_dir.resolve()
        self.run_json("up", self.fleet_file, "--host", host, "--secrets-dir", secrets_directory)


def add_hosts(
    options: argparse.Namespace, fleet: dict[str, Any], end_index: int | None = None
) -> dict[str, Any]:
    """Places the members in turn on the database machines, which end at `end_index`."""
    client, control, *machines = options.addresses[:end_index]
    control_roles = {"catalog": True, "orchestrator_count": 2, "app_server_count": APP_SERVER_COUNT}
    hosts = [{"name": client}, {"name": control, **control_roles}]
    hosts += [{"name": address} for address in options.addresses[2:]]
    # With fewer machines than members, this stride keeps the first members on different machines.
    count = options.replica_count
    stride = count if len(machines) >= options.server_count * count else 1
    servers = [
        server | {"hosts": [machines[(index * stride + n) % len(machines)] for n in range(count)]}
        for index, server in enumerate(fleet["servers"])
    ]
    settings = {key: value for key, value in fleet.items() if key != "app_server_count"}
    return settings | {"hosts": hosts, "servers": servers}


def issue_secrets(options: argparse.Namespace, fleet: dict[str, Any]) -> None:
    cluster = HostCluster(options, fleet)
    secrets_directory = options.secrets_dir.resolve()
    cluster.run_json("certificates", cluster.fleet_file, "--secrets-dir", secrets_directory)
    print(f"copy {secrets_directory} to each machine, and run this command with its --host-index")


@contextlib.contextmanager
def publish_status(
    options: argparse.Namespace, get_status: Callable[[], object], port: int
) -> Iterator[None]:
    class StatusHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(msgspec.json.encode(get_status()))

    address = options.addresses[options.host_index], port
    with http.server.ThreadingHTTPServer(address, StatusHandler) as server:
        server.socket.listen(len(options.addresses))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def fetch_status(address: str, port: int, status_type: type[StatusT]) -> StatusT | None:
    """Returns None if the benchmark does not run at `address`. Raises other network errors."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = f"http://{address}:{port}"
    try:
        with opener.open(url, timeout=STATUS_TIMEOUT_SECONDS) as response:
            return msgspec.json.decode(response.read(), type=status_type)
    except urllib.error.URLError as error:
        if isinstance(error.reason, ConnectionRefusedError):
            return None
        raise


@contextlib.contextmanager
def run_client_host(
    options: argparse.Namespace, fleet: dict[str, Any]
) -> Iterator[tuple[LocalCluster, ReportReader]]:
    def fetch_statuses() -> list[HostStatus | None]:
        with ThreadPoolExecutor(len(options.addresses)) as executor:
            return list(
                executor.map(
                    lambda item: fetch_status(item, options.status_port, HostStatus), addresses
                )
            )

    def are_hosts_waiting() -> bool:
        with contextlib.suppress(OSError):
            return all(status and status.run_id is None for status in fetch_statuses())
        return False

    def fetch_reports() -> list[MachineReport]:
        return [status.report for status in fetch_statuses() if status and status.report]

    addresses, status = options.addresses[1:], HostStatus(uuid.uuid4().hex)
    wait_until(are_hosts_waiting, f"this command runs on {addresses}", START_TIMEOUT_SECONDS)
    with (
        publish_status(options, lambda: status, options.status_port),
        HostCluster(options, fleet) as cluster,
    ):
        wait_until(lambda: len(cluster.get_servers()) == options.server_count, "servers are added")
        cluster.wait_until_in_sync()
        yield cluster, fetch_reports


def run_server_host(
    options: argparse.Namespace,
    fleet: dict[str, Any],
    observe_cluster: Callable[[HostCluster], AbstractContextManager] = contextlib.nullcontext,
) -> None:
    """Runs this machine's processes, and `observe_cluster`, for as long as the client's run."""
    address, run_id = options.addresses[options.host_index], None
    servers = [server["name"] for server in fleet["servers"] if address in server["hosts"]]
    cluster = HostCluster(options, fleet)
    cores = sorted(os.sched_getaffinity(0))
    neighbour = options.neighbour if servers else None
    monitor = MachineMonitor(servers, cores, cluster.state_directory / "data", neighbour)

    def fetch_run_id() -> str | None:
        try:
            status = fetch_status(options.addresses[0], options.status_port, HostStatus)
            return status.run_id if status else None
        except OSError:
            return run_id

    with contextlib.ExitStack() as stack:
        if options.isolation and servers:
            monitor.measure_roofline(options.scale)
            stack.enter_context(mount_new_file_system(monitor.directory))
        stack.enter_context(
            publish_status(
                options, lambda: HostStatus(run_id, monitor.build_report()), options.status_port
            )
        )
        run_id = wait_until(fetch_run_id, "the client starts a run", START_TIMEOUT_SECONDS)
        stack.enter_context(cluster)
        stack.enter_context(observe_cluster(cluster))
        with monitor.keep_sampling([item for item in cluster.get_processes() if item.server]):
            while fetch_run_id() == run_id:
                time.sleep(POLL_INTERVAL_SECONDS)
