"""SQL clients that write to every reachable copy of a tenant, readers, and a check of both."""

import asyncio
import contextlib
import itertools
import threading
import time
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import psycopg

from tenantshift.protocol.errors import UnavailableError
from tenantshift.runtime.libpq import abort_connection
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    COPY_IDENTITY,
    connect_to_server,
    connect_to_tenant,
    get_password,
    list_databases,
    open_library_client,
)

WRITE_INTERVAL_SECONDS = 0.01
RECONNECT_INTERVAL_SECONDS = 0.1
REQUEST_TIMEOUT_SECONDS = 2
INSERT = (
    "INSERT INTO event (token) VALUES (%s) "
    f"RETURNING id, {COPY_IDENTITY}, extract(epoch FROM clock_timestamp())::float8"
)
SELECT = "SELECT EXISTS (SELECT FROM event WHERE token = %s)"


class Write(NamedTuple):
    token: str
    row_id: int
    copy: str
    server_time: float


def insert_row(connection):
    token = uuid.uuid4().hex
    return Write(token, *connection.execute(INSERT, [token], prepare=False).fetchone())


def find_violations(writes, stored_rows, final_copy):
    """`writes` were acknowledged. `stored_rows` are the row IDs of `final_copy`, by token."""
    violations = [f"lost {w}" for w in writes if stored_rows.get(w.token) != w.row_id]
    superseded_copies = set()
    for earlier, later in itertools.pairwise(sorted(writes, key=lambda write: write.server_time)):
        if later.copy != earlier.copy:
            superseded_copies.add(earlier.copy)
        if later.copy in superseded_copies or earlier.copy == final_copy != later.copy:
            violations.append(f"two writers: {earlier} preceded {later}")
    return violations


def list_forfeited_writes(writes, stored_rows, loss_window):
    """An asynchronous promotion may lose one client's last writes within `loss_window`."""
    start_time, end_time = loss_window
    recent = [write for write in writes if start_time <= write.server_time <= end_time]
    return list(itertools.takewhile(lambda w: w.token not in stored_rows, reversed(recent)))


class Writers:
    """One client goes through the gateway. One for each server connects to any copy there.

    Readers look for the latest acknowledged write, through the gateway and through the library.
    """

    def __init__(self, cluster, tenant, synchronous_commit):
        self._cluster = cluster
        self._tenant = tenant
        self._options = f"-c synchronous_commit={synchronous_commit}"
        self._url = cluster.get_tenants()[tenant]["connection_url"]
        self._password = get_password(cluster)
        self.stopped = threading.Event()
        self.pooled_writes = []
        self.direct_writes = []
        self.connections = {}
        self.stale_reads = []
        self.loss_window = (0.0, 0.0)
        self.last_read_times = {}

    def wait_for_pooled_write(self):
        start_time = time.time()
        wait_until(
            lambda: self.pooled_writes and self.pooled_writes[-1].server_time > start_time,
            "a write through the gateway succeeds",
        )

    def write_through_new_connection(self):
        """Retries like an application whose requests have a timeout."""

        def try_write():
            with (
                contextlib.suppress(psycopg.OperationalError),
                psycopg.connect(self._url, password=self._password, autocommit=True) as connection,
            ):
                timer = threading.Timer(REQUEST_TIMEOUT_SECONDS, abort_connection, [connection])
                timer.start()
                try:
                    return insert_row(connection)
                finally:
                    timer.cancel()

        self.pooled_writes.append(wait_until(try_write, "a new gateway client can write"))

    def wait_for_reads(self):
        start_time = time.time()
        wait_until(
            lambda: all(self.last_read_times.get(n, 0) > start_time for n in ("pooled", "library")),
            "both readers get an answer",
        )

    def get_longest_gap_seconds(self):
        return max(b.server_time - a.server_time for a, b in itertools.pairwise(self.pooled_writes))

    def run_pooled_client(self, use_connection):
        while not self.stopped.wait(RECONNECT_INTERVAL_SECONDS):
            with (
                contextlib.suppress(psycopg.OperationalError),
                psycopg.connect(self._url, password=self._password, autocommit=True) as connection,
            ):
                use_connection(connection)

    def write_pooled_rows(self, connection):
        self._write_rows(connection, self.pooled_writes)

    def read_pooled_rows(self, connection):
        while not self.stopped.wait(WRITE_INTERVAL_SECONDS):
            write = self._get_latest_write()
            (is_visible,) = connection.execute(SELECT, [write.token], prepare=False).fetchone()
            self._record_read("pooled", write, is_visible)

    async def run_library_reader(self):
        async with open_library_client(self._cluster) as client:
            while not self.stopped.is_set():
                await asyncio.sleep(WRITE_INTERVAL_SECONDS)
                write = self._get_latest_write()
                with contextlib.suppress(psycopg.OperationalError, UnavailableError):
                    async with client.begin_transaction(self._tenant) as connection:
                        cursor = await connection.execute(SELECT, [write.token])
                        self._record_read("library", write, *await cursor.fetchone())

    def _get_latest_write(self):
        writes = self.pooled_writes[-1:] + self.direct_writes[-1:]
        return max(writes, key=lambda write: write.server_time)

    def _record_read(self, reader, write, is_visible):
        self.last_read_times[reader] = time.time()
        if not is_visible:
            self.stale_reads.append((reader, write))

    def run_direct_client(self, server):
        while not self.stopped.wait(RECONNECT_INTERVAL_SECONDS):
            with contextlib.suppress(psycopg.OperationalError):
                for name in list_databases(self._cluster, server):
                    if name.partition(".")[0] == self._tenant:
                        self._write_directly(server, name)

    def _write_directly(self, server, database):
        with connect_to_server(
            self._cluster, server, database, "tenant_owner", options=self._options
        ) as connection:
            self._write_rows(connection, self.direct_writes)

    def _write_rows(self, connection, writes):
        self.connections[threading.get_ident()] = connection
        while not self.stopped.wait(WRITE_INTERVAL_SECONDS):
            writes.append(insert_row(connection))


@contextlib.contextmanager
def check_writers(cluster, tenant, synchronous_commit="on"):
    """Writes during the block, then asserts durability, a single writer and fresh reads."""
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE event (id bigserial PRIMARY KEY, token text UNIQUE)")
    writers, servers = Writers(cluster, tenant, synchronous_commit), cluster.get_servers()
    with ThreadPoolExecutor(3 + len(servers)) as executor:
        clients = [executor.submit(writers.run_direct_client, server) for server in servers]
        clients.append(executor.submit(writers.run_pooled_client, writers.write_pooled_rows))
        try:
            wait_until(lambda: writers.direct_writes and writers.pooled_writes, "all clients write")
            clients.append(executor.submit(writers.run_pooled_client, writers.read_pooled_rows))
            clients.append(executor.submit(asyncio.run, writers.run_library_reader()))
            writers.wait_for_reads()
            yield writers
            writers.wait_for_pooled_write()
            writers.wait_for_reads()
        except BaseException:
            writers.stopped.set()
            for connection in list(writers.connections.values()):  # A commit may wait forever.
                abort_connection(connection)
            for client in filter(Future.done, clients):  # Its error explains a timeout above.
                client.result()
            raise
        writers.stopped.set()
    for client in clients:
        client.result()
    with connect_to_tenant(cluster, tenant) as connection:
        stored_rows = dict(connection.execute("SELECT token, id FROM event").fetchall())
        (final_copy,) = connection.execute(f"SELECT {COPY_IDENTITY}").fetchone()
    clients = writers.pooled_writes, writers.direct_writes
    forfeited = {
        write
        for writes in clients
        for write in list_forfeited_writes(writes, stored_rows, writers.loss_window)
        if write.copy == final_copy  # A move carries all writes of an earlier copy.
    }
    assert [item for item in writers.stale_reads if item[1] not in forfeited] == []
    stored_rows |= {write.token: write.row_id for write in forfeited}
    assert find_violations([*itertools.chain(*clients)], stored_rows, final_copy) == []
