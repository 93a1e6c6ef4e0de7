"""The main job on real PostgreSQL servers."""

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tests.postgres.pgbench import check_pgbench
from tests.postgres.support import (
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
    list_databases,
)

NEWER_VERSION = 17


def test_rebuild_under_pgbench_through_two_shards_of_two_instances(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster, 3, app_server_count=0, pgbouncer={"shard_count": 2, "instance_count": 2}
    )
    tenants = cluster.create_tenants("db-0", count=3, file_count=0)
    tenants += cluster.create_tenants("db-1", count=3, file_count=0)
    host_lists = {t["connection_url"].split("/")[2] for t in cluster.get_tenants().values()}
    assert [hosts.count(",") for hosts in host_lists] == [1, 1]

    with check_pgbench(cluster, tenants):
        cluster.run_json("drain", "db-0")
        assert list_databases(cluster, "db-0") == []
        cluster.run_json("rebuild", "db-0")

    assert cluster.get_servers()["db-0"]["incarnation"] == 2
    assert cluster.count_tenants_by_server()["db-0"] > 0
    assert_nothing_leaked(cluster)


def test_campaign_upgrades_the_major_version_under_pgbench(create_cluster):
    hook = [str(DEFAULT_EXECUTABLE), "server", "reinstall", f"--postgres-version={NEWER_VERSION}"]
    defaults = {"postgres_version": 15, "replica_count": 2, "labels": {"version": "old"}}
    cluster = create_postgres_cluster(
        create_cluster, 2, defaults, app_server_count=0, hooks={"upgrade": hook}
    )
    tenants = cluster.create_tenants("db-0", count=2, file_count=0)
    tenants += cluster.create_tenants("db-1", file_count=0)
    refused = cluster.run_command(*hook[1:], "db-0", "--incarnation=1")
    assert refused.returncode == 1

    with check_pgbench(cluster, tenants):
        cluster.run_json(
            "rebuild", "--selector=version=old", "--hook=upgrade", "--set-label=version=new"
        )

    for name, server in cluster.get_servers().items():
        assert server["labels"] == {"version": "new"}
        for role in ("primary", "standby"):
            with connect_to_server(cluster, name, target_session_attrs=role) as connection:
                assert connection.info.server_version // 10_000 == NEWER_VERSION
    assert_nothing_leaked(cluster)


def test_rebuild_under_data_api_traffic(create_cluster):
    cluster = create_postgres_cluster(create_cluster)
    tenants = cluster.create_tenants("db-0", count=4, file_count=350)

    with cluster.check_traffic(tenants):
        cluster.run_json("rebuild", "db-0")

    assert set(cluster.count_tenants_by_server()) == {"db-0", "db-1"}
    assert_nothing_leaked(cluster)
