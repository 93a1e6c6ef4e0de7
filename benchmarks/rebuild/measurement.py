"""Seeds a running fleet, times its rebuild under traffic, and checks the result."""

import argparse
import contextlib
import os
import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import msgspec

from benchmarks.rebuild.local_fleet import ReportReader
from benchmarks.rebuild.result import MAX_IMBALANCE, RebuildResult, ServerSample
from benchmarks.rebuild.tenants import ZIPF_EXPONENT, compute_load_weights, measure_imbalance
from benchmarks.threads import run_in_background
from tenantshift.verification.admin_client import ControlPlaneUnavailableError
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.guards import (
    measure_idle_pause,
    measure_move_impacts,
    measure_server_latencies,
    summarize_durations,
)
from tenantshift.verification.history import History, read_records
from tenantshift.verification.polling import wait_until
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

SERVER_SAMPLE_INTERVAL_SECONDS = 0.25
IDLE_PROBE_TENANT_COUNT = 2


def print_progress(message: str) -> None:
    print(f"[{time.strftime('%H:%M:%S')}] {message}", file=sys.stderr)


class RebuildMeasurement:
    def __init__(
        self,
        options: argparse.Namespace,
        tenants: list[SeededTenant],
        cluster: LocalCluster,
        read_reports: ReportReader,
    ) -> None:
        self._options, self._tenants, self._cluster = options, tenants, cluster
        self._read_reports = read_reports
        self._admin = cluster.create_admin_client()
        self._workload = Workload(
            tenants=[tenant.name for tenant in tenants],
            requests_per_second=options.requests_per_second,
            zipf_exponent=ZIPF_EXPONENT,
            max_probed_moves=options.probed_move_count,
            sample_interval_seconds=1,
            seed=options.seed,
        )

    def run_measurement(self) -> RebuildResult:
        options, cluster = self._options, self._cluster
        print_progress(f"seeding {sum(tenant.file_count for tenant in self._tenants)} files")
        cluster.seed_tenants(self._tenants)
        os.sync()
        initial_epochs = self._read_tenant_field("epoch")
        print_progress("warming up")
        with self._record_traffic("warm-up"):
            time.sleep(options.idle_seconds / 4)
        with self._record_traffic("history") as recording, self._sample_servers() as samples:
            time.sleep(options.idle_seconds)
            print_progress(f"rebuilding {', '.join(options.rebuilt_servers)}")
            started_at = time.time()
            self._rebuild_servers()
            finished_at = time.time()
        imbalances = self._measure_imbalances()
        machines = self._read_reports()
        print_progress(f"checking the run, which took {finished_at - started_at:.1f} s")
        with ThreadPoolExecutor(1) as executor:
            endpoints = cluster.get_endpoints()
            row_check = executor.submit(check_seeded_rows, endpoints, self._sample_tenants())
            report = recording.verify()
            report.violations.extend(row_check.result())
        self._check_servers_were_emptied(initial_epochs)
        print_progress("auditing")
        cluster.run_json("audit")
        print_progress("probing the idle fleet")
        impacts = measure_move_impacts(recording.history)
        return RebuildResult(
            driver=options.driver,
            started_at=started_at,
            finished_at=finished_at,
            converted_tenant_count=sum(t.server in options.rebuilt_servers for t in self._tenants),
            imbalances=imbalances,
            report=report,
            server_latencies=measure_server_latencies(recording.history),
            pause=summarize_durations([item.write_pause_seconds for item in impacts] or [0]),
            idle_pause_p99_ms=self._measure_idle_pause(),
            has_network=bool(options.addresses),
            server_samples=samples,
            machines=machines,
        )

    def _record_traffic(self, name: str, **changes: object) -> Recording:
        workload = msgspec.structs.replace(self._workload, **changes)
        return Recording(self._cluster.get_endpoints(), workload, self._cluster.directory / name)

    @contextlib.contextmanager
    def _sample_servers(self) -> Iterator[list[ServerSample]]:
        samples: list[ServerSample] = []

        def run_sampling(is_stopped: Event) -> None:
            while not is_stopped.wait(SERVER_SAMPLE_INTERVAL_SECONDS):
                with contextlib.suppress(ControlPlaneUnavailableError):
                    views = [view | {"time": time.time()} for view in self._admin.list_servers()]
                    samples.extend(msgspec.convert(views, list[ServerSample]))

        with run_in_background(run_sampling):
            yield samples

    def _rebuild_servers(self) -> None:
        """Returns when the fleet is balanced and the retired copies are deleted or erased."""
        options = self._options
        arguments = ["--max-unavailable", options.max_unavailable, *options.rebuild_option]
        arguments += ["--hook", "convert"] if options.hook_seconds else []
        self._cluster.run_json("rebuild", *options.rebuilt_servers, *arguments)
        if max(imbalances := self._measure_imbalances().values()) > MAX_IMBALANCE:
            print_progress(f"rebalancing, because {imbalances=}")
            self._cluster.run_json("rebalance")
        wait_until(lambda: not self._has_retired_copies(), "the retired copies are deleted")

    def _has_retired_copies(self) -> bool:
        if self._admin.list_moves():
            return True
        copies = {name for machine in self._read_reports() for name in machine.copies}
        return len(copies) > len({name.partition(".")[0] for name in copies})

    def _read_tenant_field(self, field: str) -> dict[str, str]:
        return {tenant["name"]: tenant[field] for tenant in self._admin.list_items("/v1/tenants")}

    def _measure_imbalances(self) -> dict[str, float]:
        """Uses the seeded files and the offered load, not the servers' reports."""
        placements = self._read_tenant_field("server")
        weights = {
            "files": {tenant.name: tenant.file_count for tenant in self._tenants},
            "load": compute_load_weights(self._tenants),
        }
        return {
            name: measure_imbalance(values, placements, self._options.servers)
            for name, values in weights.items()
        }

    def _sample_tenants(self) -> list[SeededTenant]:
        moved = [item for item in self._tenants if item.server in self._options.rebuilt_servers]
        count = min(len(moved), self._options.checked_tenant_count)
        return random.Random(self._options.seed).sample(moved, count)

    def _check_servers_were_emptied(self, initial_epochs: dict[str, str]) -> None:
        epochs = self._read_tenant_field("epoch")
        for name, server, *_ in self._tenants:
            if server in self._options.rebuilt_servers and epochs[name] == initial_epochs[name]:
                sys.exit(f"tenant {name} never left the rebuilt server {server}")

    def _measure_idle_pause(self) -> float:
        """Follows the rebuild, because the probe would make its tenants look busy."""
        probed_tenants = self._workload.tenants[-IDLE_PROBE_TENANT_COUNT:]
        with self._record_traffic("idle", probed_tenants=probed_tenants):
            time.sleep(self._options.idle_seconds * 0.75)
        return measure_idle_pause(History(read_records(self._cluster.directory / "idle"))).p99_ms
