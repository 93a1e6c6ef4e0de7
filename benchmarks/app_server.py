"""Saturates one app server in front of two real database servers, and checks every answer.

Run `python -m benchmarks.app_server`. The clients are closed-loop, so the result is a capacity and
says nothing about latency. Each `--module` is timed in turn. The data is under TMPDIR.
"""

import argparse
import asyncio
import random
import shutil
import socket
import time
from concurrent.futures import ProcessPoolExecutor
from urllib.parse import urlsplit

import psutil
import uvloop

from tenantshift.verification.cluster import LocalCluster, SeededTenant, create_cluster_directory
from tenantshift.verification.http_client import HttpClient
from tenantshift.verification.polling import wait_until

PRODUCT_MODULE = "tenantshift.appserver"
TENANTS = [f"tenant-{index}" for index in range(100)]
CLIENT_PROCESS_COUNT = 3
CONNECTIONS_PER_PROCESS = 48
WRITE_FRACTION = 0.3
VALUE_BYTES = 100


async def run_connection(client: HttpClient, deadline: float) -> int:
    """Uses a key of its own, so each read must return this connection's last write."""
    generator = random.Random()
    key, values, request_count = generator.randbytes(8).hex(), {}, 0
    tenants = generator.choices(TENANTS, [1 / rank for rank in range(1, len(TENANTS) + 1)], k=1000)
    while time.monotonic() < deadline:
        path = f"/v1/tenants/{generator.choice(tenants)}/tables/load/rows/{key}"
        if path not in values or generator.random() < WRITE_FRACTION:
            values[path] = generator.randbytes(VALUE_BYTES)
            method, body, expected = "PUT", values[path], (204, b"")
        else:
            method, body, expected = "GET", b"", (200, values[path])
        response = await client.send_request(method, path, {}, body, timeout_seconds=10)
        if (response.status, response.body) != expected:
            raise AssertionError(f"{method} {path} returned {response}")
        request_count += 1
    return request_count


def run_client_process(url: str, token: str, deadline: float) -> int:
    async def run_connections() -> list[int]:
        client = HttpClient(url, token, None)
        return await asyncio.gather(
            *(run_connection(client, deadline) for _ in range(CONNECTIONS_PER_PROCESS))
        )

    return sum(uvloop.run(run_connections()))


def is_listening(url: str) -> bool:
    address = urlsplit(url)
    with socket.socket() as probe:
        return probe.connect_ex((address.hostname, address.port)) == 0


def measure_app_server(cluster: LocalCluster, argv: list[str], seconds: float) -> str:
    endpoints = cluster.get_endpoints()
    with psutil.Popen(argv) as process, ProcessPoolExecutor(CLIENT_PROCESS_COUNT) as pool:
        try:
            wait_until(lambda: is_listening(endpoints.app_server_urls[0]), "it has started", 30)
            cpu_seconds = sum(process.cpu_times()[:2])
            arguments = (
                endpoints.app_server_urls[0],
                endpoints.data_token,
                time.monotonic() + seconds,
            )
            runs = [
                pool.submit(run_client_process, *arguments) for _ in range(CLIENT_PROCESS_COUNT)
            ]
            request_count = sum(run.result() for run in runs)
            cpu_seconds = sum(process.cpu_times()[:2]) - cpu_seconds
            return (
                f"{request_count / seconds:,.0f} requests/s, "
                f"{1e6 * cpu_seconds / request_count:.0f} µs CPU each, "
                f"RSS {process.memory_info().rss >> 20} MiB"
            )
        finally:
            process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--module", action="append", default=[PRODUCT_MODULE])
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    servers = [{"name": f"db-{index}", "replica_count": 1} for index in range(2)]
    fleet = {"app_server_count": 1, "rebalancer": {"enabled": False}, "servers": servers}
    with LocalCluster(create_cluster_directory("app-server"), fleet) as cluster:
        cluster.seed_tenants(
            SeededTenant(name, f"db-{i % 2}", 1, 1000) for i, name in enumerate(TENANTS)
        )
        (app_server,) = cluster.get_processes("app_server")
        product_argv = app_server.find_process().cmdline()
        app_server.kill()
        for module in arguments.module * arguments.repeats:
            argv = [
                module if item == PRODUCT_MODULE else item for item in product_argv if item != "-P"
            ]
            print(f"{module}: {measure_app_server(cluster, argv, arguments.seconds)}", flush=True)
    shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
