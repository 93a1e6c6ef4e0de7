"""Clients that connect to PostgreSQL itself, while its disk is old or has not been checked."""

import contextlib
import shutil
import signal
import subprocess

import psycopg
import pytest
from psycopg.errors import UndefinedTable

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    is_primary_instance,
)
from tests.postgres.support.external_server import add_external_server, run_external_server

TENANT = "acme"
REFUSAL = r"no pg_hba\.conf entry|not currently accepting"


def read_note(connect):
    """Returns None if the database refuses connections."""
    with contextlib.suppress(psycopg.OperationalError, UndefinedTable), connect() as connection:
        return fetch_value(connection, "TABLE note")


def wait_for_quarantine(cluster):
    wait_until(lambda: cluster.get_servers()["db-0"]["state"] == "quarantined", "quarantine")


def copy_disk(instance, name):
    instance.crash()
    subprocess.run(["cp", "--archive", instance.pgdata, instance.data_directory / name], check=True)


def restore_disk(instance, name):
    instance.crash()
    shutil.rmtree(instance.pgdata)
    (instance.data_directory / name).rename(instance.pgdata)


def test_restarted_server_admits_nobody_until_an_agent_has_checked_it(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    instance = cluster.get_process("db-0-postgres-0")
    agents = [cluster.get_process(f"db-0-{index}") for index in range(2)]
    for agent in agents:
        agent.kill()
    instance.kill(signal.SIGTERM)

    instance.start()

    wait_until(lambda: is_primary_instance(cluster, instance), "PostgreSQL runs")
    for user in ("postgres", "tenant_owner"):
        with pytest.raises(psycopg.OperationalError, match=REFUSAL):
            connect_to_server(cluster, "db-0", tenant, user)
    cluster.start()
    connect_to_server(cluster, "db-0", tenant, "tenant_owner").close()


@pytest.mark.parametrize("has_admission_file", [False, True])
def test_quarantine_closes_the_databases_of_an_external_server(create_cluster, has_admission_file):
    with run_external_server(standby_count=0) as (instance,):
        admission_file = instance.data_directory / "admitted-databases"

        def start_instance():
            admission_file.write_text("postgres\n")
            shutil.chown(admission_file, instance.pgdata.owner())
            instance.start()

        if has_admission_file:
            (instance.pgdata / "pg_hba.conf").write_text(f"host @{admission_file} all all trust\n")
            with (instance.pgdata / "postgresql.conf").open("a") as configuration:
                configuration.write(f"tenantshift.admission_file = '{admission_file}'\n")
        instance.crash()
        start_instance()
        cluster = add_external_server(create_cluster, [instance])
        agents = cluster.get_processes(server="db-0")
        cluster.run_json("tenant", "create", TENANT)
        with instance.connect(TENANT) as connection:
            connection.execute("CREATE TABLE note AS SELECT 'old' AS body")
        copy_disk(instance, "backup")
        start_instance()
        wait_until(
            lambda: cluster.run_command("tenant", "create", "later").returncode == 0, "a commit"
        )
        with instance.connect(TENANT) as connection:
            connection.execute("UPDATE note SET body = 'new'")
        for agent in agents:
            agent.kill()
        restore_disk(instance, "backup")

        start_instance()

        with contextlib.ExitStack() as cleanup:
            with pytest.raises(psycopg.OperationalError, match=REFUSAL):
                instance.connect(TENANT)
            if not has_admission_file:
                instance.open_gates()
                early = cleanup.enter_context(contextlib.closing(instance.connect(TENANT)))
            for agent in agents:
                agent.start()
            wait_for_quarantine(cluster)
            wait_until(lambda: read_note(lambda: instance.connect(TENANT)) is None, "it is closed")
            if not has_admission_file:
                wait_until(
                    lambda: read_note(lambda: contextlib.nullcontext(early)) is None, "it ends"
                )

        cluster.run_json("server", "accept-rollback", "db-0", "--yes")
        assert wait_until(lambda: read_note(lambda: instance.connect(TENANT)), "it opens") == "old"


def test_superseded_primary_that_starts_again_is_closed(create_cluster):
    with run_external_server() as (primary, standby):
        cluster = add_external_server(create_cluster, [primary, standby])
        cluster.run_json("tenant", "create", TENANT)
        with primary.connect(TENANT) as connection:
            connection.execute("CREATE TABLE note AS SELECT 'old' AS body")
        wait_until(lambda: read_note(lambda: standby.connect(TENANT)), "the standby has the row")
        primary.crash()
        with standby.connect(TENANT) as connection:
            connection.execute("SELECT pg_promote()")
            connection.execute("UPDATE note SET body = 'new'")
        wait_until(lambda: cluster.get_servers()["db-0"]["generation"] > 1, "an agent takes over")
        cluster.wait_until_in_sync()

        primary.start()

        wait_until(lambda: read_note(lambda: primary.connect(TENANT)) is None, "it is closed")
        assert read_note(lambda: standby.connect(TENANT)) == "new"


def test_disk_from_before_a_rebuild_is_closed(create_cluster):
    with run_external_server(standby_count=0) as (instance,):
        cluster = add_external_server(create_cluster, [instance])
        cluster.run_json("tenant", "create", TENANT)
        with instance.connect(TENANT) as connection:
            connection.execute("CREATE TABLE note AS SELECT 'old' AS body")
        copy_disk(instance, "backup")
        instance.start()
        cluster.wait_until_in_sync()
        cluster.run_json("tenant", "delete", TENANT, "--yes")
        cluster.run_json("rebuild", "db-0", "--yes")
        restore_disk(instance, "backup")

        instance.start()

        wait_until(
            lambda: "incarnation=1" in cluster.run_command("status").stdout, "status says so"
        )
        assert read_note(lambda: instance.connect(TENANT)) is None


def test_old_disk_is_closed_from_its_start(create_cluster):
    with run_external_server(standby_count=0) as (instance,):
        cluster = add_external_server(create_cluster, [instance])
        cluster.run_json("tenant", "create", TENANT)
        with instance.connect(TENANT) as connection:
            connection.execute("CREATE TABLE note AS SELECT 'old' AS body")
        cluster.stop()
        copy_disk(instance, "backup")
        instance.start()
        instance.open_gates()
        with instance.connect(TENANT) as connection:
            connection.execute("UPDATE note SET body = 'new'")
        restore_disk(instance, "backup")

        instance.start()

        assert read_note(lambda: instance.connect(TENANT)) is None
