"""Control planes with TLS, on hosts that are loopback addresses of this machine."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.endpoints import read_cluster_file
from tenantshift.verification.process import ClusterProcess

HOSTS_PER_REGION = 3


class ControlPlaneCluster(LocalCluster):
    """Commands use the state directory of the first host."""

    def __init__(
        self,
        directory: Path,
        orchestrator_count: int,
        region_count: int = 1,
        *,
        has_rebalancer: bool = False,
    ) -> None:
        self.regions = [f"region-{index}" for index in range(region_count)]
        network_prefix = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"
        addresses = (f"{network_prefix}.{number}" for number in itertools.count(1))
        hosts = [
            {
                "name": f"{region}-{index}",
                "region": region,
                "address": next(addresses),
                "catalog": True,
                "orchestrator_count": len(range(index, orchestrator_count, HOSTS_PER_REGION)),
                "app_server_count": int(index == 0),
            }
            for region, index in itertools.product(self.regions, range(HOSTS_PER_REGION))
        ]
        fleet = {
            "catalog": "etcd",
            "rebalancer": {"enabled": has_rebalancer},
            "hosts": hosts,
            "server_defaults": {"replica_count": 1, "max_tenants": 0, "file_budget": 100},
            "servers": [  # `up` needs one in each region.
                {"name": f"{region}-unused", "region": region, "hosts": [f"{region}-0"]}
                for region in self.regions
            ],
        }
        super().__init__(directory, fleet)
        self._state_directories = {host["name"]: self.directory / host["name"] for host in hosts}
        self._state_directories[hosts[0]["name"]] = self.state_directory
        self._host_processes: list[ClusterProcess] = []

    def start(self) -> None:
        def start_host(host: str) -> None:
            directory = self._state_directories[host]
            self.run_json("up", self.fleet_file, "--host", host, "--state-dir", directory)

        self.run_json("certificates", self.fleet_file)
        with ThreadPoolExecutor(len(self._state_directories)) as pool:
            list(pool.map(start_host, self._state_directories))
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
