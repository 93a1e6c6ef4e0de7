"""The database of a server's connection string holds the ledger."""

from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
)
from tests.postgres.support.external_server import add_external_server, run_external_server


def test_servers_whose_maintenance_database_lacks_plpgsql_move_a_tenant(create_cluster):
    with run_external_server(0) as (source,), run_external_server(0) as (target,):
        for instance in (source, target):
            with instance.connect() as connection:
                connection.execute("DROP EXTENSION plpgsql")
        cluster = add_external_server(create_cluster, [source])
        url = f"postgresql://postgres@{target.address}/postgres"
        cluster.run_json("server", "add", "db-1", f"--connection-string={url}")
        (tenant,) = cluster.create_tenants("db-0", file_count=2)

        cluster.run_json("move", tenant, "--to=db-1")

        assert cluster.get_tenants()[tenant]["server"] == "db-1"
        with source.connect() as connection:
            query = "SELECT has_language_privilege('public', 'plpgsql', 'USAGE')"
            assert not fetch_value(connection, query)


def test_tenant_moves_after_plpgsql_was_dropped_from_the_maintenance_database(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=2)
    for server in ("db-0", "db-1"):
        with connect_to_server(cluster, server) as connection:
            connection.execute("DROP EXTENSION plpgsql")

    assert cluster.run_command("move", tenant, "--to=db-1", "--timeout=60").returncode == 0
