"""Shows the state of the region's control plane, and pauses its moves."""

import math
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from tenantshift.catalog.keys import FINISHED_MOVES, REGION, ROSTER
from tenantshift.catalog.records import MoveRecord
from tenantshift.catalog.servers import check_not_recovering, read_region
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.admin.moves import MoveAdmin
from tenantshift.orchestrator.consistency.audit import run_audit
from tenantshift.orchestrator.consistency.roster import forget_servers, publish_roster_entries
from tenantshift.orchestrator.consistency.witnesses import advance_witness_versions
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.windows import list_region_windows, write_region_windows
from tenantshift.orchestrator.postgres.gateways import list_connection_usage
from tenantshift.orchestrator.routing.service import RoutingService
from tenantshift.protocol import admin
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.problems import Problem

WRITE_PAUSE_SAMPLE_COUNT = 500
RECENT_MOVE_COUNT = 20
MAX_NAMED_SERVERS = 10


class RegionAdmin:
    def __init__(self, core: OrchestratorCore, moves: MoveAdmin, routing: RoutingService) -> None:
        self._core = core
        self._moves = moves
        self._routing = routing

    async def get_region(self) -> admin.RegionView:
        await self._core.catalog.synchronize_mirror()
        page = await self._core.catalog.read_page(FINISHED_MOVES, limit=WRITE_PAUSE_SAMPLE_COUNT)
        moves = list(page.values())
        view = admin.RegionView(
            region=self._core.settings.region,
            moves_paused_reason=self._core.fleet.region.moves_paused_reason,
            windows=list_region_windows(self._core),
            recovery_reason=self._describe_recovery(),
            write_pause=_summarize_write_pauses(moves),
            app_servers=await self._routing.list_app_servers(),
            connections=list_connection_usage(self._core),
            recent_moves=list(map(self._moves.build_view, moves[:RECENT_MOVE_COUNT])),
        )
        problems = [*_iterate_region_problems(view), *await self._core.problems.list_problems()]
        return replace(view, problems=problems)

    async def update_region(self, update: admin.RegionUpdate) -> admin.RegionView:
        reason = (update.reason or "an operator paused them") if update.moves_paused else None
        await self._core.catalog.synchronize_mirror()
        absent_ids = self._core.fleet.list_absent_servers()

        def write_pause(transaction: RecordTransaction) -> None:
            region = check_not_recovering(read_region(transaction))
            if not update.moves_paused:
                absence = self._core.fleet.describe_absent_servers(region)
                if absence and not update.forget_absent_servers:
                    raise RefusedError(absence)
                forget_servers(transaction, absent_ids)
                region = replace(region, expected_server_count=0, needs_review=False)
                if update.forget_absent_servers:
                    region = replace(region, waived_boot_id=transaction.boot_id)
            transaction.put(REGION, replace(region, moves_paused_reason=reason))

        await self._core.catalog.transact([REGION, *(ROSTER[n] for n in absent_ids)], write_pause)
        await publish_roster_entries(self._core, absent_ids)
        await advance_witness_versions(self._core)
        return await self.get_region()

    async def set_windows(self, body: admin.WindowsUpdate) -> admin.RegionView:
        await write_region_windows(self._core, body.windows)
        await advance_witness_versions(self._core)
        return await self.get_region()

    async def run_audit(self) -> admin.AuditView:
        return await run_audit(self._core)

    def _describe_recovery(self) -> str | None:
        fleet = self._core.fleet
        if (reason := fleet.region.recovery_reason) is None:
            return None
        missing = [
            name
            for name, server in fleet.servers.items()
            if not server.is_lost and fleet.heartbeats.get_primary_heartbeat(server) is None
        ]
        if not missing:
            return reason
        return (
            f"{reason}; waiting for {', '.join(missing[:MAX_NAMED_SERVERS])}: start each, "
            "or run `tenantshift server declare-lost`"
        )


def _iterate_region_problems(region: admin.RegionView) -> Iterator[Problem]:
    name = region.region
    if region.recovery_reason:
        yield Problem(
            kind="catalog_recovering",
            message=f"the catalog of region {name} is being rebuilt: {region.recovery_reason}",
            next_step="wait until every server has reported",
            is_critical=True,
        )
    if region.moves_paused_reason:
        yield Problem(
            kind="moves_paused",
            message=f"moves in region {name} are paused: {region.moves_paused_reason}",
            next_step="run `tenantshift region resume` when moves may start",
        )
    for app in region.app_servers:
        if app.healthy is None:
            yield Problem(
                kind="app_server_unknown",
                message=f"the state of app server {app.name} is unknown, because an orchestrator "
                "that it may have reported to is down or has restarted",
                next_step="start every orchestrator, and wait for the next route refresh",
                subject=app.name,
            )
        elif not app.healthy:
            yield Problem(
                kind="app_server_lagging",
                message=f"app server {app.name} is stopped or has old routes "
                f"(lag {app.lag_seconds:.0f} s)",
                next_step="start it, or check its connection to the orchestrators",
                subject=app.name,
            )


def _summarize_write_pauses(moves: Sequence[MoveRecord]) -> admin.WritePauseView | None:
    pauses = sorted(move.write_pause_ms for move in moves if move.write_pause_ms is not None)
    if not pauses:
        return None
    p50_ms, p99_ms = (pauses[math.ceil(fraction * len(pauses)) - 1] for fraction in (0.5, 0.99))
    return admin.WritePauseView(
        move_count=len(pauses), p50_ms=p50_ms, p99_ms=p99_ms, max_ms=pauses[-1]
    )
