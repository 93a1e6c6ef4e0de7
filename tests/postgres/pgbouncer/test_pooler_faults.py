"""A stalled client, a full disk or another shard count leaves no tenant paused or on old data."""

import contextlib
import os
import socket
import struct
import time

import psycopg
import pytest

from tenantshift.pgbouncer.instance.console import format_socket_directory
from tenantshift.postgres.routing.shard_directories import ShardDirectories
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.postgres import DatabaseLocation, get_shard_index
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    COPY_IDENTITY,
    MAJOR_VERSION,
    connect_to_pooler_console,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
    get_password,
    list_pooler_routes,
)
from tests.postgres.support.poolers import (
    POOLER,
    get_pooler_address,
    list_sidecars,
    open_mock_source,
    pause_processes,
    wait_for_refusal,
)
from tests.postgres.support.standby_agent import stop_standby_agent
from tests.support.mounts import mount_file_system


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    pgbouncer = {"parameters": {"client_login_timeout": 3600}}
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, pgbouncer=pgbouncer)


@contextlib.contextmanager
def stall_login(cluster, tenant):
    with socket.create_connection(get_pooler_address(cluster).split(":")) as stalled_client:
        body = f"\0\3\0\0user\0tenant_owner\0database\0{tenant}\0\0".encode()
        stalled_client.sendall(struct.pack("!I", len(body) + 4) + body)
        assert stalled_client.recv(1) == b"R"
        yield


async def test_stalled_login_does_not_keep_a_disconnected_tenant_disabled(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    (other,) = cluster.create_tenants("db-1", file_count=0)
    connect_to_tenant(cluster, tenant).close()
    with connect_to_server(cluster, "db-1", other) as connection:
        expected = fetch_value(connection, f"SELECT {COPY_IDENTITY}")
        location = DatabaseLocation(
            "127.0.0.1",
            connection.info.port,
            other,
            2,
            1,
            types_epoch=2,
            major_version=MAJOR_VERSION,
        )
    with stall_login(cluster, tenant):
        async with open_mock_source(cluster) as source:
            assert await source.pause_tenant(tenant, epoch=1)
            source.end_cutovers(location)

        def is_available():
            route = list_pooler_routes(cluster)[tenant]
            return (route["database"], route["paused"], route["disabled"]) == (other, 0, 0)

        wait_until(is_available, "it is resumed and enabled")
        with connect_to_tenant(cluster, tenant) as connection:
            assert fetch_value(connection, f"SELECT {COPY_IDENTITY}") == expected


def test_move_of_a_tenant_with_its_own_types_refuses_no_login(cluster):
    """orm-1. A login in progress would prolong any refusals."""
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    url, password = cluster.get_tenants()[tenant]["connection_url"], get_password(cluster)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TYPE state AS ENUM ('open')")
    with stall_login(cluster, tenant), cluster.start_command("move", tenant, "--to=db-1") as move:
        while move.poll() is None:
            psycopg.connect(url, password=password).close()
            time.sleep(0.05)
    assert cluster.get_tenants()[tenant]["server"] == "db-1"


def test_session_cutover_that_meets_a_long_transaction_resumes_and_keeps_it(cluster):
    """The short transaction ends during the pause, before the cutover gives up."""
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.run_json("tenant", "pool-mode", tenant, "session")
    wait_until(lambda: list_pooler_routes(cluster)[tenant]["pool_mode"] == "session", "it applies")
    agent_log = cluster.get_primary("db-0").log_file
    with (
        stop_standby_agent(cluster),
        contextlib.closing(connect_to_tenant(cluster, tenant)) as job,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as short_client,
        connect_to_pooler_console(cluster) as console,
    ):
        short_client.execute("CREATE TABLE note (id int)")
        with cluster.pause_operation_at(
            "server.before_freeze", "move", tenant, "--to=db-1"
        ) as move:
            job.execute("BEGIN; INSERT INTO note VALUES (1)")
            short_client.execute("BEGIN")
            retry_count = agent_log.read_text().count("export_retrying")

        def has_unfrozen():
            return agent_log.read_text().count("export_retrying") > retry_count

        def is_paused():
            return any(
                r["paused"] for r in console.execute("SHOW DATABASES") if r["name"] == tenant
            )

        wait_until(lambda: is_paused() or has_unfrozen(), "the tenant is paused")
        short_client.execute("SELECT pg_sleep(0.2); COMMIT")
        wait_until(has_unfrozen, "it unfreezes")
        with contextlib.closing(connect_to_tenant(cluster, tenant)) as other_client:
            assert fetch_value(other_client, "SELECT count(*) FROM note") == 0
        job.execute("COMMIT")
        move.assert_ends_in("succeeded")
    with connect_to_tenant(cluster, tenant) as connection:
        assert fetch_value(connection, "SELECT count(*) FROM note") == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a file system")
def test_tenant_is_served_after_a_move_while_the_disk_of_pgbouncer_is_full(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    pooler = cluster.get_process(POOLER)
    cluster.run_json("down", POOLER)
    directory = pooler.data_directory
    status = directory.stat()
    options = f"size=1m,uid={status.st_uid},gid={status.st_gid},mode={status.st_mode & 0o777:o}"
    with mount_file_system(directory, "--types=tmpfs", f"--options={options}", "tmpfs"):
        cluster.start()
        (tenant,) = cluster.create_tenants("db-0", file_count=0)
        with pytest.raises(OSError, match="No space"):
            (directory / "filler").write_bytes(bytes(2 << 20))
        cluster.run_json("move", tenant, "--to=db-1")
        with contextlib.closing(connect_to_tenant(cluster, tenant, connect_timeout=5)) as client:
            assert execute_with_timeout(client, "SELECT 1", timeout_seconds=60) == 1


def test_new_password_applies_after_the_shard_count_has_grown(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    kept, resharded = "plain-4", "plain-0"
    assert [get_shard_index(name, 2) for name in (kept, resharded)] == [0, 1]
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE ROLE app LOGIN PASSWORD 'first'")
    for tenant in (kept, resharded):
        cluster.run_json("tenant", "create", tenant, "--server=db-0", "--owner=app")
    cluster.fleet_file.write_text(
        "pgbouncer = { shard_count = 2 }\n" + cluster.fleet_file.read_text()
    )
    cluster.run_json("up", str(cluster.fleet_file))
    cluster.run_json("restart", "pgbouncer")
    cluster.run_json("drain", "db-0")

    with connect_to_server(cluster, "db-1") as connection:
        connection.execute("ALTER ROLE app PASSWORD 'second'")

    for tenant in (kept, resharded):
        with connect_to_tenant(cluster, tenant, password="second") as connection:
            assert fetch_value(connection, "SELECT current_database()") == tenant
        url = cluster.get_tenants()[tenant]["connection_url"]
        wait_for_refusal(url, "authentication failed", password="first")


def test_move_goes_on_without_a_paused_pgbouncer_which_then_follows_it(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE note (id int)")
    processes = [cluster.get_process(POOLER), *list_sidecars(cluster)]
    with pause_processes([item for process in processes for item in process.list_process_tree()]):
        operation_id = cluster.start_operation("drain", "db-0")
        cluster.assert_operation_reaches(operation_id, "succeeded")

    def insert_note():
        with (
            contextlib.suppress(psycopg.Error),
            contextlib.closing(connect_to_tenant(cluster, tenant)) as connection,
        ):
            return connection.execute("INSERT INTO note VALUES (1)")

    wait_until(insert_note, "PgBouncer has the new route")
    with connect_to_server(cluster, "db-1", tenant) as connection:
        assert fetch_value(connection, "SELECT count(*) FROM note") == 1


def test_unix_socket_admits_no_tenant(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    url, password = cluster.get_tenants()[tenant]["connection_url"], get_password(cluster)
    connect_to_tenant(cluster, tenant).close()
    with pytest.raises(psycopg.OperationalError, match="rejected"):
        host = format_socket_directory(get_pooler_address(cluster))
        psycopg.connect(url, host=host, password=password)


@pytest.mark.parametrize("statement", ["ALTER DATABASE {} RENAME TO retired", "DROP DATABASE {}"])
async def test_directory_lists_no_tenant_without_its_pool_mode(cluster, statement):
    """A cutover retires the copy just after the agent has listed it."""
    name = f"sessions_{statement.split()[0].lower()}"
    with connect_to_server(cluster, "db-1") as connection:
        connection.execute(f"CREATE DATABASE {name}")
        connection.execute(f"ALTER DATABASE {name} SET tenantshift.pool_mode = session")
        oid = fetch_value(connection, "SELECT oid FROM pg_database WHERE datname = %s", name)

        async def list_locations():
            connection.execute(statement.format(name))
            return {name: DatabaseLocation("", 0, name, 1, 1, database_oid=oid)}

        parameters = connection.info.get_parameters() | {"password": connection.info.password}
        generation = fetch_value(connection, "SELECT generation FROM tenantshift.server")
        with contextlib.closing(PostgresServer(parameters, MAJOR_VERSION, generation)) as server:
            directory = await ShardDirectories(server, list_locations, int).get_directory(0, 1)
    assert directory.pool_modes == dict.fromkeys(directory.locations, "session")
