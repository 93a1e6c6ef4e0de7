import asyncio

import pytest

from tenantshift.protocol.admin import (
    DrainSpec,
    FillSpec,
    MoveSpec,
    RebalanceSpec,
    RegionUpdate,
    TenantUpdate,
)
from tenantshift.protocol.errors import RefusedError
from tests.simulation.operations.region import simulate_region

DRAIN = DrainSpec(servers=["db-0"])


def compute_mean_open_count(moves):
    """Covers the time from the first start to the last."""
    first_start, last_start = moves[0].started_at, moves[-1].started_at
    used_seconds = sum(
        (min(move.finished_at, last_start) - move.started_at).total_seconds() for move in moves
    )
    return used_seconds / (last_start - first_start).total_seconds()


@simulate_region([6, 6, 6])
async def test_drain_then_fill_restores_the_balance(region):
    plan = await region.call_admin(lambda api: api.operations.preview_operation(DRAIN))
    assert len(plan.moves) == 6
    assert await region.get_server_fields("state") == ["active"] * 3
    assert (await region.run_operation(DRAIN)).succeeded_move_count == 6
    assert await region.get_server_fields("state") == ["drained", "active", "active"]
    assert await region.get_server_fields("tenant_count") == [0, 9, 9]
    for spec in (DRAIN, RebalanceSpec()):
        assert (await region.run_operation(spec)).succeeded_move_count == 0
    await region.run_operation(FillSpec(servers=["db-0"]))
    assert await region.get_server_fields("tenant_count") == [6, 6, 6]


@simulate_region([4, 1, 4, 4])
async def test_drain_of_several_servers_moves_each_tenant_once(region):
    view = await region.run_operation(DrainSpec(servers=["db-0", "db-1"]))
    assert view.succeeded_move_count == 5


@simulate_region([5, 3], max_tenants=5)
async def test_blocked_drain_continues_when_capacity_appears(region):
    view = await region.run_operation(DRAIN, "blocked")
    assert view.succeeded_move_count == 2
    assert "3 tenants" in view.blocked_reason
    await region.update_server("db-1", max_tenants=8)
    await region.wait_for_state(view.id, "succeeded")


@simulate_region([2, 3, 0], max_tenants=3)
async def test_blocked_drain_reports_the_shortage_of_all_its_servers(region):
    await region.update_server("db-2", max_tenants=1)
    view = await region.run_operation(DrainSpec(servers=["db-0", "db-1"]), "blocked")
    assert "capacity for 4 tenants" in view.blocked_reason
    assert view.total_move_count == 5
    await region.update_server("db-1", max_tenants=5)
    await region.call_admin(lambda api: api.servers.uncordon_servers(["db-1"]))
    await region.wait_for_state(view.id, "cancelled")
    assert await region.get_server_fields("state") == ["drained", "active", "active"]


@simulate_region([2, 0])
async def test_pinned_tenant_blocks_a_drain_until_it_is_unpinned(region):
    await region.call_admin(
        lambda api: api.tenants.update_tenant("t0-1", TenantUpdate(pinned=True))
    )
    view = await region.run_operation(DRAIN, "blocked")
    assert "t0-1" in view.blocked_reason
    await region.call_admin(
        lambda api: api.tenants.update_tenant("t0-1", TenantUpdate(pinned=False))
    )
    await region.wait_for_state(view.id, "succeeded")


@simulate_region([6, 0, 0], max_outbound_moves=0)
async def test_queued_moves_name_their_limit_and_manual_moves_start_first(region):
    drain = await region.run_operation(DRAIN, "blocked")
    assert [move.waiting_for for move in drain.queued_moves] == ["max_outbound_moves=0 on db-0"] * 6
    move = await region.run_operation(MoveSpec(tenant="t0-4", target="db-2"), "blocked")
    await region.update_server("db-0", max_outbound_moves=1)
    await region.wait_for_state(drain.id, "succeeded")
    assert [view.operation_id for view in await region.list_moves()] == [move.id] + [drain.id] * 5


@simulate_region([6, 0, 0], max_outbound_moves=0)
async def test_drain_replans_when_a_target_fails(region):
    view = await region.run_operation(DRAIN, "blocked")
    region.members[1].kill()
    await asyncio.sleep(10)
    await region.update_server("db-0", max_outbound_moves=2)
    await region.wait_for_state(view.id, "succeeded")
    assert await region.get_server_fields("tenant_count") == [0, 0, 6]
    region.members[1].start()
    await asyncio.sleep(10)


@simulate_region([200, 0], max_outbound_moves=1)
async def test_pausing_an_operation_or_the_region_stops_admissions(region):
    def set_region_paused(is_paused):
        update = RegionUpdate(moves_paused=is_paused)
        return region.call_admin(lambda api: api.region_admin.update_region(update))

    async def assert_no_move_starts():
        await asyncio.sleep(1)
        move_count = len(await region.list_moves())
        await asyncio.sleep(30)
        assert len(await region.list_moves()) == move_count < 200

    operation_id = await region.submit_operation(DRAIN)
    await region.control_operation(operation_id, "pause")
    await assert_no_move_starts()
    await set_region_paused(True)
    await region.control_operation(operation_id, "resume")
    await assert_no_move_starts()
    await set_region_paused(False)
    await asyncio.sleep(3)
    estimate = (await region.get_operation(operation_id)).estimated_finish_at
    view = await region.wait_for_state(operation_id, "succeeded")
    assert abs((view.finished_at - estimate).total_seconds()) < 2


@simulate_region([3, 0], max_outbound_moves=0)
async def test_cancel_keeps_the_cordon_and_uncordon_cancels_the_drain(region):
    await region.control_operation(await region.submit_operation(DRAIN), "cancel")
    await asyncio.sleep(1)
    assert await region.get_server_fields("state") == ["cordoned", "active"]
    operation_id = await region.submit_operation(DRAIN)
    await region.call_admin(lambda api: api.servers.uncordon_servers(["db-0"]))
    await region.wait_for_state(operation_id, "cancelled")
    await region.update_server("db-0", max_outbound_moves=1)
    await asyncio.sleep(5)
    assert await region.list_moves() == []


@simulate_region([300, 0, 0, 0])
async def test_drain_uses_its_binding_limit(region):
    for member in region.members:
        member.max_sync_seconds = 0.05
    await region.run_operation(DRAIN)
    assert compute_mean_open_count(await region.list_moves()) >= 0.9 * 16


@simulate_region([2, 1], max_tenants=2)
async def test_move_fails_at_once_if_the_tenant_cannot_fit(region):
    for expected_move_count in (1, 0):
        view = await region.run_operation(MoveSpec(tenant="t0-0", target="db-1"))
        assert view.succeeded_move_count == expected_move_count
    with pytest.raises(RefusedError, match="max_tenants"):
        await region.submit_operation(MoveSpec(tenant="t0-1", target="db-1"))


@simulate_region([400, 0, 0, 0])
async def test_queued_move_operations_use_the_slots_like_a_drain(region):
    for member in region.members:
        member.max_sync_seconds = 0.05
    await region.call_admin(
        lambda api: api.region_admin.update_region(RegionUpdate(moves_paused=True))
    )
    operation_ids = [
        await region.submit_operation(MoveSpec(tenant=f"t0-{index}", target=f"db-{1 + index % 3}"))
        for index in range(400)
    ]
    await region.call_admin(
        lambda api: api.region_admin.update_region(RegionUpdate(moves_paused=False))
    )
    await region.wait_for_state(operation_ids[-1], "succeeded")
    await asyncio.sleep(2)
    assert await region.get_server_fields("tenant_count") == [0, 134, 133, 133]
    assert compute_mean_open_count(await region.list_moves()) >= 0.9 * 16
