"""Carries out a server's `sync_state`. See journal/design/unsynced-staging.md."""

from collections.abc import Sequence

import structlog
from msgspec.structs import replace

from tenantshift.catalog.keys import SERVERS
from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.servers import get_server_keys, read_server, write_server
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.consistency.witnesses import transfer_deletion_evidence
from tenantshift.orchestrator.core.command_sender import LONG_POLL_SECONDS
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.engine import Workflow
from tenantshift.orchestrator.core.operation_records import OPERATIONS, OperationRecord
from tenantshift.orchestrator.workflows.erasure import is_erased_by
from tenantshift.planner.campaign import Stage
from tenantshift.protocol.admin import RebuildSpec
from tenantshift.protocol.commands import is_final_refusal
from tenantshift.protocol.errors import RefusedError, TenantshiftError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.server_sync import EnterUnsynced, MakeDurable
from tenantshift.protocol.types import ServerState, SyncState

logger = structlog.get_logger()


class ServerSyncWorkflow(Workflow[ServerRecord]):
    kind = "server_sync"
    table = SERVERS
    reports_failures = True

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core

    def get_servers(self, record: ServerRecord) -> Sequence[str]:
        return (record.name,)

    def is_open(self, record: ServerRecord) -> bool:
        return not record.is_durable and not record.is_lost

    def is_interrupted(self, previous: ServerRecord, current: ServerRecord) -> bool:
        return (previous.incarnation, previous.state, previous.sync_state) != (
            current.incarnation,
            current.state,
            current.sync_state,
        )

    async def run_step(self, record: ServerRecord) -> None:
        commands = self._core.commands
        if record.sync_state is SyncState.SYNCING:
            if await commands.send(
                MakeDurable(LONG_POLL_SECONDS, **commands.get_state_header(record))
            ):
                await self._store_state(record, SyncState.DURABLE)
        elif not self._is_staging(record):
            await self._store_state(record, SyncState.SYNCING)
        elif record.sync_state is SyncState.UNSYNCING:
            is_entered = await self._enter_unsynced(record)
            await self._store_state(record, SyncState.UNSYNCED if is_entered else SyncState.SYNCING)
        else:
            await self._core.catalog.mirror.wait_until(lambda: not self._is_staging(record))

    def _find_operation(self, server: ServerRecord) -> OperationRecord | None:
        return self._core.catalog.mirror.get_record(OPERATIONS[server.sync_operation_id or ""])

    def _is_staging(self, server: ServerRecord) -> bool:
        operation = self._find_operation(server)
        is_open = operation is not None and not operation.state.is_final
        return is_open and server.state is ServerState.ACTIVE

    def _is_reproducible(self, server: ServerRecord) -> bool:
        """Return whether the operation has replaced the installation, and would do so again."""
        operation = self._find_operation(server)
        return (
            operation is not None
            and isinstance(operation.spec, RebuildSpec)
            and Stage.CONVERTING in operation.stage_offsets.get(server.name, {})
            and is_erased_by(self._core, server, operation.spec.hook)
        )

    async def _enter_unsynced(self, server: ServerRecord) -> bool:
        """The first command ends the server's witnessing, so the transfer misses no deletion."""
        commands = self._core.commands
        command = EnterUnsynced(**commands.get_state_header(server))
        try:
            if not await commands.send(command):
                return False
        except RefusedError as error:
            if not is_final_refusal(error):
                raise
            logger.warning("server_stays_durable", reason=str(error))
            return False
        try:
            await transfer_deletion_evidence(self._core, server)
        except TenantshiftError as error:
            logger.warning("fsync_stays_on", reason=str(error))
            return True
        is_reproducible = self._is_reproducible(server)
        return await commands.send(
            replace(command, may_disable_fsync=True, is_reproducible=is_reproducible)
        )

    async def _store_state(self, expected: ServerRecord, state: SyncState) -> None:
        def write_state(transaction: RecordTransaction) -> None:
            server = read_server(transaction, expected.name).server
            if not self.is_interrupted(expected, server):
                write_server(transaction, replace(server, sync_state=state))

        reach_failpoint(f"orchestrator.before_{state}")
        await self._core.catalog.transact(get_server_keys(expected.name), write_state)
