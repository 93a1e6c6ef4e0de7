"""Decides whether a move may start now, from the servers' heartbeats and the failure policy.

The admission transaction enforces the configured limits. These checks add what only heartbeats
know, so the servers repeat those that protect them.
"""

import asyncio

from tenantshift.catalog.admission import AdmissionError, Constraint
from tenantshift.catalog.records import CapacityRecord, ServerRecord
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.planner.dispatch import ServerSlots
from tenantshift.planner.failures import FailurePolicy
from tenantshift.planner.fleet import PlannedMove
from tenantshift.protocol.types import MovePhase, Strategy, SyncState

_Limit = tuple[int, str]
"""How many more moves may start, and the description of the limit."""

# A source has dropped its replication slot before it commits the handoff.
_STREAMING_PHASES = (MovePhase.COPYING, MovePhase.ABORTED)


def count_unwritten_bytes(capacity: CapacityRecord) -> int:
    """Count the reserved bytes that the free disk space may not reflect. It has the staged ones."""
    return capacity.reserved.size_bytes - capacity.staged.size_bytes


class MoveGates:
    def __init__(self, core: OrchestratorCore, failures: FailurePolicy) -> None:
        self._core = core
        self._fleet = core.fleet
        self._failures = failures
        self._get_time = asyncio.get_running_loop().time

    def count_slots(self, name: str, inbound_count: int, outbound_count: int) -> ServerSlots:
        """`inbound_count` and `outbound_count` moves of server `name` are being admitted."""
        server, now = self._fleet.servers.get(name), self._get_time()
        if server is None or not self._fleet.is_available(server):
            return ServerSlots(0, 0, 0)
        inbound_limit, outbound_limit = self._find_limits(server)
        return ServerSlots(
            server.limits.max_inbound_moves,
            inbound_limit[0] - inbound_count,
            outbound_limit[0] - outbound_count,
            is_source_delayed=self._failures.find_source_delay(name, now) is not None,
            is_target_delayed=self._failures.find_target_delay(name, now) is not None,
        )

    def accepts_moves(self, target: str) -> bool:
        """Whether `target` has a free slot, or gets one when its open moves finish."""
        slots = self.count_slots(target, 0, 0)
        capacity = self._fleet.get_capacity(target)
        has_slot = slots.free_inbound_count + capacity.inbound_move_count > 0
        return has_slot and not slots.is_target_delayed

    def explain_wait(self, source: str, target: str, *, obeys_delays: bool = True) -> str | None:
        """Name what keeps a move between these servers from starting."""
        view, now = self._fleet, self._get_time()
        for name in (source, target):
            if name not in view.servers or not view.is_available(view.servers[name]):
                return f"server {name} is unavailable"
        inbound_limit, _ = self._find_limits(view.servers[target])
        _, outbound_limit = self._find_limits(view.servers[source])
        for free_count, description in (outbound_limit, inbound_limit):
            if free_count <= 0:
                return description
        series = self._failures.find_source_delay(source, now)
        series = series or self._failures.find_target_delay(target, now)
        return series.describe_failures() if series and obeys_delays else None

    def check_disk_space(self, move: PlannedMove) -> None:
        """Raise `AdmissionError` unless the tenant fits beside the target's open imports."""
        free_bytes = self._fleet.get_resources(move.target).free_bytes
        if free_bytes is None or not move.size_bytes:
            return
        reserved_bytes = count_unwritten_bytes(self._fleet.get_capacity(move.target))
        if move.size_bytes + reserved_bytes > free_bytes:
            raise AdmissionError(
                Constraint.DISK_SPACE
                if move.size_bytes > free_bytes
                else Constraint.DISK_RESERVATIONS,
                f"tenant {move.tenant} does not fit on the disk of server {move.target}: it has "
                f"space for {free_bytes} bytes after WAL and slack, {reserved_bytes} are reserved, "
                f"{move.size_bytes} more needed",
            )

    def check_version(self, move: PlannedMove) -> None:
        """Raise `AdmissionError` for a downgrade. A plan can outlive a server's conversion."""
        source_version = self._fleet.get_resources(move.source).major_version
        target_version = self._fleet.get_resources(move.target).major_version
        if target_version < source_version:
            raise AdmissionError(
                Constraint.VERSION,
                f"server {move.target} has major_version={target_version}, but tenant "
                f"{move.tenant} is on major_version={source_version}",
            )

    def check_standbys(self, move: PlannedMove) -> None:
        """Raise `AdmissionError` if the cutover would wait for an absent standby of the target."""
        standbys = self._fleet.get_resources(move.target).standbys
        source_count = self._fleet.get_resources(move.source).live_standby_count
        if standbys and not standbys.can_replace(source_count):
            message = standbys.describe_shortfall(move.target, source_count)
            raise AdmissionError(Constraint.TARGET_STATE, message)

    def _find_limits(self, server: ServerRecord) -> tuple[_Limit, _Limit]:
        """Return the tightest limits on the server's inbound and outbound moves."""
        name, limits, view = server.name, server.limits, self._fleet
        capacity, resources = view.get_capacity(name), view.get_resources(name)
        outbound_ids = capacity.outbound_slot_ids - self._core.pending_releases.move_ids
        max_inbound, max_outbound = limits.max_inbound_moves, limits.max_outbound_moves
        inbound_count = capacity.inbound_move_count
        inbound = [(max_inbound - inbound_count, f"max_inbound_moves={max_inbound} on {name}")]
        outbound = [
            (max_outbound - len(outbound_ids), f"max_outbound_moves={max_outbound} on {name}")
        ]
        if blocker := view.find_import_blocker(server):
            inbound = [(0, blocker.message)]
        elif server.sync_state not in (SyncState.DURABLE, SyncState.UNSYNCED):
            inbound = [(0, f"server {name} is {server.sync_state}")]
        if resources.max_moves is not None:
            free_count = resources.max_moves - inbound_count - len(outbound_ids)
            limit = free_count, f"{name} has connections for {resources.max_moves} move(s)"
            inbound.append(limit)
            outbound.append(limit)
        if resources.max_streams:  # With none, `auto` chooses `dump`.
            # Any next move may be a stream, but a dump stops counting once it has been admitted.
            stream_count = sum(
                move.strategy is Strategy.STREAM and move.phase in _STREAMING_PHASES
                for move in filter(None, map(view.open_moves.get, outbound_ids))
            )
            description = f"{name} has replication slots for {resources.max_streams} stream(s)"
            outbound.append((resources.max_streams - stream_count, description))
        return min(inbound), min(outbound)
