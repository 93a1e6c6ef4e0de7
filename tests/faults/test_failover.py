"""Failover, catch-up and damaged member files, with real processes under traffic."""

import itertools

import pytest

from tenantshift.replication import wal_format
from tenantshift.verification.polling import wait_until

MEBIBYTE = 1 << 20


def invert_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        (value,) = file.read(1)
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


def read_wal_blocks(directory):
    contents = (directory / "wal").read_bytes()
    marker = wal_format.decode_header(contents).marker
    return contents, sorted(wal_format.find_blocks(contents, marker, wal_format.HEADER_BYTES))


def damage_wal_frame(directory):
    _, blocks = read_wal_blocks(directory)
    invert_byte(directory / "wal", blocks[-2].end_offset - 1)


DAMAGES = {
    "wal_frame": damage_wal_frame,
    "wal_header": lambda directory: invert_byte(directory / "wal", 40),
    "wal_missing": lambda directory: (directory / "wal").unlink(),
    "checkpoint": lambda directory: invert_byte(directory / "checkpoint", 20),
    "checkpoint_missing": lambda directory: (directory / "checkpoint").unlink(),
}


def wrap_wal(cluster, tenant):
    """Write more than the WAL holds, so that the checkpoint is needed."""
    data_api = cluster.get_data_api()

    def write_row():
        return data_api.put_row(tenant, "large", "1", bytes(MEBIBYTE)).status == 204

    for _ in range(40):
        wait_until(write_row, "a large row is written")


def wait_for_server(cluster, predicate, description):
    wait_until(lambda: predicate(cluster.get_servers()["db-0"]), description)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(1, app_server_count=1, server_defaults={"replica_count": 3})


def test_each_member_takes_over_and_rejoins(cluster):
    tenants = cluster.create_tenants("db-0", count=3, file_count=50)
    with cluster.check_traffic(tenants):
        for fault, repair in [("kill", "start"), ("pause", "resume"), ("wipe_disk", "start")]:
            primary = cluster.get_primary("db-0")
            getattr(primary, fault)()
            wait_for_server(
                cluster,
                lambda server, name=primary.name: name not in server["in_sync"],
                f"{primary} is out of sync",
            )
            cluster.wait_for_write(tenants[0], "db-0")
            getattr(primary, repair)()
            cluster.wait_until_in_sync()
    cluster.assert_converged()


def test_lagging_member_replaces_a_dead_primary(cluster):
    tenants = cluster.create_tenants("db-0", count=2, file_count=50)
    primary = cluster.get_primary("db-0")
    _, lagging = (member for member in cluster.get_processes("db_server") if member is not primary)
    with cluster.check_traffic(tenants):
        lagging.kill()
        cluster.wait_for_write(tenants[0], "db-0")
        later_tenants = cluster.create_tenants("db-0", file_count=50)
        wrap_wal(cluster, later_tenants[0])
        primary.kill()
        lagging.start()
        cluster.wait_for_write(tenants[0], "db-0")
        cluster.assert_seeded_rows(later_tenants)
        primary.start()
        cluster.wait_until_in_sync()
    cluster.assert_converged()


@pytest.mark.parametrize("side", ["before", "after"])
@pytest.mark.parametrize(
    ("area", "step"),
    [
        ("replication", "promotion"),
        ("replication", "in_sync_change"),
        ("replication", "install_snapshot"),
        ("member", "initialize"),
        ("wal", "write"),
    ],
)
def test_crash_while_a_wiped_primary_is_replaced(cluster, area, step, side):
    tenants = cluster.create_tenants("db-0", count=2)
    with cluster.check_traffic(tenants):
        primary = cluster.get_primary("db-0")
        failpoint = cluster.arm_failpoint(f"{area}.{side}_{step}")
        primary.wipe_disk()
        if step in ("initialize", "install_snapshot"):
            primary.start()
        failpoint.wait_until_hit()
        cluster.start()
        cluster.wait_until_in_sync()
    cluster.assert_converged()


def test_damaged_files_are_replaced_from_the_other_members(cluster):
    tenants = cluster.create_tenants("db-0", count=2, file_count=50)
    wrap_wal(cluster, tenants[0])
    with cluster.check_traffic(tenants):
        for damage in [*DAMAGES.values(), lambda path: invert_byte(path / "assignment", 20)]:
            primary = cluster.get_primary("db-0")
            primary.kill()
            damage(primary.data_directory)
            cluster.wait_for_write(tenants[0], "db-0")
            primary.start()
            cluster.wait_until_in_sync()
    cluster.assert_converged()


def test_damaged_files_quarantine_a_single_member_until_they_are_restored(create_cluster):
    cluster = create_cluster(1, app_server_count=1)
    (tenant,) = cluster.create_tenants("db-0")
    wrap_wal(cluster, tenant)
    member = cluster.get_primary("db-0")
    member.restart()  # Starts any checkpoint that is due, so the next writes are only in the WAL.
    for _ in range(3):
        cluster.wait_for_write(tenant, "db-0")
    for name, damage in DAMAGES.items():
        member.kill()
        intact_disk = member.snapshot_disk()
        damage(member.data_directory)
        member.start()
        wait_for_server(cluster, lambda server: server["state"] == "quarantined", f"{name} is seen")
        response = cluster.get_data_api(member).get_row(tenant, "large", "1", {"Tenant-Epoch": "1"})
        assert response.status == 503
        member.restore_disk(intact_disk)
        member.start()
        cluster.wait_for_write(tenant, "db-0")
        cluster.wait_until_in_sync()
        assert cluster.get_data_api().get_row(tenant, "large", "1").body == bytes(MEBIBYTE)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_drained_server_may_be_erased_by_the_operator(create_cluster, replica_count):
    cluster = create_cluster(
        2, app_server_count=1, server_defaults={"replica_count": replica_count}
    )
    (tenant,) = cluster.create_tenants("db-0")
    cluster.run_json("drain", "db-0")
    for member in cluster.get_processes("db_server", server="db-0"):
        member.wipe_disk()
    cluster.start()
    wait_for_server(cluster, lambda server: server["incarnation"] == 2, "db-0 is reset")
    cluster.run_json("uncordon", "db-0")
    cluster.run_json("move", tenant, "--to", "db-0")
    cluster.assert_seeded_rows([tenant])
    cluster.assert_converged()


def test_forced_start_after_a_restart_of_the_catalog_without_one_member(cluster):
    (tenant,) = cluster.create_tenants("db-0", count=1)
    data_api = cluster.get_data_api()
    assert data_api.put_row(tenant, "notes", "1", b"value").status == 204
    assert cluster.run_command("server", "force-start", "db-0", "--yes").returncode == 1

    absent, *restarted = [*cluster.get_processes(server="db-0"), *cluster.get_processes("catalog")]
    for process in (absent, *restarted):
        process.kill()
    for process in restarted:
        process.start()
    wait_until(
        lambda: "force-start" in cluster.run_command("server", "show", "db-0").stdout,
        "the server reports the absent member",
    )
    assert data_api.get_row(tenant, "notes", "1").status == 503
    assert cluster.run_command("server", "force-start", "db-0").returncode == 2
    assert cluster.run_command("server", "force-start", "db-0", "--yes").returncode == 0
    wait_until(lambda: data_api.get_row(tenant, "notes", "1").body == b"value", "the row is read")


def damage_value_in_wal(member, value):
    path = member.data_directory / "wal"
    invert_byte(path, path.read_bytes().index(value))


def test_forced_start_is_refused_beside_a_member_that_is_out_of_sync(cluster):
    (tenant,) = cluster.create_tenants("db-0", count=1)
    data_api, primary = cluster.get_data_api(), cluster.get_primary("db-0")
    members = cluster.get_processes(server="db-0")
    removed, damaged = (member for member in members if member.name != primary.name)
    (catalog,) = cluster.get_processes("catalog")
    removed.kill()
    wait_until(lambda: data_api.put_row(tenant, "notes", "1", b"latest").status == 204, "a write")
    for process in (primary, damaged, catalog):
        process.kill()
    damage_value_in_wal(damaged, b"latest")
    for process in (catalog, removed, damaged):
        process.start()

    def is_refused():
        result = cluster.run_command("server", "force-start", "db-0", "--yes")
        assert result.returncode != 0
        return "could lose acknowledged writes" in result.stderr

    wait_until(is_refused, "the forced start is refused")
    primary.start()
    wait_until(lambda: data_api.get_row(tenant, "notes", "1").body == b"latest", "the row is read")


def test_single_member_recovers_its_damaged_last_frame(create_cluster):
    cluster = create_cluster(1, app_server_count=1)
    (tenant,) = cluster.create_tenants("db-0")
    data_api, member = cluster.get_data_api(), cluster.get_primary("db-0")
    values = (b"value-%04d" % number for number in itertools.count())

    def kill_after_last_write():
        """A ledger record can follow the write, whose frame is then not the last."""
        if not member.is_running():
            member.start()
        value = next(values)
        wait_until(lambda: data_api.put_row(tenant, "notes", "1", value).status == 204, "a write")
        member.kill()
        contents, blocks = read_wal_blocks(member.data_directory)
        return value if blocks[-1].offset <= contents.index(value) < blocks[-1].end_offset else None

    value = wait_until(kill_after_last_write, "the write is in the last frame")
    damage_value_in_wal(member, value)
    for _ in range(2):  # The second start reads the frame that the first has rewritten.
        member.start()
        wait_until(lambda: data_api.get_row(tenant, "notes", "1").body == value, "a read")
        member.kill()
