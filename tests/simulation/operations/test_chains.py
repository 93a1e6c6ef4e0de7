"""Campaigns whose empty servers stage copies. The stand-in takes the part of PostgreSQL."""

import asyncio
import contextvars
from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from tenantshift.catalog.records import CapacityRecord, Reservation
from tenantshift.orchestrator.operations import drain, rounds
from tenantshift.orchestrator.operations.move_gates import count_unwritten_bytes
from tenantshift.protocol import admin
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.types import DriverName, Footprint
from tests.simulation.operations.region import simulate_region
from tests.simulation.operations.test_failed_moves import fail_copies
from tests.simulation.operations.test_resources import report_standbys

OLD, NEW = {"platform": "old"}, {"platform": "new"}
CAMPAIGN = admin.RebuildSpec(selector=OLD, set_labels=NEW, hook="convert")


@pytest.fixture(autouse=True)
def enable_staging(monkeypatch):
    traits = replace(DRIVERS[DriverName.STANDIN], can_stage=True)
    monkeypatch.setitem(DRIVERS, DriverName.STANDIN, traits)


async def wait_for_staged_move(region, operation_id):
    while not (await region.get_operation(operation_id)).staged_move_count:
        await asyncio.sleep(0.001)


async def pause_while_staging(region, spec):
    """Return the ID of the paused operation, and its staged moves."""
    operation_id = await region.submit_operation(spec)
    await wait_for_staged_move(region, operation_id)
    await region.control_operation(operation_id, "pause")
    await asyncio.sleep(5)
    return operation_id, [move for move in await region.list_moves() if move.phase == "staged"]


async def list_timelines(region):
    """Return each move with the time of each of its events, by name."""
    moves = [
        await region.call_admin(lambda api, move=move: api.moves.get_move(move.id))
        for move in await region.list_moves()
    ]
    return [(move, {entry.event: entry.time for entry in move.timeline}) for move in moves]


def count_pairs(moves):
    return Counter((move.source, move.target) for move in moves if move.phase == "succeeded")


@simulate_region([20, 20, 20, 0])
async def test_old_spare_is_converted_first_and_each_tenant_moves_once(region):
    view = await region.run_operation(CAMPAIGN)
    assert [server for _, server in region.hook_calls] == ["db-3", "db-0", "db-1", "db-2"]
    assert (view.succeeded_move_count, view.rolled_back_move_count) == (60, 0)
    assert await region.get_server_fields("tenant_count") == [20, 20, 0, 20]
    assert await region.get_server_fields("is_spare") == [False, False, True, False]
    assert (await region.run_operation(admin.RebalanceSpec())).succeeded_move_count == 0
    await region.run_operation(admin.FillSpec(servers=["db-2"]))
    assert await region.get_server_fields("tenant_count") == pytest.approx([15] * 4, abs=1)


@simulate_region([20, 0], file_count=100, orchestrator_settings={"rebalancer_enabled": True})
async def test_marked_spare_stays_empty_and_is_replaced_by_the_rebuilt_server(region):
    def mark_spare(name):
        update = admin.ServerUpdate(is_spare=True)
        return region.call_admin(lambda api: api.servers.update_server(name, update))

    with pytest.raises(RefusedError, match="not empty"):
        await mark_spare("db-0")
    await mark_spare("db-1")
    await asyncio.sleep(120)
    assert await region.get_server_fields("tenant_count") == [20, 0]
    await region.run_operation(admin.RebuildSpec(servers=["db-0"]))
    await asyncio.sleep(120)
    assert await region.get_server_fields("tenant_count") == [0, 20]


@simulate_region([30, 0], orchestrator_settings={"max_concurrent_cutovers": 2})
async def test_drain_stages_every_tenant_before_two_cut_over_at_a_time(region):
    await region.run_operation(admin.DrainSpec(servers=["db-0"]))
    timelines = [times for _, times in await list_timelines(region)]
    assert len(timelines) == 30
    assert max(times["staged"] for times in timelines) <= min(t["copying"] for t in timelines)
    for start in (times["copying"] for times in timelines):
        assert sum(t["copying"] <= start < t["handed_off"] for t in timelines) <= 2


@simulate_region([12] * 4)
async def test_campaign_without_a_spare_stages_all_but_its_first_drain(region):
    await region.run_operation(CAMPAIGN)
    unstaged = [move for move, times in await list_timelines(region) if "staged" not in times]
    assert Counter(move.source for move in unstaged) == {"db-0": 12}
    assert await region.get_server_fields("tenant_count") == pytest.approx([12] * 4, abs=1)
    assert not any(await region.get_server_fields("is_spare"))


@simulate_region([30] * 4 + [0, 0])
async def test_two_chains_survive_restarts_of_every_orchestrator(region):
    operation_id = await region.submit_operation(replace(CAMPAIGN, max_unavailable=2))
    phases = set()
    for phase in ("copying", "cutting_over", "copying"):
        while phase not in phases:
            await asyncio.sleep(0.005)
            phases = set((await region.get_operation(operation_id)).staging_phases.values())
        for node in region.orchestrators:
            node.kill()
            node.start()
        phases = set()
    view = await region.wait_for_state(operation_id, "succeeded")
    assert view.succeeded_move_count == 120
    assert all("staged" in times for _, times in await list_timelines(region))
    assert sum(await region.get_server_fields("is_spare")) == 2


@simulate_region([40, 40, 0])
async def test_cancel_removes_the_staged_copies_of_a_paused_campaign(region):
    operation_id, staged = await pause_while_staging(region, CAMPAIGN)
    view = await region.get_operation(operation_id)
    assert (view.staged_move_count, view.succeeded_move_count) == (len(staged), 0)
    assert view.bottleneck == f"the copies to db-2 ({len(staged)} staged)"
    await region.control_operation(operation_id, "cancel")
    await asyncio.sleep(10)
    assert {move.phase for move in await region.list_moves()} == {"rolled_back"}
    assert await region.get_server_fields("reserved_file_count") == [0, 0, 0]
    await region.run_operation(admin.MoveSpec(tenant="t0-0", target="db-2"))


@simulate_region([40, 40, 0])
async def test_staged_tenants_can_be_moved_and_deleted_and_new_ones_go_elsewhere(region):
    operation_id, staged = await pause_while_staging(region, admin.RebuildSpec(servers=["db-0"]))
    await region.run_operation(admin.MoveSpec(tenant=staged[0].tenant, target="db-1"))
    await region.retry_admin_call(lambda api: api.tenants.delete_tenant(staged[1].tenant))
    await region.call_admin(lambda api: api.tenants.create_tenants([admin.TenantSpec(name="new")]))
    assert await region.get_server_fields("tenant_count") == [38, 42, 0]
    await region.control_operation(operation_id, "resume")
    await region.wait_for_state(operation_id, "succeeded")
    assert await region.get_server_fields("tenant_count") == pytest.approx([27] * 3, abs=2)


@simulate_region([10, 10, 10, 0])
async def test_pinned_tenant_holds_only_its_own_server(region):
    def set_pinned(is_pinned):
        update = admin.TenantUpdate(pinned=is_pinned)
        return region.call_admin(lambda api: api.tenants.update_tenant("t0-0", update))

    await set_pinned(True)
    operation_id = await region.submit_operation(CAMPAIGN)
    await asyncio.sleep(60)
    view = await region.wait_for_state(operation_id, "blocked")
    assert "t0-0" in view.blocked_reason
    assert await region.get_server_fields("labels") == [OLD, NEW, NEW, NEW]
    await set_pinned(False)
    await region.wait_for_state(operation_id, "succeeded")


@simulate_region([40, 40, 0])
async def test_drain_continues_elsewhere_if_its_target_is_cordoned(region):
    operation_id, _ = await pause_while_staging(region, admin.DrainSpec(servers=["db-0"]))
    await region.call_admin(lambda api: api.servers.cordon_servers(["db-2"]))
    await region.control_operation(operation_id, "resume")
    await region.wait_for_state(operation_id, "succeeded")
    assert await region.get_server_fields("tenant_count") == [0, 80, 0]


@simulate_region([40, 40, 0])
async def test_chain_gives_up_a_target_that_stays_down(region):
    operation_id, _ = await pause_while_staging(region, admin.RebuildSpec(servers=["db-0"]))
    region.members[2].kill()
    await region.control_operation(operation_id, "resume")
    view = await region.wait_for_state(operation_id, "blocked")
    assert "db-2" in view.blocked_reason
    await asyncio.sleep(330)
    assert (await region.get_server_fields("tenant_count"))[1] > 40
    region.members[2].start()
    await region.wait_for_state(operation_id, "succeeded")


@simulate_region([10, 10, 10, 0])
async def test_canary_keeps_the_spare_and_checks_each_converted_server(region):
    spec = admin.RebuildSpec(servers=["db-0", "db-1", "db-2"], pause_after=1, health_hook="health")
    view = await region.run_operation(spec, "paused")
    assert await region.get_server_fields("tenant_count") == [0, 10, 10, 10]
    await region.control_operation(view.id, "resume")
    view = await region.wait_for_state(view.id, "succeeded")
    assert view.succeeded_move_count == 30
    assert region.hook_calls == [("health", f"db-{index}") for index in range(3)]


@simulate_region([10, 10, 10, 0])
async def test_dry_run_has_the_moves_of_the_campaign(region):
    plan = await region.call_admin(lambda api: api.operations.preview_operation(CAMPAIGN))
    await region.run_operation(CAMPAIGN)
    planned = Counter((move.source, move.target) for move in plan.moves)
    assert planned == count_pairs(await region.list_moves())


@simulate_region([40, 40, 40, 40, 0], file_count=20)
async def test_dry_run_forecasts_the_duration_from_the_rates_of_an_earlier_rebuild(region):
    region.hook_durations = [1.0] * 4
    spare = admin.ServerUpdate(is_spare=True)
    await region.call_admin(lambda api: api.servers.update_server("db-4", spare))
    await region.run_operation(admin.RebuildSpec(servers=["db-0"], hook="convert"))
    for node in region.orchestrators:
        node.kill()
        node.start()
    spec = admin.RebuildSpec(servers=["db-1", "db-2", "db-3"], hook="convert")
    await asyncio.sleep(20)
    plan = await region.call_admin(lambda api: api.operations.preview_operation(spec))
    view = await region.run_operation(spec)
    seconds = (view.finished_at - view.created_at).total_seconds()
    assert plan.estimated_duration_seconds == pytest.approx(seconds, rel=0.2)


@simulate_region([8] * 9 + [0])
async def test_one_spare_gets_further_chains_and_is_replaced(region):
    region.hook_durations = [30.0] * 9
    spec = admin.RebuildSpec(
        servers=[f"db-{index}" for index in range(9)], hook="convert", max_unavailable=3
    )
    view = await region.run_operation(spec)
    assert (view.finished_at - view.created_at).total_seconds() < 4 * 30
    assert sum(await region.get_server_fields("is_spare")) == 1
    assert sorted(await region.get_server_fields("tenant_count")) == [0] + [8] * 9


@simulate_region([200, 1, 0], max_inbound_moves=1)
async def test_change_of_another_server_does_not_make_a_chain_plan_again(region):
    with (
        mock.patch.object(rounds, "MIN_PLAN_LIFETIME_SECONDS", 0.1),
        mock.patch.object(drain, "plan_drain", wraps=drain.plan_drain) as plan_drain,
    ):
        operation_id = await region.submit_operation(admin.RebuildSpec(servers=["db-0"]))
        await wait_for_staged_move(region, operation_id)
        await region.update_server("db-1", max_tenants=100)
        await region.wait_for_state(operation_id, "succeeded")
    assert plan_drain.call_count == 1


STAGING_FAILPOINTS = [
    "orchestrator.before_staging_sync",
    "orchestrator.after_staging_sync",
    "orchestrator.before_staging_cutovers",
    "orchestrator.before_resume",
    "orchestrator.after_resume",
]


def inject_faults(region, list_faulted_nodes):
    """Cut the power of `list_faulted_nodes(node)` once at each failpoint. Return those unused."""
    remaining = set(STAGING_FAILPOINTS)

    # A power loss cancels the callbacks in its node's context.
    context = contextvars.copy_context()

    def handle_failpoint(node, name):
        if name in remaining:
            remaining.remove(name)
            for faulted_node in list_faulted_nodes(node):
                region.loop.call_later(1, faulted_node.start, context=context)
                faulted_node.cut_power()

    region.handle_failpoint = handle_failpoint
    return remaining


@simulate_region([10, 10, 0])
async def test_campaign_survives_its_orchestrators_crash_in_each_step(region):
    remaining = inject_faults(region, lambda node: [node])
    view = await region.run_operation(CAMPAIGN)
    assert not remaining
    assert (view.succeeded_move_count, view.rolled_back_move_count) == (20, 0)


@simulate_region([10, 10, 0])
async def test_campaign_survives_power_losses_of_servers_and_catalog_in_each_step(region):
    remaining = inject_faults(region, lambda _: [region.catalog, *region.members])
    view = await region.run_operation(CAMPAIGN)
    assert not remaining
    assert view.succeeded_move_count == 20
    assert await region.get_server_fields("tenant_count") == [10, 0, 10]


async def restore_catalog(region, snapshot):
    region.catalog.kill()
    region.catalog.replace_disk(snapshot)
    region.catalog.start()
    await asyncio.sleep(30)
    update = admin.RegionUpdate(moves_paused=False)
    await region.retry_admin_call(lambda api: api.region_admin.update_region(update))


@simulate_region([40, 10, 0])
async def test_lost_catalog_leaves_no_staged_copy(region):
    await pause_while_staging(region, CAMPAIGN)
    await restore_catalog(region, None)
    await asyncio.sleep(10)
    assert await region.get_server_fields("reserved_file_count") == [0, 0, 0]
    await region.run_operation(CAMPAIGN)


@simulate_region([40, 10, 0])
async def test_catalog_from_during_staging_finishes_the_drain(region):
    operation_id, _ = await pause_while_staging(region, admin.DrainSpec(servers=["db-0"]))
    snapshot = region.catalog.snapshot_disk()
    await region.control_operation(operation_id, "resume")
    while not (await region.get_operation(operation_id)).succeeded_move_count:
        await asyncio.sleep(0.001)
    await restore_catalog(region, snapshot)
    await region.control_operation(operation_id, "resume")
    view = await region.wait_for_state(operation_id, "succeeded")
    assert not view.staging_phases
    assert (await region.get_server_fields("tenant_count"))[0] == 0


@simulate_region([40, 0])
async def test_staged_tenants_cut_over_although_the_target_refuses_the_others(region):
    accepted = {f"t0-{index}" for index in range(20)}
    with fail_copies(lambda move: move.tenant not in accepted, "target"):
        operation_id = await region.submit_operation(admin.DrainSpec(servers=["db-0"]))
        await asyncio.sleep(30)
        view = await region.get_operation(operation_id)
        assert view.succeeded_move_count > 0
        assert view.staged_move_count == 0
    await region.wait_for_state(operation_id, "succeeded")


@simulate_region([40, 0])
async def test_tenants_that_keep_failing_do_not_delay_the_cutovers_of_the_others(region):
    accepted = {f"t0-{index}" for index in range(10)}
    with fail_copies(lambda move: move.tenant not in accepted, "tenant"):
        operation_id = await region.submit_operation(admin.DrainSpec(servers=["db-0"]))
        await asyncio.sleep(12)
        assert await region.get_server_fields("tenant_count") == [30, 10]
    await region.wait_for_state(operation_id, "succeeded")


@simulate_region([100, 0])
async def test_failing_cutovers_discard_few_staged_copies(region):
    with fail_copies(lambda move: move.run_number > 0, "target"):
        operation_id = await region.submit_operation(admin.DrainSpec(servers=["db-0"]))
        await asyncio.sleep(10)
        assert 50 < (await region.get_operation(operation_id)).staged_move_count < 100
    await region.wait_for_state(operation_id, "succeeded")


@simulate_region([20, 20, 20, 0])
async def test_campaign_keeps_its_chain_if_every_server_lacks_a_standby(region):
    async with report_standbys(1, 1, 1, 1):
        await region.run_operation(CAMPAIGN)
    assert ["staged" in times for _, times in await list_timelines(region)] == [True] * 60


@simulate_region([20, 0, 1])
async def test_drain_gives_up_a_staging_target_with_fewer_standbys_than_its_source(region):
    spec = admin.DrainSpec(servers=["db-0"])
    operation_id, staged = await pause_while_staging(region, spec)
    assert {move.target for move in staged} == {"db-1"}
    async with report_standbys(2, 1, 2):
        await asyncio.sleep(120)
        await region.control_operation(operation_id, "resume")
        await region.wait_for_state(operation_id, "succeeded")
    assert await region.get_server_fields("tenant_count") == [0, 0, 21]


def test_staged_bytes_are_not_counted_against_the_free_disk_space_again():
    running = Reservation("move-1", is_move=True, footprint=Footprint(1, 100))
    capacity = CapacityRecord(reservations={"a.2": running}, staged=Footprint(5, 5000))
    assert count_unwritten_bytes(capacity) == 100
