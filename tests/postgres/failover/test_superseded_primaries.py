"""A standby is promoted while its primary still runs, and the agents reach both."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_direct_clients import read_note
from tests.postgres.failover.test_external_standbys import kill_agents
from tests.postgres.support.connections import connect_to_instance, promote_standby
from tests.postgres.support.external_server import add_external_server, run_external_server
from tests.postgres.support.replicated_server import (
    COUNT_QUERY,
    create_server,
    create_tenant,
    execute_when_available,
    get_instances,
    insert_row,
)


@pytest.mark.parametrize("do_agents_restart", [False, True])
def test_clients_leave_a_primary_that_can_commit_no_more(create_cluster, do_agents_restart):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    insert_row(cluster, tenant)
    old_primary, *_ = get_instances(cluster)
    generation = cluster.get_servers()["db-0"]["generation"]
    agents = [cluster.get_process(f"db-0-{index}") for index in range(2)]
    for agent in agents if do_agents_restart else []:
        agent.kill()

    promote_standby(cluster, old_primary)
    for agent in agents:
        agent.start()

    wait_until(lambda: cluster.get_servers()["db-0"]["generation"] > generation, "a takeover")
    insert_row(cluster, tenant)
    assert execute_when_available(cluster, tenant, COUNT_QUERY) >= 2
    wait_until(
        lambda: read_note(lambda: connect_to_instance(cluster, old_primary, tenant)) is None,
        "the old primary is closed",
    )


@pytest.fixture
def promoted_server(create_cluster):
    """The old primary has an asynchronous standby, so it can still commit."""
    with run_external_server() as (primary, standby):
        cluster = add_external_server(create_cluster, [primary, standby])
        cluster.run_json("tenant", "create", "acme")
        with primary.connect("acme") as connection:
            connection.execute("CREATE TABLE note AS SELECT 'old' AS body")
        wait_until(lambda: read_note(lambda: standby.connect("acme")), "the standby has the row")
        standby.promote()
        yield cluster, primary, standby


def test_agents_do_not_leave_a_primary_that_can_still_commit(promoted_server):
    cluster, primary, _ = promoted_server
    kill_agents(cluster)
    for agent in cluster.get_processes(server="db-0"):
        agent.start()

    wait_until(lambda: "stop one of them" in cluster.run_command("status").stdout, "a refusal")
    assert read_note(lambda: primary.connect("acme")) == "old"


@pytest.mark.xfail(
    reason="assumption in docs/guarantees.md: a direct connection to a superseded primary",
    strict=True,
    raises=AssertionError,
)
def test_direct_client_reads_no_old_row_from_a_superseded_primary(promoted_server):
    _, primary, standby = promoted_server
    with standby.connect("acme") as connection:
        connection.execute("UPDATE note SET body = 'new'")
    assert read_note(lambda: primary.connect("acme")) != "old"
