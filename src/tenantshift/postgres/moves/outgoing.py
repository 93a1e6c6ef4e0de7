"""The source's volatile state of one move."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from tenantshift.concurrency.tasks import gather_pair
from tenantshift.handoff.driver import ProgressCallback
from tenantshift.postgres.access.transfer import AccessExport
from tenantshift.postgres.moves.copy_engine import CopySource
from tenantshift.postgres.moves.property_guard import read_property_digest
from tenantshift.postgres.sql.plpgsql import install_plpgsql
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.postgres.state.standbys import StandbyMonitor
from tenantshift.postgres.transfer.export import ExportContext
from tenantshift.protocol.commands import FreezePoint
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import MoveParameters


@dataclass(frozen=True)
class OutgoingContext:
    """What all outgoing moves of a server share."""

    exports: ExportContext
    names: DatabaseNames
    standbys: StandbyMonitor
    start_copy: Callable[[MoveParameters], Awaitable[CopySource]]
    is_paused: Callable[[MoveParameters], bool]


class OutgoingMove:
    """Sends a tenant's roles and data, and runs the checks that precede each cutover."""

    def __init__(self, context: OutgoingContext, move: MoveParameters) -> None:
        self._context = context
        self._move = move
        self._server = context.exports.server
        self.access = AccessExport(self._server, context.exports.network, context.names, move)
        self.property_digest = ""
        """The database's properties at the latest check. The handoff compares them again."""
        self._source: CopySource | None = None
        self._has_failed_check = False

    async def copy_until_caught_up(self, report_progress: ProgressCallback) -> None:
        context, move = self._context, self._move
        database = context.names.get_name(move.source_copy)
        if self._source is None:
            await install_plpgsql(self._server)
            await read_property_digest(self._server, database)  # It refuses before the copy.
            await self.access.send_changes()
            self._source = await context.start_copy(move)
        # A move that cannot cut over now must not suspend its servers' other moves.
        is_paused, had_failed_check = context.is_paused(move), self._has_failed_check
        self._has_failed_check = True
        await self._source.catch_up(report_progress, not (is_paused or had_failed_check))
        await context.standbys.confirm_cutover(ServerClient(context.exports.network), move.target)
        await self.access.prepare_cutover(await context.exports.gateways.prepare_cutover(move))
        self.property_digest = await read_property_digest(self._server, database)
        self._has_failed_check = False
        if had_failed_check and not is_paused:
            await self.copy_until_caught_up(report_progress)

    async def freeze(self) -> FreezePoint:
        assert self._source is not None
        point, _ = await gather_pair(self._source.freeze(), self.access.send_changes())
        return point

    async def wait_for_fence(self) -> None:
        if self._source:
            await self._source.wait_for_fence()

    async def stop_copy(self) -> None:
        """Release the copy's resources. The state that the handoff needs remains."""
        if self._source:
            await self._source.close()
            self._source = None
