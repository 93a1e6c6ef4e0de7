"""The random schedule: clients and an operator work under faults, and then all must settle."""

import asyncio
import contextlib

import structlog

from tenantshift.protocol import admin
from tenantshift.protocol.errors import BudgetExceededError, TenantshiftError
from tenantshift.protocol.types import Strategy
from tests.simulation.faults import FaultInjector
from tests.simulation.fleet import SERVER_NAMES, TENANT_NAMES
from tests.simulation.tenant_lifecycle import RECREATED_TENANT, TenantLifecycle

FAULT_PHASE_SECONDS = 12.0
TABLE_COUNT = 8
IDLE_REQUEST_RATE = 10
BURST_REQUEST_RATE = 250
BURST_SECONDS = 0.1

logger = structlog.get_logger()


async def run_random_schedule(fleet):
    injector, lifecycle = FaultInjector(fleet), TenantLifecycle(fleet)
    activities = [
        injector.run(),
        send_requests(fleet, TENANT_NAMES, IDLE_REQUEST_RATE),
        repeat_command(fleet, send_operator_command),
    ]
    if fleet.random.random() < 0.5:
        activities.append(lifecycle.run())
    if fleet.random.random() < 0.3:
        activities.append(repeat_command(fleet, _change_configuration))
    tasks = [asyncio.create_task(activity) for activity in activities]
    done, _ = await asyncio.wait(tasks, timeout=FAULT_PHASE_SECONDS)
    for task in tasks:
        task.result() if task in done else task.cancel()
    injector.repair_all()
    await check_convergence(fleet)
    await fleet.wait_until_passing(lifecycle.check_rows)


async def ignore_product_errors(request):
    with contextlib.suppress(TenantshiftError):
        await request


async def send_requests(fleet, tenants, rate):
    """Open loop: a request does not wait for the previous one."""
    random = fleet.random
    while True:
        await asyncio.sleep(random.expovariate(rate))
        table = f"table-{int(random.random() ** 3 * TABLE_COUNT)}"
        row_id = (random.choice(tenants), table, random.choice([b"a", b"b"]))
        draw = random.random()
        if draw < 0.35:
            request = fleet.read_row(row_id)
        elif draw < 0.4:
            request = fleet.delete_row(row_id)
        elif draw < 0.5:
            request = fleet.write_row(row_id, fleet.checker.rows[row_id].observed_lsn)
        else:
            request = fleet.write_row(row_id)
        fleet.start_background_task(ignore_product_errors(request))


async def _send_burst(fleet, tenants):
    """A move takes milliseconds, so most requests are sent right after an operation starts."""
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(send_requests(fleet, tenants, BURST_REQUEST_RATE), BURST_SECONDS)


async def repeat_command(fleet, send_command):
    while True:
        fleet.start_background_task(ignore_product_errors(send_command(fleet)))
        await asyncio.sleep(fleet.random.expovariate(1))


async def submit_operation(fleet, spec):
    operation_id = f"op-{fleet.random.getrandbits(64):016x}"
    logger.info("SUBMIT", id=operation_id, spec=spec)
    await fleet.call_admin(lambda api: api.operations.submit_operation(operation_id, spec))
    return operation_id


async def send_operator_command(fleet, send_burst=_send_burst):
    random, tenants = fleet.random, TENANT_NAMES
    server, draw = random.choice(SERVER_NAMES), random.random()
    if draw < 0.12:
        await fleet.call_admin(lambda api: api.servers.uncordon_servers(list(SERVER_NAMES)))
        return
    if draw < 0.2:
        spec = admin.DrainSpec(servers=[server])
    elif draw < 0.3:
        spec = admin.RebuildSpec(servers=[server])
    elif draw < 0.35:
        spec = admin.RebalanceSpec()
    elif draw < 0.45:
        spec = admin.MoveSpec(tenant=RECREATED_TENANT, target=server)
    else:
        tenants, strategy = [random.choice(tenants)], random.choice(list(Strategy))
        spec = admin.MoveSpec(tenant=tenants[0], target=server, strategy=strategy)
    operation_id = await submit_operation(fleet, spec)
    fleet.start_background_task(send_burst(fleet, tenants))
    if random.random() < 0.25:
        await asyncio.sleep(random.random() * BURST_SECONDS)
        await _control_operation(fleet, operation_id, "cancel")


async def _change_configuration(fleet):
    """Limits stay at or below their first values, which the checker enforces."""
    random = fleet.random
    server, draw = random.choice(fleet.servers), random.random()
    if draw < 0.15:  # As `up` does.
        await fleet.call_admin(lambda api: api.servers.add_server(server))
    elif draw < 0.4:
        update = admin.ServerUpdate(
            file_budget=random.choice([35, server.file_budget]),
            max_inbound_moves=random.randint(1, server.max_inbound_moves),
            max_outbound_moves=random.randint(1, server.max_outbound_moves),
        )
        await fleet.call_admin(lambda api: api.servers.update_server(server.name, update))
    elif draw < 0.5:
        await fleet.call_admin(lambda api: api.servers.cordon_servers([server.name]))
    elif draw < 0.65:
        tenant, update = random.choice(TENANT_NAMES), admin.TenantUpdate(pinned=draw < 0.55)
        await fleet.call_admin(lambda api: api.tenants.update_tenant(tenant, update))
    else:
        action = random.choice(["pause", "resume", "resume"])
        for view in await _list_unfinished_operations(fleet):
            await _control_operation(fleet, view.id, action)


async def _list_unfinished_operations(fleet):
    operations = await fleet.call_admin(lambda api: api.operations.list_operations())
    return [view for view in operations if not view.state.is_final]


def _control_operation(fleet, operation_id, action):
    return fleet.call_admin(lambda api: api.operations.control_operation(operation_id, action))


async def check_convergence(fleet):
    """Without faults, all work must end, and the disks must hold exactly what the catalog says."""
    await asyncio.sleep(max(0, fleet.network.last_delivery_time - fleet.loop.time()))

    async def check_settled():
        await _check_operations_ended(fleet)
        await fleet.check_servers_ready()
        await _check_disks(fleet)

    await fleet.wait_until_passing(check_settled)
    if fleet.random.random() < 0.3:  # Read from disks, and often from another member.
        for node in fleet.members:
            node.cut_power()
            node.start()
    await asyncio.gather(*(_check_tenant(fleet, tenant) for tenant in _list_tenants(fleet)))


def _list_tenants(fleet):
    return [tenant for tenant in TENANT_NAMES if tenant not in fleet.deleted_tenants]


async def _check_operations_ended(fleet):
    """Only a blocked or paused operation, or a recovered catalog, may need the operator."""
    region = await fleet.call_admin(lambda api: api.region_admin.get_region())
    assert region.recovery_reason is None, region.recovery_reason
    if region.moves_paused_reason:
        # As `up` does. Nothing else remembers a server that was reimaged as the catalog was lost.
        for server in fleet.servers:
            volumes = [node.volume for node in fleet.members if node.server is server]
            if not any("assignment" in volume.root.contents for volume in volumes):
                await fleet.call_admin(lambda api, server=server: api.servers.add_server(server))
        await fleet.check_servers_ready()
        update = admin.RegionUpdate(moves_paused=False, forget_absent_servers=True)
        await fleet.call_admin(lambda api: api.region_admin.update_region(update))
    unfinished = await _list_unfinished_operations(fleet)
    for view in unfinished:
        if view.state is not admin.OperationState.RUNNING:
            logger.info("CANCEL", id=view.id, reason=view.blocked_reason)
            await _control_operation(fleet, view.id, "cancel")
    assert not unfinished, unfinished
    moves = await fleet.call_admin(lambda api: api.moves.list_moves(admin.MoveQuery()))
    assert not moves.items, moves.items


async def _check_disks(fleet):
    for view in await fleet.call_admin(lambda api: api.servers.list_servers()):
        reserved = view.reserved_file_count, view.inbound_move_count, view.outbound_move_count
        assert reserved == (0, 0, 0), f"leaked reservation: {view}"
    page = await fleet.call_admin(lambda api: api.tenants.list_tenants(admin.TenantQuery()))
    names = sorted(tenant.name for tenant in page.items if tenant.name != RECREATED_TENANT)
    assert names == _list_tenants(fleet), page.items
    for node in fleet.members:
        expected = sorted(f"{t.name}.{t.epoch}" for t in page.items if t.server == node.server.name)
        found = node.list_copy_directories()
        assert found == expected, f"orphan or missing copy on {node.name}: {found} != {expected}"
    audit = await fleet.call_admin(lambda api: api.region_admin.run_audit())
    assert not audit.mismatches, audit.mismatches


async def _check_tenant(fleet, tenant):
    async def write_unless_full():
        with contextlib.suppress(BudgetExceededError):
            await fleet.write_row((tenant, "final", b"a"))

    await fleet.wait_until_passing(write_unless_full)
    for row_id in [row_id for row_id in fleet.checker.rows if row_id[0] == tenant]:
        await fleet.wait_until_passing(lambda row_id=row_id: fleet.read_row(row_id))
