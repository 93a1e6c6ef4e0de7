"""Standbys take the leader lock of a lost primary, and of no other. Requires root."""

import contextlib
import time

import pytest

from tenantshift.postgres.instance.primary_silence import PortState
from tenantshift.verification.polling import wait_until
from tests.postgres.failover.test_partitions import (
    network_namespace,  # noqa: F401
    partition_processes,
)
from tests.postgres.gateway.test_superseded_routes import start_with_packet_filter
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    fetch_value,
    is_primary_instance,
    wait_for_standbys,
)
from tests.postgres.support.gateways import pause_processes
from tests.postgres.support.patroni import (
    call_etcd_members,
    find_patroni,
    find_postmaster,
    run_patronictl,
)
from tests.postgres.support.replicated_server import (
    create_server,
    create_tenant,
    get_instances,
    insert_row,
    watch_log,
)
from tests.postgres.support.writers import check_writers

OBSERVATION_SECONDS = PortState.ACCEPTED.value + 2


@pytest.fixture(scope="module")
def cluster(network_namespace, create_shared_cluster):  # noqa: F811
    return create_server(create_shared_cluster)


@pytest.fixture(scope="module")
def packet_filter(cluster):
    return start_with_packet_filter(cluster, cluster.get_processes())


@pytest.fixture(scope="module")
def tenant(cluster, packet_filter):
    return create_tenant(cluster)


@pytest.fixture
def instances(cluster, packet_filter, tenant):
    for process in cluster.get_processes():
        process.start(packet_filter.get_group_id(process))
    cluster.start()
    wait_for_standbys(cluster, "db-0")
    return get_instances(cluster)


def watch_logs(instances):
    readers = list(map(watch_log, instances))
    return lambda: "".join(read_log() for read_log in readers)


def wait_until_state_is_read(cluster, session):
    """The gateway reads the catalogs, and then the state, each in a transaction of its own."""
    query = "SELECT query = 'ROLLBACK' AND now() - state_change > '3s' FROM pg_stat_activity"
    pid = fetch_value(session, "SELECT pg_backend_pid()")
    session.execute("RESET work_mem")
    with connect_to_server(cluster, "db-0") as monitor:
        wait_until(lambda: fetch_value(monitor, f"{query} WHERE pid = {pid}"), "the state is read")


@pytest.mark.parametrize("fault", ["kill", "pause", "outbound", "inbound"])
def test_lost_primary_is_replaced_once_before_its_lock_expires(
    cluster, packet_filter, instances, fault
):
    """In a partition, its Patroni still renews the lock."""
    primary, *standbys = instances
    read_logs = watch_logs(instances)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.run_json("tenant", "pool-mode", tenant, "session")
    with check_writers(cluster, tenant) as writers, contextlib.ExitStack() as repairs:
        idle_session = repairs.enter_context(connect_to_tenant(cluster, tenant))
        idle_session.execute("SET app.marker = 'kept'")
        wait_until_state_is_read(cluster, idle_session)
        if fault in ("outbound", "inbound"):
            repairs.enter_context(partition_processes(packet_filter, [primary], standbys, fault))
        else:
            repairs.enter_context(primary.keep_paused())
        if fault == "kill":
            primary.kill_process_tree()

        wait_until(lambda: "leader_lock_taken" in read_logs(), "a standby takes the lock")
        wait_until(lambda: any(is_primary_instance(cluster, s) for s in standbys), "a promotion")
        writers.wait_for_pooled_write()
        assert fetch_value(idle_session, "SHOW app.marker") == "kept"
        time.sleep(OBSERVATION_SECONDS if fault == "outbound" else 0)

    assert read_logs().count("leader_lock_taken") == 1


def test_primary_that_one_standby_has_lost_stays(cluster, packet_filter, tenant, instances):
    primary, standby, _ = instances
    read_logs = watch_logs(instances)
    with partition_processes(packet_filter, [primary], [standby], "outbound"):
        wait_until(lambda: "primary_is_silent" in read_logs(), f"{standby} suspects it")
        time.sleep(2)
        insert_row(cluster, tenant)
    assert "leader_lock_taken" not in read_logs()


@pytest.mark.parametrize("running_process", ["supervisor", "postmaster"])
def test_primary_stays_while_one_of_its_processes_answers(cluster, instances, running_process):
    """No WAL arrives, as on a saturated disk."""
    primary = instances[0]
    read_logs, postmaster = watch_logs(instances), find_postmaster(primary)
    silent = primary.find_process() if running_process == "postmaster" else find_patroni(primary)
    with pause_processes([silent, *postmaster.children()]):
        time.sleep(OBSERVATION_SECONDS)
    assert "leader_lock_taken" not in read_logs()


def test_pause_of_all_instances_causes_no_failover(cluster, tenant, instances):
    """The standbys resume first, and their clocks show a long silence."""
    primary, *standbys = instances
    read_logs = watch_logs(instances)
    with primary.keep_paused(), standbys[0].keep_paused(), standbys[1].keep_paused():
        time.sleep(OBSERVATION_SECONDS)
    insert_row(cluster, tenant)
    assert "leader_lock_taken" not in read_logs()


def test_paused_patroni_keeps_its_lock(cluster, instances):
    primary = instances[0]
    read_logs = watch_logs(instances)
    run_patronictl(primary, "pause", "--wait")
    try:
        with primary.keep_paused():
            wait_until(lambda: read_logs().count("primary_is_silent") >= 2, "both suspect it")
            time.sleep(2)
    finally:
        run_patronictl(primary, "resume", "--wait")
    assert "leader_lock_taken" not in read_logs()


def test_etcd_is_led_from_another_host_than_the_primary(cluster, instances):
    index = int(instances[0].name.rpartition("-")[2])

    def read_status():
        def try_read():
            statuses = list(call_etcd_members(cluster, "db-0", "maintenance/status", {}))
            return len(statuses) == 3 and statuses[index]

        return wait_until(try_read, "all etcd members answer")

    member_id = read_status()["header"]["member_id"]
    request = "maintenance/transfer-leadership", {"targetID": member_id}
    wait_until(lambda: list(call_etcd_members(cluster, "db-0", *request)), "a transfer succeeds")
    wait_until(lambda: read_status()["leader"] != member_id, "the supervisor has undone it")
