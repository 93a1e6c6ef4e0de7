"""A fleet with `[[hosts]]`. Each host is a loopback address with its own state directory."""

import contextlib
import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from tenantshift.launcher.processes import find_processes
from tenantshift.launcher.state import StateDirectory
from tenantshift.verification.cluster import write_fleet_file
from tests.support.cluster import create_fleet

NETWORK_PREFIX = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"


def build_host(name, **keys):
    """`name` is one letter."""
    return {"name": name, "address": f"{NETWORK_PREFIX}.{ord(name)}", **keys}


def build_server(name, hosts, **keys):
    return {"name": name, "hosts": list(hosts), "replica_count": len(hosts), **keys}


class HostFleet:
    def __init__(self, cluster):
        self._cluster = cluster
        self.directory = cluster.directory

    def write_fleet_file(self, **keys):
        write_fleet_file(self._cluster.fleet_file, create_fleet(**keys))
        self._cluster.run_json("certificates", "fleet.toml")

    def run_json(self, host, *arguments):
        return self._cluster.run_json(*arguments, "--state-dir", f"host-{host}")

    def start_hosts(self, hosts, *flags):
        """Runs `up` on all `hosts` at once."""

        def start_host(host):
            return self.run_json(host, "up", "fleet.toml", "--host", host, *flags)

        with ThreadPoolExecutor() as executor:
            list(executor.map(start_host, hosts))

    def read_json_file(self, host, name):
        return json.loads((self.directory / f"host-{host}" / name).read_text())

    def get_rpc_addresses(self, host):
        """Returns the addresses that `host` expects, by process name."""
        cluster = self.read_json_file(host, "cluster.json")
        processes = cluster["processes"] + cluster["remote_processes"]
        return {process["name"]: process["rpc_address"] for process in processes}

    def find_processes(self, host):
        return find_processes(StateDirectory(self.directory / f"host-{host}"))

    def erase_host(self, host):
        self.run_json(host, "down")
        shutil.rmtree(self.directory / f"host-{host}")


@contextlib.contextmanager
def open_host_fleet(create_cluster):
    cluster = create_cluster(start=False)
    try:
        yield HostFleet(cluster)
    finally:
        with ThreadPoolExecutor() as executor:
            paths = cluster.directory.glob("host-*")
            list(executor.map(lambda path: cluster.run_json("down", "--state-dir", path), paths))
