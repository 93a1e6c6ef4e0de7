"""SQL clients that write to every reachable copy of a tenant, and a check of the result."""

import contextlib
import itertools
import re
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import psycopg

from tenantshift.verification.polling import wait_until
from tests.postgres.support import (
    connect_to_server,
    connect_to_tenant,
    get_password,
    list_databases,
)

WRITE_INTERVAL_SECONDS = 0.01
RECONNECT_INTERVAL_SECONDS = 0.1
INSERT = (
    "INSERT INTO event (token) VALUES (%s) "
    "RETURNING id, current_database(), extract(epoch FROM clock_timestamp())::float8"
)


class Write(NamedTuple):
    token: str
    row_id: int
    epoch: int
    server_time: float


def find_violations(writes, stored_rows):
    """`writes` were acknowledged. `stored_rows` are the final copy's row IDs, by token."""
    violations = [f"lost {w}" for w in writes if stored_rows.get(w.token) != w.row_id]
    for earlier, later in itertools.pairwise(sorted(writes, key=lambda write: write.server_time)):
        if later.epoch < earlier.epoch:
            violations.append(f"two writers: {earlier} preceded {later}")
    return violations


class Writers:
    """One client goes through PgBouncer. One for each server connects to any copy there."""

    def __init__(self, cluster, tenant, synchronous_commit):
        self._cluster = cluster
        self._tenant = tenant
        self._options = f"-c synchronous_commit={synchronous_commit}"
        self._url = cluster.get_tenants()[tenant]["connection_url"]
        self.stopped = threading.Event()
        self.pooled_writes = []
        self.direct_writes = []

    def wait_for_pooled_write(self):
        start_time = time.time()
        wait_until(
            lambda: self.pooled_writes and self.pooled_writes[-1].server_time > start_time,
            "a write through PgBouncer succeeds",
        )

    def get_longest_gap_seconds(self):
        return max(b.server_time - a.server_time for a, b in itertools.pairwise(self.pooled_writes))

    def run_pooled_client(self):
        password = get_password(self._cluster)
        while not self.stopped.wait(RECONNECT_INTERVAL_SECONDS):
            with (
                # For a moment, PgBouncer can reach an old primary that is now a standby.
                contextlib.suppress(
                    psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction
                ),
                psycopg.connect(self._url, password=password, autocommit=True) as connection,
            ):
                self._write_rows(connection, self.pooled_writes)

    def run_direct_client(self, server):
        while not self.stopped.wait(RECONNECT_INTERVAL_SECONDS):
            with contextlib.suppress(psycopg.OperationalError):
                for name in list_databases(self._cluster, server):
                    if name.startswith(f"{self._tenant}_e"):
                        self._write_directly(server, name)

    def _write_directly(self, server, database):
        with connect_to_server(
            self._cluster, server, database, "tenant_owner", options=self._options
        ) as connection:
            self._write_rows(connection, self.direct_writes)

    def _write_rows(self, connection, writes):
        while not self.stopped.wait(WRITE_INTERVAL_SECONDS):
            token = uuid.uuid4().hex
            row_id, database, server_time = connection.execute(
                INSERT, [token], prepare=False
            ).fetchone()
            writes.append(
                Write(token, row_id, int(re.search(r"_e(\d+)", database)[1]), server_time)
            )


@contextlib.contextmanager
def check_writers(cluster, tenant, synchronous_commit="on"):
    """Writes during the block, then asserts durability and a single writer."""
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE event (id bigserial PRIMARY KEY, token text UNIQUE)")
    writers, servers = Writers(cluster, tenant, synchronous_commit), cluster.get_servers()
    with ThreadPoolExecutor(1 + len(servers)) as executor:
        clients = [executor.submit(writers.run_direct_client, server) for server in servers]
        clients.append(executor.submit(writers.run_pooled_client))
        try:
            wait_until(lambda: writers.direct_writes and writers.pooled_writes, "all clients write")
            yield writers
            writers.wait_for_pooled_write()
        finally:
            writers.stopped.set()
    for client in clients:
        client.result()
    with connect_to_tenant(cluster, tenant) as connection:
        stored_rows = dict(connection.execute("SELECT token, id FROM event").fetchall())
    assert find_violations(writers.pooled_writes + writers.direct_writes, stored_rows) == []
