"""A source with one instance restarts during a move, on a disk that may lack the handoff."""

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support import (
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
    get_standby_agent,
    list_databases,
    wait_for_problem,
)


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
