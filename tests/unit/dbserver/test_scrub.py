import asyncio
import errno
import shutil

import pytest

from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.protocol import commands
from tests.unit.dbserver.storage_harness import CORRUPTIONS, FIRST_COPY, wait_until

FAST_SCRUB = {"scrub_reads_per_second": 1e6}


async def scrub_and_repair(server, member):
    await member.engine.scrubber.scrub_copies()
    await server.wait_until_complete()


@pytest.mark.parametrize("file_name", ["seed-0", "seed-9", "MANIFEST"])
@pytest.mark.parametrize("corruption", CORRUPTIONS)
async def test_standby_is_repaired_before_it_is_the_only_source(
    create_server, file_name, corruption
):
    server = await create_server(member_count=2, **FAST_SCRUB)
    await server.create_tenant(table_count=10, size_bytes=3_000_000)
    expected = [await server.get_value(f"seed-{index}", b"0") for index in range(10)]
    primary, standby = server.members
    CORRUPTIONS[corruption](standby.get_path(FIRST_COPY, file_name))
    await scrub_and_repair(server, standby)
    shutil.rmtree(primary.get_path(FIRST_COPY))
    server.promote(standby)
    assert [await server.get_value(f"seed-{index}", b"0") for index in range(10)] == expected


async def test_periodic_scrub_reports_every_damaged_table_of_a_single_member(create_server):
    server = await create_server(scrub_interval_seconds=0.01, **FAST_SCRUB)
    await server.create_tenant(table_count=3, size_bytes=300)
    for table in ("seed-0", "seed-2"):
        CORRUPTIONS["flipped"](server.primary.get_path(FIRST_COPY, table))
    copy = server.primary.engine.store.get_copy(FIRST_COPY)
    await wait_until(lambda: sorted(copy.corrupt_files) == ["seed-0", "seed-2"])
    (scan,) = (await server.send(commands.GetInventory, scan_disks=True)).disks
    assert "seed-2" in scan.problems[0]
    assert len(await server.get_value("seed-1", b"0")) == 100


async def test_compaction_during_a_scrub_is_not_damage(create_server, monkeypatch):
    server = await create_server(flush_threshold_bytes=0, **FAST_SCRUB)
    await server.create_tenant()
    await server.put_row("a", b"1", bytes(500_000))
    await server.wait_until_flushed()
    read_from_device = OsDisk.read_from_device

    async def compact_and_read(disk, path, offset, size):
        if path.endswith("/a"):
            await server.put_row("a", b"1", b"short")
            await server.wait_until_flushed()
        return await read_from_device(disk, path, offset, size)

    monkeypatch.setattr(OsDisk, "read_from_device", compact_and_read)
    await server.primary.engine.scrubber.scrub_copies()
    assert server.primary.get_path(FIRST_COPY, "a").stat().st_size < 1000
    assert server.primary.engine.is_complete()


@pytest.mark.parametrize(("member_count", "expected_files"), [(1, ()), (2, ("seed-0",))])
async def test_unreadable_sector_is_marked_only_if_a_peer_can_repair_it(
    create_server, network, monkeypatch, member_count, expected_files
):
    server = await create_server(member_count, **FAST_SCRUB)
    await server.create_tenant(table_count=2, size_bytes=200)
    read_from_device = OsDisk.read_from_device

    async def fail_first_table(disk, path, offset, size):
        if path.endswith("seed-0"):
            raise OSError(errno.EIO, "Input/output error")
        return await read_from_device(disk, path, offset, size)

    monkeypatch.setattr(OsDisk, "read_from_device", fail_first_table)
    repair_allowed = asyncio.Event()
    network.intercept = lambda request: repair_allowed.wait()
    await server.primary.engine.scrubber.scrub_copies()
    assert server.primary.engine.store.get_copy(FIRST_COPY).corrupt_files == expected_files
    repair_allowed.set()
    await server.wait_until_complete()
