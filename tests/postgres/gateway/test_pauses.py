"""A cutover pauses one tenant, on the gateways that serve it, and no fault leaves it paused."""

import contextlib
import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.gateway.control.tenant_route import MAX_PAUSE_SECONDS
from tenantshift.runtime.addresses import split_address
from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_unknown_handoffs import kill_processes, list_agents
from tests.postgres.support.connections import (
    COPY_IDENTITY,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
    get_password,
)
from tests.postgres.support.gateways import GATEWAY, get_gateway_address, read_gateway_metric
from tests.support.mounts import mount_file_system

IDENTITY_QUERY = f"SELECT {COPY_IDENTITY}"
SLEEP_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster,
        app_server_count=0,
        gateway={"stall_timeout_s": 3600},
        moves={"max_write_pause_ms": 100_000},
    )


@pytest.fixture
def tenant(cluster):
    cluster.start()
    return cluster.create_tenants("db-0", file_count=0)[0]


def wait_for_paused_tenants(cluster, expected_count):
    wait_until(
        lambda: read_gateway_metric(cluster, "paused_tenants") == expected_count,
        f"{expected_count} tenants are paused",
    )


def suspend_before_cutover(cluster, tenant):
    return cluster.suspend_operation_at("server.before_freeze", "move", tenant, "--to=db-1")


@contextlib.contextmanager
def prolong_pause(cluster, tenant):
    """Yields a move whose cutover waits for a statement until the block ends."""
    with (
        connect_to_server(cluster, "db-0") as server,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as client,
        ThreadPoolExecutor() as executor,
    ):
        with suspend_before_cutover(cluster, tenant) as move:
            statement = executor.submit(client.execute, "SELECT pg_sleep(120)")
            wait_until(lambda: fetch_value(server, SLEEP_QUERY), "the statement runs")
        wait_for_paused_tenants(cluster, 1)
        yield move
        client.cancel_safe()
        assert isinstance(statement.exception(timeout=10), psycopg.errors.QueryCanceled)


@contextlib.contextmanager
def stall_login(cluster, tenant):
    with socket.create_connection(split_address(get_gateway_address(cluster))) as stalled_client:
        body = f"\0\3\0\0user\0tenant_owner\0database\0{tenant}\0\0".encode()
        stalled_client.sendall(struct.pack("!I", len(body) + 4) + body)
        assert stalled_client.recv(1) == b"R"
        yield


def fetch_target_identity(cluster, tenant):
    with connect_to_server(cluster, "db-1", tenant) as connection:
        return fetch_value(connection, IDENTITY_QUERY)


def test_cancel_request_ends_a_statement_that_a_pause_waits_for(cluster, tenant):
    with prolong_pause(cluster, tenant) as move:
        pass
    move.assert_ends_in("succeeded")


def test_pause_holds_no_other_tenant_and_no_other_cutover(cluster, tenant):
    (other,) = cluster.create_tenants("db-0", file_count=0)
    with prolong_pause(cluster, tenant) as move, connect_to_tenant(cluster, other) as client:
        assert fetch_value(client, "SELECT 1") == 1
        cluster.run_json("move", other, "--to=db-1")
        assert fetch_value(client, IDENTITY_QUERY) == fetch_target_identity(cluster, other)
        wait_for_paused_tenants(cluster, 1)
    move.assert_ends_in("succeeded")


def test_queries_and_logins_during_a_pause_reach_the_target_without_an_error(cluster, tenant):
    url = cluster.get_tenants()[tenant]["connection_url"]

    def log_in_and_query():
        with psycopg.connect(url, password=get_password(cluster)) as connection:
            return fetch_value(connection, IDENTITY_QUERY)

    with connect_to_tenant(cluster, tenant) as late, ThreadPoolExecutor() as executor:
        with prolong_pause(cluster, tenant) as move:
            results = [executor.submit(fetch_value, late, IDENTITY_QUERY)]
            results += [executor.submit(log_in_and_query) for _ in range(3)]
        move.assert_ends_in("succeeded")
        assert {result.result() for result in results} == {fetch_target_identity(cluster, tenant)}


def test_pause_ends_after_the_agent_that_requested_it_is_killed(cluster, tenant):
    arguments = "move", tenant, "--to=db-1"
    with connect_to_tenant(cluster, tenant) as connection:
        with cluster.pause_operation_at("postgres.after_pause", *arguments) as move:
            kill_processes(*list_agents(cluster, "db-0"))
        cluster.start()
        assert fetch_value(connection, "SELECT 1") == 1
    cluster.wait_for_operation(move.id)
    wait_for_paused_tenants(cluster, 0)


def test_pause_ends_while_no_agent_answers(cluster, tenant):
    """The fence does not exist yet, so the source serves the query."""
    arguments = "move", tenant, "--to=db-1"
    with connect_to_tenant(cluster, tenant) as connection:
        with cluster.pause_operation_at("postgres.after_pause", *arguments) as move:
            assert read_gateway_metric(cluster, "paused_tenants") == 1
            kill_processes(*list_agents(cluster, "db-0"))
        assert execute_with_timeout(connection, "SELECT 1", 2 * MAX_PAUSE_SECONDS) == 1
    cluster.start()
    cluster.wait_for_operation(move.id)


def test_move_that_changes_type_oids_refuses_no_login_despite_a_stalled_one(cluster, tenant):
    url, password = cluster.get_tenants()[tenant]["connection_url"], get_password(cluster)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TYPE state AS ENUM ('open')")
    with stall_login(cluster, tenant):
        with cluster.start_command("move", tenant, "--to=db-1") as move:
            while move.poll() is None:
                psycopg.connect(url, password=password).close()
                time.sleep(0.05)
        with psycopg.connect(url, password=password) as connection:
            assert fetch_value(connection, IDENTITY_QUERY) == fetch_target_identity(cluster, tenant)


def test_cutover_goes_on_without_a_paused_gateway_which_then_follows_it(cluster, tenant):
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE note (id int)")
        with contextlib.ExitStack() as fault:
            with suspend_before_cutover(cluster, tenant) as move:
                fault.enter_context(cluster.get_process(GATEWAY).keep_paused())
            move.assert_ends_in("succeeded")
        read_gateway_metric(cluster, "clients")  # The gateway has then seen its backend end.
        connection.execute("INSERT INTO note VALUES (1)")
    with connect_to_server(cluster, "db-1", tenant) as connection:
        assert fetch_value(connection, "SELECT count(*) FROM note") == 1


def test_drain_needs_no_gateway(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    connect_to_tenant(cluster, tenant).close()
    with cluster.get_process(GATEWAY).keep_paused():
        cluster.assert_operation_reaches(cluster.start_operation("drain", "db-0"), "succeeded")
    with connect_to_tenant(cluster, tenant) as connection:
        assert fetch_value(connection, IDENTITY_QUERY) == fetch_target_identity(cluster, tenant)


def test_session_cutover_that_meets_a_long_transaction_resumes_and_keeps_it(create_cluster):
    """The short transaction ends during the pause, before the cutover gives up."""
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.run_json("tenant", "pool-mode", tenant, "session")
    agent_log = cluster.get_primary("db-0").log_file
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as job,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as short_client,
    ):
        short_client.execute("CREATE TABLE note (id int)")
        with suspend_before_cutover(cluster, tenant) as move:
            job.execute("BEGIN; INSERT INTO note VALUES (1)")
            short_client.execute("BEGIN")
            retry_count = agent_log.read_text().count("export_retrying")

        def has_unfrozen():
            return agent_log.read_text().count("export_retrying") > retry_count

        wait_until(
            lambda: read_gateway_metric(cluster, "paused_tenants") or has_unfrozen(),
            "the tenant is paused",
        )
        short_client.execute("SELECT pg_sleep(0.2); COMMIT")
        wait_until(has_unfrozen, "it unfreezes")
        assert fetch_value(short_client, "SELECT count(*) FROM note") == 0
        with contextlib.closing(connect_to_tenant(cluster, tenant)) as other_client:
            assert fetch_value(other_client, "SELECT count(*) FROM note") == 0
        job.execute("COMMIT")
        move.assert_ends_in("succeeded")
    with connect_to_tenant(cluster, tenant) as connection:
        assert fetch_value(connection, "SELECT count(*) FROM note") == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a file system")
def test_tenant_is_served_after_a_move_while_the_disk_of_the_gateway_is_full(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    cluster.run_json("down", GATEWAY)
    directory = cluster.get_process(GATEWAY).data_directory
    with mount_file_system(directory, "--types=tmpfs", "--options=size=1m", "tmpfs"):
        with pytest.raises(OSError, match="No space"):
            (directory / "filler").write_bytes(bytes(2 << 20))
        cluster.start()
        (tenant,) = cluster.create_tenants("db-0", file_count=0)
        with contextlib.closing(connect_to_tenant(cluster, tenant, connect_timeout=5)) as client:
            cluster.run_json("move", tenant, "--to=db-1")
            assert execute_with_timeout(client, "SELECT 1", timeout_seconds=60) == 1
