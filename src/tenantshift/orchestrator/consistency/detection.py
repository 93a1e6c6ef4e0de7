"""Transaction functions that compare the catalog with what a server has seen of it.

The evidence must be obtained before the transaction starts. If it is newer than the records that
the transaction reads, the catalog has lost commits.
"""

from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, REGION, REMOVED_SERVERS, SERVERS
from tenantshift.catalog.records import CapacityRecord, ServerRecord
from tenantshift.catalog.rollbacks import set_configuration
from tenantshift.catalog.server_lifecycle import remove_displaced_id
from tenantshift.catalog.servers import check_not_recovering, read_region
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.membership import ServerAssignment
from tenantshift.protocol.types import CatalogVersion, ServerState


def begin_recovery(transaction: RecordTransaction, reason: str, new_identity: str) -> None:
    """Stop all workflows. A recovery that is already running starts over."""
    region = read_region(transaction)
    if region.recovery_reason is None:
        transaction.put(REGION, replace(region, identity=new_identity, recovery_reason=reason))
    elif region.recovery_attempt_id is not None:
        transaction.put(REGION, replace(region, recovery_attempt_id=None))


def confirm_server(
    transaction: RecordTransaction, name: str, seen: CatalogVersion | None, new_identity: str
) -> None:
    """Allow changes to the server's records if they include the latest decision it has `seen`."""
    region = check_not_recovering(read_region(transaction))
    server, capacity = transaction.get(SERVERS[name]), transaction.get(CAPACITIES[name])
    if server is None or capacity is None or server.confirmed_boot_id == transaction.boot_id:
        return
    if seen and seen.identity != region.identity:
        begin_recovery(transaction, f"server {name} follows {seen.identity}", new_identity)
    elif seen and seen.revision > capacity.version:
        reason = (
            f"server {name} has seen version {seen.revision} of its records, "
            f"but the catalog had version {capacity.version}"
        )
        begin_recovery(transaction, reason, new_identity)
    else:
        if seen is None:  # Otherwise a new server gets its limits only with its next heartbeat.
            server = replace(server, pending_limits=server.pending_limits or server.limits)
        transaction.put(SERVERS[name], replace(server, confirmed_boot_id=transaction.boot_id))


def is_catalog_replaced(server: ServerRecord, seen: CatalogVersion) -> bool:
    """Whether the server's disk is from before the recovery that gave it the catalog's identity.

    Revisions continue across recoveries, so a later catalog has a higher one.
    """
    return seen.revision < server.adoption_revision


def is_assignment_newer(assignment: ServerAssignment, server: ServerRecord | None) -> bool:
    version = assignment.catalog.revision if assignment.catalog else 0
    return not server or (assignment.incarnation, version) > (server.incarnation, server.version)


def adopt_assignment(
    transaction: RecordTransaction, assignment: ServerAssignment, new_identity: str
) -> None:
    """Restore a server's record from the copy that a member persisted, if that is newer."""
    name = assignment.server
    known = transaction.get(SERVERS[name])
    if known and lacks_server_id(known, assignment):
        known = replace(known, server_id=assignment.server_id)
        transaction.put(SERVERS[name], known)
    if not is_assignment_newer(assignment, known or transaction.get(REMOVED_SERVERS[name])):
        return
    server = _build_server_record(assignment)
    if known and known.incarnation == server.incarnation:
        if server.configuration.order > known.configuration.order:
            known = set_configuration(known, server.configuration)
        server = replace(known, labels=server.labels, limits=server.limits, version=server.version)
    elif known and known.state is ServerState.REBUILDING and known.state_reason is None:
        # The operation sees the new incarnation, and finishes the conversion again.
        server = replace(server, state=known.state, operation_id=known.operation_id)
    restore_server_record(transaction, server)
    problem = "an older record" if known else "no record"
    begin_recovery(transaction, f"the catalog had {problem} of server {name}", new_identity)
    region = read_region(transaction)
    if assignment.server_count > region.expected_server_count:
        transaction.put(REGION, replace(region, expected_server_count=assignment.server_count))


def lacks_server_id(server: ServerRecord | None, assignment: ServerAssignment) -> bool:
    """A backup has no `server_id`, so that an empty directory cannot pass for the real one."""
    is_current = server and server.incarnation == assignment.incarnation
    return bool(server and is_current and assignment.server_id and not server.server_id)


def restore_server_record(transaction: RecordTransaction, server: ServerRecord) -> None:
    known = transaction.get(SERVERS[server.name])
    capacity = transaction.get(CAPACITIES[server.name]) or CapacityRecord()
    version = max(capacity.version, server.version)
    remove_displaced_id(transaction, server)
    if known and known.incarnation < server.incarnation:
        capacity = (
            CapacityRecord()
        )  # Otherwise the new incarnation's empty disks would look like data loss.
    transaction.put(SERVERS[server.name], server)
    transaction.put(CAPACITIES[server.name], replace(capacity, version=version))
    transaction.delete(REMOVED_SERVERS[server.name])


def _build_server_record(assignment: ServerAssignment) -> ServerRecord:
    return ServerRecord(
        name=assignment.server,
        driver=assignment.driver,
        members=assignment.members,
        configuration=assignment.configuration,
        limits=assignment.limits,
        labels=assignment.labels,
        incarnation=assignment.incarnation,
        server_id=assignment.server_id,
        endpoint_change=assignment.endpoint_change,
        version=assignment.catalog.revision if assignment.catalog else 0,
    )
