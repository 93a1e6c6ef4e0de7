"""A catalog's disk returns after an empty catalog has registered a reimaged PostgreSQL server."""

from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_unknown_handoffs import (
    kill_processes,
    list_agents,
    start_processes,
)
from tests.postgres.support.connections import (
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)

ADVICE = "stop this server's members, start the catalog with its latest disk or an empty one"


def test_advised_order_ends_the_recovery_and_keeps_the_tenant(create_cluster):
    """retest-4."""
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    (catalog,), agents = cluster.get_processes("catalog"), list_agents(cluster, "db-1")

    def get_region():
        return cluster.create_admin_client().send_request("GET", "/v1/region")

    def is_recovered():
        region = get_region()
        return region["moves_paused_reason"] and not region["recovery_reason"]

    cluster.run_json("rebuild", "db-1", "--yes")
    cluster.wait_until_in_sync()
    snapshot = catalog.snapshot_disk()
    reimaged = [catalog, *agents, cluster.get_process("db-1-postgres-0")]
    kill_processes(*reimaged, *cluster.get_processes("orchestrator"))
    for process in reimaged:
        if process.data_directory and process.data_directory.exists():
            process.wipe_disk()
    cluster.start()
    wait_until(is_recovered, "the empty catalog has recovered")
    assert "start db-1 with the original" in cluster.run_command("region", "resume").stderr
    cluster.run_json("region", "resume", "--forget-absent-servers")
    cluster.run_json("tenant", "create", "acme", "--server=db-0")
    with connect_to_tenant(cluster, "acme") as connection:
        connection.execute("CREATE TABLE note AS SELECT 1 AS id")
    cluster.run_json("move", "acme", "--to=db-1")

    catalog.kill()
    catalog.restore_disk(snapshot)
    catalog.start()
    wait_until(lambda: any(ADVICE in p["message"] for p in get_region()["problems"]), ADVICE)

    kill_processes(*agents, catalog)
    catalog.wipe_disk()
    start_processes(catalog, *agents)
    wait_until(lambda: is_recovered() and "acme" in cluster.get_tenants(), "the recovery ends")
    with connect_to_tenant(cluster, "acme") as connection:
        assert fetch_value(connection, "TABLE note") == 1
