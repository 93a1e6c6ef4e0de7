"""Cutover failures reported against other migration tools.

See journal/design/history-checker.md.
"""

import pytest

from tenantshift.verification.history import Origin
from tenantshift.verification.polling import wait_until
from tests.support.cluster import BULK_FILE_COUNT, COPY_FAILPOINT


@pytest.fixture(scope="module")
def shared_cluster(create_shared_cluster):
    return create_shared_cluster(2)


@pytest.fixture
def cluster(shared_cluster):
    yield shared_cluster
    shared_cluster.assert_converged()


@pytest.fixture
def tenant(cluster):
    return cluster.create_tenants("db-0", file_count=BULK_FILE_COUNT)[0]


def wait_for_cached_routes(cluster, tenant):
    """Sends no row request, so a route can only arrive through the feed."""
    placement = cluster.get_tenants()[tenant]
    expected_route = {"server": placement["server"], "epoch": placement["epoch"]}
    apis = [cluster.get_data_api(process) for process in cluster.get_processes("app_server")]
    wait_until(
        lambda: all(api.get_cached_route(tenant) == expected_route for api in apis),
        f"every app server has {expected_route=}",
    )


def test_slow_writes_in_flight_at_the_freeze_reach_the_target(cluster, tenant):
    with cluster.check_traffic([tenant], probed_tenants=[tenant]):
        move_id = cluster.start_operation("move", tenant, "--to", "db-1")
        while cluster.get_tenants()[tenant]["server"] != "db-1":
            cluster.arm_failpoint("wal.before_write", "sleep 0.05").wait_until_hit()
        cluster.assert_operation_reaches(move_id, "succeeded")


@pytest.mark.parametrize("step", ["after_import_prepared", "after_handoff_committed"])
def test_route_ends_on_the_writable_copy_when_both_servers_restart(cluster, tenant, step):
    with cluster.check_traffic([tenant]):
        with cluster.pause_operation_at(f"server.{step}", "move", tenant, "--to", "db-1") as move:
            for member in cluster.get_processes("db_server"):
                member.restart()
        move.assert_ends_in("succeeded")
        cluster.wait_for_write(tenant, "db-1")


def test_writes_resume_unaided_when_a_cutover_times_out_without_its_caller(cluster, tenant):
    with cluster.check_traffic([tenant]):
        cluster.wait_for_write(tenant, "db-0")
        failpoint = cluster.arm_failpoint("server.before_import_prepared", "stop")
        with (
            cluster.start_command("move", tenant, "--to", "db-1") as caller,
            failpoint.keep_paused(),
        ):
            caller.kill()
            for orchestrator in cluster.get_processes("orchestrator"):
                orchestrator.kill()
            cluster.wait_for_write(tenant, "db-0")
        cluster.start()
        cluster.wait_for_write(tenant, "db-1")


def test_rollback_causes_no_error_for_other_tenants_of_the_target(cluster, tenant):
    other_tenants = cluster.create_tenants("db-1", count=5)
    with cluster.check_traffic([*other_tenants, tenant], requests_per_second=300) as recording:
        with cluster.pause_operation_at(COPY_FAILPOINT, "move", tenant, "--to", "db-1") as move:
            abort = cluster.arm_failpoint("server.after_export_aborted", "sleep 0")
            cluster.run_json("cancel", move.id)
            abort.wait_until_hit()
        cluster.assert_converged()
    assert recording.report.rolled_back_move_count == 1
    assert recording.report.errors == {}


def test_incomplete_copy_does_not_go_live(cluster, tenant):
    target = cluster.get_data_api(cluster.get_primary("db-1"))
    with cluster.check_traffic([tenant]):
        with cluster.pause_operation_at(COPY_FAILPOINT, "move", tenant, "--to", "db-1") as move:
            headers = {"Tenant-Epoch": cluster.list_moves(tenant=tenant)[0]["epoch"]}
            assert target.put_row(tenant, "seed-0", "0", b"value", headers).status == 409
            assert target.get_row(tenant, "seed-0", "0", headers).status == 409
            cluster.wait_for_write(tenant, "db-0")
            assert cluster.list_moves(tenant=tenant)[0]["phase"] == "copying"
        move.assert_ends_in("succeeded")


def test_routers_converge_after_missing_a_move_and_its_return(cluster, tenant):
    cluster.wait_for_write(tenant, "db-0")
    with cluster.get_processes("app_server")[0].keep_paused():
        cluster.run_json("move", tenant, "--to", "db-1")
        for orchestrator in cluster.get_processes("orchestrator"):
            orchestrator.restart()  # Loses the subscribers' acknowledgements.
        cluster.wait_until_in_sync()
        cluster.run_json("move", tenant, "--to", "db-0")
    wait_for_cached_routes(cluster, tenant)


def test_routers_get_the_route_when_the_target_restarts_during_activation(cluster, tenant):
    cluster.wait_for_write(tenant, "db-0")
    command = ("move", tenant, "--to", "db-1")
    with cluster.pause_operation_at("server.after_import_activated", *command) as move:
        cluster.get_process("db-1-0").restart()
    move.assert_ends_in("succeeded")
    wait_for_cached_routes(cluster, tenant)


@pytest.mark.parametrize("member", ["db-0-0", "db-1-0"])
def test_interrupted_stream_of_heavy_writes_applies_each_change_once(cluster, member):
    (tenant,) = cluster.create_tenants("db-0", file_count=300, size_bytes=20_000_000)
    command = ("move", tenant, "--to", "db-1", "--strategy", "stream")
    with cluster.check_traffic([tenant], 500, write_fraction=0.9, conditional_fraction=0.5):
        second_failpoint = cluster.arm_failpoint("server.before_import_prepared", "stop")
        with cluster.pause_operation_at("storage.after_copy_batch", *command) as move:
            cluster.get_process(member).restart()
        with second_failpoint.keep_paused():
            cluster.get_process(member).restart()
        move.assert_ends_in("succeeded")
    assert [move["phase"] for move in cluster.list_moves(tenant=tenant)] == ["succeeded"]


def test_resumed_stream_of_an_idle_tenant_finishes(cluster, tenant):
    command = ("move", tenant, "--to", "db-1", "--strategy", "stream")
    with cluster.pause_operation_at("storage.after_manifest", *command) as move:
        cluster.get_process("db-1-0").restart()
    move.assert_ends_in("succeeded")
    assert [move["phase"] for move in cluster.list_moves(tenant=tenant)] == ["succeeded"]
    cluster.assert_seeded_rows([tenant])


def test_old_copy_refuses_every_client_while_its_files_exist(cluster, tenant):
    source = cluster.get_data_api(cluster.get_primary("db-0"))
    old_epoch = cluster.get_tenants()[tenant]["epoch"]
    command = ("move", tenant, "--to", "db-1")
    with cluster.check_traffic([tenant], probed_tenants=[tenant]) as recording:
        cluster.wait_for_write(tenant, "db-0")
        with cluster.pause_operation_at("storage.before_remove_directory", *command) as move:
            for headers in ({"Tenant-Epoch": old_epoch}, {"Tenant-Epoch": old_epoch + 1}):
                assert source.put_row(tenant, "seed-0", "0", b"value", headers).status == 409
                assert source.delete_row(tenant, "seed-0", "0", headers).status == 409
                assert source.get_row(tenant, "seed-0", "0", headers).status == 409
            assert source.put_row(tenant, "seed-0", "0", b"value").status == 400
        move.assert_ends_in("succeeded")
        cluster.assert_converged()
    probes = [item for item in recording.history.operations if item.origin is Origin.OLD_COPY_PROBE]
    assert {probe.error for probe in probes} == {"409 stale_epoch"}
