"""The part of a fleet that runs on this host."""

import contextlib
import errno
import math
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec
import psutil

from tenantshift.gateway.handover import has_handover_socket
from tenantshift.launcher.fleet import ServerConfig
from tenantshift.launcher.fleet_file import check_durability
from tenantshift.launcher.layout import Deployment, Layout, ProcessSpec
from tenantshift.launcher.process_specs import build_process_specs
from tenantshift.launcher.processes import (
    POLL_INTERVAL_SECONDS,
    describe_exit,
    find_processes,
    is_process_running,
    is_replaced,
    start_process,
)
from tenantshift.launcher.registration import (
    build_server_spec,
    describe_server_problem,
    register_server,
)
from tenantshift.launcher.state import (
    ClusterFile,
    ProcessEndpoint,
    ProcessRecord,
    ProcessRole,
    StateDirectory,
    write_json_file,
)
from tenantshift.launcher.zones import get_host_zones
from tenantshift.protocol.admin import RegionView, ServerView
from tenantshift.protocol.errors import TRANSIENT_ERRORS, NotFoundError, RefusedError
from tenantshift.protocol.postgres import OWNER_ROLE
from tenantshift.protocol.problems import ASYNCHRONOUS_COMMITS, HANDOFF_UNKNOWN
from tenantshift.protocol.types import ServerState
from tenantshift.runtime.admin_client import AdminClient
from tenantshift.runtime.admin_transport import HttpTransport
from tenantshift.runtime.credentials import read_credentials
from tenantshift.runtime.tls import CA_FILE_NAME

T = TypeVar("T")

NOTE_INTERVAL_SECONDS = 10.0
# The orchestrators learn of a member's restart from its next heartbeats.
HEARTBEAT_DELAY_SECONDS = 1.5
# A lost catalog gets its servers back from their heartbeats; registering them would race that.
RECOVERY_DELAY_SECONDS = 15.0
# A member reports only to the orchestrators in its flags. After this, others are asked too.
FALLBACK_DELAY_SECONDS = 5.0
_ADDRESS_FLAGS = ("--orchestrator-addresses=", "--connection-string=")


class Cluster:
    """The caller holds the lock of `state`."""

    def __init__(self, state: StateDirectory, deployment: Deployment) -> None:
        self._state = state
        self._deployment = deployment
        self.file = _build_cluster_file(state, deployment)
        self._processes: dict[str, psutil.Process] = {}
        self._start_times: dict[str, float] = {}  # of the processes that this object started
        self._recovery_deadline = self._fallback_time = self._hold_deadline = math.inf
        self.is_changing_addresses = False
        """Members on other hosts may be unable to become healthy before their own `restart`."""
        self.tolerated_problem: str | None = None
        self._transport = HttpTransport(self.file.admin_token, self.file.ca_file)
        self._clients = {
            region: AdminClient(region, urls, self._transport)
            for region, urls in self.file.get_region_urls().items()
        }
        for client in self._clients.values():
            client.read_retry_seconds = 0

    def save_files(self) -> None:
        running = find_processes(self._state) | self._processes
        for record in self.file.processes:
            record.pid = running[record.name].pid if record.name in running else None
        write_json_file(self._state.deployment_file, self._deployment)
        try:
            write_json_file(self._state.cluster_file, self.file)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self._has_only_new_pids():
                raise

    def _has_only_new_pids(self) -> bool:
        """No command depends on the stored PIDs."""
        stored = self._state.read_cluster_file()
        for old, new in zip(stored.processes, self.file.processes, strict=False):
            old.pid = new.pid
        return stored == self.file

    def start_processes(
        self, names: Collection[str] | None = None, *, clears_stop_marks: bool = True
    ) -> list[str]:
        """Start those of `names` (default: all) that are not running, and return them."""
        check_durability(self._deployment.fleet)  # An earlier release may have stored the fleet.
        write_json_file(self._state.deployment_file, self._deployment)
        running = find_processes(self._state)
        started_names = []
        for record in self.file.processes:
            if names is not None and record.name not in names:
                continue
            if clears_stop_marks:
                self._state.unmark_stopped(record.name)
            if record.name in running:
                self._processes[record.name] = running[record.name]
            else:
                self._start_process(record)
                started_names.append(record.name)
        self.save_files()
        return started_names

    def replace_gateway(self, name: str) -> bool:
        """Start a process that takes over the ports of a healthy gateway, which keeps its clients.

        Return False if `name` is no such gateway, and so must be stopped first.
        """
        (record,) = (item for item in self.file.processes if item.name == name)
        if record.role != ProcessRole.GATEWAY or self._check_process(record):
            return False
        old = find_processes(self._state).get(name)
        if old is None or not has_handover_socket(Path(record.data_dir)):
            return False
        self._start_process(record)
        while is_process_running(old) and not is_replaced(self._state, name, old):
            if not is_process_running(self._processes[name]):
                raise RefusedError(f"{describe_exit(record)}. Its former process still serves")
            time.sleep(POLL_INTERVAL_SECONDS)
        return True

    def _start_process(self, record: ProcessRecord) -> None:
        directory = Path(self._deployment.working_directory)
        self._processes[record.name] = start_process(
            record, directory if directory.is_dir() else self._state.path
        )
        self._start_times[record.name] = self._processes[record.name].create_time()

    def list_outdated_processes(self, prefixes: tuple[str, ...] = ("",)) -> list[str]:
        """Return the running processes whose flags with `prefixes` are not the current fleet's."""

        def select_flags(argv: list[str]) -> list[str]:
            return [flag for flag in argv[1:] if flag.startswith(prefixes)]

        expected = {record.name: select_flags(record.argv) for record in self.file.processes}
        return [
            name
            for name, process in find_processes(self._state).items()
            if select_flags(process.info["cmdline"]) != expected.get(name)
        ]

    def has_outdated_addresses(self) -> bool:
        names = {record.name for record in self.file.processes}
        return not names.isdisjoint(self.list_outdated_processes(_ADDRESS_FLAGS))

    def list_unhealthy_outdated_members(self) -> list[str]:
        """Return the servers' members that may need the new addresses to become healthy."""
        outdated_names = self.list_outdated_processes()
        return [
            record.name
            for record in self.file.processes
            if record.role in (ProcessRole.DB_SERVER, ProcessRole.PATRONI_ETCD)
            if record.name in outdated_names and self._check_process(record)
        ]

    def check_redundancy(self, name: str) -> None:
        """Refuse to stop a healthy member of a server or catalog that already lacks another."""
        processes = {p.name: p for p in (*self.file.processes, *self.file.remote_processes)}
        own = processes.pop(name)
        replicated_roles = ProcessRole.CATALOG, ProcessRole.DB_SERVER, ProcessRole.PATRONI_ETCD
        if own.role not in replicated_roles or self._check_process(own):
            return
        for peer in processes.values():
            is_member = (peer.role, peer.region, peer.server) == (own.role, own.region, own.server)
            if is_member and (problem := self._check_process(peer)):
                raise RefusedError(
                    f"restarting {name} could cause an outage, because {problem}. Repair that "
                    f"first, or run `tenantshift down {name}` and `tenantshift up`."
                )

    def wait_until_healthy(
        self, timeout_seconds: float | None, print_note: Callable[[str], None]
    ) -> None:
        """Wait for the processes given to `start_processes`, and register their servers."""
        started_at = time.monotonic()
        next_note_seconds = NOTE_INTERVAL_SECONDS
        for problem in self._poll_problems():
            self._check_processes()
            elapsed_seconds = time.monotonic() - started_at
            if elapsed_seconds > (math.inf if timeout_seconds is None else timeout_seconds):
                raise RefusedError(
                    f"timed out after {timeout_seconds:g} s: {problem}. The processes are still "
                    f"running, and their logs are in {self._state.log_directory}"
                )
            if elapsed_seconds > next_note_seconds:
                print_note(f"Waiting: {problem}")
                next_note_seconds = elapsed_seconds + NOTE_INTERVAL_SECONDS
            with self._state.release_process_lock():
                time.sleep(min(0.05 + elapsed_seconds / 30, 2.0))
        self.save_files()

    def check_accepted_durability(self) -> None:
        """Raise if an existing server of this host can lose commits that nobody has given up."""
        names = {record.server for record in self._list_records()}
        servers = [s for s in self._deployment.fleet.servers if s.name in names]
        for region in {server.region for server in servers if server.connection_string}:
            for problem in self._clients[region].call("GET", "/v1/region", RegionView).problems:
                if problem.kind == ASYNCHRONOUS_COMMITS and problem.server in names:
                    raise RefusedError(
                        f"{problem.message}. It runs, but gets no tenants: {problem.next_step}"
                    )

    def _list_records(self) -> list[ProcessRecord]:
        return [record for record in self.file.processes if record.name in self._processes]

    def _check_processes(self) -> None:
        for record in self._list_records():
            if is_process_running(self._processes[record.name]):
                continue
            if record.name in self._state.list_stopped_names():
                raise RefusedError(f"{record.name} was stopped by `tenantshift down`")
            other = find_processes(self._state).get(record.name)
            if record.name in self._start_times:
                if other is None or other.create_time() > self._start_times[record.name]:
                    raise RefusedError(describe_exit(record))
                del self._start_times[record.name]  # It was a duplicate of `other`.
            if other:  # Usually `supervise` has restarted it.
                self._processes[record.name] = other
            else:
                self._start_process(record)  # It was already exiting when it was found.

    def _poll_problems(self) -> Iterator[str]:
        """Yield the first reason why the cluster is not healthy, until there is none."""
        records = self._list_records()
        for record in records:
            yield from _poll_check(self._check_process, record)
        registered = self._deployment.registered_servers
        if any(r.server in registered and r.name in self._start_times for r in records):
            time.sleep(HEARTBEAT_DELAY_SECONDS)
        self._recovery_deadline = time.monotonic() + RECOVERY_DELAY_SECONDS
        server_names = {record.server for record in records}
        servers = [s for s in self._deployment.fleet.servers if s.name in server_names]
        for server in servers:
            yield from _poll_check(self._register_server, server)
        self._fallback_time = time.monotonic() + FALLBACK_DELAY_SECONDS
        for server in servers:
            yield from _poll_check(self._check_server, server)
        self._hold_deadline = time.monotonic() + FALLBACK_DELAY_SECONDS
        for record in records:
            if record.role in (ProcessRole.ORCHESTRATOR, ProcessRole.CATALOG):
                yield from _poll_check(self._check_region, record)

    def _check_process(self, record: ProcessEndpoint) -> str | None:
        try:
            self._transport.check_health(record.url)
        except TRANSIENT_ERRORS as error:
            return f"{record.name} is not ready ({error})"
        return None

    def _register_server(self, server: ServerConfig) -> None:
        spec = build_server_spec(server, get_host_zones(self._deployment.fleet))
        previous = self._deployment.registered_servers.get(server.name)
        may_create = previous is None or time.monotonic() > self._recovery_deadline
        register_server(self._clients[server.region], spec, previous, may_create=may_create)
        if previous != spec:  # Saved now, because the wait for health may time out.
            self._deployment.registered_servers[server.name] = spec
            write_json_file(self._state.deployment_file, self._deployment)

    def _check_server(self, server: ServerConfig) -> str | None:
        client, path = self._clients[server.region], f"/v1/servers/{server.name}"
        view = client.get(path, ServerView)
        problem = describe_server_problem(view)
        if view.state == ServerState.QUARANTINED:
            if time.monotonic() > self._recovery_deadline:
                raise RefusedError(problem)
            return problem
        if problem is None or view.state == ServerState.REBUILDING:
            return None
        if time.monotonic() < self._fallback_time:
            return problem
        views = [view, *self._read_all_views(client, path)]
        if not all(map(describe_server_problem, views)):
            return None
        if self.is_changing_addresses and any(map(self._are_own_members_ready, views)):
            self.tolerated_problem = problem
            return None
        return problem

    def _read_all_views(self, client: AdminClient, path: str) -> Iterator[ServerView]:
        for url in client.urls:
            single_client = AdminClient(client.region, [url], self._transport)
            single_client.read_retry_seconds = 0
            with contextlib.suppress(*TRANSIENT_ERRORS):
                yield single_client.get(path, ServerView)

    def _are_own_members_ready(self, view: ServerView) -> bool:
        names = {record.name for record in self._list_records()}
        names -= set(self.list_outdated_processes(_ADDRESS_FLAGS))
        members = [member for member in view.members if member.name in names]
        return all(member.healthy and member.name in view.in_sync for member in members)

    def _check_region(self, record: ProcessRecord) -> str | None:
        """Restarted servers hold their tenants until all have confirmed a restarted catalog."""
        view = self._clients[record.region].get("/v1/region", RegionView)
        holds = (p.message for p in view.problems if p.kind == HANDOFF_UNKNOWN and not p.subject)
        is_waiting = time.monotonic() < self._hold_deadline
        return view.recovery_reason or (next(holds, None) if is_waiting else None)


def _poll_check(check: Callable[[T], str | None], subject: T) -> Iterator[str]:
    while True:
        try:
            problem = check(subject)
        except (*TRANSIENT_ERRORS, NotFoundError) as error:
            problem = str(error)
        if problem is None:
            return
        yield problem


def _build_cluster_file(state: StateDirectory, deployment: Deployment) -> ClusterFile:
    layout = Layout(deployment, state)
    specs = build_process_specs(layout)
    credentials = read_credentials(state.credentials_file)
    has_postgres = any(spec.identity.role == ProcessRole.GATEWAY for spec in specs)
    return ClusterFile(
        admin_token=credentials.admin_tokens[0],
        read_only_token=credentials.read_only_tokens[0],
        data_token=credentials.data_tokens[0],
        postgres_password=credentials.passwords[OWNER_ROLE] if has_postgres else msgspec.UNSET,
        ca_file=str(state.tls_directory / CA_FILE_NAME) if deployment.fleet.uses_tls else None,
        processes=[_build_record(layout, s) for s in specs if s.identity.host == deployment.host],
        remote_processes=[
            _build_endpoint(layout, s) for s in specs if s.identity.host != deployment.host
        ],
    )


def _build_endpoint(layout: Layout, spec: ProcessSpec) -> ProcessEndpoint:
    return ProcessEndpoint(
        **msgspec.structs.asdict(spec.identity),
        url=layout.get_url(spec.identity),
        rpc_address=spec.settings.rpc_address,
    )


def _build_record(layout: Layout, spec: ProcessSpec) -> ProcessRecord:
    return ProcessRecord(
        **msgspec.structs.asdict(_build_endpoint(layout, spec)),
        data_dir=str(layout.get_data_directory(spec.identity)),
        log_file=str(layout.state.log_directory / f"{spec.identity.name}.log"),
        argv=spec.build_argv(),
    )
