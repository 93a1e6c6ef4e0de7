"""Directed scenarios on the simulated region: real orchestrators and servers, in virtual time.

The region starts with the tenants t0 and t3 on db-0, t1 on db-1 and t2 on db-2.
"""

import asyncio
import functools
import inspect
import operator

import pytest
from msgspec.structs import replace

from tenantshift.catalog.admission import MoveRequest
from tenantshift.orchestrator.workflows.moves import start_move
from tenantshift.protocol import admin
from tenantshift.protocol.errors import OutcomeUnknownError
from tenantshift.protocol.types import Footprint
from tests.simulation.fleet import Fleet


def simulate(test):
    """Turn `async def test(region, ...)` into an ordinary test. It may have a `seed` parameter."""

    @functools.wraps(test)
    def run_test(**arguments):
        replica_count = arguments.get("replica_count", None if "seed" in arguments else 1)
        fleet = Fleet(arguments.get("seed", 0), replica_count)
        limits = {"file_budget": 1000, "max_inbound_moves": 8, "max_outbound_moves": 8}
        servers = {server.name: replace(server, **limits) for server in fleet.servers}
        fleet.servers = list(servers.values())
        for member in fleet.members:
            member.server = servers[member.server.name]
        fleet.run_scenario(lambda fleet: test(Region(fleet), **arguments))

    run_test.__signature__ = inspect.signature(functools.partial(test, None))
    del run_test.__wrapped__  # Otherwise pytest would run the coroutine function itself.
    return run_test


class Region:
    def __init__(self, fleet):
        self.fleet = fleet

    async def call(self, method_path, *arguments):
        """Call a method of `Services`, such as `tenants.get_tenant`, once."""
        return await self.fleet.call_admin(
            lambda api: operator.attrgetter(method_path)(api)(*arguments)
        )

    async def call_with_core(self, function, *arguments):
        return await self.fleet.call_admin(lambda api: function(api.core, *arguments))

    async def wait_for(self, method_path, *arguments, **expected_fields):
        """Repeat a call until it returns a view with `expected_fields`."""

        async def check_view():
            view = await self.call(method_path, *arguments)
            assert {name: getattr(view, name) for name in expected_fields} == expected_fields, view
            return view

        return await self.fleet.wait_until_passing(check_view)

    async def wait_for_server(self, name, **expected_fields):
        return await self.wait_for("servers.get_server", name, **expected_fields)

    async def wait_for_tenant(self, name, **expected_fields):
        return await self.wait_for("tenants.get_tenant", name, **expected_fields)

    async def wait_for_move(self, move, phase):
        return await self.wait_for("moves.get_move", move.id, phase=phase)

    async def list_routes(self):
        page = await self.wait_for("tenants.list_tenants", admin.TenantQuery())
        return {tenant.name: (tenant.server, tenant.epoch) for tenant in page.items}

    async def delete_without_witness(self, name):
        with pytest.raises(OutcomeUnknownError, match="no server has witnessed"):
            await self.call("tenants.delete_tenant", name)

    async def create_tenant(self, name, **fields):
        return await self.call("tenants.create_tenants", [admin.TenantSpec(name=name, **fields)])

    async def start_move(self, tenant="t0", source="db-0", target="db-1"):
        request = MoveRequest(tenant=tenant, source=source, target=target, footprint=Footprint(10))
        return await self.call_with_core(start_move, request)

    async def move_tenant(self, *arguments):
        return await self.wait_for_move(await self.start_move(*arguments), "succeeded")

    async def write_value(self, tenant="t0"):
        await self.fleet.wait_until_passing(lambda: self.fleet.write_row((tenant, "table", b"key")))

    async def check_value(self, tenant="t0"):
        """The simulation's checker fails unless this reads what `write_value` wrote."""
        await self.fleet.wait_until_passing(lambda: self.fleet.read_row((tenant, "table", b"key")))

    def get_nodes(self, *name_prefixes):
        return [node for node in self.fleet.nodes if node.name.startswith(name_prefixes)]

    def kill(self, *name_prefixes):
        for node in self.get_nodes(*name_prefixes):
            node.kill()

    def start(self, *name_prefixes):
        for node in self.get_nodes(*name_prefixes):
            node.start()

    def restart_catalog(self, snapshot):
        """`snapshot` is the disk that it comes back with, or None for an empty one."""
        self.kill("catalog")
        self.fleet.catalog.replace_disk(snapshot)
        self.start("catalog")

    def arm_failpoint(self, name, action):
        """Call `action(node)` when a node first reaches `name`. Returns a future of that node."""
        reached = asyncio.get_running_loop().create_future()

        def handle_failpoint(node, failpoint):
            if failpoint == name and not reached.done():
                reached.set_result(node)
                action(node)

        self.fleet.handle_failpoint = handle_failpoint
        return asyncio.wait_for(reached, 60)

    async def kill_during_move(self, failpoint, *name_prefixes):
        """Move t0 from db-0 to db-1, and kill processes when the move reaches `failpoint`."""
        await self.write_value()
        reached = self.arm_failpoint(failpoint, lambda node: self.kill(*name_prefixes))
        move = await self.start_move()
        await reached
        return move

    async def wait_for_recovery(self, forget_absent_servers=False):
        """Wait until the catalog has been rebuilt, and resume the moves that this paused."""

        async def check_paused():
            view = await self.call("region_admin.get_region")
            assert view.moves_paused_reason and not view.recovery_reason, view

        await self.fleet.wait_until_passing(check_paused)
        update = admin.RegionUpdate(moves_paused=False, forget_absent_servers=forget_absent_servers)
        await self.wait_for("region_admin.update_region", update)

    async def wait_until_consistent(self):
        await self.wait_for("moves.list_moves", admin.MoveQuery(), items=[])
        await self.wait_for("region_admin.run_audit", mismatches=[])
        for server in await self.wait_for("servers.list_servers"):
            await self.wait_for_server(server.name, reserved_file_count=0, outbound_move_count=0)
