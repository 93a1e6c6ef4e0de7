"""The source's volatile state of one move."""

import asyncio
import contextlib
import itertools
import secrets
import struct
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass, field

import msgspec

from tenantshift.concurrency.tasks import gather_pair
from tenantshift.handoff.driver import ProgressCallback
from tenantshift.postgres.access.transfer import AccessExport
from tenantshift.postgres.failover.takeover import GENERATIONS_PER_INCARNATION
from tenantshift.postgres.moves.change_feeds import FeedExport
from tenantshift.postgres.moves.copy_engine import CopySource
from tenantshift.postgres.moves.property_guard import read_property_digest
from tenantshift.postgres.schema.concurrent_ddl import check_no_concurrent_ddl
from tenantshift.postgres.sql.plpgsql import install_plpgsql
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.postgres.state.standbys import StandbyMonitor
from tenantshift.postgres.transfer.export import ExportContext
from tenantshift.protocol.commands import FreezePoint
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    RefusedError,
    TransferInterruptedError,
    UnavailableError,
)
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import MoveParameters

MAX_INTERRUPTION_COUNT = 30
"""Ends a move whose every transfer makes progress, and then meets another lock or migration."""
MAX_ACCESS_AGE_SECONDS = 0.5

_UNPREPARED = -1, 0.0  # a schema version and a time


@dataclass(frozen=True)
class OutgoingContext:
    """What all outgoing moves of a server share."""

    exports: ExportContext
    names: DatabaseNames
    standbys: StandbyMonitor
    start_copy: Callable[[MoveParameters, bytes], Awaitable[CopySource]]
    """Takes the move and the transfer ID."""
    is_paused: Callable[[MoveParameters], bool]
    _sequence: Iterator[int] = field(default_factory=itertools.count)

    def issue_position(self) -> int:
        """Return a number below 2**62 and above all earlier ones of this incarnation."""
        generation = self.exports.server.generation % GENERATIONS_PER_INCARNATION
        return (generation << 28) + next(self._sequence)


class OutgoingMove:
    """Sends a tenant's roles and data, and runs the checks that precede each cutover."""

    def __init__(self, context: OutgoingContext, move: MoveParameters) -> None:
        self._context = context
        self._move = move
        self._server = context.exports.server
        # After a timeout, this client's next call skips a paused agent of the target.
        self._client = ServerClient(context.exports.network)
        self.access = self._build_access()
        self._feeds = FeedExport(
            self._server,
            self._client,
            move,
            lambda: context.names.get_name(move.source_copy),
        )
        self.property_digest = ""
        """The database's properties at the latest check. The handoff compares them again."""
        self._source: CopySource | None = None
        self._has_failed_check = False
        self._prepared_access = _UNPREPARED
        self._interruption_count = 0

    @contextlib.asynccontextmanager
    async def _end_interrupted_transfer(self) -> AsyncIterator[None]:
        """Make the caller's retry start a new transfer, which also sends the roles again."""
        try:
            yield
        except TransferInterruptedError as error:
            await self.wait_for_fence()
            await self.stop_copy()
            self.access = self._build_access()
            self._interruption_count += 1
            if self._interruption_count >= MAX_INTERRUPTION_COUNT:
                message = f"the copy was interrupted {MAX_INTERRUPTION_COUNT} times: {error}"
                raise RefusedError(message, cause=error.cause) from None
            raise UnavailableError(str(error), cause=error.cause) from None

    def _build_access(self) -> AccessExport:
        context = self._context
        return AccessExport(self._server, context.exports.network, context.names, self._move)

    async def _provide_source(self) -> CopySource:
        context, move = self._context, self._move
        if self._source is None:
            await install_plpgsql(self._server)
            await check_no_concurrent_ddl(self._server, context.names.get_name(move.source_copy))
            await self._feeds.mark_database()
            # This refuses a database that cannot move, before the copy.
            await read_property_digest(self._server, context.names.get_name(move.source_copy))
            await self.access.send_changes()
            # Later transfers compare greater. The random part distinguishes those of an old disk.
            order = struct.pack(">IQ", move.run_number, context.issue_position())
            self._source = await context.start_copy(move, order + secrets.token_bytes(8))
        return self._source

    async def stage_copy(self, report_progress: ProgressCallback) -> None:
        async with self._end_interrupted_transfer():
            source = await self._provide_source()
            await source.stage(report_progress)

    async def copy_until_caught_up(self, report_progress: ProgressCallback) -> None:
        async with self._end_interrupted_transfer():
            await self._catch_up(await self._provide_source(), report_progress)

    async def _catch_up(self, source: CopySource, report_progress: ProgressCallback) -> None:
        context, move = self._context, self._move
        database = context.names.get_name(move.source_copy)
        # A move that cannot cut over now must not suspend its servers' other moves.
        is_paused, had_failed_check = context.is_paused(move), self._has_failed_check
        self._has_failed_check, self._prepared_access = True, _UNPREPARED
        await self._feeds.check_subscribers()
        may_cut_over = not (is_paused or had_failed_check)
        if may_cut_over:
            # Cutovers run one at a time from `catch_up` on, so the first analysis precedes it.
            await source.wait_for_copy(report_progress, may_cut_over)
            with contextlib.suppress(*TRANSIENT_ERRORS):  # The second call reports them.
                await self._prepare_access(source)
        await source.catch_up(report_progress, may_cut_over)
        await self._feeds.prepare_cutover()
        await gather_pair(
            context.standbys.confirm_cutover(self._client, move.target),
            self._prepare_access(source),
        )
        self.property_digest = await read_property_digest(self._server, database)
        self._has_failed_check = False
        if had_failed_check and not is_paused:
            await self._catch_up(source, report_progress)

    async def _prepare_access(self, source: CopySource) -> None:
        """The freeze reads the roles again, so a recent result suffices."""
        get_time, (version, started_at) = asyncio.get_running_loop().time, self._prepared_access
        if version == source.schema_version and get_time() - started_at < MAX_ACCESS_AGE_SECONDS:
            return
        started_at = get_time()
        gateways = await self._context.exports.gateways.prepare_cutover(self._move)
        await self.access.prepare_cutover(gateways, source.schema_version, source.share_results)
        self._prepared_access = source.schema_version, started_at

    async def freeze(self) -> FreezePoint:
        """The result contains the transfer's own point, whose `lsn` restarts in each transfer."""
        assert self._source is not None
        async with self._end_interrupted_transfer():
            point, _ = await gather_pair(
                self._source.freeze(self._feeds.sender_pids), self.access.send_changes()
            )
        feeds = await self._feeds.finish_feeds()
        return FreezePoint(self._context.issue_position(), feeds, msgspec.msgpack.encode(point))

    async def wait_for_fence(self) -> None:
        if self._source:
            await self._source.wait_for_fence()

    async def stop_copy(self) -> None:
        """Release the copy's resources. The state that the handoff needs remains."""
        if self._source:
            await self._source.close()
            self._source = None
