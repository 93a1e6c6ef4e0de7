"""A power loss can leave a primary's last WAL write incomplete. That is not a damaged disk."""

import contextlib
import os
import time
from unittest.mock import AsyncMock, Mock

import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.data_guard import DataGuard
from tenantshift.postgres.instance.replica import PatroniReplica
from tenantshift.postgres.instance.settings import (
    Installation,
    InstanceAddress,
    InstanceStatus,
    WalState,
)
from tenantshift.postgres.sql.wal_positions import parse_lsn
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import connect_to_instance, fetch_value, is_primary_instance
from tests.postgres.support.patroni import expire_leader_lock, find_patroni
from tests.postgres.support.replicated_server import (
    assert_instances_have_rows,
    crash_instances,
    create_server,
    create_tenant,
    get_instances,
    insert_row,
    watch_log,
)

SECTOR_BYTES = 512
PAGE_BYTES = 8192
MAX_PAGE_HEADER_BYTES = 40
MARKER = "<torn>"


def crash_during_wal_write(cluster, primary, synchronous_commit="local"):
    """One sector of an unacknowledged record is missing, and the later pages are written."""
    query = "SELECT pg_walfile_name(lsn), lsn::text FROM pg_current_wal_flush_lsn() lsn"
    with connect_to_instance(cluster, primary) as connection:
        connection.execute(f"SET synchronous_commit = {synchronous_commit}")
        # The stored position must be in the last segment, and not at the start of a page.
        connection.execute("SELECT pg_switch_wal()")
        lsn = "0/0"
        while parse_lsn(lsn) % PAGE_BYTES <= MAX_PAGE_HEADER_BYTES:  # The agents write too.
            connection.execute("SELECT pg_logical_emit_message(true, '', '')")
            name, lsn = connection.execute(query).fetchone()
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


def test_primary_with_a_torn_write_is_cloned_while_the_other_standby_is_absent(create_cluster):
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
    wait_until(lambda: "wal_is_damaged" in read_primary_log(), f"{primary} has read its WAL")

    (candidate.data_directory / "force-promotion").touch()

    wait_until(lambda: is_primary_instance(cluster, candidate), f"{candidate} is promoted")
    with connect_to_instance(cluster, candidate) as connection:
        query = "SELECT count(*) FROM pg_stat_replication WHERE sync_state IN ('quorum', 'sync')"
        wait_until(lambda: fetch_value(connection, query), f"{primary} is a synchronous standby")
    insert_row(cluster, tenant)
    assert_instances_have_rows(cluster, tenant, 2)


@pytest.mark.extended
@pytest.mark.xfail(reason="audit-1", strict=True, raises=AssertionError)
def test_torn_write_without_a_stored_flush_position_loses_no_commit(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    instances = primary, synchronous, lagging = get_instances(cluster)
    snapshot = synchronous.snapshot_disk()
    crash_instances(lagging)
    insert_row(cluster, tenant)
    crash_instances(synchronous)
    crash_during_wal_write(cluster, primary)
    (primary.data_directory / "flushed-wal").unlink()
    expire_leader_lock(cluster, primary)
    synchronous.restore_disk(snapshot)

    for instance in instances:
        instance.start()

    (promoted,) = wait_until(
        lambda: [item for item in instances if is_primary_instance(cluster, item)], "a promotion"
    )
    assert promoted == primary, f"{promoted} lacks the commit"


def promote_without_a_follower(cluster, tenant):
    """Returns the former primary, which has a torn write, the new one, and a detached standby."""
    primary, candidate, lagging = get_instances(cluster)
    crash_instances(lagging)
    insert_row(cluster, tenant)
    find_patroni(candidate).suspend()
    agents = [cluster.get_process(f"db-0-{index}") for index in range(2)]
    crash_instances(*agents)  # The candidate would acknowledge their commits after the torn record.
    crash_during_wal_write(cluster, primary, synchronous_commit="on")
    crash_instances(candidate)
    expire_leader_lock(cluster, primary)
    read_lagging_log, read_primary_log = watch_log(lagging), watch_log(primary)
    lagging.start()
    wait_until(lambda: "force-promotion" in read_lagging_log(), f"{lagging} is detached")
    find_patroni(lagging).suspend()  # The instance is a witness, but follows no primary.
    expire_leader_lock(cluster, lagging)
    for process in (candidate, primary, *agents):
        process.start()
    wait_until(lambda: "waits_for_a_follower" in read_primary_log(), f"{candidate} is promoted")
    return primary, candidate, lagging


@pytest.mark.extended
@pytest.mark.xfail(reason="synced-1", raises=AssertionError)
def test_commits_resume_if_the_other_standby_dies_before_it_follows(create_cluster):
    cluster = create_server(create_cluster)
    _, candidate, lagging = promote_without_a_follower(cluster, create_tenant(cluster))

    crash_instances(lagging)

    query = "SELECT count(*) FROM pg_stat_replication WHERE sync_state IN ('quorum', 'sync')"
    with connect_to_instance(cluster, candidate) as connection:
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: fetch_value(connection, query), "a synchronous standby", 30)
        assert fetch_value(connection, query), f"no standby confirms the commits of {candidate}"


@pytest.mark.extended
def test_primary_with_a_torn_write_is_kept_while_a_standby_is_briefly_paused(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    primary, candidate, lagging = promote_without_a_follower(cluster, tenant)
    control_file = DataFiles(primary.data_directory).pgdata / "global/pg_control"

    with lagging.keep_paused():
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            assert control_file.exists(), f"{primary} was erased"
            time.sleep(0.01)
        wait_until(lambda: "has followed" in cluster.run_command("status").stdout, "the reason")
        crash_instances(candidate)

    candidate.wipe_disk()
    candidate.start()
    assert_instances_have_rows(cluster, tenant, 1)


async def check_clone(tmp_path, is_absent, was_force_promoted, has_had_follower):
    """Returns whether an instance with a torn write is cloned. `is_absent` is about a third."""
    source, other = (InstanceAddress(name, f"{name}:1", f"{name}:2") for name in ("a", "b"))
    settings = Mock(
        data_directory=tmp_path, is_asynchronous=False, list_peers=lambda: [source, other]
    )
    guard = DataGuard(settings, DataFiles(tmp_path), Mock(), Mock(), tmp_path, Mock())
    guard.is_damaged, guard.torn_wal_end = True, (1, 100)
    patroni = Mock(call_api=AsyncMock(return_value="{}"))
    replica = PatroniReplica(settings, patroni, Mock(), Mock(), guard, Mock(), Mock(), "")
    wal = WalState(
        is_primary=True,
        timeline=2,
        flush_lsn=200,
        replay_lsn=200,
        has_had_follower=has_had_follower,
    )
    installation = Installation(0, None)
    peers = {source: InstanceStatus(installation, 1, wal, was_force_promoted=was_force_promoted)}
    if not is_absent:
        peers[other] = InstanceStatus(installation, 1, None)

    is_cloned = await replica._check_failed_starts(source, peers)

    assert guard.awaits_follower != is_cloned
    return is_cloned


@pytest.mark.parametrize("has_had_follower", [False, True])
@pytest.mark.parametrize("was_force_promoted", [False, True])
@pytest.mark.parametrize("is_absent", [False, True])
async def test_torn_wal_is_replaced_without_a_follower_only_after_a_forced_promotion(
    tmp_path, is_absent, was_force_promoted, has_had_follower
):
    is_cloned = await check_clone(tmp_path, is_absent, was_force_promoted, has_had_follower)

    assert is_cloned == (has_had_follower or (is_absent and was_force_promoted))


@pytest.mark.xfail(reason="synced-1", strict=True, raises=AssertionError)
async def test_torn_wal_is_kept_after_a_forced_promotion(tmp_path):
    assert not await check_clone(
        tmp_path, is_absent=True, was_force_promoted=True, has_had_follower=False
    )
