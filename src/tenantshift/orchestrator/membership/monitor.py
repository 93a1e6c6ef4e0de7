"""Answers heartbeats, and copies the usage and addresses that they report into the catalog."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, REMOVED_SERVERS, SERVERS
from tenantshift.catalog.records import CapacityRecord, ServerRecord
from tenantshift.catalog.server_lifecycle import get_lifecycle_keys
from tenantshift.catalog.servers import apply_report, get_server_keys, read_server
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.tasks import gather_all
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.orchestrator.consistency.detection import (
    adopt_assignment,
    is_assignment_newer,
    lacks_server_id,
)
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.leases import MOVE_SHARD
from tenantshift.protocol.errors import TRANSIENT_ERRORS, NotFoundError
from tenantshift.protocol.membership import AssignmentReply, Heartbeat, ServerAssignment
from tenantshift.protocol.types import UsageReport

FLUSH_INTERVAL_SECONDS = 0.25
MAX_SERVERS_PER_FLUSH = 40  # bounds the catalog's write rate, whatever the fleet's size
SIZE_TOLERANCE = 0.01


class ServerMonitor:
    def __init__(
        self, core: OrchestratorCore, observe_heartbeat: Callable[[Heartbeat], None]
    ) -> None:
        self._core = core
        self._fleet = core.fleet
        self._observe_heartbeat = observe_heartbeat
        self._capacity_report_orders: dict[str, tuple[int, int, int]] = {}  # at the last heartbeat
        self._outdated_servers: dict[str, None] = {}
        self._has_outdated_servers = Wakeup()

    async def handle_heartbeat(self, heartbeat: Heartbeat) -> AssignmentReply:
        self._fleet.heartbeats.add_heartbeat(heartbeat)
        if assignment := heartbeat.report.assignment:
            await self._check_assignment(assignment)
        server = self._fleet.get_server(heartbeat.server)
        reply = self._fleet.get_assignment_reply(server)
        self._observe_heartbeat(heartbeat)
        if self._is_outdated(server, heartbeat) and self._core.leases.is_owner(
            MOVE_SHARD, [server.name]
        ):
            self._outdated_servers[server.name] = None
            self._has_outdated_servers.notify()
        leases = self._core.leases
        return replace(
            reply,
            is_catalog_reachable=leases.is_catalog_reachable(),
            orchestrator_addresses=tuple(lease.rpc_address for lease in leases.list_live_leases()),
        )

    async def run(self) -> None:
        while True:
            await self._has_outdated_servers.wait()
            while names := list(self._outdated_servers)[:MAX_SERVERS_PER_FLUSH]:
                await gather_all(map(self._flush_server, names))
                await asyncio.sleep(FLUSH_INTERVAL_SECONDS)

    def _is_outdated(self, server: ServerRecord, heartbeat: Heartbeat) -> bool:
        if (
            server.member_addresses.get(heartbeat.member) != heartbeat.rpc_address
            or server.postgres_hosts.get(heartbeat.member, ()) != heartbeat.postgres_hosts
        ):
            return heartbeat.member in server.members
        if heartbeat.report.usage is None:
            return False
        capacity = self._fleet.get_capacity(server.name)
        previous_order = self._capacity_report_orders.get(server.name)
        self._capacity_report_orders[server.name] = capacity.report_order
        # Workflows that keep recording reports make a write needless, and would conflict with it.
        if capacity.reservations and capacity.report_order != previous_order:
            return False
        return _has_usage_changed(capacity, heartbeat.report.usage)

    async def _check_assignment(self, assignment: ServerAssignment) -> None:
        """The mirror may only be lagging, so a transaction decides whether commits were lost."""
        name, catalog = assignment.server, self._core.catalog
        known = self._fleet.servers.get(name) or catalog.mirror.get_record(REMOVED_SERVERS[name])
        is_unidentified = lacks_server_id(self._fleet.servers.get(name), assignment)
        if is_assignment_newer(assignment, known) or is_unidentified:
            identity = self._core.generate_id("catalog")
            adopt = partial(adopt_assignment, assignment=assignment, new_identity=identity)
            await catalog.transact(get_lifecycle_keys(name), adopt)

    async def _flush_server(self, name: str) -> None:
        # After a failure, the next heartbeat queues the server again.
        with contextlib.suppress(NotFoundError, *TRANSIENT_ERRORS):
            write = partial(self._write_reported_state, name=name)
            await self._core.catalog.transact(get_server_keys(name), write)
        del self._outdated_servers[name]

    def _write_reported_state(self, transaction: RecordTransaction, name: str) -> None:
        """These are observations rather than decisions, so they change no version."""
        server, capacity = records = read_server(transaction, name)
        addresses = self._fleet.get_member_addresses(server)
        hosts = self._fleet.get_postgres_hosts(server)
        if (addresses, hosts) != (server.member_addresses, server.postgres_hosts):
            reported = replace(server, member_addresses=addresses, postgres_hosts=hosts)
            transaction.put(SERVERS[name], reported)
        heartbeat = self._fleet.heartbeats.get_primary_heartbeat(server)
        if heartbeat and (updated := apply_report(records, heartbeat.report.usage)) is not capacity:
            transaction.put(CAPACITIES[name], updated)


def _has_usage_changed(capacity: CapacityRecord, report: UsageReport) -> bool:
    return report.order > capacity.report_order and (
        (report.file_count, report.tenant_count)
        != (capacity.usage.file_count, capacity.tenant_count)
        or report.committed.generation > capacity.committed.generation
        or abs(report.size_bytes - capacity.usage.size_bytes) > SIZE_TOLERANCE * report.size_bytes
    )
