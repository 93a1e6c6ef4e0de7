"""What a crash leaves of a database that was being created."""

import shutil

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    get_primary_instance,
    get_standby_agent,
    list_databases,
    wait_for_problem,
)


def test_directory_without_a_database_counts_against_the_budget(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, {"file_budget": 3000}, app_server_count=0)
    instance = get_primary_instance(cluster, "db-0")

    def get_file_count():
        return cluster.get_servers()["db-0"]["file_count"]

    file_count = wait_until(get_file_count, "db-0 has reported its files")
    instance.kill()
    base = instance.data_directory / "pgdata/base"
    directory = base / "999999"
    directory.mkdir(mode=0o700)
    shutil.chown(directory, base.stat().st_uid)
    for index in range(1000):
        (directory / str(index)).touch()
    instance.start()

    wait_for_problem(cluster, "1001 files .* belong to no database.*base/999999")
    wait_until(lambda: get_file_count() > file_count + 950, "the files are counted")
    shutil.rmtree(directory)
    wait_until(lambda: get_file_count() < file_count + 50, "the files are no longer counted")


def test_catalog_rebuild_drops_a_half_created_database(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    get_standby_agent(cluster, "db-0").kill()
    failpoint = cluster.arm_failpoint("server.before_creation_finished")
    with cluster.start_command("tenant", "create", "acme", "--server=db-0") as command:
        failpoint.wait_until_hit()
        command.kill()
    assert list_databases(cluster, "db-0") == ["acme.1.new"]
    cluster.stop()
    for directory in cluster.state_directory.glob("data/catalog-*"):
        shutil.rmtree(directory)
    cluster.start()

    wait_until(lambda: not list_databases(cluster, "db-0"), "the database is dropped")


def test_unreadable_entry_of_a_tablespace_does_not_stop_the_measurement(create_cluster):
    """The root of an ext4 file system has `lost+found`."""
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    instance = get_primary_instance(cluster, "db-0")
    location = instance.data_directory / "archive"
    location.mkdir(mode=0o700)
    shutil.chown(location, (instance.data_directory / "pgdata").stat().st_uid)
    (location / "lost+found").mkdir(mode=0)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute(f"CREATE TABLESPACE archive LOCATION '{location}'")
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    file_count = cluster.get_servers()["db-0"]["file_count"]
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute("".join(f"CREATE TABLE t{n} () TABLESPACE archive;" for n in range(500)))
    wait_until(
        lambda: cluster.get_servers()["db-0"]["file_count"] > file_count + 450,
        "the tablespace's files are counted",
    )
