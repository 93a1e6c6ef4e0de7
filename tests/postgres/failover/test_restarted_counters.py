"""After the loss of the catalog, epochs, generations and incarnations can be lower than before."""

import contextlib
import signal

import psycopg
import pytest

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import AdoptedTenant
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
)

REINSTALL = [str(DEFAULT_EXECUTABLE), "server", "reinstall", f"--postgres-version={MAJOR_VERSION}"]


@pytest.mark.parametrize("counter", ["epoch", "generation"])
def test_gateway_serves_a_tenant_of_restored_servers(create_cluster, counter):
    def read_note():
        with (
            contextlib.suppress(psycopg.OperationalError),
            contextlib.closing(connect_to_tenant(cluster, tenant)) as connection,
        ):
            return execute_with_timeout(connection, "TABLE note", timeout_seconds=3)

    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE note AS SELECT 'before'")
    instances = [cluster.get_process(f"db-{index}-postgres-0") for index in range(2)]
    for instance in instances:
        instance.kill(signal.SIGTERM)
    backups = {instance: instance.snapshot_disk() for instance in instances}
    cluster.start()
    if counter == "epoch":
        cluster.run_json("move", tenant, "--to=db-1")
    else:
        for _ in range(3):
            cluster.run_json("down")
            cluster.start()
    wait_until(read_note, "the gateway has the latest route")
    cluster.run_json("down")

    for instance, backup in backups.items():
        instance.restore_disk(backup)
    cluster.get_process("catalog-default-0").wipe_disk()
    cluster.start()

    wait_until(read_note, "the gateway serves the restored copy", 60)
    cluster.run_json("region", "resume")
    cluster.run_json("move", tenant, "--to=db-1")
    with connect_to_tenant(cluster, tenant) as connection:
        assert fetch_value(connection, "TABLE note") == "before"


def test_gateway_follows_passwords_after_a_generation_has_recurred(create_cluster):
    def change_password(password):
        tenant.execute("db-0", f"ALTER ROLE {{0}} PASSWORD '{password}'")
        tenant.assert_can_read(password=password)

    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    tenant, instance = AdoptedTenant(cluster), cluster.get_process("db-0-postgres-0")
    cluster.run_json("down")
    backup = instance.snapshot_disk()
    cluster.start()
    for index in range(5):
        change_password(f"lost-{index}")
    cluster.run_json("down")

    instance.restore_disk(backup)
    cluster.get_process("catalog-default-0").wipe_disk()
    cluster.start()

    tenant.assert_can_read()
    change_password("second")


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("ended_incarnation", [1, 2])
def test_server_is_reinstalled_after_its_incarnations_restarted(
    create_cluster, ended_incarnation, replica_count
):
    def read_system_identifier():
        with connect_to_server(cluster, "db-0") as connection:
            return fetch_value(connection, "SELECT system_identifier FROM pg_control_system()")

    cluster = create_postgres_cluster(
        create_cluster,
        app_server_count=0,
        servers=[{"name": "db-0", "replica_count": replica_count}],
        hooks={"reinstall": REINSTALL},
    )
    cluster.run_json("down")
    for index in range(replica_count):
        path = cluster.get_process(f"db-0-postgres-{index}").data_directory / "installation.json"
        path.write_text(f'{{"ended_incarnation": {ended_incarnation}, "major_version": 15}}')
    cluster.start()

    for _ in range(2):
        previous = read_system_identifier()
        cluster.run_json("rebuild", "db-0", "--hook=reinstall", "--yes", "--timeout=120")
        assert read_system_identifier() != previous
