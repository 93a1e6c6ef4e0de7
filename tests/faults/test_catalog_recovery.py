"""Catalog recovery, backups and lost servers, with real processes and the real commands."""

import pytest

from tenantshift.verification.polling import wait_until

ROW = ("table", "key")


def get_routes(cluster):
    return {name: (view["server"], view["epoch"]) for name, view in cluster.get_tenants().items()}


def wait_for_recovery(cluster):
    def is_recovered():
        region = cluster.create_admin_client().send_request("GET", "/v1/region")
        return region["moves_paused_reason"] and not region["recovery_reason"]

    wait_until(is_recovered, "the catalog was rebuilt")
    cluster.run_json("region", "resume")


@pytest.mark.parametrize(("catalog", "replica_count"), [("sqlite", 3), ("etcd", 1)])
def test_fleet_starts_with_an_empty_catalog_and_takes_a_backup(
    create_cluster, catalog, replica_count
):
    cluster = create_cluster(3, catalog=catalog, server_defaults={"replica_count": replica_count})
    moved, pinned = cluster.create_tenants("db-0", count=2)
    cluster.run_json("tenant", "pin", pinned)
    cluster.run_json("cordon", "db-2")
    backup_path = cluster.directory / "catalog.jsonl"
    assert cluster.run_json("catalog", "backup", backup_path)["tenant_count"] == 2
    cluster.run_json("move", moved, "--to", "db-1")
    assert cluster.get_data_api().put_row(moved, *ROW, b"after the backup").status == 204
    expected_routes = get_routes(cluster)

    cluster.stop()
    for process in cluster.get_processes("catalog"):
        process.wipe_disk()
    cluster.start()
    cluster.run_json("catalog", "restore", backup_path)
    wait_for_recovery(cluster)

    assert get_routes(cluster) == expected_routes
    assert cluster.get_data_api().get_row(moved, *ROW).body == b"after the backup"
    assert cluster.get_servers()["db-2"]["state"] == "cordoned"
    assert cluster.get_tenants()[pinned]["pinned"]
    cluster.run_json("move", moved, "--to", "db-0")
    assert get_routes(cluster)[moved] == ("db-0", 3)
    cluster.assert_converged()


def test_catalog_from_before_a_rebuild_erases_nothing(create_cluster):
    cluster = create_cluster(3)
    tenants = cluster.create_tenants("db-0", count=9, file_count=50)
    (catalog,) = cluster.get_processes("catalog")
    with cluster.check_traffic(tenants):
        with cluster.pause_operation_at(
            "server.after_conversion_started", "rebuild", "db-0"
        ) as rebuild:
            snapshot = catalog.snapshot_disk()
        rebuild.assert_ends_in("succeeded")
        assert cluster.count_tenants_by_server()["db-0"] > 0
        catalog.restore_disk(snapshot)
        catalog.start()
        wait_for_recovery(cluster)
        rebuild.assert_ends_in("succeeded")
    cluster.assert_converged()


def test_damaged_backup_is_refused_before_anything_changes(create_cluster):
    cluster = create_cluster(1)
    cluster.run_json("cordon", "db-0")
    path = cluster.directory / "catalog.jsonl"
    cluster.run_json("catalog", "backup", path)
    cluster.run_json("uncordon", "db-0")
    header, page, trailer = path.read_bytes().splitlines(keepends=True)
    for contents in (b"", header + page, header + page + b"\xff{\n" + trailer, page + trailer):
        path.write_bytes(contents)
        result = cluster.run_command("catalog", "restore", path)
        assert result.returncode == 2
        assert str(path) in result.stderr
    assert cluster.get_servers()["db-0"]["state"] == "active"


@pytest.mark.parametrize(
    ("failpoint", "lost", "survivor"),
    [
        ("server.before_handoff_committed", "db-0", "db-1"),
        ("server.before_import_activated", "db-1", "db-0"),
    ],
)
def test_moving_tenant_outlives_a_lost_server(create_cluster, failpoint, lost, survivor):
    cluster = create_cluster(2)
    (moving,) = cluster.create_tenants("db-0")
    (stationary,) = cluster.create_tenants(lost)
    data_api = cluster.get_data_api()
    assert data_api.put_row(moving, *ROW, b"value").status == 204
    armed = cluster.arm_failpoint(failpoint)
    cluster.start_operation("move", moving, "--to", "db-1")
    armed.wait_until_hit()

    assert cluster.run_command("server", "declare-lost", lost).returncode == 2
    assert cluster.run_command("server", "declare-lost", survivor, "--yes").returncode == 1
    result = cluster.run_json("server", "declare-lost", lost, "--yes")

    assert (result["lost_tenants"], result["surviving_tenants"]) == ([stationary], [moving])
    cluster.get_primary(survivor).restart()
    cluster.wait_for_write(moving, survivor)
    assert data_api.get_row(moving, *ROW).body == b"value"
    assert data_api.get_row(stationary, *ROW).status == 404
    cluster.run_json("server", "add", lost)
    cluster.assert_seeded_rows([moving])
    cluster.run_json("move", moving, "--to", lost)
    cluster.assert_converged()
