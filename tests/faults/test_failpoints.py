"""Crashes processes on each side of every durable step of a move, under writes."""

import itertools

import pytest

from tenantshift.verification.polling import wait_until
from tests.support.cluster import BULK_FILE_COUNT, COPY_FAILPOINT

STRATEGIES = ["dump", "stream"]


def list_failpoints(area, *steps):
    return [f"{area}.{side}_{step}" for step in steps for side in ("before", "after")]


MOVE_FAILPOINTS = {
    "source": [
        *list_failpoints("server", "export_started", "freeze", "handoff_committed"),
        *list_failpoints("server", "retired_copy_dropped", "deletion_finished"),
        *list_failpoints("storage", "remove_directory"),
    ],
    "target": [
        *list_failpoints("server", "import_started", "import_prepared", "import_activated"),
        *list_failpoints("storage", "manifest"),
        "storage.after_copy_batch",
    ],
    "orchestrators": list_failpoints("orchestrator", "admit", "handoff", "publish", "finish"),
}
ROLLBACK_FAILPOINTS = {
    "source": list_failpoints("server", "export_aborted", "export_closed"),
    "target": list_failpoints("server", "import_discarded", "deletion_finished"),
    "orchestrators": list_failpoints("orchestrator", "request_abort", "abort", "discard"),
}


def list_cases(failpoints_by_owner):
    """By default a step crashes its owner, and the catalog too if the step is a transaction."""
    fault_targets = ["source", "target", "orchestrators", "catalog"]
    for (owner, names), fault_target in itertools.product(
        failpoints_by_owner.items(), fault_targets
    ):
        is_default = fault_target == owner or (owner, fault_target) == ("orchestrators", "catalog")
        for name in names:
            yield pytest.param(name, fault_target, marks=() if is_default else pytest.mark.extended)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_shared_cluster(2)


def crash_and_restart(cluster, fault_target):
    processes = {
        "source": cluster.get_processes(server="db-0"),
        "target": cluster.get_processes(server="db-1"),
        "orchestrators": cluster.get_processes("orchestrator"),
        "catalog": cluster.get_processes("catalog"),
    }[fault_target]
    for process in processes:
        process.kill()
    for process in processes:
        process.start()


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize(("failpoint_name", "fault_target"), list(list_cases(MOVE_FAILPOINTS)))
def test_move_succeeds_after_a_crash(cluster, failpoint_name, fault_target, strategy):
    (tenant,) = cluster.create_tenants("db-0", file_count=BULK_FILE_COUNT)
    command = ("move", tenant, "--to", "db-1", "--strategy", strategy)
    with cluster.check_traffic([tenant], write_fraction=0.7):
        with cluster.pause_operation_at(failpoint_name, *command) as move:
            crash_and_restart(cluster, fault_target)
        move.assert_ends_in("succeeded")
        cluster.wait_for_write(tenant, "db-1")
    assert cluster.list_moves(tenant=tenant)[-1]["strategy"] == strategy
    cluster.assert_converged()


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize(("failpoint_name", "fault_target"), list(list_cases(ROLLBACK_FAILPOINTS)))
def test_rollback_finishes_after_a_crash(cluster, failpoint_name, fault_target, strategy):
    (tenant,) = cluster.create_tenants("db-0", file_count=BULK_FILE_COUNT)
    command = ("move", tenant, "--to", "db-1", "--strategy", strategy)
    with cluster.check_traffic([tenant], write_fraction=0.7):
        failpoint = cluster.arm_failpoint(failpoint_name, "stop")
        # Once the source has aborted, resuming the copy cannot lead to a cutover.
        abort_marker = failpoint
        if failpoint_name != "server.after_export_closed":
            abort_marker = cluster.arm_failpoint("server.after_export_closed", "sleep 0")
        with cluster.pause_operation_at(COPY_FAILPOINT, *command) as move:
            cancellation = cluster.start_command("cancel", move.id)
            wait_until(lambda: failpoint.is_hit() or abort_marker.is_hit(), "the rollback started")
            is_hit_before_abort = failpoint.is_hit()
            if is_hit_before_abort:
                crash_while_paused(cluster, failpoint, fault_target)
                abort_marker.wait_until_hit()
        if not is_hit_before_abort:
            crash_while_paused(cluster, failpoint, fault_target)
        cancellation.communicate()
        move.assert_ends_in("cancelled")
        cluster.wait_for_write(tenant, "db-0")
    assert [move["phase"] for move in cluster.list_moves(tenant=tenant)] == ["rolled_back"]
    cluster.assert_converged()


def crash_while_paused(cluster, failpoint, fault_target):
    with failpoint.keep_paused():
        crash_and_restart(cluster, fault_target)
