"""The disk of db-0 may lack the handoff of t0, its target db-1 is down, and the catalog fails."""

import asyncio

import pytest

from tenantshift.protocol import admin
from tenantshift.protocol.errors import UnavailableError
from tests.simulation.cutover import InterruptedMove
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import (
    cut_over_unobserved,
    get_roles,
    list_acknowledging_epochs,
    replace_disk,
)


async def check_every_tenant_held(region):
    """Nothing that runs can tell t3 from t0, whose export the disk may lack."""
    with pytest.raises(UnavailableError, match="catalog is incomplete"):
        await region.fleet.read_row(("t3", "table", b"key"))
    problems = (await region.call("region_admin.get_region")).problems
    (problem,) = (problem for problem in problems if problem.kind == "handoff_unknown")
    assert (problem.server, "holds 2 tenant" in problem.message) == ("db-0", True)


@pytest.mark.parametrize("step", ["before_freeze", "before_export_started"])
@pytest.mark.parametrize("is_held_first", [False, True])
@pytest.mark.parametrize("is_catalog_empty", [False, True])
@simulate
async def test_catalog_that_lacks_the_move_releases_no_copy(
    region, step, is_held_first, is_catalog_empty
):
    await asyncio.sleep(3)
    catalog_snapshot = None if is_catalog_empty else region.fleet.catalog.snapshot_disk()
    _, snapshot = await cut_over_unobserved(region, "db-0", f"server.{step}")
    region.kill("db-1")
    replace_disk(region, "db-0", snapshot)
    if is_held_first:
        region.start("orchestrator")
        await region.write_value("t3")

    epochs = list_acknowledging_epochs(region)
    region.restart_catalog(catalog_snapshot)
    region.start("orchestrator")
    await InterruptedMove(region.fleet).measure_longest_gap(30, interval_seconds=0.1)

    assert not epochs
    if is_held_first:
        await region.write_value("t3")
    else:
        await check_every_tenant_held(region)
    region.start("db-1")
    await region.wait_for_tenant("t0", server="db-1")
    await region.check_value()
    await region.write_value("t3")
    await asyncio.sleep(10)
    assert get_roles(region, "db-0") == {1: "fenced"}


@pytest.mark.parametrize("step", ["before_export_started", "before_freeze"])
@pytest.mark.parametrize("hold_seconds", [5, 90])
@simulate
async def test_hold_outlasts_a_restart_after_the_catalog_loss(region, step, hold_seconds):
    """The recovery aborts the export, unless it has failed after 60 s without progress."""
    _, snapshot = await cut_over_unobserved(region, "db-0", f"server.{step}")
    region.kill("db-1")
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await asyncio.sleep(hold_seconds)
    region.restart_catalog(None)
    await asyncio.sleep(30)
    epochs = list_acknowledging_epochs(region)

    region.kill("db-0")
    region.start("db-0")
    await InterruptedMove(region.fleet).measure_longest_gap(15, interval_seconds=0.1)

    assert not epochs
    await check_every_tenant_held(region)
    region.start("db-1")
    await region.wait_for_tenant("t0", server="db-1")
    await region.check_value()
    await region.write_value("t3")
    await asyncio.sleep(10)
    assert get_roles(region, "db-0") == {1: "fenced"}


@pytest.mark.parametrize("is_handed_off", [False, True])
@simulate
async def test_move_ends_after_the_export_of_a_held_copy_has_failed(region, is_handed_off):
    if is_handed_off:
        move, snapshot = await cut_over_unobserved(region, "db-0", "server.before_freeze")
        region.kill("db-1")
        replace_disk(region, "db-0", snapshot)
    else:
        move = await region.kill_during_move("server.before_freeze", "db-0", "db-1")
    region.start("db-0", "orchestrator")
    await asyncio.sleep(90)

    region.start("db-1")

    await region.wait_for_move(move, "succeeded" if is_handed_off else "rolled_back")
    await region.check_value()


@pytest.mark.parametrize("does_target_return", [False, True])
@simulate
async def test_copy_is_released_once_the_catalog_is_complete(region, does_target_return):
    await region.kill_during_move("server.before_freeze", "db-0", "db-1")
    region.restart_catalog(None)
    region.start("db-0")
    await asyncio.sleep(30)

    if does_target_return:
        region.start("db-1")
    else:
        update = admin.RegionUpdate(moves_paused=False, forget_absent_servers=True)
        await region.wait_for("region_admin.update_region", update)

    await region.check_value()
    await region.write_value()
    await region.write_value("t3")
