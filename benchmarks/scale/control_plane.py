"""A region's control plane with TLS, on three hosts that are loopback addresses of this machine."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.endpoints import read_cluster_file
from tenantshift.verification.process import ClusterProcess

HOSTS = ("a", "b", "c")


class ControlPlaneCluster(LocalCluster):
    """Commands use the state directory of the first host."""

    def __init__(self, directory: Path, orchestrator_count: int) -> None:
        network_prefix = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"
        hosts = [
            {
                "name": name,
                "address": f"{network_prefix}.{index + 1}",
                "catalog": True,
                "orchestrator_count": len(range(index, orchestrator_count, len(HOSTS))),
                "app_server_count": int(index == 0),
            }
            for index, name in enumerate(HOSTS)
        ]
        server = {"name": "unused", "hosts": [HOSTS[0]], "replica_count": 1, "max_tenants": 0}
        fleet = {"catalog": "etcd", "rebalancer": {"enabled": False}, "hosts": hosts}
        super().__init__(directory, {**fleet, "servers": [server]})  # `up` needs one server.
        self._state_directories = {host: self.directory / host for host in HOSTS}
        self._state_directories[HOSTS[0]] = self.state_directory
        self._host_processes: list[ClusterProcess] = []

    def start(self) -> None:
        def start_host(host: str) -> None:
            directory = self._state_directories[host]
            self.run_json("up", self.fleet_file, "--host", host, "--state-dir", directory)

        self.run_json("certificates", self.fleet_file)
        with ThreadPoolExecutor() as pool:
            list(pool.map(start_host, HOSTS))
        self._host_processes = [
            ClusterProcess(entry, self.directory, self.environment)
            for directory in self._state_directories.values()
            for entry in read_cluster_file(directory).processes
        ]

    def stop(self) -> None:
        for directory in self._state_directories.values():
            if (directory / "cluster.json").exists():
                self.run_json("down", "--state-dir", directory)

    def get_processes(self, *roles: str) -> list[ClusterProcess]:
        return [process for process in self._host_processes if process.role in roles]
