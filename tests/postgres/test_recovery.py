"""PostgreSQL servers and catalogs that come back old, empty or not at all."""

import signal
import time

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support import (
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    list_databases,
)
from tests.postgres.writers import check_writers


@pytest.fixture
def cluster(create_cluster):
    return create_postgres_cluster(create_cluster, app_server_count=0)


def wait_for_state(cluster, server, state):
    wait_until(lambda: cluster.get_servers()[server]["state"] == state, f"{server} is {state}")


def test_fleet_restarts_with_an_empty_catalog(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with check_writers(cluster, tenant):
        cluster.run_json("move", tenant, "--to=db-1")
        expected = cluster.get_tenants()[tenant]
        cluster.stop()
        cluster.get_processes("catalog")[0].wipe_disk()
        cluster.start()
        actual = wait_until(lambda: cluster.get_tenants().get(tenant), "the catalog has recovered")
    for field in ("server", "epoch", "connection_url"):
        assert actual[field] == expected[field]
    assert_nothing_leaked(cluster)


def test_restored_backup_is_quarantined(cluster):
    cluster.create_tenants("db-0", file_count=0)
    instance = cluster.get_process("db-0-postgres-0")
    instance.kill(signal.SIGTERM)
    backup = instance.snapshot_disk()
    cluster.start()
    cluster.create_tenants("db-0", file_count=0)

    instance.restore_disk(backup)
    instance.start()

    wait_for_state(cluster, "db-0", "quarantined")


def test_retired_copy_is_revived_when_the_target_is_lost(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with check_writers(cluster, tenant):
        with cluster.pause_operation_at(
            "server.after_handoff_committed", "move", tenant, "--to=db-1"
        ):
            for process in cluster.get_processes(server="db-1"):
                process.kill()
        wait_until(
            lambda: cluster.run_command("server", "declare-lost", "db-1", "--yes").returncode == 0,
            "db-1 is declared lost",
        )
    assert cluster.get_tenants()[tenant]["server"] == "db-0"
    assert_nothing_leaked(cluster)


def test_handoff_waits_for_a_standby_outside_the_synchronous_quorum(create_cluster):
    postgres = {"parameters": {"wal_sender_timeout": "10min"}}
    servers = [{"name": "db-0", "replica_count": 3}, {"name": "db-1"}]
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, servers=servers, postgres=postgres
    )
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    standby = cluster.get_process("db-0-postgres-2")
    cluster.get_process("db-0-1").kill()
    wait_until(lambda: cluster.get_primary("db-0").name == "db-0-0", "the remaining agent leads")

    with cluster.pause_operation_at(
        "server.before_handoff_committed", "move", tenant, "--to=db-1"
    ) as operation:
        standby.pause()
    wait_until(lambda: list_databases(cluster, "db-0") == [f"{tenant}.1.old"], "it commits")
    time.sleep(2)
    with connect_to_server(cluster, "db-1") as connection:
        assert not fetch_value(
            connection, "SELECT datallowconn FROM pg_database WHERE oid >= 16384"
        )

    standby.resume()
    operation.assert_ends_in("succeeded")
