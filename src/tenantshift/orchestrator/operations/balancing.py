"""The `rebalance` and `fill` operations, and the refill of a campaign."""

from collections import ChainMap
from collections.abc import Callable, Collection
from dataclasses import replace
from functools import partial

from tenantshift.catalog.keys import SERVERS
from tenantshift.orchestrator.core.operation_records import OperationRecord
from tenantshift.orchestrator.operations.context import OperationContext, OperationWorkflow
from tenantshift.orchestrator.operations.scheduler import MoveOptions
from tenantshift.orchestrator.operations.snapshot import PlanningSnapshot
from tenantshift.orchestrator.operations.states import conclude_state
from tenantshift.planner.balance import (
    MAX_SMALL_ROUNDS,
    MEASURED_REBALANCE_POLICY,
    REFILL_POLICY,
    REPEATED_REFILL_POLICY,
    SMALL_ROUND_MOVE_COUNT,
    BalancePolicy,
    CampaignServers,
    find_missing_donor,
    is_balanced,
    plan_balance,
)
from tenantshift.planner.dispatch import Priority
from tenantshift.planner.fleet import Constraints, FleetArrays, Plan
from tenantshift.planner.steps import Planning
from tenantshift.protocol.admin import FillSpec, OperationState, RebalanceSpec
from tenantshift.protocol.types import ServerState


async def balance_servers(
    context: OperationContext,
    options: MoveOptions,
    policy: BalancePolicy,
    filled: Collection[str] = (),
    targets: Collection[str] | None = None,
    campaign: CampaignServers | None = None,
) -> None:
    """Run rounds of moves, only onto `targets` if given, until the planner finds no more.

    The servers in `filled`, and those that they need as donors, are awaited if they are down.
    Without `filled`, every active server is. Each tenant moves at most once.
    """
    operation_id = options.operation_id
    moved_tenants: set[str] = set()

    def plan_moves(snapshot: PlanningSnapshot) -> Planning[Plan]:
        fleet, servers = snapshot.fleet, context.core.fleet.servers
        inactive = fleet.list_names(~fleet.is_active)
        down = [name for name in inactive if servers[name].state is ServerState.ACTIVE]
        if missing := [name for name in down if name in filled or not filled]:
            return Plan([], f"server {missing[0]} is unavailable: start or cordon it")
        if filled and (donor := find_missing_donor(fleet, fleet.build_mask(down))):
            return Plan([], f"server {donor} is unavailable, and the fill needs its tenants")
        snapshot.constraints.cooling_down.update(moved_tenants)
        is_repeated = round_count > 0 and campaign is not None
        round_policy = REPEATED_REFILL_POLICY if is_repeated else policy
        plan = partial(plan_balance, fleet, round_policy, filled=targets, campaign=campaign)
        result = yield from _plan_around_failures(fleet, snapshot.constraints, plan)
        if result.moves or result.blocked_reason or result.is_delayed:
            return result
        return (yield from _find_closed_target(fleet, snapshot.constraints, plan, filled))

    def has_running_moves() -> bool:
        return context.waiter.has_running_moves(context.waiter.list_open_move_ids(operation_id))

    for driver in context.list_drivers(list(filled)):
        round_count = 0
        while round_count < MAX_SMALL_ROUNDS:
            rollback_count = context.history.rollback_counts[operation_id]
            await context.core.wait_for_first_heartbeats()  # An empty plan would end the operation.
            had_running_moves = has_running_moves()
            result = await context.rounds.run_round(driver, plan_moves, options)
            # An empty plan may count on moves that another orchestrator has admitted meanwhile.
            had_running_moves = had_running_moves or has_running_moves()
            context.blockers.set_blocker(operation_id, "balance", result.blocked_reason)
            if result.blocked_reason or result.is_delayed:
                await context.waiter.wait_before_retry()
            elif not (result.planned_count or had_running_moves):
                break
            await context.waiter.wait_for_running_moves(operation_id)
            failed_tenants = context.history.failures.list_failed_tenants()
            moved_tenants |= set(result.admitted_tenants).difference(failed_tenants)
            has_rollbacks = context.history.rollback_counts[operation_id] > rollback_count
            if not has_rollbacks and 0 < len(result.admitted_tenants) == result.planned_count:
                round_count += result.planned_count < SMALL_ROUND_MOVE_COUNT
    context.blockers.set_blocker(operation_id, "balance", None)


def _find_closed_target(
    fleet: FleetArrays,
    constraints: Constraints,
    plan_moves: Callable[[Constraints], Planning[Plan]],
    filled: Collection[str],
) -> Planning[Plan]:
    """Return a plan without moves. It is blocked if the goal needs a server without slots."""
    is_closed = fleet.is_active & ~fleet.has_inbound_slots
    if filled:
        is_closed &= fleet.build_mask(filled)
    if closed := fleet.list_names(is_closed):
        fleet.has_inbound_slots |= is_closed
        for move in (yield from plan_moves(constraints)).moves:
            if move.target in closed:
                return Plan([], f"max_inbound_moves=0 on {move.target}: raise it, or cordon it")
    return Plan([])


def _plan_around_failures(
    fleet: FleetArrays,
    constraints: Constraints,
    plan_moves: Callable[[Constraints], Planning[Plan]],
) -> Planning[Plan]:
    """Leave out failed tenants and avoided targets, unless the fleet then stays unbalanced."""
    delayed = constraints.delayed
    plan = yield from plan_moves(
        replace(constraints, delayed=ChainMap(dict.fromkeys(constraints.failed_targets), delayed))
    )
    has_failures = constraints.failed_targets or delayed or fleet.is_avoided.any()
    if plan.moves or not has_failures or is_balanced(fleet):
        return plan
    fleet.is_avoided[:] = False
    plan = yield from plan_moves(replace(constraints, delayed={}))
    moves = [move for move in plan.moves if move.tenant not in delayed]
    reason = next(filter(None, (delayed.get(move.tenant) for move in plan.moves)), None)
    return Plan(moves, reason, is_delayed=len(moves) < len(plan.moves))


class BalanceOperationWorkflow(OperationWorkflow):
    spec_types = (RebalanceSpec, FillSpec)

    def is_open(self, record: OperationRecord) -> bool:
        return super().is_open(record) and not record.is_automatic

    async def run_step(self, record: OperationRecord) -> None:
        options = MoveOptions(record.id, Priority.REBALANCE)
        if isinstance(record.spec, FillSpec):
            servers = record.spec.servers
            await balance_servers(self._context, options, REFILL_POLICY, servers, servers)
            if reason := await self._describe_unfilled_server(servers):
                await conclude_state(self._catalog, record, OperationState.CANCELLED, reason)
                return
        else:
            await balance_servers(self._context, options, MEASURED_REBALANCE_POLICY)
        await conclude_state(self._catalog, record, OperationState.SUCCEEDED)

    async def _describe_unfilled_server(self, names: list[str]) -> str | None:
        servers = await self._catalog.read_records(SERVERS, names)
        for name in names:
            if (server := servers.get(name)) is None:
                return f"server {name} was removed"
            if server.state is not ServerState.ACTIVE:
                return ": ".join(
                    filter(None, [f"server {name} is {server.state}", server.state_reason])
                )
        return None
