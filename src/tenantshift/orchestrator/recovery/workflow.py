"""The workflow that rebuilds the catalog. See journal/design/catalog-recovery.md."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any

import structlog
from msgspec.structs import replace

from tenantshift.catalog.committer import MAX_KEYS_PER_TRANSACTION, ResultT
from tenantshift.catalog.keys import (
    CAPACITIES,
    CREATIONS,
    DELETIONS,
    OPEN_MOVES,
    PLACEMENTS,
    REGION,
    ROSTER,
    SERVERS,
)
from tenantshift.catalog.placements import (
    MAX_PLACEMENTS_PER_TRANSACTION,
    write_indexed_placement,
)
from tenantshift.catalog.records import CapacityRecord, Placement, RegionRecord, ServerRecord
from tenantshift.catalog.server_lifecycle import get_lifecycle_keys, remove_displaced_id
from tenantshift.catalog.servers import read_region, write_server
from tenantshift.catalog.tables import AnyKey, Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import gather_all, map_concurrently
from tenantshift.orchestrator.core.command_sender import LONG_POLL_SECONDS, get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.engine import Workflow
from tenantshift.orchestrator.core.windows import REGION_WINDOWS
from tenantshift.orchestrator.recovery.reconstruction import ABORT_REASON, Reconstruction
from tenantshift.protocol.commands import (
    AbortExport,
    AdoptCatalog,
    GetCatalogVersion,
    GetInventory,
    KeepCopy,
)
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.roster import (
    REGIONS_ENTRY_NAME,
    Roster,
    RosterEntry,
    list_roster_changes,
    merge_entries,
)
from tenantshift.protocol.types import CatalogVersion, CopyId

MAX_CONCURRENT_CALLS = 32
PLACEMENT_SCAN_PAGE_SIZE = 10_000  # etcd takes as long for a small page
WORKFLOW_TABLES: tuple[Table[Any], ...] = (OPEN_MOVES, CREATIONS, DELETIONS)

logger = structlog.get_logger()


class RecoveryWorkflow(Workflow[RegionRecord]):
    kind = "recovery"
    table = REGION.table

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core

    def is_open(self, record: RegionRecord) -> bool:
        return record.recovery_reason is not None

    async def run_step(self, record: RegionRecord) -> None:
        logger.warning("catalog_recovery_started", reason=record.recovery_reason)
        # Every live server registers meanwhile.
        await asyncio.sleep(self._core.fleet.heartbeat_timeout_seconds)
        await _Attempt(self._core).run()
        logger.warning("catalog_recovery_finished")


class _Attempt:
    """An attempt that fails, or that another supersedes, is repeated from the start."""

    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core
        self._catalog = core.catalog
        self._send = core.commands.send
        self._id = core.generate_id("attempt")
        self._adopted_versions: dict[str, CatalogVersion] = {}

    async def run(self) -> None:
        await self._catalog.transact([REGION], self._claim_recovery)
        servers = await self._catalog.read_table(SERVERS)
        survivors = {name: server for name, server in servers.items() if not server.is_lost}
        await map_concurrently(self._fence_server, survivors.values(), MAX_CONCURRENT_CALLS)
        reach_failpoint("orchestrator.after_recovery_fence")
        capacities = await self._catalog.read_table(CAPACITIES)
        rebuilt = Reconstruction(servers, capacities, self._core.environment.get_wall_time())
        add_inventory = partial(self._add_inventory, rebuilt)
        await map_concurrently(add_inventory, survivors.values(), MAX_CONCURRENT_CALLS)
        rebuilt.resolve_copies()
        await self._merge_roster(rebuilt.roster)
        await self._replace_placements(rebuilt)
        reach_failpoint("orchestrator.after_recovery_placements")
        await self._replace_workflows(rebuilt)
        await map_concurrently(
            partial(self._replace_server, rebuilt), servers, MAX_CONCURRENT_CALLS
        )
        await self._catalog.synchronize_mirror()
        fleet = self._core.fleet
        if not fleet.describe_absent_servers(fleet.region):
            await self._keep_copies(rebuilt.unresolved_copies, survivors)
        reach_failpoint("orchestrator.before_finish_recovery")
        await self._transact(
            [REGION_WINDOWS],
            partial(
                _finish_recovery,
                server_count=len(survivors),
                absent_count=len(fleet.list_absent_servers()),
                pruned_epoch=rebuilt.pruned_epoch,
            ),
        )

    def _claim_recovery(self, transaction: RecordTransaction) -> None:
        region = read_region(transaction)
        if region.recovery_reason is None or region.identity != self._core.fleet.identity:
            raise UnavailableError("another orchestrator has finished this recovery")
        transaction.put(REGION, replace(region, recovery_attempt_id=self._id))

    async def _transact(
        self, keys: Sequence[AnyKey], function: Callable[[RecordTransaction], ResultT]
    ) -> ResultT:
        def run_if_current(transaction: RecordTransaction) -> ResultT:
            if read_region(transaction).recovery_attempt_id != self._id:
                raise UnavailableError("the recovery attempt was superseded")
            return function(transaction)

        return await self._catalog.transact([REGION, *keys], run_if_current)

    async def _fence_server(self, server: ServerRecord) -> None:
        """Make the server refuse the previous catalog's commands, and end its exports."""
        recipient = get_recipient(server)
        seen = await self._send(GetCatalogVersion(**recipient))

        def continue_versions(transaction: RecordTransaction) -> int:
            capacity = transaction.get(CAPACITIES[server.name]) or CapacityRecord()
            revision = max(capacity.version, seen.revision if seen else 0) + 1
            transaction.put(CAPACITIES[server.name], replace(capacity, version=revision))
            return revision

        # This commit also proves that `seen` is not the identity of a later recovery.
        revision = await self._transact([CAPACITIES[server.name]], continue_versions)
        version = CatalogVersion(self._core.fleet.identity, revision)
        self._adopted_versions[server.name] = version
        adoption = AdoptCatalog(seen.identity if seen else None, version, **recipient)
        inventory = await self._send(adoption)
        await gather_all(
            self._core.commands.send_queued(
                AbortExport(move, ABORT_REASON, LONG_POLL_SECONDS, catalog=version, **recipient)
            )
            for move in (*inventory.exports, *inventory.staged_exports)
        )

    async def _add_inventory(self, rebuilt: Reconstruction, server: ServerRecord) -> None:
        rebuilt.add_inventory(server.name, await self._send(GetInventory(**get_recipient(server))))

    async def _merge_roster(self, roster: Roster) -> None:
        """The count stays only if `roster` is shorter, as on servers of an earlier release."""

        def merge_entry(transaction: RecordTransaction, name: str, entry: RosterEntry) -> None:
            transaction.put(ROSTER[name], merge_entries(transaction.get(ROSTER[name]), entry))

        def clear_count(transaction: RecordTransaction) -> None:
            region = read_region(transaction)
            if 0 < region.expected_server_count <= len(roster.keys() - {REGIONS_ENTRY_NAME}):
                transaction.put(REGION, replace(region, expected_server_count=0))

        await gather_all(
            self._transact([ROSTER[name]], partial(merge_entry, name=name, entry=entry))
            for name, entry in list_roster_changes(self._core.fleet.roster, roster).items()
        )
        await self._transact([], clear_count)

    async def _keep_copies(
        self, copies: Sequence[tuple[str, CopyId]], servers: Mapping[str, ServerRecord]
    ) -> None:
        """Mark `copies` before a new tenant can take their names, and appear to supersede them."""
        await gather_all(
            self._send(
                KeepCopy(copy, catalog=self._adopted_versions[name], **get_recipient(servers[name]))
            )
            for name, copy in copies
        )

    async def _replace_placements(self, rebuilt: Reconstruction) -> None:
        unseen = dict.fromkeys(rebuilt.last_epochs, Placement())
        async for page in self._catalog.scan_pages(PLACEMENTS, page_size=PLACEMENT_SCAN_PAGE_SIZE):
            for tenant in page:
                unseen.pop(tenant, None)
            await self._write_changed_placements(rebuilt, page)
        for tenants in split_batches(list(unseen), PLACEMENT_SCAN_PAGE_SIZE):
            await self._write_changed_placements(rebuilt, dict.fromkeys(tenants, Placement()))

    async def _write_changed_placements(
        self, rebuilt: Reconstruction, previous: Mapping[str, Placement]
    ) -> None:
        async def write_batch(batch: Sequence[tuple[str, Placement]]) -> None:
            keys = [PLACEMENTS[tenant] for tenant, _ in batch]
            await self._transact(keys, partial(_write_placements, placements=batch))

        changed = [
            (tenant, placement)
            for tenant, old in previous.items()
            if (placement := rebuilt.build_placement(tenant, old)) != old
        ]
        batches = split_batches(changed, MAX_PLACEMENTS_PER_TRANSACTION)
        await map_concurrently(write_batch, batches, MAX_CONCURRENT_CALLS)

    async def _replace_workflows(self, rebuilt: Reconstruction) -> None:
        writes: dict[AnyKey, object] = {}
        for table in WORKFLOW_TABLES:
            writes |= {table[name]: None for name in await self._catalog.read_table(table)}
        writes |= {OPEN_MOVES[move.id]: move for move in rebuilt.moves}
        writes |= {CREATIONS[creation.id]: creation for creation in rebuilt.creations}
        for batch in split_batches(list(writes.items()), MAX_KEYS_PER_TRANSACTION):
            await self._transact([], partial(_write_records, writes=dict(batch)))

    async def _replace_server(self, rebuilt: Reconstruction, name: str) -> None:
        def write_records(transaction: RecordTransaction) -> None:
            server, capacity = transaction.get(SERVERS[name]), transaction.get(CAPACITIES[name])
            assert server and capacity, f"server {name} was removed during a recovery"
            server, capacity = rebuilt.build_server(server, capacity)
            # Otherwise an empty directory may have adopted it, whose revisions continue nothing.
            if capacity.has_had_copies and (adopted := self._adopted_versions.get(name)):
                server = replace(server, adoption_revision=adopted.revision)
            remove_displaced_id(transaction, server)
            transaction.put(CAPACITIES[name], capacity)
            write_server(transaction, replace(server, confirmed_boot_id=transaction.boot_id))

        await self._transact(get_lifecycle_keys(name), write_records)


def _write_placements(
    transaction: RecordTransaction, placements: Sequence[tuple[str, Placement]]
) -> None:
    for tenant, placement in placements:
        write_indexed_placement(transaction, tenant, placement)


def _write_records(transaction: RecordTransaction, writes: Mapping[AnyKey, object]) -> None:
    transaction.writes.update(writes)


def _finish_recovery(
    transaction: RecordTransaction, server_count: int, absent_count: int, pruned_epoch: int
) -> None:
    region = read_region(transaction)
    expected_count = max(server_count + absent_count, region.expected_server_count)
    reason = (
        f"the catalog was rebuilt from {server_count} of {expected_count} servers, because "
        f"{region.recovery_reason}. Recent cordons, pins and operations may be lost. "
        "Check them, then run `tenantshift region resume`"
    )
    if (record := transaction.get(REGION_WINDOWS)) and not record.windows:
        transaction.delete(REGION_WINDOWS)  # Later windows may be lost, so a backup can add them.
    finished = replace(region, recovery_reason=None, recovery_attempt_id=None, needs_review=True)
    pruned_epoch = max(pruned_epoch, region.pruned_epoch)
    transaction.put(
        REGION, replace(finished, moves_paused_reason=reason, pruned_epoch=pruned_epoch)
    )
