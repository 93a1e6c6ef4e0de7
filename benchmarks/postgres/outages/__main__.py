"""Measures the write gap after each fault of a PostgreSQL primary, during a campaign. Needs root.

Prints one JSON object for each run, and then each fault's worst gap. `overload` instead saturates
the CPUs and the disk of TMPDIR, and fails if any server changes its primary.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Coroutine
from pathlib import Path

import psutil

from benchmarks.common import create_parser, format_range, start_cluster
from benchmarks.postgres.outages.clients import TenantClients, has_survived
from benchmarks.postgres.outages.faults import FAULTS, inject_fault, list_victims
from benchmarks.postgres.outages.overload import overload_machine
from tenantshift.verification.admin_client import ControlPlaneUnavailableError
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.faults.isolation import enter_private_namespaces
from tenantshift.verification.polling import retry_while_unavailable, wait_until
from tenantshift.verification.postgres import PostgresServers

CALIBRATION_SECONDS = 8
SETTLING_SECONDS = 5
MIN_GAP_SECONDS = 3
"""A run with a shorter gap is repeated, because the last tenant had just left the primary."""
HANDOFF_FAILPOINT = "server.after_handoff_committed"


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.set_defaults(replica_count=3)
    parser.add_argument("faults", nargs="+", choices=[*FAULTS, "overload"])
    parser.add_argument("--run-count", type=int, default=10)
    parser.add_argument("--server-count", type=int, default=3)
    parser.add_argument("--gateway-count", type=int, default=3)
    parser.add_argument("--tenant-count", type=int, default=12)
    parser.add_argument("--load-fraction", type=float, default=0.7, help="of the measured peak")
    parser.add_argument("--repair-seconds", type=float, default=60, help="longest fault")
    parser.add_argument("--overload-seconds", type=float, default=3600)
    parser.add_argument("--busy-loop-count", type=int, default=8 * len(os.sched_getaffinity(0)))
    parser.add_argument("--disk-writer-count", type=int, default=4)
    return parser.parse_args()


@contextlib.asynccontextmanager
async def run_in_background(*coroutines: Coroutine) -> AsyncIterator[None]:
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        yield
        for task in tasks:
            task.cancel()


class Benchmark:
    def __init__(
        self, cluster: LocalCluster, failpoint_directory: Path, arguments: argparse.Namespace
    ) -> None:
        self._failpoint_directory = failpoint_directory
        self._cluster, self._arguments = cluster, arguments
        self._admin = cluster.create_admin_client()
        self._servers = sorted(cluster.get_servers())
        names = [f"tenant_{index}" for index in range(arguments.tenant_count)]
        for name, server in zip(names, itertools.cycle(self._servers)):
            cluster.run_json("tenant", "create", name, "--server", server)
        servers = PostgresServers(cluster)
        self._clients = [TenantClients(servers.wait_for_pooled_conninfo(name)) for name in names]

    async def run(self) -> None:
        await asyncio.gather(*(item.create_table() for item in self._clients))
        await self._calibrate_rates()
        gaps = defaultdict(list)
        async with run_in_background(*(item.write_rows() for item in self._clients)):
            if "overload" in self._arguments.faults:
                await self._measure_overload()
            faults = [fault for fault in self._arguments.faults if fault != "overload"]
            async with run_in_background(self._repeat_campaigns()):
                for fault in faults * self._arguments.run_count:
                    min_seconds = 0 if fault == "gateway_lost" else MIN_GAP_SECONDS
                    while (gap_seconds := await self._measure_fault(fault)) < min_seconds:
                        pass
                    gaps[fault].append(gap_seconds)
        for item in self._clients:
            await item.check_rows()
        summary = {fault: format_range(values, 1) for fault, values in gaps.items()}
        print(json.dumps({"gap_seconds": summary, "checked_write_count": self._count_writes()}))

    def _count_writes(self) -> int:
        return sum(len(item.acknowledgement_times) for item in self._clients)

    async def _calibrate_rates(self) -> None:
        """The peak is that of a closed loop without moves. The tenants' rates follow Zipf's law."""
        async with run_in_background(*(item.write_rows() for item in self._clients)):
            await asyncio.sleep(CALIBRATION_SECONDS)
        peak_rate = self._count_writes() / CALIBRATION_SECONDS
        weights = [1 / rank for rank in range(1, len(self._clients) + 1)]
        for item, weight in zip(self._clients, weights, strict=True):
            item.rate = self._arguments.load_fraction * peak_rate * weight / sum(weights)
        print(json.dumps({"peak_writes_per_second": round(peak_rate)}), flush=True)

    async def _repeat_campaigns(self) -> None:
        spec = {"kind": "rebuild", "servers": self._servers, "max_draining": 1}
        for index in itertools.count():
            path, operation = f"/v1/operations/rebuild-{index}", None
            while not (operation and operation["finished_at"]):
                await asyncio.sleep(0.5)
                request = ("GET", path) if operation else ("PUT", path, spec)
                with contextlib.suppress(ControlPlaneUnavailableError):
                    operation = await asyncio.to_thread(self._admin.send_request, *request)
            assert operation["state"] == "succeeded", operation

    def _choose_busy_server(self) -> str:
        def rank_server(view: dict) -> tuple:
            move_count = view["inbound_move_count"] + view["outbound_move_count"]
            return view["tenant_count"] > 1, move_count > 0, view["tenant_count"]

        return max(self._cluster.get_servers().values(), key=rank_server)["name"]

    def _stop_source_at_handoff(self, cleanup: contextlib.ExitStack) -> str:
        """Returns the target of the stopped agent's oldest move. `cleanup` resumes that agent."""
        directory = self._failpoint_directory
        servers = {item.find_process(): item.server for item in self._cluster.get_processes()}
        (directory / "arming").write_text("stop")
        (directory / "arming").rename(directory / HANDOFF_FAILPOINT)
        (marker,) = wait_until(lambda: [*directory.glob("*.hit.*")], "a move hands off", 600)
        marker.unlink()
        agent = psutil.Process(int(marker.suffix[1:]))
        wait_until(lambda: agent.status() == psutil.STATUS_STOPPED, "the source's agent stops")
        cleanup.callback(agent.resume)
        moves = retry_while_unavailable(lambda: self._admin.list_items("/v1/moves"))
        moves = [move for move in moves if move["source"] == servers[agent]]
        return min(moves, key=lambda m: (m["phase"] != "copying", m["started_at"]))["target"]

    def _start_fault(self, fault: str, repairs: contextlib.ExitStack) -> tuple[str, float]:
        with contextlib.ExitStack() as cleanup:
            is_target = fault == "target_lost"
            server = (
                self._stop_source_at_handoff(cleanup) if is_target else self._choose_busy_server()
            )
            victims = list_victims(self._cluster, fault, server)
            start_time = repairs.enter_context(inject_fault(fault, victims))
            return " ".join(map(str, victims)), start_time

    async def _wait_for_writes(self, start_time: float, timeout_seconds: float) -> None:
        while time.monotonic() < start_time + timeout_seconds:
            await asyncio.sleep(0.2)
            recent_time = max(start_time + 3, time.monotonic() - 1)
            if all(item.has_write_after(recent_time) for item in self._clients):
                return

    def _wait_for_cutover(self) -> None:
        def count_moves() -> int:
            moves = self._admin.list_items("/v1/moves", include_finished="true")
            return sum(move["phase"] == "succeeded" for move in moves)

        initial_count = retry_while_unavailable(count_moves)
        wait_until(lambda: count_moves() > initial_count, "a move succeeds without the gateway")

    async def _measure_fault(self, fault: str) -> float:
        for server in self._servers:
            await asyncio.to_thread(list_victims, self._cluster, fault, server)
        idle_sessions = [await item.open_idle_session() for item in self._clients]
        await asyncio.sleep(SETTLING_SECONDS)
        repairs = contextlib.ExitStack()
        try:
            victims, start_time = await asyncio.to_thread(self._start_fault, fault, repairs)
            wall_time = time.time() - (time.monotonic() - start_time)
            await self._wait_for_writes(start_time, self._arguments.repair_seconds)
            if fault == "gateway_lost":
                await asyncio.to_thread(self._wait_for_cutover)
        finally:
            await asyncio.to_thread(repairs.close)
        await self._wait_for_writes(start_time, 600)
        gap_seconds = max(item.compute_longest_gap(start_time) for item in self._clients)
        errors = sum((item.count_errors(start_time) for item in self._clients), Counter())
        ended_count = sum([not await has_survived(session) for session in idle_sessions])
        result = {"fault": fault, "gap_seconds": round(gap_seconds, 2), "errors": errors}
        result |= {"ended_idle_session_count": ended_count, "victims": victims, "time": wall_time}
        print(json.dumps(result), flush=True)
        return gap_seconds

    def _count_promotions(self) -> int:
        """A demotion counts too, because its successor may never be elected."""
        logs = (self._cluster.state_directory / "logs").glob("*-postgres-*")
        texts = [path.read_bytes() for path in logs]
        return sum(t.count(b"received promote request") + t.count(b"Demoting self") for t in texts)

    async def _measure_overload(self) -> None:
        arguments, start_time = self._arguments, time.monotonic()
        expected_count = self._count_promotions()
        counts = arguments.busy_loop_count, arguments.disk_writer_count
        with overload_machine(self._cluster.directory, *counts):
            while (elapsed_seconds := time.monotonic() - start_time) < arguments.overload_seconds:
                await asyncio.sleep(min(60, arguments.overload_seconds - elapsed_seconds))
                result = {
                    "seconds": round(time.monotonic() - start_time),
                    "failover_count": self._count_promotions() - expected_count,
                    "write_count": self._count_writes(),
                    "gap_seconds": max(c.compute_longest_gap(start_time) for c in self._clients),
                    "errors": sum((c.count_errors(start_time) for c in self._clients), Counter()),
                }
                print(json.dumps(result), flush=True)
        assert self._count_promotions() == expected_count, "the overload has caused a failover"


def main() -> None:
    arguments = parse_arguments()
    enter_private_namespaces()
    sys.setswitchinterval(0.0001)  # The clients would delay each system call of a fault by 5 ms.
    with tempfile.TemporaryDirectory() as failpoint_directory:
        fleet_keys = {
            "catalog": "etcd",
            "app_server_count": 0,
            "failpoint_directory": failpoint_directory,
            "gateway": {"count": arguments.gateway_count},
            "postgres": {"parameters": {"wal_keep_size": "64MB", "max_wal_size": "96MB"}},
            "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
        }
        with start_cluster(arguments, arguments.server_count, [], **fleet_keys) as cluster:
            asyncio.run(Benchmark(cluster, Path(failpoint_directory), arguments).run())


if __name__ == "__main__":
    main()
