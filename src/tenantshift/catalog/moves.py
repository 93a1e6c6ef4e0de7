"""The transaction functions that advance an admitted move.

    staged <-> copying -> handed_off -> published -> succeeded
       `----------`-> aborted -> rolled_back

Each records a fact that a server has committed. Repeating one, or applying it after another
orchestrator has advanced the move, changes nothing.
"""

from msgspec.structs import replace

from tenantshift.catalog.admission import count_staged_export, count_staged_import, get_move_keys
from tenantshift.catalog.copy_history import record_handoff_entry
from tenantshift.catalog.keys import (
    CAPACITIES,
    FINISHED_MOVES,
    MOVE_TOTALS,
    OPEN_MOVES,
    SERVERS,
    get_history_name,
)
from tenantshift.catalog.placements import compute_next_epoch, read_placement, write_placement
from tenantshift.catalog.records import (
    CapacityRecord,
    MoveEvent,
    MoveRecord,
    MoveTotals,
    Placement,
    ServerRecord,
)
from tenantshift.catalog.rollbacks import report_rollback, request_repair
from tenantshift.catalog.servers import (
    apply_report,
    check_not_recovering,
    read_region,
    read_server,
    release_reservations,
    write_capacity,
)
from tenantshift.catalog.tables import AnyKey, Key
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.errors import FailureCause
from tenantshift.protocol.types import MovePhase, PauseState, UsageReport

_PREVIOUS_PHASES = {
    MovePhase.STAGED: (MovePhase.COPYING,),
    MovePhase.HANDED_OFF: (MovePhase.COPYING, MovePhase.STAGED),  # Old disks can repeat a run.
    MovePhase.PUBLISHED: (MovePhase.HANDED_OFF,),
    MovePhase.SUCCEEDED: (MovePhase.PUBLISHED,),
    MovePhase.ABORTED: (MovePhase.COPYING, MovePhase.STAGED),
    MovePhase.ROLLED_BACK: (MovePhase.ABORTED,),
}


def get_transition_keys(move: MoveRecord) -> list[AnyKey]:
    """Return the keys that any method of `MoveTransitions` may read."""
    totals = [_get_totals_key(move)] if move.operation_id else []
    return [OPEN_MOVES[move.id], *get_move_keys(move), *totals]


def is_latest_move(move: MoveRecord, placement: Placement) -> bool:
    """Whether no other workflow has been admitted for the tenant since `move`."""
    is_idle = placement.workflow_id is None and placement.server is not None
    return placement.workflow_id == move.id or (is_idle and placement.epoch == move.epoch)


def holds_target(move: MoveRecord, server: ServerRecord | None, capacity: CapacityRecord) -> bool:
    """Whether the target's records count `move`. The end of an incarnation resets its totals."""
    if move.is_target_staged:
        return server is not None and server.has_incarnation(move.target_incarnation)
    return str(move.target_copy) in capacity.reservations


def holds_source(move: MoveRecord, server: ServerRecord | None, capacity: CapacityRecord) -> bool:
    """Like `holds_target`, for the source's records."""
    if move.is_source_staged:
        return server is not None and server.has_incarnation(move.source_incarnation)
    return move.id in capacity.outbound_move_ids


def _get_totals_key(move: MoveRecord) -> Key[MoveTotals]:
    return MOVE_TOTALS[f"{move.operation_id}/{move.source}"]


HOLD_EVENT = "cutover_awaited"


class MoveTransitions:
    """Changes one open move within a transaction. `move` is always its latest record."""

    def __init__(self, transaction: RecordTransaction, move: MoveRecord) -> None:
        check_not_recovering(read_region(transaction))
        self._transaction = transaction
        self.move = move

    def request_abort(self, reason: str, cause: FailureCause | None = None) -> None:
        if self.move.is_undecided and self.move.abort_reason is None:
            move = replace(self.move, abort_reason=reason, failure_cause=cause)
            self._save(move, "abort_requested", reason)

    def set_paused(self, is_paused: bool) -> None:
        move = self.move
        if move.is_undecided and move.pause.is_paused != is_paused:
            pause = PauseState(is_paused, move.pause.version + 1)
            self._save(replace(move, pause=pause), "paused" if is_paused else "resumed", "")

    def suspect_source(self) -> None:
        """The source has restarted on its only disk, and the target could not vouch for it."""
        if self.move.phase is MovePhase.COPYING and not self.move.is_source_suspect:
            self._save(replace(self.move, is_source_suspect=True), "source_restarted", "")

    def begin_hold(self) -> None:
        """The suspect source's target has answered with a prepared import, so it can cut over."""
        self.suspect_source()
        if self.move.phase is MovePhase.COPYING:
            self._save(self.move, HOLD_EVENT, "")

    def record_staging(self, run_number: int, blocker: str) -> None:
        """Both servers have ended the run, so their slots are free. The files stay reserved."""
        move, transaction = self.move, self._transaction
        is_admitted = self._holds_source() and self._holds_target()  # No server is lost or erased.
        if move.run_number != run_number or move.abort_reason is not None or not is_admitted:
            return
        staged = replace(
            move,
            is_source_staged=True,
            is_target_staged=True,
            is_source_suspect=False,
            blocker=blocker or None,
            blocked_at=move.blocked_at or (transaction.wall_time if blocker else None),
        )
        if self._enter_phase(staged, MovePhase.STAGED, blocker):
            release_reservations(transaction, move.target, [move.target_copy], None)
            target = count_staged_import(self._read_capacity(move.target), move.footprint, 1)
            write_capacity(transaction, move.target, target)
            source = self._remove_outbound_move(read_server(transaction, move.source).capacity)
            write_capacity(transaction, move.source, count_staged_export(source, 1))

    def record_handoff(
        self, token: bytes, write_pause_ms: float | None, handoff_time: float | None = None
    ) -> None:
        """The source committed its handoff. `token` may be empty if the target is active."""
        move = replace(self.move, token=token, write_pause_ms=write_pause_ms, abort_reason=None)
        move = replace(move, failure_cause=None, blocker=None, handoff_time=handoff_time)
        self._enter_phase(move, MovePhase.HANDED_OFF)

    def record_handoff_time(self, epoch: int, handoff_time: float) -> None:
        """Correct the tenant's history, if only the target answered before the publication."""
        move = self.move
        is_unknown = move.handoff_time is None and move.revival_epoch is None
        if is_unknown and (move.phase, move.epoch) == (MovePhase.PUBLISHED, epoch):
            source = Placement(server=move.source, epoch=move.source_epoch)
            record_handoff_entry(
                self._transaction, replace(move, handoff_time=handoff_time), source, epoch
            )

    def publish_route(self, target_report: UsageReport) -> None:
        """The target committed its activation."""
        if self._enter_phase(replace(self.move, token=b""), MovePhase.PUBLISHED):
            self._close_placement(self.move.target, self.move.epoch)
            self.release_target(target_report)

    def record_abort(self, reason: str, cause: FailureCause | None = None) -> None:
        """Either server proved that the handoff can never commit."""
        move = self.move
        if move.abort_reason is None:
            move = replace(move, abort_reason=reason, failure_cause=cause)
        if self._enter_phase(move, MovePhase.ABORTED, move.abort_reason or reason):
            self._close_placement(self.move.source, self.move.source_epoch)

    def release_target(self, report: UsageReport | None) -> None:
        """The import is active or gone. `report` is None if the target's incarnation is gone."""
        if self.move.is_decided and self._holds_target():
            copies = [self.move.target_copy]
            release_reservations(self._transaction, self.move.target, copies, report)
            if self.move.is_target_staged:
                capacity = self._read_capacity(self.move.target)
                capacity = count_staged_import(capacity, self.move.footprint, -1)
                write_capacity(self._transaction, self.move.target, capacity)
                self._store(replace(self.move, is_target_staged=False))
        self.finish_if_released()

    def release_source(self, report: UsageReport | None) -> None:
        """The export was aborted, or the retired copy is gone. `report` is as for the target."""
        if self.move.is_decided and self._holds_source():
            capacity = apply_report(read_server(self._transaction, self.move.source), report)
            if self.move.is_source_staged:
                capacity = count_staged_export(capacity, -1)
                self._store(replace(self.move, is_source_staged=False))
            capacity = self._remove_outbound_move(capacity)
            write_capacity(self._transaction, self.move.source, capacity)
            if self.move.keeps_source_copy:
                request_repair(self._transaction, self.move.source)
        self.finish_if_released()

    def _remove_outbound_move(self, capacity: CapacityRecord) -> CapacityRecord:
        remaining = tuple(other for other in capacity.outbound_move_ids if other != self.move.id)
        deleting = tuple(other for other in capacity.deleting_move_ids if other in remaining)
        return replace(capacity, outbound_move_ids=remaining, deleting_move_ids=deleting)

    def release_outbound_slot(self) -> None:
        """The source is deleting the retired copy, whose files still count as its usage."""
        capacity = read_server(self._transaction, self.move.source).capacity
        if self.move.id in capacity.outbound_slot_ids:
            capacity = replace(
                capacity, deleting_move_ids=(*capacity.deleting_move_ids, self.move.id)
            )
            write_capacity(self._transaction, self.move.source, capacity)

    def begin_revival(self) -> None:
        """Issue an epoch for the copy that survives the loss of the other one."""
        move = self.move
        placement = read_placement(self._transaction, move.tenant)
        if is_latest_move(move, placement) and move.phase is not MovePhase.ABORTED:
            epoch = compute_next_epoch(self._transaction, placement)
            reopened = replace(placement, last_epoch=epoch, workflow_id=move.id)
            write_placement(self._transaction, move.tenant, reopened)
            self._save(replace(move, revival_epoch=epoch), "revival_started", f"epoch={epoch}")

    def abandon_revival(self) -> None:
        """Leave the route at the target's missing copy, because the source's is gone too."""
        move = replace(self.move, revival_epoch=None, token=b"", phase=MovePhase.PUBLISHED)
        if read_placement(self._transaction, move.tenant).workflow_id == move.id:
            self._close_placement(move.target, move.epoch)
            self._save(move, MovePhase.PUBLISHED, "both copies are lost")
            request_repair(self._transaction, move.target)
            self.release_target(None)

    def report_rollback(self, server: str, finding: str) -> None:
        """`server`, the source or the target, lacks a record of this move that it committed."""
        report_rollback(self._transaction, server, finding)
        request_repair(self._transaction, self.move.source)
        request_repair(self._transaction, self.move.target)
        self._save(self.move, "old_disk", f"{server}: {finding}")

    def record_revival(self, survivor: str, report: UsageReport | None) -> None:
        """Route the tenant to its revived copy. This may reverse a handoff."""
        move, epoch = replace(self.move, token=b""), self.move.revival_epoch
        if epoch is None or read_placement(self._transaction, move.tenant).workflow_id != move.id:
            return
        self._close_placement(survivor, epoch)
        detail = f"the other copy was lost; the copy on {survivor} has epoch={epoch}"
        if survivor == move.target:
            self._save(replace(move, phase=MovePhase.PUBLISHED), MovePhase.PUBLISHED, detail)
            self.release_target(report)
        else:
            aborted = replace(move, phase=MovePhase.ABORTED, abort_reason=detail)
            self._save(aborted, MovePhase.ABORTED, detail)
            self.release_source(report)

    def _holds_target(self) -> bool:
        return holds_target(self.move, *self._read_records(self.move.target))

    def _holds_source(self) -> bool:
        return holds_source(self.move, *self._read_records(self.move.source))

    def _read_records(self, server: str) -> tuple[ServerRecord | None, CapacityRecord]:
        return self._transaction.get(SERVERS[server]), self._read_capacity(server)

    def _read_capacity(self, server: str) -> CapacityRecord:
        return self._transaction.get(CAPACITIES[server]) or CapacityRecord()

    def _close_placement(self, server: str, epoch: int) -> None:
        placement = read_placement(self._transaction, self.move.tenant)
        assert placement.workflow_id == self.move.id, f"{self.move.id} does not own {placement}"
        if server != placement.server:
            placement = replace(placement, moved_at=self._transaction.wall_time)
            record_handoff_entry(self._transaction, self.move, placement, epoch)
        placement = replace(placement, server=server, epoch=epoch, workflow_id=None)
        write_placement(self._transaction, self.move.tenant, placement)

    def finish_if_released(self) -> None:
        if not self.move.is_decided or self._holds_source() or self._holds_target():
            return
        succeeded = self.move.phase is MovePhase.PUBLISHED
        self._enter_phase(self.move, MovePhase.SUCCEEDED if succeeded else MovePhase.ROLLED_BACK)
        self._transaction.delete(OPEN_MOVES[self.move.id])
        self._transaction.put(FINISHED_MOVES[get_history_name(self.move.id)], self.move)
        if self.move.operation_id:
            key = _get_totals_key(self.move)
            totals = self._transaction.get(key) or MoveTotals()
            self._transaction.put(key, _add_to_totals(totals, self.move))

    def _enter_phase(self, move: MoveRecord, phase: MovePhase, detail: str = "") -> bool:
        is_allowed = move.phase in _PREVIOUS_PHASES[phase]
        if is_allowed:
            self._save(replace(move, phase=phase), phase, detail)
        return is_allowed

    def _save(self, move: MoveRecord, event_name: str, detail: str) -> None:
        self._store(move.add_event(MoveEvent(self._transaction.wall_time, event_name, detail)))

    def _store(self, move: MoveRecord) -> None:
        self.move = move
        self._transaction.put(OPEN_MOVES[move.id], move)


def _add_to_totals(totals: MoveTotals, move: MoveRecord) -> MoveTotals:
    if move.phase is MovePhase.SUCCEEDED:
        moved = totals.moved + move.footprint
        return replace(totals, succeeded_count=totals.succeeded_count + 1, moved=moved)
    count = totals.rolled_back_count + 1
    return replace(totals, rolled_back_count=count, last_abort_reason=move.abort_reason)
