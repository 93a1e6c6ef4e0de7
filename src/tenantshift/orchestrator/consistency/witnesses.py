"""Lets servers detect a catalog that has lost a change which concerns none of them."""

import asyncio
import zlib
from functools import partial

import structlog

from tenantshift.catalog.keys import REGION
from tenantshift.catalog.server_lifecycle import advance_server_versions
from tenantshift.catalog.servers import get_server_keys, read_server, write_capacity
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.tasks import gather_all, get_first_result
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.commands import WitnessChange
from tenantshift.protocol.errors import OutcomeUnknownError, TenantshiftError
from tenantshift.protocol.types import CopyId, ServerState

SYNCHRONOUS_WITNESS_COUNT = 3
WITNESS_TIMEOUT_SECONDS = 2.0

_ERASABLE_STATES = (ServerState.DRAINED, ServerState.REBUILDING)


async def advance_witness_versions(core: OrchestratorCore) -> None:
    """Call this after the change. In one transaction with it, busy servers could delay a pause."""
    await gather_all(
        core.catalog.transact(get_server_keys(name), partial(advance_server_versions, names=[name]))
        for name in core.fleet.list_witnesses()
    )
    await store_change_evidence(core)


async def store_change_evidence(core: OrchestratorCore) -> None:
    """Return once a server can detect a catalog that lacks any commit from before this call."""
    await _wait_for_witness(core, _list_candidates(core))


async def store_deletion_evidence(core: OrchestratorCore, server: str, copy: CopyId) -> None:
    """Keep `copy` deleted even if the catalog and `server` both lose its deletion."""
    names = [
        name
        for name in _list_candidates(core)
        # A recovery takes an epoch floor for proof that its server has had copies.
        if name != server and core.fleet.get_capacity(name).has_had_copies
    ]
    names.sort(key=lambda name: zlib.crc32(f"{name}/{copy}".encode()))  # Spreads the floors.
    await _wait_for_witness(core, names, copy, (server, core.fleet.get_server(server).incarnation))


def _list_candidates(core: OrchestratorCore) -> list[str]:
    available = filter(core.fleet.is_available, core.fleet.servers.values())
    return [s.name for s in available if not s.is_lost and s.state not in _ERASABLE_STATES]


async def _wait_for_witness(
    core: OrchestratorCore,
    names: list[str],
    deleted_copy: CopyId | None = None,
    deleting_server: tuple[str, int] | None = None,
) -> None:
    """A change succeeds without a witness, because operators must act while servers are down."""

    async def store_evidence(name: str) -> None:
        incarnation = await core.catalog.transact(
            get_server_keys(name), partial(_advance_capacity_version, name=name)
        )
        header = core.commands.get_header(name, incarnation)
        await core.commands.send(WitnessChange(deleted_copy, deleting_server, **header))

    if not names:
        return
    try:
        async with asyncio.timeout(WITNESS_TIMEOUT_SECONDS):
            await get_first_result(map(store_evidence, names[:SYNCHRONOUS_WITNESS_COUNT]))
    except (TenantshiftError, TimeoutError) as error:
        structlog.get_logger().warning("change_not_witnessed", error=repr(error))
        try:
            await core.catalog.read_record(REGION)  # It fails if the catalog has restarted.
        except TenantshiftError as cause:
            raise OutcomeUnknownError(f"the catalog may have lost the change: {cause}") from None


def _advance_capacity_version(transaction: RecordTransaction, name: str) -> int:
    """Return the server's incarnation."""
    server, capacity = read_server(transaction, name)
    write_capacity(transaction, name, capacity)
    return server.incarnation
