"""PostgreSQL servers and catalogs that come back old, empty or not at all."""

import asyncio
import contextlib
import signal
import time

import pytest

from tenantshift.runtime.postgres_probe import probe_postgres
from tenantshift.verification.admin_client import ControlPlaneUnavailableError
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
    list_databases,
)
from tests.postgres.support.writers import check_writers


@pytest.fixture
def cluster(create_cluster):
    return create_postgres_cluster(create_cluster, app_server_count=0)


def wait_for_state(cluster, server, state):
    wait_until(lambda: cluster.get_servers()[server]["state"] == state, f"{server} is {state}")


def test_fleet_restarts_with_an_empty_catalog(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with check_writers(cluster, tenant):
        cluster.run_json("move", tenant, "--to=db-1")
        expected = cluster.get_tenants()[tenant]
        cluster.stop()
        cluster.get_processes("catalog")[0].wipe_disk()
        cluster.start()
        actual = wait_until(lambda: cluster.get_tenants().get(tenant), "the catalog has recovered")
    for field in ("server", "epoch", "connection_url"):
        assert actual[field] == expected[field]
    assert_nothing_leaked(cluster)


def test_rebuilt_server_that_starts_after_a_catalog_loss_rejoins(cluster):
    cluster.run_json("rebuild", "db-1", "--yes")
    (tenant,) = cluster.create_tenants("db-1", file_count=0)
    cluster.stop()
    cluster.get_processes("catalog")[0].wipe_disk()
    for process in cluster.get_processes():
        if process.name != "db-1-postgres-0":
            process.start()
    api, spec = cluster.create_admin_client(), {"driver": "postgres", "replica_count": 2}

    def has_registered_agents():
        with contextlib.suppress(ControlPlaneUnavailableError):
            server = api.send_request("POST", "/v1/servers", {"name": "db-1", **spec})
            return server["state_reason"] and all(member["url"] for member in server["members"])

    wait_until(has_registered_agents, "the agents of db-1 have the first incarnation")
    cluster.start()
    wait_until(lambda: cluster.get_servers()["db-1"]["incarnation"] == 2, "db-1 is restored")
    assert wait_until(lambda: cluster.get_tenants().get(tenant), "the recovery")["server"] == "db-1"


def test_restored_backup_is_quarantined(cluster):
    cluster.create_tenants("db-0", file_count=0)
    instance = cluster.get_process("db-0-postgres-0")
    instance.kill(signal.SIGTERM)
    backup = instance.snapshot_disk()
    cluster.start()
    cluster.create_tenants("db-0", file_count=0)

    instance.restore_disk(backup)
    instance.start()

    wait_for_state(cluster, "db-0", "quarantined")


def test_retired_copy_is_revived_when_the_target_is_lost(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    standby_agent = get_standby_agent(cluster, "db-0")
    standby_agent.kill()  # It would replace the paused agent, and activate the target.
    with check_writers(cluster, tenant):
        with cluster.pause_operation_at(
            "server.after_handoff_committed", "move", tenant, "--to=db-1"
        ):
            for process in cluster.get_processes(server="db-1"):
                process.kill()
        standby_agent.start()
        wait_until(
            lambda: cluster.run_command("server", "declare-lost", "db-1", "--yes").returncode == 0,
            "db-1 is declared lost",
        )
    assert cluster.get_tenants()[tenant]["server"] == "db-0"
    assert_nothing_leaked(cluster)


@pytest.mark.parametrize("condition", ["unhealthy", "recent_heartbeat"])
def test_running_server_without_agents_cannot_be_declared_lost(cluster, condition):
    for index in range(2):
        cluster.get_process(f"db-0-{index}").kill()
    if condition != "recent_heartbeat":
        wait_until(lambda: not cluster.get_servers()["db-0"]["healthy"], "db-0 is unhealthy")
    declaration = ("server", "declare-lost", "db-0", "--yes")

    result = cluster.run_command(*declaration)

    assert result.returncode == 1
    assert "still runs" in result.stderr
    cluster.get_process("db-0-postgres-0").kill()
    wait_until(lambda: cluster.run_command(*declaration).returncode == 0, "db-0 is declared lost")


def test_server_that_accepts_no_login_can_be_declared_lost(cluster):
    for index in range(2):
        cluster.get_process(f"db-0-{index}").kill()
    rules = cluster.get_process("db-0-postgres-0").data_directory / "pg_hba.conf"
    with connect_to_server(cluster, "db-0") as connection:
        port = connection.info.port
        rules.write_text("host all all all reject\n")
        load_time = fetch_value(connection, "SELECT pg_conf_load_time(), pg_reload_conf()")
        query = "SELECT pg_conf_load_time() > %s"
        wait_until(lambda: fetch_value(connection, query, load_time), "the rule is loaded")
    wait_until(lambda: not cluster.get_servers()["db-0"]["healthy"], "db-0 is unhealthy")

    declaration = ("server", "declare-lost", "db-0", "--yes")
    endpoints = cluster.get_endpoints()  # A local command stops the instance itself.
    remote = ("--api-url", endpoints.orchestrator_urls[0], "--token", endpoints.admin_token)
    refusal = cluster.run_command(*declaration, *remote, "--powered-off")
    assert "is not powered off" in refusal.stderr

    result = cluster.run_command(*declaration)

    assert result.returncode == 0, result.stderr
    assert not asyncio.run(probe_postgres("127.0.0.1", port))


@pytest.mark.parametrize("remedy", ["stop", "erase"])
def test_api_cannot_declare_a_running_server_without_agents_lost(cluster, remedy):
    cluster.create_tenants("db-0", file_count=0)
    agents = [cluster.get_process(f"db-0-{index}") for index in range(2)]
    orchestrators = cluster.get_processes("orchestrator")  # They forget the heartbeats.
    for process in (*agents, *orchestrators):
        process.kill()
    for process in orchestrators:
        process.start()
    endpoints = cluster.get_endpoints()
    local = ("server", "declare-lost", "db-0", "--yes")
    remote = (*local, "--api-url", endpoints.orchestrator_urls[0], "--token", endpoints.admin_token)

    def is_refused():
        result = cluster.run_command(*remote)
        assert result.returncode != 0
        return "still runs" in result.stderr

    wait_until(is_refused, "an orchestrator finds the running server")
    assert "is not powered off" in cluster.run_command(*remote, "--powered-off").stderr

    if remedy == "stop":
        cluster.get_process("db-0-postgres-0").kill()
    else:
        with connect_to_server(cluster, "db-0") as connection:
            connection.execute("DROP SCHEMA tenantshift CASCADE")
    command = (*remote, "--powered-off") if remedy == "stop" else local
    wait_until(lambda: cluster.run_command(*command).returncode == 0, "db-0 is declared lost")


def test_handoff_waits_for_a_standby_outside_the_synchronous_quorum(create_cluster):
    postgres = {"parameters": {"wal_sender_timeout": "10min"}}
    servers = [{"name": "db-0", "replica_count": 3}, {"name": "db-1"}]
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, servers=servers, postgres=postgres
    )
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    standby = cluster.get_process("db-0-postgres-2")
    cluster.get_process("db-0-1").kill()
    wait_until(lambda: cluster.get_primary("db-0").name == "db-0-0", "the remaining agent leads")

    with cluster.pause_operation_at(
        "server.before_handoff_committed", "move", tenant, "--to=db-1"
    ) as operation:
        standby.pause()
    wait_until(lambda: list_databases(cluster, "db-0") == [f"{tenant}.1.old"], "it commits")
    time.sleep(2)
    with connect_to_server(cluster, "db-1") as connection:
        assert not fetch_value(
            connection, "SELECT datallowconn FROM pg_database WHERE oid >= 16384"
        )

    standby.resume()
    operation.assert_ends_in("succeeded")
