"""Only the agent that leads a server can tell when one of its problems has ended."""

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    get_primary_instance,
    get_standby_agent,
    list_instances,
    wait_for_standbys,
)

BLOCKED_SESSIONS_QUERY = """
    SELECT FROM pg_locks WHERE NOT granted AND relation = 'tenantshift.held_copies'::regclass
"""


def test_problem_of_an_interrupted_takeover_ends_once_the_other_agent_leads(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster,
        app_server_count=0,
        servers=[{"name": "db-0", "replica_count": 3}, {"name": "db-1"}],
    )
    (tenant,) = cluster.create_tenants("db-1", file_count=0)
    standby, _ = set(list_instances(cluster, "db-0")) - {get_primary_instance(cluster, "db-0")}
    first_agent, second_agent = cluster.get_primary("db-0"), get_standby_agent(cluster, "db-0")
    for process in (second_agent, first_agent, standby):
        process.kill()

    def is_problem_reported():
        return "db-0 has 1 streaming PostgreSQL standbys" in cluster.run_command("status").stdout

    with connect_to_server(cluster, "db-0") as connection, connection.transaction():
        connection.execute("LOCK tenantshift.held_copies")
        first_agent.start()
        wait_until(
            lambda: connection.execute(BLOCKED_SESSIONS_QUERY).rowcount,
            "the takeover has counted the standbys",
        )
        first_agent.pause()
    standby.start()
    second_agent.start()
    wait_for_standbys(cluster, "db-0")
    wait_until(lambda: not is_problem_reported(), "the paused agent's heartbeat has expired")
    cluster.create_tenants("db-0", file_count=0)

    first_agent.resume()
    cluster.wait_until_in_sync()

    wait_until(lambda: not is_problem_reported(), "the problem has ended")
    cluster.run_json("move", tenant, "--to=db-0", "--timeout=120")
    assert cluster.get_tenants()[tenant]["server"] == "db-0"
