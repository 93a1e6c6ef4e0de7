"""A simulated region of any size, with the calls that the tests of operations use."""

import asyncio
import itertools

from msgspec.structs import force_setattr

from tenantshift.catalog.stores.remote import RemoteStore
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.orchestrator.orchestrator import Orchestrator
from tenantshift.orchestrator.recovery.lost_server import declare_server_lost
from tenantshift.protocol import admin
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.recovery import LossDeclaration
from tests.simulation import nodes
from tests.simulation.fleet import Fleet


class ConfiguredOrchestrator(nodes.Node):
    async def run_program(self):
        settings = OrchestratorSettings(
            **self.common_settings,
            **{"rebalancer_enabled": False} | self.fleet.orchestrator_settings,
            catalog_addresses=("catalog",),
            hooks=dict.fromkeys(("convert", "upgrade", "health"), ("unused",)),
        )
        store = RemoteStore(self.fleet.network, "catalog")
        self.orchestrator = Orchestrator(settings, self.environment, store, self.fleet.run_hook)
        self.listen(self.orchestrator.dispatcher)
        await self.orchestrator.run()


class Region(Fleet):
    """Server `db-I` has the label platform=old and `tenant_counts[I]` tenants named `tI-J`."""

    def __init__(self, tenant_counts, file_count=1, orchestrator_settings=None, **limits):
        super().__init__(seed=0, replica_count=1)
        self.orchestrator_settings = orchestrator_settings or {}
        self.servers = [
            admin.ServerSpec(
                name=f"db-{index}", replica_count=1, labels={"platform": "old"}, **limits
            )
            for index in range(len(tenant_counts))
        ]
        self.tenants = [
            admin.TenantSpec(
                name=f"t{server}-{index}", server=f"db-{server}", file_count=file_count
            )
            for server, count in enumerate(tenant_counts)
            for index in range(count)
        ]
        self.orchestrators = [ConfiguredOrchestrator(self, n) for n in nodes.ORCHESTRATOR_NAMES]
        self.members = [nodes.MemberNode(self, server, 0) for server in self.servers]
        self.nodes = [self.catalog, *self.orchestrators, *self.app_servers, *self.members]
        self.hook_calls = []
        self.failing_hooks = set()
        self.hook_durations = []
        self._operation_numbers = itertools.count()

    async def run_hook(self, name, server, incarnation):
        self.hook_calls.append((name, server))
        await asyncio.sleep(self.hook_durations.pop(0) if self.hook_durations else 0.5)
        if name in self.failing_hooks:
            raise RefusedError(f"hook {name} failed on {server}")

    async def _start_region(self):
        for node in self.nodes:
            node.start()
        for server in self.servers:
            await self.retry_admin_call(lambda api, server=server: api.servers.add_server(server))
        await self.wait_until_passing(self.check_servers_ready)
        await asyncio.sleep(3)
        result = await self.call_admin(lambda api: api.tenants.create_tenants(self.tenants))
        assert not result.errors, list(result.errors.items())[:3]

    async def submit_operation(self, spec):
        requested_id = f"op-{next(self._operation_numbers)}"
        view = await self.call_admin(
            lambda api: api.operations.submit_operation(requested_id, spec)
        )
        return view.id

    async def run_operation(self, spec, expected_state="succeeded"):
        return await self.wait_for_state(await self.submit_operation(spec), expected_state)

    def get_operation(self, operation_id):
        return self.retry_admin_call(lambda api: api.operations.get_operation(operation_id))

    def control_operation(self, operation_id, action):
        return self.call_admin(lambda api: api.operations.control_operation(operation_id, action))

    async def wait_for_state(self, operation_id, expected_state):
        async def check_state():
            view = await self.get_operation(operation_id)
            assert view.state == expected_state, view
            return view

        view = await self.wait_until_passing(check_state)
        await asyncio.sleep(0.1)  # The other orchestrator's mirror catches up.
        return view

    def update_server(self, name, **fields):
        # The checker compares the servers' ledgers with these limits.
        for member in self.members:
            if member.server.name == name:
                for field, value in fields.items():
                    force_setattr(member.server, field, value)
        update = admin.ServerUpdate(**fields)
        return self.call_admin(lambda api: api.servers.update_server(name, update))

    def declare_lost(self, name, tenants):
        declaration = LossDeclaration(incarnation=1, tenants=tenants, is_powered_off=True)
        return self.call_admin(lambda api: declare_server_lost(api.core, name, declaration))

    async def get_server_fields(self, field):
        """Returns `field` of each server, in the order of `tenant_counts`."""
        views = {
            view.name: view
            for view in await self.retry_admin_call(lambda api: api.servers.list_servers())
        }
        return [getattr(views[server.name], field) for server in self.servers]

    async def list_moves(self):
        query = admin.MoveQuery(include_finished=True)
        page = await self.call_admin(lambda api: api.moves.list_moves(query))
        return sorted(page.items, key=lambda move: move.started_at)


def simulate_region(tenant_counts, **options):
    """Turns `async def scenario(region)` into a test that ends with a clean audit."""

    def decorate(scenario):
        async def run_and_audit(region):
            await scenario(region)
            audit = await region.retry_admin_call(lambda api: api.region_admin.run_audit())
            assert audit.mismatches == []

        def run_test(monkeypatch):
            region = Region(tenant_counts, **options)
            monkeypatch.setattr(nodes, "run_hook", region.run_hook)
            region.run_scenario(run_and_audit)

        return run_test

    return decorate
