"""The catalog's side of failover. Members detect failures; this performs their compare-and-swap.

These changes do not wait for a server to confirm its records after a catalog restart, because
only a primary can confirm them. Instead each request carries the members' own configuration,
which replaces an older one in the catalog.
"""

import asyncio
import contextlib
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, REMOVED_SERVERS, SERVERS
from tenantshift.catalog.records import CapacityRecord, ServerRecord
from tenantshift.catalog.rollbacks import (
    build_quarantine_reason,
    check_position,
    lacks_position,
    set_configuration,
)
from tenantshift.catalog.servers import (
    build_unknown_server_error,
    change_next_endpoint,
    get_server_keys,
    read_region,
    start_next_incarnation,
)
from tenantshift.catalog.sync_states import record_damage
from tenantshift.catalog.tables import Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.recovery.accepted_rollback import OLD_MEMBER_FINDING
from tenantshift.orchestrator.recovery.repair import RepairWorkflow
from tenantshift.orchestrator.recovery.verdict import build_verdict
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import TRANSIENT_ERRORS, NotFoundError
from tenantshift.protocol.membership import (
    AssignmentReply,
    ChangeEndpoint,
    CheckLedger,
    Heartbeat,
    ProposeInSync,
    QuarantinedError,
    ReadAssignment,
    ReplicaConfiguration,
    RequestPromotion,
)
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.postgres import GENERATIONS_PER_TIMELINE
from tenantshift.protocol.routing import PollRoutes
from tenantshift.protocol.types import EMPTY_LOG_POSITION, LogPosition, ServerState
from tenantshift.replication import rules

ReportedPositions = dict[str, tuple[int, LogPosition]]
"""By server: its incarnation, and the last position that a member reported as committed."""

REPORTED_POSITIONS = Table("log-position/", ReportedPositions)["all"]
MIN_STORE_INTERVAL_SECONDS = 1.0
STORED_POSITIONS_PER_SECOND = 200
ROUTER_REPORT_SECONDS = 1.0 + MIN_STORE_INTERVAL_SECONDS
"""An orchestrator gets and stores the routers' positions within this time of its start."""

_NO_POSITION = (0, EMPTY_LOG_POSITION)


def _read_server(
    transaction: RecordTransaction, name: str, incarnation: int, known: ReplicaConfiguration
) -> ServerRecord:
    """Return the server's record, after restoring the configuration if the catalog has lost it."""
    server = transaction.get(SERVERS[name])
    if server is None:
        raise build_unknown_server_error(name)
    if server.incarnation == incarnation and rules.can_take_over(server.configuration, known):
        return _put_server(transaction, set_configuration(server, known))
    return server


def _put_server(transaction: RecordTransaction, server: ServerRecord) -> ServerRecord:
    if server != transaction.get(SERVERS[server.name]):
        transaction.put(SERVERS[server.name], server)
    return server


def change_in_sync(transaction: RecordTransaction, request: ProposeInSync) -> ServerRecord:
    server = _read_server(transaction, request.server, request.incarnation, request.expected)
    if server.incarnation != request.incarnation:
        return server
    boot_id = transaction.boot_id if request.confirmed_boot_id == transaction.boot_id else None
    changed = rules.apply_in_sync_proposal(
        server.configuration, request.expected, request.in_sync, boot_id
    )
    return _put_server(transaction, replace(server, configuration=changed))


def promote_member(
    transaction: RecordTransaction,
    request: RequestPromotion,
    reported: LogPosition,
    tenantless_position: LogPosition = EMPTY_LOG_POSITION,
) -> tuple[ServerRecord, str | None]:
    """Return the server's record, and the reason if the member's log is too old to promote.

    `tenantless_position` is the latest one of the members' reports.
    """
    server = _read_server(transaction, request.server, request.incarnation, request.expected)
    current = server.configuration
    is_current = (server.incarnation, current) == (request.incarnation, request.expected)
    current = rules.apply_revocation(current, request.revoked_order)
    may_be_stale = rules.may_be_stale(current, transaction.boot_id)
    candidates = server.members if may_be_stale else current.in_sync
    if not is_current or request.member not in candidates or server.is_lost:
        return server, None
    if request.is_erased_unsynced and (successor := record_damage(transaction, server)):
        return successor, None
    capacity = transaction.get(CAPACITIES[server.name]) or CapacityRecord()
    reported = max(reported, capacity.committed)  # A whole move can fall between two heartbeats.
    is_empty = request.log_end == EMPTY_LOG_POSITION
    if request.log_end < reported or (is_empty and capacity.placement_count):
        is_accepted = server.accepted_workflow_ids is not None and not request.is_tentative
        is_repairable = request.timeline_start > reported or (
            capacity.is_empty and _keeps_old_copies(transaction, server, capacity, request)
        )
        if not (is_accepted or (is_repairable and not is_empty)):
            has_tenants = not capacity.is_empty or (
                tenantless_position < reported and _lacks_generation(transaction, server, reported)
            )
            return _refuse_old_log(transaction, server, request, reported, has_tenants)
        server = replace(server, repair_requested_at=transaction.wall_time)
    promoted = rules.apply_promotion(
        current, server.members, request.member, request.log_end, transaction.boot_id
    )
    return _put_server(transaction, set_configuration(server, promoted)), None


def _lacks_generation(
    transaction: RecordTransaction, server: ServerRecord, reported: LogPosition
) -> bool:
    """A catalog that lacks the `reported` generation may lack the server's tenants too."""
    generation = server.configuration.generation
    if DRIVERS[server.driver].agent_count is None:
        return reported.generation > generation
    # An agent also starts generations while the control plane is down.
    capacity = transaction.get(CAPACITIES[server.name]) or CapacityRecord()
    if capacity.committed.generation >= reported.generation and not capacity.tenant_count:
        return False  # The catalog has a usage report of that generation.
    is_confirmed = generation > 0 and server.confirmed_boot_id == transaction.boot_id
    return not is_confirmed and reported.generation % GENERATIONS_PER_TIMELINE > generation


def _keeps_old_copies(
    transaction: RecordTransaction,
    server: ServerRecord,
    capacity: CapacityRecord,
    request: RequestPromotion,
) -> bool:
    """Return whether a server without tenants continues from its old disk, to fence its copies.

    An agent erases no database, so it refuses a new incarnation while its ledger has a copy. A
    stand-in member would set them aside, although they may be live if this catalog never knew
    them: after its loss, the server may have registered with an empty directory instead.
    """
    may_have_unknown_copies = len(server.members) == 1 and not capacity.has_had_copies
    return (
        (DRIVERS[server.driver].repairs_tenants_after_rollback or may_have_unknown_copies)
        and server.state is not ServerState.REBUILDING
        and server.confirmed_boot_id == transaction.boot_id
        and not request.is_tentative
    )


def _refuse_old_log(
    transaction: RecordTransaction,
    server: ServerRecord,
    request: RequestPromotion,
    reported: LogPosition,
    has_tenants: bool,
) -> tuple[ServerRecord, str | None]:
    """Give a server without tenants a new incarnation. Otherwise wait for its latest disk."""
    is_empty = request.log_end == EMPTY_LOG_POSITION
    # The agents of a PostgreSQL server all report on that server's disk.
    is_only_disk = len(server.members) == 1 or DRIVERS[server.driver].agent_count is not None
    is_only_disk = is_only_disk and not request.is_tentative
    is_confirmed = server.confirmed_boot_id == transaction.boot_id
    is_replaceable = not has_tenants and (is_empty or (is_only_disk and is_confirmed))
    # During a recovery, the record may lack tenants, and only an operator can exclude that.
    if is_replaceable and read_region(transaction).recovery_reason is None:
        # An empty disk confirms an empty record. The new incarnation fences delayed commands.
        _put_server(transaction, replace(server, confirmed_boot_id=transaction.boot_id))
        successor = start_next_incarnation(transaction, server.name)
        if DRIVERS[server.driver].has_named_databases:  # A disk without a ledger can have some.
            successor = replace(successor, repair_requested_at=transaction.wall_time)
        return _put_server(transaction, successor), None
    finding = (
        "is empty, but the server has committed data"
        if is_empty
        else f"is old: its log ends at position {request.log_end}, but {reported} was committed"
    )
    if not (is_only_disk or is_replaceable):
        return server, (
            f"the disk of {request.member} {finding}, {OLD_MEMBER_FINDING}. Only if none has that "
            f"data, start them all and run `tenantshift server accept-rollback {server.name}`, "
            f"or run `tenantshift server declare-lost {server.name}`"
        )
    reason = build_quarantine_reason(server.name, request.member, finding)
    return _put_server(transaction, replace(server, quarantine_reason=reason)), reason


def apply_heartbeat(transaction: RecordTransaction, heartbeat: Heartbeat) -> None:
    """Record a configuration that the catalog has lost, or damage to a server's only disk."""
    report, assignment = heartbeat.report, heartbeat.report.assignment
    assert assignment is not None
    known = (assignment.incarnation, assignment.configuration)
    server = _read_server(transaction, heartbeat.server, *known)
    if report.is_damaged and (server.incarnation, server.configuration) == known:
        finding = f"is damaged: {report.problem}"
        reason = build_quarantine_reason(server.name, heartbeat.member, finding)
        _put_server(transaction, replace(server, quarantine_reason=reason))


def _has_sole_member(server: ServerRecord) -> bool:
    return len(server.members) == 1 and DRIVERS[server.driver].agent_count is None


class Failover:
    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core
        self._catalog = core.catalog
        self._fleet = core.fleet
        # They outlive the catalog session, so they expose an old disk also to an old catalog.
        self._positions: ReportedPositions = core.fleet.heartbeats.reported_positions
        self._unchecked_positions: ReportedPositions = {}  # from routers
        self._unapplied_heartbeats: dict[str, Heartbeat] = {}
        self._positions_wakeup = Wakeup()
        self._heartbeats_wakeup = Wakeup()
        core.engine.register(repair := RepairWorkflow(core))
        core.problems.register_reporter(repair.list_problems)

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        dispatcher.register(CheckLedger, partial(build_verdict, self._core))
        dispatcher.register(ReadAssignment, self.read_assignment)
        dispatcher.register(ChangeEndpoint, self.change_endpoint)
        dispatcher.register(RequestPromotion, self.request_promotion)
        dispatcher.register(ProposeInSync, self.propose_in_sync)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._store_positions())
            tasks.create_task(self._apply_heartbeats())

    def observe_heartbeat(self, heartbeat: Heartbeat) -> None:
        report, assignment = heartbeat.report, heartbeat.report.assignment
        server = self._fleet.get_server(heartbeat.server)
        if assignment is None or assignment.incarnation != server.incarnation:
            return
        self._record_position(server.name, (assignment.incarnation, report.committed))
        is_newer = assignment.configuration.order > server.configuration.order
        if is_newer or (report.is_damaged and server.quarantine_reason is None):
            self._unapplied_heartbeats[heartbeat.member] = heartbeat
            self._heartbeats_wakeup.notify()

    async def check_router_positions(self, request: PollRoutes) -> None:
        """Routers witness the writes of a sole member while no orchestrator gets its heartbeats."""
        unchecked = self._unchecked_positions
        for name, reported in request.positions.items():
            server = self._fleet.servers.get(name)
            if server and _has_sole_member(server) and reported[0] == server.incarnation:
                self._record_position(name, reported)
                unchecked[name] = max(reported, unchecked.get(name, reported))
        for name, (incarnation, position) in list(unchecked.items()):
            server = self._fleet.servers.get(name)
            if server and lacks_position(server, incarnation, position):
                check = partial(
                    check_position, name=name, incarnation=incarnation, position=position
                )
                await self._catalog.transact(get_server_keys(name), check)
            elif server and not self._fleet.is_available(server):
                continue  # Another orchestrator may be promoting it without this position.
            if unchecked.get(name) == (incarnation, position):
                del unchecked[name]

    def _record_position(self, server: str, position: tuple[int, LogPosition]) -> None:
        if position > self._positions.get(server, _NO_POSITION):
            self._positions[server] = position
            self._positions_wakeup.notify()

    async def read_assignment(self, request: ReadAssignment) -> AssignmentReply:
        server = await self._catalog.read_record(SERVERS[request.server])
        if server is None:
            raise build_unknown_server_error(request.server)
        return self._fleet.get_assignment_reply(server)

    async def change_endpoint(self, request: ChangeEndpoint) -> AssignmentReply:
        change = partial(change_next_endpoint, request=request)
        server = await self._catalog.transact(get_server_keys(request.server), change)
        return self._fleet.get_assignment_reply(server)

    async def propose_in_sync(self, request: ProposeInSync) -> AssignmentReply:
        change = partial(change_in_sync, request=request)
        server = await self._catalog.transact([SERVERS[request.server]], change)
        return self._fleet.get_assignment_reply(server)

    async def request_promotion(self, request: RequestPromotion) -> AssignmentReply:
        known = self._fleet.servers.get(request.server)
        uptime = asyncio.get_running_loop().time() - self._fleet.heartbeats.started_at
        is_restart = known and _has_sole_member(known) and request.log_end != EMPTY_LOG_POSITION
        if is_restart and uptime < ROUTER_REPORT_SECONDS:
            await asyncio.sleep(ROUTER_REPORT_SECONDS - uptime)
        stored = await self._catalog.read_record(REPORTED_POSITIONS) or {}
        incarnation, reported = self._get_position(stored, request.server)
        if incarnation != request.incarnation:
            reported = EMPTY_LOG_POSITION
        heartbeats = self._fleet.heartbeats.get_recent_heartbeats(request.server)
        tenantless = max(
            (item.report.tenantless_position for item in heartbeats), default=EMPTY_LOG_POSITION
        )

        def promote(transaction: RecordTransaction) -> tuple[ServerRecord, str | None, bool]:
            previous = transaction.get(SERVERS[request.server])
            server, refusal = promote_member(transaction, request, reported, tenantless)
            return server, refusal, not previous or server.configuration != previous.configuration

        keys = get_server_keys(request.server)
        server, refusal, is_applied = await self._catalog.transact(keys, promote)
        if refusal is not None:
            raise QuarantinedError(refusal)
        reply = replace(self._fleet.get_assignment_reply(server), is_applied=is_applied)
        reported = max(reported, self._fleet.get_capacity(server.name).committed)
        return replace(reply, accepted_position=reported) if request.log_end < reported else reply

    def _get_position(self, stored: ReportedPositions, server: str) -> tuple[int, LogPosition]:
        return max(stored.get(server, _NO_POSITION), self._positions.get(server, _NO_POSITION))

    async def _store_positions(self) -> None:
        """Keep all positions in one record, so that a large region costs few catalog writes."""
        while True:
            await self._positions_wakeup.wait()
            await self._catalog.prefetch_records([REPORTED_POSITIONS])  # Others write it too.
            try:
                await self._catalog.transact([REPORTED_POSITIONS], self._merge_positions)
            except TRANSIENT_ERRORS:
                self._positions_wakeup.notify()
            pause_seconds = len(self._positions) / STORED_POSITIONS_PER_SECOND
            await asyncio.sleep(max(MIN_STORE_INTERVAL_SECONDS, pause_seconds))

    def _merge_positions(self, transaction: RecordTransaction) -> None:
        stored = transaction.get(REPORTED_POSITIONS) or {}
        merged = {name: self._get_position(stored, name) for name in stored | self._positions}
        for name, removed in self._catalog.mirror.get_records(REMOVED_SERVERS).items():
            incarnation, _ = merged.get(name, _NO_POSITION)
            if incarnation <= removed.incarnation:
                merged.pop(name, None)
                self._positions.pop(name, None)
        if merged != stored:
            transaction.put(REPORTED_POSITIONS, merged)

    async def _apply_heartbeats(self) -> None:
        """A heartbeat that cannot be applied is dropped, because the next one repeats it."""
        while True:
            await self._heartbeats_wakeup.wait()
            while self._unapplied_heartbeats:
                _, heartbeat = self._unapplied_heartbeats.popitem()
                with contextlib.suppress(*TRANSIENT_ERRORS, NotFoundError):
                    apply = partial(apply_heartbeat, heartbeat=heartbeat)
                    await self._catalog.transact([SERVERS[heartbeat.server]], apply)
