"""Rebuilds servers with a script around `pg_dump | pg_restore`, along a chain or a recorded plan.

Each pipeline runs on the machine of its target's primary, which reads its transfers from the
client's status. A tenant is offline while it moves, and nothing is verified.

The tuned script turns `fsync` off on each empty target, and makes it durable once it is full. Only
then does it drop the source's databases, also without `fsync`. A crash would lose the writes of
the tenants that have already arrived.
"""

import argparse
import contextlib
import os
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from threading import Event, Semaphore

import msgspec
import psycopg

from benchmarks.postgres.tenants import execute_statements
from benchmarks.postgres_rebuild.databases import OWNER_PASSWORD, Tenant
from benchmarks.postgres_rebuild.peer_pooler import run_pooler
from benchmarks.postgres_rebuild.result import TimedMove
from benchmarks.postgres_rebuild.servers import ServerDirectory
from benchmarks.postgres_rebuild.traffic_pool import TrafficPool
from benchmarks.rebuild.remote_fleet import fetch_status, publish_status
from tenantshift.postgres.sql.programs import find_client_program
from tenantshift.verification.polling import wait_until

POLL_INTERVAL_SECONDS = 0.1
TRANSFER_TIMEOUT_SECONDS = 900
MAX_TRANSFER_COUNT = 32
CHUNK_BYTES = 64 << 10


class Transfer(msgspec.Struct, frozen=True):
    id: int
    host: str
    source: str
    target: str
    database: str


class PeerStatus(msgspec.Struct):
    """The client publishes `transfers`. The other machines publish their errors, by transfer."""

    is_running: bool = False
    transfers: list[Transfer] = []
    errors: dict[int, str | None] = {}


def plan_chains(options: argparse.Namespace, tenants: list[Tenant]) -> list[TimedMove]:
    """Each spare server takes one server's tenants, and that server then takes the next one's."""
    targets = dict(zip(options.rebuilt_servers, options.spare_servers + options.rebuilt_servers))  # noqa: B905
    return [TimedMove(t.name, t.server, targets[t.server]) for t in tenants if t.server in targets]


def run_pipeline(options: argparse.Namespace, servers: ServerDirectory, transfer: Transfer) -> None:
    source, target = (
        servers.get_conninfo(s, transfer.database) for s in (transfer.source, transfer.target)
    )
    with psycopg.connect(source) as connection:
        version = connection.info.server_version // 10_000
    environment = os.environ | {"PGOPTIONS": "-c synchronous_commit=off -c jit=off"}
    dump = [find_client_program("pg_dump", version), "-Fc", "-Z0", source]
    restore = [find_client_program("pg_restore", version), "--single-transaction", "-d", target]
    with (
        subprocess.Popen(dump, stdout=subprocess.PIPE, env=environment) as producer,
        subprocess.Popen(restore, stdin=subprocess.PIPE, env=environment) as consumer,
    ):
        while chunk := producer.stdout.read(CHUNK_BYTES):
            consumer.stdin.write(chunk)
            time.sleep(len(chunk) / options.peer_bytes_per_second)
    if producer.returncode or consumer.returncode:
        raise RuntimeError(f"{transfer}: exit codes {producer.returncode}, {consumer.returncode}")
    execute_statements(target, "ANALYZE")


@contextlib.contextmanager
def run_local_transfers(
    options: argparse.Namespace, get_servers: Callable[[], ServerDirectory]
) -> Iterator[None]:
    """Runs the client's transfers to this machine, and on the control plane's the PgBouncer."""
    futures: dict[int, Future[None]] = {}
    is_stopped = Event()

    def get_status() -> PeerStatus:
        finished = {id_: item.exception() for id_, item in futures.copy().items() if item.done()}
        return PeerStatus(errors={id_: error and repr(error) for id_, error in finished.items()})

    def follow_client() -> None:
        address, needs_pooler = options.addresses[options.host_index], options.host_index == 1
        with contextlib.ExitStack() as stack:
            while not is_stopped.wait(POLL_INTERVAL_SECONDS):
                status = _fetch_peer_status(options, options.addresses[0])
                if status.is_running and needs_pooler:
                    stack.enter_context(run_pooler(options, get_servers()))
                    needs_pooler = False
                for item in status.transfers:
                    if item.host == address and item.id not in futures:
                        futures[item.id] = executor.submit(
                            run_pipeline, options, get_servers(), item
                        )

    with (
        publish_status(options, get_status, options.status_port - 1),
        ThreadPoolExecutor(MAX_TRANSFER_COUNT) as executor,
    ):
        executor.submit(follow_client)
        try:
            yield
        finally:
            is_stopped.set()


def _fetch_peer_status(options: argparse.Namespace, address: str) -> PeerStatus:
    with contextlib.suppress(OSError):
        return fetch_status(address, options.status_port - 1, PeerStatus) or PeerStatus()
    return PeerStatus()


class PeerRebuild:
    def __init__(
        self, options: argparse.Namespace, servers: ServerDirectory, tenants: list[Tenant]
    ) -> None:
        self._options, self._servers = options, servers
        self._tenants = {tenant.name: tenant for tenant in tenants}
        self._is_tuned = options.script == "tuned"
        self._transfers: dict[int, Transfer] = {}
        self.placements = {tenant.name: tenant.server for tenant in tenants}

    def start_services(self) -> contextlib.AbstractContextManager[None]:
        """Runs the PgBouncer, or lets the other machines run it and the transfers."""
        options = self._options
        if not options.addresses:
            return run_pooler(options, self._servers)
        return publish_status(
            options,
            lambda: PeerStatus(True, list(self._transfers.copy().values())),
            options.status_port - 1,
        )

    def follow_plan(
        self, plan: list[TimedMove], traffic: TrafficPool, convert_server: Callable[[str], object]
    ) -> list[TimedMove]:
        """Starts the moves in order. A server is converted when the plan first leaves it empty.

        Nothing starts after `peer_timeout_seconds`, so the result can have fewer moves than `plan`.
        """
        deadline = time.time() + self._options.peer_timeout_seconds
        placements, unconverted = dict(self.placements), set(self._options.rebuilt_servers)
        dependencies = defaultdict[str, list[Future]](list)  # of each tenant and server
        moves = defaultdict[str, list[Future]](list)  # by source

        slots = {name: Semaphore(self._options.peer_concurrency) for name in self._options.servers}

        def replace_server(server: str) -> None:
            if self._is_tuned:
                self._drop_moved_databases(server, [m for m in plan if m.source == server])
            convert_server(server)
            self._prepare_target(server, plan)

        def run_after(
            futures: list[Future], server: str, function: Callable, *arguments: object
        ) -> object:
            for future in futures:
                future.result()
            with slots[server]:
                return function(*arguments) if time.time() < deadline else None

        with (
            ThreadPoolExecutor(len(unconverted)) as conversions,
            ThreadPoolExecutor(len(plan)) as executor,
        ):
            for server in self._options.spare_servers:
                self._prepare_target(server, plan)
            for index, move in enumerate(plan):
                earlier = dependencies[move.tenant] + dependencies[move.target]
                future = executor.submit(
                    run_after, earlier, move.target, self._move_tenant, index, move, traffic
                )
                dependencies[move.tenant] = [future]
                moves[move.source].append(future)
                placements[move.tenant] = move.target
                for server in unconverted - set(placements.values()):
                    unconverted.remove(server)
                    dependencies[server] = [
                        conversions.submit(
                            run_after, moves[server].copy(), server, replace_server, server
                        )
                    ]
        for future in (item for items in dependencies.values() for item in items):
            future.result()
        return [move for futures in moves.values() for item in futures if (move := item.result())]

    def _prepare_target(self, server: str, plan: list[TimedMove]) -> None:
        if self._is_tuned and any(move.target == server for move in plan):
            self._servers.disable_fsync(server)

    def _drop_moved_databases(self, source: str, moves: list[TimedMove]) -> None:
        self._servers.make_durable(moves[0].target)
        self._servers.disable_fsync(source)
        with ThreadPoolExecutor(self._options.peer_concurrency) as executor:
            list(executor.map(self._drop_source_database, moves))

    def _drop_source_database(self, move: TimedMove) -> None:
        conninfo = self._servers.get_conninfo(move.source)
        execute_statements(conninfo, f"DROP DATABASE {move.tenant} WITH (FORCE)")

    def _move_tenant(self, index: int, move: TimedMove, traffic: TrafficPool) -> TimedMove:
        started_at, tenant = time.time(), self._tenants[move.tenant]
        target = self._servers.get_conninfo(move.target)
        with traffic.suspend_tenant(tenant):
            with contextlib.suppress(psycopg.errors.DuplicateObject):
                execute_statements(
                    target, f"CREATE ROLE {tenant.owner} LOGIN PASSWORD '{OWNER_PASSWORD}'"
                )
            execute_statements(target, f"CREATE DATABASE {tenant.name} OWNER {tenant.owner}")
            with psycopg.connect(target) as connection:
                host = connection.info.host
            self._run_transfer(Transfer(index, host, move.source, move.target, tenant.name))
            if not self._is_tuned:
                self._drop_source_database(move)
            self.placements[tenant.name] = move.target
        now = time.time()
        return TimedMove(tenant.name, move.source, move.target, started_at, now, now)

    def _run_transfer(self, transfer: Transfer) -> None:
        if not self._options.addresses:
            return run_pipeline(self._options, self._servers, transfer)
        self._transfers[transfer.id] = transfer
        wait_until(
            lambda: transfer.id in _fetch_peer_status(self._options, transfer.host).errors,
            f"{transfer} has finished",
            TRANSFER_TIMEOUT_SECONDS,
        )
        del self._transfers[transfer.id]
        if error := _fetch_peer_status(self._options, transfer.host).errors[transfer.id]:
            raise RuntimeError(error)
        return None
