"""Routers expose a sole member's old disk if no orchestrator saw its last writes."""

import asyncio

import pytest

from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import accept_rollback, replace_disk


async def write_unobserved(region):
    """Write while no orchestrator runs. Return the disk of db-0 from before those writes."""
    for _ in range(20):  # Both app servers cache the route.
        await region.write_value()
    region.kill("orchestrator")
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    for _ in range(20):
        await region.write_value()
    await asyncio.sleep(20)
    return snapshot


@simulate
async def test_old_disk_is_refused_until_the_latest_one_returns(region):
    snapshot = await write_unobserved(region)
    latest = region.get_nodes("db-0")[0].snapshot_disk()
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await region.wait_for_server("db-0", state="quarantined")
    replace_disk(region, "db-0", latest)
    await region.check_value()


@simulate
async def test_late_report_quarantines_the_server_unless_the_loss_was_accepted(region):
    snapshot = await write_unobserved(region)
    first, second = region.fleet.app_servers
    for node in (first, second):
        node.process.pause()
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await region.wait_for_server("db-0", healthy=True, generation=2)
    first.process.resume()
    await accept_rollback(region, "db-0")
    await asyncio.sleep(30)
    second.process.resume()
    await asyncio.sleep(30)
    await region.wait_for_server("db-0", healthy=True, state="active")


@pytest.mark.xfail(reason="history-8", strict=True)
@simulate
async def test_old_disk_is_refused_after_the_routers_have_restarted_too(region):
    snapshot = await write_unobserved(region)
    region.kill("app")
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator", "app")
    await region.wait_for_server("db-0", state="quarantined")
