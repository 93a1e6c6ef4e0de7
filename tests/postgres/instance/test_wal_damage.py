"""Damage in the last page of a crashed primary's WAL, which its data pages can be ahead of."""

import os

import pytest

from tenantshift.postgres.instance.control_file import read_control_fields
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.offline_wal import OfflineWalReader
from tenantshift.postgres.instance.wal_damage import (
    find_torn_wal_end,
    find_valid_wal_end,
    find_wal_damage,
)
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.postgres.sql.wal_positions import parse_lsn
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_instance,
    connect_to_server,
    fetch_value,
    flip_wal_bit,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.external_server import run_external_server
from tests.postgres.support.replicated_server import (
    COUNT_QUERY,
    crash_instances,
    create_server,
    create_tenant,
    disconnect_standbys,
    get_instances,
    insert_row,
)

POSITION_QUERY = "SELECT * FROM pg_walfile_name_offset(pg_logical_emit_message(true, '', ''))"


def check_instance(instance):
    programs = find_server_directory(MAJOR_VERSION)
    control = read_control_fields(instance.pgdata, programs)
    return find_wal_damage(DataFiles(instance.data_directory), programs, control)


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


def test_flipped_bit_in_the_last_page_is_found(crashed_primary):
    instance, *_ = crashed_primary
    assert check_instance(instance) is None
    flip_wal_bit(instance, "<marker>")
    assert "checksum" in check_instance(instance)


def test_preallocated_segments_are_no_damage(crashed_primary):
    """pg_waldump takes the segment size from whichever file the directory lists first."""
    instance, segment, _ = crashed_primary
    for index in range(1, 200):
        with segment.with_name(f"{int(segment.name, 16) + index:024X}").open("wb") as file:
            file.truncate(segment.stat().st_size)
    files, programs = DataFiles(instance.data_directory), find_server_directory(MAJOR_VERSION)

    assert check_instance(instance) is None
    assert OfflineWalReader(files, programs)._read_state()


def test_old_primary_whose_flushed_wal_is_zeroed_to_its_end_is_cloned(create_cluster):
    cluster = create_server(create_cluster, shared_buffers="2MB")
    tenant = create_tenant(cluster)
    primary, *_ = get_instances(cluster)
    files = DataFiles(primary.data_directory)
    insert_row(cluster, tenant)
    with connect_to_instance(cluster, primary, tenant) as connection:
        connection.execute("VACUUM FREEZE note")
        connection.execute("CHECKPOINT")
        name, offset = connection.execute(POSITION_QUERY).fetchone()
        wait_for_standbys(cluster, "db-0")
        disconnect_standbys(primary, connection)
        # The insertion evicts the page of `note`.
        connection.execute(
            "DELETE FROM note; CREATE TABLE filler (body text); "
            "INSERT INTO filler SELECT repeat('x', 1900) FROM generate_series(1, 4000)"
        )
        # A stored position in the first 40 bytes of a page would count as unknown.
        connection.execute("SELECT pg_switch_wal()")
        connection.execute("SELECT pg_logical_emit_message(true, '', '')")
        lsn = parse_lsn(fetch_value(connection, "SELECT pg_current_wal_flush_lsn()"))
    wait_until(lambda: files.read_flush_lsn(int(name[:8], 16)) >= lsn, "the position is stored")
    crash_instances(primary)
    for path in files.list_wal_segments():
        if path.name >= name:
            os.truncate(path, offset if path.name == name else 0)
            os.truncate(path, 16 << 20)
    promote_standby(cluster, primary)
    with connect_to_server(cluster, "db-0") as connection:
        for _ in range(100):  # One of them has the transaction ID of the DELETE.
            connection.execute("SELECT pg_current_xact_id()")

    cluster.start()

    wait_for_standbys(cluster, "db-0")
    with connect_to_instance(cluster, primary, tenant) as connection:
        assert fetch_value(connection, COUNT_QUERY) == 1


@pytest.mark.xfail(reason="pgfault-13", strict=True, raises=AssertionError)
def test_zeroed_end_of_the_wal_is_found(crashed_primary):
    instance, segment, offset = crashed_primary
    with segment.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(8192), offset)
    assert check_instance(instance)


def test_invalid_record_may_be_torn_only_after_the_stored_flush_position(crashed_primary):
    instance, segment, offset = crashed_primary
    files, programs = DataFiles(instance.data_directory), find_server_directory(MAJOR_VERSION)
    control = read_control_fields(instance.pgdata, programs)
    _, intact_lsn = find_valid_wal_end(files, programs, control)
    flip_wal_bit(instance, "<marker>")

    timeline, lsn = find_valid_wal_end(files, programs, control)
    assert offset <= lsn % segment.stat().st_size and lsn < intact_lsn
    files.store_flush_position(timeline, lsn)
    assert find_torn_wal_end(files, programs, control) == (timeline, lsn)
    files.store_flush_position(timeline, intact_lsn)
    assert find_torn_wal_end(files, programs, control) is None


def test_invalid_record_is_damage_without_a_recent_flush_position(crashed_primary):
    instance, segment, _ = crashed_primary
    files, programs = DataFiles(instance.data_directory), find_server_directory(MAJOR_VERSION)
    control = read_control_fields(instance.pgdata, programs)
    flip_wal_bit(instance, "<marker>")
    timeline, lsn = find_valid_wal_end(files, programs, control)
    segment_lsn = lsn - lsn % segment.stat().st_size

    assert find_torn_wal_end(files, programs, control) is None
    for flush_lsn in (segment_lsn + 8192, segment_lsn - 8):  # page-aligned, and old
        files.store_flush_position(timeline, flush_lsn)
        assert find_torn_wal_end(files, programs, control) is None, f"{flush_lsn=}"


@pytest.mark.extended
@pytest.mark.xfail(reason="torn-3", strict=True, raises=AssertionError)
def test_damage_after_the_stored_flush_position_does_not_pass_for_a_torn_write(crashed_primary):
    instance, _, _ = crashed_primary
    files, programs = DataFiles(instance.data_directory), find_server_directory(MAJOR_VERSION)
    control = read_control_fields(instance.pgdata, programs)
    flip_wal_bit(instance, "<marker>")
    files.store_flush_position(*find_valid_wal_end(files, programs, control))

    assert find_torn_wal_end(files, programs, control) is None
