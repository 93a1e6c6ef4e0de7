"""Transaction functions over a server's record and capacity record."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, REGION, SERVERS
from tenantshift.catalog.records import CapacityRecord, RegionRecord, ServerRecord
from tenantshift.catalog.server_states import change_server_state
from tenantshift.catalog.tables import AnyKey
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.errors import NotFoundError, RefusedError, UnavailableError
from tenantshift.protocol.membership import ChangeEndpoint, ReplicaConfiguration
from tenantshift.protocol.types import CopyId, Footprint, ServerState, UsageReport

_POSSIBLY_SEALED_STATES = (ServerState.DRAINING, ServerState.DRAINED)
_UNSEALED_STATES = (ServerState.ACTIVE, ServerState.CORDONED)


class ServerRecords(NamedTuple):
    server: ServerRecord
    capacity: CapacityRecord


def get_server_keys(*names: str) -> list[AnyKey]:
    """Return the keys that `read_server` needs."""
    return [REGION, *(table[name] for name in names for table in (SERVERS, CAPACITIES))]


def build_unknown_server_error(name: str) -> NotFoundError:
    return NotFoundError(f"server {name} does not exist; `tenantshift servers` lists the servers")


def read_region(transaction: RecordTransaction) -> RegionRecord:
    region = transaction.get(REGION)
    assert region is not None, "each catalog session starts by creating the region record"
    return region


def check_not_recovering(region: RegionRecord) -> RegionRecord:
    if region.recovery_reason is not None:
        raise UnavailableError(f"the catalog is being rebuilt: {region.recovery_reason}")
    return region


def check_confirmed(server: ServerRecord, boot_id: str) -> None:
    if server.confirmed_boot_id not in (None, boot_id) and not server.is_lost:
        raise UnavailableError(
            f"server {server.name} has not confirmed its records since the catalog restarted; "
            f"start it, or run `tenantshift server declare-lost {server.name}`"
        )


def check_placements_current(region: RegionRecord, server: ServerRecord, boot_id: str) -> None:
    """Raise `UnavailableError` while the placements on `server` may be an old catalog's."""
    check_not_recovering(region)
    check_confirmed(server, boot_id)


def read_server(transaction: RecordTransaction, name: str) -> ServerRecords:
    """Return records that may be changed. Raises `UnavailableError` while they may be old."""
    check_not_recovering(read_region(transaction))
    server, capacity = transaction.get(SERVERS[name]), transaction.get(CAPACITIES[name])
    if server is None or capacity is None:
        raise build_unknown_server_error(name)
    check_confirmed(server, transaction.boot_id)
    return ServerRecords(server, capacity)


def write_capacity(transaction: RecordTransaction, name: str, capacity: CapacityRecord) -> None:
    """Record a decision about the reservations of server `name`."""
    transaction.put(CAPACITIES[name], replace(capacity, version=capacity.version + 1))


def write_server(transaction: RecordTransaction, server: ServerRecord) -> ServerRecord:
    """Record a decision about `server`, and return the record with its new version."""
    capacity = transaction.get(CAPACITIES[server.name]) or CapacityRecord(version=server.version)
    write_capacity(transaction, server.name, capacity)
    server = replace(server, version=capacity.version + 1)
    transaction.put(SERVERS[server.name], server)
    return server


def set_server_state(
    transaction: RecordTransaction,
    name: str,
    state: ServerState,
    *,
    reason: str | None = None,
    operation_id: str | None = None,
) -> ServerRecord:
    """Change the state. A server that leaves a drain is unsealed before it receives tenants."""
    server = read_server(transaction, name).server
    may_be_sealed = server.needs_unseal or server.state in _POSSIBLY_SEALED_STATES
    changed = replace(
        change_server_state(server, state, reason),
        operation_id=operation_id,
        needs_seal=server.needs_seal and state is ServerState.DRAINED,
        needs_unseal=may_be_sealed and state in _UNSEALED_STATES,
    )
    return server if changed == server else write_server(transaction, changed)


def start_next_incarnation(transaction: RecordTransaction, name: str) -> ServerRecord:
    """End the incarnation of a server without tenants. Its members continue with empty stores."""
    server, capacity = read_server(transaction, name)
    if not capacity.is_empty:
        raise RefusedError(f"server {name} still has tenants or unresolved moves")
    return write_next_incarnation(transaction, server, capacity)


def write_next_incarnation(
    transaction: RecordTransaction, server: ServerRecord, capacity: CapacityRecord
) -> ServerRecord:
    transaction.put(CAPACITIES[server.name], CapacityRecord(version=capacity.version))
    successor = replace(
        server,
        incarnation=server.incarnation + 1,
        configuration=ReplicaConfiguration(server.members),
        needs_seal=server.state is ServerState.DRAINED,
        needs_unseal=False,
        endpoint_change=server.next_endpoint_change or server.endpoint_change,
        next_endpoint_change=None,
    )
    return write_server(transaction, successor)


def change_next_endpoint(transaction: RecordTransaction, request: ChangeEndpoint) -> ServerRecord:
    server = read_server(transaction, request.server).server
    if (server.incarnation, server.state) != (request.incarnation, ServerState.REBUILDING):
        raise RefusedError(f"server {server.name} is not converting {request.incarnation=}")
    return write_server(transaction, replace(server, next_endpoint_change=request.change))


def apply_report(records: ServerRecords, report: UsageReport | None) -> CapacityRecord:
    """Take the usage from a newer `report`, and stop reserving the copies that it includes."""
    server, capacity = records
    if (
        not report
        or report.incarnation != server.incarnation
        or report.order <= capacity.report_order
    ):
        return capacity
    included = {
        name: replace(capacity.reservations[name], footprint=None)
        for name in map(str, report.activated if capacity.reservations else ())
        if name in capacity.reservations
    }
    return replace(
        capacity,
        usage=Footprint(report.file_count, report.size_bytes),
        tenant_count=report.tenant_count,
        report_order=report.order,
        committed=report.committed,
        reservations=capacity.reservations | included,
    )


def release_reservations(
    transaction: RecordTransaction, name: str, copies: Iterable[CopyId], report: UsageReport | None
) -> None:
    """Release `copies`, which the server has confirmed to be active or gone as of `report`."""
    capacity = apply_report(read_server(transaction, name), report)
    reservations = dict(capacity.reservations)
    for copy in copies:
        reservations.pop(str(copy), None)
    write_capacity(transaction, name, replace(capacity, reservations=reservations))
