"""Operations make few moves in small fleets that whole tenants cannot balance well."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tenantshift.orchestrator.operations import cutovers
from tenantshift.protocol import admin
from tests.simulation.operations.generated_fleets import GeneratedRegion
from tests.simulation.operations.test_chains import list_timelines

CAMPAIGN = admin.RebuildSpec(selector={"platform": "old"}, set_labels={"platform": "new"})


@pytest.mark.parametrize(("seed", "server_count", "tenant_count"), [(6, 5, 65), (9, 5, 90)])
def test_fleet_with_hot_tenants_is_left_alone_after_its_rebalance(seed, server_count, tenant_count):
    async def rebalance_repeatedly(region):
        first = await region.run_operation(admin.RebalanceSpec())
        await asyncio.sleep(70)
        await region.run_operation(admin.RebalanceSpec())
        assert await region.count_moves() == first.succeeded_move_count > 0

    settings = {"rebalancer_enabled": True, "rebalancer_cooldown_seconds": 10}
    region = GeneratedRegion(
        seed, server_count, tenant_count, hot_count=seed // 3 + 1, orchestrator_settings=settings
    )
    region.run_with_load(rebalance_repeatedly, can_stage=False)


def test_chain_moves_each_tenant_of_a_fleet_with_hot_tenants_once():
    async def rebuild_balanced_fleet(region):
        update = admin.ServerUpdate(is_spare=True)
        await region.call_admin(lambda api: api.servers.update_server("db-5", update))
        await region.run_operation(admin.RebalanceSpec())
        assert (await region.run_operation(CAMPAIGN)).succeeded_move_count == 95

    region = GeneratedRegion(10, 5, 95, hot_count=1, spare_count=1)
    region.run_with_load(rebuild_balanced_fleet, can_stage=True)


@pytest.mark.parametrize("can_stage", [False, True])
def test_nearly_full_fleet_without_a_spare_needs_few_moves(can_stage):
    async def rebuild_fleet(region):
        await region.run_operation(CAMPAIGN)
        assert await region.count_moves() <= 2.5 * 32

    settings = {"rebalancer_enabled": True}
    region = GeneratedRegion(1, 5, 32, hot_count=2, file_use=0.78, orchestrator_settings=settings)
    region.run_with_load(rebuild_fleet, can_stage=can_stage)


def test_large_tenant_is_the_first_to_cut_over_although_it_is_the_busiest():
    async def drain_server(region):
        await region.run_operation(admin.DrainSpec(servers=["db-0"]))
        resumed_at = {move.tenant: times["copying"] for move, times in await list_timelines(region)}
        assert min(resumed_at, key=resumed_at.get) == large.name

    region = GeneratedRegion(0, 1, 10, spare_count=1)
    large = region.tenants[0] = replace(region.tenants[0], size_bytes=2_000_000)
    region.rates[large.name] = 1000
    with mock.patch.object(cutovers, "LARGE_TENANT_BYTES", 1_000_000):
        region.run_with_load(drain_server, can_stage=True)
