"""The phases of a run. Each prints its figures as lines of JSON, once its history is checked."""

import argparse
import contextlib
import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec
import psutil

from benchmarks.latency import faults, summaries
from benchmarks.latency.large_table import LARGE_TABLE_BYTES, measure_alternating_reads
from benchmarks.overload import QUIET_LOAD, SERVER, OverloadBenchmark
from benchmarks.rebuild.measurement import print_progress
from benchmarks.rebuild.remote_fleet import publish_status
from benchmarks.rebuild.tenants import ZIPF_EXPONENT, generate_tenants
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.faults.rolling_rebuild import RollingRebuild
from tenantshift.verification.history import History, read_records
from tenantshift.verification.pause_probe import PROBE_INTERVAL_SECONDS
from tenantshift.verification.polling import DEFAULT_TIMEOUT_SECONDS, wait_until
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload
from tenantshift.verification.write_load import WriteLoad, check_final_values

PHASES = ["pause", "large-table", "faults", "overload"]
REBUILT_SERVER = "db-1"
PINNED_TENANT_COUNT = 30
PINNED_FILE_COUNT = 400
LOAD_PROCESS_COUNT = 4
CAPACITY_CLIENT_COUNT = 256
CAPACITY_SECONDS = 10.0
WARMUP_SECONDS = 3.0
OVERLOAD_CONNECTION_COUNT = 96
OVERLOAD_SECONDS = 8.0
FAULT_NOTICE_SECONDS = 1.5
RECOVERY_SECONDS = 2.0
LARGE_READ_TIMEOUT_SECONDS = 15.0
LARGE_TENANT, PROBED_TENANT = "large", "probed"


class LatencyTenants(NamedTuple):
    moving: list[SeededTenant]
    pinned: list[SeededTenant]
    loaded_names: list[str]  # pinned, and with most of the traffic


def list_tenants(options: argparse.Namespace) -> LatencyTenants:
    """The moving tenants are those of the rebuild benchmark, without its largest."""
    moving = generate_tenants(options)
    moving.remove(max(moving, key=lambda tenant: tenant.size_bytes))
    names = [f"pinned-{index}" for index in range(PINNED_TENANT_COUNT)]
    pinned = [
        SeededTenant(name, SERVER, PINNED_FILE_COUNT, 5000 * PINNED_FILE_COUNT)
        for name in (*names, *QUIET_LOAD.tenants, PROBED_TENANT)
    ]
    if "large-table" in options.phases:
        pinned.append(SeededTenant(LARGE_TENANT, SERVER, 1, LARGE_TABLE_BYTES))
    return LatencyTenants(moving, pinned, names)


def print_row(name: str, figures: dict[str, object]) -> None:
    print(json.dumps({"phase": name, **figures}), flush=True)


class LatencyMeasurement:
    def __init__(
        self, options: argparse.Namespace, tenants: LatencyTenants, cluster: LocalCluster
    ) -> None:
        self._options, self._tenants, self._cluster = options, tenants, cluster
        self._admin = cluster.create_admin_client()
        self._local_endpoints = self._select_app_servers(options.addresses[0])
        self._remote_endpoints = self._select_app_servers(options.addresses[1])
        self._load = WriteLoad(
            tenants=tenants.loaded_names,
            value_bytes=options.value_bytes,
            process_count=LOAD_PROCESS_COUNT,
        )
        self._overload = OverloadBenchmark(
            cluster, self._local_endpoints, self._load, self._measure_memory
        )

    def run_phases(self) -> None:
        print_progress("seeding")
        self._cluster.seed_tenants(self._tenants.moving + self._tenants.pinned)
        self._run_for_tenants(self._tenants.pinned, "pin")
        if self._options.phases != ["overload"]:
            self._measure_at_peak_traffic()
        if "overload" in self._options.phases:
            self._measure_overload()
        if violations := check_final_values(self._local_endpoints, self._overload.writes):
            raise SystemExit(f"the run has no result: {violations[:10]}")
        print_row("check", {"violation_count": 0})

    def _select_app_servers(self, address: str) -> Endpoints:
        endpoints = self._cluster.get_endpoints()
        urls = [url for url in endpoints.app_server_urls if urlsplit(url).hostname == address]
        return msgspec.structs.replace(endpoints, app_server_urls=urls)

    def _run_for_tenants(self, tenants: list[SeededTenant], *command: str) -> None:
        def run_command(tenant: SeededTenant) -> None:
            self._cluster.run_json("tenant", *command, tenant.name)

        with ThreadPoolExecutor() as executor:
            list(executor.map(run_command, tenants))

    @contextlib.contextmanager
    def _keep_rebuilding(self) -> Iterator[None]:
        rebuild = RollingRebuild(self._admin, [REBUILT_SERVER])
        with rebuild.keep_running():
            yield
        if violations := rebuild.cancel_operations():
            raise SystemExit(f"the run has no result: {violations}")

    def _measure_capacity(self) -> float:
        """Returns the requests per second that closed-loop clients get from the idle fleet."""
        with self._record_pinned_traffic(
            "capacity",
            1,
            closed_loop_client_count=CAPACITY_CLIENT_COUNT // LOAD_PROCESS_COUNT,
        ):
            time.sleep(WARMUP_SECONDS + CAPACITY_SECONDS)
            start = time.monotonic() - CAPACITY_SECONDS
        operations = History(read_records(self._cluster.directory / "capacity")).operations
        times = (item.completed_at - start for item in operations if not item.is_error)
        return sum(0 <= seconds < CAPACITY_SECONDS for seconds in times) / CAPACITY_SECONDS

    def _record_pinned_traffic(self, name: str, rate: float, **fields: object) -> Recording:
        """More processes would use more CPU time in all, of which the client has none to spare."""
        fields |= {"requests_per_second": rate, "max_rate_per_process": rate / LOAD_PROCESS_COUNT}
        fields |= {"max_probed_moves": 0, "move_poll_interval_seconds": 1}
        tenants = self._tenants.loaded_names
        return self._record_traffic(name, self._local_endpoints, tenants=tenants, **fields)

    def _record_traffic(self, name: str, endpoints: Endpoints, **fields: object) -> Recording:
        fields |= {"zipf_exponent": ZIPF_EXPONENT, "sample_interval_seconds": 2}
        workload = msgspec.convert(fields | {"seed": self._options.seed}, Workload)
        return Recording(endpoints, workload, self._cluster.directory / name)

    def _measure_at_peak_traffic(self) -> None:
        self._read_large_table("large-table on the idle fleet", DEFAULT_TIMEOUT_SECONDS)
        options, capacity = self._options, self._measure_capacity()
        rate = options.load_fraction * capacity
        print_row("traffic", {"capacity": round(capacity), "offered_per_second": round(rate)})
        probe_rate = (1 + options.probed_move_count) / PROBE_INTERVAL_SECONDS
        rate -= probe_rate + options.requests_per_second
        pinned = self._record_pinned_traffic("pinned", rate)
        moving = self._record_traffic(
            "moving",
            self._remote_endpoints,
            tenants=[tenant.name for tenant in self._tenants.moving],
            requests_per_second=options.requests_per_second,
            probed_tenants=[PROBED_TENANT],
            max_probed_moves=options.probed_move_count,
        )
        windows: list[summaries.Window] = []
        with pinned, moving:
            time.sleep(WARMUP_SECONDS)
            windows.append(self._observe_window("idle", options.idle_seconds))
            with self._keep_rebuilding():
                if "pause" in options.phases:
                    windows.append(self._observe_window("rebuild", options.pause_seconds))
                self._read_large_table("large-table", LARGE_READ_TIMEOUT_SECONDS)
                if "faults" in options.phases:
                    windows += self._observe_faults()
        print_progress("checking the history")
        for recording in (pinned, moving):
            if (report := recording.verify()).violations:
                raise SystemExit(f"the run has no result:\n{report.format_summary()}")
        for window in windows:
            figures = summaries.summarize_window(window, pinned.history, moving.history)
            print_row(window.name, figures)
        if "large-table" in options.phases:
            self._cluster.run_json("tenant", "delete", self._tenants.pinned.pop().name, "--yes")

    def _read_large_table(self, name: str, timeout_seconds: float) -> None:
        if "large-table" in self._options.phases:
            endpoints, tenants = self._local_endpoints, [PROBED_TENANT, LARGE_TENANT]
            print_row(name, measure_alternating_reads(endpoints, tenants, timeout_seconds))

    def _observe_window(self, name: str, seconds: float) -> summaries.Window:
        print_progress(name)
        start, before = time.monotonic(), self._cluster.get_servers()[SERVER]
        cpu_percent = psutil.cpu_percent(seconds)
        end, after = time.monotonic(), self._cluster.get_servers()[SERVER]
        has_failover = after["generation"] != before["generation"]
        return summaries.Window(name, start, end, has_failover, cpu_percent)

    def _observe_faults(self) -> Iterator[summaries.Window]:
        options, status = self._options, faults.LatencyHostStatus()
        with publish_status(options, lambda: status, options.status_port - 1):
            for name in options.faults:
                time.sleep(faults.FAULTS[name].steady_seconds - FAULT_NOTICE_SECONDS)
                self._cluster.wait_until_in_sync()
                wait_until(self._admin.list_moves, "a move is open")
                server = self._cluster.get_servers()[SERVER]
                standby = next(item for item in server["in_sync"] if item != server["primary"])
                members = {"primary": server["primary"], "standby": standby}
                start = faults.FaultStart(time.time() + FAULT_NOTICE_SECONDS, members)
                status.fault_starts.append(start)
                faults.sleep_until_unix_time(start.unix_time - summaries.CLOCK_MARGIN_SECONDS)
                yield self._observe_window(name, faults.FAULTS[name].end_seconds + RECOVERY_SECONDS)

    def _measure_memory(self) -> int:
        statuses = (faults.fetch_host_status(self._options, a) for a in self._options.addresses)
        return max(faults.measure_host_memory(self._cluster), *(s.peak_mib for s in statuses))

    def _measure_overload(self) -> None:
        """The capacity is that during the rebuild, before and after the overloads."""
        options, overload = self._options, self._overload
        self._cluster.wait_until_in_sync()
        with self._keep_rebuilding():
            count = OVERLOAD_CONNECTION_COUNT
            overload.run_phase("warmup", 1, connection_count=count)
            capacity = overload.run_phase("capacity", OVERLOAD_SECONDS, connection_count=count)
            for multiple in options.multiples:
                overload.run_phase(f"{multiple:g}x", OVERLOAD_SECONDS, rate=multiple * capacity)
            overload.run_phase("capacity", OVERLOAD_SECONDS, connection_count=count)
        if multiple := options.drain_multiple:
            wait_until(lambda: not self._admin.list_moves(), "the rebuild has ended")
            self._cluster.run_json("uncordon", REBUILT_SERVER)
            self._run_for_tenants(self._tenants.moving, "delete", "--yes")
            self._run_for_tenants(self._tenants.pinned, "unpin")
            overload.run_phase(
                f"drain at {multiple:g}x", options.drain_seconds, rate=multiple * capacity
            )
