import asyncio
import itertools
from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from tenantshift.handoff.records import ImportStarted
from tenantshift.orchestrator.operations import balancing, reported_fleet
from tenantshift.orchestrator.operations.campaign import CampaignWorkflow
from tenantshift.orchestrator.operations.context import OperationContext
from tenantshift.orchestrator.operations.server_states import claim_server
from tenantshift.planner.campaign import Stage
from tenantshift.planner.fleet import Plan, Server
from tenantshift.protocol.admin import (
    DrainSpec,
    FillSpec,
    RebuildSpec,
    ServerUpdate,
    TenantSpec,
    TenantUpdate,
)
from tenantshift.protocol.errors import InvalidRequestError, RefusedError
from tests.simulation.operations.region import simulate_region

OLD, NEW = {"platform": "old"}, {"platform": "new"}
CAMPAIGN = RebuildSpec(selector=OLD, set_labels=NEW, hook="convert")


@simulate_region([20] * 50, file_count=19, file_budget=496)
async def test_full_fleet_converts_across_restarts_of_every_orchestrator(region):
    assert min(await region.get_server_fields("file_count")) >= 0.9 * 496
    operation_id = await region.submit_operation(
        replace(CAMPAIGN, max_unavailable=2, max_draining=2)
    )
    for _ in range(3):
        await asyncio.sleep(4)
        states = await region.get_server_fields("state")
        assert states.count("active") >= 48
        assert not (await region.get_operation(operation_id)).state.is_final
        for node in region.orchestrators:
            node.kill()
            node.start()
    view = await region.wait_for_state(operation_id, "succeeded")
    assert view.succeeded_move_count <= 1.1 * 1000
    assert await region.get_server_fields("labels") == [NEW] * 50
    assert await region.get_server_fields("incarnation") == [2] * 50
    assert await region.get_server_fields("tenant_count") == pytest.approx([20] * 50, abs=2)


@simulate_region([6] * 4)
async def test_campaign_pauses_after_its_canary_and_resumes(region):
    spec = replace(CAMPAIGN, pause_after=1, health_hook="health")
    view = await region.run_operation(spec, "paused")
    assert region.hook_calls == [("convert", "db-0"), ("health", "db-0")]
    assert await region.get_server_fields("labels") == [NEW, OLD, OLD, OLD]
    assert (await region.get_server_fields("tenant_count"))[0] == 6
    assert await region.submit_operation(spec) == view.id
    with pytest.raises(RefusedError, match=view.id):
        await region.submit_operation(RebuildSpec(servers=["db-2"]))
    await region.control_operation(view.id, "resume")
    await region.wait_for_state(view.id, "succeeded")
    assert len(region.hook_calls) == len(set(region.hook_calls)) == 8
    assert (await region.run_operation(spec)).succeeded_move_count == 0


@simulate_region([6] * 4)
async def test_half_finished_campaign_can_be_reversed(region):
    view = await region.run_operation(replace(CAMPAIGN, pause_after=2), "paused")
    await region.control_operation(view.id, "cancel")
    await region.run_operation(replace(CAMPAIGN, selector=NEW, set_labels=OLD))
    assert await region.get_server_fields("labels") == [OLD] * 4
    assert await region.get_server_fields("incarnation") == [3, 3, 1, 1]


@simulate_region([4] * 3)
async def test_failed_conversion_pauses_and_is_retried(region):
    region.failing_hooks = {"convert"}
    view = await region.run_operation(CAMPAIGN, "paused")
    assert "hook convert failed on db-0" in view.blocked_reason
    await asyncio.sleep(30)
    assert region.hook_calls == [("convert", "db-0")]
    with pytest.raises(RefusedError):
        await region.call_admin(lambda api: api.servers.uncordon_servers(["db-0"]))
    region.failing_hooks = set()
    await region.control_operation(view.id, "resume")
    await region.wait_for_state(view.id, "succeeded")


@simulate_region([4] * 3)
async def test_new_rebuild_finishes_the_failed_conversion_of_a_cancelled_one(region):
    region.failing_hooks = {"convert"}
    view = await region.run_operation(CAMPAIGN, "paused")
    await region.control_operation(view.id, "cancel")
    await region.run_operation(RebuildSpec(servers=["db-0"]))
    assert await region.get_server_fields("tenant_count") == [4] * 3


@simulate_region([4] * 3)
async def test_running_conversion_completes_after_a_cancel(region):
    operation_id = await region.submit_operation(CAMPAIGN)
    while not region.hook_calls:
        await asyncio.sleep(0.05)
    await region.control_operation(operation_id, "cancel")
    await asyncio.sleep(10)
    assert await region.get_server_fields("state") == ["active"] * 3
    assert await region.get_server_fields("labels") == [NEW, OLD, OLD]


@simulate_region([4] * 4)
async def test_failed_health_hook_pauses_before_another_drain_starts(region):
    region.failing_hooks = {"health"}
    view = await region.run_operation(replace(CAMPAIGN, health_hook="health"), "paused")
    assert "hook health failed on db-0" in view.blocked_reason
    await asyncio.sleep(30)
    assert await region.get_server_fields("labels") == [NEW, NEW, OLD, OLD]
    assert await region.get_server_fields("state") == ["active"] * 4


@simulate_region([2] * 3)
async def test_repeated_rollbacks_block_the_campaign_until_their_cause_ends(region):
    with mock.patch.object(ImportStarted, "check", side_effect=RefusedError("injected failure")):
        view = await region.run_operation(CAMPAIGN, "blocked")
    assert "injected failure" in view.blocked_reason
    assert await region.get_server_fields("incarnation") == [1] * 3
    await region.wait_for_state(view.id, "succeeded")


@simulate_region([4] * 3, max_tenants=5)
async def test_campaign_without_capacity_drains_nothing(region):
    view = await region.run_operation(CAMPAIGN, "blocked")
    assert "2 tenants" in view.blocked_reason
    assert await region.get_server_fields("state") == ["active"] * 3


@simulate_region([1, 1])
async def test_invalid_campaigns_are_refused(region):
    for changes in ({"hook": "unknown"}, {"health_hook": "convert"}, {"servers": ["db-0"]}):
        with pytest.raises(InvalidRequestError):
            await region.submit_operation(replace(CAMPAIGN, **changes))


@simulate_region([2] * 3, max_outbound_moves=0)
async def test_no_drain_reports_success_for_a_server_that_a_campaign_will_refill(region):
    drain = DrainSpec(servers=["db-0"])
    drain_id = await region.submit_operation(drain)
    campaign = await region.run_operation(RebuildSpec(servers=["db-0"]), "blocked")
    await region.wait_for_state(drain_id, "cancelled")
    with pytest.raises(RefusedError, match=campaign.id):
        await region.submit_operation(drain)


@simulate_region([2] * 3, max_outbound_moves=0)
async def test_stale_orchestrator_cannot_exceed_max_unavailable(region):
    view = await region.run_operation(CAMPAIGN, "blocked")
    await region.call_admin(lambda api: claim_server(api.core.catalog, "db-1", view.id))
    assert await region.get_server_fields("state") == ["draining", "active", "active"]


@simulate_region([2] * 4)
async def test_step_with_a_stale_record_does_not_cancel_the_campaign(region):
    operation_id = await region.submit_operation(CAMPAIGN)

    async def run_delayed_step(api):
        context, mirror = OperationContext(api.core), api.core.catalog.mirror
        await api.core.catalog.synchronize_mirror()
        record = context.operations[operation_id]
        await mirror.wait_until(lambda: api.core.fleet.servers["db-0"].labels == NEW)
        stale_record = replace(record, stages=record.stages | {"db-0": Stage.DRAINING})
        await CampaignWorkflow(context).run_step(stale_record)

    await region.call_admin(run_delayed_step)
    await region.wait_for_state(operation_id, "succeeded")


@simulate_region([6, 0], file_count=20)
async def test_refill_waits_for_heartbeats_that_a_restarted_orchestrator_lacks(region):
    source = region.members[0]
    source.process.pause()
    for node in region.orchestrators:
        node.kill()
        node.start()
    await asyncio.sleep(1.5)
    asyncio.get_running_loop().call_later(1, source.process.resume)
    await region.run_operation(FillSpec(servers=["db-1"]))
    assert await region.get_server_fields("tenant_count") == [3, 3]


@simulate_region([12] * 6, file_count=20)
async def test_stalled_drain_does_not_delay_the_refill_of_other_servers(region):
    await region.update_server("db-0", max_outbound_moves=0)
    spec = RebuildSpec(servers=["db-0", "db-1"], max_unavailable=2)
    operation_id = await region.submit_operation(spec)
    await asyncio.sleep(20)
    assert (await region.get_server_fields("tenant_count"))[:2] == pytest.approx([12, 12], abs=1)
    await region.update_server("db-0", max_outbound_moves=16)
    view = await region.wait_for_state(operation_id, "succeeded")
    assert await region.get_server_fields("tenant_count") == pytest.approx([12] * 6, abs=1)
    assert view.succeeded_move_count <= 4 * 12 + 2


@simulate_region([8] * 9, file_count=20)
async def test_drains_overlap_although_one_server_is_sealed_at_a_time(region):
    operation_id = await region.submit_operation(replace(CAMPAIGN, max_draining=3))
    withdrawn_counts, restart_times = [], itertools.count(1)
    while not (await region.get_operation(operation_id)).state.is_final:
        states = await region.get_server_fields("state")
        assert states.count("drained") + states.count("rebuilding") <= 1
        withdrawn_counts.append(9 - states.count("active"))
        if next(restart_times) % 50 == 0:
            for node in region.orchestrators:
                node.kill()
                node.start()
        await asyncio.sleep(0.02)
    assert max(withdrawn_counts) == 3
    assert await region.get_server_fields("labels") == [NEW] * 9
    assert await region.get_server_fields("tenant_count") == [8] * 9


@simulate_region([8] * 9, max_tenants=11, max_outbound_moves=0)
async def test_no_extra_drain_starts_without_capacity_for_growth(region):
    await region.run_operation(replace(CAMPAIGN, max_draining=3), "blocked")
    assert (await region.get_server_fields("state")).count("draining") == 1


@simulate_region([60, 60, 60, 60], file_count=5, max_inbound_moves=2)
async def test_slow_target_receives_fewer_tenants_of_a_campaigns_drain(region):
    region.members[1].max_sync_seconds = 0.3
    await region.run_operation(RebuildSpec(servers=["db-0"]))
    counts = Counter(move.target for move in await region.list_moves() if move.source == "db-0")
    assert counts["db-1"] < min(counts["db-2"], counts["db-3"]) / 2


@simulate_region([10] * 3, file_count=20)
async def test_refill_continues_after_rounds_that_leave_a_server_underfilled(region):
    plan_balance, round_numbers = balancing.plan_balance, itertools.count(1)

    def plan_too_few_moves(*arguments, **options):
        plan = yield from plan_balance(*arguments, **options)
        return Plan(plan.moves[:2]) if next(round_numbers) <= 2 else plan

    with mock.patch.object(balancing, "plan_balance", plan_too_few_moves):
        await region.run_operation(RebuildSpec(servers=["db-0"]))
    assert await region.get_server_fields("tenant_count") == pytest.approx([10] * 3, abs=1)


@simulate_region([2] * 4)
async def test_servers_that_tenants_selectors_need_do_not_drain_together(region):
    gold = {"tier": "gold"}
    for index in range(2):
        update = ServerUpdate(set_labels=gold)
        await region.call_admin(
            lambda api, i=index, u=update: api.servers.update_server(f"db-{i}", u)
        )
    tenants = [TenantSpec(name=f"gold-{i}", server=f"db-{i}", selector=gold) for i in range(2)]
    result = await region.call_admin(lambda api: api.tenants.create_tenants(tenants))
    assert not result.errors
    await region.run_operation(RebuildSpec(servers=["db-0", "db-1"], max_unavailable=2))
    assert await region.get_server_fields("incarnation") == [2, 2, 1, 1]


@pytest.fixture
def separate_hosts(monkeypatch):
    """The simulated addresses have no host part."""
    monkeypatch.setattr(reported_fleet, "Server", lambda **fields: Server(**fields | {"hosts": ()}))


@pytest.mark.usefixtures("separate_hosts")
@simulate_region(
    [24] * 9, file_count=49, file_budget=2180, orchestrator_settings={"rebalancer_enabled": True}
)
async def test_two_drains_fill_four_servers_at_once_with_few_moves(region):
    for member in region.members:
        member.max_sync_seconds = 0.2
    operation_id = await region.submit_operation(replace(CAMPAIGN, max_draining=2))
    filled_counts = []
    while not (await region.get_operation(operation_id)).state.is_final:
        servers = await region.retry_admin_call(lambda api: api.servers.list_servers())
        assert sum(server.state != "active" for server in servers) <= 3
        filled_counts.append(sum(s.labels == NEW and s.inbound_move_count > 0 for s in servers))
        await asyncio.sleep(0.2)
    assert max(filled_counts) >= 4
    assert len(await region.list_moves()) <= 1.55 * 9 * 24
    assert await region.get_server_fields("labels") == [NEW] * 9
    assert await region.get_server_fields("tenant_count") == pytest.approx([24] * 9, rel=0.1)


@simulate_region([2] * 18)
async def test_slow_conversions_overlap_up_to_max_unavailable(region):
    region.hook_durations = [60] * 6
    await region.submit_operation(replace(CAMPAIGN, max_unavailable=6))
    await asyncio.sleep(30)
    assert (await region.get_server_fields("state")).count("rebuilding") == 6


@simulate_region([2] * 9)
async def test_blocked_drains_do_not_keep_the_others_from_starting(region):
    for tenant in ("t0-0", "t1-0"):
        update = TenantUpdate(pinned=True)
        await region.call_admin(lambda api, t=tenant, u=update: api.tenants.update_tenant(t, u))
    await region.submit_operation(replace(CAMPAIGN, max_unavailable=3))
    await asyncio.sleep(60)
    assert await region.get_server_fields("labels") == [OLD] * 2 + [NEW] * 7
