"""`handoff.driver.Driver` for a PostgreSQL server, during one generation."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from tenantshift.handoff import records
from tenantshift.handoff.driver import ProgressCallback
from tenantshift.handoff.service import ServerService
from tenantshift.postgres.access.transfer import ProvideAccess
from tenantshift.postgres.fencing.database_gate import ClosureReason, DatabaseGate
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.lifecycle.copies import DatabaseLifecycle, build_rename_effects
from tenantshift.postgres.lifecycle.partial_imports import build_mark_removal
from tenantshift.postgres.lifecycle.usage import UsageTracker
from tenantshift.postgres.moves.asynchronous_handoff import AsynchronousFreezes
from tenantshift.postgres.moves.audit import list_unmanaged_data, scan_server
from tenantshift.postgres.moves.change_feeds import ProvideFeeds, drop_database_slots
from tenantshift.postgres.moves.committer import LedgerCommitter
from tenantshift.postgres.moves.conversion_check import ConversionCheck
from tenantshift.postgres.moves.copy_engine import CopySource, CopyTarget
from tenantshift.postgres.moves.handoff_rename import HandoffRename
from tenantshift.postgres.moves.incoming import IncomingContext, IncomingMove
from tenantshift.postgres.moves.outgoing import OutgoingContext, OutgoingMove
from tenantshift.postgres.moves.property_guard import build_property_check, build_statement_wait
from tenantshift.postgres.moves.unknown_handoffs import UnknownHandoffs
from tenantshift.postgres.sql.deferral import defer_statements
from tenantshift.postgres.sql.hosts import PrimaryHost
from tenantshift.postgres.sql.plpgsql import install_plpgsql
from tenantshift.postgres.sql.session import (
    BLOCKED_SQLSTATE,
    SessionLostError,
    SqlBusyError,
    SqlError,
)
from tenantshift.postgres.sql.settings_check import can_decode_changes
from tenantshift.postgres.state.ledger_store import LedgerStore
from tenantshift.postgres.state.names import (
    TEMPLATE_PATTERN,
    DatabaseNames,
    Rename,
    build_oid_update,
    check_tenant_name,
    format_database_name,
    format_retired_name,
)
from tenantshift.postgres.state.standbys import StandbyMonitor
from tenantshift.postgres.transfer.checkpoints import ImportCheckpointer
from tenantshift.postgres.transfer.export import Export, ExportContext
from tenantshift.postgres.transfer.import_database import ImportContext
from tenantshift.postgres.transfer.import_pacer import ImportPacer
from tenantshift.postgres.transfer.import_progress import build_interruption_error
from tenantshift.postgres.transfer.imports import Import
from tenantshift.postgres.transfer.messages import ApplyBatch
from tenantshift.postgres.transfer.read_views import clean_source_database
from tenantshift.postgres.transfer.templates import TemplateCache
from tenantshift.postgres.transfer.work_gate import WorkGate
from tenantshift.protocol.commands import CopyEntry, DiskScan, FreezePoint
from tenantshift.protocol.errors import (
    RefusedError,
    StaleEpochError,
    UnavailableError,
)
from tenantshift.protocol.problems import Problem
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

CUTOVER_WAIT_SECONDS = 1.0
TERMINATION_TIMEOUT_SECONDS = 0.05
"""The server's other ledger records wait this long for a cutover's sessions to exit."""
HANDOFF_LOCK_TIMEOUT_SECONDS = 3
"""A transaction in any database can lock the tenant's. The move then rolls back."""
ACTIVATION_LOCK_TIMEOUT_MS = 50
MAX_CONCURRENT_DUMPS = 2
"""Maximum number of new copies that read their schemas at once, on a source that has traffic."""

_DUPLICATE_DATABASE_SQLSTATE = "42P04"


class PostgresDriver:
    def __init__(
        self,
        member: str,
        host: PrimaryHost,
        service: ServerService,
        store: LedgerStore,
        standbys: StandbyMonitor,
        context: ExportContext,
        get_passwords: Callable[[], Mapping[str, str]],
        get_connection_parameters: Callable[[], Mapping[str, Any]],
    ) -> None:
        self._member, self._server_name = member, service.server_name
        self._problems, self._tasks = service.problems, service.problems.tasks
        self.get_passwords = get_passwords
        self.store = store
        self.standbys = standbys
        self.gateways = context.gateways
        self.ledger = store.ledger
        self.server = server = context.server
        self.names = DatabaseNames(server, self.ledger)
        self.conversion_check = ConversionCheck(
            self.names, get_connection_parameters, lambda: server.is_restart_expected()
        )
        self.usage = UsageTracker(server)
        self.lifecycle = DatabaseLifecycle(
            server, service, self.ledger, self.names, self.usage, get_passwords, context.gateways
        )
        pacer = ImportPacer(server, self.usage.has_traffic, context.gateways.measure_round_trip)
        self.schemas = context.schemas
        self.templates = TemplateCache(server, self.ledger, self.usage, pacer)
        self._checkpointer = ImportCheckpointer(server, self.usage, self.ledger)
        self._export_context = context
        self._freezes = AsynchronousFreezes(
            server, standbys, ServerClient(context.network), service.is_target_lost
        )
        self.gate = DatabaseGate(server, self.ledger, self.names, host.other_hosts)
        self.unknown_handoffs = UnknownHandoffs(
            server, self.ledger, self.gate, self._freezes, service.held_copies, service.problems
        )
        self._export_gate = WorkGate(
            lambda: MAX_CONCURRENT_DUMPS if self.usage.has_traffic() else math.inf
        )
        self._import_context = ImportContext(
            server,
            self.names,
            self.usage,
            self.templates,
            self.lifecycle.roles.provide_roles,
            service.extend_reservation,
            pacer,
            self._checkpointer,
        )
        self._outgoing_context = OutgoingContext(
            context, self.names, standbys, self._start_export, self._is_paused
        )
        self._incoming_context = IncomingContext(
            server,
            self.names,
            self.lifecycle.roles,
            context.gateways,
            self._start_import,
        )
        self._outgoing: dict[CopyId, OutgoingMove] = {}  # by the target's copy
        self._incoming: dict[CopyId, IncomingMove] = {}
        self._cutovers: dict[CopyId, asyncio.Event] = {}  # by the source's copy
        self._rename: Rename | None = None  # commits with the committer's current record
        self._handoff_rename = handoff_rename = HandoffRename(server)
        self.committer = LedgerCommitter(
            server, store, self._freezes, self._update_volatile_state, handoff_rename.revert_pending
        )
        self.can_stream = False

    async def start(self) -> None:
        """Load what serving needs."""
        await install_plpgsql(self.server)
        await self._handoff_rename.revert_interrupted(self.ledger.state)
        await self.names.load()
        await self._freezes.start()
        await self.unknown_handoffs.start()
        await self.lifecycle.partial_imports.create_table()
        await self.lifecycle.import_checkpoints.create_table()
        await self.lifecycle.roles.create_tables()
        await self.server.configure_bulk_writes(has_standbys=self.standbys.required_count > 0)
        self.can_stream = await can_decode_changes(self.server)
        for copy in self.ledger.state.copies:
            self._track_reservation(copy)
        await self.refresh_usage()
        query = "SELECT datname FROM pg_database WHERE datname ~ %s"
        self.templates.discard_templates(await self.server.fetch_column(query, TEMPLATE_PATTERN))

    async def undo_freezes(self) -> None:
        """End the freezes that the previous primary left, unless that needs their target."""
        held = {*self._freezes.inherited, *self.unknown_handoffs.held.list_copies()}
        for export in self.ledger.state.exports.values():
            if export.move.source_copy not in held:
                with contextlib.suppress(RefusedError):  # The export's job repeats it.
                    await self.unfreeze(export.move)

    async def refresh_usage(self) -> None:
        """A server whose files cannot be counted serves its tenants, but accepts no import."""
        try:
            with defer_statements(self._export_gate.yield_to_cutovers):
                await self.usage.refresh()
        except SqlBusyError:
            raise
        except SqlError as error:
            problem = Problem(
                kind="usage_unknown",
                message=f"the files of PostgreSQL's databases cannot be counted: {error}",
                next_step="remove that cause",
                blocks_imports=True,
            )
            self._problems.set_problems("usage", [problem])
            return
        self._problems.set_problems("usage", [])
        self._checkpointer.start_checkpoint()

    async def wait_for_cutover(self, copy: CopyId) -> None:
        if self.ledger.state.get_role(copy) is CopyRole.ACTIVE:
            self.unknown_handoffs.held.check_tenant(copy.tenant)
        try:
            async with asyncio.timeout(CUTOVER_WAIT_SECONDS):
                while cutover := self._cutovers.get(copy):
                    await cutover.wait()
        except TimeoutError:
            raise UnavailableError(f"copy {copy} is frozen for its cutover") from None

    def is_open(self, copy: CopyId) -> bool:
        """Return whether `copy` is active, and no cutover has begun or may have committed."""
        try:
            self.unknown_handoffs.held.check_tenant(copy.tenant)
        except UnavailableError:
            return False
        return self.ledger.state.get_role(copy) is CopyRole.ACTIVE and copy not in self._cutovers

    def is_renaming(self, copy: CopyId) -> bool:
        """Whether PostgreSQL may have committed a name that the ledger has not applied yet."""
        return self.committer.lock.locked() and bool(self._rename and self._rename.copy == copy)

    async def commit(self, record: records.Record) -> None:
        if isinstance(record, records.ExportStarted):  # A handoff would wait for its commit.
            await self._export_gate.yield_to_cutovers()
        if isinstance(record, records.CopyFenced):
            await self._close_superseded_copy(record)
        if isinstance(record, records.HandoffCommitted):
            await self._stop_export(record.move)
        try:
            if await self._commit_cutover(record):
                return
            if isinstance(record, records.HandoffCommitted):  # Autovacuum ignores the fence.
                await self._terminate_source_sessions(record)
            await self.committer.commit_record(record, self._build_effects)
        except StaleEpochError:
            if isinstance(record, records.CopyRevived):
                await self._discard_partial_import(record.copy)
            raise
        except SqlError as error:
            if isinstance(record, records.ImportActivated):  # The source has handed off.
                raise UnavailableError(f"cannot activate copy {record.copy}: {error}") from None
            raise

    async def _close_superseded_copy(self, record: records.CopyFenced) -> None:
        """The copy then stays closed, even if `record` is refused."""
        copy = record.move.source_copy
        while self.ledger.state.get_role(copy) in records.FENCEABLE_ROLES:
            try:
                with self._tasks.track_failures(f"fencing {copy}"):
                    await self.gate.close(copy, ClosureReason.SUPERSEDED)
                    if copy in self.gate.list_rejected_copies():  # `record` needs the same lock.
                        await self._get_fence(record.move).set_access(is_allowed=False)
                    break
            except SqlBusyError:
                if copy in self.gate.list_rejected_copies():
                    raise

    async def _terminate_source_sessions(self, record: records.HandoffCommitted) -> None:
        try:
            await self._get_fence(record.move).terminate_sessions(HANDOFF_LOCK_TIMEOUT_SECONDS)
        except SqlBusyError:
            if not isinstance(record, records.CopyFenced):  # That needs no exclusive use.
                raise
        except SessionLostError as error:  # The record has not been written.
            raise SqlBusyError(str(error)) from None

    async def _discard_partial_import(self, copy: CopyId) -> None:
        """A later round proves that the source never handed off. The deletion keeps the data."""
        entry = self.ledger.state.copies.get(copy)
        if entry and not entry.is_kept and await self.lifecycle.partial_imports.is_last_copy(copy):
            with contextlib.suppress(records.AlreadyAppliedError):
                await self.commit(records.ImportDiscarded(copy, source_aborted=True))

    async def _commit_cutover(self, record: records.Record) -> bool:
        """Commit a record of the write pause in one round trip, with the end of its sessions.

        Return False for another record, if the new name is taken, if a session exits slowly, or if
        a lock delays an activation.
        """
        if type(record) not in (records.HandoffCommitted, records.ImportActivated):
            return False
        try:
            await self.committer.commit_record(record, self._build_cutover_effects)
        except SqlError as error:
            if error.sqlstate in (BLOCKED_SQLSTATE, _DUPLICATE_DATABASE_SQLSTATE):
                return False
            if isinstance(record, records.ImportActivated):
                return False
            raise
        return True

    async def _build_cutover_effects(self, record: records.Record) -> list[str]:
        if isinstance(record, records.HandoffCommitted):
            copy = record.move.source_copy
            termination = self._build_termination(copy)
            return await self._prepare_handoff(record, format_retired_name(copy), termination)
        assert isinstance(record, records.ImportActivated)
        copy = record.copy
        if self.names.has_original_name(copy):
            return await self._build_effects(record)
        await self._close_import(copy)
        self._rename = self.names.plan_rename(copy, self.names.get_original_name(copy))
        return [
            self._build_termination(copy),
            f"SET LOCAL lock_timeout = {ACTIVATION_LOCK_TIMEOUT_MS}",
            *build_rename_effects(self._rename, is_allowed=True, is_exclusive=True),
        ]

    def _build_termination(self, copy: CopyId) -> str:
        fence = Fence(self.server, self.names.get_name(copy))
        return fence.build_termination(TERMINATION_TIMEOUT_SECONDS)

    async def _prepare_handoff(
        self, record: records.HandoffCommitted, name: str, *preamble: str
    ) -> list[str]:
        """Return the statements that commit with `record`. `name` is that of the retired copy."""
        self._rename = self.names.plan_rename(record.move.source_copy, name)
        if isinstance(record, records.CopyFenced):
            return build_rename_effects(self._rename, is_allowed=False)
        outgoing = self._outgoing.get(record.move.target_copy)
        if outgoing:
            await outgoing.access.refresh_verifiers()
        lock_timeout = f"SET LOCAL lock_timeout = '{HANDOFF_LOCK_TIMEOUT_SECONDS}s'"
        check = build_property_check(name, outgoing.property_digest if outgoing else "")
        await self._handoff_rename.commit_rename(self._rename, [*preamble, lock_timeout], check)
        return [
            lock_timeout,
            build_statement_wait(HANDOFF_LOCK_TIMEOUT_SECONDS),
            check,
            *self._rename.build_entry_statements(),
            *(outgoing.access.build_role_check() if outgoing else []),
        ]

    async def _build_effects(self, record: records.Record) -> list[str]:
        self._rename = None
        match record:
            case records.HandoffCommitted(move=MoveParameters(source_copy=copy)):
                retired_name = await self.names.choose_retired_name(copy)
                return await self._prepare_handoff(record, retired_name)
            case records.ImportActivated(copy=copy) | records.CreationFinished(copy=copy):
                await self._close_import(copy)
                self._rename = await self.lifecycle.plan_activation(copy)
            case records.CopyRevived(copy=copy, revived=revived):
                await self._close_import(copy)
                await self.lifecycle.partial_imports.check_revival(copy)
                self._rename = await self.lifecycle.plan_activation(copy, revived)
            case (
                records.ImportStaged(copy=copy)
                | records.PrepareRevoked(copy=copy)
                | records.ImportResumed(move=MoveParameters(target_copy=copy))
            ):
                await self._close_import(copy)
                await drop_database_slots(self.server, self.names.get_name(copy))
                return [build_mark_removal(copy)]  # The import is no longer prepared.
            case records.RetiredCopyDropped(copy=copy):  # Its deletion may be deferred for hours.
                if self.ledger.state.get_role(copy) is CopyRole.RETIRED:
                    await drop_database_slots(self.server, self.names.get_name(copy))
            case records.TenantDeleted(copy=copy):
                # An operator may have restored the tenant's database under its name.
                if self.ledger.state.get_role(copy) is CopyRole.ACTIVE:
                    return [build_oid_update(copy)]
            case (
                records.ImportStarted(move=MoveParameters(target_copy=copy))
                | records.CreationStarted(spec=InitialCopySpec(copy=copy))
            ):
                # Otherwise a rollback would drop a database that is not this copy.
                await self.names.check_name_unused(format_database_name(copy))
                await install_plpgsql(self.server)
        return build_rename_effects(self._rename, is_allowed=True) if self._rename else []

    async def _update_volatile_state(self, record: records.Record) -> None:
        self._handoff_rename.pending = None
        if rename := self._rename:
            self.lifecycle.apply_rename(rename)
            self.usage.reserved_databases.discard(rename.entry.name)
        match record:
            case records.HandoffCommitted(move=move):
                self._end_cutover(move)
            case (
                records.ImportStaged(copy=copy)
                | records.PrepareRevoked(copy=copy)
                | records.ImportResumed(move=MoveParameters(target_copy=copy))
            ):
                await self._close_import(copy)  # A delayed batch may have opened it again.
            case (
                records.ImportStarted(move=MoveParameters(target_copy=copy))
                | records.CreationStarted(spec=InitialCopySpec(copy=copy))
            ):
                self._track_reservation(copy)
                if isinstance(record, records.ImportStarted):
                    self._import_context.unloaded_copies.add(copy)

    def _track_reservation(self, copy: CopyId) -> None:
        entry = self.ledger.state.copies[copy]
        if entry.reservation is not None and not self.names.has_original_name(copy):
            self.usage.reserved_databases.add(self.names.get_name(copy))

    async def confirm_primary(self) -> None:
        await self.committer.confirm_primary()

    async def confirm_redundancy(self, copy: CopyId, source_standby_count: int | None) -> None:
        await self.standbys.confirm_redundancy(source_standby_count)
        await self.standbys.archive.confirm_copy(copy)
        with self._tasks.track_failures(f"confirming copy {copy}"):
            await self.names.confirm_database(copy)
        await self.confirm_primary()

    def get_usage(self) -> Footprint:
        return self.usage.get_usage()

    def get_committed_position(self) -> LogPosition:
        return self.store.position

    def get_request_rate(self) -> float:
        return self.usage.request_rate

    def get_tenant_usage(self, copy: CopyId) -> TenantUsage:
        return self.usage.get_tenant_usage(copy, self.names.get_name(copy))

    async def scan_disks(self) -> list[DiskScan]:
        async with self.committer.lock:
            copies, problems = await scan_server(self.server, self.ledger.state, self.names)
        return [DiskScan(self._member, self.usage.get_file_count(), copies, problems)]

    async def list_unmanaged_databases(self) -> list[str]:
        if self.ledger.state.conversion_started:  # The hook may have stopped or erased the server.
            with self._tasks.track_failures("checking the server before its conversion hook"):
                return await self.conversion_check.list_unmanaged_data()
        # The server is being sealed. If its hook will erase copies, it also erases the templates.
        if not any(entry.is_deferred for entry in self.ledger.state.copies.values()):
            await self.templates.drop_idle_templates(idle_seconds=0)
        return await list_unmanaged_data(self.server, self.names)

    async def create_copy(self, spec: InitialCopySpec) -> None:
        check_tenant_name(spec.copy)
        if spec.adopted_database is None:
            await self.lifecycle.create_database(spec)
        else:
            await self.lifecycle.adopt_database(spec.copy, spec.adopted_database)
        await self.names.store_own_origin(spec.copy, self._server_name)

    async def delete_copy(self, entry: CopyEntry) -> None:
        await self._close_import(entry.copy)
        export = self.ledger.state.exports.get(entry.copy.tenant)
        if export and export.move.source_copy == entry.copy:
            await self.close_export(export.move)
        name = self.names.get_name(entry.copy)
        await self.lifecycle.delete_database(entry)
        self.usage.reserved_databases.discard(name)

    async def copy_until_caught_up(
        self, move: MoveParameters, report_progress: ProgressCallback
    ) -> None:
        with defer_statements(partial(self._export_gate.yield_to_cutovers, move.target_copy)):
            outgoing = await self._provide_outgoing_move(move)
            await outgoing.copy_until_caught_up(report_progress)

    async def stage_copy(self, move: MoveParameters, report_progress: ProgressCallback) -> None:
        with defer_statements(partial(self._export_gate.yield_to_cutovers, move.target_copy)):
            outgoing = await self._provide_outgoing_move(move)
            await outgoing.stage_copy(report_progress)

    async def _provide_outgoing_move(self, move: MoveParameters) -> OutgoingMove:
        if move.target_copy in self._freezes.revoked_imports:
            raise RefusedError(f"the source restarted, and revoked copy {move.target_copy}")
        await self._get_fence(move).check_open()
        return self._outgoing.setdefault(
            move.target_copy, OutgoingMove(self._outgoing_context, move)
        )

    def _start_import(self, copy: CopyId, transfer_id: bytes) -> CopyTarget:
        is_prepared = self.ledger.state.get_role(copy) is CopyRole.PREPARED
        return Import(self._import_context, copy, transfer_id, is_prepared)

    async def _start_export(self, move: MoveParameters, transfer_id: bytes) -> CopySource:
        database = self.names.get_name(move.source_copy)
        footprint = await self.usage.measure_database(database)
        rate = self.usage.compute_request_rate(database)
        self.usage.assume_request_rate(database, rate)
        return Export(
            self._export_context,
            self._export_gate,
            move,
            transfer_id,
            database,
            footprint,
            self.names.get_original_name(move.source_copy),
            rate,
            lambda: self.lifecycle.drop_queue.is_running,
        )

    def _is_paused(self, move: MoveParameters) -> bool:
        export = self.ledger.state.find_export(move)
        return export is not None and export.move.pause.is_paused

    async def freeze(self, move: MoveParameters) -> FreezePoint:
        self._cutovers[move.source_copy] = asyncio.Event()
        point = await self._outgoing[move.target_copy].freeze()
        await self._freezes.replicate_freeze(
            move.source_copy, self.names.get_name(move.source_copy)
        )
        return point

    async def unfreeze(self, move: MoveParameters) -> None:
        if outgoing := self._outgoing.get(move.target_copy):
            await outgoing.wait_for_fence()
        is_active = self.ledger.state.get_role(move.source_copy) is CopyRole.ACTIVE
        if is_active and not self.gate.has_reason(move.source_copy, ClosureReason.SUPERSEDED):
            await self._freezes.exclude_handoff(move)
            self.unknown_handoffs.held.check_tenant(move.tenant)
            await self._restore_source_name(move.source_copy)
            await self.gate.open(move.source_copy, ClosureReason.CUTOVER)
        self._end_cutover(move)

    async def _restore_source_name(self, copy: CopyId) -> None:
        """Keep `copy` frozen while another database has the name that its handoff had given up."""
        if self.names.get_name(copy).endswith(".old") and not self.names.has_original_name(copy):
            await self.names.check_name_unused(self.names.get_original_name(copy))
            async with self.committer.lock:
                await self.lifecycle.restore_active_name(copy)

    def _get_fence(self, move: MoveParameters) -> Fence:
        return Fence(self.server, self.names.get_name(move.source_copy))

    def _end_cutover(self, move: MoveParameters) -> None:
        self._export_gate.end_cutover(move.target_copy)
        if cutover := self._cutovers.pop(move.source_copy, None):
            cutover.set()

    async def close_export(self, move: MoveParameters) -> None:
        await self._stop_export(move)
        self._outgoing.pop(move.target_copy, None)
        # A backend does not notice a closed connection while it runs a query.
        database = self.names.get_name(move.source_copy)
        await self.server.terminate_own_sessions(database)
        if self.ledger.state.get_role(move.source_copy) is CopyRole.ACTIVE:
            await clean_source_database(self.server, database)

    async def _stop_export(self, move: MoveParameters) -> None:
        if outgoing := self._outgoing.get(move.target_copy):
            await outgoing.stop_copy()

    def _require_incoming_move(self, copy: CopyId) -> IncomingMove:
        entry = self.ledger.state.copies.get(copy)
        if entry is None or entry.role not in records.IMPORT_ROLES or entry.is_staged:
            raise StaleEpochError(f"copy {copy} is not being imported")
        return self._incoming.setdefault(copy, IncomingMove(self._incoming_context, copy))

    async def provide_access(self, request: ProvideAccess) -> None:
        await self._require_incoming_move(request.copy).provide_access(request)

    async def provide_feeds(self, request: ProvideFeeds) -> None:
        await self._require_incoming_move(request.copy).provide_feeds(request)

    async def apply_batch(self, request: ApplyBatch) -> list[str] | None:
        return await self._require_incoming_move(request.copy).apply_batch(request)

    async def verify_import(self, copy: CopyId, point: FreezePoint) -> None:
        if copy not in self._incoming:
            raise build_interruption_error(copy)
        await self._incoming[copy].verify_import(point)

    async def _close_import(self, copy: CopyId) -> None:
        self._import_context.unloaded_copies.discard(copy)
        if incoming := self._incoming.get(copy):
            await incoming.close()
            self._incoming.pop(copy, None)
