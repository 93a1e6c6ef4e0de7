"""The tenant list while a server does not answer."""

from tests.postgres.poolers import pause_processes
from tests.postgres.support import create_postgres_cluster


def test_tenant_is_listed_while_its_agents_are_paused(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, {"replica_count": 1}, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)

    with pause_processes([agent.find_process() for agent in cluster.get_processes("db_server")]):
        view = cluster.get_tenants()[tenant]

    assert (view["server"], view["size_bytes"], view["connection_url"]) == ("db-0", None, None)
