"""Each member of a move's target pulls from a different member of its source."""

import pytest

from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.protocol.commands import ExportState
from tests.unit.dbserver.storage_harness import FIRST_COPY, move_tenant


async def check_every_member(target, table, key, expected):
    await target.restart()
    for member in target.members:
        target.promote(member)
        assert await target.get_value(table, key, epoch=2) == expected


@pytest.mark.parametrize("source_member_count", [1, 2, 3])
async def test_every_source_member_sends_files(create_server, network, source_member_count):
    source, target = await create_server(source_member_count), await create_server(3)
    await source.create_tenant(table_count=5, size_bytes=500)
    expected, call, senders = await source.get_value("seed-4", b"0"), network.call, set()

    def record_sender(address, request, timeout_seconds):
        if isinstance(request, ReadTables):
            senders.add(address)
        return call(address, request, timeout_seconds)

    network.call = record_sender
    assert (await move_tenant(source, target)).state is ExportState.HANDED_OFF
    assert senders == {member.peer.rpc_address for member in source.members}
    await check_every_member(target, "seed-4", b"0", expected)


@pytest.mark.parametrize("file_name", ["MANIFEST", "seed-4"])
async def test_damaged_standbys_do_not_stop_a_move(create_server, file_name):
    source, target = await create_server(3), await create_server(3)
    await source.create_tenant(table_count=5, size_bytes=500)
    expected = await source.get_value("seed-4", b"0")
    for standby in source.members[1:]:
        standby.get_path(FIRST_COPY, file_name).write_bytes(b"damaged")
        standby.get_primary = lambda: None  # prevents the repair
    assert (await move_tenant(source, target)).state is ExportState.HANDED_OFF
    await check_every_member(target, "seed-4", b"0", expected)


async def test_standby_files_may_be_ahead_of_the_primary_files(create_server):
    source, target = await create_server(3), await create_server(3)
    await source.create_tenant(table_count=1, size_bytes=100)
    for value in (b"old", b"flushed"):
        reply = await source.put_row("new", b"key", value)
    await source.members[1].engine._files.flush_through(FIRST_COPY, reply.lsn)
    await source.put_row("new", b"key", b"latest")
    assert (await move_tenant(source, target)).state is ExportState.HANDED_OFF
    await check_every_member(target, "new", b"key", b"latest")
