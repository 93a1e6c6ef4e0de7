"""Clients and agents while the roles of a server's PostgreSQL instances change."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.postgres.sql.programs import find_client_program
from tenantshift.protocol.postgres import CONFIRM_PRIMARY, PRIMARY_LEASE_SECONDS
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_instance,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
    get_primary_instance,
    list_instances,
    open_library_client,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.cutover_steps import pause_move_at
from tests.postgres.support.standby_agent import stop_standby_agent

WAITING_SESSIONS = "pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = %s"
CANCEL_WAITS_QUERY = f"SELECT count(pg_cancel_backend(pid)) FROM {WAITING_SESSIONS}"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    servers = [{"name": "db-0", "replica_count": 2}, {"name": "db-1"}]
    return create_postgres_cluster(create_shared_cluster, app_server_count=1, servers=servers)


@pytest.fixture
def tenant(cluster):
    cluster.start()
    return cluster.create_tenants("db-0", file_count=0)[0]


def get_standby(cluster):
    (standby,) = set(list_instances(cluster, "db-0")) - {get_primary_instance(cluster, "db-0")}
    return standby


def test_gateway_with_an_old_route_does_not_read_from_a_demoted_primary(cluster, tenant):
    old_primary = get_primary_instance(cluster, "db-0")
    with connect_to_tenant(cluster, tenant) as connection:
        for name in ("db-0-0", "db-0-1"):  # Only the agents report a new primary.
            cluster.get_process(name).kill()
        old_primary.kill()
        promote_standby(cluster, old_primary)
        old_primary.start()
        wait_for_standbys(cluster, "db-0")

        with ThreadPoolExecutor() as executor:
            read = executor.submit(fetch_value, connection, "SELECT pg_is_in_recovery()")
            time.sleep(1)
            cluster.start()
            assert read.result() is False


def test_handoff_whose_replication_wait_is_cancelled_does_not_activate_the_target(cluster, tenant):
    standby, failpoint = get_standby(cluster), "server.before_handoff_committed"
    with cluster.pause_operation_at(failpoint, "move", tenant, "--to=db-1") as operation:
        standby.kill()
    query = "SELECT datallowconn FROM pg_database WHERE datname = %s"
    with connect_to_server(cluster, "db-0") as source, connect_to_server(cluster, "db-1") as target:
        wait_until(lambda: fetch_value(source, CANCEL_WAITS_QUERY, "postgres"), "a commit waits")
        for _ in range(50):  # Also cancels the wait of each takeover that follows.
            time.sleep(0.1)
            fetch_value(source, CANCEL_WAITS_QUERY, "postgres")
            assert not fetch_value(target, query, f"{tenant}.2.new")

    standby.start()
    cluster.wait_for_operation(operation.id)
    assert_nothing_leaked(cluster)


def test_write_whose_replication_wait_is_cancelled_is_not_acknowledged(cluster, tenant):
    api, row = cluster.get_data_api(), (tenant, "load-0", "key", b"value")
    cluster.wait_for_write(tenant, "db-0")
    get_standby(cluster).wipe_disk()
    with connect_to_server(cluster, "db-0") as connection, ThreadPoolExecutor() as executor:
        write = executor.submit(api.put_row, *row)
        wait_until(lambda: fetch_value(connection, CANCEL_WAITS_QUERY, tenant), "it waits")
    assert write.result().status == 504


@pytest.mark.parametrize("message_level", ["notice", "error"])
async def test_library_commit_whose_replication_wait_is_cancelled_fails(
    cluster, tenant, message_level
):
    with connect_to_server(cluster, "db-0") as monitor, ThreadPoolExecutor() as executor:
        monitor.execute(f'ALTER DATABASE "{tenant}" SET client_min_messages = {message_level}')
        async with open_library_client(cluster) as client, contextlib.AsyncExitStack() as block:
            connection = await block.enter_async_context(client.begin_transaction(tenant))
            await connection.execute("CREATE TABLE note ()")
            get_standby(cluster).kill(signal.SIGTERM)
            executor.submit(
                wait_until, lambda: fetch_value(monitor, CANCEL_WAITS_QUERY, tenant), "it waits"
            )
            with pytest.raises(psycopg.OperationalError, match="synchronous replication"):
                await block.aclose()


def test_promoted_standby_is_served_only_after_the_leases_have_expired(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, {"replica_count": 3}, app_server_count=1)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    old_primary = get_primary_instance(cluster, "db-0")
    with contextlib.closing(connect_to_server(cluster, "db-0")) as connection:
        lease_start_time = time.monotonic()
        connection.execute(CONFIRM_PRIMARY)
        old_primary.kill()
    promote_standby(cluster, old_primary)
    assert time.monotonic() - lease_start_time > PRIMARY_LEASE_SECONDS
    cluster.wait_for_write(tenant, "db-0")


def test_promoted_primary_keeps_its_data_if_it_restarts_beside_the_old_one(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, {"replica_count": 2}, app_server_count=0)
    new_primary = promote_standby(cluster, get_primary_instance(cluster, "db-0"))
    with connect_to_instance(cluster, new_primary) as connection:
        connection.execute("SET synchronous_commit = local; CREATE ROLE marker")

    new_primary.kill()
    cluster.start()

    with connect_to_instance(cluster, new_primary) as connection:
        assert fetch_value(connection, "SELECT to_regrole('marker')")


def test_move_does_not_wait_for_a_wal_archiver(create_cluster, tmp_path):
    postgres = {"parameters": {"wal_sender_timeout": "60s"}}  # the default of PostgreSQL
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, postgres=postgres)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_server(cluster, "db-0") as connection, contextlib.ExitStack() as cleanup:
        program = find_client_program("pg_receivewal", connection.info.server_version // 10_000)
        url = f"postgresql://postgres@127.0.0.1:{connection.info.port}"
        environment = os.environ | {"PGPASSWORD": get_password(cluster, "postgres")}
        argv = [program, f"--dbname={url}", f"--directory={tmp_path}", "--slot=archiver"]
        connection.execute("SELECT pg_create_physical_replication_slot('archiver')")
        cleanup.callback(cleanup.enter_context(subprocess.Popen(argv, env=environment)).kill)

        def has_flushed_segment():
            connection.execute("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()")
            query = "SELECT count(flush_lsn) FROM pg_stat_replication WHERE application_name = %s"
            time.sleep(1)
            return fetch_value(connection, query, "pg_receivewal")

        wait_until(has_flushed_segment, "pg_receivewal reports a position")
        cluster.run_json("move", tenant, "--to=db-1", "--timeout=120")


def test_half_of_four_instances_cannot_commit(create_cluster):
    """Otherwise the other half could commit too, after a promotion."""
    cluster = create_postgres_cluster(create_cluster, 1, {"replica_count": 4}, app_server_count=0)
    for standby in list_instances(cluster, "db-0")[2:]:
        standby.kill(signal.SIGTERM)
    with (
        connect_to_server(cluster, "db-0") as monitor,
        connect_to_server(cluster, "db-0", "template1") as writer,
        ThreadPoolExecutor() as executor,
    ):
        commit = executor.submit(writer.execute, "CREATE ROLE marker")
        with pytest.raises(TimeoutError):
            commit.result(timeout=3)
        wait_until(lambda: fetch_value(monitor, CANCEL_WAITS_QUERY, "template1"), "it waits")


@pytest.mark.parametrize("server", ["db-0", "db-1"])
def test_cutover_does_not_wait_for_a_paused_standby_outside_the_quorum(create_cluster, server):
    postgres = {"parameters": {"wal_sender_timeout": "0"}}  # PostgreSQL never disconnects it.
    cluster = create_postgres_cluster(
        create_cluster,
        2,
        {"replica_count": 3, "standby_count": 1},
        app_server_count=0,
        postgres=postgres,
    )
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    wait_for_standbys(cluster, server)
    with stop_standby_agent(cluster), contextlib.ExitStack() as pause:
        with pause_move_at(cluster, tenant, "postgres.after_first_round") as operation:
            pause.enter_context(list_instances(cluster, server)[-1].keep_paused())
        assert cluster.wait_for_operation(operation.id)["state"] == "succeeded"
    wait_for_standbys(cluster, server)
