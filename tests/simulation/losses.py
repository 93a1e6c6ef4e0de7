"""Two schedules in which data is given up, and a superseded copy must still take no write."""

import asyncio
import contextlib
import itertools
from functools import partial

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.orchestrator.recovery import lost_server
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.recovery import LossDeclaration
from tests.simulation import scenario
from tests.simulation.cutover import list_members
from tests.simulation.faults import FaultInjector
from tests.simulation.fleet import SERVER_NAMES, TENANT_NAMES, Fleet

WRITE_RATE = 20
DECLARATION_SECONDS = 15.0


def create_loss_fleet(seed, replica_count=None):
    fleet = Fleet(seed, replica_count)
    fleet.has_fence_hook = fleet.random.random() < 0.5
    fleet.checker.may_have_two_writers = lambda tenant: True  # Only acknowledgements count here.
    fleet.is_superseded = lambda tenant, result: False
    return fleet


async def _write_rows(fleet):
    async def write_row(tenant, key):
        is_superseded = fleet.is_superseded  # as of the request's start
        result = await fleet.call_rows(lambda rows: rows.put_row(tenant, "inserts", key, key))
        fleet.checker.acknowledged_write_count += 1
        fleet.checker.require(not is_superseded(tenant, result), f"superseded writer: {result}")

    for number in itertools.count():
        write = write_row(fleet.random.choice(TENANT_NAMES), b"%d" % number)
        fleet.start_background_task(scenario.ignore_product_errors(write))
        await asyncio.sleep(fleet.random.expovariate(WRITE_RATE))


@contextlib.asynccontextmanager
async def _run_activities(fleet, injector):
    send_command = partial(scenario.send_operator_command, send_burst=lambda *_: asyncio.sleep(0))
    activities = [_write_rows(fleet), scenario.repeat_command(fleet, send_command)]
    if fleet.random.random() < 0.5:
        activities.append(injector.run())
    tasks = [asyncio.create_task(activity) for activity in activities]
    yield
    for task in tasks:
        task.result() if task.done() else task.cancel()
    injector.repair_all()


async def run_loss_schedule(fleet):
    """The operator declares a server lost that is only cut off from the orchestrators."""
    random, name = fleet.random, fleet.random.choice(SERVER_NAMES)

    async def declare_lost(api):
        report = await lost_server.build_loss_report(api.core, name)
        tenants = [tenant.name for tenant in report.tenants]
        declaration = LossDeclaration(incarnation=report.incarnation, tenants=tenants)
        await lost_server.declare_server_lost(api.core, name, declaration)

    async def check_removed():
        views = await fleet.call_admin(lambda api: api.servers.list_servers())
        assert name not in [view.name for view in views]

    async with _run_activities(fleet, FaultInjector(fleet, loses_disks=False)):
        await asyncio.sleep(random.uniform(1, 4))
        members = list_members(fleet, name)
        for member in random.sample(members, random.choice([len(members), 1 + len(members) // 2])):
            for other in fleet.orchestrators:
                links = {(member.name, other.name), (other.name, member.name)}
                fleet.network.blocked_links |= links
        deadline, is_lost = fleet.loop.time() + DECLARATION_SECONDS, False
        while not is_lost and fleet.loop.time() < deadline:
            await asyncio.sleep(random.uniform(0, 3))
            with contextlib.suppress(TenantshiftError):
                await fleet.call_admin(declare_lost)
                fleet.is_superseded, is_lost = lambda _, result: result.server == name, True
        await asyncio.sleep(3)
        fleet.network.blocked_links.clear()
    if is_lost:
        await fleet.wait_until_passing(check_removed)


async def run_double_rollback_schedule(fleet):
    """The catalog and a server's only disk return old together, while another server is down."""
    random, injector = fleet.random, FaultInjector(fleet, loses_disks=False)
    restored, absent = random.sample(fleet.members, 2)
    async with _run_activities(fleet, injector):
        await asyncio.sleep(random.uniform(1, 3))
        catalog_snapshot = random.choice([None, *[fleet.catalog.snapshot_disk()] * 2])
        snapshot = restored.snapshot_disk()
        await asyncio.sleep(random.uniform(1, 6))
        values = {entry.key: entry.value for entry in fleet.catalog.snapshot_disk().entries}
        routes = {name: PLACEMENTS.decode(values[PLACEMENTS[name].path]) for name in TENANT_NAMES}
        for node in (restored, absent, fleet.catalog, *fleet.orchestrators):
            node.cut_power()
        restored.replace_disk(snapshot)
        fleet.catalog.replace_disk(catalog_snapshot)
        # A tenant that had returned to the restored server has lost its later copies.
        fleet.is_superseded = lambda tenant, result: (
            routes[tenant].server != restored.server.name and result.epoch < routes[tenant].epoch
        )
        for node in (restored, fleet.catalog, *fleet.orchestrators):
            node.start()
        await asyncio.sleep(random.uniform(3, 10))
        absent.start()
        await asyncio.sleep(10)
