"""A rebuild can finish after its hook has restarted or erased the server, and then failed."""

import signal
import time

import pytest

from tenantshift.orchestrator.core.command_sender import LONG_POLL_SECONDS
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
)

FAILING_SCRIPT = "touch started; until [ -e changed ]; do sleep 0.1; done; test -e repaired"
REINSTALLATION = ["server", "reinstall", f"--postgres-version={MAJOR_VERSION}"]


def create_erasable_cluster(create_cluster, replica_count=1, **options):
    hook = ["sh", "-ec", f'{FAILING_SCRIPT}; "$0" "$@"', str(DEFAULT_EXECUTABLE), *REINSTALLATION]
    return create_postgres_cluster(
        create_cluster,
        servers=[{"name": "db-0", "replica_count": replica_count}, {"name": "db-1"}],
        hooks={"erase": hook},
        erasing_hooks=["erase"],
        **{"app_server_count": 0, **options},
    )


def reinstall_server(cluster):
    cluster.run_json(*REINSTALLATION, "db-0", "--incarnation=1")


def restart_server(cluster):
    cluster.get_process("db-0-postgres-0").kill(signal.SIGTERM)
    cluster.start()


def drop_ledger(cluster):
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute('DROP DATABASE "acme.1.old"')
        connection.execute("DROP SCHEMA tenantshift CASCADE")


def fail_hook_after(cluster, change_server):
    """`change_server` acts as the steps that precede the hook's failure."""
    cluster.run_json("tenant", "create", "acme", "--server=db-0")
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=erase")
    wait_until((cluster.directory / "started").exists, "the hook has started")
    change_server(cluster)
    (cluster.directory / "changed").touch()
    cluster.assert_operation_reaches(operation_id, "paused")
    (cluster.directory / "repaired").touch()
    return operation_id


FAILURES = pytest.mark.parametrize(
    ("change_server", "replica_count"),
    [(reinstall_server, 1), (reinstall_server, 3), (restart_server, 1), (drop_ledger, 1)],
)


@FAILURES
def test_resume_retries_the_hook(create_cluster, change_server, replica_count):
    cluster = create_erasable_cluster(create_cluster, replica_count)
    operation_id = fail_hook_after(cluster, change_server)

    cluster.run_json("resume", operation_id)

    cluster.assert_operation_reaches(operation_id, "succeeded")
    assert_nothing_leaked(cluster)


@FAILURES
def test_rebuild_without_the_hook_succeeds(create_cluster, change_server, replica_count):
    cluster = create_erasable_cluster(create_cluster, replica_count)
    cluster.run_json("cancel", fail_hook_after(cluster, change_server))

    operation_id = cluster.start_operation("rebuild", "db-0")

    assert cluster.wait_for_operation(operation_id, "paused")["state"] == "succeeded"
    assert_nothing_leaked(cluster)


def test_rebuild_without_the_hook_waits_for_slow_deletions(create_cluster):
    cluster = create_erasable_cluster(create_cluster)
    cluster.run_json("cancel", fail_hook_after(cluster, lambda _: None))

    with connect_to_server(cluster, "db-0") as connection, connection.transaction():
        connection.execute("""COMMENT ON DATABASE "acme.1.old" IS 'locked'""")
        operation_id = cluster.start_operation("rebuild", "db-0")
        time.sleep(2 * LONG_POLL_SECONDS)

    assert cluster.wait_for_operation(operation_id, "paused")["state"] == "succeeded"
    assert_nothing_leaked(cluster)


def test_stale_route_to_an_erased_server_gets_a_documented_error(create_cluster):
    cluster = create_erasable_cluster(create_cluster, app_server_count=1, routing={"feed": False})
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.wait_for_write(tenant, "db-0")
    cluster.run_json("tenant", "delete", tenant)
    fail_hook_after(cluster, reinstall_server)

    assert cluster.get_data_api().get_row(tenant, "table", "key").status in (404, 503)
