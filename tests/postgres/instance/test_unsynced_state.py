"""A server skips its syncs only while a restart may erase it.

See journal/design/unsynced-staging.md. `tests/model` covers the orders of events.
"""

import contextlib

import psycopg
import pytest

from tenantshift.verification.faults.power_loss import cut_power, mount_volatile_disks
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_instance,
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_primary_instance,
    list_databases,
    list_instances,
    wait_for_problem,
    wait_for_standbys,
)
from tests.postgres.support.patroni import find_postmaster
from tests.postgres.support.unsynced import (
    read_fsync_settings,
    request_durable,
    request_unsynced,
    wait_for_sync_state,
)

TARGET = "db-1"
PROBE_ROW_COUNT = 50_000
WRITABLE = "-c default_transaction_read_only=off"


@contextlib.contextmanager
def run_cluster(create_cluster, replica_count=1, has_volatile_disks=False, **overrides):
    servers = [{"name": "db-0"}, {"name": TARGET, "replica_count": replica_count}]
    cluster = create_postgres_cluster(
        create_cluster,
        servers=servers,
        start=False,
        app_server_count=0,
        orchestrator_count=1,
        **overrides,
    )
    names = [f"{TARGET}-postgres-{index}" for index in range(replica_count)]
    with (
        mount_volatile_disks(cluster.state_directory, names if has_volatile_disks else []),
        cluster,
    ):
        yield cluster


def enter_unsynced(cluster, waits=True):
    """Returns the ID of the operation that keeps the state: a drain that cannot start."""
    cluster.create_tenants("db-0", file_count=0)
    cluster.run_json("region", "pause")
    operation_id = cluster.start_operation("drain", "db-0")
    request_unsynced(cluster, TARGET, operation_id)
    if waits:
        wait_for_sync_state(cluster, TARGET, "unsynced")
    return operation_id


def write_probe_rows(cluster):
    """They are in the agents' schema, so that they count as no user's data."""
    with connect_to_server(cluster, TARGET, options=WRITABLE) as connection:
        connection.execute(
            "CREATE TABLE tenantshift.probe AS "
            f"SELECT md5(n::text) FROM generate_series(1, {PROBE_ROW_COUNT}) n"
        )


def assert_probe_rows(cluster):
    cluster.wait_until_in_sync()
    wait_for_standbys(cluster, TARGET)
    for instance in list_instances(cluster, TARGET):
        with connect_to_instance(cluster, instance) as connection:
            query = "SELECT count(DISTINCT md5) FROM tenantshift.probe"
            assert fetch_value(connection, query) == PROBE_ROW_COUNT


def assert_is_erased(cluster):
    def is_restored():
        server = cluster.get_servers()[TARGET]
        return (server["incarnation"], server["state"]) == (2, "active")

    wait_until(is_restored, f"{TARGET} is back in service")
    cluster.start()  # This waits for the standbys' clones.
    assert read_fsync_settings(cluster, TARGET) == {"on"}
    with connect_to_server(cluster, TARGET) as connection:
        assert fetch_value(connection, "SELECT to_regclass('tenantshift.probe')") is None
    cluster.create_tenants(TARGET, file_count=0)


def start_instances(cluster):
    for instance in list_instances(cluster, TARGET):
        instance.start()


def test_server_stays_unsynced_until_its_operation_ends(create_cluster):
    with run_cluster(create_cluster) as cluster:
        cluster.run_json("tenant", "delete", *cluster.create_tenants("db-0", file_count=0), "--yes")
        earlier_connection = connect_to_server(cluster, TARGET)
        operation_id = enter_unsynced(cluster)
        assert read_fsync_settings(cluster, TARGET) == {"off"}
        for connection in (earlier_connection, connect_to_server(cluster, TARGET)):
            with connection, pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                connection.execute("CREATE ROLE monitoring")
        assert "fsync" not in cluster.run_command("doctor").stdout

        for agent in cluster.get_processes("db_server", server=TARGET):
            if "postgres" not in agent.name:
                agent.restart()
        cluster.run_json("cancel", operation_id)

        assert wait_for_sync_state(cluster, TARGET, "durable")["incarnation"] == 1
        assert read_fsync_settings(cluster, TARGET) == {"on"}
        cluster.run_json("tenant", "create", "new", "--server", TARGET)
        with connect_to_server(cluster, TARGET) as connection:
            connection.execute("CREATE ROLE monitoring")


def test_user_database_makes_the_server_durable(create_cluster):
    with run_cluster(create_cluster) as cluster:
        enter_unsynced(cluster)
        assert read_fsync_settings(cluster, TARGET) == {"off"}
        (instance,) = list_instances(cluster, TARGET)
        durable = cluster.arm_failpoint("instance.after_durable", "kill")
        with connect_to_server(cluster, TARGET, options=WRITABLE) as connection:
            connection.execute("CREATE DATABASE reports")
        durable.wait_until_hit()
        instance.restart()
        request_durable(cluster, TARGET)
        assert wait_for_sync_state(cluster, TARGET, "durable")["incarnation"] == 1
        assert list_databases(cluster, TARGET) == ["reports"]


@pytest.mark.extended
@pytest.mark.xfail(reason="L23", raises=AssertionError, strict=True)
def test_role_of_a_session_that_overrides_read_only_mode_survives_a_restart(create_cluster):
    with run_cluster(create_cluster) as cluster:
        enter_unsynced(cluster)
        with connect_to_server(cluster, TARGET, options=WRITABLE) as connection:
            connection.execute("CREATE ROLE monitoring")
        list_instances(cluster, TARGET)[0].restart()
        cluster.start()
        with connect_to_server(cluster, TARGET) as connection:
            assert fetch_value(connection, "SELECT to_regrole('monitoring') IS NOT NULL")


@pytest.mark.extended
def test_open_transaction_keeps_fsync_on(create_cluster):
    with run_cluster(create_cluster) as cluster:
        with connect_to_server(cluster, TARGET, autocommit=False) as connection:
            connection.execute("CREATE ROLE monitoring")
            enter_unsynced(cluster)
        assert read_fsync_settings(cluster, TARGET) == {"on"}


@pytest.mark.extended
@pytest.mark.parametrize("obstacle", ["role", "setting"])
def test_server_stages_with_fsync_on(create_cluster, obstacle):
    overrides = {"postgres": {"parameters": {"fsync": "on"}}} if obstacle == "setting" else {}
    with run_cluster(create_cluster, **overrides) as cluster:
        if obstacle == "role":
            with connect_to_server(cluster, TARGET) as connection:
                connection.execute("CREATE ROLE monitoring")
        enter_unsynced(cluster)
        assert read_fsync_settings(cluster, TARGET) == {"on"}
        write_probe_rows(cluster)
        list_instances(cluster, TARGET)[0].restart()
        request_durable(cluster, TARGET)
        assert wait_for_sync_state(cluster, TARGET, "durable")["incarnation"] == 1
        assert_probe_rows(cluster)


def test_restart_of_one_instance_erases_the_server(create_cluster):
    with run_cluster(create_cluster, replica_count=2) as cluster:
        enter_unsynced(cluster)
        assert read_fsync_settings(cluster, TARGET) == {"off"}
        write_probe_rows(cluster)
        find_postmaster(get_primary_instance(cluster, TARGET)).kill()
        assert_is_erased(cluster)


@pytest.mark.extended
@pytest.mark.parametrize("replica_count", [1, 2, 3])
def test_power_loss_after_the_sync_loses_nothing(create_cluster, replica_count):
    with run_cluster(create_cluster, replica_count, has_volatile_disks=True) as cluster:
        enter_unsynced(cluster)
        assert read_fsync_settings(cluster, TARGET) == {"off"}
        write_probe_rows(cluster)
        request_durable(cluster, TARGET)
        wait_for_sync_state(cluster, TARGET, "durable")
        cut_power(*list_instances(cluster, TARGET))
        start_instances(cluster)
        assert_probe_rows(cluster)
        assert cluster.get_servers()[TARGET]["incarnation"] == 1


ENTRY_STEPS = {
    "server.after_unsynced_entered": False,
    "instance.after_recorded": False,
    "instance.after_unsynced": True,
}
SYNC_STEPS = {
    "server.after_sync_started": True,
    "instance.before_syncfs": True,
    "instance.before_synced": True,
    "instance.before_durable": False,
    "instance.after_durable": False,
    "server.before_sync_finished": False,
    "orchestrator.before_durable": False,
}
"""By failpoint, whether a power loss there erases the server."""


@pytest.mark.extended
@pytest.mark.parametrize("failpoint_name", [*ENTRY_STEPS, *SYNC_STEPS])
def test_power_loss_of_the_whole_site_in_each_step(create_cluster, failpoint_name):
    with run_cluster(create_cluster, replica_count=2, has_volatile_disks=True) as cluster:
        failpoint = cluster.arm_failpoint(failpoint_name, "stop")
        enter_unsynced(cluster, waits=failpoint_name in SYNC_STEPS)
        if failpoint_name in SYNC_STEPS:
            write_probe_rows(cluster)
            request_durable(cluster, TARGET)
        with failpoint.keep_paused():
            instances = list_instances(cluster, TARGET)
            for process in cluster.get_processes():
                if process.name not in [instance.name for instance in instances]:
                    process.kill_process_tree()
            cut_power(*instances)
        cluster.start()

        if (ENTRY_STEPS | SYNC_STEPS)[failpoint_name]:
            assert_is_erased(cluster)
        else:
            request_durable(cluster, TARGET)
            assert wait_for_sync_state(cluster, TARGET, "durable")["incarnation"] == 1
            assert read_fsync_settings(cluster, TARGET) == {"on"}
            if failpoint_name in SYNC_STEPS:
                assert_probe_rows(cluster)
        cluster.assert_converged()


@pytest.mark.extended
@pytest.mark.parametrize(
    "failpoint_name",
    [
        "instance.after_sealed",
        "instance.before_unsynced_erasure",
        "instance.after_unsynced_erasure",
    ],
)
def test_erasure_waits_for_every_instance_and_survives_a_kill(create_cluster, failpoint_name):
    with run_cluster(create_cluster, replica_count=3) as cluster:
        enter_unsynced(cluster)
        write_probe_rows(cluster)
        first, _, absent = list_instances(cluster, TARGET)
        absent.kill()
        first.restart()
        wait_for_problem(cluster, f"restarted with fsync off.*start {absent.name}")
        assert (first.data_directory / "pgdata/PG_VERSION").exists()

        failpoint = cluster.arm_failpoint(failpoint_name)
        absent.start()
        failpoint.wait_until_hit()
        instances = list_instances(cluster, TARGET)
        wait_until(lambda: not all(item.is_running() for item in instances), "one has exited")
        start_instances(cluster)
        assert_is_erased(cluster)


@pytest.mark.extended
def test_old_unsynced_disk_erases_only_itself(create_cluster):
    with run_cluster(create_cluster, replica_count=2) as cluster:
        enter_unsynced(cluster)
        primary = get_primary_instance(cluster, TARGET)
        (standby,) = (i for i in list_instances(cluster, TARGET) if i.name != primary.name)
        snapshot = standby.snapshot_disk()
        request_durable(cluster, TARGET)
        wait_for_sync_state(cluster, TARGET, "durable")
        write_probe_rows(cluster)

        standby.restore_disk(snapshot)
        standby.start()

        wait_until(lambda: "unsynced_data_is_old" in standby.log_file.read_text(), "it is cloned")
        assert_probe_rows(cluster)
        assert cluster.get_servers()[TARGET]["incarnation"] == 1


@pytest.mark.extended
def test_failover_to_an_unsynced_standby_after_a_lost_disk(create_cluster):
    with run_cluster(create_cluster, replica_count=3) as cluster:
        enter_unsynced(cluster)
        write_probe_rows(cluster)
        primary = get_primary_instance(cluster, TARGET)
        primary.wipe_disk()
        primary.start()
        wait_until(
            (primary.data_directory / "sync-phase.json").exists, "the clone is recorded", 180
        )
        request_durable(cluster, TARGET)
        assert wait_for_sync_state(cluster, TARGET, "durable")["incarnation"] == 1
        assert read_fsync_settings(cluster, TARGET) == {"on"}
        assert_probe_rows(cluster)


@pytest.mark.extended
@pytest.mark.parametrize("is_damaged", [False, True], ids=["intact", "damaged"])
@pytest.mark.parametrize("catalog_disk", ["old", "empty"])
def test_catalog_that_forgot_the_unsynced_state(create_cluster, catalog_disk, is_damaged):
    with run_cluster(create_cluster) as cluster:
        (catalog,) = cluster.get_processes("catalog")
        snapshot = catalog.snapshot_disk()
        enter_unsynced(cluster)
        write_probe_rows(cluster)
        if is_damaged:
            list_instances(cluster, TARGET)[0].kill()
        catalog.restore_disk(snapshot) if catalog_disk == "old" else catalog.wipe_disk()
        catalog.start()
        start_instances(cluster)

        wait_for_problem(cluster, "region resume")
        if is_damaged:
            wait_until(lambda: cluster.get_servers()[TARGET]["incarnation"] == 2, "it is erased")
            cluster.wait_until_in_sync()
            cluster.run_json("uncordon", TARGET)
        else:
            wait_for_sync_state(cluster, TARGET, "durable")
            assert_probe_rows(cluster)
        assert read_fsync_settings(cluster, TARGET) == {"on"}
        cluster.run_json("region", "resume")
        cluster.create_tenants(TARGET, file_count=0)
        assert len(cluster.get_tenants()) == 2


@pytest.mark.extended
def test_sync_waits_for_a_statement_that_began_with_fsync_off(create_cluster):
    with run_cluster(create_cluster) as cluster:
        enter_unsynced(cluster)
        with (
            connect_to_server(cluster, TARGET) as holder,
            connect_to_server(cluster, TARGET) as waiter,
        ):
            holder.execute("SELECT pg_advisory_lock(1)")
            waiter.pgconn.send_query(b"SELECT pg_advisory_lock(1)")
            request_durable(cluster, TARGET)
            wait_for_problem(cluster, f"pid={waiter.info.backend_pid} has not turned fsync on")
            assert cluster.get_servers()[TARGET]["sync_state"] == "syncing"
            holder.close()
            waiter.close()
        wait_for_sync_state(cluster, TARGET, "durable")


@pytest.mark.extended
def test_new_ledger_is_served_only_with_fsync_on(create_cluster):
    with run_cluster(create_cluster) as cluster:
        enter_unsynced(cluster)
        agents = [cluster.get_process(f"{TARGET}-{index}") for index in range(2)]
        for agent in agents:
            agent.kill()
        with connect_to_server(cluster, TARGET) as connection:
            connection.execute("DROP SCHEMA tenantshift CASCADE")
        assert read_fsync_settings(cluster, TARGET) == {"off"}
        cluster.start()
        wait_until(lambda: cluster.get_servers()[TARGET]["incarnation"] == 2, "the ledger is new")
        cluster.wait_until_in_sync()
        assert read_fsync_settings(cluster, TARGET) == {"on"}


@pytest.mark.extended
def test_cordon_outlasts_an_erasure(create_cluster):
    with run_cluster(create_cluster) as cluster:
        enter_unsynced(cluster)
        (instance,) = list_instances(cluster, TARGET)
        instance.kill()
        cluster.run_json("cordon", TARGET)
        instance.start()
        wait_until(lambda: cluster.get_servers()[TARGET]["incarnation"] == 2, "it is erased")
        assert wait_for_sync_state(cluster, TARGET, "durable")["state"] == "cordoned"
