"""Lets servers detect a catalog that has lost a change which concerns none of them."""

import asyncio
import bisect
import contextlib
import hashlib
from collections import defaultdict
from collections.abc import Iterable
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.committer import MAX_KEYS_PER_TRANSACTION
from tenantshift.catalog.keys import UNWITNESSED_DELETIONS
from tenantshift.catalog.records import ServerRecord, UnwitnessedDeletion
from tenantshift.catalog.server_lifecycle import advance_server_versions
from tenantshift.catalog.servers import get_server_keys, read_server, write_capacity
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import gather_all, get_first_result, map_concurrently
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.commands import ListDeletions, WitnessChange
from tenantshift.protocol.errors import OutcomeUnknownError, TenantshiftError, UnavailableError
from tenantshift.protocol.types import CopyId, DeletionEvidence, ServerState

SYNCHRONOUS_WITNESS_COUNT = 3
WITNESS_TIMEOUT_SECONDS = 2.0
RETRY_INTERVAL_SECONDS = 0.2
DELETIONS_PER_COMMAND = 100
MAX_CONCURRENT_TRANSFERS = 16
_ERASABLE_STATES = (ServerState.DRAINED, ServerState.REBUILDING)

_Deletion = tuple[str, DeletionEvidence]  # with its tenant's name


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


async def transfer_deletion_evidence(core: OrchestratorCore, server: ServerRecord) -> None:
    """Store the deletions that `server` knows on other servers, before its ledger is erased.

    One that has no other witness waits in the catalog, usually for the next incarnation.
    """
    others = {
        name: other
        for name, other in core.fleet.servers.items()
        if _is_witness(other) and name != server.name and other.state is not ServerState.REBUILDING
    }
    deletions = await core.commands.send(ListDeletions(**get_recipient(server)))
    ring = _WitnessRing(filter(core.fleet.can_witness, others.values()))
    assigned = defaultdict[str, list[_Deletion]](list)
    unwitnessed = []
    for tenant, evidence in deletions.items():
        witnesses = ring.select_witnesses(tenant)
        if others and not witnesses:
            raise UnavailableError(
                f"no other server is available to store the deletions that {server.name} knows"
            )
        for deletion in evidence:
            if not deletion.server:
                deletion = replace(deletion, server=server.name, incarnation=server.incarnation)
            names = [name for name in witnesses if not _has_deleted(others[name], deletion)]
            for name in names:
                assigned[name].append((tenant, deletion))
            if not names:
                unwitnessed.append(UnwitnessedDeletion(tenant=tenant, deletion=deletion))
    for records in split_batches(unwitnessed, MAX_KEYS_PER_TRANSACTION // 2):
        await core.catalog.transact([], partial(_write_unwitnessed, records=records))

    async def send_batches(witness: str) -> None:
        for batch in split_batches(assigned[witness], DELETIONS_PER_COMMAND):
            await _send_evidence(core, witness, list(batch))

    await map_concurrently(send_batches, list(assigned), MAX_CONCURRENT_TRANSFERS)


async def _store_evidence(core: OrchestratorCore, deletion: _Deletion | None) -> bool:
    """Return True also if the region has no server that could be a witness."""
    tenant, deletions = (deletion[0], [deletion]) if deletion else ("", [])

    def is_witness(server: ServerRecord) -> bool:
        return _is_witness(server) and not (deletion and _has_deleted(server, deletion[1]))

    def is_ready(server: ServerRecord) -> bool:
        has_passed_on_deletions = deletion and server.state is ServerState.REBUILDING
        return core.fleet.can_witness(server) and not has_passed_on_deletions

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(WITNESS_TIMEOUT_SECONDS):
            while witnesses := list(filter(is_witness, core.fleet.servers.values())):
                ring = _WitnessRing(filter(is_ready, witnesses))
                if names := ring.select_witnesses(tenant):
                    with contextlib.suppress(TenantshiftError):
                        await get_first_result(_send_evidence(core, n, deletions) for n in names)
                        return True
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            return True
    return False


def _is_witness(server: ServerRecord) -> bool:
    return server.confirmed_boot_id is not None and not server.is_lost


def _has_deleted(server: ServerRecord, deletion: DeletionEvidence) -> bool:
    """The deleting server is no witness, because the evidence is needed when its disk is old."""
    return (server.name, server.incarnation) == (deletion.server, deletion.incarnation)


def _write_unwitnessed(
    transaction: RecordTransaction, records: Iterable[UnwitnessedDeletion]
) -> None:
    for record in records:
        copy = CopyId(record.tenant, record.deletion.epoch)
        transaction.put(UNWITNESSED_DELETIONS[str(copy)], record)


async def _send_evidence(core: OrchestratorCore, name: str, deletions: list[_Deletion]) -> None:
    incarnation = await core.catalog.transact(
        get_server_keys(name), partial(_advance_capacity_version, name=name)
    )
    header = core.commands.get_header(name, incarnation)
    await core.commands.send(WitnessChange(deletions, **header))


class _WitnessRing:
    """Consistent hashing, so that a transferred deletion returns to the servers that have it.

    A server that may be erased soon is a witness only if no other is available.
    """

    def __init__(self, available: Iterable[ServerRecord]) -> None:
        servers = list(available)
        lasting = [server for server in servers if server.state not in _ERASABLE_STATES]
        self._names = sorted((server.name for server in lasting or servers), key=_hash_name)

    def select_witnesses(self, tenant: str) -> list[str]:
        names = self._names
        start = bisect.bisect(names, _hash_name(tenant), key=_hash_name)
        offsets = range(min(SYNCHRONOUS_WITNESS_COUNT, len(names)))
        return [names[(start + offset) % len(names)] for offset in offsets]


def _hash_name(name: str) -> bytes:
    return hashlib.sha256(name.encode()).digest()


def _advance_capacity_version(transaction: RecordTransaction, name: str) -> int:
    """Return the server's incarnation."""
    server, capacity = read_server(transaction, name)
    write_capacity(transaction, name, capacity)
    return server.incarnation
