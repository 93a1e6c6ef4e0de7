"""Lets servers detect a catalog that has lost a change which concerns none of them."""

import asyncio
import contextlib
import zlib
from functools import partial

from tenantshift.catalog.keys import UNWITNESSED_DELETIONS
from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.server_lifecycle import advance_server_versions
from tenantshift.catalog.servers import get_server_keys, read_server, write_capacity
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.tasks import gather_all, get_first_result
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.commands import WitnessChange
from tenantshift.protocol.errors import OutcomeUnknownError, TenantshiftError
from tenantshift.protocol.types import CopyId, DeletionEvidence, ServerState

SYNCHRONOUS_WITNESS_COUNT = 3
WITNESS_TIMEOUT_SECONDS = 2.0
RETRY_INTERVAL_SECONDS = 0.2
_ERASABLE_STATES = (ServerState.DRAINED, ServerState.REBUILDING)


async def advance_witness_versions(core: OrchestratorCore) -> None:
    """Call this after the change. In one transaction with it, busy servers could delay a pause."""
    await gather_all(
        core.catalog.transact(get_server_keys(name), partial(advance_server_versions, names=[name]))
        for name in core.fleet.list_witnesses()
    )
    await store_change_evidence(core)


async def store_change_evidence(core: OrchestratorCore) -> None:
    """Return once a server can detect a catalog that lacks any commit from before this call.

    A catalog that is being rebuilt needs no witness, because its servers have exposed it already.
    """
    if core.fleet.region.recovery_reason is None and not await _store_evidence(core, None):
        raise _build_unwitnessed_error("change")


async def store_deletion_evidence(
    core: OrchestratorCore, tenant: str, deletion: DeletionEvidence
) -> bool:
    """Return whether `tenant` stays deleted even if the catalog and its server both roll back."""
    return await _store_evidence(core, (tenant, deletion))


async def check_deletion_witnessed(core: OrchestratorCore, copy: CopyId) -> None:
    """Raise `OutcomeUnknownError` while no other server has stored the deletion of `copy`."""
    if await core.catalog.read_record(UNWITNESSED_DELETIONS[str(copy)]):
        raise _build_unwitnessed_error("deletion")


def _build_unwitnessed_error(subject: str) -> OutcomeUnknownError:
    return OutcomeUnknownError(
        f"the catalog has the {subject}, but no server has witnessed it, so a rollback of the "
        "catalog could undo it unnoticed: repeat the request once a server answers"
    )


async def _store_evidence(
    core: OrchestratorCore, deletion: tuple[str, DeletionEvidence] | None
) -> bool:
    """Return True also if the region has no server that could be a witness."""

    def is_witness(server: ServerRecord) -> bool:
        ledger = (server.name, server.incarnation)
        is_own = deletion and ledger == (deletion[1].server, deletion[1].incarnation)
        return server.confirmed_boot_id is not None and not (server.is_lost or is_own)

    def get_rank(server: ServerRecord) -> int:
        """A deletion leaves an epoch floor on its witnesses, so the hash spreads them."""
        return zlib.crc32(f"{server.name}/{deletion[0]}".encode()) if deletion else 0

    async def send_evidence(server: ServerRecord) -> None:
        incarnation = await core.catalog.transact(
            get_server_keys(server.name), partial(_advance_capacity_version, name=server.name)
        )
        header = core.commands.get_header(server.name, incarnation)
        await core.commands.send(WitnessChange(deletion, **header))

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(WITNESS_TIMEOUT_SECONDS):
            while witnesses := list(filter(is_witness, core.fleet.servers.values())):
                available = sorted(filter(core.fleet.is_available, witnesses), key=get_rank)
                if chosen := _select_witnesses(available):
                    with contextlib.suppress(TenantshiftError):
                        await get_first_result(map(send_evidence, chosen))
                        return True
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            return True
    return False


def _select_witnesses(ranked: list[ServerRecord]) -> list[ServerRecord]:
    """A server that may be erased soon is a witness only if no other is available."""
    lasting = [server for server in ranked if server.state not in _ERASABLE_STATES]
    return (lasting or ranked)[:SYNCHRONOUS_WITNESS_COUNT]


def _advance_capacity_version(transaction: RecordTransaction, name: str) -> int:
    """Return the server's incarnation."""
    server, capacity = read_server(transaction, name)
    write_capacity(transaction, name, capacity)
    return server.incarnation
