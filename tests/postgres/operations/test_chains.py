"""Campaigns that stage each server's tenants on the previous, converted one."""

from collections import Counter

from tenantshift.verification.polling import wait_until
from tests.postgres.operations.test_rebuild import NEWER_VERSION, UPGRADE
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
    get_primary_instance,
    list_instances,
)
from tests.postgres.support.unsynced import read_fsync_settings
from tests.postgres.support.writers import check_writers

CAMPAIGN = "rebuild", "db-0", "db-1", "db-2", "--hook=upgrade"
BEFORE_SYNC = "orchestrator.before_staging_sync"


def create_chain_cluster(create_cluster, server_count, **server_defaults):
    return create_postgres_cluster(
        create_cluster,
        server_count,
        {"postgres_version": 15, **server_defaults},
        app_server_count=0,
        hooks={"upgrade": UPGRADE},
        erasing_hooks=["upgrade"],
    )


def count_moves(cluster):
    return Counter((move["source"], move["target"], move["phase"]) for move in cluster.list_moves())


def test_upgrade_with_a_spare_moves_each_tenant_once(create_cluster):
    cluster = create_chain_cluster(create_cluster, 3, replica_count=2, max_inbound_moves=2)
    tenants = cluster.create_tenants("db-0", count=3, file_count=0)
    cluster.create_tenants("db-1", count=3, file_count=0)

    with (
        check_writers(cluster, tenants[0]),
        cluster.suspend_operation_at(BEFORE_SYNC, *CAMPAIGN) as operation,
    ):
        assert count_moves(cluster) == {("db-0", "db-2", "staged"): 3}
        assert read_fsync_settings(cluster, "db-2") == {"off"}
        assert "3 staged" in cluster.run_command("operations").stdout
    operation.assert_ends_in("succeeded")

    expected = {("db-0", "db-2", "succeeded"): 3, ("db-1", "db-0", "succeeded"): 3}
    assert count_moves(cluster) == expected
    for name, server in cluster.get_servers().items():
        assert server["is_spare"] == (name == "db-1")
        assert read_fsync_settings(cluster, name) == {"on"}
        with connect_to_server(cluster, name) as connection:
            assert connection.info.server_version // 10_000 == NEWER_VERSION
    assert_nothing_leaked(cluster)


def test_target_that_loses_its_staged_copies_is_converted_again(create_cluster):
    cluster = create_chain_cluster(create_cluster, 3)
    tenants = cluster.create_tenants("db-0", count=2, file_count=0)
    cluster.create_tenants("db-1", count=2, file_count=0)
    arguments = "rebuild", "db-0", "db-2", "--hook=upgrade"

    with check_writers(cluster, tenants[0]):
        with cluster.suspend_operation_at(BEFORE_SYNC, *arguments) as operation:
            list_instances(cluster, "db-2")[0].restart()
            wait_until(lambda: cluster.get_servers()["db-2"]["incarnation"] > 2, "db-2 is erased")
        operation.assert_ends_in("succeeded")

    expected = {("db-0", "db-2", "rolled_back"): 2, ("db-0", "db-2", "succeeded"): 2}
    assert count_moves(cluster) == expected
    assert cluster.get_servers()["db-2"]["incarnation"] == 4
    assert_nothing_leaked(cluster)


def test_tenant_that_fits_only_on_the_staging_server_makes_it_durable(create_cluster):
    cluster = create_chain_cluster(create_cluster, 2)
    cluster.create_tenants("db-0", count=2, file_count=0)

    with cluster.suspend_operation_at(BEFORE_SYNC, "drain", "db-0") as operation:
        assert read_fsync_settings(cluster, "db-1") == {"off"}
        cluster.run_json("tenant", "create", "new")
        assert read_fsync_settings(cluster, "db-1") == {"on"}
    operation.assert_ends_in("succeeded")

    assert cluster.count_tenants_by_server() == {"db-1": 3}
    assert_nothing_leaked(cluster)


def test_every_blocker_is_named_before_the_campaign_starts(create_cluster):
    cluster = create_chain_cluster(create_cluster, 3, replica_count=2)
    tenants = [cluster.create_tenants(name, file_count=0)[0] for name in ("db-0", "db-1")]
    for tenant in tenants:
        cluster.run_json("tenant", "pin", tenant)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE reports")
    primary = get_primary_instance(cluster, "db-1")
    next(item for item in list_instances(cluster, "db-1") if item.name != primary.name).kill()
    missing_standby = "db-1 has 0 streaming"
    wait_until(lambda: missing_standby in cluster.run_command("status").stdout, "it is reported")

    reason = cluster.run_json(*CAMPAIGN, "--dry-run")["blocked_reason"]
    warnings = cluster.run_command(*CAMPAIGN, "--yes", "--detach").stderr

    for expected in (*tenants, "reports", missing_standby):
        assert expected in reason
    assert "reports" in warnings
    assert missing_standby in warnings
