"""A member serves only its own data, and erases only what its own ledger has released."""

import tarfile
from random import Random

import pytest
from msgspec.structs import replace

from tenantshift.dbserver.data_directory import DataDirectory, ForeignDataError
from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.commands import CopyEntry
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.membership import ReplicaConfiguration, ServerAssignment
from tenantshift.protocol.types import CatalogVersion, CopyId, CopyRole, DriverName, ServerLimits
from tenantshift.replication import wal_format
from tenantshift.replication.control_plane import merge_assignment
from tenantshift.replication.wal import DamagedWalError

ASSIGNMENT = ServerAssignment(
    server="db",
    driver=DriverName.STANDIN,
    incarnation=1,
    members=("db-0",),
    labels={},
    limits=ServerLimits(),
    configuration=ReplicaConfiguration(("db-0",)),
    catalog=CatalogVersion("catalog", 5),
    server_id="server-1",
)


def open_directory(path, member="db-0"):
    return DataDirectory(OsDisk(path), member, Random(0), wal_bytes=1 << 16)


@pytest.fixture
async def copy_path(tmp_path):
    directory = open_directory(tmp_path)
    await directory.prepare_incarnation(ASSIGNMENT)
    await directory.write_assignment(ASSIGNMENT)
    (tmp_path / "tenants/acme.1").mkdir()
    return tmp_path / "tenants/acme.1"


async def test_restart_keeps_the_data_and_the_assignment(tmp_path, copy_path):
    directory = open_directory(tmp_path)
    await directory.prepare_incarnation(ASSIGNMENT)
    assert directory.read_assignment() == ASSIGNMENT
    assert copy_path.exists()


async def test_header_of_version_1_is_upgraded_in_place(tmp_path, copy_path, monkeypatch):
    expected = (tmp_path / "wal").read_bytes()
    header = wal_format.decode_header(expected)
    with monkeypatch.context() as patch, (tmp_path / "wal").open("r+b") as file:
        patch.setattr(wal_format, "FORMAT_VERSION", 1)
        file.write(wal_format.encode_header(header))
    assert (tmp_path / "wal").read_bytes() != expected
    await open_directory(tmp_path).prepare_incarnation(ASSIGNMENT)
    assert (tmp_path / "wal").read_bytes() == expected


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_next_incarnation_archives_each_copy_that_the_ledger_has_not_deleted(
    tmp_path, copy_path, is_deleted
):
    rows = Random(0).randbytes(5_000_001)
    (copy_path / "table").write_bytes(rows)
    copy, ledger = CopyId("acme", 1), LedgerState()
    ledger.put_copy(CopyEntry(copy, CopyRole.DELETING if is_deleted else CopyRole.RETIRED))
    ledger.raise_epoch_floor(copy)
    directory = open_directory(tmp_path)

    await directory.delete_released_copies(ledger)
    await directory.prepare_incarnation(replace(ASSIGNMENT, incarnation=2))

    assert directory.read_assignment() is None
    assert not copy_path.exists()
    archives = list(tmp_path.glob("set-aside-*"))
    assert len(archives) == (not is_deleted)
    for path in archives:
        with tarfile.open(path) as archive:
            assert archive.extractfile("tenants/acme.1/table").read() == rows
            assert {"wal", "assignment"} < set(archive.getnames())


async def test_third_archive_is_refused_because_of_the_file_budget(tmp_path, copy_path):
    for number in (1, 2):
        (tmp_path / f"set-aside-{number}-incarnation-0.tar").touch()
    with pytest.raises(RefusedError, match="move or delete set-aside-1"):
        await open_directory(tmp_path).prepare_incarnation(replace(ASSIGNMENT, incarnation=2))
    assert copy_path.exists()


@pytest.mark.parametrize(
    ("member", "incarnation", "removed_files", "error_type"),
    [
        ("db-1", 1, [], ForeignDataError),
        ("db-0", 2, [], ForeignDataError),
        ("db-0", 2, ["wal"], ForeignDataError),
        ("db-0", 1, ["wal", "assignment"], ForeignDataError),
        ("db-0", 1, ["wal"], DamagedWalError),
    ],
)
async def test_other_data_is_left_alone(
    tmp_path, copy_path, member, incarnation, removed_files, error_type
):
    for name in removed_files:
        (tmp_path / name).unlink()
    assignment = replace(ASSIGNMENT, incarnation=incarnation, server_id="namesake")
    with pytest.raises(error_type):
        await open_directory(tmp_path, member).prepare_incarnation(assignment)
    assert copy_path.exists()


def test_stale_assignments_are_ignored():
    configuration = ReplicaConfiguration(("db-0",), generation=1, version=1)
    known = replace(ASSIGNMENT, configuration=configuration, labels={"platform": "new"})
    for stale in (
        replace(ASSIGNMENT, catalog=CatalogVersion("catalog", 4)),
        replace(ASSIGNMENT, catalog=None),
        replace(ASSIGNMENT, incarnation=0),
    ):
        assert merge_assignment(known, stale) == known
    recovered = replace(ASSIGNMENT, catalog=CatalogVersion("recovered", 1))
    assert merge_assignment(known, recovered) == replace(recovered, configuration=configuration)


async def test_replica_with_a_damaged_assignment_sets_an_earlier_incarnation_aside(
    tmp_path, copy_path
):
    (tmp_path / "assignment").write_bytes(b"damaged")
    later = replace(ASSIGNMENT, incarnation=2)
    with pytest.raises(ForeignDataError):  # A sole member has no peer that could refuse.
        await open_directory(tmp_path).prepare_incarnation(later)
    assert copy_path.exists()

    await open_directory(tmp_path).prepare_incarnation(replace(later, members=("db-0", "db-1")))
    assert not copy_path.exists()
    assert [path for path in tmp_path.rglob("*") if "incarnation-1" in path.name]
