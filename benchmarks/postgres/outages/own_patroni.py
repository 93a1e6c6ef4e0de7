"""Measures what tenantshift adds to the promotions of a Patroni that it did not start. Needs root.

The same cluster, with `synchronous_mode_strict` and otherwise Patroni's defaults, first serves a
direct client, and then is adopted and serves one through a gateway. Each figure is the time from
the standby's promotion request until that client's next commit.
"""

import argparse
import asyncio
import contextlib
import json
import re
import shutil
import subprocess
import time
from datetime import datetime
from pathlib import Path

import psutil
import psycopg

from benchmarks.common import create_parser, format_range, start_cluster
from benchmarks.postgres.outages.clients import TenantClients
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.verification.cluster import create_cluster_directory
from tenantshift.verification.faults.isolation import enter_private_namespaces
from tenantshift.verification.polling import wait_until
from tenantshift.verification.postgres import PostgresServers

PASSWORD = "benchmark"
_STANDBY_QUERY = """
SELECT inet_server_port(), count(*),
    min(application_name) FILTER (WHERE sync_state = 'sync' AND names <> '*')
FROM pg_stat_replication, current_setting('synchronous_standby_names') names
WHERE state = 'streaming'
"""


class PatroniCluster:
    def __init__(
        self, program: Path, directory: Path, count: int, cleanup: contextlib.ExitStack
    ) -> None:
        self._program, self._directory, self._count = program, directory, count
        self._processes: dict[int, psutil.Popen] = {}
        self.hosts = ",".join(f"127.0.0.1:{5500 + index}" for index in range(count))
        shutil.chown(directory, "postgres")
        argv = ["etcd", f"--data-dir={directory}/etcd", "--logger=zap", "--log-level=error"]
        cleanup.callback(subprocess.Popen(argv).kill)
        for index in range(count):
            self.start_instance(index)
            cleanup.callback(self.kill_instance, index)

    def start_instance(self, index: int) -> None:
        login = {"username": "postgres", "password": PASSWORD}
        settings = {"synchronous_mode": True, "synchronous_mode_strict": True}
        settings["postgresql"] = {"use_pg_rewind": True, "parameters": {"wal_level": "logical"}}
        addresses = (f"127.0.0.1:{port + index}" for port in (8100, 5500))
        api, sql = (dict.fromkeys(("listen", "connect_address"), item) for item in addresses)
        configuration = {
            "scope": "own",
            "name": f"instance-{index}",
            "etcd3": {"host": "127.0.0.1:2379"},
            "restapi": api,
            "bootstrap": {"dcs": settings, "initdb": [{"auth": "scram-sha-256"}, "data-checksums"]},
            "postgresql": {
                **sql,
                "data_dir": f"{self._directory}/{index}",
                "pgpass": f"{self._directory}/{index}.pgpass",
                "bin_dir": str(find_server_directory(None)),
                "authentication": {"superuser": login, "replication": login},
                "parameters": {"unix_socket_directories": "", "log_timezone": "UTC"},
            },
        }
        (path := self._directory / f"{index}.yml").write_text(json.dumps(configuration))
        with (self._directory / f"{index}.log").open("ab") as log:
            self._processes[index] = psutil.Popen(
                [self._program, path], stdout=log, stderr=log, cwd="/", user="postgres"
            )

    def kill_instance(self, index: int) -> None:
        self._processes[index].kill()
        with contextlib.suppress(FileNotFoundError, psutil.NoSuchProcess):
            pid = (self._directory / f"{index}/postmaster.pid").read_text().split()[0]
            for process in [postmaster := psutil.Process(int(pid)), *postmaster.children()]:
                process.kill()

    def get_url(self, role: str, database: str) -> str:
        return (
            f"postgresql://{role}:{PASSWORD}@{self.hosts}/{database}?target_session_attrs=primary"
        )

    def wait_for_standbys(self) -> tuple[int, str]:
        """Returns the primary's index, and the synchronous standby's name."""

        def read_members() -> tuple[int, str] | None:
            url = self.get_url("postgres", "postgres")
            with contextlib.suppress(psycopg.Error), psycopg.connect(url) as connection:
                port, count, name = connection.execute(_STANDBY_QUERY).fetchone()
                return (port - 5500, name) if name and count == self._count - 1 else None
            return None

        return wait_until(read_members, "the standbys stream")

    def switch_over(self, candidate: str) -> None:
        program = self._program.with_name("patronictl")
        argv = [program, "-c", self._directory / "0.yml", "switchover", "--force"]
        output = subprocess.check_output([*argv, f"--candidate={candidate}"], text=True)
        assert "Switchover failed" not in output, output

    def read_last_promotion_time(self) -> float:
        logs = "".join(path.read_text() for path in self._directory.glob("*.log"))
        times = re.findall(r"(\S+ \S+) UTC .* received promote request", logs)
        return datetime.fromisoformat(f"{max(times)}+00:00").timestamp() if times else 0


async def measure_promotion(patroni: PatroniCluster, clients: TenantClients, fault: str) -> float:
    await asyncio.to_thread(patroni.wait_for_standbys)
    await asyncio.sleep(3)  # Patroni then records the synchronous standby in etcd.
    index, candidate = patroni.wait_for_standbys()
    start_time, previous_time = time.monotonic(), patroni.read_last_promotion_time()
    if fault == "switchover":
        await asyncio.to_thread(patroni.switch_over, candidate)
    else:
        patroni.kill_instance(index)
    while (promotion_time := patroni.read_last_promotion_time()) == previous_time:
        await asyncio.sleep(0.1)
    promotion_time += time.monotonic() - time.time()
    while not clients.has_write_after(promotion_time):
        await asyncio.sleep(0.1)
    first_time = next(t for t in clients.acknowledgement_times.values() if t > promotion_time)
    result = {"fault": fault, "seconds": first_time - promotion_time, "time": time.time()}
    result["gap_seconds"] = clients.compute_longest_gap(start_time)
    print(json.dumps(result | {"errors": clients.count_errors(start_time)}), flush=True)
    if fault == "failover":
        patroni.start_instance(index)
    return first_time - promotion_time


async def measure_series(
    patroni: PatroniCluster, conninfo: str, arguments: argparse.Namespace
) -> dict[str, str]:
    clients = TenantClients(conninfo, rate=100)
    async with await clients.connect() as connection:
        await connection.execute("DROP TABLE IF EXISTS probe")
    await clients.create_table()
    writer, results = asyncio.create_task(clients.write_rows()), {}
    for fault in arguments.faults:
        runs = range(arguments.run_count)
        values = [await measure_promotion(patroni, clients, fault) for _ in runs]
        results[fault] = format_range(values, 1)
    writer.cancel()
    await clients.check_rows(is_direct=patroni.hosts in conninfo)
    return results


def main() -> None:
    parser = create_parser(__doc__)
    parser.set_defaults(replica_count=3)
    parser.add_argument("faults", nargs="+", choices=["switchover", "failover"])
    parser.add_argument("--run-count", type=int, default=5)
    parser.add_argument("--patroni", type=Path, required=True, help="that `postgres` may run")
    arguments = parser.parse_args()
    enter_private_namespaces()
    directory = create_cluster_directory("patroni")
    with contextlib.ExitStack() as cleanup:
        patroni = PatroniCluster(arguments.patroni, directory, arguments.replica_count, cleanup)
        patroni.wait_for_standbys()
        with psycopg.connect(patroni.get_url("postgres", "postgres"), autocommit=True) as admin:
            admin.execute(f"CREATE ROLE app LOGIN PASSWORD '{PASSWORD}'")
            admin.execute("CREATE DATABASE acme OWNER app")
        results = asyncio.run(measure_series(patroni, patroni.get_url("app", "acme"), arguments))
        print(json.dumps({"patroni_alone": results}), flush=True)
        patroni.wait_for_standbys()
        url = f"postgresql://postgres:{PASSWORD}@{patroni.hosts}/postgres"
        with start_cluster(arguments, 0, [], app_server_count=0, gateway={}) as cluster:
            cluster.run_json("server", "add", "db-0", f"--connection-string={url}")
            cluster.run_json("tenant", "adopt", "--server", "db-0")
            servers = PostgresServers(cluster)
            conninfo = servers.wait_for_pooled_conninfo("acme", user="app", password=PASSWORD)
            results = asyncio.run(measure_series(patroni, conninfo, arguments))
        print(json.dumps({"with_tenantshift": results}))
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
