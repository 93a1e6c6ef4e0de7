"""A crashed primary supplies its valid WAL, whether the rest is torn or damaged."""

import os
import shutil

import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.discarded_data import read_discarded_wal
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_instance,
    fetch_value,
    is_primary_instance,
    promote_standby,
)
from tests.postgres.support.patroni import expire_leader_lock
from tests.postgres.support.replicated_server import (
    assert_instances_have_rows,
    crash_instances,
    crash_with_unsent_wal,
    create_server,
    create_tenant,
    detach_standby,
    disconnect_standbys,
    get_instances,
    insert_row,
    watch_log,
)

SECTOR_BYTES = 512
MARKER = "<torn>"
QUORUM_QUERY = "SELECT count(*) FROM pg_stat_replication WHERE sync_state IN ('quorum', 'sync')"


def crash_during_wal_write(cluster, primary):
    """One sector of an unacknowledged record is missing, and the later pages are written."""
    with connect_to_instance(cluster, primary) as connection:
        disconnect_standbys(primary, connection)
        connection.execute("SELECT pg_switch_wal()")  # The standbys then lack a whole segment.
        connection.execute(f"SELECT pg_logical_emit_message(true, '', repeat('{MARKER}', 4000))")
    crash_instances(primary)
    for path in DataFiles(primary.data_directory).list_wal_segments():
        if (offset := path.read_bytes().find(MARKER.encode() * 200)) >= 0:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(SECTOR_BYTES), offset + -offset % SECTOR_BYTES)
            return
    raise AssertionError(f"{MARKER=} is not in the WAL of {primary}")


@pytest.mark.parametrize("disk_state", ["old", "empty"])
def test_primary_with_a_torn_write_supplies_the_commit_that_a_bad_disk_lost(
    create_cluster, disk_state
):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    primary, synchronous, lagging = get_instances(cluster)
    snapshot = synchronous.snapshot_disk()
    crash_instances(lagging)
    insert_row(cluster, tenant)
    crash_instances(synchronous)
    crash_during_wal_write(cluster, primary)
    expire_leader_lock(cluster, primary)
    if disk_state == "old":
        synchronous.restore_disk(snapshot)
    else:
        synchronous.wipe_disk()

    for instance in (primary, synchronous, lagging):
        instance.start()

    assert_instances_have_rows(cluster, tenant, 1)
    assert not is_primary_instance(cluster, primary), "its pages may be ahead of its WAL"


def test_primary_with_a_torn_write_rejoins_while_the_other_standby_is_absent(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    primary, candidate, absent = get_instances(cluster)
    crash_instances(absent)
    insert_row(cluster, tenant)
    crash_instances(candidate)
    crash_during_wal_write(cluster, primary)
    expire_leader_lock(cluster, primary)
    read_candidate_log, read_primary_log = watch_log(candidate), watch_log(primary)
    candidate.start()
    wait_until(lambda: "force-promotion" in read_candidate_log(), "the log names the override")
    primary.start()
    wait_until(lambda: "data_is_unchecked" in read_primary_log(), f"{primary} has read its WAL")

    (candidate.data_directory / "force-promotion").touch()

    wait_until(lambda: is_primary_instance(cluster, candidate), f"{candidate} is promoted")
    with connect_to_instance(cluster, candidate) as connection:
        wait_until(
            lambda: fetch_value(connection, QUORUM_QUERY), f"{primary} is a synchronous standby"
        )
    insert_row(cluster, tenant)
    assert_instances_have_rows(cluster, tenant, 2)


def test_commits_resume_if_the_other_standby_dies_before_it_follows(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    primary, candidate, lagging = get_instances(cluster)
    detach_standby(cluster, lagging)
    insert_row(cluster, tenant)
    crash_with_unsent_wal(cluster, primary)
    assert promote_standby(cluster, primary) == candidate
    read_log = watch_log(primary)
    primary.start()
    wait_until(lambda: "waits_for_a_follower" in read_log(), f"{primary} needs a rewind")

    crash_instances(lagging)

    with connect_to_instance(cluster, candidate) as connection:
        wait_until(lambda: fetch_value(connection, QUORUM_QUERY), "a synchronous standby")
    assert_instances_have_rows(cluster, tenant, 1)
    wait_until(
        lambda: not DataFiles(primary.data_directory).previous_pgdata.exists(), "the erasure"
    )


def reject_replication(cluster, primary):
    """Makes each clone of `primary` fail, until its supervisor restarts."""
    rules = primary.data_directory / "pg_hba.conf"
    rules.write_text("host replication all all reject\n" + rules.read_text())
    with connect_to_instance(cluster, primary) as connection:
        connection.execute("SELECT pg_reload_conf()")


@pytest.mark.parametrize("is_forced", [False, pytest.param(True, marks=pytest.mark.extended)])
def test_clone_without_a_follower_keeps_the_second_copy_of_a_commit(create_cluster, is_forced):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    primary, candidate, lagging = get_instances(cluster)
    detach_standby(cluster, lagging)
    insert_row(cluster, tenant)
    crash_during_wal_write(cluster, primary)
    if is_forced:
        crash_instances(candidate, lagging)
        expire_leader_lock(cluster, primary)
        force_promotion(cluster, candidate)
    else:
        assert promote_standby(cluster, primary) == candidate
        crash_instances(lagging)
    read_log = watch_log(primary)
    primary.start()
    wait_until(lambda: "waits_for_a_follower" in read_log(), f"{primary} needs a rewind")
    reject_replication(cluster, candidate)
    wait_until(lambda: "pg_basebackup" in read_log(), f"{primary} tries to clone")
    assert "no other standby has followed" in cluster.run_command("status", "--json").stdout

    candidate.wipe_disk()

    expire_leader_lock(cluster, candidate)
    candidate.start()
    lagging.start()
    assert_instances_have_rows(cluster, tenant, 1)


def test_server_of_two_keeps_the_second_copy_until_it_is_replaced(create_cluster):
    cluster = create_server(create_cluster, 2)
    tenant = create_tenant(cluster)
    primary, standby = get_instances(cluster)
    insert_row(cluster, tenant)
    crash_with_unsent_wal(cluster, primary)
    promote_standby(cluster, primary)
    reject_replication(cluster, standby)
    read_log = watch_log(primary)
    primary.start()
    wait_until(lambda: "pg_basebackup" in read_log(), f"{primary} tries to clone")
    assert "a rewind would overwrite" in read_log()

    standby.wipe_disk()

    expire_leader_lock(cluster, standby)
    standby.start()
    assert_instances_have_rows(cluster, tenant, 1)


def force_promotion(cluster, instance):
    read_log = watch_log(instance)
    instance.start()
    wait_until(lambda: "force-promotion" in read_log(), "the log names the override")
    (instance.data_directory / "force-promotion").touch()
    wait_until(lambda: is_primary_instance(cluster, instance), f"{instance} is promoted")


def test_data_with_commits_that_a_forced_promotion_discarded_is_kept(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    primary, synchronous, lagging = get_instances(cluster)
    crash_instances(lagging)
    insert_row(cluster, tenant, "<discarded>")
    crash_instances(primary, synchronous)
    expire_leader_lock(cluster, primary)
    force_promotion(cluster, lagging)

    cluster.start()

    assert_instances_have_rows(cluster, tenant, 0)
    problems = cluster.run_command("status", "--json").stdout
    for instance in (primary, synchronous):
        (directory,) = instance.data_directory.glob("discarded-*")
        assert read_discarded_wal(directory).commit_count >= 1
        assert any(b"<discarded>" in path.read_bytes() for path in directory.glob("pg_wal/0*"))
        assert str(directory) in problems
        shutil.rmtree(directory)
    assert "discarded" not in cluster.run_command("status", "--json").stdout
