"""A dry run restores each distinct schema once on a target of another major version."""

from tests.postgres.support.connections import connect_to_server, create_postgres_cluster


def test_tenants_with_different_owners_share_one_trial(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster,
        servers=[
            {"name": "db-0", "postgres_version": 15},
            {"name": "db-1", "postgres_version": 18},
        ],
        postgres={"parameters": {"log_statement": "ddl"}},
        app_server_count=0,
        orchestrator_count=1,
    )
    for name in ("first", "second", "third"):
        with connect_to_server(cluster, "db-0") as connection:
            connection.execute(f"CREATE ROLE {name} LOGIN PASSWORD 'secret'")
            connection.execute(f"CREATE DATABASE {name} OWNER {name}")
        with connect_to_server(cluster, "db-0", name) as connection:
            connection.execute(f"SET ROLE {name}; CREATE TABLE note (id int PRIMARY KEY)")
    cluster.run_json("tenant", "adopt", "--server=db-0")

    assert cluster.run_json("drain", "db-0", "--dry-run")["blocked_reason"] is None
    log = cluster.get_process("db-1-postgres-0").log_file.read_text()
    assert log.count("statement: CREATE DATABASE") == 1
