"""Hundreds of simultaneous moves compete for one target's file budget and inbound slots."""

import itertools
import subprocess
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.polling import wait_until

SOURCES = ("db-0", "db-1")
TARGET = "db-2"
MOVE_COUNT = 500
CAPACITY_IN_TENANTS = 50


def count_inodes_with_find(member):
    argv = ["find", member.data_directory, "-mindepth", "1"]
    return len(subprocess.run(argv, capture_output=True, check=True).stdout.splitlines())


def limit_capacity(cluster, server, file_count):
    """Leaves capacity for `file_count` more files, and returns the budget."""
    file_budget = cluster.get_servers()[server]["file_count"] + file_count
    cluster.run_json("server", "set", server, "--file-budget", file_budget)
    return file_budget


def request_moves_through_both_orchestrators(cluster, tenants):
    """Returns the IDs of the operations that were not refused at once."""
    endpoints = cluster.get_endpoints()
    admins = [
        CheckerAdminClient(msgspec.structs.replace(endpoints, orchestrator_urls=[url]), 180)
        for url in endpoints.orchestrator_urls
    ]

    def request_move(admin, tenant):
        specification = {"kind": "move", "tenant": tenant, "target": TARGET}
        try:
            return admin.send_request("PUT", f"/v1/operations/move-{tenant}", specification)["id"]
        except urllib.error.HTTPError as error:
            assert b"budget" in error.read()
            return None

    with ThreadPoolExecutor(100) as executor:
        return list(filter(None, executor.map(request_move, itertools.cycle(admins), tenants)))


@pytest.mark.parametrize("write_fraction", [0, 1], ids=["constant_size", "growing"])
def test_simultaneous_moves_stay_within_the_targets_limits(create_cluster, write_fraction):
    cluster = create_cluster(3)
    tenants = [
        tenant
        for source in SOURCES
        for tenant in cluster.create_tenants(source, MOVE_COUNT // len(SOURCES), file_count=20)
    ]
    files_per_tenant = cluster.get_tenants()[tenants[0]]["file_count"]
    file_budget = limit_capacity(cluster, TARGET, CAPACITY_IN_TENANTS * files_per_tenant)
    # With one table for each key, nearly every write creates a file.
    growth = {"key_count": 1000, "table_count": 1000, "zipf_exponent": 0, "max_probed_moves": 0}
    with cluster.check_traffic(
        tenants, 300, write_fraction=write_fraction, sample_interval_seconds=0, **growth
    ) as recording:
        operation_ids = request_moves_through_both_orchestrators(cluster, tenants)
        states = [cluster.wait_for_operation(item)["state"] for item in operation_ids]

    moved_count = cluster.count_tenants_by_server()[TARGET]
    assert moved_count == states.count("succeeded")
    assert 0 < moved_count <= CAPACITY_IN_TENANTS
    assert write_fraction or moved_count == CAPACITY_IN_TENANTS
    assert any(sample.server == TARGET for sample in recording.history.disk_samples)
    assert count_inodes_with_find(cluster.get_primary(TARGET)) <= file_budget
    cluster.assert_converged()


def test_server_killed_at_its_full_budget_restarts_and_can_be_drained(create_cluster):
    cluster = create_cluster(2)
    tenants = cluster.create_tenants("db-0", count=5, file_count=20)
    file_budget = limit_capacity(cluster, "db-0", 40)
    api, member = cluster.get_data_api(), cluster.get_primary("db-0")
    statuses = {
        table: api.put_row(tenants[0], table, "key", table.encode()).status
        for table in (f"table-{index}" for index in range(60))
    }
    assert set(statuses.values()) == {204, 507}

    member.restart()
    wait_until(lambda: api.put_row(tenants[0], "table-0", "new", b"").status == 204, "restarted")
    assert api.put_row(tenants[0], "table-59", "key", b"").status == 507
    assert count_inodes_with_find(member) <= file_budget
    with cluster.check_traffic(tenants):
        cluster.run_json("drain", "db-0")

    for table, status in statuses.items():
        response = api.get_row(tenants[0], table, "key")
        assert response.body == table.encode() if status == 204 else response.status == 404
    cluster.assert_converged()
