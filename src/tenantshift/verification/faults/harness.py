"""Rebuilds a fleet repeatedly under skewed load while faults are injected one after another."""

import contextlib
import itertools
import json
import random
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec

from tenantshift.verification.checks.violation import Promise, Violation
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE, LocalCluster, SeededTenant
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.faults.injector import Fault, FaultInjector, FaultRole, is_applicable
from tenantshift.verification.faults.isolation import Isolation, enter_private_namespaces
from tenantshift.verification.faults.power_loss import mount_volatile_disks
from tenantshift.verification.faults.results import (
    FaultResult,
    assign_outages,
    assign_slowest_requests,
    check_response_time,
    check_single_fault,
    list_failovers,
)
from tenantshift.verification.faults.rolling_rebuild import RollingRebuild
from tenantshift.verification.faults.staging import StagingStep, hold_staging_step
from tenantshift.verification.faults.status import MAX_UNREPORTED_SECONDS, check_fault_reported
from tenantshift.verification.process import ClusterProcess
from tenantshift.verification.recording import Recording
from tenantshift.verification.report import Report
from tenantshift.verification.routes import check_cached_routes
from tenantshift.verification.workload import Workload

SERVERS = ("db-0", "db-1", "db-2", "db-3")
_INSTANCE_NAMES = [f"{server}-postgres-{index}" for server in SERVERS for index in range(3)]
_HOOK_NAME = "reinstall"
_REINSTALL = str(DEFAULT_EXECUTABLE), "server", "reinstall"
_SECONDS_BETWEEN_FAULTS = 1.5
_MEAN_OVERLAP_DELAY_SECONDS = 0.5
# Large values make the log wrap around, so that faults also hit checkpoints and compactions.
_MAX_VALUE_BYTES = 1_000_000
# Like a load balancer, a client retries on another app server after this time.
_REQUEST_TIMEOUT_SECONDS = 1.0
_RESPONSE_PROBE_FRACTION = 0.2


class HarnessSettings(msgspec.Struct, frozen=True, kw_only=True):
    """Each round injects each of `faults` into each of `roles` once, in random order.

    With `staging_steps`, it does so in each of those steps, on the server that is staging.
    """

    seed: int
    driver: str
    catalog: str
    faults: list[Fault]
    roles: list[FaultRole]
    staging_steps: list[StagingStep]
    rebuilt_version: int  # of PostgreSQL, with `staging_steps`
    round_count: int
    fault_seconds: float
    overlap_count: int
    tenant_count: int
    file_count: int
    requests_per_second: float


class FaultHarness:
    def __init__(
        self, settings: HarnessSettings, directory: Path, print_progress: Callable[[str], None]
    ) -> None:
        self._settings = settings
        self._print_progress = print_progress
        self._random = random.Random(settings.seed)
        self._failpoint_directory = directory.resolve() / "failpoints"
        fleet: dict[str, object] = {
            "catalog": settings.catalog,
            "gateway": {"default_pool_mode": "transaction"},
            "server_defaults": {
                "driver": settings.driver,
                "max_inbound_moves": 2,
                "max_outbound_moves": 3,
            },
            "servers": [{"name": name} for name in SERVERS],
        }
        if settings.staging_steps:  # Only a server that an erasing hook has built turns fsync off.
            self._failpoint_directory.mkdir()
            fleet |= {
                "failpoint_directory": str(self._failpoint_directory),
                "hooks": {
                    _HOOK_NAME: [*_REINSTALL, f"--postgres-version={settings.rebuilt_version}"]
                },
                "erasing_hooks": [_HOOK_NAME],
            }
        self._cluster = LocalCluster(directory, fleet)
        self._tenants = [
            SeededTenant(f"tenant-{index}", server, settings.file_count, settings.file_count * 2000)
            for index, server in zip(range(settings.tenant_count), itertools.cycle(SERVERS))
        ]
        self._violations: list[Violation] = []
        self._cleanup = contextlib.ExitStack()

    def run(self) -> tuple[Report, list[FaultResult]]:
        requires_isolation = any(fault.requires_isolation for fault in self._settings.faults)
        if requires_isolation:
            enter_private_namespaces()
        names = _INSTANCE_NAMES if Fault.POWER_LOSS in self._settings.faults else []
        disks = mount_volatile_disks(self._cluster.state_directory, names)
        with disks, self._cleanup, self._cluster as cluster:
            injector = self._create_injector(requires_isolation)
            cluster.seed_tenants(self._tenants)
            if Fault.OVERLOAD in self._settings.faults:
                injector.overload.seed_tenants(SERVERS)
                injector.overload.checks_responses = not self._settings.overlap_count
            self._set_file_budgets()
            recording, results = self._record_faults(injector)
            # The final check's requests would correct the routes through redirects.
            self._violations += check_cached_routes(cluster.get_endpoints())
            report = recording.verify()
            self._violations += check_seeded_rows(cluster.get_endpoints(), self._tenants)
            self._violations += injector.overload.list_violations()
            if (audit := cluster.run_command("audit")).returncode != 0:
                message = f"audit failed: {audit.stdout}{audit.stderr}"
                self._violations.append(Violation(Promise.TERMINATION, message))
        report.violations.extend(self._violations + injector.violations)
        assign_outages(results, recording.history.operations)
        assign_slowest_requests(results, recording.history.operations)
        for result in results:
            report.violations.extend(check_response_time(result))
            if self._settings.catalog == "etcd" and not self._settings.overlap_count:
                report.violations.extend(check_single_fault(result))
        return report, results

    def _create_injector(self, requires_isolation: bool) -> FaultInjector:
        if not requires_isolation:
            return FaultInjector(self._cluster, self._tenants, None, self._random)
        processes = self._cluster.get_processes()
        self._cluster.stop()
        isolation = Isolation(processes)
        self._cleanup.callback(isolation.unmount_filesystems)
        injector = FaultInjector(self._cluster, self._tenants, isolation, self._random)
        for process in processes:
            injector.start_process(process)
        self._cluster.start()
        return injector

    def _set_file_budgets(self) -> None:
        """Leaves little more capacity than a drain needs, so that the budgets constrain moves."""
        self._cluster.wait_until_in_sync()
        file_count = max(server["file_count"] for server in self._cluster.get_servers().values())
        file_budget = file_count * 8 // 5 + 20 * len(self._tenants)
        for server in SERVERS:
            self._cluster.run_json("server", "set", server, "--file-budget", file_budget)

    def _record_faults(self, injector: FaultInjector) -> tuple[Recording, list[FaultResult]]:
        settings, cluster = self._settings, self._cluster
        names = [tenant.name for tenant in self._tenants]
        workload = Workload(
            tenants=names,
            sql_tenants=names if settings.driver == "postgres" else [],
            requests_per_second=settings.requests_per_second,
            response_probes_per_second=settings.requests_per_second * _RESPONSE_PROBE_FRACTION,
            max_value_bytes=_MAX_VALUE_BYTES,
            key_count=100,
            max_probed_moves=2,
            request_timeout_seconds=_REQUEST_TIMEOUT_SECONDS,
            seed=settings.seed,
        )
        steps: Sequence[StagingStep | None] = settings.staging_steps or [None]
        cases = [
            (fault, role, step)
            for fault, role, step in itertools.product(settings.faults, settings.roles, steps)
            if is_applicable(fault, role, settings.driver)
        ] * settings.round_count
        self._random.shuffle(cases)
        rebuild = RollingRebuild(
            cluster.create_admin_client(),
            SERVERS,
            hook=_HOOK_NAME if settings.staging_steps else None,
        )
        recording = Recording(cluster.get_endpoints(), workload, cluster.directory / "history")
        results = []
        with recording:
            with rebuild.keep_running():
                for number, (fault, role, step) in enumerate(cases, start=1):
                    description = f"{fault} {role} {step or ''}".strip()
                    self._print_progress(f"fault {number} of {len(cases)}: {description}")
                    results.append(self._run_fault(injector, rebuild, fault, role, step))
            self._violations += rebuild.wait_for_completion()
        if (
            rebuild.catalog_recovery_count
            and settings.catalog == "etcd"
            and not settings.overlap_count
        ):
            message = "moves were paused for an operator although etcd never lost its quorum"
            self._violations.append(Violation(Promise.TERMINATION, message))
        return recording, results

    @contextlib.contextmanager
    def _wait_for_fault_point(
        self,
        injector: FaultInjector,
        rebuild: RollingRebuild,
        fault: Fault,
        role: FaultRole,
        step: StagingStep | None,
    ) -> Iterator[ClusterProcess]:
        """Yields the process to fail, while its server takes part in a move or is in `step`."""
        if step is not None:
            with hold_staging_step(self._cluster, self._failpoint_directory, step) as server:
                process = injector.choose_process(role, server)
                injector.prepare_fault(fault, process)
                yield process
            return
        process = injector.choose_process(role)
        injector.prepare_fault(fault, process)
        time.sleep(self._random.uniform(0.5, 1.5) * _SECONDS_BETWEEN_FAULTS)
        self._cluster.wait_until_in_sync()
        rebuild.wait_for_move(process.server)
        yield process

    def _run_fault(
        self,
        injector: FaultInjector,
        rebuild: RollingRebuild,
        fault: Fault,
        role: FaultRole,
        step: StagingStep | None,
    ) -> FaultResult:
        with contextlib.ExitStack() as active_faults:
            with self._wait_for_fault_point(injector, rebuild, fault, role, step) as process:
                initial_servers = self._cluster.get_servers()
                overlapping_faults = self._choose_overlapping_faults(process)
                active_faults.enter_context(injector.inject_fault(fault, process))
            for overlapping in overlapping_faults:
                time.sleep(self._random.expovariate(1 / _MEAN_OVERLAP_DELAY_SECONDS))
                self._print_progress("  overlapping: {} {}".format(*overlapping))
                active_faults.enter_context(injector.inject_fault(*overlapping))
            self._hold_fault(injector, fault, role, process)
        for other in self._cluster.get_processes():
            if not other.is_running():
                message = f"{other} exited during fault={fault} of {process}"
                self._violations.append(Violation(Promise.TERMINATION, message))
                injector.start_process(other)
        self._cluster.start()  # Waits until every process is healthy.
        self._cluster.wait_until_in_sync()
        failovers = list_failovers(initial_servers, self._cluster.get_servers())
        failed_server = None if fault is Fault.OVERLOAD else process.server
        unrelated = [server for server in failovers if server != failed_server]
        result = FaultResult(fault, role, process.name, time.monotonic(), unrelated)
        failed_roles = {process.role, *(other.role for _, other in overlapping_faults)}
        result.affects_app_server = FaultRole.APP_SERVER in failed_roles
        return result

    def _hold_fault(
        self, injector: FaultInjector, fault: Fault, role: FaultRole, process: ClusterProcess
    ) -> None:
        """Waits for `fault_seconds`. An overlapping fault could hide this one from `status`."""
        seconds = self._settings.fault_seconds
        ends_at = time.monotonic() + seconds
        if seconds >= MAX_UNREPORTED_SECONDS and not self._settings.overlap_count:
            injector.maintain_fault(fault, process, MAX_UNREPORTED_SECONDS)
            status = self._cluster.run_command("status", "--json")
            problems = json.loads(status.stdout).get("problems") or [status.stderr]
            self._violations += check_fault_reported(fault, role, process, problems)
        time.sleep(max(ends_at - time.monotonic(), 0))

    def _choose_overlapping_faults(
        self, first_process: ClusterProcess
    ) -> list[tuple[Fault, ClusterProcess]]:
        """The promises assume one damaged disk at a time, so these faults leave disks intact."""
        faults = [
            item
            for item in self._settings.faults
            if not item.affects_disk and item is not Fault.OVERLOAD
        ] or [Fault.KILL]
        processes = [item for item in self._cluster.get_processes() if item is not first_process]
        chosen = self._random.sample(processes, self._settings.overlap_count)
        return [(self._random.choice(faults), process) for process in chosen]
