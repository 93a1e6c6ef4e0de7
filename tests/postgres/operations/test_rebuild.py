"""The main job on real PostgreSQL servers."""

import time
from pathlib import Path

import psutil
import pytest

from tenantshift.launcher.reinstallation import ABSENCE_SECONDS
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
    list_databases,
)
from tests.postgres.support.pgbench import check_pgbench
from tests.postgres.support.writers import check_writers

NEWER_VERSION = 17
UPGRADE = [str(DEFAULT_EXECUTABLE), "server", "reinstall", f"--postgres-version={NEWER_VERSION}"]


def test_rebuild_under_pgbench_through_four_gateways(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 3, app_server_count=0, gateway={"count": 4})
    tenants = cluster.create_tenants("db-0", count=3, file_count=0)
    tenants += cluster.create_tenants("db-1", count=3, file_count=0)
    host_lists = {t["connection_url"].split("/")[2] for t in cluster.get_tenants().values()}
    assert {hosts.count(",") for hosts in host_lists} == {1}

    with check_pgbench(cluster, tenants):
        cluster.run_json("drain", "db-0")
        assert list_databases(cluster, "db-0") == []
        cluster.run_json("rebuild", "db-0")

    assert cluster.get_servers()["db-0"]["incarnation"] == 2
    assert cluster.count_tenants_by_server()["db-0"] > 0
    assert_nothing_leaked(cluster)


def test_campaign_upgrades_the_major_version_under_pgbench(create_cluster):
    defaults = {"postgres_version": 15, "replica_count": 2, "labels": {"version": "old"}}
    cluster = create_postgres_cluster(
        create_cluster, 2, defaults, app_server_count=0, hooks={"upgrade": UPGRADE}
    )
    tenants = cluster.create_tenants("db-0", count=2, file_count=0)
    tenants += cluster.create_tenants("db-1", file_count=0)
    refused = cluster.run_command(*UPGRADE[1:], "db-0", "--incarnation=1")
    assert refused.returncode == 1

    with check_pgbench(cluster, tenants):
        cluster.run_json(
            "rebuild", "--selector=version=old", "--hook=upgrade", "--set-label=version=new"
        )

    for name, server in cluster.get_servers().items():
        assert server["labels"] == {"version": "new"}
        for role in ("primary", "standby"):
            with connect_to_server(cluster, name, target_session_attrs=role) as connection:
                assert connection.info.server_version // 10_000 == NEWER_VERSION
    assert_nothing_leaked(cluster)


def test_erasing_hook_finds_the_moved_databases_fenced(create_cluster):
    script = 'touch started; until [ -e checked ]; do sleep 0.1; done; exec "$@"'
    hooks = {"upgrade": ["sh", "-c", script, "sh", *UPGRADE]}
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, hooks=hooks, erasing_hooks=["upgrade"]
    )
    tenants = cluster.create_tenants("db-0", count=2, file_count=0)
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=upgrade")
    wait_until((cluster.directory / "started").exists, "the hook has started")
    query = "SELECT ARRAY(SELECT datname FROM pg_database WHERE oid >= 16384 AND NOT datallowconn)"
    with connect_to_server(cluster, "db-0") as connection:
        assert set(fetch_value(connection, query)) == {f"{tenant}.1.old" for tenant in tenants}

    (cluster.directory / "checked").touch()
    cluster.assert_operation_reaches(operation_id, "succeeded")
    assert_nothing_leaked(cluster)


def test_reinstallation_waits_for_an_instance_that_restarts(create_cluster):
    script = 'touch started; until [ -e stopped ]; do sleep 0.1; done; exec "$@"'
    hooks = {"upgrade": ["sh", "-c", script, "sh", *UPGRADE]}
    cluster = create_postgres_cluster(
        create_cluster, 1, {"replica_count": 2}, app_server_count=0, hooks=hooks
    )
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=upgrade")
    wait_until((cluster.directory / "started").exists, "the hook has started")
    cluster.get_process("db-0-postgres-1").kill()
    (cluster.directory / "stopped").touch()
    path = Path(cluster.get_process("db-0-postgres-0").data_directory, "installation.json")
    time.sleep(ABSENCE_SECONDS + 2)  # One of two instances is no majority, so it keeps its data.
    assert not (path.exists() and '"ended_incarnation":1' in path.read_text())

    cluster.get_process("db-0-postgres-1").start()

    cluster.assert_operation_reaches(operation_id, "succeeded")
    assert '"ended_incarnation":1' in path.read_text()


def test_failed_hook_runs_again_while_postgres_is_down(create_cluster):
    script = "touch started; until [ -e stopped ]; do sleep 0.1; done; test -e repaired"
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, hooks={"convert": ["sh", "-c", script]}
    )
    cluster.create_tenants("db-0", count=2, file_count=0)
    instance = cluster.get_process("db-0-postgres-0")
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=convert")
    wait_until((cluster.directory / "started").exists, "the hook has started")
    instance.wipe_disk()
    (cluster.directory / "stopped").touch()
    cluster.assert_operation_reaches(operation_id, "paused")

    (cluster.directory / "repaired").touch()
    cluster.run_json("resume", operation_id)
    wait_until(lambda: cluster.get_servers()["db-0"]["incarnation"] == 2, "the hook has succeeded")
    instance.start()

    cluster.assert_operation_reaches(operation_id, "succeeded")
    assert_nothing_leaked(cluster)


def test_paused_agent_does_not_run_the_hook_in_the_next_incarnation(create_cluster):
    hooks = {"upgrade": ["sh", "-c", 'echo run >> runs; exec "$@"', "sh", *UPGRADE]}
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, hooks=hooks)
    cluster.create_tenants("db-0", count=2, file_count=0)

    with cluster.pause_operation_at(
        "server.after_conversion_started", "rebuild", "db-0", "--hook=upgrade"
    ) as operation:
        wait_until(lambda: cluster.get_servers()["db-0"]["incarnation"] == 2, "the hook has run")

    operation.assert_ends_in("succeeded")
    assert_nothing_leaked(cluster)
    assert (cluster.directory / "runs").read_text() == "run\n"


@pytest.mark.parametrize("command", [pytest.param("drain", marks=pytest.mark.extended), "rebuild"])
def test_operation_keeps_its_move_through_repeated_agent_restarts(create_cluster, command):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    steps = ["postgres.after_first_round", "server.before_import_prepared"]  # source, then target
    restart_count = 6
    # They would take over from a paused agent before the next failpoint is armed.
    standby_agents = [get_standby_agent(cluster, server) for server in cluster.get_servers()]
    for agent in standby_agents:
        agent.kill()

    with check_writers(cluster, tenant):
        failpoint = cluster.arm_failpoint(steps[0], "stop")
        operation_id = cluster.start_operation(command, "db-0")
        for index in range(1, restart_count + 1):
            paused = psutil.Process(failpoint.wait_until_hit())
            (agent,) = (item for item in cluster.get_processes() if item.find_process() == paused)
            if index < restart_count:
                failpoint = cluster.arm_failpoint(steps[index % 2], "stop")
            agent.restart()
        for agent in standby_agents:
            agent.start()
        assert cluster.wait_for_operation(operation_id, "paused")["state"] == "succeeded"

    assert {move["phase"] for move in cluster.list_moves()} == {"succeeded"}
    assert_nothing_leaked(cluster)


def test_rebuild_under_data_api_traffic(create_cluster):
    cluster = create_postgres_cluster(create_cluster)
    tenants = cluster.create_tenants("db-0", count=4, file_count=350)

    with cluster.check_traffic(tenants):
        cluster.run_json("rebuild", "db-0")

    assert set(cluster.count_tenants_by_server()) == {"db-0", "db-1"}
    assert_nothing_leaked(cluster)
