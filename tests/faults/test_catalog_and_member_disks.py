"""The catalog and a member lose their disks while the only copy of the last writes is paused."""

import time

import pytest

from tenantshift.verification.polling import wait_until

# Several election timeouts, so that the two members without the last writes try to lead.
ELECTION_SECONDS = 5


def parametrize_extended(name, default_value, extended_value):
    extended = pytest.param(extended_value, marks=pytest.mark.extended)
    return pytest.mark.parametrize(
        name, [default_value, extended], ids=lambda value: f"{name}={value}"
    )


def replace_disks(processes, disk_state, snapshots):
    for process in processes:
        process.wipe_disk()
    for process in processes:
        if disk_state == "old":
            process.restore_disk(snapshots[process])
        process.start()


@pytest.mark.parametrize("first_loss", ["member", "catalog"])
@parametrize_extended("member_disk", "empty", "old")
@parametrize_extended("catalog_disk", "old", "empty")
@parametrize_extended("paused_role", "primary", "standby")
@parametrize_extended("catalog", "sqlite", "etcd")
def test_deposed_primary_does_not_lead_without_the_last_writes(
    create_cluster, first_loss, member_disk, catalog_disk, paused_role, catalog
):
    cluster = create_cluster(1, catalog=catalog, server_defaults={"replica_count": 3})
    tenants = cluster.create_tenants("db-0", count=2)
    catalog_processes = cluster.get_processes("catalog")
    members = cluster.get_processes(server="db-0")
    # After a restart of the region, a member may be promoted from outside `in_sync`.
    cluster.stop()
    snapshots = {process: process.snapshot_disk() for process in members + catalog_processes}
    cluster.start()
    cluster.wait_until_in_sync()
    with cluster.check_traffic(tenants, probed_tenants=tenants[:1]):
        deposed = cluster.get_primary("db-0")
        with deposed.keep_paused():
            wait_until(
                lambda: deposed.name not in cluster.get_servers()["db-0"]["in_sync"],
                f"{deposed} has left in_sync",
            )
            cluster.wait_for_write(tenants[0], "db-0")
            primary = cluster.get_primary("db-0")
            (standby,) = set(members) - {deposed, primary}
            paused, damaged = (primary, standby) if paused_role == "primary" else (standby, primary)
            damaged.kill()
            paused.pause()
        losses = [([damaged], member_disk), (catalog_processes, catalog_disk)]
        for processes, disk_state in losses if first_loss == "member" else reversed(losses):
            replace_disks(processes, disk_state, snapshots)
            time.sleep(ELECTION_SECONDS)
        assert cluster.get_data_api().get_row(tenants[0], "load-0", "marker").status == 503
        paused.resume()
        cluster.wait_until_in_sync()
    assert cluster.get_data_api().get_row(tenants[0], "load-0", "marker").status == 200
    cluster.assert_converged()
