"""Drain and rebalance failures reported against other tools.

See journal/design/history-checker.md.
"""

import random

import pytest

from tenantshift.verification.polling import wait_until
from tests.support.cluster import BULK_FILE_COUNT, COPY_FAILPOINT

TENANT_COUNT = 12


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(3, server_defaults={"max_inbound_moves": 1, "max_outbound_moves": 1})
    yield cluster
    cluster.assert_converged()


@pytest.fixture
def tenants(cluster):
    return cluster.create_tenants("db-0", TENANT_COUNT, BULK_FILE_COUNT)


def restart_processes(cluster, *roles):
    for process in cluster.get_processes(*roles):
        process.kill()
    cluster.start()


def test_drain_finishes_although_the_orchestrators_are_killed_repeatedly(cluster, tenants):
    with cluster.check_traffic(tenants) as recording:
        failpoint = cluster.arm_failpoint(COPY_FAILPOINT, "stop")
        drain_id = cluster.start_operation("drain", "db-0")
        for action in ("stop", "stop", "stop", "sleep 0"):
            with failpoint.keep_paused():
                restart_processes(cluster, "orchestrator")
                failpoint = cluster.arm_failpoint(COPY_FAILPOINT, action)
        cluster.assert_operation_reaches(drain_id, "succeeded")
    assert recording.report.move_count == TENANT_COUNT


def test_disks_match_the_catalog_after_moves_fail_at_random(cluster, tenants):
    generator, admin = random.Random(7), cluster.create_admin_client()
    with cluster.check_traffic(tenants) as recording:
        for tenant in tenants[:5]:
            target = generator.choice(["db-1", "db-2"])
            with cluster.pause_operation_at(COPY_FAILPOINT, "move", tenant, "--to", target) as move:
                abort = cluster.arm_failpoint("server.after_export_aborted", "sleep 0")
                admin.send_request("POST", f"/v1/operations/{move.id}/cancel")
                abort.wait_until_hit()
                generator.choice(cluster.get_processes("db_server")).restart()
    assert recording.report.rolled_back_move_count == 5


def test_drain_can_be_reconfigured_cancelled_and_restarted_at_once(cluster, tenants):
    with cluster.check_traffic(tenants):
        with cluster.pause_operation_at(COPY_FAILPOINT, "drain", "db-0") as drain:
            cluster.run_json("server", "set", "db-0", "--max-outbound-moves", 2)
            wait_until(lambda: len(cluster.list_moves()) > 1, "the added move slot is used")
            cluster.run_json("cancel", drain.id)
            second_drain_id = cluster.start_operation("drain", "db-0")
        drain.assert_ends_in("cancelled")
        cluster.assert_operation_reaches(second_drain_id, "succeeded")
    assert cluster.get_servers()["db-0"]["state"] == "drained"


def test_queued_moves_are_replanned_when_their_target_is_cordoned(cluster, tenants):
    with cluster.pause_operation_at(COPY_FAILPOINT, "drain", "db-0") as drain:
        (first_move,) = cluster.list_moves()
        cluster.run_json("cordon", *{"db-1", "db-2"} - {first_move["target"]})
    drain.assert_ends_in("succeeded")
    assert cluster.count_tenants_by_server() == {first_move["target"]: TENANT_COUNT}


def test_rebalance_continues_as_the_same_operation_after_a_restart(cluster, tenants):
    with cluster.pause_operation_at(COPY_FAILPOINT, "rebalance") as rebalance:
        operation_id = rebalance.id
        restart_processes(cluster, "orchestrator", "catalog")
    rebalance.assert_ends_in("succeeded")
    assert {move["operation_id"] for move in cluster.list_moves()} == {operation_id}
    assert cluster.count_tenants_by_server() == {"db-0": 4, "db-1": 4, "db-2": 4}


def test_drained_server_stays_empty_after_a_restart_and_a_rebalance(cluster, tenants):
    cluster.run_json("drain", "db-0")
    restart_processes(cluster, "orchestrator", "catalog")
    cluster.run_json("rebalance")
    assert cluster.get_servers()["db-0"]["state"] == "drained"
    assert cluster.count_tenants_by_server() == {"db-1": 6, "db-2": 6}


def test_drain_finishes_when_queued_and_moving_tenants_are_deleted(cluster, tenants):
    with cluster.pause_operation_at(COPY_FAILPOINT, "drain", "db-0") as drain:
        moving_tenant = cluster.list_moves()[0]["tenant"]
        queued_tenant = next(tenant for tenant in tenants if tenant != moving_tenant)
        cluster.run_json("tenant", "delete", queued_tenant)
        abort = cluster.arm_failpoint("server.after_export_aborted", "sleep 0")
        deletion = cluster.start_command("tenant", "delete", moving_tenant)
        abort.wait_until_hit()
    assert deletion.communicate() and deletion.returncode == 0
    drain.assert_ends_in("succeeded")
    assert set(cluster.get_tenants()) == set(tenants) - {moving_tenant, queued_tenant}
