"""An old catalog lacks a decision that no server has seen, so no recovery starts."""

import asyncio

import pytest

from tenantshift.protocol import admin
from tenantshift.protocol.commands import CreateTenants, StartImport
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


def test_tenant_is_not_denied_when_the_catalog_forgets_the_end_of_its_creation():
    async def run_scenario(fleet):
        snapshots, row_id, send_request = [], ("new", "table", b"a"), fleet.network.call

        def take_snapshot(node, name):
            if name == "orchestrator.before_finish_creation":
                snapshots.append(fleet.catalog.snapshot_disk())

        def fail_creations(address, request, timeout_seconds):
            is_creation = isinstance(request, CreateTenants)
            return send_request("absent" if is_creation else address, request, timeout_seconds)

        fleet.handle_failpoint = take_snapshot
        await fleet.call_admin(
            lambda api: api.tenants.create_tenants([admin.TenantSpec(name="new")])
        )
        await fleet.write_row(row_id)
        fleet.network.call = fail_creations
        fleet.loop.call_later(2, setattr, fleet.network, "call", send_request)
        fleet.catalog.replace_disk(snapshots[0])
        for node in (fleet.catalog, *fleet.orchestrators, *fleet.app_servers):
            node.kill()
            node.start()
        await asyncio.sleep(0.5)
        await fleet.wait_until_passing(lambda: fleet.read_row(row_id))

    Fleet(seed=0, replica_count=1).run_scenario(run_scenario)
