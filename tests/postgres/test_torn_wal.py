"""A power loss can leave a primary's last WAL write incomplete. That is not a damaged disk."""

import os

import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.wal_positions import parse_lsn
from tests.postgres.patroni import expire_leader_lock
from tests.postgres.replicated_server import (
    assert_instances_have_rows,
    crash_instances,
    create_server,
    create_tenant,
    get_instances,
    insert_row,
)
from tests.postgres.support import connect_to_instance

SECTOR_BYTES = 512
MARKER = "<torn>"


def crash_during_wal_write(cluster, primary):
    """One sector of an unacknowledged record is missing, and the later pages are written."""
    query = "SELECT pg_walfile_name(lsn), lsn::text FROM pg_current_wal_flush_lsn() lsn"
    with connect_to_instance(cluster, primary) as connection:
        name, lsn = connection.execute(query).fetchone()
        connection.execute("SET synchronous_commit = local")
        connection.execute(f"SELECT pg_logical_emit_message(true, '', repeat('{MARKER}', 4000))")
    crash_instances(primary)
    files = DataFiles(primary.data_directory)
    files.store_flush_position(int(name[:8], 16), parse_lsn(lsn))
    for path in files.list_wal_segments():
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
