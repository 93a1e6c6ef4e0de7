"""Converts a sealed server and returns it to service in its next incarnation."""

import asyncio
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.keys import SERVERS
from tenantshift.catalog.records import CapacityRecord, ServerRecord
from tenantshift.catalog.server_lifecycle import merge_labels
from tenantshift.catalog.servers import set_server_state, start_next_incarnation, write_server
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.consistency.witnesses import transfer_deletion_evidence
from tenantshift.orchestrator.core.command_sender import LONG_POLL_SECONDS
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationRecord,
    set_operation_state,
    set_stages,
)
from tenantshift.orchestrator.operations.context import SchedulingWorkflow
from tenantshift.orchestrator.operations.server_states import change_server, is_converting
from tenantshift.orchestrator.workflows.erasure import is_erased_by
from tenantshift.planner.campaign import Stage
from tenantshift.protocol.admin import OperationState
from tenantshift.protocol.commands import RunConversion, SetSealed
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.membership import HEARTBEAT_INTERVAL_SECONDS, RefreshAssignment
from tenantshift.protocol.types import ServerState

REGISTRATION_TIMEOUT_SECONDS = 10.0
_REGISTRATION_POLL_SECONDS = 0.02


class ConversionWorkflow(SchedulingWorkflow[ServerRecord]):
    """A conversion cannot be undone, so it continues when its campaign is paused or cancelled."""

    kind = "conversion"
    table = SERVERS

    def is_open(self, record: ServerRecord) -> bool:
        return is_converting(record)

    async def run_step(self, record: ServerRecord) -> None:
        operation = self._context.operations.get(record.operation_id or "")
        if operation is None or record.name not in operation.converted_incarnations:
            await change_server(self._catalog, record.name, _stop_orphaned_conversion)
        elif _needs_conversion(record, self._fleet.get_capacity(record.name), operation):
            is_finished = await self._run_hook(record, operation.rebuild_spec.hook)
            self._context.blockers.set_blocker(operation.id, record.name, None)
            if is_finished:
                reach_failpoint("orchestrator.before_next_incarnation")
                await change_server(self._catalog, record.name, partial(_end_incarnation, record))
                reach_failpoint("orchestrator.after_next_incarnation")
        else:
            await self._activate_when_healthy(record, operation.id)

    async def handle_failure(self, record: ServerRecord, error: Exception, seconds: float) -> None:
        """`status` omits a converting server's own problems, so its operation reports them."""
        if record.operation_id and seconds > REGISTRATION_TIMEOUT_SECONDS:
            cause = self._find_member_problem(record.name) or error
            reason = f"the conversion of {record.name} waits for its server: {cause}"
            self._context.blockers.set_blocker(record.operation_id, record.name, reason)

    def _find_member_problem(self, server: str) -> str | None:
        heartbeats = self._fleet.heartbeats.get_recent_heartbeats(server)
        return next(filter(None, (heartbeat.report.problem for heartbeat in heartbeats)), None)

    async def _run_hook(self, server: ServerRecord, hook: str | None) -> bool:
        """Return whether the hook has finished. A failure pauses the campaign."""
        commands = self._context.core.commands
        header = commands.get_state_header(server)
        try:
            # A drained server that was reimaged has lost its seal.
            await commands.send(SetSealed(**header, sealed=True))
            await transfer_deletion_evidence(self._context.core, server)
            return await commands.send(
                RunConversion(
                    **header,
                    hook=hook,
                    wait_seconds=LONG_POLL_SECONDS,
                    erases_copies=is_erased_by(self._context.core, server, hook),
                )
            )
        except RefusedError as error:
            if error.code != RefusedError.code:
                raise
            await change_server(
                self._catalog, server.name, partial(_record_failure, server, str(error))
            )
            return False

    async def _activate_when_healthy(self, server: ServerRecord, operation_id: str) -> None:
        name, network = server.name, self._context.core.environment.network
        refreshes = [
            network.call(address, RefreshAssignment(), HEARTBEAT_INTERVAL_SECONDS)
            for address in self._fleet.get_member_addresses(server).values()
        ]
        # A member that misses this request learns the incarnation from its next heartbeat.
        await asyncio.gather(*refreshes, return_exceptions=True)
        try:
            async with asyncio.timeout(REGISTRATION_TIMEOUT_SECONDS):
                while not self._fleet.is_healthy(self._fleet.get_server(name)):
                    await asyncio.sleep(_REGISTRATION_POLL_SECONDS)
        except TimeoutError:
            detail = self._find_member_problem(name) or "start them"
            reason = f"not all members of {name} have registered after its conversion; {detail}"
            self._context.blockers.set_blocker(operation_id, name, reason)
        else:
            self._context.blockers.set_blocker(operation_id, name, None)
            with self._context.blockers.report_errors(operation_id, f"activate/{name}"):
                await change_server(self._catalog, name, partial(_activate_server, server))


def _needs_conversion(
    server: ServerRecord, capacity: CapacityRecord, campaign: OperationRecord
) -> bool:
    """A hook that is killed after it erased the server also causes a new incarnation.

    One with tenants has finished its conversion, although an old catalog may lack that record.
    """
    if server.incarnation == campaign.converted_incarnations[server.name]:
        return True
    has_succeeded = server.name in campaign.hook_succeeded_servers or not capacity.is_empty
    return campaign.rebuild_spec.hook is not None and not has_succeeded


def start_conversion(
    transaction: RecordTransaction, server: ServerRecord, campaign: OperationRecord
) -> None:
    """Start the conversion of a drained server, or retry a failed one."""
    set_server_state(transaction, server.name, ServerState.REBUILDING, operation_id=campaign.id)
    incarnations = campaign.converted_incarnations | {server.name: server.incarnation}
    campaign = replace(campaign, converted_incarnations=incarnations)
    set_stages(transaction, campaign, {server.name: Stage.CONVERTING})


def _is_same_conversion(expected: ServerRecord, server: ServerRecord) -> bool:
    return is_converting(server) and (
        (server.incarnation, server.operation_id) == (expected.incarnation, expected.operation_id)
    )


def _end_incarnation(
    expected: ServerRecord,
    transaction: RecordTransaction,
    server: ServerRecord,
    campaign: OperationRecord | None,
) -> None:
    if campaign is not None and _is_same_conversion(expected, server):
        start_next_incarnation(transaction, server.name)
        succeeded = (*campaign.hook_succeeded_servers, server.name)
        transaction.put(
            OPERATIONS[campaign.id], replace(campaign, hook_succeeded_servers=succeeded)
        )


def _activate_server(
    expected: ServerRecord,
    transaction: RecordTransaction,
    server: ServerRecord,
    campaign: OperationRecord | None,
) -> None:
    if campaign is None or not _is_same_conversion(expected, server):
        return
    labels = merge_labels(server, campaign.rebuild_spec.set_labels)
    write_server(transaction, replace(server, labels=labels))
    is_cordoned = server.cordon_operation_id == campaign.id
    set_server_state(
        transaction, server.name, ServerState.CORDONED if is_cordoned else ServerState.ACTIVE
    )
    incarnations = dict(campaign.converted_incarnations)
    del incarnations[server.name]
    succeeded = tuple(name for name in campaign.hook_succeeded_servers if name != server.name)
    campaign = replace(
        campaign, converted_incarnations=incarnations, hook_succeeded_servers=succeeded
    )
    set_stages(transaction, campaign, {server.name: Stage.FILLING})


def _record_failure(
    expected: ServerRecord,
    reason: str,
    transaction: RecordTransaction,
    server: ServerRecord,
    campaign: OperationRecord | None,
) -> None:
    if campaign is not None and _is_same_conversion(expected, server):
        write_server(transaction, replace(server, state_reason=reason))
        set_operation_state(transaction, campaign.id, OperationState.PAUSED, reason)


def _stop_orphaned_conversion(
    transaction: RecordTransaction, server: ServerRecord, campaign: OperationRecord | None
) -> None:
    if is_converting(server) and not (campaign and server.name in campaign.converted_incarnations):
        reason = f"its operation was lost; run `tenantshift rebuild {server.name}`"
        set_server_state(transaction, server.name, ServerState.REBUILDING, reason=reason)
