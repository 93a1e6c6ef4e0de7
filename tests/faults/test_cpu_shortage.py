"""Known issues of a fleet whose processes share one core. The README lists them."""

import contextlib
import os
import time

import psutil
import pytest

from tenantshift.verification.endpoints import read_endpoints
from tenantshift.verification.write_load import WriteLoad, run_write_load
from tests.postgres.support.connections import create_postgres_cluster
from tests.support.hosts import build_host, build_server, open_host_fleet

pytestmark = pytest.mark.extended

LOAD_SECONDS = 15
MAX_RECOVERY_SECONDS = 15
MAX_RESPONSE_SECONDS = 4.5


def restrict_to_one_core(cluster):
    cores = [max(os.sched_getaffinity(0))]
    for process in cluster.get_processes():
        for child in process.list_process_tree():
            with contextlib.suppress(psutil.NoSuchProcess):
                child.cpu_affinity(cores)


def create_writable_tenants(cluster, count):
    tenants = cluster.create_tenants("db-0", count, file_count=0)
    for tenant in tenants:
        cluster.wait_for_write(tenant, "db-0")
    return tenants


def run_small_writes(cluster, tenants, **fields):
    load = WriteLoad(tenants=tenants, value_bytes=100, **fields)
    return run_write_load(cluster.get_endpoints(), load)


@pytest.mark.xfail(reason="journal 33", raises=AssertionError)
def test_overload_fails_no_write_of_a_quiet_tenant(create_cluster):
    cluster = create_cluster(1, app_server_count=2)
    quiet_tenant, *tenants = create_writable_tenants(cluster, 20)
    restrict_to_one_core(cluster)
    with (
        run_small_writes(cluster, tenants, writes_per_second=21_000, process_count=2),
        run_small_writes(cluster, [quiet_tenant], writes_per_second=20) as writes,
    ):
        time.sleep(LOAD_SECONDS)
    assert {write.status for write in writes} == {204}


@pytest.mark.xfail(reason="journal 23, journal 34", raises=AssertionError)
def test_restarted_region_with_tls_keeps_its_time_bounds(create_cluster):
    with open_host_fleet(create_cluster) as fleet:
        fleet.write_fleet_file(
            hosts=[build_host("a", catalog=True, orchestrator_count=1, app_server_count=2)],
            servers=[build_server(f"db-{index}", "a") for index in range(4)],
        )
        fleet.start_hosts("a")
        tenants = [f"tenant-{index}" for index in range(4)]
        for index, tenant in enumerate(tenants):
            fleet.run_json("a", "tenant", "create", tenant, f"--server=db-{index}")
        load = WriteLoad(tenants=tenants, value_bytes=100, writes_per_second=1000)
        with run_write_load(read_endpoints(fleet.directory / "host-a"), load) as writes:
            fleet.run_json("a", "down")
            cores = os.sched_getaffinity(0)
            try:
                os.sched_setaffinity(0, [max(cores)])  # The started processes inherit it.
                fleet.start_hosts("a")
            finally:
                os.sched_setaffinity(0, cores)
            deadline = time.monotonic() + MAX_RECOVERY_SECONDS
            time.sleep(MAX_RECOVERY_SECONDS + LOAD_SECONDS)
    late_statuses = {write.status for write in writes if write.due_at > deadline}
    latency = max(write.completed_at - write.due_at for write in writes if write.status > 0)
    assert late_statuses == {204} and latency < MAX_RESPONSE_SECONDS, (late_statuses, latency)


@pytest.mark.xfail(reason="journal 37", raises=AssertionError)
def test_postgres_drain_fails_no_request(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=2)
    tenants = create_writable_tenants(cluster, 10)
    restrict_to_one_core(cluster)
    with run_small_writes(cluster, tenants, writes_per_second=250) as writes:
        time.sleep(LOAD_SECONDS)
        start_time = time.monotonic()
        cluster.start_operation("drain", "db-0")
        time.sleep(LOAD_SECONDS)
    earlier = {write.status for write in writes if start_time - 5 < write.completed_at < start_time}
    assert {write.status for write in writes if write.due_at > start_time} == {204}, f"{earlier=}"
