"""One simulated region, and the calls with which an operator and clients use it."""

import asyncio
import contextlib
import gc
import itertools
import sys
from random import Random
from unittest import mock

import structlog

from tenantshift.dbserver.serving import imports
from tenantshift.dbserver.store.state import StorageLimits
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.protocol import admin
from tenantshift.protocol.data import Precondition, RowRequest
from tenantshift.protocol.errors import OutcomeUnknownError, TenantshiftError, UnavailableError
from tests.simulation import nodes
from tests.simulation.checker import Checker, ViolationError
from tests.simulation.loop import VirtualLoop, current_process
from tests.simulation.network import VirtualNetwork

SERVER_NAMES = ("db-0", "db-1", "db-2")
TENANT_NAMES = ("t0", "t1", "t2", "t3")
CALL_TIMEOUT_SECONDS = 20.0
LIVENESS_TIMEOUT_SECONDS = 180.0


class Fleet:
    def __init__(self, seed, replica_count=None, always_autonomous=False):
        self.random = random = Random(seed)
        self.loop = VirtualLoop()
        self.network = VirtualNetwork(self.loop, random, unrepeatable_requests=(RowRequest,))
        self.checker = Checker(self.loop)
        self.replica_count = replica_count or random.choice([1, 1, 2, 3, 3, 3, 3])
        self.storage_limits = StorageLimits(
            flush_threshold_bytes=random.choice([4096, 16_384, 1 << 24]),
            flush_interval_seconds=random.choice([2, 300]),
            scrub_interval_seconds=random.choice([1, 3600]),
            cached_row_count=random.choice([8, 1000]),
        )
        self.always_autonomous = always_autonomous
        self.servers = [self._draw_server(name) for name in SERVER_NAMES]
        self.has_fence_hook = True  # as of an orchestrator's start
        self.catalog = nodes.CatalogNode(self)
        self.orchestrators = [nodes.OrchestratorNode(self, n) for n in nodes.ORCHESTRATOR_NAMES]
        self.app_servers = [
            nodes.AppServerNode(self, "app-0", refresh_interval_seconds=None),
            nodes.AppServerNode(self, "app-1", refresh_interval_seconds=300),
        ]
        self.members = [
            nodes.MemberNode(self, server, index)
            for server in self.servers
            for index in range(self.replica_count)
        ]
        self.nodes = [self.catalog, *self.orchestrators, *self.app_servers, *self.members]
        self.handle_failpoint = lambda node, name: None
        self.deleted_tenants = set()  # of `TENANT_NAMES`, by the operator after a rollback
        self._write_numbers = itertools.count()

    def _draw_server(self, name):
        return admin.ServerSpec(
            name=name,
            replica_count=self.replica_count,
            file_budget=self.random.choice([40, 1000, 1000]),
            max_inbound_moves=self.random.randint(1, 3),
            max_outbound_moves=self.random.randint(1, 3),
        )

    def run_scenario(self, scenario, prints_trace=False):
        """Start the region, run `await scenario(fleet)`, and raise the first violation."""
        servers = {member.name: member.server for member in self.members}
        apply_record = LocalLedger.apply_record

        def apply_checked_record(ledger, record):
            apply_record(ledger, record)
            self.checker.check_ledger(servers[current_process.get().name], ledger.state)

        async def start_and_run():
            await self._start_region()
            await scenario(self)

        with (
            mock.patch.object(LocalLedger, "apply_record", apply_checked_record),
            mock.patch.object(imports, "_CHANGE_BATCH_BYTES", nodes.CHANGE_BATCH_BYTES),
            self._capture_logs(prints_trace),
            self._isolate_garbage(),
        ):
            self.loop.run_until_complete(start_and_run())

    @contextlib.contextmanager
    def _capture_logs(self, prints_trace):
        def handle_event(logger, level, event):
            process = current_process.get()
            if prints_trace:
                fields = " ".join(f"{key}={value}" for key, value in reversed(event.items()))
                print(f"{self.loop.time():.4f} {process.name if process else '-'} {fields}")
            error = sys.exception() if event.get("exc_info") is True else event.get("exc_info")
            self.loop.call_exception_handler({"exception": error})
            raise structlog.DropEvent

        previous = structlog.get_config()
        structlog.configure(processors=[handle_event])
        try:
            yield
        finally:
            structlog.configure(**previous)

    @contextlib.contextmanager
    def _isolate_garbage(self):
        gc.disable()
        try:
            yield
        finally:
            self.loop.close()
            gc.enable()

    async def _start_region(self):
        for node in self.nodes:
            node.start()
        for server in self.servers:
            await self.retry_admin_call(lambda api, server=server: api.servers.add_server(server))
        specs = [
            admin.TenantSpec(name=name, server=server, file_count=count, size_bytes=300 * count)
            for name, server in zip(TENANT_NAMES, itertools.cycle(SERVER_NAMES))
            for count in [self.random.choice([0, 2, 6])]
        ]

        async def create_tenants():
            result = await self.call_admin(lambda api: api.tenants.create_tenants(specs))
            assert not result.errors, result.errors

        await self.wait_until_passing(self.check_servers_ready)
        await self.wait_until_passing(create_tenants)

    def start_background_task(self, coroutine):
        def report_error(task):
            if not task.cancelled() and task.exception():
                self.loop.failures.append(task.exception())

        self.loop.create_task(coroutine).add_done_callback(report_error)

    async def check_servers_ready(self):
        servers = await self.call_admin(lambda api: api.servers.list_servers())
        missing = {server.name for server in self.servers} - {server.name for server in servers}
        assert not missing, f"the catalog lacks {missing}"
        for server in servers:
            assert server.healthy and len(server.in_sync) == self.replica_count, server
        for node in self.members:
            assert node.member.build_report().is_ready, f"{node.name} is not ready"

    async def wait_until_passing(self, check):
        """Repeat `check` until it raises nothing. This is the liveness check."""
        deadline, delay = self.loop.time() + LIVENESS_TIMEOUT_SECONDS, 0.05
        while True:
            try:
                return await check()
            except (AssertionError, TenantshiftError) as error:
                if self.loop.time() > deadline:
                    raise ViolationError(f"no progress: {error!r}") from None
            await asyncio.sleep(delay := min(2 * delay, 1.0))

    async def _call_node(self, candidates, function):
        running = [node for node in candidates if node.is_running()]
        if not running:
            raise UnavailableError("no process is running")
        node = self.random.choice(running)

        async def call_function():
            return await function(node)

        task = node.process.create_task(call_function())
        await asyncio.wait([task], timeout=CALL_TIMEOUT_SECONDS)
        if task.done() and not task.cancelled() and isinstance(task.exception(), Exception | None):
            return task.result()
        raise OutcomeUnknownError(f"{node.name} did not reply")

    def call_admin(self, function):
        """Return `await function(services)`, run on any orchestrator."""
        return self._call_node(
            self.orchestrators, lambda node: function(node.orchestrator.get_services())
        )

    def retry_admin_call(self, function):
        return self.wait_until_passing(lambda: self.call_admin(function))

    def call_rows(self, function):
        """Return `await function(row_client)`, run on any app server."""
        return self._call_node(self.app_servers, lambda node: function(node.rows))

    def read_row(self, row_id):
        return self.checker.check_read(row_id, self.call_rows(lambda rows: rows.get_row(*row_id)))

    def write_row(self, row_id, expected_lsn=None):
        value = b"%d" % next(self._write_numbers) + b" " * self.random.choice([0, 50, 2000])
        precondition = None if expected_lsn is None else Precondition(True, (expected_lsn,))
        request = self.call_rows(lambda rows: rows.put_row(*row_id, value, precondition))
        return self.checker.check_write(row_id, value, expected_lsn, request)

    def delete_row(self, row_id):
        request = self.call_rows(lambda rows: rows.delete_row(*row_id))
        return self.checker.check_write(row_id, None, None, request)
