"""Routers expose a sole member's old disk if no orchestrator saw its last writes."""

import asyncio
import contextlib

import pytest

from tenantshift.protocol.errors import TenantshiftError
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


@pytest.mark.parametrize(
    "is_report_late",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="assumption in docs/guarantees.md: unreported writes", strict=True
            ),
        ),
    ],
)
@simulate
async def test_no_old_value_is_read_before_the_quarantine(region, is_report_late):
    witness, reader = region.fleet.app_servers
    snapshot = await write_unobserved(region)
    reader.kill()
    reader.start()
    if is_report_late:
        witness.process.pause()
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    for _ in range(100):
        with contextlib.suppress(TenantshiftError):  # The simulation's checker judges each value.
            await region.fleet.read_row(("t0", "table", b"key"))
        await asyncio.sleep(0.05)
    if is_report_late:
        witness.process.resume()
    await region.wait_for_server("db-0", state="quarantined")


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


@pytest.mark.xfail(reason="assumption in docs/guarantees.md: unreported writes", strict=True)
@simulate
async def test_old_disk_is_refused_after_the_routers_have_restarted_too(region):
    snapshot = await write_unobserved(region)
    region.kill("app")
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator", "app")
    await region.wait_for_server("db-0", state="quarantined")


@pytest.mark.parametrize("witness_index", [0, 1])
@pytest.mark.parametrize("delay_seconds", [0.3, 0.6, 0.9])
@simulate
async def test_report_to_any_orchestrator_prevents_the_promotion(
    region, witness_index, delay_seconds
):
    witness, other = (region.fleet.app_servers[i] for i in (witness_index, 1 - witness_index))
    await asyncio.sleep(10)  # The router without a feed is between two refreshes.
    snapshot = await write_unobserved(region)
    other.kill()
    witness.process.pause()
    replace_disk(region, "db-0", snapshot)
    await asyncio.sleep(1)
    region.start("orchestrator")
    await asyncio.sleep(delay_seconds)
    witness.process.resume()
    await region.wait_for_server("db-0", state="quarantined", generation=1)
