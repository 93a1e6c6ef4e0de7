"""A server returns with a backup from before its databases were adopted."""

import contextlib
import subprocess

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.recovery.test_old_disks import wait_for_problems
from tests.postgres.recovery.test_recovery import wait_for_state
from tests.postgres.support.connections import wait_for_problem
from tests.postgres.support.external_server import add_external_server, run_external_server


@pytest.fixture
def instances():
    with run_external_server(0) as (source,), run_external_server(0) as (target,):
        with source.connect() as connection:
            connection.execute("CREATE ROLE app LOGIN PASSWORD 'secret'")
            for name in ("Departed", "released", "resident"):
                connection.execute(f'CREATE DATABASE "{name}" OWNER app')
        yield source, target


def add_servers(create_cluster, source, target):
    cluster = add_external_server(create_cluster, [source])
    url = f"postgresql://postgres@{target.address}/postgres"
    cluster.run_json("server", "add", "db-1", f"--connection-string={url}")
    return cluster


def move_adopted_tenant(create_cluster, instances):
    cluster = add_servers(create_cluster, *instances)
    cluster.run_json("tenant", "adopt", "--server=db-0", "Departed")
    cluster.run_json("move", "departed", "--to=db-1")
    wait_until(lambda: not cluster.create_admin_client().list_moves(), "the move has ended")
    return cluster


def take_backup(instance):
    instance.crash()
    subprocess.run(["cp", "-a", "pgdata", "backup"], cwd=instance.data_directory, check=True)
    instance.start()


def restore_backup(instance):
    instance.crash()
    instance.pgdata.rename(instance.data_directory / "latest")
    (instance.data_directory / "backup").rename(instance.pgdata)
    instance.start()


def read_database_access(instance):
    with instance.connect() as connection:
        query = "SELECT datname, datallowconn FROM pg_database WHERE datname ~* '^(dep|re)'"
        return dict(connection.execute(query).fetchall())


@pytest.mark.parametrize("has_ledger", [True, False])
def test_only_the_departed_tenant_is_fenced(instances, create_cluster, has_ledger):
    source, _ = instances
    if not has_ledger:
        take_backup(source)
    cluster = add_servers(create_cluster, *instances)
    if has_ledger:
        take_backup(source)
        cluster.wait_until_in_sync()
    cluster.run_json("tenant", "adopt", "--server=db-0")
    cluster.run_json("tenant", "release", "released", "--yes")
    cluster.run_json("tenant", "create", "released", "--server=db-1")
    cluster.run_json("move", "departed", "--to=db-1")
    wait_until(lambda: not cluster.create_admin_client().list_moves(), "the move has ended")

    restore_backup(source)
    wait_for_state(cluster, "db-0", "quarantined")
    cluster.run_json("server", "accept-rollback", "db-0", "--yes")

    wait_for_problems(cluster, ("kept_copy", "departed"))
    expected = {"departed.1.old": False, "released": True, "resident": True}
    assert read_database_access(source) == expected
    cluster.run_json("server", "delete-copy", "db-0", "departed.1", "--yes")
    wait_for_problems(cluster)
    cluster.run_json("move", "resident", "--to=db-1")


def test_server_without_tenants_and_ledger_is_fenced_unattended(instances, create_cluster):
    source, _ = instances
    take_backup(source)
    cluster = move_adopted_tenant(create_cluster, instances)
    for agent in cluster.get_processes(server="db-0"):
        agent.kill()
    restore_backup(source)

    with contextlib.closing(source.connect("Departed")) as connection:
        for agent in cluster.get_processes(server="db-0"):
            agent.start()
        wait_for_problems(cluster, ("kept_copy", "departed"))

        with pytest.raises(psycopg.OperationalError):
            connection.execute("CREATE TABLE written ()")
    assert read_database_access(source)["departed.1.old"] is False


def wait_for_recovery(cluster, server_count):
    text = f"the catalog was rebuilt from {server_count} of"
    wait_until(lambda: text in cluster.run_command("status").stdout, text)


@pytest.mark.parametrize("is_server_absent", [True, False])
def test_database_stays_released_after_a_catalog_rollback(
    instances, create_cluster, is_server_absent
):
    """The old placement has the adoption, and another tenant has taken its name."""
    source, target = instances
    cluster = add_external_server(create_cluster, [source])
    cluster.run_json("tenant", "adopt", "--server=db-0", "released")
    (catalog,) = cluster.get_processes("catalog")
    snapshot = catalog.snapshot_disk()
    url = f"postgresql://postgres@{target.address}/postgres"
    cluster.run_json("server", "add", "db-1", f"--connection-string={url}")
    cluster.run_json("tenant", "release", "released", "--yes")
    cluster.run_json("tenant", "create", "released", "--server=db-1")
    absent_agents = cluster.get_processes(server="db-1") if is_server_absent else []
    for process in (*absent_agents, catalog):
        process.kill()
    catalog.restore_disk(snapshot)
    catalog.start()
    if is_server_absent:
        wait_for_recovery(cluster, 1)
    cluster.start()
    wait_for_recovery(cluster, 2)
    cluster.wait_until_in_sync()

    # The missing copy shows that a repair pass has ended.
    take_backup(source)
    cluster.wait_until_in_sync()
    cluster.run_json("tenant", "create", "missing", "--server=db-0")
    restore_backup(source)
    wait_for_state(cluster, "db-0", "quarantined")
    cluster.run_json("server", "accept-rollback", "db-0", "--yes")
    wait_for_problems(cluster, ("missing_copy", "missing"))
    cluster.run_json("tenant", "delete", "missing", "--yes")

    wait_for_problems(cluster)
    assert read_database_access(source).get("released")


@pytest.mark.parametrize("has_origin", [True, False])
def test_rebuilt_catalog_fences_the_departed_tenant(instances, create_cluster, has_origin):
    source, target = instances
    take_backup(source)
    cluster = move_adopted_tenant(create_cluster, instances)
    if not has_origin:  # as after a move by an earlier release
        with target.connect() as connection:
            connection.execute("UPDATE tenantshift.databases SET origin = DEFAULT")
    cluster.stop()
    cluster.get_processes("catalog")[0].wipe_disk()
    cluster.start()
    wait_until(cluster.get_tenants, "the catalog has recovered")

    restore_backup(source)

    wait_until(lambda: not read_database_access(source).get("Departed"), "it is fenced")
    if not has_origin:
        text = 'database "Departed" is closed'
        wait_for_problem(cluster, text)
        with source.connect() as connection:
            connection.execute('ALTER DATABASE "Departed" RENAME TO unrelated')
        source.wait_until_open("unrelated")
        wait_until(lambda: "is closed" not in cluster.run_command("status").stdout, "no problem")


def test_rebuilt_catalog_waits_for_the_tenants_server_and_spares_a_released_database(
    instances, create_cluster
):
    source, _ = instances
    take_backup(source)
    cluster = move_adopted_tenant(create_cluster, instances)
    for server in ("db-0", "db-1"):
        cluster.run_json("move", "departed", f"--to={server}")
    cluster.run_json("tenant", "adopt", "--server=db-0", "released")
    cluster.run_json("tenant", "release", "released", "--yes")
    cluster.run_json("tenant", "create", "released", "--server=db-1")
    cluster.stop()
    cluster.get_processes("catalog")[0].wipe_disk()
    cluster.start()
    wait_for_recovery(cluster, 2)
    for agent in cluster.get_processes(server="db-1"):
        agent.kill()

    restore_backup(source)

    text = "may be an old copy of tenant"
    wait_until(lambda: text in cluster.run_command("status").stdout, text)
    assert read_database_access(source) == {"Departed": False, "released": False, "resident": True}
    cluster.start()
    expected = {"departed.1.old": False, "released": True, "resident": True}
    wait_until(lambda: read_database_access(source) == expected, "only `Departed` is fenced")
    wait_until(lambda: text not in cluster.run_command("status").stdout, "the pass has ended")
    assert read_database_access(source) == expected
