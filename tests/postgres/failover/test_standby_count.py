"""Moves between servers whose asynchronous standby is absent."""

import time

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.asynchronous_servers import run_asynchronous_cluster
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_instance,
    connect_to_server,
    fetch_value,
    get_primary_instance,
    get_standby_agent,
    list_databases,
    list_instances,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.cutover_steps import pause_move_at
from tests.postgres.support.standby_agent import stop_standby_agent

WAIT_SECONDS = 6  # A move takes about 1 s, and the agent disconnects a silent standby after 2.5 s.


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    with run_asynchronous_cluster(create_shared_cluster, ["db-0", "db-1"]) as cluster:
        yield cluster


@pytest.fixture
def own_cluster(create_cluster):
    with run_asynchronous_cluster(create_cluster, ["db-0"], [{"name": "db-1"}]) as cluster:
        yield cluster


@pytest.fixture
def single_agent(cluster, tenant):
    with stop_standby_agent(cluster):
        yield


@pytest.fixture
def tenant(cluster):
    cluster.start()
    return cluster.create_tenants("db-0", file_count=0)[0]


def get_standby(cluster, server):
    (standby,) = set(list_instances(cluster, server)) - {get_primary_instance(cluster, server)}
    return standby


def assert_move_waits(cluster, tenant, operation_id, server):
    message = f"{server} has 0 streaming PostgreSQL standbys, but standby_count=1"
    wait_until(lambda: message in cluster.run_command("status").stdout, "status says why")
    time.sleep(WAIT_SECONDS)
    assert cluster.wait_for_operation(operation_id, "running", "blocked")["state"] != "succeeded"
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute("SELECT")
    assert tenant not in list_databases(cluster, "db-1")


@pytest.mark.parametrize("server", ["db-0", "db-1"])
@pytest.mark.parametrize("step", [None, "postgres.after_first_round"])
@pytest.mark.usefixtures("single_agent")
def test_cutover_waits_for_an_absent_standby(cluster, tenant, server, step):
    standby = get_standby(cluster, server)
    if step:
        with pause_move_at(cluster, tenant, step) as operation:
            standby.kill()
        operation_id = operation.id
    else:
        standby.kill()
        operation_id = cluster.start_operation("move", tenant, "--to=db-1")

    assert_move_waits(cluster, tenant, operation_id, server)

    standby.start()
    cluster.assert_operation_reaches(operation_id, "succeeded")
    assert_nothing_leaked(cluster)


def test_target_is_activated_once_the_standby_of_the_source_has_the_freeze(cluster, tenant):
    standby = get_standby(cluster, "db-0")
    query = "SELECT count(*) FROM pg_database WHERE datname = %s AND datallowconn"
    get_standby_agent(cluster, "db-0").kill()  # It would replace the paused agent.
    with pause_move_at(cluster, tenant, "server.before_handoff_committed") as operation:
        with connect_to_instance(cluster, standby) as connection:
            wait_until(lambda: fetch_value(connection, query, tenant) == 0, "its copy is closed")
        standby.kill()
    wait_until(lambda: tenant in list_databases(cluster, "db-1"), "the target is activated", 90)

    standby.start()

    operation.assert_ends_in("succeeded")
    wait_for_standbys(cluster, "db-0")
    with connect_to_instance(cluster, standby) as connection:
        query = "SELECT count(*) FROM pg_database WHERE datname = %s"
        wait_until(lambda: fetch_value(connection, query, tenant) == 0, "its copy is retired")


@pytest.mark.parametrize("target_state", ["activated", "prepared", "lost"])
def test_standby_that_is_promoted_without_the_handoff_stays_frozen_until_the_target_answers(
    own_cluster, target_state
):
    """The catalog has not heard of the handoff, and the target is down at the promotion."""
    cluster = own_cluster
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    primary, standby = get_primary_instance(cluster, "db-0"), get_standby(cluster, "db-0")
    target_agents = [cluster.get_process(f"db-1-{index}") for index in range(2)]
    is_target_activated = target_state == "activated"

    get_standby_agent(cluster, "db-0").kill()  # It would replace the paused agent.
    with pause_move_at(cluster, tenant, "server.before_handoff_committed"):
        with connect_to_instance(cluster, standby) as connection:
            query = "SELECT count(*) FROM tenantshift.asynchronous_freezes"
            wait_until(lambda: fetch_value(connection, query), "the standby has the freeze")
        standby.kill()
        for orchestrator in cluster.get_processes("orchestrator"):
            orchestrator.kill()
        if not is_target_activated:  # The gateway would deliver the token later.
            for process in (*target_agents, cluster.get_process("gateway-default-0")):
                process.kill()
    server = "db-1" if is_target_activated else "db-0"
    name = tenant if is_target_activated else f"{tenant}.1.old"
    wait_until(lambda: name in list_databases(cluster, server), "the handoff has committed")
    for process in (*target_agents, primary):
        process.kill()
    standby.start()
    promote_standby(cluster, primary)
    for orchestrator in cluster.get_processes("orchestrator"):
        orchestrator.start()
    cluster.create_tenants("db-0", file_count=0)  # An agent serves the standby.

    with pytest.raises(psycopg.OperationalError, match="not currently accepting"):
        connect_to_server(cluster, "db-0", tenant)

    if target_state == "lost":
        for instance in list_instances(cluster, "db-1"):
            instance.kill()
        declaration = ("server", "declare-lost", "db-1", "--yes")
        wait_until(lambda: cluster.run_command(*declaration).returncode == 0, "db-1 is lost")
        query = "SELECT datallowconn FROM pg_database WHERE datname = %s"
        with connect_to_server(cluster, "db-0") as connection:
            wait_until(lambda: fetch_value(connection, query, tenant), "the freeze has ended")
        return
    for agent in target_agents:
        agent.start()

    def has_one_open_copy():
        query = "SELECT count(*) FROM pg_database WHERE datname = %s AND datallowconn"
        counts = {}
        for item in ("db-0", "db-1"):
            with connect_to_server(cluster, item) as connection:
                counts[item] = fetch_value(connection, query, tenant)
        assert sum(counts.values()) < 2
        return counts[server] and cluster.get_tenants()[tenant]["server"] == server

    wait_until(has_one_open_copy, f"the tenant is live on {server}")


@pytest.mark.parametrize(
    ("server", "option", "undo"),
    [
        ("db-0", "--allow-degraded-evacuation", "--no-allow-degraded-evacuation"),
        ("db-1", "--standby-count=0", "--standby-count=1"),
    ],
)
def test_operator_lets_a_move_proceed(cluster, tenant, server, option, undo):
    get_standby(cluster, server).kill()
    operation_id = cluster.start_operation("move", tenant, "--to=db-1")
    assert_move_waits(cluster, tenant, operation_id, server)

    cluster.run_json("server", "set", server, option)

    cluster.assert_operation_reaches(operation_id, "succeeded")
    cluster.run_json("server", "set", server, undo)
