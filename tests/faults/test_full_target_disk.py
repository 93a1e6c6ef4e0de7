"""A target's disk is too small for a drain. These tests mount a tmpfs, which needs root."""

from tenantshift.verification.polling import wait_until
from tests.support.cluster import BULK_FILE_COUNT, COPY_FAILPOINT
from tests.support.mounts import limit_free_space, mount_data_directory


def test_drain_passes_over_a_full_disk_whose_tenants_keep_writing(create_cluster):
    cluster = create_cluster(3, start=False)
    with mount_data_directory(cluster, "db-1-0") as disk, cluster:
        limit_free_space(disk, 8 << 20)
        (resident,) = cluster.create_tenants("db-1")
        tenants = cluster.create_tenants("db-0", count=100, file_count=20, size_bytes=500_000)

        cluster.run_json("drain", "db-0", "--timeout=270")

        assert (
            cluster.get_data_api().put_row(resident, "notes", "key", b"x" * 500_000).status == 204
        )
        cluster.assert_seeded_rows(tenants)
        limit_free_space(disk, 1 << 20)
        (problem,) = wait_until(lambda: cluster.run_json("status")["problems"], "status reports it")
        assert "the disk of db-1-0" in problem
        assert "Next: add disk space" in problem


def test_running_import_rolls_back_when_its_disk_fills(create_cluster):
    cluster = create_cluster(2, start=False, app_server_count=0)
    with mount_data_directory(cluster, "db-1-0") as disk, cluster:
        (tenant,) = cluster.create_tenants("db-0", file_count=BULK_FILE_COUNT)
        with cluster.pause_operation_at(COPY_FAILPOINT, "move", tenant, "--to=db-1") as operation:
            limit_free_space(disk, 1 << 20)
            wait_until(lambda: cluster.list_moves()[0]["error"], "the move is being aborted")
        operation.assert_ends_in("failed")
        (move,) = cluster.list_moves()
        assert move["failure_cause"] == "target"
        assert "disk is full" in move["error"]
        cluster.assert_converged()
