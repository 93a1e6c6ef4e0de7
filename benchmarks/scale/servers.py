"""Lightweight servers: the real move protocol and heartbeats over TCP, with no rows and no disk."""

import asyncio
import contextlib
import functools
import random
import time
from typing import NamedTuple

from benchmarks.scale.workers import Region
from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.records import HandoffCommitted, Record
from tenantshift.handoff.service import ServerService
from tenantshift.protocol.commands import DiskScan, FreezePoint
from tenantshift.protocol.data import ProbePrimary, RowRequest, RowResult
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import NotPrimaryError, StaleEpochError, TenantshiftError
from tenantshift.protocol.membership import (
    AssignmentReply,
    ConfigurationOrder,
    Heartbeat,
    MemberReport,
    ProposeInSync,
    ReadAssignment,
    RequestPromotion,
    ServerAssignment,
)
from tenantshift.protocol.network import Dispatcher, Request
from tenantshift.protocol.types import (
    CopyId,
    CopyRole,
    Footprint,
    LogPosition,
    MoveParameters,
    Redirect,
    ServerLimits,
    TenantUsage,
)
from tenantshift.replication.control_plane import ControlPlaneClient
from tenantshift.runtime.hooks import HookRunner


class ServerProfile(NamedTuple):
    """What each tenant of a server pretends to be. A `pool` is a label that they select."""

    file_count: int = 1
    copy_seconds: float = 0.0  # the mean
    pool: str | None = None
    file_budget: int = ServerLimits().file_budget


class HandoffEvent(NamedTuple):
    source: str
    copy: CopyId
    time: float  # CLOCK_MONOTONIC, which all processes of a machine share


class TakeHandoffs(Request[list[HandoffEvent]], frozen=True):
    """Return the handoffs since the previous request."""


class ListActiveTenants(Request[list[str]], frozen=True):
    """Return the tenant of each active copy."""


class CountEpochFloors(Request[int], frozen=True):
    """Return the most floors, each with at most one redirect, that one server keeps."""


class MemoryDriver:
    """Implements `Driver` for tenants without data."""

    def __init__(
        self, members: list[str], handoffs: list[HandoffEvent], profile: ServerProfile
    ) -> None:
        self._profile = profile
        self.ledger = LocalLedger()
        self.generation = self.commit_count = 0
        self._members = members
        self._handoffs = handoffs

    async def commit(self, record: Record) -> None:
        self.ledger.apply_record(record)
        self.commit_count += 1
        if isinstance(record, HandoffCommitted):
            move = record.move
            self._handoffs.append(
                HandoffEvent(move.source.name, move.target_copy, time.monotonic())
            )

    def get_usage(self) -> Footprint:
        copy_count = len(self.ledger.state.copies) - self.ledger.state.reserved_copy_count
        return Footprint(copy_count * self._profile.file_count)

    def get_committed_position(self) -> LogPosition:
        return LogPosition(self.generation, self.commit_count)

    def get_request_rate(self) -> float:
        return 0.0

    def get_tenant_usage(self, copy: CopyId) -> TenantUsage:
        return TenantUsage(copy.tenant, copy.epoch, self._profile.file_count, 0)

    async def scan_disks(self) -> list[DiskScan]:
        copies = list(self.ledger.state.copies)
        return [
            DiskScan(member, self.get_usage().file_count, copies, []) for member in self._members
        ]

    async def list_unmanaged_databases(self) -> list[str]:
        return []

    async def freeze(self, move: MoveParameters) -> FreezePoint:
        return FreezePoint(lsn=0, digest=b"")

    async def copy_until_caught_up(self, *_: object) -> None:
        if self._profile.copy_seconds:
            await asyncio.sleep(self._profile.copy_seconds * random.uniform(0.5, 1.5))

    async def _skip_data_step(self, *_: object) -> None:
        pass

    confirm_primary = create_copy = delete_copy = _skip_data_step
    unfreeze = close_export = verify_import = confirm_redundancy = _skip_data_step


class LightweightServer:
    """Member 0 is the primary. The others only send heartbeats, on connections of their own."""

    def __init__(
        self,
        region: Region,
        environment: Environment,
        name: str,
        replica_count: int,
        handoffs: list[HandoffEvent],
        profile: ServerProfile,
    ) -> None:
        self._region = region
        self._name = name
        self._members = [f"{name}-{index}" for index in range(replica_count)]
        self.driver = MemoryDriver(self._members, handoffs, profile)
        self._service = ServerService(name, environment, HookRunner({}, 1).run_hook)
        self._assignment: ServerAssignment | None = None
        self._assignments: asyncio.Queue[ServerAssignment] = asyncio.Queue()

    async def run(self) -> None:
        clients = [await self._start_member(member) for member in self._members]
        await asyncio.gather(self._run_primary(clients), *(client.run() for client in clients))

    async def _start_member(self, member: str) -> ControlPlaneClient:
        dispatcher = Dispatcher() if member == self._members[0] else _StandbyDispatcher()
        self._service.register_handlers(dispatcher)
        dispatcher.register(ProbePrimary, self._probe_primary)
        dispatcher.register(RowRequest, self._execute_request)
        address = await self._region.serve_rpc(dispatcher)
        client = ControlPlaneClient(
            self._region.create_network(),
            self._region.orchestrator_addresses,
            functools.partial(self._build_heartbeat, member, address),
            self._receive_assignment,
        )
        client.register_handlers(dispatcher)
        return client

    async def _run_primary(self, clients: list[ControlPlaneClient]) -> None:
        incarnation = 0
        while assignment := await self._assignments.get():
            if assignment.incarnation > incarnation:
                incarnation = assignment.incarnation
                await self._start_incarnation(clients, assignment)
            elif assignment.catalog:
                with contextlib.suppress(TenantshiftError):
                    await self._service.apply_assignment(assignment.limits, assignment.catalog)

    async def _start_incarnation(
        self, clients: list[ControlPlaneClient], assignment: ServerAssignment
    ) -> None:
        """Sends the requests that the members of a real server send when they start empty."""
        for client in clients:
            client.report_change()
        reads = (functools.partial(client.call, ReadAssignment(self._name)) for client in clients)
        await asyncio.gather(*map(retry_transient_errors, reads))
        promotion = RequestPromotion(
            server=self._name,
            incarnation=assignment.incarnation,
            expected=assignment.configuration,
            member=self._members[0],
        )
        reply = await retry_transient_errors(lambda: clients[0].call(promotion))
        await retry_transient_errors(lambda: clients[0].call(ReadAssignment(self._name)))
        confirmation = ProposeInSync(
            server=self._name,
            incarnation=assignment.incarnation,
            expected=reply.assignment.configuration,
            in_sync=reply.assignment.configuration.in_sync,
            confirmed_boot_id=reply.boot_id,
        )
        await retry_transient_errors(lambda: clients[0].call(confirmation))
        self.driver.generation = reply.assignment.configuration.generation
        self._service.start_primary(self.driver, assignment.incarnation, self.driver.generation)
        for client in clients:
            client.report_change()

    def _receive_assignment(self, reply: AssignmentReply) -> None:
        new, old = reply.assignment, self._assignment
        if new != old and (old is None or _get_order(new) >= _get_order(old)):
            if old and new.incarnation > old.incarnation:  # No heartbeat may report the old log.
                self._service.stop_primary()
                self.driver.ledger = LocalLedger()
                self.driver.generation = self.driver.commit_count = 0
            self._assignment = new
            self._assignments.put_nowait(new)

    def _build_heartbeat(self, member: str, address: str) -> Heartbeat:
        usage = self._service.build_report() if member == self._members[0] else None
        report = MemberReport(
            assignment=self._assignment,
            is_serving=usage is not None,
            is_ready=self.driver.generation > 0,
            committed=self.driver.get_committed_position(),
            usage=usage,
        )
        return Heartbeat(
            server=self._name,
            member=member,
            rpc_address=address,
            http_address=address,
            report=report,
        )

    async def _probe_primary(self, _: ProbePrimary) -> tuple[int, int]:
        return 1, self.driver.generation

    async def _execute_request(self, request: RowRequest) -> RowResult | Redirect:
        ledger = self.driver.ledger
        if ledger.state.get_role(CopyId(request.tenant, request.epoch)) is CopyRole.ACTIVE:
            return RowResult(self._name, request.epoch, lsn=0, row_lsn=0)
        if redirect := ledger.find_redirect(request.tenant, request.epoch):
            return redirect
        raise StaleEpochError(f"{self._name} has no copy {request.tenant}.{request.epoch}")


def _get_order(assignment: ServerAssignment) -> tuple[int, ConfigurationOrder]:
    return assignment.incarnation, assignment.configuration.order


class _StandbyDispatcher(Dispatcher):
    def dispatch(self, *_: object) -> None:
        raise NotPrimaryError("this member is a standby")


class ServerHost:
    def __init__(
        self,
        region: Region,
        names: list[str],
        dispatcher: Dispatcher,
        replica_count: int,
        profiles: dict[str, ServerProfile],
    ) -> None:
        self._handoffs: list[HandoffEvent] = []
        # The servers of one process share their connections to other servers.
        environment = Environment(region.create_network())
        self._servers = [
            LightweightServer(
                region, environment, name, replica_count, self._handoffs, profiles[name]
            )
            for name in names
        ]
        dispatcher.register(TakeHandoffs, self._take_handoffs)
        dispatcher.register(ListActiveTenants, self._list_active_tenants)
        dispatcher.register(CountEpochFloors, self._count_epoch_floors)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for server in self._servers:
                tasks.create_task(server.run())
                await asyncio.sleep(1 / len(self._servers))  # Spreads the heartbeats.

    async def _take_handoffs(self, _: TakeHandoffs) -> list[HandoffEvent]:
        handoffs = list(self._handoffs)
        self._handoffs.clear()
        return handoffs

    async def _count_epoch_floors(self, _: CountEpochFloors) -> int:
        return max(len(server.driver.ledger.state.epoch_floors) for server in self._servers)

    async def _list_active_tenants(self, _: ListActiveTenants) -> list[str]:
        return [
            entry.copy.tenant
            for server in self._servers
            for entry in server.driver.ledger.state.copies.values()
            if entry.role is CopyRole.ACTIVE
        ]
