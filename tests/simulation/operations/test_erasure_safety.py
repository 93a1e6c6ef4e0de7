"""A drain or rebuild reports only what holds, also beside other operations and failing hooks."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tenantshift.catalog.servers import get_server_keys, start_next_incarnation
from tenantshift.handoff.records import SealSet
from tenantshift.protocol.admin import (
    DrainSpec,
    RebuildSpec,
    RegionUpdate,
    TenantUpdate,
)
from tenantshift.protocol.errors import RefusedError
from tests.simulation.operations.region import simulate_region

CAMPAIGN = RebuildSpec(servers=["db-0", "db-1", "db-2"], hook="convert", max_draining=1)


async def wait_for_hook(region):
    async def check_started():
        assert region.hook_calls

    await region.wait_until_passing(check_started)


@simulate_region([2] * 4)
async def test_drain_of_pending_campaign_server_is_refused(region):
    campaign = await region.run_operation(replace(CAMPAIGN, pause_after=1), "paused")
    with pytest.raises(RefusedError, match=campaign.id):
        await region.submit_operation(DrainSpec(servers=["db-2"]))


@simulate_region([2] * 4)
async def test_drain_is_cancelled_if_later_campaign_will_refill_its_server(region):
    drain_id = await region.submit_operation(DrainSpec(servers=["db-2"]))
    await region.control_operation(drain_id, "pause")
    campaign = await region.run_operation(replace(CAMPAIGN, pause_after=1), "paused")
    await region.control_operation(drain_id, "resume")
    assert campaign.id in str(await region.wait_for_state(drain_id, "cancelled"))


@simulate_region([2] * 2)
async def test_drain_of_drained_server_repeats_the_seal(region):
    await region.run_operation(DrainSpec(servers=["db-0"]))
    with mock.patch.object(SealSet, "check", side_effect=RefusedError("unmanaged database")):
        view = await region.run_operation(DrainSpec(servers=["db-0"]), "blocked")
        assert "unmanaged database" in view.blocked_reason
        assert await region.get_server_fields("state") == ["draining", "active"]
    await region.wait_for_state(view.id, "succeeded")


@simulate_region([2] * 2)
async def test_drain_after_failed_conversion_repeats_the_seal(region):
    region.failing_hooks = {"convert"}
    campaign = await region.run_operation(replace(CAMPAIGN, servers=["db-0"]), "paused")
    await region.control_operation(campaign.id, "cancel")
    with mock.patch.object(SealSet, "check", side_effect=RefusedError("unmanaged database")):
        view = await region.run_operation(DrainSpec(servers=["db-0"]), "blocked")
    await region.wait_for_state(view.id, "succeeded")


@simulate_region([2] * 2)
async def test_hook_runs_again_if_incarnation_changes_before_it_succeeds(region):
    region.hook_durations = [1000]
    operation_id = await region.submit_operation(replace(CAMPAIGN, servers=["db-0"]))
    await wait_for_hook(region)
    await region.call_admin(  # As when a member restarts with the disk that the hook has erased.
        lambda api: api.core.catalog.transact(
            get_server_keys("db-0"), lambda transaction: start_next_incarnation(transaction, "db-0")
        )
    )
    await region.wait_for_state(operation_id, "succeeded")
    assert region.hook_calls == [("convert", "db-0")] * 2


async def lose_catalog_during_hook(region, hook_seconds=10):
    """The hook `convert` of db-0 succeeds `hook_seconds` after its start."""
    region.hook_durations = [hook_seconds]
    await region.submit_operation(RebuildSpec(servers=["db-0"], hook="convert"))
    await wait_for_hook(region)
    region.catalog.kill()
    region.catalog.replace_disk(None)
    region.catalog.start()
    await asyncio.sleep(30)
    update = RegionUpdate(moves_paused=False)
    await region.retry_admin_call(lambda api: api.region_admin.update_region(update))
    assert await region.get_server_fields("state") == ["drained", "active"]


async def assert_hooks_after_rebuild(region, hook, expected_hooks):
    await region.run_operation(RebuildSpec(servers=["db-0"], hook=hook))
    assert region.hook_calls == [(name, "db-0") for name in expected_hooks]


@simulate_region([2] * 2)
async def test_rebuild_after_catalog_loss_runs_another_hook(region):
    """core-13"""
    await lose_catalog_during_hook(region)
    await assert_hooks_after_rebuild(region, "upgrade", ["convert", "upgrade"])


@simulate_region([2] * 2)
async def test_rebuild_after_catalog_loss_runs_its_hook_after_a_running_one(region):
    await lose_catalog_during_hook(region, hook_seconds=50)
    await assert_hooks_after_rebuild(region, "upgrade", ["convert", "upgrade"])


@simulate_region([2] * 2)
async def test_rebuild_after_catalog_loss_does_not_repeat_a_succeeded_hook(region):
    await lose_catalog_during_hook(region)
    await assert_hooks_after_rebuild(region, "convert", ["convert"])


@simulate_region([2] * 2)
async def test_succeeded_hook_runs_again_after_another_has_failed(region):
    await lose_catalog_during_hook(region)
    region.failing_hooks = {"upgrade"}
    campaign = await region.run_operation(RebuildSpec(servers=["db-0"], hook="upgrade"), "paused")
    await region.control_operation(campaign.id, "cancel")
    await region.wait_for_state(campaign.id, "cancelled")
    await assert_hooks_after_rebuild(region, "convert", ["convert", "upgrade", "convert"])


@simulate_region([6] * 4)
async def test_first_failure_of_slow_health_hook_pauses_campaign(region):
    region.failing_hooks, region.hook_durations = {"health"}, [0.5, 30, 5]
    await region.run_operation(replace(CAMPAIGN, health_hook="health"), "paused")
    assert region.hook_calls.count(("health", "db-0")) == 1


@simulate_region([0, 0, 0, 2])
async def test_health_hook_checks_converted_server_without_tenants(region):
    region.failing_hooks = {"health"}
    await region.run_operation(replace(CAMPAIGN, health_hook="health"), "paused")
    assert ("convert", "db-2") not in region.hook_calls


@simulate_region([2] * 4)
async def test_concurrent_equal_rebuilds_start_one_campaign(region):
    submissions = [region.submit_operation(CAMPAIGN) for _ in range(4)]
    results = await asyncio.gather(*submissions, return_exceptions=True)
    operation_ids = [result for result in results if not isinstance(result, RefusedError)]
    assert len(set(operation_ids)) == 1
    await region.wait_for_state(operation_ids[0], "succeeded")


@simulate_region([2] * 3)
async def test_blocked_reason_ends_with_its_cause(region):
    """The commit of `drained` cancels the workflow, which therefore cannot clear its blocker."""
    await region.call_admin(
        lambda api: api.tenants.update_tenant("t1-0", TenantUpdate(pinned=True))
    )
    spec = replace(CAMPAIGN, servers=["db-0", "db-1"], max_draining=1)
    with mock.patch.object(SealSet, "check", side_effect=RefusedError("unmanaged database")):
        view = await region.run_operation(spec, "blocked")
        assert "unmanaged database" in view.blocked_reason
    await asyncio.sleep(120)
    assert "pinned" in (await region.wait_for_state(view.id, "blocked")).blocked_reason
