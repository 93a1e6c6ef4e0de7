"""Measures how long one member's failure interrupts writes, and how soon the member rejoins.

Run `python -m benchmarks.failover`. One server of three members holds the tenants. A write is due
every 10 ms at an app server, whatever became of the earlier ones. The data is under TMPDIR.
"""

import argparse
import asyncio
import contextlib
import itertools
import random
import shutil
import statistics
import time

from tenantshift.verification.cluster import LocalCluster, SeededTenant, create_cluster_directory
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.data_client import format_row_path
from tenantshift.verification.http_client import HttpClient
from tenantshift.verification.parallel import apply_concurrently
from tenantshift.verification.process import ClusterProcess

SERVER = "db-0"
WRITE_INTERVAL_SECONDS = 0.01
REQUEST_TIMEOUT_SECONDS = 60
STEADY_SECONDS = 11  # Members shorten their timeouts after 10 s without jitter.
FAULT_SECONDS = 3
FAULTS = {
    "kill": (ClusterProcess.kill, ClusterProcess.start),
    "pause": (ClusterProcess.pause, ClusterProcess.resume),
    "wipe": (ClusterProcess.wipe_disk, ClusterProcess.start),
}


class WriteProbe:
    """Writes a new row at each interval, and records when writes are acknowledged."""

    def __init__(self, client: HttpClient, tenant: str) -> None:
        self._client = client
        self._tenant = tenant
        self._acknowledged_at: dict[str, float] = {}  # by row path

    async def write_until(self, task: asyncio.Future[float]) -> None:
        async with asyncio.TaskGroup() as writes:
            while not task.done():
                writes.create_task(self._write_row())
                await asyncio.sleep(WRITE_INTERVAL_SECONDS)

    def get_longest_gap(self) -> float:
        times = [*self._acknowledged_at.values(), time.monotonic()]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    async def check_rows(self) -> None:
        async def check_row(path: str) -> None:
            if await self._send_request("GET", path) != 200:
                raise SystemExit(f"the acknowledged row {path} is missing")

        await apply_concurrently(check_row, list(self._acknowledged_at))

    async def _write_row(self) -> None:
        path = format_row_path(self._tenant, "probe", str(time.monotonic_ns()))
        if await self._send_request("PUT", path) == 204:
            self._acknowledged_at[path] = time.monotonic()

    async def _send_request(self, method: str, path: str) -> int:
        response = await self._client.send_request(method, path, {}, b"", REQUEST_TIMEOUT_SECONDS)
        return response.status


def inject_fault(cluster: LocalCluster, fault: str, role: str) -> float:
    """Return the seconds from the member's restart or resumption until it is in sync."""
    primary = cluster.get_primary(SERVER)
    standbys = [member for member in cluster.get_processes("db_server") if member is not primary]
    member = primary if role == "primary" else random.choice(standbys)
    begin_fault, end_fault = FAULTS[fault]
    time.sleep(STEADY_SECONDS + random.uniform(0.5, 1))
    begin_fault(member)
    time.sleep(FAULT_SECONDS)
    start_time = time.monotonic()
    end_fault(member)
    cluster.wait_until_in_sync()
    return time.monotonic() - start_time


async def measure_fault(
    cluster: LocalCluster, tenant: str, fault: str, role: str
) -> tuple[float, float]:
    """Return the longest gap between acknowledged writes, and the time to rejoin."""
    endpoints = cluster.get_endpoints()
    client = HttpClient(endpoints.app_server_urls[0], endpoints.data_token, None)
    with contextlib.closing(client):
        probe = WriteProbe(client, tenant)
        injection = asyncio.create_task(asyncio.to_thread(inject_fault, cluster, fault, role))
        await probe.write_until(injection)
        gap_seconds = probe.get_longest_gap()
        await probe.check_rows()
    return gap_seconds, injection.result()


def format_seconds(samples: tuple[float, ...]) -> str:
    return f"{statistics.median(samples):.2f} s ({min(samples):.2f}-{max(samples):.2f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--tenant-count", type=int, default=4, help="of 5,000 files and 25 MB")
    arguments = parser.parse_args()
    names = [f"tenant-{index}" for index in range(arguments.tenant_count)]
    tenants = [SeededTenant(name, SERVER, 5000, 25_000_000) for name in names]
    directory = create_cluster_directory("failover")
    with LocalCluster(directory, {"servers": [{"name": SERVER}]}) as cluster:
        cluster.seed_tenants(tenants)
        for fault, role in itertools.product(FAULTS, ("primary", "standby")):
            samples = [
                asyncio.run(measure_fault(cluster, names[0], fault, role))
                for _ in range(arguments.repeats)
            ]
            gap, rejoin = map(format_seconds, zip(*samples, strict=True))
            print(f"{fault:5} {role}: no writes for {gap}; in sync after {rejoin}", flush=True)
        if problems := check_seeded_rows(cluster.get_endpoints(), tenants):
            raise SystemExit(f"seeded rows differ: {problems[:5]}")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
