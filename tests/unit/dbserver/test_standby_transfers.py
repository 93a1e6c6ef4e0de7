"""Each member of a move's target has a different sender, and also reads from the sender's peers."""

import asyncio
from collections import defaultdict

import pytest

from tenantshift.dbserver.jobs import runner
from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.dbserver.jobs.pacer import Pace, Pacer
from tenantshift.protocol.commands import ExportState
from tenantshift.protocol.errors import UnreachableError
from tenantshift.protocol.types import CopyId
from tests.unit.dbserver.storage_harness import (
    CORRUPTIONS,
    FIRST_COPY,
    TENANT,
    TIMEOUT_SECONDS,
    move_tenant,
)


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


def record_reads(network, failing_addresses=()):
    """Return the tables requested from each address. Reads take longer than finding mirrors."""
    call, tables_by_address = network.call, defaultdict(set)

    async def read_slowly(address, request):
        tables_by_address[address].update(item.table for item in request.ranges)
        await asyncio.sleep(0.01)
        if address in failing_addresses:
            raise UnreachableError(f"injected failure of {address}")
        return await call(address, request, TIMEOUT_SECONDS)

    def call_sender(address, request, timeout_seconds):
        if isinstance(request, ReadTables):
            return asyncio.ensure_future(read_slowly(address, request))
        return call(address, request, timeout_seconds)

    network.call = call_sender
    return tables_by_address


@pytest.mark.parametrize("fault", [None, "unreachable", *CORRUPTIONS])
async def test_one_receiver_reads_from_every_source_member(create_server, network, fault):
    source, target = await create_server(3), await create_server(1)
    await source.create_tenant(table_count=40, size_bytes=8_000_000)
    tables = [f"seed-{index}" for index in range(40)]
    expected = [source.primary.get_path(FIRST_COPY, table).read_bytes() for table in tables]
    addresses = [member.peer.rpc_address for member in source.members]
    for table in tables if fault in CORRUPTIONS else ():
        CORRUPTIONS[fault](source.members[1].get_path(FIRST_COPY, table))
    tables_by_address = record_reads(network, addresses[1:2] if fault == "unreachable" else ())
    assert (await move_tenant(source, target)).state is ExportState.HANDED_OFF
    assert set(tables_by_address) == set(addresses)
    paths = [target.primary.get_path(CopyId(TENANT, 2), table) for table in tables]
    assert [path.read_bytes() for path in paths] == expected


async def test_table_whose_file_differs_is_not_read_from_a_mirror(create_server, network):
    source, target = await create_server(3), await create_server(1)
    await source.create_tenant(table_count=4, size_bytes=16_000_000)
    reply = await source.put_row("seed-3", b"key", b"value")
    for standby in source.members[1:]:
        await standby.engine._files.flush_through(FIRST_COPY, reply.lsn)
    tables_by_address = record_reads(network)
    assert (await move_tenant(source, target)).state is ExportState.HANDED_OFF
    senders = [address for address, tables in tables_by_address.items() if "seed-3" in tables]
    assert (len(tables_by_address), senders) == (3, [source.primary.peer.rpc_address])
    assert await target.get_value("seed-3", b"key", epoch=2) == b"value"


@pytest.mark.parametrize(("share", "expected_count"), [(2, 1), (4, 4)])
async def test_job_share_bounds_the_reads_from_all_members_together(
    create_server, network, monkeypatch, share, expected_count
):
    source, target = await create_server(3), await create_server(1)
    await source.create_tenant(table_count=40, size_bytes=8_000_000)
    monkeypatch.setattr(runner, "Pacer", lambda _: Pacer(Pace(share)))
    reads, counts = set(), []

    async def count_reads(request):
        if isinstance(request, ReadTables):
            reads.add(id(request))
            counts.append(len(reads))
            await asyncio.sleep(0.01)
            reads.remove(id(request))

    network.intercept = count_reads
    assert (await move_tenant(source, target)).state is ExportState.HANDED_OFF
    assert max(counts[20:]) <= expected_count  # The first 16 reads precede the mirrors.
