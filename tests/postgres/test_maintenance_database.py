"""The database of a server's connection string holds the ledger."""

from tests.postgres.external_server import add_external_server, run_external_server
from tests.postgres.support import fetch_value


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
