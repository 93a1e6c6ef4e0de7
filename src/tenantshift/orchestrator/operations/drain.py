"""Empties and seals draining servers, for `drain` operations and for campaigns."""

import asyncio
from functools import partial

from tenantshift.catalog.keys import SERVERS
from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.servers import check_confirmed, set_server_state
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationRecord,
    find_campaign,
    may_seal_server,
    reserve_seal,
)
from tenantshift.orchestrator.operations.context import (
    OperationWorkflow,
    SchedulingWorkflow,
)
from tenantshift.orchestrator.operations.scheduler import POLL_INTERVAL_SECONDS, MoveOptions
from tenantshift.orchestrator.operations.server_states import (
    change_server,
    claim_server,
    release_server,
)
from tenantshift.orchestrator.operations.snapshot import UNPUBLISHED_PHASES, PlanningSnapshot
from tenantshift.orchestrator.operations.staging_records import StagingRecord
from tenantshift.orchestrator.operations.states import conclude_state
from tenantshift.orchestrator.operations.waiting import BLOCKED_RETRY_SECONDS
from tenantshift.planner.campaign import Stage, list_servers
from tenantshift.planner.dispatch import Priority
from tenantshift.planner.drain import plan_drain
from tenantshift.planner.fleet import Plan
from tenantshift.planner.steps import Planning
from tenantshift.protocol.admin import DrainSpec, OperationState
from tenantshift.protocol.commands import SetSealed
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.types import ServerState


class ServerDrainWorkflow(SchedulingWorkflow[ServerRecord]):
    """Reconciles the state `draining`: moves whatever is still placed there, then seals."""

    kind = "drain"
    table = SERVERS

    def is_open(self, record: ServerRecord) -> bool:
        return record.state is ServerState.DRAINING

    def is_interrupted(self, previous: ServerRecord, current: ServerRecord) -> bool:
        return previous.operation_id != current.operation_id

    async def run_step(self, record: ServerRecord) -> None:
        operation = self._context.operations.get(record.operation_id or "")
        if operation is None or operation.state.is_final:
            await change_server(self._catalog, record.name, release_server)
            return
        name, context = record.name, self._context
        with context.blockers.report_errors(operation.id, f"seal/{name}"):
            if not self._fleet.is_available(record):
                raise UnavailableError(f"server {name} is unavailable")
            if self._fleet.get_capacity(name).is_empty:
                context.blockers.set_blocker(operation.id, name, None)
                await self._seal_server(record)
                return
        if count_unmoved_tenants(self._fleet, name) > 0:
            await self._move_tenants(record, operation)
        else:
            context.blockers.set_blocker(operation.id, name, None)
            await self._catalog.mirror.wait_until(lambda: self._has_work(name))

    def _has_work(self, name: str) -> bool:
        return (
            self._fleet.get_capacity(name).is_empty or count_unmoved_tenants(self._fleet, name) > 0
        )

    async def _move_tenants(self, server: ServerRecord, operation: OperationRecord) -> None:
        context = self._context
        chain = context.find_chain(server.name)
        is_waiting = chain is not None and not self._accepts_copies(chain)
        reason = f"the drain of {server.name} waits for server {chain.target}" if chain else None
        context.blockers.set_blocker(
            operation.id, f"chain/{server.name}", reason if is_waiting else None
        )
        if is_waiting:  # `StagingWorkflow` gives up a target that does not return.
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            return

        def plan_moves(snapshot: PlanningSnapshot) -> Planning[Plan]:
            fleet = snapshot.fleet
            snapshot.moving_tenants -= stalled_tenants.difference(
                move.tenant for move in self._fleet.open_moves.values() if not move.is_decided
            )
            if isinstance(operation.spec, DrainSpec):
                fleet.is_active &= ~fleet.build_mask(list_servers(operation.stages, Stage.PENDING))
            stages = context.get_campaign_stages()
            target = self._select_chain_target(snapshot, chain) if chain else None
            return plan_drain(fleet, server.name, snapshot.constraints, stages, target)

        options = MoveOptions(operation.id, Priority.DRAIN)
        # Another operation's move that cannot start must not keep its tenant on this server.
        stalled_tenants, source = context.scheduler.list_stalled_tenants(server.name), None
        if not stalled_tenants:
            source = await context.reader.read_source_ahead(
                server.name, must_wait=context.rounds.is_planning()
            )
        result = await context.rounds.run_round(
            server.driver, plan_moves, options, source=source, drained_server=server.name
        )
        context.blockers.set_blocker(
            operation.id, server.name, result.blocked_reason, is_lasting=result.is_plan_blocked
        )
        if result.blocked_reason or not result.planned_count:
            await context.waiter.wait_before_retry(
                lambda: count_unmoved_tenants(self._fleet, server.name) <= 0
            )

    def _accepts_copies(self, chain: StagingRecord) -> bool:
        target = self._fleet.servers.get(chain.target)
        return (
            target is not None
            and target.incarnation == chain.incarnation
            and self._fleet.accepts_tenants(target)
        )

    def _select_chain_target(self, snapshot: PlanningSnapshot, chain: StagingRecord) -> str | None:
        """Only repeated failures send a tenant elsewhere, from where it may have to move again."""
        failures = self._context.history.failures
        if failures.is_target_failing(chain.target) or chain.target not in snapshot.fleet.indexes:
            return None
        for tenant in failures.list_failed_tenants():
            if not failures.is_tenant_failing(tenant):
                snapshot.constraints.failed_targets.pop(tenant, None)
        return chain.target

    async def _reserve_seal(self, server: ServerRecord) -> bool:
        """Return whether the server may be sealed now. Otherwise first wait for a conversion."""
        operations, operation_id = self._context.operations, server.operation_id or ""

        def may_continue() -> bool:
            record = operations.get(operation_id)
            return record is None or record.state.is_final or may_seal_server(record, server.name)

        await self._context.waiter.wait_until(may_continue, BLOCKED_RETRY_SECONDS)
        reserve = partial(reserve_seal, operation_id=operation_id, server=server.name)
        return may_continue() and await self._catalog.transact([OPERATIONS[operation_id]], reserve)

    async def _seal_server(self, sealed: ServerRecord) -> None:
        def record_seal(transaction: RecordTransaction, server: ServerRecord, _: object) -> None:
            # After any other decision, such as an uncordon, this seal may have been undone.
            if server.version == sealed.version:
                set_server_state(
                    transaction, server.name, ServerState.DRAINED, operation_id=server.operation_id
                )

        if not await self._reserve_seal(sealed):
            return
        commands = self._context.core.commands
        await commands.send(SetSealed(**commands.get_state_header(sealed), sealed=True))
        reach_failpoint("orchestrator.before_drained")
        await change_server(self._catalog, sealed.name, record_seal)
        reach_failpoint("orchestrator.after_drained")


def count_unmoved_tenants(fleet: FleetView, server: str) -> int:
    """Count the tenants that are placed on `server` and have no open move."""
    capacity = fleet.get_capacity(server)
    moves = filter(None, map(fleet.open_moves.get, capacity.outbound_move_ids))
    moving_count = sum(move.phase in UNPUBLISHED_PHASES for move in moves)
    return capacity.placement_count - moving_count - len(fleet.staged_moves.get_by_source(server))


class DrainOperationWorkflow(OperationWorkflow):
    """Marks the operation's servers as draining, and finishes when none is draining any more."""

    spec_types = (DrainSpec,)

    async def run_step(self, record: OperationRecord) -> None:
        context, servers = self._context, self._fleet.servers
        if await context.waiter.wait_while_quarantined(record):
            return
        for name in list_servers(record.stages, Stage.PENDING):
            if name in servers:
                with context.blockers.report_errors(record.id, f"claim/{name}"):
                    await claim_server(self._catalog, name, record.id)

        def is_finished() -> bool:
            states = (servers[name].state for name in record.stages if name in servers)
            return ServerState.DRAINING not in states

        await context.waiter.wait_until(is_finished, BLOCKED_RETRY_SECONDS)
        if is_finished():
            await self._record_outcome(record)

    async def _record_outcome(self, record: OperationRecord) -> None:
        """Success tells the operator that the servers may be erased, so the mirror is not used."""
        servers = await self._catalog.read_records(SERVERS, list(record.stages))
        with self._context.blockers.report_errors(record.id, "confirmation"):
            for server in servers.values():
                check_confirmed(server, self._fleet.boot_id)
        states = {server.visible_state: name for name, server in servers.items()}
        if ServerState.DRAINING in states or ServerState.QUARANTINED in states:
            return
        if name := states.get(ServerState.ACTIVE) or states.get(ServerState.CORDONED):
            reason = f"the drain of server {name} was cancelled"
            await conclude_state(self._catalog, record, OperationState.CANCELLED, reason)
        elif conflict := await self._describe_campaign_conflict(record):
            await conclude_state(self._catalog, record, OperationState.CANCELLED, conflict)
        else:
            for server in servers.values():
                if server.state is ServerState.REBUILDING:
                    await self._confirm_seal(record, server)
            await conclude_state(self._catalog, record, OperationState.SUCCEEDED)

    async def _describe_campaign_conflict(self, record: OperationRecord) -> str | None:
        """A rebuild that was submitted during the drain will refill the servers that they share."""
        operations = (await self._catalog.read_table(OPERATIONS)).values()
        for name in record.stages:
            if campaign := find_campaign(operations, name):
                return f"operation {campaign.id} is rebuilding server {name}"
        return None

    async def _confirm_seal(self, record: OperationRecord, server: ServerRecord) -> None:
        """A server whose conversion has failed skips the state `draining`, which checks this."""
        commands = self._context.core.commands
        with self._context.blockers.report_errors(record.id, f"seal/{server.name}"):
            await commands.send(SetSealed(**commands.get_state_header(server), sealed=True))
