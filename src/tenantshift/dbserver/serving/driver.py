"""The stand-in server's implementation of `handoff.driver.Driver`."""

import asyncio
import contextlib
import itertools
from dataclasses import dataclass
from random import Random

from tenantshift.dbserver.jobs.messages import SeedJob
from tenantshift.dbserver.serving.data_path import DataPath
from tenantshift.dbserver.serving.exports import CopyExport
from tenantshift.dbserver.serving.imports import Importer
from tenantshift.dbserver.serving.members import InSyncMembers
from tenantshift.dbserver.store.files import FileManager
from tenantshift.dbserver.store.log_records import Decision, encode_log_record
from tenantshift.dbserver.store.state import MemberStore
from tenantshift.dbserver.store.table_cache import TableCache
from tenantshift.dbserver.tables.manifest import CopySummary, check_table_count
from tenantshift.handoff import records
from tenantshift.handoff.driver import ProgressCallback
from tenantshift.handoff.service import ServerService
from tenantshift.protocol.commands import CopyEntry, DiskScan, FreezePoint
from tenantshift.protocol.errors import RefusedError, StaleEpochError, UnavailableError
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import (
    CopyId,
    CopyRole,
    Footprint,
    InitialCopySpec,
    LogPosition,
    MoveParameters,
    TenantUsage,
)
from tenantshift.replication.interfaces import ReplicatedLog

_APPEND_RETRY_SECONDS = 0.05
_CUTOVER_RECORDS = (records.ImportPrepared, records.HandoffCommitted, records.ImportActivated)


@dataclass(frozen=True)
class MemberParts:
    """The parts of a member that outlive a generation."""

    server: str
    incarnation: int
    rpc_address: str
    store: MemberStore
    files: FileManager
    cache: TableCache
    log: ReplicatedLog
    random: Random
    members: InSyncMembers
    importer: Importer
    service: ServerService
    client: ServerClient


class StandinDriver:
    """Serves one generation. `Driver` documents the methods."""

    def __init__(self, parts: MemberParts) -> None:
        self.ledger = parts.store.ledger
        self.data_path = DataPath(
            parts.server,
            parts.store,
            parts.cache,
            parts.log,
            parts.random,
            parts.service.activate_copy,
            parts.incarnation,
        )
        self._parts = parts
        self._write_states = self.data_path.write_states
        self._exports: dict[CopyId, CopyExport] = {}  # by the target's copy
        self._sequences = itertools.count()
        self._refusals: dict[int, RefusedError | None] = {}  # of the decisions being committed

    async def commit(self, record: records.Record) -> None:
        decision = Decision(record, next(self._sequences))
        if isinstance(record, records.HandoffCommitted):
            self._write_states.get_state(record.move.source_copy).freeze(holds_reads=True)
        elif isinstance(record, records.CopyRevived):
            await self._parts.importer.check_revival(record.copy)
        self._refusals[decision.sequence] = None
        try:
            await self._append_decision(decision)
        finally:
            refusal = self._refusals.pop(decision.sequence)
        if refusal:
            raise refusal

    async def _append_decision(self, decision: Decision) -> None:
        """Retry while the log refuses records, because only the end of a generation may fail."""
        record = encode_log_record(decision)
        while True:
            self.data_path.require_open()
            try:
                committed = self._parts.log.append_record(record, may_use_reserve=True)
                if isinstance(decision.record, _CUTOVER_RECORDS):
                    self._parts.log.expedite_commit()
                if isinstance(decision.record, records.ImportActivated):
                    self._observe_activation(decision.record)
                return await committed
            except UnavailableError:
                await asyncio.sleep(_APPEND_RETRY_SECONDS)

    def _observe_activation(self, record: records.ImportActivated) -> None:
        """Let writes follow an activation in the log, unless it will certainly be refused."""
        with contextlib.suppress(RefusedError):
            self.ledger.check_record(record)
            self._write_states.start_observing(record.copy)
            self.data_path.activating_copies.add(record.copy)

    def observe_decision(self, decision: Decision, refusal: RefusedError | None) -> None:
        """React to a decision of this generation as soon as it has been applied or refused."""
        if decision.sequence in self._refusals:
            self._refusals[decision.sequence] = refusal
        match record := decision.record:
            case records.CreationFinished() if not refusal:
                self._write_states.start_observing(record.copy)
            case records.ImportActivated():
                self.data_path.activating_copies.discard(record.copy)
                if self.ledger.state.get_role(record.copy) is not CopyRole.ACTIVE:
                    self._write_states.remove_state(record.copy)
            case records.HandoffCommitted():
                self._release_requests(record.move.source_copy)
            case records.DeletionStarted() if not refusal:
                self._release_requests(record.copy)

    def _release_requests(self, copy: CopyId) -> None:
        if self.ledger.state.get_role(copy) is CopyRole.ACTIVE:
            self._write_states.get_state(copy).unfreeze()
        else:
            self._write_states.remove_state(copy)

    async def confirm_primary(self) -> None:
        await self._parts.log.confirm_read()

    async def confirm_redundancy(self, copy: CopyId, source_standby_count: int | None) -> None:
        await self._parts.members.confirm_intact_copy(copy)

    def get_usage(self) -> Footprint:
        return self.data_path.get_usage()

    def get_committed_position(self) -> LogPosition:
        return self._parts.store.applied

    def get_request_rate(self) -> float:
        return self._write_states.compute_total_rate()

    def get_tenant_usage(self, copy: CopyId) -> TenantUsage:
        footprint = self._parts.store.copies[copy].summary.footprint
        rates = self._write_states.compute_rates(copy)
        return TenantUsage(
            copy.tenant, copy.epoch, footprint.file_count, footprint.size_bytes, *rates
        )

    async def scan_disks(self) -> list[DiskScan]:
        return await self._parts.members.scan_disks()

    async def list_unmanaged_databases(self) -> list[str]:
        return []

    async def create_copy(self, spec: InitialCopySpec) -> None:
        parts = self._parts
        check_table_count(spec.copy.tenant, spec.seed_file_count)
        job = SeedJob(spec.copy, spec.seed_file_count, spec.seed_size_bytes)
        expected = CopySummary(table_count=job.table_count, size_bytes=job.size_bytes)
        await parts.service.extend_reservation(spec.copy, expected.footprint)
        while parts.store.get_copy(spec.copy).summary.table_count < job.table_count:
            await parts.members.store_files(job)

    async def delete_copy(self, entry: CopyEntry) -> None:
        await self._parts.members.wait_for_deletion(entry.copy)

    async def copy_until_caught_up(
        self, move: MoveParameters, report_progress: ProgressCallback
    ) -> None:
        await self._get_export(move).copy_until_caught_up(move, report_progress)

    async def stage_copy(self, move: MoveParameters, report_progress: ProgressCallback) -> None:
        await self.copy_until_caught_up(move, report_progress)

    async def freeze(self, move: MoveParameters) -> FreezePoint:
        return self._get_export(move).freeze()

    async def unfreeze(self, move: MoveParameters) -> None:
        self._release_requests(move.source_copy)

    async def close_export(self, move: MoveParameters) -> None:
        self._exports.pop(move.target_copy, None)

    async def verify_import(self, copy: CopyId, point: FreezePoint) -> None:
        await self._parts.importer.verify_import(copy, point)

    def _get_export(self, move: MoveParameters) -> CopyExport:
        parts = self._parts
        copy = self.data_path.find_active_copy(move.source_copy)
        if copy is None:
            raise StaleEpochError(f"the source has no active copy {move.source_copy}")
        if move.target_copy not in self._exports:
            parts.files.select_executor(copy.summary.footprint).prepare_reads()
            write_state = self._write_states.get_state(copy.id)
            self._exports[move.target_copy] = CopyExport(
                copy, write_state, parts.files, parts.cache, parts.client, parts.rpc_address
            )
        return self._exports[move.target_copy]
