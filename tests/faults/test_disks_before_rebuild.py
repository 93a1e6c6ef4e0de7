"""A stand-in member returns with a disk from before its server's rebuild."""

import signal
import tarfile

import pytest

from tenantshift.verification.polling import wait_until


def list_copies(member):
    return sorted(path.name for path in (member.data_directory / "tenants").iterdir())


def list_archived_copies(member):
    names = []
    for path in member.data_directory.glob("set-aside-*.tar"):
        with tarfile.open(path) as archive:
            names += [entry.name.removeprefix("tenants/") for entry in archive if entry.isdir()]
    return names


def create_server_with_snapshots(create_cluster, replica_count):
    """Returns the cluster, the tenant of db-0, and each of its members with a snapshot."""
    defaults = {"replica_count": replica_count}
    cluster = create_cluster(2, app_server_count=0, server_defaults=defaults)
    (tenant,) = cluster.create_tenants("db-0")
    cluster.wait_until_in_sync()
    members = cluster.get_processes(server="db-0")
    return cluster, tenant, {member: member.snapshot_disk() for member in members}


def restore_members(cluster, snapshots):
    """Returns once each member has set its snapshot aside, and `status` says so."""
    for member, snapshot in snapshots.items():
        member.restore_disk(snapshot)
    for member in snapshots:
        member.start()
    wait_until(
        lambda: cluster.run_command("status").stdout.count("has set aside") >= len(snapshots),
        "the members have checked their directories",
    )


def test_lost_incarnation_is_not_erased_after_a_later_rebuild(create_cluster):
    cluster, tenant, snapshots = create_server_with_snapshots(create_cluster, 1)
    (member,) = snapshots
    member.kill(signal.SIGTERM)
    member.wipe_disk()
    wait_until(
        lambda: cluster.run_command("server", "declare-lost", "db-0", "--yes").returncode == 0,
        "db-0 is lost",
    )
    cluster.start()
    cluster.run_json("rebuild", "db-0", "--yes")

    restore_members(cluster, snapshots)

    assert list_archived_copies(member) == [f"{tenant}.1"]


@pytest.mark.parametrize("replica_count", [1, 3])
def test_restored_backup_of_every_member_is_kept(create_cluster, replica_count):
    cluster, tenant, snapshots = create_server_with_snapshots(create_cluster, replica_count)
    cluster.run_json("rebuild", "db-0", "--yes")
    cluster.run_json("move", tenant, "--to=db-0")

    restore_members(cluster, snapshots)

    assert list(map(list_archived_copies, snapshots)) == [[f"{tenant}.1"]] * replica_count


@pytest.mark.parametrize("replica_count", [2, 3])
def test_primary_with_such_a_disk_catches_up(create_cluster, replica_count):
    cluster, tenant, snapshots = create_server_with_snapshots(create_cluster, replica_count)
    cluster.run_json("rebuild", "db-0", "--yes")
    cluster.run_json("move", tenant, "--to=db-0")
    cluster.wait_until_in_sync()
    name = cluster.get_primary("db-0").name
    (member,) = [member for member in snapshots if member.name == name]
    expected = list_copies(member)

    member.restore_disk(snapshots[member])
    member.start()

    wait_until(lambda: list_copies(member) == expected, f"{name} has caught up")
    cluster.wait_until_in_sync()
