"""Validates a requested operation, and previews it."""

from tenantshift.catalog.server_lifecycle import merge_labels
from tenantshift.orchestrator.core.operation_records import allows_downgrade, find_campaign
from tenantshift.orchestrator.core.windows import describe_window_wait
from tenantshift.orchestrator.operations.context import OperationContext
from tenantshift.orchestrator.operations.manual_move import check_move_fits, plan_manual_move
from tenantshift.orchestrator.operations.measured_rates import read_measured_rates
from tenantshift.orchestrator.operations.progress import build_queued_move_view
from tenantshift.orchestrator.operations.scheduler import MoveOptions
from tenantshift.orchestrator.operations.server_states import (
    check_can_claim,
)
from tenantshift.planner.balance import MEASURED_REBALANCE_POLICY, REFILL_POLICY
from tenantshift.planner.campaign import order_servers
from tenantshift.planner.chains import choose_default_max_draining, count_spares
from tenantshift.planner.dispatch import Priority
from tenantshift.planner.fleet import PlannedMove
from tenantshift.planner.simulation import Simulation
from tenantshift.planner.steps import Planning
from tenantshift.planner.timing import build_timing
from tenantshift.protocol import admin
from tenantshift.protocol.errors import InvalidRequestError, RefusedError

HEALTH_HOOK_PREFIX = "health"
MAX_PREVIEW_TENANT_COUNT = 100_000


async def select_servers(context: OperationContext, spec: admin.OperationSpec) -> list[str]:
    """Return the servers that `spec` names, in the order of their drains, or raise."""
    if isinstance(spec, admin.MoveSpec | admin.RebalanceSpec):
        return []
    selector = spec.selector if isinstance(spec, admin.RebuildSpec) else {}
    if bool(spec.servers) == bool(selector):
        alternative = " or give a selector, not both" if isinstance(spec, admin.RebuildSpec) else ""
        raise InvalidRequestError(f"name at least one server{alternative}")
    await context.core.catalog.synchronize_mirror()
    names = list(dict.fromkeys(spec.servers)) or _match_servers(context, spec)
    servers = [context.core.fleet.get_server(name) for name in names]
    for server in servers:
        check_can_claim(server, context.operations.get(server.operation_id or ""))
    if isinstance(spec, admin.RebuildSpec):
        _check_hooks(context, spec)
        for server in servers:
            merge_labels(server, spec.set_labels)
        if len({server.driver for server in servers}) > 1:
            raise InvalidRequestError("the servers have different drivers; rebuild each separately")
    return names


def resolve_max_draining(
    context: OperationContext, spec: admin.OperationSpec, servers: list[str]
) -> int | None:
    """A health hook must pass before further servers are emptied, so it gets no extra drains."""
    if not isinstance(spec, admin.RebuildSpec):
        return None
    if spec.max_draining or spec.health_hook:
        return spec.max_draining
    for driver in context.list_drivers(servers):  # A campaign has one.
        fleet = context.reported.build_fleet(driver)
        rates = read_measured_rates(context.core.catalog.mirror, driver, spec.hook)
        timing = build_timing(driver, rates)
        return choose_default_max_draining(fleet, servers, spec.max_unavailable, timing)
    return None


def count_campaign_spares(
    context: OperationContext, spec: admin.OperationSpec, servers: list[str]
) -> int:
    if not isinstance(spec, admin.RebuildSpec):
        return 0
    fleets = map(context.reported.build_fleet, context.list_drivers(servers))
    return sum(count_spares(fleet, servers) for fleet in fleets)


def check_no_campaign(context: OperationContext, servers: list[str]) -> None:
    for name in servers:
        if record := find_campaign(context.operations.values(), name):
            raise RefusedError(
                f"server {name} is part of the unfinished rebuild {record.id}; "
                f"wait for it, or run `tenantshift cancel {record.id}`"
            )


def _match_servers(context: OperationContext, spec: admin.OperationSpec) -> list[str]:
    assert isinstance(spec, admin.RebuildSpec), "only a campaign has a selector"
    names = []
    for driver in context.list_drivers():
        fleet = context.reported.build_fleet(driver)
        matching = fleet.list_names(fleet.match_selector(spec.selector))
        names += order_servers(fleet, matching, spec.max_unavailable)
    return names


def _check_hooks(context: OperationContext, spec: admin.RebuildSpec) -> None:
    hooks = context.core.settings.hooks
    for hook in filter(None, (spec.hook, spec.health_hook)):
        if hook not in hooks:
            raise InvalidRequestError(
                f"hook {hook!r} is not under [hooks] in the fleet file; "
                f"configured hooks: {', '.join(hooks) or 'none'}"
            )
    # A conversion hook may erase its server, so it must never run for one that has tenants.
    if spec.health_hook and not spec.health_hook.startswith(HEALTH_HOOK_PREFIX):
        raise InvalidRequestError(
            f"health_hook={spec.health_hook!r} runs while the server has tenants, so its name must "
            f"start with {HEALTH_HOOK_PREFIX!r} to mark it as safe; rename it under [hooks]"
        )


async def preview_operation(context: OperationContext, spec: admin.OperationSpec) -> admin.PlanView:
    """Simulate the operation on a snapshot of the fleet."""
    if isinstance(spec, admin.MoveSpec):
        return await _preview_move(context, spec)
    servers = await select_servers(context, spec)
    tenant_count = sum(context.core.fleet.get_capacity(name).placement_count for name in servers)
    if tenant_count > MAX_PREVIEW_TENANT_COUNT:
        raise InvalidRequestError(
            f"the servers have {tenant_count:,} tenants, and a dry run covers at most "
            f"{MAX_PREVIEW_TENANT_COUNT:,}; use `tenantshift plan`"
        )
    views, blocked_reason, duration_seconds, missing_spare_count = [], None, 0.0, 0
    max_draining = resolve_max_draining(context, spec, servers)
    hook = spec.hook if isinstance(spec, admin.RebuildSpec) else None
    rates: dict[str, float] = {}
    has_work = bool(servers) or isinstance(spec, admin.RebalanceSpec)
    for driver in context.list_drivers(servers) if has_work else ():
        snapshot = await context.reader.take_snapshot(driver)
        if allows_downgrade(spec):
            snapshot.fleet.allow_downgrades()
        moves: list[PlannedMove] = []
        rates = read_measured_rates(context.core.catalog.mirror, driver, hook)
        timing = build_timing(driver, rates)
        simulation = Simulation(snapshot.fleet, snapshot.constraints, timing, moves.append)
        own_servers = [name for name in servers if name in snapshot.fleet.indexes]
        await context.reader.run_planning(
            snapshot, _simulate(simulation, spec, own_servers, max_draining)
        )
        options = MoveOptions("dry-run", Priority.DRAIN, write_rates=snapshot.write_rates)
        views += [build_queued_move_view(move, options) for move in moves]
        blocked_reason = blocked_reason or simulation.outcome.blocked_reason
        duration_seconds += simulation.outcome.duration_seconds
        missing_spare_count += simulation.outcome.missing_spare_count
    return admin.PlanView(
        region=context.core.settings.region,
        servers=servers,
        moves=views,
        blocked_reason=blocked_reason
        or (describe_window_wait(context.core, spec) if views else None),
        estimated_duration_seconds=duration_seconds,
        measured_rates=rates,
        tenant_count=tenant_count,
        missing_spare_count=missing_spare_count,
    )


async def build_forecast_input(context: OperationContext, hook: str | None) -> admin.ForecastInput:
    """Describe what `plan` needs besides the lists of servers and tenants."""
    if hook is not None:
        _check_hooks(context, admin.RebuildSpec(hook=hook))
    await context.core.catalog.synchronize_mirror()
    mirror, servers = context.core.catalog.mirror, context.reported.list_servers()
    return admin.ForecastInput(
        measured_rates={d: read_measured_rates(mirror, d, hook) for d in context.list_drivers()},
        hosts={server.name: sorted(server.hosts) for server in servers},
        major_versions={server.name: server.major_version for server in servers},
    )


def _simulate(
    simulation: Simulation, spec: admin.OperationSpec, servers: list[str], max_draining: int | None
) -> Planning[None]:
    match spec:
        case admin.DrainSpec():
            return simulation.run_drain(servers)
        case admin.FillSpec():
            return simulation.run_balance(REFILL_POLICY, servers)
        case admin.RebuildSpec():
            return simulation.run_campaign(
                servers, spec.max_unavailable, max_draining, spec.set_labels, not spec.max_draining
            )
        case _:
            return simulation.run_balance(MEASURED_REBALANCE_POLICY)


async def _preview_move(context: OperationContext, spec: admin.MoveSpec) -> admin.PlanView:
    moves = []
    if planned := await plan_manual_move(context.core, "dry-run", spec):
        await check_move_fits(context, *planned)
        moves.append(build_queued_move_view(*planned))
    return admin.PlanView(region=context.core.settings.region, moves=moves)
