"""Every instance of a server under Patroni returns with an old disk."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.recovery.test_old_disks import (
    insert_note,
    list_notes,
    wait_for_problems,
)
from tests.postgres.support.connections import (
    list_instances,
    wait_for_standbys,
)
from tests.postgres.support.replicated_server import create_server


def snapshot_instances(cluster):
    wait_for_standbys(cluster, "db-0")
    cluster.run_json("down", "db-0")
    return [instance.snapshot_disk() for instance in list_instances(cluster, "db-0")]


def restore_instances(cluster, snapshots):
    cluster.run_json("down", "db-0")
    for instance, snapshot in zip(list_instances(cluster, "db-0"), snapshots, strict=True):
        instance.restore_disk(snapshot)
    for process in cluster.get_processes(server="db-0"):
        process.start()


def is_route_reported(cluster):
    status = cluster.run_command("status").stdout
    return "no route to the current primary" in status and "cannot confirm" not in status


@pytest.mark.parametrize("is_accepted", [True, False], ids=["accepted", "latest_disks"])
def test_old_disks_of_all_instances_are_quarantined(create_cluster, is_accepted):
    cluster = create_server(create_cluster)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    insert_note(cluster, tenant, "before")
    old_snapshots = [path.rename(f"{path}-old") for path in snapshot_instances(cluster)]
    cluster.start()
    (arrived,) = cluster.create_tenants("db-0", file_count=0)
    insert_note(cluster, arrived, "after")
    insert_note(cluster, tenant, "after")
    latest_snapshots = None if is_accepted else snapshot_instances(cluster)

    restore_instances(cluster, old_snapshots)

    wait_until(lambda: cluster.get_servers()["db-0"]["state"] == "quarantined", "quarantine", 120)
    if is_accepted:
        cluster.run_json("server", "accept-rollback", "db-0", "--yes")
        wait_for_problems(cluster, ("missing_copy", arrived))
        assert list_notes(cluster, tenant) == ["before"]
        wait_until(lambda: is_route_reported(cluster), "status reports the missing copy's route")
    else:
        restore_instances(cluster, latest_snapshots)
        cluster.start()
        assert list_notes(cluster, tenant) == ["after", "before"]
