"""The transaction functions behind the commands that add, change and remove servers."""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, REGION, REMOVED_SERVERS, ROSTER, SERVERS
from tenantshift.catalog.records import CapacityRecord, ServerRecord
from tenantshift.catalog.servers import (
    build_unknown_server_error,
    get_server_keys,
    read_region,
    read_server,
    set_server_state,
    write_server,
)
from tenantshift.catalog.tables import AnyKey
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.admin import MAX_LABEL_COUNT, ServerSpec, ServerUpdate
from tenantshift.protocol.errors import InvalidRequestError, RefusedError, StaleIncarnationError
from tenantshift.protocol.membership import ReplicaConfiguration
from tenantshift.protocol.roster import mark_joined, mark_removed
from tenantshift.protocol.types import Footprint, ServerLimits, ServerState


def get_lifecycle_keys(name: str) -> list[AnyKey]:
    return [*get_server_keys(name), REMOVED_SERVERS[name], ROSTER[name]]


def build_server_record(spec: ServerSpec) -> ServerRecord:
    members = tuple(f"{spec.name}-{index}" for index in range(spec.replica_count))
    return ServerRecord(
        name=spec.name,
        driver=spec.driver,
        members=members,
        configuration=ReplicaConfiguration(members),
        limits=override_limits(ServerLimits(), spec),
        labels=spec.labels,
    )


def override_limits(limits: ServerLimits, request: ServerSpec | ServerUpdate) -> ServerLimits:
    values = {field: getattr(request, field) for field in ServerLimits.__struct_fields__}
    limits = replace(limits, **{name: value for name, value in values.items() if value is not None})
    return replace(limits, byte_budget=limits.byte_budget or None)


def advance_server_versions(transaction: RecordTransaction, names: Collection[str]) -> None:
    """Let these servers detect a catalog that has lost the current transaction."""
    if read_region(transaction).recovery_reason is None:
        for name in names:
            server = transaction.get(SERVERS[name])
            if server and server.confirmed_boot_id == transaction.boot_id:
                write_server(transaction, server)


def add_server(
    transaction: RecordTransaction, server: ServerRecord, witnesses: Collection[str] = ()
) -> None:
    """Do nothing if the server exists. A name that was removed continues its incarnations."""
    if transaction.get(SERVERS[server.name]) is not None:
        return
    if removed := transaction.get(REMOVED_SERVERS[server.name]):
        server = replace(
            server,
            incarnation=removed.incarnation + 1,
            server_id=removed.server_id or server.server_id,
            version=removed.version,
        )
        transaction.delete(REMOVED_SERVERS[server.name])
    write_server(transaction, server)
    advance_server_versions(transaction, witnesses)


def join_roster(transaction: RecordTransaction, name: str) -> None:
    """Record that server `name` may hold tenants, so that a rebuilt catalog waits for it."""
    server = transaction.get(SERVERS[name])
    if server is None or server.is_lost:
        return
    if (server_id := server.server_id) is None:
        server_id = read_region(transaction).identity  # The ledger of an earlier release has it.
        transaction.put(SERVERS[name], replace(server, server_id=server_id))
    transaction.put(ROSTER[name], mark_joined(transaction.get(ROSTER[name]), server_id))


def remove_displaced_id(transaction: RecordTransaction, server: ServerRecord) -> None:
    """Call this before `server` replaces the record, whose disks may have been a namesake's."""
    known, entry = transaction.get(SERVERS[server.name]), transaction.get(ROSTER[server.name])
    if known and entry and known.server_id != server.server_id:
        transaction.put(ROSTER[server.name], mark_removed(entry, [known.server_id]))


def merge_labels(
    server: ServerRecord, added: Mapping[str, str], removed: Collection[str] = ()
) -> dict[str, str]:
    """Return the server's new labels, or raise if their count would rise above the limit."""
    labels = {key: value for key, value in server.labels.items() if key not in removed} | {**added}
    if len(labels) > max(MAX_LABEL_COUNT, len(server.labels)):
        raise InvalidRequestError(
            f"server {server.name} would have {len(labels)} labels, and the limit is "
            f"{MAX_LABEL_COUNT}; remove some first"
        )
    return labels


def omit_applied_edits(update: ServerUpdate, applied: ServerSpec | None) -> ServerUpdate:
    """Return a fleet file's `update` without the changes that its `applied` edit already had."""
    if update.declared is None or applied is None:
        return update
    limits = {
        field: None
        for field in ServerLimits.__struct_fields__
        if getattr(update.declared, field) == getattr(applied, field)
    }
    return replace(
        update,
        **limits,
        set_labels=dict(update.set_labels.items() - applied.labels.items()),
        remove_labels=[key for key in update.remove_labels if key in applied.labels],
    )


def update_server(transaction: RecordTransaction, name: str, update: ServerUpdate) -> ServerUpdate:
    """Change labels at once. New limits are pending until the server accepts them.

    Returns the part of `update` that was not skipped.
    """
    server, capacity = read_server(transaction, name)
    update = omit_applied_edits(update, server.declared)
    labels = merge_labels(server, update.set_labels, update.remove_labels)
    updated = replace(server, labels=labels, declared=update.declared or server.declared)
    if update.is_spare and not capacity.is_empty:
        raise RefusedError(f"server {name} is not empty, so it cannot be a spare; drain it first")
    if update.is_spare is not None:
        updated = replace(updated, is_spare=update.is_spare)
    requested_limits = server.pending_limits or server.limits
    if (limits := override_limits(requested_limits, update)) != requested_limits:
        _check_limits_cover_usage(server, capacity, limits)
        updated = replace(updated, pending_limits=limits)
    if updated != server:
        write_server(transaction, updated)
    return update


def remove_server(
    transaction: RecordTransaction, name: str, incarnation: int, resolved_move_ids: Collection[str]
) -> None:
    """Retire the incarnation. Only aborted and published moves may still hold reservations."""
    if transaction.get(REMOVED_SERVERS[name]) is not None:
        return
    server, capacity = read_server(transaction, name)
    _check_incarnation(server, incarnation)
    check_removable(server, capacity, resolved_move_ids)
    transaction.put(REMOVED_SERVERS[name], replace(server, version=capacity.version))
    transaction.delete_all([SERVERS[name], CAPACITIES[name]])
    if entry := transaction.get(ROSTER[name]):  # A loss also covers an absent namesake.
        server_ids = list(entry) if server.is_lost else [server.server_id]
        transaction.put(ROSTER[name], mark_removed(entry, server_ids))


def check_removable(
    server: ServerRecord, capacity: CapacityRecord, resolved_move_ids: Collection[str]
) -> None:
    name = server.name
    if capacity.placement_count:
        raise RefusedError(
            f"server {name} has {capacity.placement_count} tenants; "
            f"run `tenantshift drain {name}`, "
            f"or `tenantshift server declare-lost {name}` if it is gone for good"
        )
    if capacity.staged_import_count:
        raise RefusedError(
            f"server {name} has {capacity.staged_import_count} staged copies; wait for the moves "
            f"that `tenantshift moves --server {name}` lists, or cancel them"
        )
    for workflow_id in capacity.workflow_ids:
        if workflow_id not in resolved_move_ids:
            raise RefusedError(f"server {name} takes part in {workflow_id}; wait for it to finish")
    if not server.is_lost and (server.repair_requested_at is not None or server.tenant_problems):
        raise build_kept_copies_error(name)


def build_kept_copies_error(name: str) -> RefusedError:
    return RefusedError(
        f"server {name} may keep a tenant's last copy; start it and resolve the copies that "
        f"`tenantshift status` lists, or run `tenantshift server declare-lost {name}`"
    )


def declare_server_lost(transaction: RecordTransaction, name: str, incarnation: int) -> None:
    """Fence the server and release its reservations. This also works during a catalog recovery."""
    server, capacity = transaction.get(SERVERS[name]), transaction.get(CAPACITIES[name])
    if server is None or capacity is None:
        raise build_unknown_server_error(name)
    _check_incarnation(server, incarnation)
    capacity = replace(capacity, staged=Footprint(), staged_import_count=0, staged_export_count=0)
    transaction.put(CAPACITIES[name], replace(capacity, reservations={}, outbound_move_ids=()))
    write_server(transaction, replace(server, is_lost=True))
    if (region := read_region(transaction)).recovery_attempt_id:
        transaction.put(REGION, replace(region, recovery_attempt_id=None))


def cordon_server(transaction: RecordTransaction, name: str, rebuild_id: str | None = None) -> None:
    """The cordon outlasts the open `rebuild_id`, or else the operation that owns the server."""
    server = read_server(transaction, name).server
    if server.state is ServerState.ACTIVE:
        server = set_server_state(transaction, name, ServerState.CORDONED)
    operation_id = rebuild_id or server.operation_id
    if operation_id != server.cordon_operation_id:
        write_server(transaction, replace(server, cordon_operation_id=operation_id))


def uncordon_server(transaction: RecordTransaction, name: str) -> None:
    """Also takes the server from the operation that drains it, which then cancels that drain."""
    server = read_server(transaction, name).server
    if server.state is ServerState.REBUILDING:
        raise RefusedError(
            f"the conversion of server {name} has started; finish it with "
            f"`tenantshift resume` or `tenantshift rebuild {name}`"
        )
    set_server_state(transaction, name, ServerState.ACTIVE)


def _check_incarnation(server: ServerRecord, incarnation: int) -> None:
    """Fences a request that was delayed while the server was removed and added again."""
    if server.incarnation != incarnation:
        raise StaleIncarnationError(
            f"server {server.name} has incarnation={server.incarnation}, not {incarnation}"
        )


def _check_limits_cover_usage(
    server: ServerRecord, capacity: CapacityRecord, limits: ServerLimits
) -> None:
    used, current = capacity.usage + capacity.reserved, server.limits
    for field, budget, current_budget, amount in (
        ("file_budget", limits.file_budget, current.file_budget, used.file_count),
        ("byte_budget", limits.byte_budget, current.byte_budget, used.size_bytes),
    ):
        if budget is not None and budget < min(amount, current_budget or amount):
            raise RefusedError(
                f"{field}={budget} is below the {amount} that server {server.name} uses or has "
                "reserved; move tenants off it first"
            )
