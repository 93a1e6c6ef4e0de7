"""A PostgreSQL server returns without its latest moves: after a promotion, or from a backup."""

import contextlib
import signal

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.asynchronous_servers import run_asynchronous_cluster
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
    get_primary_instance,
    list_databases,
    list_instances,
    promote_standby,
    wait_for_standbys,
)


def insert_note(cluster, tenant, note):
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS note (body text)")
        connection.execute("INSERT INTO note VALUES (%s)", [note])


def list_notes(cluster, tenant):
    with connect_to_tenant(cluster, tenant) as connection:
        return fetch_value(connection, "SELECT ARRAY(SELECT body FROM note ORDER BY 1)")


def wait_for_problems(cluster, *expected):
    """`expected` has the kind and the tenant of each problem that the repair reports."""

    def list_problems():
        problems = cluster.create_admin_client().send_request("GET", "/v1/region")["problems"]
        kinds = ("kept_copy", "missing_copy", "repair_waiting")
        return [(p["kind"], p["subject"]) for p in problems if p["kind"] in kinds]

    wait_until(lambda: list_problems() == list(expected), f"the problems are {expected}")


def check_only_departed_tenant_is_fenced(cluster, resident, departed):
    """`departed` has moved from db-0 to db-1, and db-0 has forgotten that."""
    wait_for_problems(cluster, ("kept_copy", departed))
    assert cluster.get_servers()["db-0"]["state"] == "active"
    assert list_notes(cluster, resident) == ["before"]
    insert_note(cluster, resident, "later")
    assert list_notes(cluster, departed) == ["after", "before"]
    for database in (departed, f"{departed}.1.old"):
        with pytest.raises(psycopg.OperationalError, match=r"does not exist|not currently accept"):
            connect_to_server(cluster, "db-0", database)

    cluster.run_json("move", resident, "--to=db-1")
    assert list_notes(cluster, resident) == ["before", "later"]
    assert f"{departed}.1.old" in list_databases(cluster, "db-0")
    cluster.run_json("server", "delete-copy", "db-0", f"{departed}.1", "--yes")
    wait_for_problems(cluster)
    assert_nothing_leaked(cluster)


@pytest.fixture
def asynchronous_cluster(create_cluster):
    with run_asynchronous_cluster(create_cluster, ["db-0"], [{"name": "db-1"}]) as cluster:
        yield cluster


def test_asynchronous_promotion_fences_only_the_tenant_that_had_left(asynchronous_cluster):
    cluster = asynchronous_cluster
    resident, departed = cluster.create_tenants("db-0", 2, file_count=0)
    for tenant in (resident, departed):
        insert_note(cluster, tenant, "before")
    wait_for_standbys(cluster, "db-0")
    primary = get_primary_instance(cluster, "db-0")
    (standby,) = [instance for instance in list_instances(cluster, "db-0") if instance != primary]
    cluster.run_json("server", "set", "db-0", "--standby-count=0")
    standby.pause()
    cluster.run_json("move", departed, "--to=db-1")
    insert_note(cluster, departed, "after")

    primary.kill()
    standby.resume()
    promote_standby(cluster, primary)

    check_only_departed_tenant_is_fenced(cluster, resident, departed)


def start_restored_instance(cluster, instance, starts_timeline):
    """An archive recovery starts a timeline, which needs no operator. A plain copy does not."""
    if starts_timeline:
        (configuration_path,) = instance.data_directory.glob("**/postgresql.auto.conf")
        configuration_path.with_name("recovery.signal").touch()
        with configuration_path.open("a") as configuration:
            configuration.write("restore_command = 'false'\n")
    instance.start()
    if not starts_timeline:
        server = instance.server
        wait_until(lambda: cluster.get_servers()[server]["state"] == "quarantined", "quarantine")
        cluster.run_json("server", "accept-rollback", server, "--yes")


@pytest.mark.parametrize("starts_timeline", [False, True], ids=["file_copy", "archive_recovery"])
def test_restored_backup_keeps_the_tenants_that_stayed(create_cluster, starts_timeline):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    resident, departed = cluster.create_tenants("db-0", 2, file_count=0)
    (arrived,) = cluster.create_tenants("db-1", file_count=0)
    for tenant in (resident, departed):
        insert_note(cluster, tenant, "before")
    instance = cluster.get_process("db-0-postgres-0")
    instance.kill(signal.SIGTERM)
    backup = instance.snapshot_disk()
    cluster.start()
    cluster.run_json("move", departed, "--to=db-1")
    cluster.run_json("move", arrived, "--to=db-0")
    insert_note(cluster, departed, "after")

    instance.restore_disk(backup)
    start_restored_instance(cluster, instance, starts_timeline)

    wait_for_problems(cluster, ("missing_copy", arrived), ("kept_copy", departed))
    cluster.run_json("tenant", "delete", arrived, "--yes")
    check_only_departed_tenant_is_fenced(cluster, resident, departed)


def test_gateway_does_not_use_the_old_disk_of_a_quarantined_server(create_cluster):
    """A write to the old disk would be lost when the operator puts the latest one back."""
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    insert_note(cluster, tenant, "before")
    instance = cluster.get_process("db-0-postgres-0")
    instance.kill(signal.SIGTERM)
    backup = instance.snapshot_disk()
    cluster.start()
    cluster.create_tenants("db-0", file_count=0)  # The agent reports its ledger position.
    insert_note(cluster, tenant, "after")

    with contextlib.closing(connect_to_tenant(cluster, tenant)) as pooled:
        instance.restore_disk(backup)
        instance.start()
        wait_until(lambda: cluster.get_servers()["db-0"]["state"] == "quarantined", "quarantine")
        query = "INSERT INTO note VALUES ('lost') RETURNING body"
        assert execute_with_timeout(pooled, query, timeout_seconds=3) is None

    with pytest.raises(psycopg.OperationalError, match="no pg_hba"):
        connect_to_server(cluster, "db-0", tenant)
    cluster.run_json("server", "accept-rollback", "db-0", "--yes")
    cluster.wait_until_in_sync()
    with connect_to_server(cluster, "db-0", tenant) as connection:
        assert connection.execute("TABLE note").fetchall() == [("before",)]


def test_old_disk_of_a_server_without_tenants_is_fenced_unattended(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    insert_note(cluster, tenant, "before")
    instance = cluster.get_process("db-0-postgres-0")
    instance.kill(signal.SIGTERM)
    backup = instance.snapshot_disk()
    cluster.start()
    cluster.run_json("move", tenant, "--to=db-1")
    insert_note(cluster, tenant, "after")

    instance.restore_disk(backup)
    instance.start()

    wait_for_problems(cluster, ("kept_copy", tenant))
    assert list_databases(cluster, "db-0") == [f"{tenant}.1.old"]
    cluster.run_json("server", "delete-copy", "db-0", f"{tenant}.1", "--yes")
    cluster.run_json("move", tenant, "--to=db-0")
    assert list_notes(cluster, tenant) == ["after", "before"]
    assert_nothing_leaked(cluster)


def test_tenant_returns_to_its_source_if_the_target_lost_the_import(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    insert_note(cluster, tenant, "before")
    instance = cluster.get_process("db-1-postgres-0")
    instance.kill(signal.SIGTERM)
    backup = instance.snapshot_disk()
    cluster.start()

    with cluster.pause_operation_at("orchestrator.after_publish", "move", tenant, "--to=db-1"):
        instance.restore_disk(backup)
    assert list_databases(cluster, "db-0") == [f"{tenant}.1.old"]
    start_restored_instance(cluster, instance, starts_timeline=True)

    wait_until(lambda: cluster.get_tenants()[tenant]["server"] == "db-0", "the source is revived")
    assert list_notes(cluster, tenant) == ["before"]
    insert_note(cluster, tenant, "later")
    assert_nothing_leaked(cluster)


def test_old_disk_that_lacks_only_a_tenants_write_is_quarantined(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    insert_note(cluster, tenant, "before")
    instance = cluster.get_process("db-0-postgres-0")
    backup, query = instance.snapshot_disk(), "SELECT log_index FROM tenantshift.server"
    with connect_to_server(cluster, "db-0") as connection:
        # An agent has seen each position before it commits the next one.
        for _ in range(3):
            log_index = fetch_value(connection, query)
            insert_note(cluster, tenant, "after")
            wait_until(lambda i=log_index: fetch_value(connection, query) > i, "it advances", 60)

    instance.restore_disk(backup)
    instance.start()

    wait_until(lambda: cluster.get_servers()["db-0"]["state"] == "quarantined", "quarantine")
    cluster.run_json("server", "accept-rollback", "db-0", "--yes")
    cluster.wait_until_in_sync()
    assert list_notes(cluster, tenant) == ["before"]


def test_restored_source_waits_for_the_target_of_its_open_move(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    tenant, resident = cluster.create_tenants("db-0", 2, file_count=0)
    insert_note(cluster, tenant, "before")
    source, target = (cluster.get_process(f"db-{index}-postgres-0") for index in range(2))
    backup = source.snapshot_disk()
    with cluster.pause_operation_at(
        "orchestrator.before_handoff", "move", tenant, "--to=db-1"
    ) as move:
        assert move.id
        for process in (target, *cluster.get_processes("orchestrator")):
            process.kill()
    source.restore_disk(backup)
    for process in cluster.get_processes("orchestrator"):
        process.start()

    start_restored_instance(cluster, source, starts_timeline=True)

    for _ in range(2):  # The second time, no agent remembers the old disk.
        wait_until(
            lambda: "only the target knows" in cluster.run_command("status").stdout, "status"
        )
        cluster.create_tenants("db-0", file_count=0)  # The current agent serves.
        insert_note(cluster, resident, "later")
        with pytest.raises(psycopg.OperationalError, match="not currently accepting"):
            connect_to_server(cluster, "db-0", tenant)
        for agent in map(cluster.get_process, ("db-0-0", "db-0-1")):
            agent.restart()
    cluster.start()
    wait_for_problems(cluster, ("kept_copy", tenant))
    assert list_notes(cluster, tenant) == ["before"]


def test_restored_servers_with_moves_to_each_other_serve_again(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    tenants = [cluster.create_tenants(f"db-{index}", file_count=0)[0] for index in range(2)]
    instances = [cluster.get_process(f"db-{index}-postgres-0") for index in range(2)]
    for tenant in tenants:
        insert_note(cluster, tenant, "before")
    backups = [instance.snapshot_disk() for instance in instances]
    with contextlib.ExitStack() as transactions:  # They hold both cutovers.
        for index, tenant in enumerate(tenants):
            cluster.create_tenants(f"db-{index}", file_count=0)  # The catalog sees later positions.
            connection = connect_to_server(cluster, f"db-{index}", tenant)
            transactions.enter_context(contextlib.closing(connection)).execute("BEGIN")
        for index, tenant in enumerate(tenants):
            cluster.start_operation("move", tenant, f"--to=db-{1 - index}")
        wait_until(lambda: len(cluster.list_moves()) == 2, "both moves have started")
        for instance in instances:
            instance.pause()
        for instance, backup in zip(instances, backups, strict=True):
            instance.restore_disk(backup)

    for instance in instances:
        start_restored_instance(cluster, instance, starts_timeline=True)

    cluster.wait_until_in_sync()
    wait_until(lambda: not cluster.create_admin_client().list_moves(), "both moves have ended")
    assert [list_notes(cluster, tenant) for tenant in tenants] == [["before"], ["before"]]
