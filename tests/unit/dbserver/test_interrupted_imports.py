"""Imports whose files are ahead of what the target's log has recorded."""

import pytest

from tenantshift.dbserver.jobs.messages import PullJob
from tenantshift.dbserver.serving.imports import ImportFiles, build_freeze_point
from tenantshift.dbserver.store.peer_service import StoreFiles
from tenantshift.protocol import commands
from tenantshift.protocol.errors import StaleEpochError
from tenantshift.protocol.types import CopyId, CopyRole, Footprint
from tests.unit.dbserver.storage_harness import FIRST_COPY, TIMEOUT_SECONDS, Member, build_move

IMPORT = CopyId("acme", 2)


def build_pull(source, min_lsn):
    return PullJob(IMPORT, source.primary.peer.name, FIRST_COPY, min_lsn, Footprint(10))


@pytest.fixture
async def source(create_server):
    source = await create_server()
    await source.create_tenant(table_count=2, size_bytes=200)
    return source


@pytest.fixture
async def prepared_target(create_server, source):
    target = await create_server()
    await target.send(commands.StartImport, build_move(source, target))
    while (await target.send(ImportFiles, build_pull(source, min_lsn=1))).lsn < 1:
        pass
    point = build_freeze_point(source.primary.engine.store.copies[FIRST_COPY].summary, [])
    await target.send(commands.PrepareImport, IMPORT, point, b"token hash")
    return target


async def pull_unrecorded_table(source, target):
    await source.put_row("new", b"1", b"value")
    address, request = target.primary.peer.name, StoreFiles(build_pull(source, min_lsn=2))
    while not (await target.network.call(address, request, TIMEOUT_SECONDS)).summary:
        pass


async def test_empty_member_catches_up(source, prepared_target, tmp_path):
    await pull_unrecorded_table(source, prepared_target)
    member = Member(prepared_target, "db1-1", tmp_path / "db1-1")
    prepared_target.members.append(member)
    await prepared_target.wait_until_complete()
    assert member.get_path(IMPORT, "new").exists()


async def test_import_with_part_of_a_later_round_is_not_revived(source, prepared_target):
    await pull_unrecorded_table(source, prepared_target)
    with pytest.raises(StaleEpochError, match="interrupted"):
        await prepared_target.send(commands.ReviveCopy, IMPORT, 3)


async def test_import_without_a_later_round_is_revived(prepared_target):
    assert (await prepared_target.send(commands.ReviveCopy, IMPORT, 3)).role is CopyRole.ACTIVE
    await prepared_target.wait_until_complete()
    assert len(await prepared_target.get_value("seed-1", b"0", epoch=3)) == 100
