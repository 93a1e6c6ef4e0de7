"""A source with one instance restarts during a move, on a disk that may lack the handoff."""

import contextlib
import signal
from functools import partial

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from tenantshift.verification.admin_client import ControlPlaneUnavailableError
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_instance,
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_primary_instance,
    get_standby_agent,
    is_primary_instance,
    list_databases,
    list_instances,
    wait_for_problem,
)
from tests.postgres.support.patroni import expire_leader_lock
from tests.postgres.support.replicated_server import crash_instances, watch_log


@pytest.fixture
def cluster(create_cluster):
    """The source has one agent, so that a pause at a failpoint causes no takeover."""
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    get_standby_agent(cluster, "db-0").kill()
    return cluster


def list_agents(cluster, server):
    return [cluster.get_process(f"{server}-{index}") for index in range(2)]


def kill_processes(*processes):
    for process in processes:
        process.kill()


def start_processes(*processes):
    for process in processes:
        process.start()


def accepts_connections(cluster, server, tenant):
    try:
        connect_to_server(cluster, server, tenant).close()
    except psycopg.OperationalError:
        return False
    return True


def wait_for_database(cluster, server, tenant):
    wait_until(lambda: accepts_connections(cluster, server, tenant), f"{server} serves {tenant}")


def restore_source(cluster, backup):
    """No agent remembers a later position."""
    instance, agents = cluster.get_process("db-0-postgres-0"), list_agents(cluster, "db-0")
    kill_processes(*agents)
    instance.restore_disk(backup)
    start_processes(instance, *agents, *cluster.get_processes("orchestrator"))


@pytest.mark.parametrize("step", ["server.before_freeze", "server.before_handoff_committed"])
def test_source_that_lacks_an_unseen_handoff_is_no_second_writer(cluster, step):
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    with cluster.pause_operation_at(step, "move", moving, "--to=db-1") as move:
        assert move.id
        kill_processes(*cluster.get_processes("orchestrator"))
        backup = cluster.get_process("db-0-postgres-0").snapshot_disk()
    wait_for_database(cluster, "db-1", moving)
    kill_processes(*list_agents(cluster, "db-1"))

    restore_source(cluster, backup)

    wait_for_database(cluster, "db-0", resident)
    assert not accepts_connections(cluster, "db-0", moving)
    wait_for_problem(cluster, "only the target knows")
    cluster.start()
    cluster.assert_operation_reaches(move.id, "succeeded")
    assert f"{moving}.1.old" in list_databases(cluster, "db-0")


@pytest.mark.parametrize("is_handed_off", [False, True])
def test_catalog_loss_releases_no_copy_without_its_target(cluster, is_handed_off):
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    with cluster.pause_operation_at("server.before_freeze", "move", moving, "--to=db-1") as move:
        assert move.id
        kill_processes(*cluster.get_processes("orchestrator"))
        backup = cluster.get_process("db-0-postgres-0").snapshot_disk()
        if not is_handed_off:
            kill_processes(*list_agents(cluster, "db-0"))
    if is_handed_off:
        wait_for_database(cluster, "db-1", moving)
    kill_processes(*list_agents(cluster, "db-1"))
    restore_source(cluster, backup)
    wait_for_problem(cluster, "only the target knows")

    (catalog,) = cluster.get_processes("catalog")
    catalog.wipe_disk()
    catalog.start()

    wait_for_problem(cluster, "rebuilt from 1 of 2 servers")
    wait_for_database(cluster, "db-0", resident)
    with pytest.raises(TimeoutError):
        wait_until(lambda: accepts_connections(cluster, "db-0", moving), "a second writer", 5)
    start_processes(*list_agents(cluster, "db-1"))
    if is_handed_off:
        wait_until(lambda: f"{moving}.1.old" in list_databases(cluster, "db-0"), "the fence")
    else:
        wait_for_database(cluster, "db-0", moving)


@pytest.mark.parametrize("is_moved", [False, True])
def test_source_that_starts_after_a_catalog_loss_waits_for_every_server(cluster, is_moved):
    """Its disk is from before the move, so nothing that runs knows of one."""
    moving, resident, closed = cluster.create_tenants("db-0", 3, file_count=0)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute(f'ALTER DATABASE "{closed}" ALLOW_CONNECTIONS false')
    backup = cluster.get_process("db-0-postgres-0").snapshot_disk()
    if is_moved:
        cluster.run_json("move", moving, "--to=db-1")
    (catalog,) = cluster.get_processes("catalog")
    agents = [*list_agents(cluster, "db-0"), *list_agents(cluster, "db-1")]
    kill_processes(*cluster.get_processes("orchestrator"), *agents)
    catalog.wipe_disk()
    catalog.start()

    restore_source(cluster, backup)

    wait_for_problem(cluster, "rebuilt from 1 of 2 servers")
    assert not accepts_connections(cluster, "db-0", moving)
    wait_for_problem(cluster, "holds 3 tenant")
    start_processes(*list_agents(cluster, "db-1"))
    if is_moved:
        wait_until(lambda: f"{moving}.1.old" in list_databases(cluster, "db-0"), "the fence")
    else:
        wait_for_database(cluster, "db-0", resident)
        wait_for_database(cluster, "db-0", moving)
        assert not accepts_connections(cluster, "db-0", closed)


def test_real_disk_is_released_by_a_catalog_that_confirmed_an_empty_one(create_cluster):
    """The real disk has the higher generation, so nothing but its catalog identity exposes it."""
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0, orchestrator_count=1)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    instance, agents = cluster.get_process("db-0-postgres-0"), list_agents(cluster, "db-0")
    for _ in range(3):
        kill_processes(*agents)
        cluster.start()
    cluster.run_json("down")
    backup = instance.snapshot_disk()
    for process in (instance, *cluster.get_processes("catalog")):
        process.wipe_disk()
    cluster.start()
    kill_processes(*cluster.get_processes("orchestrator"))

    restore_source(cluster, backup)

    wait_for_database(cluster, "db-0", tenant)
    wait_until(lambda: tenant in cluster.get_tenants(), "the catalog is rebuilt")


def test_restored_source_with_a_synchronous_standby_is_no_second_writer(create_cluster):
    servers = [{"name": "db-0", "replica_count": 2}, {"name": "db-1"}]
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, servers=servers)
    get_standby_agent(cluster, "db-0").kill()
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    instances, agents = list_instances(cluster, "db-0"), list_agents(cluster, "db-0")
    primary = get_primary_instance(cluster, "db-0")
    instances.sort(key=lambda instance: instance == primary)  # No standby's backup is ahead.
    with cluster.pause_operation_at("server.before_freeze", "move", moving, "--to=db-1") as move:
        assert move.id
        kill_processes(*cluster.get_processes("orchestrator"))
        backups = [instance.snapshot_disk() for instance in instances]
    wait_for_database(cluster, "db-1", moving)
    kill_processes(*list_agents(cluster, "db-1"), *agents, *instances)

    for instance, backup in zip(instances, backups, strict=True):
        instance.restore_disk(backup)
    start_processes(*instances, *agents, *cluster.get_processes("orchestrator"))

    wait_for_database(cluster, "db-0", resident)
    assert not accepts_connections(cluster, "db-0", moving)
    cluster.start()
    cluster.assert_operation_reaches(move.id, "succeeded")


def test_restarted_source_without_an_export_waits_for_the_target(cluster):
    """Its disk may be from before the export, so only the catalog knows of the move."""
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    instance, agents = cluster.get_process("db-0-postgres-0"), list_agents(cluster, "db-0")
    step = "server.before_export_started"
    with cluster.pause_operation_at(step, "move", moving, "--to=db-1") as move:
        kill_processes(*list_agents(cluster, "db-1"), *agents, instance)

    start_processes(instance, *agents)

    wait_for_database(cluster, "db-0", resident)
    assert not accepts_connections(cluster, "db-0", moving)
    cluster.create_admin_client().send_request("POST", f"/v1/operations/{move.id}/cancel")
    cluster.start()
    cluster.wait_for_operation(move.id)
    wait_for_database(cluster, "db-0", moving)
    assert_nothing_leaked(cluster)


def test_agent_that_missed_a_move_waits_for_the_catalog_after_a_restore(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    moved, resident = cluster.create_tenants("db-0", 2, file_count=0)
    instance, uninformed = (
        cluster.get_process("db-0-postgres-0"),
        get_standby_agent(cluster, "db-0"),
    )
    uninformed.pause()
    backup = instance.snapshot_disk()  # It has each position that the paused agent has seen.
    cluster.run_json("move", moved, "--to=db-1")
    orchestrators = cluster.get_processes("orchestrator")
    kill_processes(*orchestrators, *{*list_agents(cluster, "db-0")} - {uninformed})
    instance.restore_disk(backup)
    instance.start()
    wait_until(lambda: is_primary_instance(cluster, instance), "PostgreSQL runs")

    uninformed.resume()

    with pytest.raises(TimeoutError):
        wait_until(lambda: accepts_connections(cluster, "db-0", moved), "a second writer", 15)
    start_processes(*orchestrators, *list_agents(cluster, "db-0"))
    wait_until(lambda: cluster.get_servers()["db-0"]["state"] == "quarantined", "a quarantine")
    cluster.run_json("server", "accept-rollback", "db-0", "--yes")
    wait_for_database(cluster, "db-0", resident)
    assert not accepts_connections(cluster, "db-0", moved)


def test_failover_needs_no_control_plane_while_a_standby_has_kept_running(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, {"replica_count": 3}, app_server_count=0)
    query = "SELECT count(*) FROM tenantshift.running_instances"
    with connect_to_server(cluster, "db-0") as connection:
        wait_until(lambda: fetch_value(connection, query) == 3, "all starts are recorded")
        generation = fetch_value(connection, "SELECT generation FROM tenantshift.server")
    kill_processes(*cluster.get_processes("orchestrator"))
    logs = [watch_log(agent) for agent in list_agents(cluster, "db-0")]

    crash_instances(primary := get_primary_instance(cluster, "db-0"))
    expire_leader_lock(cluster, primary)

    wait_until(lambda: any("agent_serving" in read_log() for read_log in logs), "a takeover")
    with connect_to_server(cluster, "db-0") as connection:
        assert fetch_value(connection, "SELECT generation FROM tenantshift.server") > generation


def test_handoff_ends_the_sessions_on_the_sources_standby(create_cluster):
    servers = [{"name": "db-0", "replica_count": 2}, {"name": "db-1"}]
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, servers=servers)
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    (standby,) = {*list_instances(cluster, "db-0")} - {get_primary_instance(cluster, "db-0")}

    def try_login(tenant):
        with contextlib.suppress(psycopg.OperationalError):
            return cleanup.enter_context(
                contextlib.closing(connect_to_instance(cluster, standby, tenant))
            )

    def has_ended(connection):
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute("SELECT")
        return connection.closed

    with contextlib.ExitStack() as cleanup:
        reader, other = (wait_until(partial(try_login, n), "a login") for n in (moving, resident))
        step = "server.before_import_activated"  # No workflow can drop the retired copy yet.
        with cluster.suspend_operation_at(step, "move", moving, "--to=db-1") as move:
            wait_until(lambda: has_ended(reader), "the session on the retired copy ends")
            assert f"{moving}.1.old" in list_databases(cluster, "db-0")
        move.assert_ends_in("succeeded")
        assert not has_ended(other)


@pytest.fixture
def two_phase_cluster(create_cluster):
    postgres = {"parameters": {"max_prepared_transactions": "4"}}
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, postgres=postgres)
    get_standby_agent(cluster, "db-0").kill()
    return cluster


def prepare_grant(cluster, tenant, statement="SELECT"):
    """The prepared transaction locks the row of `tenant` in `pg_database`."""
    with connect_to_server(cluster, "db-0", tenant) as connection:
        grant = f'GRANT TEMP ON DATABASE "{tenant}" TO PUBLIC'
        connection.execute(f"BEGIN; {grant}; {statement}; PREPARE TRANSACTION 'grant'")


def prepare_grant_and_settings(cluster, tenant):
    """Also lock the database's settings and a role's."""
    statement = f'ALTER ROLE CURRENT_USER IN DATABASE "{tenant}" SET work_mem = 8192'
    prepare_grant(cluster, tenant, f'{statement}; ALTER DATABASE "{tenant}" SET work_mem = 8192')


def restart_source_without_target(cluster, tenant, has_read_only_rules=False):
    """Return the ID of a cancelled move of `tenant`, which ends once the target is started."""
    instance, agents = cluster.get_process("db-0-postgres-0"), list_agents(cluster, "db-0")
    step = "server.before_export_started"
    with cluster.pause_operation_at(step, "move", tenant, "--to=db-1") as move:
        kill_processes(*list_agents(cluster, "db-1"), *agents, instance)
    instance.start()
    if has_read_only_rules:
        wait_until(lambda: is_primary_instance(cluster, instance), "PostgreSQL runs")
        (instance.data_directory / "pg_hba.conf").chmod(0o400)
    start_processes(*agents)
    client, path = cluster.create_admin_client(), f"/v1/operations/{move.id}"
    with contextlib.suppress(ControlPlaneUnavailableError):  # No server may witness it yet.
        client.send_request("POST", f"{path}/cancel")
    assert client.send_request("GET", path)["state"] == "cancelled"
    return move.id


def read_connection_string(cluster, tenant):
    with connect_to_server(cluster, "db-0", tenant) as connection:
        return make_conninfo(connection.info.dsn, password=connection.info.password)


def connect_as_operator(cluster, connection_string):
    """Follows the documented steps that reach a database which a rule closes."""
    path = cluster.get_process("db-0-postgres-0").data_directory / "pg_hba.conf"
    path.write_text(f"host all postgres all scram-sha-256\n{path.read_text()}")
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("SELECT pg_reload_conf()")

    def try_login():
        with contextlib.suppress(psycopg.OperationalError):
            name = "tenantshift-operator"
            return psycopg.connect(connection_string, application_name=name, autocommit=True)

    return wait_until(try_login, "the rule is loaded")


def read_database_settings(cluster):
    with connect_to_server(cluster, "db-0") as connection:
        return connection.execute("TABLE pg_db_role_setting ORDER BY 1, 2").fetchall()


def test_prepared_grant_of_a_held_copy_closes_only_its_database(two_phase_cluster):
    cluster = two_phase_cluster
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    settings = read_database_settings(cluster)
    connection_string = read_connection_string(cluster, moving)
    prepare_grant(cluster, moving)

    move_id = restart_source_without_target(cluster, moving)

    wait_for_database(cluster, "db-0", resident)
    assert not accepts_connections(cluster, "db-0", moving)
    with pytest.raises(psycopg.OperationalError, match=r"pg_hba\.conf rejects"):
        psycopg.connect(connection_string, replication="database")
    cluster.start()
    cluster.wait_for_operation(move_id)
    wait_for_database(cluster, "db-0", moving)
    assert read_database_settings(cluster) == settings
    with connect_to_server(cluster, "db-0", moving) as connection:
        connection.execute("COMMIT PREPARED 'grant'")
    assert_nothing_leaked(cluster)


def test_source_that_cannot_close_a_held_copy_serves_once_the_target_answers(two_phase_cluster):
    cluster = two_phase_cluster
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    connection_strings = [read_connection_string(cluster, name) for name in (moving, resident)]
    prepare_grant(cluster, moving)

    restart_source_without_target(cluster, moving, has_read_only_rules=True)

    wait_for_problem(cluster, "a prepared transaction")
    for connection_string in connection_strings:  # The whole server is closed.
        with pytest.raises(psycopg.OperationalError):
            psycopg.connect(connection_string)
    cluster.start()
    wait_for_database(cluster, "db-0", resident)
    wait_for_database(cluster, "db-0", moving)


def test_superseded_copy_with_a_prepared_grant_is_no_second_writer(two_phase_cluster):
    cluster = two_phase_cluster
    moved, resident = cluster.create_tenants("db-0", 2, file_count=0)
    connection_string = read_connection_string(cluster, moved)
    prepare_grant(cluster, moved)
    instance = cluster.get_process("db-0-postgres-0")
    instance.kill(signal.SIGTERM)
    backup = instance.snapshot_disk()
    cluster.start()
    wait_for_database(cluster, "db-0", moved)
    with connect_to_server(cluster, "db-0", moved) as connection:
        connection.execute("COMMIT PREPARED 'grant'")
    cluster.run_json("move", moved, "--to=db-1")

    instance.restore_disk(backup)
    instance.start()
    wait_for_problem(cluster, "accept-rollback")
    cluster.run_json("server", "accept-rollback", "db-0", "--yes")

    wait_for_database(cluster, "db-0", resident)
    wait_for_problem(cluster, "only the target knows")
    wait_for_problem(cluster, "a prepared transaction")
    assert not accepts_connections(cluster, "db-0", moved)
    with (
        connect_as_operator(cluster, connection_string) as connection,
        contextlib.suppress(psycopg.OperationalError),  # The fence follows the commit at once.
    ):
        connection.execute("COMMIT PREPARED 'grant'")
    wait_for_problem(cluster, f"delete-copy db-0 {moved}.1")
    assert f"{moved}.1.old" in list_databases(cluster, "db-0")


@pytest.mark.parametrize("obstacle", ["locked_settings", "replication_role"])
def test_source_that_cannot_close_a_held_copy_serves_its_other_tenants(two_phase_cluster, obstacle):
    cluster = two_phase_cluster
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    connection_string = read_connection_string(cluster, moving)

    def create_login(name):
        with connect_to_server(cluster, "db-0") as connection:
            options = "LOGIN REPLICATION PASSWORD 'secret' IN ROLE tenant_owner"
            connection.execute(f"CREATE ROLE {name} {options}")

    def connect_as_new_role(**parameters):
        return psycopg.connect(connection_string, user="later", password="secret", **parameters)

    if obstacle == "locked_settings":
        prepare_grant(cluster, moving, f'ALTER DATABASE "{moving}" SET work_mem = 8192')
    else:
        create_login("earlier")
        prepare_grant(cluster, moving)

    move_id = restart_source_without_target(cluster, moving)

    wait_for_database(cluster, "db-0", resident)
    create_login("later")
    assert not accepts_connections(cluster, "db-0", moving)
    for parameters in ({}, {"replication": "database"}):
        with pytest.raises(psycopg.OperationalError, match=r"pg_hba\.conf rejects"):
            connect_as_new_role(**parameters)
    cluster.start()
    cluster.wait_for_operation(move_id)
    wait_for_database(cluster, "db-0", moving)
    connect_as_new_role().close()


def test_source_with_locked_role_settings_serves_its_other_tenants(two_phase_cluster):
    cluster = two_phase_cluster
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    prepare_grant_and_settings(cluster, moving)

    restart_source_without_target(cluster, moving)

    wait_until(lambda: accepts_connections(cluster, "db-0", resident), "db-0 serves", 40)
