"""Tenants are created, moved and deleted, and limits change, under the simulation's faults."""

import asyncio
import contextlib

import pytest

from tenantshift.protocol import admin
from tenantshift.protocol.errors import TenantshiftError
from tests.simulation.faults import FaultInjector
from tests.simulation.fleet import SERVER_NAMES
from tests.unit.orchestrator.region import simulate

FAULT_PHASE_SECONDS = 15


class TenantDriver:
    """Creates tenants one after another, and remembers which must and must not exist."""

    def __init__(self, region):
        self._region = region
        self._random = region.fleet.random
        self._tenant_count = 0
        self.expected_existence = {}

    async def run(self):
        while True:
            await asyncio.sleep(self._random.expovariate(2))
            self._tenant_count += 1
            with contextlib.suppress(TenantshiftError):
                await self._run_lifecycle(f"tenant-{self._tenant_count}")

    async def _run_lifecycle(self, name):
        region, random = self._region, self._random
        source, target = random.sample(SERVER_NAMES, 2)
        if (await region.create_tenant(name, server=source, file_count=2)).errors:
            return
        self.expected_existence[name] = True
        with contextlib.suppress(TenantshiftError):
            await region.start_move(name, source, target)
        if random.random() < 0.2:
            update = admin.ServerUpdate(max_inbound_moves=random.randint(1, 8))
            await region.call("servers.update_server", target, update)
        await asyncio.sleep(random.random() * 0.05)
        if random.random() < 0.7:
            del self.expected_existence[name]
            await region.call("tenants.delete_tenant", name)
            self.expected_existence[name] = False


@pytest.mark.parametrize(
    "seed",
    [*range(10), *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(10, 500))],
)
@simulate
async def test_acknowledged_creations_and_deletions_hold(region, seed):
    injector, driver = FaultInjector(region.fleet), TenantDriver(region)
    tasks = [asyncio.create_task(activity.run()) for activity in (injector, driver, driver, driver)]
    done, _ = await asyncio.wait(tasks, timeout=FAULT_PHASE_SECONDS)
    for task in tasks:
        task.result() if task in done else task.cancel()
    injector.repair_all()
    await asyncio.sleep(max(2, region.fleet.network.last_delivery_time - region.fleet.loop.time()))
    await region.wait_until_consistent()
    routes = await region.list_routes()
    assert {name: name in routes for name in driver.expected_existence} == driver.expected_existence
