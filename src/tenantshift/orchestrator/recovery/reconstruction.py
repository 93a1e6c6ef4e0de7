"""Derives placements, open workflows and capacities from the servers' inventories. No I/O.

The inventories must be taken after every server has fenced the previous catalog and ended its
exports. No handoff can commit after that; a prepared copy can still be activated, and the
workflows derived here allow for it. A copy is scheduled for deletion only on proof that it is
obsolete. Any other copy is left alone, and `status` or `audit` reports it.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.catalog.placements import bound_first_epoch
from tenantshift.catalog.records import (
    CapacityRecord,
    CreationRecord,
    MoveEvent,
    MoveRecord,
    Placement,
    Reservation,
    ServerRecord,
)
from tenantshift.catalog.server_states import change_server_state
from tenantshift.catalog.servers import ServerRecords, apply_report
from tenantshift.catalog.sync_states import match_sync_state
from tenantshift.handoff.records import COMPLETE_INACTIVE_ROLES
from tenantshift.protocol.commands import CopyEntry, ServerInventory
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.roster import Roster, list_roster_changes
from tenantshift.protocol.types import (
    CopyId,
    CopyRole,
    DeletionEvidence,
    Footprint,
    InitialCopySpec,
    MoveParameters,
    MovePhase,
    ServerState,
)

ABORT_REASON = "the catalog was rebuilt"


class _Location(NamedTuple):
    epoch: int
    server: str
    workflow_id: str = ""
    tenant_id: str = ""


class Reconstruction:
    """Add the inventory of every server that was not declared lost, then `resolve_copies`.

    One call over a large region's inventories would block the event loop for longer than a lease.
    """

    def __init__(
        self,
        servers: Mapping[str, ServerRecord],
        capacities: Mapping[str, CapacityRecord],
        wall_time: float,
    ) -> None:
        self._servers = servers
        self._previous_capacities = capacities
        self._inventories: dict[str, ServerInventory] = {}  # without their copies
        self._wall_time = wall_time
        self._locations: dict[str, _Location] = {}
        self._earlier_locations: dict[str, list[_Location]] = defaultdict(list)
        self._deletions: dict[str, list[DeletionEvidence]] = defaultdict(list)
        self._deleted_copy_epochs: dict[str, int] = {}  # of the active copies of deleted tenants
        self._inactive: dict[tuple[str, CopyId], CopyEntry] = {}
        self._reservations: dict[str, dict[str, Reservation]] = defaultdict(dict)
        self._outbound_move_ids: dict[str, list[str]] = defaultdict(list)
        self._staged_footprints: dict[str, list[Footprint]] = defaultdict(list)
        self._placement_counts: Counter[str | None] = Counter()
        self._servers_to_repair: set[str] = set()
        self._deleted_epochs: dict[str, int] = {}
        self._unresolved_handoffs: list[MoveParameters] = []
        self.pruned_epoch = 0
        self.roster: Roster = {}
        self.last_epochs: dict[str, int] = {}
        self.moves: list[MoveRecord] = []
        self.creations: list[CreationRecord] = []
        self.unresolved_copies: list[tuple[str, CopyId]] = []
        """Each may be its tenant's last copy. The repair of its server reports it."""

    def add_inventory(self, server: str, inventory: ServerInventory) -> None:
        self._inventories[server] = replace(inventory, copies=[], roster={})
        self.roster |= list_roster_changes(self.roster, inventory.roster)
        for tenant, deletions in inventory.deletions.items():
            self._deletions[tenant] += deletions
        self.pruned_epoch = max(self.pruned_epoch, inventory.pruned_epoch)
        for tenant, floor in inventory.epoch_floors.items():
            self._raise_last_epoch(tenant, floor)
        for tenant, epoch in inventory.deleted_epochs.items():
            self._deleted_epochs[tenant] = max(epoch, self._deleted_epochs.get(tenant, 0))
        for entry in inventory.copies:
            self._raise_last_epoch(entry.copy.tenant, entry.copy.epoch)
            if entry.role is CopyRole.ACTIVE:
                location = _Location(entry.copy.epoch, server, tenant_id=entry.tenant_id)
                self._add_location(entry.copy.tenant, location)
            else:
                self._inactive[server, entry.copy] = entry

    def resolve_copies(self) -> None:
        for tenant, deletions in self._deletions.items():
            self._remove_deleted_locations(tenant, deletions)
        for (name, _), entry in self._inactive.items():
            if entry.role is CopyRole.CREATING:
                self._discard_creation(self._servers[name], entry)
            elif entry.role is CopyRole.FENCED or entry.is_kept:
                self._servers_to_repair.add(name)
            elif entry.move and entry.role is CopyRole.RETIRED:
                self._resolve_handoff(entry.move)
            elif entry.move and entry.role is not CopyRole.DELETING:
                self._resolve_import(entry.move, entry.role)
        for spec in self._unresolved_handoffs:
            if self._has_successor(spec.source_copy):  # The loop above has reopened a later move.
                self._open_move(spec, MovePhase.PUBLISHED)
        resolved = {(move.source, move.source_copy) for move in self.moves}
        resolved |= {(move.target, move.target_copy) for move in self.moves}
        self.unresolved_copies = [
            key
            for key, entry in self._inactive.items()
            if entry.role in COMPLETE_INACTIVE_ROLES and key not in resolved
        ]
        self._servers_to_repair.update(name for name, _ in self.unresolved_copies)

    def build_placement(self, tenant: str, previous: Placement) -> Placement:
        """Call this once for each tenant of the old catalog or of `last_epochs`."""
        if previous.deletion:
            self._remove_deleted_locations(tenant, [previous.deletion])
        location = self._locations.get(tenant)
        is_on_lost_server = previous.server is not None and self._is_lost(previous.server)
        if previous.server and is_on_lost_server and location is None:
            location = _Location(previous.epoch, previous.server)
        elif previous.server and location is None and self._is_copy_missing(tenant, previous):
            location = _Location(previous.epoch, previous.server)
            self._servers_to_repair.add(previous.server)
        if location:
            deleted_epoch = self._deleted_epochs.get(tenant, 0)
            previous = bound_first_epoch(previous, location.epoch, deleted_epoch)
        deleted_copy_epoch = self._deleted_copy_epochs.get(tenant, 0)  # The verdict fences it.
        placement = replace(
            previous,
            has_pin_decision=False,
            is_from_backup=False,
            server=location.server if location else None,
            epoch=location.epoch if location else max(previous.epoch, deleted_copy_epoch),
            last_epoch=max(previous.last_epoch, self.last_epochs.get(tenant, 0)),
            workflow_id=(location and location.workflow_id) or None,
        )
        self._placement_counts[placement.server] += 1
        return placement

    def build_server(
        self, server: ServerRecord, previous_capacity: CapacityRecord
    ) -> ServerRecords:
        """Call this after the last `build_placement`."""
        capacity = CapacityRecord(
            version=previous_capacity.version, placement_count=self._placement_counts[server.name]
        )
        inventory = self._inventories.get(server.name)
        if inventory is None:
            return ServerRecords(server, capacity)
        capacity = replace(
            apply_report(ServerRecords(server, capacity), inventory.report),
            reservations=self._reservations[server.name],
            outbound_move_ids=tuple(self._outbound_move_ids[server.name]),
            staged=sum(self._staged_footprints[server.name], Footprint()),
            staged_import_count=len(self._staged_footprints[server.name]),
            has_had_copies=bool(
                previous_capacity.has_had_copies
                or capacity.placement_count
                or inventory.report.tenant_count
                or _has_own_floor(inventory)
            ),
        )
        server = replace(
            server,
            limits=inventory.limits or server.limits,
            server_id=inventory.server_id or server.server_id,
            pending_limits=None,
            was_uncordoned=False,
        )
        if server.name in self._servers_to_repair:
            server = replace(server, repair_requested_at=self._wall_time)
        server = match_sync_state(server, inventory.report.is_unsynced)
        return ServerRecords(_match_seal(server, inventory), capacity)

    def _raise_last_epoch(self, tenant: str, epoch: int) -> None:
        self.last_epochs[tenant] = max(epoch, self.last_epochs.get(tenant, 0))

    def _add_location(self, tenant: str, location: _Location) -> None:
        """Keep the later of two active copies. The repair of the other's server fences that one."""
        if other := self._locations.get(tenant):
            self._servers_to_repair.add(min(location, other).server)
            self._earlier_locations[tenant].append(min(location, other))
        self._locations[tenant] = max(location, self._locations.get(tenant, location))

    def _remove_deleted_locations(self, tenant: str, deletions: Sequence[DeletionEvidence]) -> None:
        """An old disk can have an active copy of a deleted tenant. The repair fences it."""
        while (location := self._locations.get(tenant)) and not location.workflow_id:
            ledger = (location.server, self._servers[location.server].incarnation)
            if not any(d.covers(location.tenant_id, location.epoch, *ledger) for d in deletions):
                return
            del self._locations[tenant]
            self._servers_to_repair.add(location.server)
            self._deleted_copy_epochs.setdefault(tenant, location.epoch)
            if earlier := self._earlier_locations.get(tenant):
                earlier.sort()
                self._locations[tenant] = earlier.pop()

    def _is_lost(self, server: str) -> bool:
        return server in self._servers and server not in self._inventories

    def _is_copy_missing(self, tenant: str, placement: Placement) -> bool:
        """Whether the placed copy's server has never had it, so that its disk is the older one.

        A copy that has left raises its server's floor. A new incarnation has no floors, and its
        capacity record counts no placements until it is refilled.
        """
        name = placement.server or ""
        if (inventory := self._inventories.get(name)) is None:
            return False
        server, capacity = (
            self._servers[name],
            self._previous_capacities.get(name, CapacityRecord()),
        )
        may_predate_incarnation = placement.is_from_backup or not capacity.placement_count
        if may_predate_incarnation and server.incarnation > server.backup_incarnation:
            return False
        floor = max(inventory.epoch_floors.get(tenant, 0), inventory.pruned_epoch)
        return max(floor, self._deleted_epochs.get(tenant, 0)) < placement.epoch

    def _has_successor(self, copy: CopyId) -> bool:
        location = self._locations.get(copy.tenant)
        return location is not None and location.epoch > copy.epoch

    def _resolve_handoff(self, spec: MoveParameters) -> None:
        """The source holds the retired copy of `spec`.

        The target's floor does not make it obsolete: a discarded import raises the floor too.
        """
        target = self._inventories.get(spec.target.name)
        was_deleted = self._deleted_epochs.get(spec.tenant, 0) >= spec.epoch
        is_fenced = target is not None and target.epoch_floors.get(spec.tenant, 0) >= spec.epoch
        is_prepared = (spec.target.name, spec.target_copy) in self._inactive
        if was_deleted or self._has_successor(spec.source_copy):
            self._open_move(spec, MovePhase.PUBLISHED)
        elif (is_prepared and not is_fenced) or self._is_lost(spec.target.name):
            self._open_move(spec, MovePhase.COPYING)
        else:
            self._unresolved_handoffs.append(spec)

    def _resolve_import(self, spec: MoveParameters, role: CopyRole) -> None:
        """The target holds the import of `spec`."""
        source_entry = self._inactive.get((spec.source.name, spec.source_copy))
        if source_entry and source_entry.move and source_entry.move.move_id == spec.move_id:
            return  # It was handed off.
        if self._is_import_obsolete(spec, role):
            self._open_move(spec, MovePhase.ABORTED)
        elif self._is_lost(spec.source.name):
            self._open_move(spec, MovePhase.COPYING)

    def _is_import_obsolete(self, spec: MoveParameters, role: CopyRole) -> bool:
        """A prepared import is the only copy if the source has lost the tenant with its disk."""
        source = self._inventories.get(spec.source.name)
        if source is None:
            return self._has_successor(spec.source_copy)
        return (
            role is CopyRole.IMPORTING
            or spec.tenant in self._locations
            or self._deleted_epochs.get(spec.tenant, 0) >= spec.source_epoch
            or self.last_epochs[spec.tenant] > spec.epoch
            or source.epoch_floors.get(spec.tenant, 0) >= spec.source_epoch
        )

    def _open_move(self, spec: MoveParameters, phase: MovePhase) -> None:
        """In `COPYING`, the requested abort makes the saga ask the servers for the outcome."""
        if phase is MovePhase.COPYING:
            self._add_location(
                spec.tenant, _Location(spec.source_epoch, spec.source.name, spec.move_id)
            )
        if phase is not MovePhase.ABORTED:
            self._outbound_move_ids[spec.source.name].append(spec.move_id)
        entry = self._inactive.get((spec.target.name, spec.target_copy))
        is_staged = phase is not MovePhase.PUBLISHED and entry is not None and entry.is_staged
        if is_staged:
            self._staged_footprints[spec.target.name].append(spec.footprint)
        elif phase is not MovePhase.PUBLISHED:
            reservation = Reservation(spec.move_id, is_move=True, footprint=spec.footprint)
            self._reservations[spec.target.name][str(spec.target_copy)] = reservation
        self.moves.append(
            MoveRecord(
                id=spec.move_id,
                tenant=spec.tenant,
                source=spec.source.name,
                source_incarnation=spec.source.incarnation,
                source_epoch=spec.source_epoch,
                target=spec.target.name,
                target_incarnation=spec.target.incarnation,
                epoch=spec.epoch,
                strategy=spec.strategy,
                footprint=spec.footprint,
                phase=phase,
                events=(MoveEvent(self._wall_time, phase, ABORT_REASON),),
                abort_reason=None if phase is MovePhase.PUBLISHED else ABORT_REASON,
                run_number=spec.run_number,
                is_target_staged=is_staged,
            )
        )

    def _discard_creation(self, server: ServerRecord, entry: CopyEntry) -> None:
        """A PostgreSQL database is released rather than dropped, since it may be an adopted one."""
        creation_id, footprint = f"creation-{entry.copy}", entry.reservation or Footprint()
        adopted = entry.copy.tenant if DRIVERS[server.driver].has_named_databases else None
        self._reservations[server.name][str(entry.copy)] = Reservation(
            creation_id, is_move=False, footprint=footprint
        )
        self.creations.append(
            CreationRecord(
                id=creation_id,
                server=server.name,
                incarnation=server.incarnation,
                specs=(
                    InitialCopySpec(copy=entry.copy, footprint=footprint, adopted_database=adopted),
                ),
                is_compensating=True,
            )
        )


def _has_own_floor(inventory: ServerInventory) -> bool:
    """Whether a copy has left the server. Witnessing a deletion also raises a floor."""
    return any(
        tenant not in inventory.deletions or not all(d.server for d in inventory.deletions[tenant])
        for tenant in inventory.epoch_floors
    )


def _match_seal(server: ServerRecord, inventory: ServerInventory) -> ServerRecord:
    """Correct a state that contradicts the server's seal, since `drained` means safe to erase."""
    accepts_copies = server.state in (ServerState.ACTIVE, ServerState.CORDONED)
    had_failed = server.state is ServerState.REBUILDING and server.state_reason is not None
    was_refilled = had_failed and inventory.report.tenant_count > 0
    if inventory.sealed and accepts_copies and not server.needs_unseal:
        state = ServerState.DRAINED
    elif was_refilled or (server.state is ServerState.DRAINED and not inventory.sealed):
        state = ServerState.CORDONED
    else:
        return server
    return replace(
        change_server_state(server, state, ABORT_REASON), operation_id=None, needs_seal=False
    )
