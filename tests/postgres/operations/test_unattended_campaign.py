"""A campaign from PostgreSQL 15 to 17 finishes by itself under ordinary obstacles.

$TEST_CAMPAIGN_TENANT_COUNT scales it down. It mounts a tmpfs, which needs root.
"""

import contextlib
import itertools
import os
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.operations.test_rebuild import NEWER_VERSION, UPGRADE
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_url,
    create_postgres_cluster,
    fetch_value,
)
from tests.support.mounts import limit_free_space, mount_data_directory

TENANT_COUNT = int(os.environ.get("TEST_CAMPAIGN_TENANT_COUNT", "200"))
LARGE_OBJECT_COUNT = 5_000 * TENANT_COUNT
OLD_SERVERS = ["db-0", "db-1", "db-2"]
NEARLY_FULL_SERVER = "db-3"
CLIENT_THREAD_COUNT = 8
LONG_TRANSACTION_SECONDS = 120
CAMPAIGN_TIMEOUT_SECONDS = 3000

UNACCENT_FUNCTION = """
CREATE EXTENSION unaccent;
CREATE FUNCTION remove_accents(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT unaccent($1)';
"""
SHAPES = [
    # Each has the table `item`, and a statement that each request runs.
    (
        f"{UNACCENT_FUNCTION} CREATE TABLE item (id serial PRIMARY KEY, name text);"
        "CREATE INDEX ON item (remove_accents(name));"
        "INSERT INTO item (name) SELECT 'é' || md5(n::text) FROM generate_series(1, 30000) n",
        "INSERT INTO item (name) VALUES ('Málaga')",
    ),
    (
        "CREATE TABLE item (id bigint GENERATED ALWAYS AS IDENTITY, day int, PRIMARY KEY (id, day))"
        "PARTITION BY RANGE (day);"
        "CREATE TABLE item_0 PARTITION OF item FOR VALUES FROM (0) TO (9)",
        "INSERT INTO item (day) VALUES (1)",
    ),
    (
        "CREATE TABLE item (id serial PRIMARY KEY DEFERRABLE, revision int);"
        "INSERT INTO item (revision) SELECT 0 FROM generate_series(1, 50000)",
        "UPDATE item SET revision = revision + 1 WHERE id = 1",
    ),
    (
        "CREATE TABLE item (id serial PRIMARY KEY, email text UNIQUE)",
        "DELETE FROM item; INSERT INTO item (email) VALUES ('a')",
    ),
    (
        'CREATE TABLE item (id serial PRIMARY KEY, "system_user" text)',
        """INSERT INTO item ("system_user") VALUES ('batch')""",
    ),
    (  # Its write rate makes `auto` choose `stream`, which needs a replication slot.
        "CREATE TABLE item (id serial PRIMARY KEY, revision int);"
        "INSERT INTO item (revision) SELECT 0 FROM generate_series(1, 300)",
        "UPDATE item SET revision = revision + 1",
    ),
]


class TenantClient:
    """Has one connection through the gateway, and never repeats a request."""

    def __init__(self, name, statement):
        self.name = name
        self.password = f"password-{name}"
        self.acknowledged_count = 0
        self.failures = []
        self.lock = threading.Lock()
        self._statement = statement

    def connect(self, url):
        self.url, self.connection = url, connect_to_url(url, password=self.password)

    def send_request(self):
        with self.lock:
            try:
                self.connection.execute(f"INSERT INTO request DEFAULT VALUES; {self._statement}")
                self.acknowledged_count += 1
            except psycopg.Error as error:
                self.failures.append(f"{self.name}: {error}")
                self.connection.close()
                self.connect(self.url)

    def rotate_password(self):
        with self.lock:
            self.password += "-rotated"
            self.connection.execute(f"ALTER ROLE CURRENT_USER PASSWORD '{self.password}'")
            self.connection.close()
            self.connect(self.url)


def create_tenant(cluster, server, index):
    """One provisioning role creates every tenant's role and database."""
    setup, statement = SHAPES[index // len(OLD_SERVERS) % len(SHAPES)]
    client = TenantClient(f"tenant_{index}", statement)
    name = client.name
    with connect_to_server(cluster, server, user="provisioner", password="secret") as connection:
        connection.execute(
            f"CREATE ROLE {name} LOGIN PASSWORD '{client.password}' ROLE provisioner"
        )
        connection.execute(f"CREATE DATABASE {name} OWNER {name}")
    with connect_to_server(cluster, server, name, name, password=client.password) as connection:
        connection.execute(f"CREATE TABLE request (id serial PRIMARY KEY); {setup}")
        for _ in range(LARGE_OBJECT_COUNT // 2_500 if index == 1 else 0):
            connection.execute("SELECT count(lo_from_bytea(0, 'x')) FROM generate_series(1, 2500)")
    return client


def create_tenants(cluster):
    for server in OLD_SERVERS:
        with connect_to_server(cluster, server) as connection:
            connection.execute(
                "CREATE ROLE provisioner LOGIN CREATEROLE CREATEDB PASSWORD 'secret'"
            )
    clients = [
        create_tenant(cluster, server, index)
        for index, server in zip(range(TENANT_COUNT), itertools.cycle(OLD_SERVERS))
    ]
    for server in OLD_SERVERS:
        cluster.run_json("tenant", "adopt", "--server", server)
    tenants = cluster.get_tenants()
    for client in clients:
        client.connect(tenants[client.name]["connection_url"])
    return clients


@contextlib.contextmanager
def run_clients(cluster, clients):
    """Also keeps a write transaction open in the maintenance database of db-0."""
    is_stopped = threading.Event()

    def send_requests(own_clients):
        while not is_stopped.wait(0.2):
            for client in own_clients:
                client.send_request()

    def hold_transaction(connection):
        is_stopped.wait(LONG_TRANSACTION_SECONDS)
        connection.close()

    connection = connect_to_server(cluster, "db-0")
    connection.execute("BEGIN; SELECT pg_current_xact_id()")
    with ThreadPoolExecutor(CLIENT_THREAD_COUNT + 1) as executor:
        futures = [executor.submit(hold_transaction, connection)]
        for index in range(CLIENT_THREAD_COUNT):
            futures.append(executor.submit(send_requests, clients[index::CLIENT_THREAD_COUNT]))
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


def run_campaign(cluster, rotating_client):
    operation_id = cluster.start_operation("rebuild", *OLD_SERVERS, "--hook=upgrade")
    wait_until(
        lambda: cluster.get_servers()["db-0"]["incarnation"] == 2,
        "db-0 is converted",
        CAMPAIGN_TIMEOUT_SECONDS,
    )
    rotating_client.rotate_password()
    return cluster.run_json("wait", operation_id, "--timeout", CAMPAIGN_TIMEOUT_SECONDS)


@pytest.mark.extended
@pytest.mark.timeout(2 * CAMPAIGN_TIMEOUT_SECONDS)
def test_upgrade_campaign_needs_no_operator_and_fails_no_request(create_cluster):
    servers = [{"name": name, "postgres_version": 15} for name in OLD_SERVERS]
    servers.append({"name": NEARLY_FULL_SERVER, "postgres_version": NEWER_VERSION})
    parameters = {"max_replication_slots": 10, "max_wal_senders": 10, "max_connections": 600}
    cluster = create_postgres_cluster(
        create_cluster,
        start=False,
        servers=servers,
        app_server_count=0,
        hooks={"upgrade": UPGRADE},
        postgres={"parameters": {name: str(value) for name, value in parameters.items()}},
    )
    with mount_data_directory(cluster, f"{NEARLY_FULL_SERVER}-postgres-0") as disk, cluster:
        limit_free_space(disk, 130 << 20)  # The slack, and about three tenants with their WAL.
        clients = create_tenants(cluster)
        with connect_to_server(cluster, NEARLY_FULL_SERVER) as resident:
            with run_clients(cluster, clients):
                operation = run_campaign(cluster, rotating_client=clients[0])
            resident.execute("CHECKPOINT")  # The server has not restarted, and can write.

        print({name: value for name, value in operation.items() if name.endswith("count")})
        moves = cluster.list_moves()
        print(Counter(move["error"] or move["strategy"] for move in moves))
        print(f"tenants: {cluster.count_tenants_by_server()}")
        print(f"longest write pause: {max(move['write_pause_ms'] or 0 for move in moves):.0f} ms")
        print(f"requests: {sum(client.acknowledged_count for client in clients)}")
        assert [failure for client in clients for failure in client.failures] == []
        for client in clients:
            client.connection.close()
            with connect_to_url(client.url, password=client.password) as connection:
                version = fetch_value(connection, "SHOW server_version_num")
                request_count = fetch_value(connection, "SELECT count(*) FROM request")
                object_count = fetch_value(
                    connection, "SELECT count(*) FROM pg_largeobject_metadata"
                )
            assert int(version) // 10_000 == NEWER_VERSION
            assert request_count == client.acknowledged_count > 0
            assert object_count == (LARGE_OBJECT_COUNT if client is clients[1] else 0)
        assert {move["strategy"] for move in moves} == {"dump", "stream"}
        assert cluster.count_tenants_by_server()[NEARLY_FULL_SERVER] > 0
        cluster.assert_converged()
