"""The source's side of one transfer: its sessions, its rounds and its freeze."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

import msgspec
import structlog

from tenantshift.concurrency.tasks import gather_all, gather_pair
from tenantshift.handoff.driver import ProgressCallback
from tenantshift.postgres.fencing.write_fence import compute_grace_seconds
from tenantshift.postgres.lifecycle.usage import MIN_TENANT_RATE
from tenantshift.postgres.restricted.blockers import refuse_restricted_copy
from tenantshift.postgres.restricted.owners import provide_owner_rights
from tenantshift.postgres.schema.analysis import SchemaCache
from tenantshift.postgres.schema.properties import read_properties
from tenantshift.postgres.schema.settings import read_owner_settings
from tenantshift.postgres.sql.server import APPLICATION_NAME, POLL_INTERVAL_SECONDS, PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.postgres.transfer.catch_up import MIN_SLOT_WAIT_SECONDS, CatchUp
from tenantshift.postgres.transfer.change_stream import ChangeStream
from tenantshift.postgres.transfer.client_pause import ClientPause
from tenantshift.postgres.transfer.first_round import FirstRound
from tenantshift.postgres.transfer.lock_watchdog import LockWatchdog
from tenantshift.postgres.transfer.messages import (
    AwaitImports,
    BeginCutover,
    CloseImport,
    ImportState,
    ImportStatus,
    OpenImport,
)
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.round_context import RoundContext
from tenantshift.postgres.transfer.rounds import RoundCopier
from tenantshift.postgres.transfer.row_versions import MAX_SCANNED_BYTES
from tenantshift.postgres.transfer.schema_export import SchemaExport
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.postgres.transfer.work_gate import WorkGate
from tenantshift.postgres.transfer.write_throttle import TenantThrottle
from tenantshift.protocol.commands import FreezePoint
from tenantshift.protocol.errors import (
    MoveWaitingError,
    NotPrimaryError,
    RefusedError,
    TenantshiftError,
    TransferInterruptedError,
)
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import CUTOVER_LOCK_KEY
from tenantshift.protocol.types import Footprint, MoveParameters, Strategy

WATCHDOG_INTERVAL_SECONDS = 0.5
SHORT_SLOT_WAIT_SECONDS = 0.1
"""For the catch-up of a small copy. Its slot only spares the write pause a scan of all rows."""
MAX_SLOT_WAIT_SECONDS = 8.0
SLOT_WAIT_BYTES_PER_SECOND = 100 << 20
"""A large tenant waits longer for its slot, because it costs more to begin without one."""

_WATCHDOG_QUERY = f"""
WITH own AS (
    SELECT pid, state, wait_event_type, backend_type FROM pg_stat_activity
    WHERE datname = %s AND starts_with(application_name, '{APPLICATION_NAME}'))
SELECT
    EXISTS (SELECT FROM own WHERE state = 'active'
            AND backend_type IN ('client backend', 'walsender')
            AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid)
            AND wait_event_type IS DISTINCT FROM 'Lock'),
    (SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0) FROM pg_replication_slots
     WHERE active_pid IN (SELECT pid FROM own))
"""

logger = structlog.get_logger()


@dataclass(frozen=True)
class ExportContext:
    server: PostgresServer
    network: Network
    gateways: GatewayClient
    max_retained_wal_bytes: int
    schemas: SchemaCache


class Export:
    """Work runs in tasks that a caller's timeout does not cancel.

    A round that outlasts its freeze is still a valid round, and a fence must not be removed while
    the statement that creates it is in flight.
    """

    def __init__(
        self,
        context: ExportContext,
        gate: WorkGate,
        move: MoveParameters,
        transfer_id: bytes,
        database: str,
        footprint: Footprint,
        original_name: str | None,
        request_rate: float,
        is_dropping: Callable[[], bool],
    ) -> None:
        self._is_dropping = is_dropping
        self._gate = gate
        self._request_rate = request_rate
        self._context = context
        self._server = context.server
        self._move = move
        self._database = database
        self._clients = ClientPause(
            context.server, context.network, context.gateways, move, database
        )
        self._grace_seconds = compute_grace_seconds(move)
        self._report_progress: ProgressCallback = lambda byte_count: None
        self._sender = StepSender(
            context.network, move, transfer_id, lambda count: self._report_progress(count)
        )
        self._sessions: list[SqlSession] = []
        self._stream: ChangeStream | None = None
        self._lock_watchdog: LockWatchdog | None = None
        self._cleanup = contextlib.ExitStack()
        self._failure: TenantshiftError | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._fencing: asyncio.Task[None] | None = None
        self._unlocking: asyncio.Task[None] | None = None
        self._is_waiting = self._may_cut_over = False
        self._is_admitted, self._is_dumped = asyncio.Event(), asyncio.Event()
        self._copying = self._start_task(self._copy_everything(footprint, original_name))
        self._start_task(self._run_watchdog())

    @property
    def schema_version(self) -> int:
        return self._rounds.schema_version

    def share_results(self, session: SqlSession) -> None:
        self._schema.share_results(session)

    async def stage(self, report_progress: ProgressCallback) -> None:
        self._report_progress = report_progress
        await self._wait_for_copy()
        self._copying = self._start_task(self._close_import())
        await self._wait_for_task(self._copying)

    async def wait_for_copy(self, report_progress: ProgressCallback, may_cut_over: bool) -> None:
        self._report_progress, self._may_cut_over = report_progress, may_cut_over
        await self._wait_for_copy()

    async def catch_up(self, report_progress: ProgressCallback, suspends_work: bool = True) -> None:
        await self.wait_for_copy(report_progress, suspends_work)
        await self._clients.wait_for_clients(self._list_own_pids())
        self._copying = self._start_task(self._prepare_cutover(suspends_work))
        await self._wait_for_task(self._copying)

    async def freeze(self, spared_pids: list[int]) -> FreezePoint:
        self._fencing = self._start_task(self._block_writes(spared_pids))
        await self._wait_for_task(self._fencing)
        await reach_task_failpoint("postgres.after_fence")
        self._copying = self._start_task(self._rounds.copy_last_changes())
        await self._wait_for_task(self._copying)
        return self._sender.get_freeze_point()

    async def wait_for_fence(self) -> None:
        if self._fencing:
            await asyncio.wait([self._fencing])
        if self._unlocking:
            await asyncio.wait([self._unlocking])

    async def close(self) -> None:
        """End the sessions, and with them the snapshot and the slot."""
        self._stop(RefusedError("the export was closed"))
        if self._tasks:
            await asyncio.wait(self._tasks)
        self._cleanup.close()

    def _stop(self, failure: TenantshiftError) -> None:
        self._failure = self._failure or failure
        self._sender.close()
        for session in self._sessions:
            session.close()
        for task in self._tasks:
            if task is not self._fencing:
                task.cancel()

    def _start_task(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._handle_completion)
        return task

    def _handle_completion(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        error = None if task.cancelled() else task.exception()
        if isinstance(error, SessionLostError):  # Its snapshot and slot cannot be restored.
            self._stop(TransferInterruptedError(f"the source {error}"))
        elif isinstance(error, RefusedError | NotPrimaryError):
            self._stop(error)
        elif error and not isinstance(error, TenantshiftError):
            logger.error("export_failed", database=self._database, exc_info=error)
            self._stop(RefusedError(f"the export failed: {error!r}"))

    async def _wait_for_copy(self) -> None:
        """A wait that an earlier call has reported does not repeat."""
        with contextlib.suppress(MoveWaitingError):
            await self._wait_for_task(self._copying)

    async def _wait_for_task(self, task: asyncio.Task[None]) -> None:
        await asyncio.wait([task])
        if self._failure:
            # A session that the watchdog has ended can report first.
            if (watchdog := self._lock_watchdog) and not self._fencing:
                self._failure = await watchdog.find_conflict() or self._failure
            raise self._failure
        task.result()

    async def _occupy_gate(self) -> None:
        """Dumping the schema, and the rows that are read meanwhile, take most of the CPU time."""
        async with self._gate.admit_work():
            self._is_admitted.set()
            await self._is_dumped.wait()

    async def _copy_everything(self, footprint: Footprint, original_name: str | None) -> None:
        server, database = self._server, self._database
        status = await self._open_import()
        if (
            status.state is not ImportState.CLOSED
        ):  # The orchestrator limits the number of catch-ups.
            self._is_waiting = True
            self._start_task(self._occupy_gate())
            await self._is_admitted.wait()
            self._is_waiting = False
        await provide_owner_rights(server, database)
        self._properties = properties = await read_properties(server, database)
        is_short = status.state is not ImportState.NEW and footprint.size_bytes <= MAX_SCANNED_BYTES
        is_scanned = self._move.is_stage_only or (is_short and not self._has_clients())
        starts = []
        if self._move.strategy is Strategy.STREAM and not is_scanned:
            seconds = self._choose_slot_timeout(footprint.size_bytes)
            starts.append(self._start_stream(SHORT_SLOT_WAIT_SECONDS if is_short else seconds))
        (self._session, self._schema_session), _ = await gather_pair(
            gather_all([self._open_session(), self._open_session()]), gather_all(starts)
        )
        self._lock_watchdog = LockWatchdog(server, self._session)
        self._cleanup.callback(self._lock_watchdog.close)
        (await self._lock_watchdog.start()).add_done_callback(self._handle_completion)
        self._schema = schema = SchemaExport(
            server,
            self._context.schemas,
            database,
            properties,
            self._schema_session,
            self._sender,
            self._is_dumped,
            status.is_restricted,
        )
        await refuse_restricted_copy(self._session, is_target_restricted=False)
        settings = await read_owner_settings(server, database, self._session)
        reader = SourceReader(
            self._session, settings.statement_values["search_path"], schema.find_change
        )
        await reader.prepare_session()
        context = RoundContext(
            self._session, reader, schema, self._stream, self._sender, settings, status
        )
        self._cleanup.callback(context.close)
        self._first_round = FirstRound(context, self._move.is_stage_only)
        self._rounds = RoundCopier(context)
        throttle = TenantThrottle(self._context.gateways, self._move.source_copy)
        self._catch_up = CatchUp(
            self._move,
            context,
            self._rounds,
            throttle,
            self._start_stream,
            lambda: self._may_cut_over,
        )
        async with schema.explain_failures():
            await self._first_round.copy_database(footprint, original_name)
        await reach_task_failpoint("postgres.after_first_round")
        if self._move.is_stage_only:
            return
        await self._catch_up.copy_changes()
        if self._request_rate >= MIN_TENANT_RATE:
            await self._sender.add_step(AwaitImports("the database"))
            await self._sender.verify_results()

    async def _open_import(self) -> ImportStatus:
        subject = "the state of the import"
        await self._sender.add_step(OpenImport(subject))
        self._sender.expect_result(subject, None)
        results = await self._sender.verify_results()
        return msgspec.json.decode(results[subject], type=ImportStatus)

    async def _close_import(self) -> None:
        first, stamp_key = self._first_round, self._schema.stamp_key
        await self._sender.add_step(
            CloseImport("the database", first.statistics_xid, stamp_key, first.version_digests)
        )
        await self._sender.verify_results()

    async def _open_session(self, **parameters: str) -> SqlSession:
        encoding = self._properties.client_encoding
        session = await self._server.open_session(self._database, encoding, **parameters)
        self._sessions.append(session)
        await session.execute("SET lock_timeout = 0")  # The move's own timeouts apply.
        return session

    async def _start_stream(self, timeout_seconds: float) -> ChangeStream:
        self._stream = ChangeStream(self._server, await self._open_session(replication="database"))
        await self._stream.try_start(timeout_seconds)
        return self._stream

    def _choose_slot_timeout(self, size_bytes: int) -> float:
        """A slot waits for each DROP DATABASE, and a drain runs those most of the time."""
        is_idle = self._request_rate < MIN_TENANT_RATE
        if is_idle and size_bytes <= MAX_SCANNED_BYTES and self._is_dropping():
            return POLL_INTERVAL_SECONDS
        seconds = MIN_SLOT_WAIT_SECONDS + size_bytes / SLOT_WAIT_BYTES_PER_SECOND
        return min(seconds, MAX_SLOT_WAIT_SECONDS)

    async def _prepare_cutover(self, suspends_work: bool) -> None:
        """Both servers suspend their other moves, unless the tenant has no clients to pause."""
        if suspends_work and self._has_clients():
            self._is_waiting = True
            await self._gate.begin_cutover(self._move.target_copy)
            self._is_waiting = False
            await self._sender.add_step(BeginCutover("the database", self._request_rate))
            await self._sender.verify_results()
            self._gate.renew_cutover(self._move.target_copy)
        await self._catch_up.shorten_rounds()

    def _has_clients(self) -> bool:
        gateways = self._context.gateways.list_serving_gateways(self._move.source_copy)
        return self._request_rate >= MIN_TENANT_RATE or bool(gateways)

    def _list_own_pids(self) -> list[int]:
        return [session.pid for session in self._sessions]

    async def _block_writes(self, spared_pids: list[int]) -> None:
        listeners = await self._clients.pause_clients()
        await reach_task_failpoint("postgres.after_pause")
        try:
            await gather_all(
                [
                    self._lock_cutover(),
                    self._clients.block_writes(self._list_own_pids() + spared_pids, listeners),
                ]
            )
        finally:
            self._unlocking = self._start_task(
                self._schema_session.execute("SELECT pg_advisory_unlock_all()")
            )

    async def _lock_cutover(self) -> None:
        """Routed transactions then wait before their first statement, where a retry is safe."""
        with contextlib.suppress(SqlError):  # The fence reports the transaction that holds it.
            await self._schema_session.execute(
                f"SET LOCAL lock_timeout = {int(self._grace_seconds * 1000) + 1}",
                f"SELECT pg_advisory_lock({CUTOVER_LOCK_KEY})",
            )

    async def _run_watchdog(self) -> None:
        """End the move rather than fill the source's disk."""
        while True:
            await asyncio.sleep(WATCHDOG_INTERVAL_SECONDS)
            if self._stream:
                await self._stream.send_status()
            rows = await self._server.fetch_rows(_WATCHDOG_QUERY, self._database)
            is_working, retained_bytes = rows[0]
            if retained_bytes > self._context.max_retained_wal_bytes:
                raise RefusedError(
                    f"the move's replication slot retains {retained_bytes} bytes of WAL, more than "
                    f"max_retained_wal_bytes={self._context.max_retained_wal_bytes}"
                )
            if is_working or self._is_waiting:
                self._report_progress(0)
