"""The transaction functions for a server that has returned with an old disk."""

from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, SERVERS
from tenantshift.catalog.placements import (
    bound_first_epoch,
    compute_next_epoch,
    read_placement,
    write_placement,
)
from tenantshift.catalog.records import CapacityRecord, Placement, ServerRecord
from tenantshift.catalog.servers import read_server, write_capacity, write_server
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.membership import ReplicaConfiguration
from tenantshift.protocol.types import CopyId, LogPosition

UNCONFIRMED_BOOT_ID = ""


def set_configuration(server: ServerRecord, configuration: ReplicaConfiguration) -> ServerRecord:
    """A member that can lead ends a quarantine, unless it is the one with the old disk."""
    reason = server.quarantine_reason if server.has_diverged else None
    return replace(server, configuration=configuration, quarantine_reason=reason)


def build_quarantine_reason(server: str, member: str, finding: str) -> str:
    return (
        f"the disk of {member} {finding}. Restore its latest contents, continue from an old disk "
        f"with `tenantshift server accept-rollback {server}`, "
        f"or give up the data with `tenantshift server declare-lost {server}`"
    )


def request_repair(transaction: RecordTransaction, name: str) -> None:
    """Open the repair workflow of server `name`, or make it start another pass."""
    if server := transaction.get(SERVERS[name]):
        transaction.put(SERVERS[name], replace(server, repair_requested_at=transaction.wall_time))


def report_rollback(transaction: RecordTransaction, name: str, finding: str) -> None:
    """Record that server `name` lacks a record that it committed, as `finding` describes.

    A stand-in server is quarantined, because it promises its other tenants every write too.
    PostgreSQL decides by itself whether it serves, so only the affected tenants are repaired.
    """
    request_repair(transaction, name)
    server = transaction.get(SERVERS[name])
    if not server or DRIVERS[server.driver].repairs_tenants_after_rollback or server.has_diverged:
        return
    if server.accepted_workflow_ids is None:
        reason = build_quarantine_reason(name, server.members[0], f"is old: {finding}")
        quarantined = replace(server, quarantine_reason=reason, has_diverged=True)
        _write_decision(transaction, quarantined)


def lacks_position(server: ServerRecord, incarnation: int, position: LogPosition) -> bool:
    """Whether the server's only member was promoted without the acknowledged `position`."""
    configuration = server.configuration
    return (
        incarnation == server.incarnation
        and position.generation < configuration.generation
        and position > configuration.primary_log_end
        and (incarnation, position.generation) > server.accepted_order
    )


def check_position(
    transaction: RecordTransaction, name: str, incarnation: int, position: LogPosition
) -> None:
    server = transaction.get(SERVERS[name])
    if server and lacks_position(server, incarnation, position):
        report_rollback(
            transaction, name, f"it lacks the acknowledged write at position {position}"
        )


def accept_rollback(
    transaction: RecordTransaction,
    name: str,
    refused_configuration: ReplicaConfiguration | None = None,
) -> None:
    """`server accept-rollback`: end the quarantine with the disk that the server has now.

    In `refused_configuration`, every member's disk was too old for a promotion.
    """
    server = transaction.get(SERVERS[name])
    if server and (server.quarantine_reason or server.configuration == refused_configuration):
        accepted = build_accepted_record(transaction, server)
        if refused_configuration and server.confirmed_boot_id == transaction.boot_id:
            # The disks may follow another catalog or boot, and only a sole member reports that.
            accepted = replace(accepted, confirmed_boot_id=UNCONFIRMED_BOOT_ID)
        _write_decision(transaction, accepted)
    elif not server or server.accepted_workflow_ids is None:
        raise RefusedError(f"server {name} is not quarantined, so it has no rollback to accept")


def build_accepted_record(transaction: RecordTransaction, server: ServerRecord) -> ServerRecord:
    """Return `server` with its old disk accepted and a repair requested."""
    capacity = transaction.get(CAPACITIES[server.name]) or CapacityRecord()
    return replace(
        server,
        quarantine_reason=None,
        has_diverged=False,
        accepted_order=(server.incarnation, server.configuration.generation),
        accepted_workflow_ids=tuple(capacity.workflow_ids),
        repair_requested_at=transaction.wall_time,
    )


def _write_decision(transaction: RecordTransaction, server: ServerRecord) -> None:
    """Raise the version only of confirmed records, because that would hide an old catalog.

    No command is sent to an unconfirmed server, so none needs the version for its order.
    """
    if server.confirmed_boot_id == transaction.boot_id:
        write_server(transaction, server)
    else:
        transaction.put(SERVERS[server.name], server)


def issue_revival_epoch(
    transaction: RecordTransaction, name: str, tenant: str, expected: Placement
) -> int:
    """Return the epoch for a copy on server `name`, whose repair publishes it once it is active."""
    _check_unchanged(transaction, tenant, expected)
    epoch = compute_next_epoch(transaction, expected)
    write_placement(transaction, tenant, replace(expected, last_epoch=epoch, revival_epoch=epoch))
    write_capacity(transaction, name, read_server(transaction, name).capacity)
    request_repair(transaction, name)
    return epoch


def publish_copy(
    transaction: RecordTransaction, name: str, copy: CopyId, expected: Placement
) -> None:
    """Route the tenant to `copy` on server `name`. The copy of `expected` must not be active."""
    _check_unchanged(transaction, copy.tenant, expected)
    placement = replace(
        bound_first_epoch(expected, copy.epoch), server=name, epoch=copy.epoch, revival_epoch=None
    )
    write_placement(transaction, copy.tenant, placement)
    for server in dict.fromkeys([name, expected.server or name]):
        write_capacity(transaction, server, read_server(transaction, server).capacity)
        request_repair(transaction, server)


def _check_unchanged(transaction: RecordTransaction, tenant: str, expected: Placement) -> None:
    if expected.workflow_id or read_placement(transaction, tenant) != expected:
        raise UnavailableError(f"another workflow is changing tenant {tenant}")
