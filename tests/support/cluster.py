"""A cluster of real processes for tests."""

import contextlib
import functools
import itertools
import json
from collections import Counter

import msgspec

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.polling import retry_while_unavailable, wait_until
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload
from tests.support.data_api import DataApi
from tests.support.failpoints import Failpoint

LOG_TAIL_LINE_COUNT = 25
# An orchestrator waits up to 5 s for each silent agent of a server, of which there can be three.
TENANT_LIST_TIMEOUT_SECONDS = 20.0
# A tenant with this many files is copied by a worker process. Pausing that worker at
# COPY_FAILPOINT holds a move in its copy phase while both servers stay responsive.
BULK_FILE_COUNT = 50
COPY_FAILPOINT = "storage.before_pulled_manifest"


def create_fleet(server_count=3, **overrides):
    """Servers `db-0`... with one member each, and no rebalancer. `overrides` are fleet keys.

    Tenants have transaction pooling, so that a test's connections outlast moves.
    """
    gateway = {"default_pool_mode": "transaction", **overrides.get("gateway", {})}
    return {
        "servers": [{"name": f"db-{index}"} for index in range(server_count)],
        "rebalancer": {"enabled": False},
        **overrides,
        "gateway": {key: value for key, value in gateway.items() if value is not None},
        "server_defaults": {"replica_count": 1, **overrides.get("server_defaults", {})},
    }


class PausedOperation:
    def __init__(self, cluster, command):
        self._cluster = cluster
        self._command = command

    @functools.cached_property
    def id(self):
        stdout, stderr = self._command.communicate()
        assert self._command.returncode == 0, stderr
        return json.loads(stdout)["id"]

    def assert_ends_in(self, expected_state):
        self._cluster.assert_operation_reaches(self.id, expected_state)


class Cluster(LocalCluster):
    """Adds failpoints, traffic and assertions to `LocalCluster`."""

    def __init__(self, directory, fleet):
        self._failpoint_directory = directory.resolve() / "failpoints"
        super().__init__(directory, {"failpoint_directory": str(self._failpoint_directory)} | fleet)
        self._failpoint_directory.mkdir()
        self.keeps_directory = False
        self.adopted_instances = {}  # by name; see `run_asynchronous_cluster`
        self._seeded_tenants = {}
        self._counter = itertools.count()

    def start(self):
        for instance in self.adopted_instances.values():
            instance.start()
        super().start()

    def get_process(self, name):
        return self.adopted_instances.get(name) or super().get_process(name)

    def create_tenants(self, server, count=1, file_count=4, size_bytes=None):
        """Seeds tenants with new names, and returns the names."""
        size_bytes = file_count * 1000 if size_bytes is None else size_bytes
        names = [f"tenant-{next(self._counter)}" for _ in range(count)]
        tenants = {name: SeededTenant(name, server, file_count, size_bytes) for name in names}
        self.seed_tenants(tenants.values())
        self._seeded_tenants |= tenants
        return names

    def get_data_api(self, process=None):
        """`process` is an app server (by default the first) or a member."""
        process = process or self.get_processes("app_server")[0]
        return DataApi(process.url, self.get_endpoints())

    def get_tenants(self):
        """The first attempt soon skips a paused orchestrator. Retries wait for silent agents."""
        retry_client = CheckerAdminClient(self.get_endpoints(), TENANT_LIST_TIMEOUT_SECONDS)
        clients = itertools.chain([self.create_admin_client()], itertools.repeat(retry_client))
        tenants = retry_while_unavailable(lambda: next(clients).list_items("/v1/tenants"))
        return {tenant["name"]: tenant for tenant in tenants}

    def list_moves(self, **query):
        """Returns open and finished moves in epoch order. `query` is, for example, `tenant`."""
        admin = self.create_admin_client()
        moves = retry_while_unavailable(
            lambda: admin.list_items("/v1/moves", include_finished="true", **query)
        )
        return sorted(moves, key=lambda move: move["epoch"])

    def start_operation(self, *arguments):
        """Runs a command such as `drain db-0` with `--detach`, and returns the operation's ID."""
        return self.run_json(*arguments, "--detach")["id"]

    def wait_for_operation(self, operation_id, *states):
        """Returns the operation once it is in one of `states`, or has ended."""
        admin = self.create_admin_client()
        states = (*states, "succeeded", "failed", "cancelled")

        def find_operation():
            operation = admin.send_request("GET", f"/v1/operations/{operation_id}")
            return operation if operation["state"] in states else None

        return wait_until(find_operation, f"operation {operation_id} is in {states=}", 600)

    def assert_operation_reaches(self, operation_id, expected_state):
        operation = self.wait_for_operation(operation_id, expected_state)
        assert operation["state"] == expected_state, str(operation)

    def wait_for_write(self, tenant, expected_server):
        """Waits until a write through each app server succeeds on `expected_server`."""

        def is_writable(process):
            response = self.get_data_api(process).put_row(tenant, "load-0", "marker", b"value")
            return response.headers.get("tenant-server") == expected_server

        app_servers = self.get_processes("app_server")
        wait_until(lambda: all(map(is_writable, app_servers)), f"{tenant} is on {expected_server}")

    def arm_failpoint(self, name, action="kill"):
        """`action` is `kill`, `stop`, `suspend` or `sleep SECONDS`."""
        return Failpoint(self._failpoint_directory, name, action)

    @contextlib.contextmanager
    def pause_operation_at(self, failpoint_name, *arguments):
        """Starts an operation and yields it while a process is paused at the failpoint."""
        failpoint = self.arm_failpoint(failpoint_name, "stop")
        # The paused process can be one that the command's reply depends on.
        with self.start_command(*arguments, "--detach", "--json") as command:
            operation = PausedOperation(self, command)
            with failpoint.keep_paused():
                yield operation
            assert operation.id

    @contextlib.contextmanager
    def suspend_operation_at(self, failpoint_name, *arguments):
        """Like `pause_operation_at`, but the process's other tasks continue, so no peer takes over.

        Use this to arrange an order of events, and `pause_operation_at` if the pause is the fault.
        """
        failpoint = self.arm_failpoint(failpoint_name, "suspend")
        with self.start_command(*arguments, "--detach", "--json") as command:
            operation = PausedOperation(self, command)
            with failpoint.keep_suspended():
                assert operation.id
                yield operation

    @contextlib.contextmanager
    def check_traffic(self, tenants, requests_per_second=100, app_servers=None, **workload_options):
        """Runs traffic during the block, then asserts every promise and the seeded contents.

        Repair all faults inside the block. Afterwards the yielded recording has `report` and
        `history`. `workload_options` are fields of `Workload`.
        """
        workload = Workload(
            tenants=list(tenants),
            requests_per_second=requests_per_second,
            **{"key_count": 50, "max_probed_moves": 1} | workload_options,
        )
        directory = self.directory / f"history-{next(self._counter)}"
        urls = [process.url for process in app_servers or self.get_processes("app_server")]
        endpoints = msgspec.structs.replace(self.get_endpoints(), app_server_urls=urls)
        with Recording(endpoints, workload, directory) as recording:
            yield recording
        recording.report = report = recording.verify()
        assert not report.violations, report.format_summary()
        assert report.request_count > 0
        self.assert_seeded_rows(tenants, endpoints)

    def assert_seeded_rows(self, tenants, endpoints=None):
        seeded = [self._seeded_tenants[name] for name in tenants if name in self._seeded_tenants]
        assert check_seeded_rows(endpoints or self.get_endpoints(), seeded)[:5] == []

    def assert_converged(self):
        """Asserts that no move, reservation or orphan directory remains, and that audit passes."""
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not self.list_unreleased_resources(), "resources are released")
        assert self.list_unreleased_resources() == []
        self.run_json("audit")

    def list_unreleased_resources(self):
        """Describes open moves, reservations, and differences between disks and placements."""
        servers = self.get_servers()
        problems = retry_while_unavailable(self.create_admin_client().list_moves)
        problems += [
            f"{name} has {field}={server[field]}"
            for name, server in servers.items()
            for field in ("reserved_file_count", "inbound_move_count", "outbound_move_count")
            if server[field]
        ]
        problems += [f"{name} is unhealthy" for name in servers if not servers[name]["healthy"]]
        tenants = self.get_tenants().values()
        for member in self.get_processes("db_server"):
            if servers.get(member.server, {}).get("driver") != "standin":
                continue
            placed = (tenant for tenant in tenants if tenant["server"] == member.server)
            expected = {f"{tenant['name']}.{tenant['epoch']}" for tenant in placed}
            actual = {path.name for path in member.data_directory.glob("tenants/*")}
            problems += [f"{member} has orphan {name}" for name in actual - expected]
            problems += [f"{member} lacks {name}" for name in expected - actual]
        return problems

    def count_tenants_by_server(self):
        return Counter(tenant["server"] for tenant in self.get_tenants().values())

    def format_log_tails(self):
        lines = []
        for path in sorted(self.state_directory.glob("logs/*.log")):
            lines.append(f"==> {path.name}")
            lines += path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
        return "\n".join(lines)
