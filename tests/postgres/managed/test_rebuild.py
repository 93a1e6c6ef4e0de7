"""A major upgrade of managed servers, by a hook that replaces each instance."""

import contextlib

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    fetch_value,
)
from tests.postgres.support.managed_servers import run_managed_cluster, run_managed_server
from tests.postgres.support.pgbench import check_pgbench
from tests.postgres.support.writers import check_writers

# The test is the vendor: it creates the instance while the hook waits.
HOOK = """
touch "$TENANTSHIFT_SERVER.started"
until [ -e "$TENANTSHIFT_SERVER.endpoint" ]; do sleep 0.1; done
mv "$TENANTSHIFT_SERVER.endpoint" "$TENANTSHIFT_ENDPOINT_FILE"
"""
FLEET = {"hooks": {"replace": ["sh", "-c", HOOK]}, "erasing_hooks": ["replace"]}


def wait_for_hook(cluster):
    path = wait_until(lambda: next(cluster.directory.glob("*.started"), None), "a hook", 600)
    path.unlink()
    return path.stem


def return_endpoint(cluster, server, address):
    (cluster.directory / "endpoint").write_text(f"{address}\n")
    (cluster.directory / "endpoint").rename(cluster.directory / f"{server}.endpoint")


def replace_instance(cluster, cleanup, server):
    (instance,) = cleanup.enter_context(run_managed_server(server, major_version=18))
    cluster.adopted_instances[instance.name].kill()
    cluster.adopted_instances[instance.name] = instance
    return_endpoint(cluster, server, instance.endpoint.address)


@pytest.mark.timeout(1800)
def test_rebuild_replaces_version_16_with_18_under_traffic(create_cluster):
    versions = {"db-0": 16, "db-1": 16, "spare": 18}
    with (
        run_managed_cluster(create_cluster, versions, **FLEET) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        cluster.run_json("server", "set", "spare", "--spare")
        *tenants, checked = cluster.create_tenants("db-0", count=2, file_count=0)
        tenants += cluster.create_tenants("db-1", file_count=0)

        with check_pgbench(cluster, tenants), check_writers(cluster, checked):
            operation_id = cluster.start_operation("rebuild", "db-0", "db-1", "--hook=replace")
            for _ in range(2):
                replace_instance(cluster, cleanup, wait_for_hook(cluster))
            cluster.assert_operation_reaches(operation_id, "succeeded")

        moves = cluster.list_moves()
        assert {move["phase"] for move in moves} == {"succeeded"}
        assert any("staged" in item["event"] for move in moves for item in move["timeline"]), moves
        cluster.run_json("restart")  # The connection strings still name the earlier instances.
        assert_nothing_leaked(cluster)
        for tenant in (*tenants, checked):
            with connect_to_tenant(cluster, tenant) as connection:
                assert fetch_value(connection, "SHOW server_version").startswith("18")
                assert fetch_value(connection, "SHOW fsync") == "on"


@pytest.mark.extended
def test_unusable_endpoint_pauses_the_rebuild(create_cluster):
    with (
        run_managed_cluster(create_cluster, {"db-0": 17}, **FLEET) as cluster,
        run_managed_server("db-0") as (instance,),
    ):
        with instance.external.connect() as connection:
            connection.execute("CREATE DATABASE reports")
        operation_id = cluster.start_operation("rebuild", "db-0", "--hook=replace")
        for address, expected in (
            ("localhost", "is not HOST:PORT"),
            (instance.endpoint.address, 'it has the database "reports"'),
        ):
            return_endpoint(cluster, wait_for_hook(cluster), address)
            assert expected in str(cluster.wait_for_operation(operation_id, "paused"))
            cluster.run_json("resume", operation_id)

        with instance.external.connect() as connection:
            connection.execute("DROP DATABASE reports")
        return_endpoint(cluster, wait_for_hook(cluster), instance.endpoint.address)
        cluster.assert_operation_reaches(operation_id, "succeeded")
        cluster.adopted_instances[instance.name] = instance
        (tenant,) = cluster.create_tenants("db-0")
        connect_to_server(cluster, "db-0", tenant).close()
