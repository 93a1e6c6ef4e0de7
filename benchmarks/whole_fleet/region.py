"""Seeds one region, and rebuilds its servers under checked traffic."""

import itertools
import random
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.scale.testbed import post_concurrently
from benchmarks.whole_fleet.topology import get_tenants_per_server, split_evenly
from tenantshift.verification.admin_client import AdminClient
from tenantshift.verification.endpoints import read_endpoints
from tenantshift.verification.polling import retry_while_unavailable
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

LARGE_TENANTS_PER_SERVER = 3
LARGE_FILE_COUNT = 5000
LARGE_SIZE_BYTES = 5_000_000
UNAVAILABLE_FRACTION = 0.25
ACTIVE_SMALL_TENANT_COUNT = 2000
REQUESTS_PER_SECOND_PER_SERVER = 2
IDLE_SECONDS = 20
"""Traffic without moves, which warms the routes and gives the latency guard its baseline."""


class Region:
    def __init__(self, state_directory: Path, name: str) -> None:
        self._name = name
        self._endpoints = read_endpoints(state_directory, name)
        self._admin = AdminClient(self._endpoints, timeout_seconds=10)
        pools = {"large": [], "small": []}
        for server in self._send_request("GET", "/v1/servers"):
            pools[server["labels"]["pool"]].append(server["name"])
        tenant_count = get_tenants_per_server(name) * sum(map(len, pools.values()))
        large_count = LARGE_TENANTS_PER_SERVER * len(pools["large"])
        self._large_tenants = _name_tenants(sorted(pools["large"]), large_count)
        self._small_tenants = _name_tenants(sorted(pools["small"]), tenant_count - large_count)

    def seed_tenants(self) -> dict[str, Any]:
        large = {"file_count": LARGE_FILE_COUNT, "size_bytes": LARGE_SIZE_BYTES}
        with ThreadPoolExecutor() as pool:
            durations = {
                "large_seconds": pool.submit(self._seed_pool, "large", self._large_tenants, large),
                "small_seconds": pool.submit(self._seed_pool, "small", self._small_tenants, {}),
            }
        return {name: duration.result() for name, duration in durations.items()}

    def run_campaigns(self, duration_seconds: float, history_directory: Path) -> dict[str, Any]:
        generator = random.Random(self._name)
        small = list(itertools.chain.from_iterable(self._small_tenants.values()))
        tenants = list(itertools.chain.from_iterable(self._large_tenants.values()))
        tenants += generator.sample(small, min(len(small), ACTIVE_SMALL_TENANT_COUNT))
        generator.shuffle(tenants)
        server_count = len(self._large_tenants) + len(self._small_tenants)
        workload = Workload(
            tenants=tenants,
            requests_per_second=REQUESTS_PER_SECOND_PER_SERVER * server_count,
            max_probed_moves=2,
            request_timeout_seconds=10,
            sample_interval_seconds=2,
        )
        with Recording(self._endpoints, workload, history_directory) as recording:
            time.sleep(IDLE_SECONDS)
            start_time = time.time()
            operations = self._rebuild_until(time.monotonic() + duration_seconds)
        report = recording.verify()
        finish_times = self._list_large_move_times(start_time, start_time + duration_seconds)
        return {
            "start_time": start_time,
            "large_moves_per_second": len(finish_times) / duration_seconds,
            "operations": operations,
            **msgspec.to_builtins(report),
        }

    def _seed_pool(self, pool: str, tenants: dict[str, list[str]], fields: dict[str, int]) -> float:
        start_time = time.monotonic()
        fields = {**fields, "selector": {"pool": pool}}
        bodies = [
            {"tenants": [{"name": name, "server": server, **fields} for name in names]}
            for server, names in tenants.items()
        ]
        post_concurrently(self._endpoints, "/v1/tenants", bodies)
        return time.monotonic() - start_time

    def _rebuild_until(self, deadline: float) -> list[str]:
        """Repeat the campaign, and cancel the last one. Return the state that each had reached."""
        specification = {
            "kind": "rebuild",
            "servers": list(self._large_tenants),
            "max_unavailable": max(1, round(UNAVAILABLE_FRACTION * len(self._large_tenants))),
        }
        outcomes = []
        while time.monotonic() < deadline:
            path = f"/v1/operations/rebuild-{secrets.token_hex(6)}"
            operation = self._send_request("PUT", path, specification)
            while operation["finished_at"] is None and time.monotonic() < deadline:
                time.sleep(1)
                operation = self._send_request("GET", path)
            outcomes.append(f"{operation['state']}: {operation['blocked_reason']}")
            if operation["finished_at"] is None:
                self._send_request("POST", f"{path}/cancel")
        return outcomes

    def _list_large_move_times(self, start_time: float, end_time: float) -> list[float]:
        moves = retry_while_unavailable(
            lambda: self._admin.list_items("/v1/moves", include_finished="true")
        )
        finish_times = (
            datetime.fromisoformat(move["finished_at"]).timestamp()
            for move in moves
            if move["phase"] == "succeeded" and move["file_count"] >= LARGE_FILE_COUNT
        )
        return [
            finish_time for finish_time in finish_times if start_time <= finish_time <= end_time
        ]

    def _send_request(self, method: str, path: str, body: object = None) -> Any:
        return retry_while_unavailable(lambda: self._admin.send_request(method, path, body))


def _name_tenants(servers: list[str], tenant_count: int) -> dict[str, list[str]]:
    return {
        server: [f"{server}-tenant-{index}" for index in range(count)]
        for server, count in zip(servers, split_evenly(tenant_count, len(servers)), strict=True)
    }
