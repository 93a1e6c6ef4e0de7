"""Damage at the end of a crashed primary's WAL, which its data files can be ahead of."""

import os

import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.offline_wal import OfflineWalReader
from tenantshift.postgres.instance.page_check import find_page_after
from tenantshift.postgres.instance.wal_files import WalFiles
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.postgres.sql.wal_positions import format_lsn, parse_lsn
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_instance,
    connect_to_server,
    fetch_value,
    flip_wal_bit,
    is_primary_instance,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.external_server import run_external_server
from tests.postgres.support.patroni import expire_leader_lock
from tests.postgres.support.replicated_server import (
    COUNT_QUERY,
    assert_instances_have_rows,
    crash_instances,
    create_server,
    create_tenant,
    detach_standby,
    disconnect_standbys,
    get_instances,
    insert_row,
    watch_log,
)

SEGMENT_BYTES = 16 << 20
POSITION_QUERY = "SELECT * FROM pg_walfile_name_offset(pg_logical_emit_message(true, '', ''))"
OFFSET_QUERY = "SELECT * FROM pg_walfile_name_offset(%s::pg_lsn)"
# The insertion evicts the page of `note`.
EVICTED_DELETION = (
    "DELETE FROM note; CREATE TABLE filler (body text); "
    "INSERT INTO filler SELECT repeat('x', 1900) FROM generate_series(1, 4000)"
)


def find_wal(instance):
    programs = find_server_directory(MAJOR_VERSION)
    return WalFiles(DataFiles(instance.data_directory), programs).find_unchecked_wal()


def zero_wal(instance, segment_name, offset):
    """Makes the WAL look as if nothing from that position on had been written."""
    for path in DataFiles(instance.data_directory).list_wal_segments():
        if path.name >= segment_name:
            os.truncate(path, offset if path.name == segment_name else 0)
            os.truncate(path, SEGMENT_BYTES)


@pytest.fixture
def crashed_primary():
    """Yields an instance, and the segment and offset of its last records. They share one page."""
    with run_external_server(standby_count=0) as (instance,):
        with instance.connect() as connection:
            connection.execute("SELECT pg_switch_wal()")
            name, offset = connection.execute(POSITION_QUERY).fetchone()
            connection.execute("SELECT pg_logical_emit_message(true, '', '<marker>')")
        instance.crash()
        yield instance, instance.pgdata / "pg_wal" / name, offset


def test_valid_wal_ends_before_a_flipped_bit(crashed_primary):
    instance, _, offset = crashed_primary
    intact = find_wal(instance)

    flip_wal_bit(instance, "<marker>")

    wal = find_wal(instance)
    assert offset <= wal.end_lsn % SEGMENT_BYTES and wal.end_lsn < intact.end_lsn
    assert wal.start_lsn == intact.start_lsn


def test_wal_without_its_checkpoint_has_no_position(crashed_primary):
    instance, *_ = crashed_primary
    zero_wal(instance, DataFiles(instance.data_directory).list_wal_segments()[0].name, 8192)
    assert find_wal(instance) is None


def test_damage_before_the_checkpoint_only_shortens_the_offered_wal(crashed_primary):
    instance, *_ = crashed_primary
    intact = find_wal(instance)
    with DataFiles(instance.data_directory).list_wal_segments()[0].open("r+b") as file:
        os.pwrite(file.fileno(), bytes(512), 8192)

    wal = find_wal(instance)

    assert wal.end_lsn == intact.end_lsn and wal.start_lsn > intact.start_lsn + 8192


def test_preallocated_segments_are_no_damage(crashed_primary):
    """pg_waldump takes the segment size from whichever file the directory lists first."""
    instance, segment, _ = crashed_primary
    expected = find_wal(instance)
    for index in range(1, 200):
        with segment.with_name(f"{int(segment.name, 16) + index:024X}").open("wb") as file:
            file.truncate(segment.stat().st_size)
    files, programs = DataFiles(instance.data_directory), find_server_directory(MAJOR_VERSION)

    assert find_wal(instance) == expected
    assert OfflineWalReader(files, programs)._read_state()


def test_page_after_a_zeroed_end_of_the_wal_is_found():
    with run_external_server(standby_count=0) as (instance,):
        files = DataFiles(instance.data_directory)
        with instance.connect() as connection:
            connection.execute("CREATE TABLE note AS SELECT 1; CHECKPOINT")
            path = files.pgdata / fetch_value(connection, "SELECT pg_relation_filepath('note')")
            name, offset = connection.execute(POSITION_QUERY).fetchone()
            control_file = files.pgdata / "global/pg_control"
            control = control_file.read_bytes()
            connection.execute("DELETE FROM note; CHECKPOINT")
        instance.crash()
        control_file.write_bytes(control)  # as after a crash just before the checkpoint's end
        assert find_page_after(files, 8192, find_wal(instance).end_lsn) is None

        zero_wal(instance, name, offset)

        while (found := find_page_after(files, 8192, find_wal(instance).end_lsn)) != path:
            assert found, f"{path} is not found"
            found.unlink()  # With data checksums, a hint bit also gives a catalog's page an LSN.


@pytest.mark.parametrize(
    ("statement", "shared_buffers", "expected_event"),
    [
        pytest.param(EVICTED_DELETION, "2MB", "has a page after", id="page"),
        pytest.param("DROP TABLE note", "128MB", "crashed_primary_needs_rewind", id="file"),
    ],
)
def test_change_whose_wal_is_zeroed_is_undone(
    create_cluster, statement, shared_buffers, expected_event
):
    """The WAL ends exactly at the fork, so nothing in it shows the change."""
    cluster = create_server(create_cluster, shared_buffers=shared_buffers)
    tenant = create_tenant(cluster)
    primary, *standbys = get_instances(cluster)
    insert_row(cluster, tenant)
    with connect_to_instance(cluster, primary, tenant) as connection:
        isolate_primary(cluster, primary, connection)
        lsn = max(read_received_lsn(cluster, standby) for standby in standbys)
        name, offset = connection.execute(OFFSET_QUERY, [format_lsn(lsn)]).fetchone()
        connection.execute(statement)
    crash_instances(primary)
    zero_wal(primary, name, offset)
    promote_standby(cluster, primary)
    with connect_to_server(cluster, "db-0") as connection:
        for _ in range(100):  # One of them has the transaction ID of `statement`.
            connection.execute("SELECT pg_current_xact_id()")
    read_log = watch_log(primary)

    cluster.start()

    wait_for_standbys(cluster, "db-0")
    with connect_to_instance(cluster, primary, tenant) as connection:
        assert fetch_value(connection, COUNT_QUERY) == 1
    assert expected_event in read_log()


def isolate_primary(cluster, primary, connection):
    """Afterwards, only a change to `note` writes its page, and no standby receives that."""
    connection.execute("VACUUM FREEZE note")
    connection.execute("CHECKPOINT")
    wait_for_standbys(cluster, "db-0")
    disconnect_standbys(primary, connection)


def read_received_lsn(cluster, standby):
    with connect_to_instance(cluster, standby) as connection:
        query = "SELECT count(*) = 0 FROM pg_stat_wal_receiver WHERE status = 'streaming'"
        wait_until(lambda: fetch_value(connection, query), f"{standby} has disconnected")
        return parse_lsn(fetch_value(connection, "SELECT pg_last_wal_receive_lsn()::text"))


def test_damaged_primary_is_not_promoted_although_it_has_the_most_wal(create_cluster):
    cluster = create_server(create_cluster, shared_buffers="2MB")
    tenant = create_tenant(cluster)
    instances = primary, *_ = get_instances(cluster)
    insert_row(cluster, tenant)
    with connect_to_instance(cluster, primary, tenant) as connection:
        isolate_primary(cluster, primary, connection)
        name, offset = connection.execute(POSITION_QUERY).fetchone()
        connection.execute(EVICTED_DELETION)
    crash_instances(*instances)
    zero_wal(primary, name, offset)
    expire_leader_lock(cluster, primary)

    cluster.start()

    assert not is_primary_instance(cluster, primary)
    with connect_to_server(cluster, "db-0") as connection:
        for _ in range(100):
            connection.execute("SELECT pg_current_xact_id()")
    assert_instances_have_rows(cluster, tenant, 1)


@pytest.mark.extended
def test_damaged_primary_that_no_standby_has_followed_is_not_promoted(create_cluster):
    """The lagging standby copies the WAL of both timelines."""
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    instances = first, promoted, lagging = get_instances(cluster)
    detach_standby(cluster, lagging)
    with connect_to_instance(cluster, first) as connection:
        connection.execute("SELECT pg_switch_wal()")
    insert_row(cluster, tenant)
    crash_instances(first)
    assert promote_standby(cluster, first).name == promoted.name
    with connect_to_instance(cluster, promoted, tenant) as connection:
        connection.execute("SET synchronous_commit = local")
        connection.execute("CHECKPOINT")
        name, offset = connection.execute(POSITION_QUERY).fetchone()
        connection.execute("DROP TABLE note")
    crash_instances(*instances)
    zero_wal(promoted, name, offset)
    expire_leader_lock(cluster, promoted)

    cluster.start()

    assert_instances_have_rows(cluster, tenant, 1)
