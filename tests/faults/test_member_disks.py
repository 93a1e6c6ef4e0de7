"""The disks of a running stand-in server's members fill up or are emptied."""

import contextlib
import shutil

import pytest

from tenantshift.verification.polling import wait_until
from tests.support.mounts import limit_free_space, mount_data_directory

THREE_MEMBERS = {"replica_count": 3}


def test_primary_that_cannot_flush_is_replaced(create_cluster):
    """core-2: checkpoints still succeed, as they do for a long time while rows are small."""
    cluster = create_cluster(1, start=False, server_defaults=THREE_MEMBERS)
    with cluster:
        (tenant,) = cluster.create_tenants("db-0")
        cluster.wait_until_in_sync()
        primary, api = cluster.get_primary("db-0"), cluster.get_data_api()
        (primary.data_directory / f"tenants/{tenant}.1/MANIFEST.next").mkdir()

        def has_left():
            api.put_row(tenant, "notes", "key", bytes(1 << 20))
            return primary.name not in cluster.get_servers()["db-0"]["in_sync"]

        wait_until(has_left, "the primary has left in_sync")
        cluster.wait_for_write(tenant, "db-0")


def test_reads_and_a_drain_continue_when_both_standbys_are_full(create_cluster):
    """core-8."""
    servers = [{"name": "db-0", **THREE_MEMBERS}, {"name": "db-1"}]
    cluster = create_cluster(start=False, servers=servers)
    with contextlib.ExitStack() as stack:
        disks = {
            name: stack.enter_context(mount_data_directory(cluster, name))
            for name in ("db-0-0", "db-0-1", "db-0-2")
        }
        stack.enter_context(cluster)
        (tenant,) = cluster.create_tenants("db-0")
        cluster.wait_until_in_sync()
        del disks[cluster.get_primary("db-0").name]
        for disk in disks.values():
            limit_free_space(disk, 1 << 20)
        api, keys = cluster.get_data_api(), (f"key-{index}" for index in range(10_000))
        wait_until(
            lambda: api.put_row(tenant, "notes", next(keys), bytes(500_000)).status == 503,
            "writes are refused",
        )
        wait_until(lambda: api.get_row(tenant, "notes", "key-0").status == 200, "reads succeed")
        cluster.run_json("drain", "db-0", "--timeout=180")
        cluster.assert_seeded_rows([tenant])


def test_failing_flush_is_a_problem(create_cluster):
    """verify-7."""
    cluster = create_cluster(1)
    (tenant,) = cluster.create_tenants("db-0")
    (cluster.get_process("db-0-0").data_directory / f"tenants/{tenant}.1/MANIFEST.next").mkdir()
    for _ in range(20):
        cluster.get_data_api().put_row(tenant, "notes", "key", bytes(1 << 20))
    wait_until(
        lambda: "cannot flush" in str(cluster.run_json("status")["problems"]), "status names it"
    )


@pytest.mark.parametrize("pattern", ["*", "tenants"])
def test_primary_whose_directory_is_emptied_is_replaced_and_rejoins(create_cluster, pattern):
    """core-10 and verify-4."""
    cluster = create_cluster(1, server_defaults=THREE_MEMBERS)
    (tenant,) = cluster.create_tenants("db-0")
    cluster.wait_until_in_sync()
    primary = cluster.get_primary("db-0")
    with primary.keep_paused():
        for path in primary.data_directory.glob(pattern):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    manifest = primary.data_directory / f"tenants/{tenant}.1/MANIFEST"
    wait_until(manifest.exists, "the member has its files again")
    cluster.wait_until_in_sync()
    assert (primary.data_directory / "wal").exists()
    cluster.assert_seeded_rows([tenant])
