"""The tenant list while a server does not answer."""

from tests.postgres.support.connections import (
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)
from tests.postgres.support.gateways import pause_processes


def test_tenant_is_listed_while_its_agents_are_paused(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, {"replica_count": 1}, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)

    with pause_processes([agent.find_process() for agent in cluster.get_processes("db_server")]):
        view = cluster.get_tenants()[tenant]

    assert (view["server"], view["size_bytes"], view["connection_url"]) == ("db-0", None, None)


def test_connection_helper_waits_for_a_url(create_cluster, monkeypatch):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    listings, get_tenants = [{tenant: {"connection_url": None}}], cluster.get_tenants
    monkeypatch.setattr(
        cluster, "get_tenants", lambda: listings.pop() if listings else get_tenants()
    )

    with connect_to_tenant(cluster, tenant) as connection:
        assert fetch_value(connection, "SELECT current_database()") == tenant
