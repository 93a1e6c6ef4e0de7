"""Processes come back with an empty or an old disk, or restart in turn, during a drain."""

import signal

import pytest

from tenantshift.verification.polling import wait_until
from tests.support.cluster import BULK_FILE_COUNT, COPY_FAILPOINT
from tests.support.data_api import wait_for_response

DISK_STATES = ["empty", "old"]


def create_loaded_cluster(create_cluster, catalog, replica_count):
    defaults = {"replica_count": replica_count, "max_outbound_moves": 2}
    cluster = create_cluster(2, catalog=catalog, server_defaults=defaults)
    tenants = cluster.create_tenants("db-0", count=6, file_count=BULK_FILE_COUNT)
    cluster.wait_until_in_sync()
    return cluster, tenants


def replace_disk(process, disk_state, snapshot):
    if disk_state == "old":
        process.restore_disk(snapshot)
    else:
        process.wipe_disk()
    process.start()


def replace_disk_during_drain(cluster, process, disk_state, tenants):
    """The old disk lacks one whole move, and the writes that follow it."""
    snapshot = process.snapshot_disk()
    cluster.run_json("move", tenants[0], "--to", "db-1")
    cluster.wait_until_in_sync()
    with cluster.pause_operation_at(COPY_FAILPOINT, "drain", "db-0") as drain:
        drain_id = drain.id
        replace_disk(process, disk_state, snapshot)
    return drain_id


@pytest.mark.parametrize("disk_state", DISK_STATES)
@pytest.mark.parametrize("server", ["db-0", "db-1"], ids=["source", "target"])
@pytest.mark.parametrize("role", ["primary", "standby"])
def test_member_catches_up(create_cluster, role, server, disk_state):
    cluster, tenants = create_loaded_cluster(create_cluster, "sqlite", replica_count=3)
    primary = cluster.get_primary(server)
    standby = next(member for member in cluster.get_processes(server=server) if member != primary)
    member = primary if role == "primary" else standby
    with cluster.check_traffic(tenants):
        drain_id = replace_disk_during_drain(cluster, member, disk_state, tenants)
        cluster.assert_operation_reaches(drain_id, "succeeded")
        cluster.wait_until_in_sync()
    cluster.assert_converged()


@pytest.mark.parametrize("disk_state", DISK_STATES)
def test_etcd_member_catches_up(create_cluster, disk_state):
    cluster, tenants = create_loaded_cluster(create_cluster, "etcd", replica_count=1)
    member = cluster.get_processes("catalog")[0]
    with cluster.check_traffic(tenants):
        drain_id = replace_disk_during_drain(cluster, member, disk_state, tenants)
        cluster.assert_operation_reaches(drain_id, "succeeded")
        cluster.start()
    cluster.assert_converged()


@pytest.mark.parametrize("disk_state", DISK_STATES)
def test_sqlite_catalog_is_rebuilt_from_the_servers(create_cluster, disk_state):
    cluster, tenants = create_loaded_cluster(create_cluster, "sqlite", replica_count=1)
    (catalog,) = cluster.get_processes("catalog")
    admin = cluster.create_admin_client()

    def is_waiting_for_operator():
        region = admin.send_request("GET", "/v1/region")
        return region["moves_paused_reason"] and not region["recovery_reason"]

    with cluster.check_traffic(tenants):
        replace_disk_during_drain(cluster, catalog, disk_state, tenants)
        wait_until(is_waiting_for_operator, "recovery has finished and paused the moves")
        admin.send_request("PATCH", "/v1/region", {"moves_paused": False})
        cluster.run_json("drain", "db-0")
    assert cluster.count_tenants_by_server() == {"db-1": len(tenants)}
    cluster.assert_converged()


@pytest.mark.parametrize("disk_state", DISK_STATES)
def test_catalog_denies_no_tenant_before_the_servers_confirm_it(create_cluster, disk_state):
    cluster = create_cluster(2)
    (catalog,) = cluster.get_processes("catalog")
    snapshot = catalog.snapshot_disk()
    (tenant,) = cluster.create_tenants("db-0")
    with cluster.get_primary("db-0").keep_paused():
        replace_disk(catalog, disk_state, snapshot)
        for process in cluster.get_processes("orchestrator", "app_server"):
            process.restart()
        cluster.get_servers()  # Waits for the control plane.
        response = wait_for_response(lambda: cluster.get_data_api().get_row(tenant, "seed-0", "0"))
        assert response.status == 503, response.body
    cluster.start()
    cluster.assert_seeded_rows([tenant])


@pytest.mark.parametrize("disk_state", DISK_STATES)
def test_server_without_standbys_is_quarantined(create_cluster, disk_state):
    cluster, tenants = create_loaded_cluster(create_cluster, "sqlite", replica_count=1)
    cluster.run_json("server", "set", "db-0", "--max-outbound-moves", 1)
    replace_disk_during_drain(cluster, cluster.get_primary("db-0"), disk_state, tenants)
    wait_until(lambda: cluster.get_servers()["db-0"]["state"] == "quarantined", "quarantine")
    assert disk_state in cluster.get_servers()["db-0"]["state_reason"]
    assert cluster.get_data_api().get_row(tenants[1], "seed-0", "0").status == 503
    cluster.assert_seeded_rows(tenants[:1])


def test_drain_finishes_through_a_rolling_restart_of_every_process(create_cluster):
    cluster, tenants = create_loaded_cluster(create_cluster, "etcd", replica_count=3)
    processes = cluster.get_processes()
    tenants += cluster.create_tenants("db-0", len(processes), BULK_FILE_COUNT)
    cluster.run_json("server", "set", "db-0", "--max-outbound-moves", 1)
    admin = cluster.create_admin_client()
    admin.send_request("PATCH", "/v1/servers/db-1", {"max_tenants": 0})
    with cluster.check_traffic(tenants, request_timeout_seconds=1) as recording:
        drain_id = cluster.start_operation("drain", "db-0")
        for index, process in enumerate(processes):
            # Admits one more move for each restart, so that the drain spans all of them.
            admin.send_request("PATCH", "/v1/servers/db-1", {"max_tenants": index + 1})
            process.kill(signal.SIGTERM)
            cluster.start()
            cluster.wait_until_in_sync()
        admin.send_request("PATCH", "/v1/servers/db-1", {"max_tenants": len(tenants)})
        cluster.assert_operation_reaches(drain_id, "succeeded")
    print(recording.report.format_summary())
    cluster.assert_converged()
