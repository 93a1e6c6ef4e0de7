"""The gateway's host reaches both sides of a partitioned server. Requires root."""

import contextlib
import time

import psycopg
import pytest

from tenantshift.gateway.control.leases import SUPERSEDED_SECONDS
from tenantshift.verification.faults.partitions import PacketFilter
from tenantshift.verification.polling import wait_until
from tests.postgres.failover.test_partitions import (
    GATEWAY,
    network_namespace,  # noqa: F401
    partition_processes,
    wait_for_route,
)
from tests.postgres.support.asynchronous_servers import run_asynchronous_cluster
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    connect_to_url,
    execute_with_timeout,
    fetch_value,
    get_password,
    get_primary_instance,
    promote_standby,
    wait_for_standbys,
)

OBSERVATION_SECONDS = SUPERSEDED_SECONDS + 10


@pytest.fixture
def cluster(network_namespace, create_cluster):  # noqa: F811
    with run_asynchronous_cluster(create_cluster, ["db-0"]) as cluster:
        yield cluster


def start_with_packet_filter(cluster, processes):
    cluster.stop()
    for instance in cluster.adopted_instances.values():
        instance.stop()
    packet_filter = PacketFilter(processes)
    for process in processes:
        process.start(packet_filter.get_group_id(process))
    return packet_filter


def wait_for_recorded_starts(cluster, server, earliest_time):
    """Without the catalog, an agent takes over only a standby whose current start is recorded."""
    query = "SELECT count(*) FROM tenantshift.running_instances WHERE start_time / 1e6 >= %s"
    with connect_to_server(cluster, server) as connection:
        wait_until(
            lambda: fetch_value(connection, query, earliest_time) == 2,
            f"the agent of {server} has recorded the starts of both instances",
        )


@pytest.mark.parametrize("is_promotion_recorded", [True, False])
def test_route_does_not_return_to_a_superseded_primary_when_its_successor_fails(
    cluster, is_promotion_recorded
):
    """The standby is asynchronous, so the old primary still commits and renews leases."""
    processes = [*cluster.adopted_instances.values(), *cluster.get_processes()]
    restart_time = time.time()
    packet_filter = start_with_packet_filter(cluster, processes)
    cluster.start()
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    url = cluster.get_tenants()[tenant]["connection_url"]
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE note AS SELECT 'old' AS body")
    wait_for_recorded_starts(cluster, "db-0", restart_time)
    wait_for_standbys(cluster, "db-0")
    old_primary, old_agent = get_primary_instance(cluster, "db-0"), cluster.get_primary("db-0")
    others = [process for process in processes if not process.name.startswith(GATEWAY)]
    parameters = {"password": get_password(cluster), "autocommit": True, "connect_timeout": 2}
    orchestrators = [] if is_promotion_recorded else cluster.get_processes("orchestrator")
    for process in orchestrators:
        process.kill()

    with partition_processes(packet_filter, [old_primary, old_agent], others):
        new_primary = promote_standby(cluster, old_primary)
        wait_for_route(cluster, tenant, new_primary)
        with connect_to_url(url, password=get_password(cluster)) as connection:
            connection.execute("UPDATE note SET body = 'new'")
        if is_promotion_recorded:  # After this, the route feed has a change.
            cluster.create_tenants("db-0", file_count=0)
        new_primary.kill()
        for process in orchestrators:
            process.start(packet_filter.get_group_id(process))
        if not is_promotion_recorded:
            wait_until(cluster.get_tenants, "an orchestrator answers")
            cluster.run_command("tenant", "create", "later")

        bodies, deadline = set(), time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            time.sleep(0.1)
            with (
                contextlib.suppress(psycopg.OperationalError),
                contextlib.closing(psycopg.connect(url, **parameters)) as connection,
            ):
                bodies.add(execute_with_timeout(connection, "TABLE note", timeout_seconds=2))
        old_primary.kill()

    assert "old" not in bodies
