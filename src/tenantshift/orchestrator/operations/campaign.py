"""The `rebuild` operation: advances each of its servers through the stages of a campaign.

This workflow only decides. `ServerDrainWorkflow` and `ConversionWorkflow` do the work that its
decisions put into the servers' records.
"""

import math
from collections import Counter
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.servers import get_server_keys
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.handoff.administration import RunHook
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationRecord,
    count_allowed_drains,
    count_remaining_starts,
    count_slow_conversions,
    may_seal_server,
    read_running_operation,
    reserve_seal,
    set_operation_state,
    set_stages,
)
from tenantshift.orchestrator.core.windows import describe_window_wait
from tenantshift.orchestrator.operations.archive import sum_move_totals
from tenantshift.orchestrator.operations.balancing import balance_servers
from tenantshift.orchestrator.operations.context import (
    OperationContext,
    OperationWorkflow,
)
from tenantshift.orchestrator.operations.conversion import start_conversion
from tenantshift.orchestrator.operations.early_refill import describe_campaign
from tenantshift.orchestrator.operations.scheduler import MoveOptions
from tenantshift.orchestrator.operations.server_states import (
    change_server,
    claim_server,
    is_converting,
)
from tenantshift.orchestrator.operations.staging_records import set_spare
from tenantshift.orchestrator.operations.states import conclude_state
from tenantshift.planner.balance import REPEATED_REFILL_POLICY, choose_refill_policy, is_balanced
from tenantshift.planner.campaign import Stage, choose_max_uncovered, list_servers, select_drains
from tenantshift.planner.chains import choose_chain_count, select_chain_drains, select_new_spares
from tenantshift.planner.dispatch import Priority
from tenantshift.protocol.admin import OperationState, RebuildSpec
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.types import ServerState

_OWNED_STAGES = (Stage.DRAINING, Stage.CONVERTING)


async def _advance_stages(
    context: OperationContext, record: OperationRecord, servers: list[str], stage: Stage
) -> None:
    """Set `stage` on those of `servers` whose stage is still the one in `record`."""

    def advance(transaction: RecordTransaction) -> None:
        current = read_running_operation(transaction, record.id)
        unchanged = [name for name in servers if current.stages[name] is record.stages[name]]
        set_stages(transaction, current, dict.fromkeys(unchanged, stage))

    await context.core.catalog.transact([OPERATIONS[record.id]], advance)


class CampaignWorkflow(OperationWorkflow):
    spec_types = (RebuildSpec,)

    async def run_step(self, record: OperationRecord) -> None:
        """Take the first action that is due, or wait for one."""
        context, stages = self._context, record.stages
        unfinished = [name for name, stage in stages.items() if stage is not Stage.DONE]
        if removed := [name for name in unfinished if name not in self._fleet.servers]:
            await _advance_stages(context, record, removed, Stage.DONE)
        elif await context.waiter.wait_while_quarantined(record):
            pass
        elif released := self._list_released_servers(record):
            await self._cancel_if_uncordoned(record.id, released[0])
        elif sealed := self._list_convertible_servers(record):
            await self._finish_drain(record, sealed[0])
        elif await self._start_drains(record):
            pass
        elif count_remaining_starts(record) > 0 or list_servers(
            stages, Stage.DRAINING, Stage.CONVERTING, Stage.CHECKING
        ):
            await self._wait_for_progress(record)
        elif filling := list_servers(stages, Stage.FILLING):
            await self._refill_servers(record, filling)
        elif unfinished:
            await self._pause_after_canary(record)
        else:
            await conclude_state(self._catalog, record, OperationState.SUCCEEDED)

    def _list_released_servers(self, record: OperationRecord) -> list[str]:
        names = list_servers(record.stages, *_OWNED_STAGES)
        return [name for name in names if self._fleet.servers[name].operation_id != record.id]

    async def _cancel_if_uncordoned(self, operation_id: str, name: str) -> None:
        """In the mirror, a server also looks released if only one of the two records is current."""

        def cancel(transaction: RecordTransaction, server: ServerRecord, _: object) -> None:
            stage = read_running_operation(transaction, operation_id).stages[name]
            if stage in _OWNED_STAGES and server.operation_id != operation_id:
                cause = "uncordoned" if stage is Stage.DRAINING else "found in use by a recovery"
                reason = f"server {name} was {cause}"
                set_operation_state(transaction, operation_id, OperationState.CANCELLED, reason)

        await change_server(self._catalog, name, cancel, [operation_id])

    def _list_convertible_servers(self, record: OperationRecord) -> list[str]:
        """An old catalog may have lost the operation's cancellation, and a hook is irreversible."""
        if self._fleet.region.needs_review or self._fleet.describe_unconfirmed_servers():
            return []
        names = list_servers(record.stages, Stage.DRAINING, Stage.CONVERTING)
        return [
            name
            for name in names
            if _is_convertible(self._fleet.servers.get(name), record.id)
            and may_seal_server(record, name)
        ]

    async def _wait_for_progress(self, record: OperationRecord) -> None:
        context, draining = self._context, list_servers(record.stages, Stage.DRAINING)

        def read_records() -> list[object]:
            return [context.operations.get(record.id), *map(self._fleet.servers.get, draining)]

        if not self._list_convertible_servers(record):
            known = [record, *read_records()[1:]]
            await context.waiter.wait_until(
                lambda: read_records() != known, context.waiter.compute_retry_seconds()
            )

    async def _finish_drain(self, record: OperationRecord, name: str) -> None:
        """Start the server's conversion, and end the refill of the servers that it drained onto."""

        def convert(transaction: RecordTransaction, server: ServerRecord, _: object) -> None:
            # A server that an earlier operation drained has not been counted yet.
            if _is_convertible(server, record.id) and reserve_seal(transaction, record.id, name):
                start_conversion(
                    transaction, server, read_running_operation(transaction, record.id)
                )

        await change_server(self._catalog, name, convert)
        targets = self._context.scheduler.queued.by_target
        capacities = {
            n: self._fleet.get_capacity(n) for n in list_servers(record.stages, Stage.FILLING)
        }
        # A server may be empty because its conversion broke it, so the health hook must check it.
        refilled = [
            name
            for name, capacity in capacities.items()
            if (capacity.placement_count or record.rebuild_spec.health_hook)
            and not (capacity.inbound_move_count or capacity.staged_import_count)
            and name not in self._context.stagings
            and name not in targets
        ]
        if refilled:
            await self._finish_refill(record, refilled)

    async def _start_drains(self, record: OperationRecord) -> bool:
        """Start as many drains as the limits allow, and return whether any started."""
        context, stages, servers = self._context, record.stages, self._fleet.servers
        spec = record.rebuild_spec
        filling = [servers[name] for name in list_servers(stages, Stage.FILLING)]
        failed_count = sum(not self._fleet.is_available(server) for server in filling)
        held = self._list_held_servers(record)
        held_count = min(len(held), choose_max_uncovered(spec.max_unavailable, len(servers)))
        start_count = count_allowed_drains(record, held_count) - failed_count
        if start_count <= 0 or describe_window_wait(context.core, record.spec):
            for subject in ("capacity", "claim"):
                context.blockers.set_blocker(record.id, subject, None)
            return False
        snapshot = await context.reader.take_snapshot(context.list_drivers(list(stages))[0])
        if record.allows_downgrade:
            snapshot.fleet.allow_downgrades()
        arguments = snapshot.fleet, stages, start_count, spec.max_unavailable
        if snapshot.fleet.can_stage.any():
            chain_count = spec.max_draining or choose_chain_count(
                len(stages), record.spare_count, spec.max_unavailable
            )
            selection = select_chain_drains(
                *arguments, chain_count=chain_count, set_labels=spec.set_labels, blocked=held
            )
        else:
            max_uncovered = self._count_allowed_uncovered_drains(record, len(snapshot.fleet.names))
            selection = select_drains(*arguments, spec.set_labels, max_uncovered)
        context.blockers.set_blocker(record.id, "capacity", selection.blocked_reason)
        with context.blockers.report_errors(record.id, "claim"):
            for name in selection.servers:
                target = selection.targets.get(name)
                await claim_server(self._catalog, name, record.id, target, held_count)
        return bool(selection.servers) and context.operations.get(record.id) != record

    def _list_held_servers(self, record: OperationRecord) -> list[str]:
        """Return the running servers whose drains cannot finish until something else changes."""
        view, blockers, held = self._fleet, self._context.blockers, []
        waiting = Counter(move.source for move in view.staged_moves.get_blocked().values())
        waiting.update(
            m.source for m in view.running_moves.values() if m.blocker or view.describe_stall(m)
        )
        for name in list_servers(record.stages, Stage.DRAINING):
            is_held = 0 < view.get_capacity(name).placement_count <= waiting[name] or any(
                blockers.has_lasting_blocker(record.id, subject)
                for subject in (name, f"seal/{name}")
            )
            if is_held and view.is_available(view.servers[name]):
                held.append(name)
        return held

    def _count_allowed_uncovered_drains(self, record: OperationRecord, server_count: int) -> float:
        """Servers that are blocked or slow to convert do not count against the default limit."""
        context, spec, view = self._context, record.rebuild_spec, self._fleet
        if spec.max_draining:
            return math.inf
        blocked_count = sum(
            context.blockers.has_blocker(record.id, name)
            or not (name in view.servers and view.is_available(view.servers[name]))
            for name in list_servers(record.stages, Stage.DRAINING)
        )
        slow_count = count_slow_conversions(record, context.core.environment.get_wall_time())
        return choose_max_uncovered(spec.max_unavailable, server_count) + blocked_count + slow_count

    async def _refill_servers(self, record: OperationRecord, filling: list[str]) -> None:
        # Before a canary's pause, a move onto a pending server would have to be repeated.
        is_canary = bool(list_servers(record.stages, Stage.PENDING))
        targets = list_servers(record.stages, Stage.FILLING, Stage.DONE) if is_canary else None
        # A canary of spares alone would show nothing about tenants on a converted server.
        if not is_canary or self._has_moved_tenants(record):
            await self._mark_spares(record)
        options = MoveOptions(record.id, Priority.DRAIN)
        campaign = describe_campaign(self._context, record)
        # Chains keep each server's tenants together, so a balanced fleet stays so.
        is_finished = (
            record.spare_count > 0
            and not self._context.waiter.list_open_move_ids(record.id)
            and all(self._fleet.is_available(self._fleet.servers[name]) for name in filling)
            and await self._is_balanced(filling)
        )
        # A pass moves each tenant at most once, so a wrong load estimate can leave a deficit.
        first_policy = choose_refill_policy(record.spare_count)
        for policy in () if is_finished else (first_policy, REPEATED_REFILL_POLICY):
            await balance_servers(self._context, options, policy, filling, targets, campaign)
            if is_canary or await self._is_balanced(filling):
                break
        await self._finish_refill(record, filling)

    async def _is_balanced(self, filling: list[str]) -> bool:
        snapshot = await self._context.reader.take_snapshot(self._context.list_drivers(filling)[0])
        return is_balanced(snapshot.fleet)

    def _has_moved_tenants(self, record: OperationRecord) -> bool:
        return sum_move_totals(self._context.core, record.id).succeeded_count > 0

    async def _mark_spares(self, record: OperationRecord) -> None:
        for driver in self._context.list_drivers(list(record.stages)):
            fleet = self._context.reported.build_fleet(driver)
            for name in select_new_spares(fleet, record.stages, record.spare_count):
                mark = partial(set_spare, name=name, is_spare=True)
                await self._catalog.transact(get_server_keys(name), mark)

    async def _finish_refill(self, record: OperationRecord, servers: list[str]) -> None:
        stage = Stage.CHECKING if record.rebuild_spec.health_hook else Stage.DONE
        await _advance_stages(self._context, record, servers, stage)

    async def _pause_after_canary(self, record: OperationRecord) -> None:
        reason = (
            f"the first {record.rebuild_spec.pause_after} server(s) are converted and refilled; "
            f"check them, then run `tenantshift resume {record.id}`"
        )

        def pause(transaction: RecordTransaction) -> None:
            current = read_running_operation(transaction, record.id)
            if not current.has_passed_canary:
                transaction.put(OPERATIONS[record.id], replace(current, has_passed_canary=True))
                set_operation_state(transaction, record.id, OperationState.PAUSED, reason)

        await self._catalog.transact([OPERATIONS[record.id]], pause)


def _is_convertible(server: ServerRecord | None, operation_id: str) -> bool:
    return (
        server is not None
        and server.operation_id == operation_id
        and server.state in (ServerState.DRAINED, ServerState.REBUILDING)
        and not is_converting(server)
    )


class HealthCheckWorkflow(OperationWorkflow):
    """Runs the health hook for each refilled server. No drain starts until it has passed."""

    kind = "health_check"
    spec_types = (RebuildSpec,)

    def __init__(self, context: OperationContext, run_hook: RunHook) -> None:
        super().__init__(context)
        self._run_hook = run_hook

    def is_open(self, record: OperationRecord) -> bool:
        return super().is_open(record) and Stage.CHECKING in record.stages.values()

    async def run_step(self, record: OperationRecord) -> None:
        name, hook = list_servers(record.stages, Stage.CHECKING)[0], record.rebuild_spec.health_hook
        assert hook is not None
        incarnation = self._fleet.get_server(name).incarnation
        try:
            await self._run_hook(hook, name, incarnation)
        except RefusedError as error:
            await self._pause_campaign(record.id, name, str(error))
        else:
            await _advance_stages(self._context, record, [name], Stage.DONE)

    async def _pause_campaign(self, operation_id: str, server: str, reason: str) -> None:
        def pause(transaction: RecordTransaction) -> None:
            if read_running_operation(transaction, operation_id).stages[server] is Stage.CHECKING:
                set_operation_state(transaction, operation_id, OperationState.PAUSED, reason)

        await self._catalog.transact([OPERATIONS[operation_id]], pause)
