"""Known issues of tenants that write faster than their copy. The README lists them."""

import asyncio
import contextlib

import pytest

from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.dbserver.serving import exports
from tenantshift.protocol import commands
from tenantshift.protocol.data import RowRequest
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tests.unit.dbserver.storage_harness import Member, build_move

pytestmark = pytest.mark.extended

REJOIN_TIMEOUT_SECONDS = 20


async def overwrite_rows(server, row_count):
    for index in range(row_count):
        with contextlib.suppress(UnavailableError):
            await server.put_row("seed-0", b"%d" % index, bytes(500_000))


@pytest.mark.xfail(reason="core-12", raises=TimeoutError)
async def test_member_rejoins_while_files_change_faster_than_its_copy(
    create_server, network, tmp_path
):
    server = await create_server(flush_threshold_bytes=100_000)
    await server.create_tenant(table_count=1, size_bytes=100)

    async def write_before_reads(request):
        if isinstance(request, ReadTables):
            await overwrite_rows(server, 8)
            await asyncio.sleep(0.5)

    network.intercept = write_before_reads
    member = Member(server, "db0-1", tmp_path / "db0-1")
    server.members.append(member)
    server.out_of_sync_members = [member]
    await asyncio.wait_for(server.wait_until_complete(), REJOIN_TIMEOUT_SECONDS)


@pytest.mark.xfail(reason="hot-tenant: the throttle has a minimum rate", raises=RefusedError)
async def test_copy_catches_up_with_a_tenant_that_writes_faster(
    create_server, network, monkeypatch
):
    monkeypatch.setattr(exports, "_MAX_ROUND_COUNT", 3)
    source, target = await create_server(), await create_server()
    await source.create_tenant(table_count=1, size_bytes=100)
    move = build_move(source, target)
    await target.send(commands.StartImport, move)

    async def write_before_transfers(request):
        if not isinstance(request, RowRequest):
            await overwrite_rows(source, 3)

    network.intercept = write_before_transfers
    await source.primary.engine._driver.copy_until_caught_up(move, lambda _: None)
