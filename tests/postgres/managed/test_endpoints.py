"""One endpoint that leads to another instance, or to an old disk."""

import shutil
import subprocess

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    fetch_value,
    get_password,
    get_primary_instance,
    list_databases,
    wait_for_standbys,
)
from tests.postgres.support.managed_servers import (
    format_agent_url,
    run_managed_cluster,
    run_managed_server,
)


def create_note_table(cluster, server):
    (tenant,) = cluster.create_tenants(server, file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE note (id int)")
    return tenant


def assert_gateway_refuses(cluster, url):
    with pytest.raises(psycopg.OperationalError):
        psycopg.connect(url, password=get_password(cluster), autocommit=True).execute("SELECT")


def test_visible_asynchronous_standby_needs_the_flag(create_cluster):
    cluster = create_cluster(0, app_server_count=0, orchestrator_count=1)
    with run_managed_server("db-0", standby_count=1) as (primary, standby):
        cluster.adopted_instances = {primary.name: primary, standby.name: standby}
        with primary.external.connect() as connection:
            query = "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn IS NOT NULL"
            wait_until(lambda: fetch_value(connection, query), "the standby streams")
        for address, expected in (
            (primary.endpoint.address, "--durability asynchronous"),
            (f"{primary.external.address},{standby.external.address}", "only one host"),
        ):
            option = f"--connection-string={format_agent_url(address)}"
            assert expected in cluster.run_command("server", "add", "db-0", option).stderr


@pytest.mark.parametrize("paused_agent_count", [0, 2])
def test_gateway_leaves_an_earlier_primary_that_still_runs(create_cluster, paused_agent_count):
    with run_managed_cluster(create_cluster, {"db-0": 17}, standby_count=1) as cluster:
        tenant = create_note_table(cluster, "db-0")
        old_primary = get_primary_instance(cluster, "db-0")
        url = cluster.get_tenants()[tenant]["connection_url"]
        agents = [cluster.get_process(f"db-0-{index}") for index in range(paused_agent_count)]
        with connect_to_tenant(cluster, tenant) as connection:
            connection.execute("INSERT INTO note VALUES (1)")
        wait_for_standbys(cluster, "db-0")

        for agent in agents:
            agent.pause()
        new_primary = old_primary.promote_standby()
        if agents:  # None has checked the new primary.
            assert_gateway_refuses(cluster, url)
        for agent in agents:
            agent.resume()

        def read_port():
            with connect_to_tenant(cluster, tenant) as connection:
                return fetch_value(connection, "SELECT inet_server_port()")

        wait_until(lambda: read_port() == new_primary.port, "clients reach the new primary")
        with connect_to_tenant(cluster, tenant) as connection:
            connection.execute("INSERT INTO note VALUES (2)")
        with new_primary.external.connect(tenant) as connection:
            assert fetch_value(connection, "SELECT count(*) FROM note") == 2


def test_old_disk_behind_the_endpoint_serves_no_client(create_cluster):
    with run_managed_cluster(create_cluster, {"db-0": 17, "db-1": 17}) as cluster:
        moved, resident = create_note_table(cluster, "db-0"), create_note_table(cluster, "db-0")
        instance = get_primary_instance(cluster, "db-0")
        pgdata, backup = instance.external.pgdata, instance.external.data_directory / "backup"
        instance.stop()
        subprocess.run(["cp", "-a", pgdata, backup], check=True)
        instance.start()
        cluster.run_json("move", moved, "--to=db-1")
        with connect_to_tenant(cluster, resident) as connection:
            connection.execute("INSERT INTO note VALUES (1)")
        url = cluster.get_tenants()[resident]["connection_url"]
        cluster.assert_converged()

        instance.kill()
        shutil.rmtree(pgdata)
        backup.rename(pgdata)
        instance.start()

        assert_gateway_refuses(cluster, url)
        with connect_to_server(cluster, "db-0") as connection:
            query = "SELECT NOT bool_or(datallowconn) FROM pg_database WHERE datname = ANY(%s)"
            wait_until(lambda: fetch_value(connection, query, [moved, resident]), "both are closed")
        assert cluster.get_servers()["db-0"]["state"] == "quarantined"

        cluster.run_json("server", "accept-rollback", "db-0", "--yes")
        with connect_to_tenant(cluster, resident) as connection:
            assert fetch_value(connection, "SELECT count(*) FROM note") == 0
        wait_until(lambda: moved not in list_databases(cluster, "db-0"), "its old copy is fenced")
        assert cluster.get_tenants()[moved]["server"] == "db-1"


@pytest.mark.extended
def test_stalled_standby_of_the_vendor_does_not_stop_the_ledger(create_cluster):
    """Its WAL sender is a superuser's, so the agent cannot disconnect it."""
    with run_managed_cluster(create_cluster, {"db-0": 17}, standby_count=1) as cluster:
        cluster.run_json("server", "set", "db-0", "--standby-count=0")
        wait_for_standbys(cluster, "db-0")
        query = "SELECT generation FROM tenantshift.server"
        with connect_to_server(cluster, "db-0") as connection:
            generation = fetch_value(connection, query)
            cluster.adopted_instances["db-0-postgres-1"].pause()
            cluster.create_tenants("db-0", count=2, file_count=0)
            assert fetch_value(connection, "SELECT count(*) FROM pg_stat_replication") == 1
            assert fetch_value(connection, query) == generation
