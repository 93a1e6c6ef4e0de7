"""When an instance under Patroni is cloned, and when its clone counts."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tenantshift.postgres.instance.replica import STALL_TIMEOUT_SECONDS
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_instance,
    connect_to_server,
    fetch_value,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.patroni import (
    expire_leader_lock,
    find_child,
    find_patroni,
    retain_leader_lock,
)
from tests.postgres.support.replicated_server import (
    COUNT_QUERY,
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

WRITE_SEGMENT = "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_server(create_shared_cluster)


@pytest.fixture
def tenant(cluster):
    return create_tenant(cluster)


def assert_standby_has_row(cluster, standby, tenant):
    """Writes nothing to `note`, because a full-page image would repair its page."""
    cluster.start()
    wait_for_standbys(cluster, "db-0")
    with connect_to_instance(cluster, standby, tenant) as connection:
        assert fetch_value(connection, COUNT_QUERY) == 1


def test_clone_that_precedes_its_slot_can_stream(create_cluster):
    """The leader's Patroni is too late to create the slot, and the clone is slow to start."""
    cluster = create_server(
        create_cluster, wal_keep_size="16MB", max_wal_size="32MB", min_wal_size="32MB"
    )
    primary, standby, _ = get_instances(cluster)
    read_log, patroni = watch_log(standby), find_patroni(primary)
    with connect_to_server(cluster, "db-0") as connection:
        standby.wipe_disk()
        patroni.suspend()
        retain_leader_lock(cluster, primary)
        query = "SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots"
        wait_until(lambda: fetch_value(connection, f"{query} WHERE NOT active"), "it is dropped")
        standby.start()
        control_file = standby.data_directory / "pgdata/global/pg_control"
        wait_until(control_file.exists, "the clone is copied")
        wait_until(lambda: "replica has been created" in read_log(), "the clone is complete")
        with standby.keep_paused():
            for _ in range(4):
                connection.execute("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
                connection.execute("CHECKPOINT")
        patroni.resume()

    wait_for_standbys(cluster, "db-0")
    assert "instance_needs_clone" not in read_log()


def find_wal_streamer(standby):
    with contextlib.suppress(psutil.NoSuchProcess):
        backup = find_child(standby, "--checkpoint=fast")
        for process in backup.children(recursive=True) if backup else []:
            if process.name() == process.parent().name() == "pg_basebackup":
                return process
    return None


def start_paused_clone(cluster, standby):
    """Returns False if the clone was too quick to pause.

    pg_basebackup syncs the files only after its WAL streamer has exited.
    """
    standby.wipe_disk()
    read_log = watch_log(standby)
    standby.start()

    def has_clone_stopped():
        with contextlib.suppress(psutil.NoSuchProcess):
            if streamer := find_wal_streamer(standby):
                streamer.suspend()
                return streamer.status() == psutil.STATUS_STOPPED
        return False

    wait_until(lambda: has_clone_stopped() or "replica has been created" in read_log(), "it clones")
    if "replica has been created" not in read_log():
        return True
    wait_for_standbys(cluster, "db-0")
    return False


def test_clone_that_was_not_synced_is_discarded(cluster, tenant):
    insert_row(cluster, tenant)
    _, standby, _ = get_instances(cluster)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute("VACUUM FREEZE note")
        path = fetch_value(connection, "SELECT pg_relation_filepath('note')")
    wait_until(lambda: start_paused_clone(cluster, standby), "a clone is paused")
    control_file = standby.data_directory / "pgdata/global/pg_control"
    wait_until(lambda: control_file.exists() and control_file.stat().st_size, "it is copied")
    crash_instances(standby)
    os.truncate(standby.data_directory / "pgdata" / path, 0)  # as after a power loss

    assert_standby_has_row(cluster, standby, tenant)


def test_standby_that_is_slow_to_reconnect_is_not_erased(cluster, tenant):
    _, standby, _ = get_instances(cluster)
    read_log = watch_log(standby)
    query = "SELECT pg_terminate_backend(pid) FROM pg_stat_replication WHERE application_name = %s"
    with connect_to_server(cluster, "db-0") as source, connect_to_instance(cluster, standby) as own:
        own.execute("ALTER SYSTEM SET wal_retrieve_retry_interval = '1h'")
        own.execute("SELECT pg_reload_conf()")
        for _ in range(int(STALL_TIMEOUT_SECONDS) + 6):
            source.execute(query, [standby.name])
            time.sleep(1)
        assert "instance_needs_clone" not in read_log()
        own.execute("ALTER SYSTEM RESET wal_retrieve_retry_interval")
        own.execute("SELECT pg_reload_conf()")
    assert_instances_have_rows(cluster, tenant, 0)


@pytest.mark.parametrize("offset", [0, 24], ids=["system_identifier", "timestamp"])
def test_standby_with_a_damaged_control_file_is_cloned(cluster, tenant, offset):
    _, standby, _ = get_instances(cluster)
    standby.kill()
    path = standby.data_directory / "pgdata/global/pg_control"
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    path.write_bytes(contents)

    assert_instances_have_rows(cluster, tenant, 0)


def test_standby_whose_every_start_fails_is_cloned(cluster, tenant):
    _, standby, _ = get_instances(cluster)
    standby.kill()
    (standby.data_directory / "pgdata/pg_logical/replorigin_checkpoint").write_text("damaged" * 9)

    assert_instances_have_rows(cluster, tenant, 0)


def test_supervisor_that_is_killed_during_an_erasure_starts_again(cluster, tenant):
    """The many files make the deletion outlast the kill."""
    _, standby, _ = get_instances(cluster)
    standby.kill()
    pgdata = standby.data_directory / "pgdata"
    for name in ("base/1", "pg_xact", "pg_logical"):  # Some are deleted after `global`.
        for index in range(20_000):
            os.link(pgdata / "PG_VERSION", pgdata / name / f"filler-{index}")
    (standby.data_directory / "incomplete-copy").touch()
    with (pgdata / "PG_VERSION").open() as file:
        standby.start()
        wait_until(lambda: os.fstat(file.fileno()).st_nlink <= 60_000, "the deletion has begun")
    crash_instances(standby)
    assert not list(pgdata.glob("**/filler-*"))

    assert_instances_have_rows(cluster, tenant, 0)
    wait_until(lambda: not list(standby.data_directory.glob("erased-*")), "the old files are gone")


def test_old_primary_whose_pages_are_ahead_of_its_damaged_wal_is_cloned(create_cluster):
    cluster = create_server(create_cluster, shared_buffers="2MB")
    tenant = create_tenant(cluster)
    primary, *_ = get_instances(cluster)
    insert_row(cluster, tenant)
    with connect_to_instance(cluster, primary, tenant) as connection:
        connection.execute("VACUUM FREEZE note")
        connection.execute("CHECKPOINT")
        query = "SELECT * FROM pg_walfile_name_offset(pg_logical_emit_message(true, '', ''))"
        segment_name, offset = connection.execute(query).fetchone()
        wait_for_standbys(cluster, "db-0")
        disconnect_standbys(primary, connection)
        # The insertion evicts the page of `note`.
        connection.execute(
            "DELETE FROM note; CREATE TABLE filler (body text); "
            "INSERT INTO filler SELECT repeat('x', 1900) FROM generate_series(1, 9000)"
        )
    crash_instances(primary)
    with (primary.data_directory / "pgdata/pg_wal" / segment_name).open("r+b") as file:
        os.pwrite(file.fileno(), bytes(min(256 << 10, (16 << 20) - offset)), offset)
    promote_standby(cluster, primary)

    assert_standby_has_row(cluster, primary, tenant)


def test_rewind_waits_until_a_lost_disk_would_lose_no_commit(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    first, second, lagging = get_instances(cluster)
    detach_standby(cluster, lagging)
    insert_row(cluster, tenant)
    crash_with_unsent_wal(cluster, first)
    assert promote_standby(cluster, first) == second
    read_log = watch_log(first)
    first.start()
    wait_until(lambda: re.search("waits_for_a_follower|servers diverged", read_log()), "a rewind")
    assert "servers diverged" not in read_log()

    second.wipe_disk()
    find_patroni(lagging).resume()
    expire_leader_lock(cluster, second)
    second.start()

    assert_instances_have_rows(cluster, tenant, 1)


def test_primary_restarts_while_both_standbys_are_cloned(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    insert_row(cluster, tenant)
    primary, *standbys = get_instances(cluster)
    with connect_to_instance(cluster, primary) as connection:
        disconnect_standbys(primary, connection)
    for standby in standbys:
        standby.wipe_disk()
        read_log = watch_log(standby)
        standby.start()
        wait_until(lambda read=read_log: "pg_basebackup" in read(), f"{standby} tries to clone")

    crash_instances(primary)
    primary.start()

    assert_instances_have_rows(cluster, tenant, 1)


def run_checkpoint_across_segments(cluster, primary, connection):
    """Returns whether the checkpoint's record is in a later segment than its redo position."""
    connection.execute("INSERT INTO filler SELECT generate_series(1, 200000)")
    with connect_to_instance(cluster, primary) as other, ThreadPoolExecutor(1) as executor:
        checkpoint = executor.submit(other.execute, "CHECKPOINT")
        while not checkpoint.done():
            connection.execute(WRITE_SEGMENT)
    query = "SELECT pg_walfile_name(redo_lsn) < pg_walfile_name(checkpoint_lsn)"
    return fetch_value(connection, f"{query} FROM pg_control_checkpoint()")


@pytest.mark.parametrize("crashes_again", [False, pytest.param(True, marks=pytest.mark.extended)])
def test_rewound_primary_whose_recovery_lacks_wal_is_cloned(create_cluster, crashes_again):
    """pg_rewind needs only the checkpoint's record, but recovery begins at its redo position."""
    cluster = create_server(create_cluster, wal_keep_size="16MB")
    tenant = create_tenant(cluster)
    insert_row(cluster, tenant)
    primary, *_ = get_instances(cluster)
    with connect_to_instance(cluster, primary) as connection:
        connection.execute("CREATE TABLE filler (id int)")
        wait_until(lambda: run_checkpoint_across_segments(cluster, primary, connection), "a span")
        for _ in range(3):
            connection.execute(WRITE_SEGMENT)
    crash_with_unsent_wal(cluster, primary)
    new_primary = promote_standby(cluster, primary)
    insert_row(cluster, tenant)  # The other standby has followed, and needs no earlier WAL.
    with connect_to_instance(cluster, new_primary) as connection:
        query = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
        connection.execute(f"{query} WHERE slot_type = 'physical' AND NOT active")
        connection.execute("CHECKPOINT")
    read_log = watch_log(primary)

    primary.start()

    expected = f"{primary.name} is not ready"
    wait_until(lambda: "has already been removed" in read_log(), "its recovery lacks WAL")
    if crashes_again:  # The next promotion needs the rewound instance as a witness.
        crash_instances(new_primary)
        expire_leader_lock(cluster, new_primary)
        new_primary.start()
    assert expected in cluster.run_command("status").stdout
    assert_instances_have_rows(cluster, tenant, 2)
    event = "standby_follows_crashed_primary" if crashes_again else "its recovery needs the WAL at"
    assert event in read_log()
