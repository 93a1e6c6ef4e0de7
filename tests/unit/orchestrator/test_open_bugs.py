"""Known bugs of the recovery. See docs/known-issues.md."""

import asyncio

import pytest

from tenantshift.protocol.errors import TenantshiftError
from tests.simulation.disk import VirtualDisk
from tests.unit.orchestrator.region import simulate


async def count_acknowledged_writes(region, attempt_count=30):
    write_count = 0
    for _ in range(attempt_count):
        try:
            await region.fleet.call_rows(lambda rows: rows.put_row("t0", "other", b"key", b""))
        except TenantshiftError:
            continue
        write_count += 1
    return write_count


@pytest.mark.xfail(reason="journal 21", strict=True, raises=AssertionError)
@pytest.mark.parametrize("replica_count", [3])
@simulate
async def test_server_serves_if_a_standby_fails_with_the_catalog(region, replica_count):
    await count_acknowledged_writes(region)  # Each router caches the route.
    standby = next(n for n in region.get_nodes("db-0") if not n.member.build_report().is_serving)
    region.kill("catalog", standby.name)
    await asyncio.sleep(60)
    assert await count_acknowledged_writes(region) > 0


@pytest.mark.xfail(reason="journal 28")
@simulate
async def test_tenant_can_leave_a_full_copy_on_write_file_system(region, monkeypatch):
    write_durably = VirtualDisk.write_durably

    async def write_to_new_blocks(disk, *arguments):
        disk._check_space()
        await write_durably(disk, *arguments)

    monkeypatch.setattr(VirtualDisk, "write_durably", write_to_new_blocks)
    region.kill("db-0")  # Its WAL holds the original method.
    region.start("db-0")
    await region.write_value()
    region.get_nodes("db-0")[0].volume.is_full = True
    await region.move_tenant()
    await region.check_value()
