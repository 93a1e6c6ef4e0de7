"""A command that is still in the network when the catalog forgets the decision behind it."""

import asyncio

import pytest

from tenantshift.protocol import admin
from tenantshift.protocol.commands import StartImport
from tenantshift.protocol.errors import CatalogMismatchError
from tests.simulation.cutover import TARGET, TENANT
from tests.simulation.fleet import Fleet
from tests.simulation.scenario import check_convergence, submit_operation


def test_command_of_a_lost_decision_is_refused_after_the_server_confirmed_the_old_catalog():
    async def run_scenario(fleet):
        held_requests, send_request = asyncio.Queue(), fleet.network.call

        def hold_imports(address, request, timeout_seconds):
            if not isinstance(request, StartImport):
                return send_request(address, request, timeout_seconds)
            held_requests.put_nowait((address, request))
            return fleet.loop.create_future()

        async def deliver_request():
            with pytest.raises(CatalogMismatchError):
                await send_request(address, request, 5)

        await check_convergence(fleet)
        snapshot = fleet.catalog.snapshot_disk()
        fleet.network.call = hold_imports
        await submit_operation(fleet, admin.MoveSpec(tenant=TENANT, target=TARGET))
        address, request = await held_requests.get()
        fleet.catalog.cut_power()
        fleet.catalog.replace_disk(snapshot)
        fleet.catalog.start()
        await check_convergence(fleet)

        await fleet.orchestrators[0].process.create_task(deliver_request())
        await check_convergence(fleet)

    Fleet(seed=0, replica_count=1).run_scenario(run_scenario)
