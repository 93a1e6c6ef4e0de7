"""Conversions and staging while one of a server's three hosts drops all packets. Requires root."""

import pytest

from tenantshift.verification.faults.lost_hosts import list_zone_processes, lose_hosts
from tenantshift.verification.polling import wait_until
from tests.postgres.failover.test_lost_zones import check_acknowledged_writes, create_zonal_cluster
from tests.postgres.failover.test_partitions import network_namespace  # noqa: F401
from tests.postgres.instance.test_unsynced_state import TARGET, enter_unsynced, run_cluster
from tests.postgres.operations.test_chains import BEFORE_SYNC
from tests.postgres.operations.test_rebuild import NEWER_VERSION, UPGRADE
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_instance,
    fetch_value,
    list_instances,
    wait_for_problem,
    wait_for_standbys,
)
from tests.postgres.support.unsynced import read_fsync_settings, request_durable

pytestmark = pytest.mark.usefixtures("network_namespace")

CAMPAIGN = "rebuild", "db-0", "db-1", "--hook=upgrade"


@pytest.fixture
def cluster(create_cluster):
    return create_zonal_cluster(
        create_cluster, hooks={"upgrade": UPGRADE}, erasing_hooks=["upgrade"]
    )


def assert_members_are_converted(cluster, tenant):
    cluster.start()
    home = cluster.get_tenants()[tenant]["server"]
    for server in cluster.get_servers():
        wait_for_standbys(cluster, server)
        for instance in list_instances(cluster, server):
            with connect_to_instance(cluster, instance) as connection:
                assert connection.info.server_version // 10_000 == NEWER_VERSION
                query = "SELECT count(*) FROM pg_database WHERE datname = %s"
                assert fetch_value(connection, query, tenant) == (server == home)
        assert read_fsync_settings(cluster, server) == {"on"}
    assert_nothing_leaked(cluster)


@pytest.mark.parametrize("is_restarted", [False, pytest.param(True, marks=pytest.mark.extended)])
def test_campaign_finishes_if_a_zone_is_lost_while_it_stages_with_fsync_off(cluster, is_restarted):
    """The lost primary of db-1 can return with `fsync` off, and that of db-0 with old tenants."""
    tenant, _ = cluster.create_tenants("db-0", count=2, file_count=0)

    with check_acknowledged_writes(cluster, tenant) as wait_for_write:
        failpoint = cluster.arm_failpoint(BEFORE_SYNC, "suspend")
        operation_id = cluster.start_operation(*CAMPAIGN)
        failpoint.wait_until_hit()
        failpoint.disarm()
        assert read_fsync_settings(cluster, "db-1") == {"off"}
        with lose_hosts(list_zone_processes(cluster, 0), is_restarted):
            with failpoint.keep_suspended():
                pass
            cluster.assert_operation_reaches(operation_id, "succeeded")
            wait_for_write()

    assert "unsynced_data_is_erased" in cluster.get_process("db-1-postgres-1").log_file.read_text()
    assert_members_are_converted(cluster, tenant)


@pytest.mark.extended
@pytest.mark.parametrize("index", [0, 2])
def test_campaign_that_starts_without_a_zone_stages_with_fsync_on(cluster, index):
    tenant, _ = cluster.create_tenants("db-0", count=2, file_count=0)

    with (
        check_acknowledged_writes(cluster, tenant),
        lose_hosts(list_zone_processes(cluster, index)),
    ):
        for server in ("db-0", "db-1"):
            wait_for_problem(cluster, f"{server} has 1 streaming")
        with cluster.suspend_operation_at(BEFORE_SYNC, *CAMPAIGN) as operation:
            assert {move["phase"] for move in cluster.list_moves()} == {"staged"}
            with connect_to_instance(cluster, cluster.get_process("db-1-postgres-1")) as connection:
                assert fetch_value(connection, "SHOW fsync") == "on"
        operation.assert_ends_in("succeeded")

    assert_members_are_converted(cluster, tenant)


@pytest.mark.extended
@pytest.mark.xfail(reason="O40", raises=TimeoutError)
def test_sync_ends_without_an_instance_that_is_lost_in_its_last_step(create_cluster):
    with run_cluster(create_cluster, replica_count=3) as cluster:
        enter_unsynced(cluster)
        failpoint = cluster.arm_failpoint("instance.before_durable")
        request_durable(cluster, TARGET)
        failpoint.wait_until_hit()

        wait_until(lambda: cluster.get_servers()[TARGET]["sync_state"] == "durable", "it ends", 60)
