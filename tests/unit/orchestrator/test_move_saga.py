import asyncio

import pytest
from msgspec.structs import replace

from tenantshift.orchestrator.core.retention import Retention
from tenantshift.protocol import admin
from tests.unit.orchestrator.region import simulate

FAILPOINTS = [
    f"orchestrator.{side}_{step}"
    for step in ("handoff", "publish", "finish")
    for side in ("before", "after")
]


@pytest.mark.parametrize("failpoint", FAILPOINTS)
@simulate
async def test_other_orchestrator_takes_over_within_five_seconds(region, failpoint):
    await region.write_value()
    reached = region.arm_failpoint(failpoint, lambda node: node.kill())
    move = await region.start_move()
    await reached
    view = await region.wait_for_move(move, "succeeded")
    assert (view.finished_at - view.started_at).total_seconds() < 5
    await region.check_value()
    await region.wait_until_consistent()


@pytest.mark.parametrize("failpoint", FAILPOINTS)
@simulate
async def test_paused_orchestrator_is_harmless_after_the_tenant_moved_back(region, failpoint):
    reached = region.arm_failpoint(failpoint, lambda node: node.process.pause())
    move = await region.start_move()
    paused = await reached
    await region.wait_for_move(move, "succeeded")
    await region.move_tenant("t0", "db-1", "db-0")
    await region.write_value()
    paused.start()
    await asyncio.sleep(15)
    await region.wait_for_tenant("t0", server="db-0", epoch=3)
    await region.check_value()
    await region.wait_until_consistent()


@pytest.mark.parametrize("orchestrator", ["orchestrator-0", "orchestrator-1"])
@pytest.mark.parametrize("member", ["db-0-0", "db-1-0"])
@pytest.mark.parametrize("is_outbound", [True, False])
@simulate
async def test_work_passes_to_the_orchestrator_that_reaches_the_servers(
    region, orchestrator, member, is_outbound
):
    link = (orchestrator, member) if is_outbound else (member, orchestrator)
    region.fleet.network.blocked_links.add(link)
    view = await region.move_tenant()
    assert (view.finished_at - view.started_at).total_seconds() < 15


@simulate
async def test_handoff_is_learned_from_the_target_if_the_source_dies(region):
    move = await region.kill_during_move("server.after_import_prepared", "orchestrator")
    await asyncio.sleep(1)
    region.kill("db-0")
    region.start("orchestrator")
    await region.wait_for_move(move, "published")
    await region.move_tenant("t0", "db-1", "db-2")
    await region.check_value()
    await region.wait_for_server("db-0", outbound_move_count=1)
    region.start("db-0")
    await region.wait_until_consistent()


@simulate
async def test_dead_source_does_not_hold_an_unprepared_target(region):
    move = await region.kill_during_move("server.after_export_started", "db-0")
    await region.wait_for_move(move, "aborted")
    await region.wait_for_server("db-1", inbound_move_count=0, reserved_file_count=0)
    await region.wait_for_server("db-0", outbound_move_count=1)
    region.start("db-0")
    await region.wait_for_move(move, "rolled_back")
    await region.check_value()


@simulate
async def test_prepared_target_keeps_its_reservation_until_the_source_answers(region):
    move = await region.kill_during_move("server.after_handoff_committed", "db-0")
    await asyncio.sleep(300)
    await region.wait_for_move(move, "copying")
    await region.wait_for_server("db-1", inbound_move_count=1)
    region.start("db-0")
    await region.wait_for_move(move, "succeeded")
    await region.check_value()


@simulate
async def test_dead_target_does_not_pin_the_tenant(region):
    move = await region.kill_during_move("server.after_import_started", "db-1")
    await region.call("moves.control_move", move.id, "cancel")
    await region.wait_for_move(move, "aborted")
    await region.move_tenant("t0", "db-0", "db-2")
    await region.wait_for_server("db-1", inbound_move_count=1)
    region.start("db-1")
    await region.wait_for_move(move, "rolled_back")
    await region.wait_until_consistent()


async def move_back_and_forth(region, round_count):
    hops = [("db-0", "db-1"), ("db-1", "db-0")] * round_count
    return [(await region.move_tenant("t0", *hop)).id for hop in hops]


@simulate
async def test_move_pages_list_each_match_once_newest_first(region):
    expected_ids = (await move_back_and_forth(region, 3))[::-1]
    await region.move_tenant("t1", "db-1", "db-2")
    query, listed_ids = admin.MoveQuery(include_finished=True, tenant="t0", limit=4), []
    while query:
        page = await region.call("moves.list_moves", query)
        listed_ids += [move.id for move in page.items]
        query = page.next_cursor and replace(query, after=page.next_cursor)
    assert listed_ids == expected_ids


@pytest.mark.parametrize(
    "limit", [{"history_max_count": 2}, {"history_max_age_seconds": 15}], ids=str
)
@simulate
async def test_retention_deletes_only_the_oldest_moves(region, limit):
    async def run_retention(core):
        retention = Retention(core.environment, replace(core.settings, **limit), core.catalog)
        await retention.delete_expired_records()

    await move_back_and_forth(region, 2)
    await asyncio.sleep(20)
    expected_ids = (await move_back_and_forth(region, 1))[::-1]
    await region.call_with_core(run_retention)
    page = await region.call("moves.list_moves", admin.MoveQuery(include_finished=True))
    assert [move.id for move in page.items] == expected_ids
