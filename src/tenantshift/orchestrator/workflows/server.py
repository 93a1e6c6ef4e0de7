"""Brings a server in line with its record: confirmation, new limits, unsealing and removal."""

from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.keys import REGION, SERVERS
from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.server_states import change_server_state
from tenantshift.catalog.servers import get_server_keys, read_server, write_server
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.consistency.detection import confirm_server, is_catalog_replaced
from tenantshift.orchestrator.consistency.roster import announce_server, has_joined, register_server
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.engine import Workflow
from tenantshift.orchestrator.workflows.server_removal import remove_lost_server
from tenantshift.protocol.commands import (
    AdoptCatalog,
    Command,
    FenceCatalogBoot,
    SetLimits,
    SetSealed,
    is_final_refusal,
)
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.types import CatalogVersion, ServerState, UsageReport


class ServerWorkflow(Workflow[ServerRecord]):
    kind = "server"
    table = SERVERS
    reports_failures = True

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core

    def get_servers(self, record: ServerRecord) -> Sequence[str]:
        return (record.name,)

    def is_open(self, record: ServerRecord) -> bool:
        has_request = record.needs_seal or record.needs_unseal or record.pending_limits is not None
        is_known = self._core.fleet.is_confirmed(record) and has_joined(self._core, record)
        return has_request or record.is_lost or not is_known

    def is_interrupted(self, previous: ServerRecord, current: ServerRecord) -> bool:
        return previous.is_lost != current.is_lost

    async def run_step(self, record: ServerRecord) -> None:
        if record.is_lost:
            await remove_lost_server(self._core, record.name, record.incarnation)
        elif not self._core.fleet.is_confirmed(record):
            await self._confirm_records(record)
        elif not has_joined(self._core, record):  # A recovery has confirmed it.
            await register_server(self._core, record.name)
        elif record.pending_limits is not None:
            header = self._core.commands.get_state_header(record)
            await self._apply(record, SetLimits(record.pending_limits, **header), _record_limits)
        else:
            header = self._core.commands.get_state_header(record)
            await self._apply(record, SetSealed(record.needs_seal, **header), _record_seal)

    async def _confirm_records(self, server: ServerRecord) -> None:
        core = self._core
        await core.fleet.heartbeats.wait_until_serving(server.name)
        if not has_joined(core, server):
            await register_server(core, server.name)
            server = core.fleet.get_server(server.name)
        if server.confirmed_boot_id is None:
            await announce_server(core, server)
        version = await self._fence_earlier_boots(server)
        confirm = partial(
            confirm_server, name=server.name, seen=version, new_identity=core.generate_id("catalog")
        )
        await core.catalog.transact(get_server_keys(server.name), confirm)

    async def _fence_earlier_boots(self, server: ServerRecord) -> CatalogVersion | None:
        """Return the last decision of an earlier catalog boot that the server will ever act on."""
        core, previous_boot_id = self._core, server.confirmed_boot_id
        identity, boot_id = core.fleet.identity, core.fleet.boot_id
        while True:
            fence = await core.commands.send(
                FenceCatalogBoot(identity, previous_boot_id, boot_id, **get_recipient(server))
            )
            seen = fence.catalog
            is_own_disk = fence.server_id in (None, server.server_id)  # A namesake's is not old.
            is_replaced = seen and seen.identity != identity and is_catalog_replaced(server, seen)
            if seen and is_replaced and is_own_disk:
                adopted = CatalogVersion(identity, seen.revision)
                await core.commands.send(
                    AdoptCatalog(seen.identity, adopted, **get_recipient(server))
                )
                previous_boot_id = None
                continue
            if fence.boot_id == boot_id or (seen and seen.identity != identity):
                return seen
            # The read fails if this boot has ended, in which case `fence.boot_id` may be later.
            await core.catalog.read_record(REGION)
            previous_boot_id = fence.boot_id

    async def _apply(
        self,
        server: ServerRecord,
        command: Command[UsageReport],
        record_outcome: Callable[[ServerRecord, RefusedError | None], ServerRecord],
    ) -> None:
        """Send `command`, and record its outcome unless the record has changed meanwhile."""
        refusal = None
        try:
            await self._core.commands.send(command)
        except RefusedError as error:
            if not is_final_refusal(error):
                raise
            refusal = error

        def write_outcome(transaction: RecordTransaction) -> None:
            current = read_server(transaction, server.name).server
            if current.version == server.version:
                write_server(transaction, record_outcome(current, refusal))

        await self._core.catalog.transact(get_server_keys(server.name), write_outcome)


def _record_limits(server: ServerRecord, refusal: RefusedError | None) -> ServerRecord:
    if refusal:  # The next `up` must send its edit again.
        return replace(server, pending_limits=None, declared=None)
    return replace(server, limits=server.pending_limits, pending_limits=None)


def _record_seal(server: ServerRecord, refusal: RefusedError | None) -> ServerRecord:
    if refusal:
        state = ServerState.CORDONED if server.needs_seal else ServerState.DRAINED
        server = change_server_state(server, state, str(refusal))
    return replace(server, needs_seal=False, needs_unseal=False)
