"""Directed schedules around the conversion and the refill of a server."""

import asyncio

import pytest

from tenantshift.protocol import admin
from tests.simulation.cutover import list_members
from tests.simulation.fleet import TENANT_NAMES, Fleet
from tests.simulation.scenario import check_convergence, submit_operation


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_interrupted_conversion_and_an_old_catalog_cause_no_quarantine(is_power_loss):
    async def run_scenario(fleet):
        (member,) = list_members(fleet, "db-0")
        snapshot = fleet.catalog.snapshot_disk()
        await submit_operation(fleet, admin.DrainSpec(servers=["db-0"]))
        await check_convergence(fleet)

        def interrupt_conversion(node, name):
            if name == "member.after_initialize":
                member.volume.is_full = not is_power_loss
                if is_power_loss:
                    member.cut_power()

        fleet.handle_failpoint = interrupt_conversion
        await submit_operation(fleet, admin.RebuildSpec(servers=["db-0"]))
        await asyncio.sleep(5)
        assert (await fleet.call_admin(lambda api: api.servers.get_server("db-0"))).incarnation == 2

        for node in fleet.nodes:
            node.cut_power()
        fleet.catalog.replace_disk(snapshot)
        fleet.handle_failpoint, member.volume.is_full = lambda node, name: None, False
        for node in fleet.nodes:
            node.start()
        await check_convergence(fleet)

    Fleet(seed=0, replica_count=1).run_scenario(run_scenario)


def test_fill_waits_for_the_only_server_with_tenants():
    async def run_scenario(fleet):
        for tenant in TENANT_NAMES:
            await submit_operation(fleet, admin.MoveSpec(tenant=tenant, target="db-0"))
        await check_convergence(fleet)
        (donor,) = list_members(fleet, "db-0")
        donor.kill()
        operation_id = await submit_operation(fleet, admin.FillSpec(servers=["db-1"]))
        await asyncio.sleep(20)
        view = await fleet.call_admin(lambda api: api.operations.get_operation(operation_id))
        assert "db-0 is unavailable" in (view.blocked_reason or "")

        donor.start()
        await asyncio.sleep(20)
        assert (await fleet.call_admin(lambda api: api.servers.get_server("db-1"))).tenant_count
        await check_convergence(fleet)

    Fleet(seed=0, replica_count=1).run_scenario(run_scenario)
