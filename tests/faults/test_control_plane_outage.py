"""A cutover needs only its two servers, however long anything else is down."""

import contextlib
import time

import psutil
import pytest

from tenantshift.verification.checks.termination import MAX_WRITE_OUTAGE_SECONDS
from tenantshift.verification.checks.violation import Promise
from tenantshift.verification.history import Origin
from tenantshift.verification.polling import wait_until
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload
from tests.postgres.support.gateways import pause_processes

OUTAGE_SECONDS = MAX_WRITE_OUTAGE_SECONDS + 20
CUTOVER_STEPS = [
    "server.after_freeze",
    "server.after_import_prepared",
    "server.after_handoff_committed",
    "server.after_import_activated",
]


def is_stopped(process):
    return process.status() == psutil.STATUS_STOPPED


def move_without_control_plane(cluster, failpoint_name, strategy, outage_seconds):
    (tenant,) = cluster.create_tenants("db-0")
    cluster.wait_for_write(tenant, "db-0")
    command = ("move", tenant, "--to", "db-1", "--strategy", strategy)
    # A search at the failpoint can take seconds, after which the routers' queues shed requests.
    roots = cluster.get_processes("orchestrator", "catalog")
    processes = [process for root in roots for process in root.list_process_tree()]
    with cluster.check_traffic([tenant]) as recording:
        with contextlib.ExitStack() as outage:
            with cluster.pause_operation_at(failpoint_name, *command) as move:
                operation_id = move.id
                outage.enter_context(pause_processes(processes))
                wait_until(lambda: all(map(is_stopped, processes)), "they have stopped")
            server_resumed_at = time.monotonic()
            cluster.wait_for_write(tenant, "db-1")
            time.sleep(outage_seconds)
            cluster.wait_for_write(tenant, "db-1")
        cluster.assert_operation_reaches(operation_id, "succeeded")
    # Earlier requests reached a server that the failpoint had paused for an unbounded time.
    assert not [
        request
        for request in recording.history.operations
        if request.origin in (Origin.LOAD, Origin.PAUSE_PROBE)
        and request.sent_at > server_resumed_at
        and request.is_error
    ]
    cluster.assert_converged()


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_cutover_completes_with_the_control_plane_paused_from_the_freeze(create_cluster, strategy):
    move_without_control_plane(create_cluster(2), "server.after_freeze", strategy, outage_seconds=2)


@pytest.mark.extended
@pytest.mark.parametrize("failpoint_name", CUTOVER_STEPS)
def test_long_control_plane_outage_causes_no_error(create_cluster, failpoint_name):
    move_without_control_plane(create_cluster(2), failpoint_name, "stream", OUTAGE_SECONDS)


@pytest.mark.extended
@pytest.mark.parametrize(
    ("failpoint_name", "stopped_member", "live_server"),
    [
        ("server.before_import_prepared", "db-1-0", "db-0"),
        ("server.after_import_prepared", "db-1-0", "db-0"),
        ("server.after_import_activated", "db-0-0", "db-1"),
    ],
)
def test_tenant_stays_live_during_a_long_outage_of_the_other_server(
    create_cluster, failpoint_name, stopped_member, live_server
):
    cluster = create_cluster(2)
    (tenant,) = cluster.create_tenants("db-0")
    with cluster.check_traffic([tenant], max_probed_moves=0):
        with cluster.pause_operation_at(failpoint_name, "move", tenant, "--to", "db-1"):
            cluster.get_process(stopped_member).kill()
        cluster.wait_for_write(tenant, live_server)
        time.sleep(OUTAGE_SECONDS)
        cluster.start()
    cluster.assert_converged()


@pytest.mark.extended
def test_source_never_resumes_during_a_long_target_outage_after_the_commit_point(create_cluster):
    """The tenant's own server cannot commit, so the outage is the only expected violation."""
    cluster = create_cluster(2)
    (tenant,) = cluster.create_tenants("db-0")
    workload = Workload(tenants=[tenant], requests_per_second=20, max_probed_moves=0)
    command = ("move", tenant, "--to", "db-1")
    with Recording(cluster.get_endpoints(), workload, cluster.directory / "history") as recording:
        with cluster.pause_operation_at("server.after_handoff_committed", *command) as move:
            cluster.get_process("db-1-0").kill()
        time.sleep(OUTAGE_SECONDS)
        cluster.start()
        move.assert_ends_in("succeeded")
        cluster.wait_for_write(tenant, "db-1")
    report = recording.verify()
    assert [violation.promise for violation in report.violations] == [Promise.TERMINATION]
    assert report.longest_write_outage_seconds > MAX_WRITE_OUTAGE_SECONDS
    cluster.assert_converged()


@pytest.mark.parametrize("stopped_roles", [("catalog",), ("catalog", "orchestrator")], ids="+".join)
def test_members_fail_over_without_the_control_plane(create_cluster, stopped_roles):
    cluster = create_cluster(1, app_server_count=1, server_defaults={"replica_count": 3})
    (tenant,) = cluster.create_tenants("db-0")
    cluster.wait_for_write(tenant, "db-0")
    members = cluster.get_processes("db_server")

    def wait_for_log_event(member, event, previous_count=0):
        wait_until(lambda: member.log_file.read_text().count(event) > previous_count, event)

    primary = cluster.get_primary("db-0")
    standby = next(member for member in members if member.name != primary.name)
    with cluster.check_traffic([tenant]):
        for process in cluster.get_processes(*stopped_roles):
            process.kill()
        wait_for_log_event(primary, "GRANTED")
        standby.kill()
        cluster.wait_for_write(tenant, "db-0")
        change_count = primary.log_file.read_text().count("in_sync_changed")
        standby.start()
        wait_for_log_event(primary, "in_sync_changed", change_count)
        primary.kill()
        cluster.wait_for_write(tenant, "db-0")
        cluster.start()
        cluster.wait_until_in_sync()
    cluster.assert_converged()
