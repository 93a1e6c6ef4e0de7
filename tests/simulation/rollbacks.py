"""The rollback schedule: the only disk of a server returns with old contents, among other faults.

A rollback may lose the writes that the disk took since its snapshot, and a tenant whose source was
deleted after that disk had confirmed it. Nothing else may be lost, deleted or quarantined.
"""

import asyncio
import contextlib
import contextvars
import itertools
import math
from functools import partial
from typing import NamedTuple
from unittest import mock

import structlog

from tenantshift.catalog import rollbacks
from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.servers import get_server_keys
from tenantshift.dbserver.serving.driver import StandinDriver
from tenantshift.orchestrator.recovery.unexpected_copies import (
    delete_unexpected_copy,
    revive_unexpected_copy,
)
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.data import RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import RowNotFoundError, TenantshiftError
from tenantshift.protocol.types import CopyId, CopyRole
from tests.simulation import scenario
from tests.simulation.checker import Checker
from tests.simulation.cutover import SOURCE, TENANT, InterruptedMove, list_members
from tests.simulation.faults import FaultInjector
from tests.simulation.fleet import TENANT_NAMES, Fleet
from tests.simulation.tenant_lifecycle import RECREATED_TENANT, TenantLifecycle

WRITE_RATE = 40
STALE_READ_COUNT = 50
STALE_REQUEST_COUNT = 1000
STALE_REQUEST_INTERVAL_SECONDS = 0.005

logger = structlog.get_logger()


class InsertedRow(NamedTuple):
    key: bytes
    server: str
    copy: CopyId
    sent_at: float
    acknowledged_at: float


class RollbackChecker(Checker):
    """Records what each server applied and when, which decides what a rollback may lose."""

    def __init__(self, loop):
        super().__init__(loop)
        self.server = None  # whose disk is rolled back
        self.snapshot_time = self.rollback_time = math.inf
        self.inserted_rows = []
        self.published_epochs = {}  # by tenant, at `rollback_time`
        self.confirmations = []  # (server, copy, time)
        self.fenced_copies = {}  # their servers, by copy
        self.quarantined_servers = set()
        self._activated_copies = set()
        self._earlier_handoffs, self._later_handoffs = set(), set()  # (source, target) copies

    def check_ledger(self, server, state):
        for entry in state.copies.values():
            copy, move = entry.copy, entry.move
            if entry.role is CopyRole.ACTIVE:
                self._activated_copies.add(copy)
            elif entry.role is CopyRole.FENCED:
                self.fenced_copies[copy] = server.name
            elif entry.role is CopyRole.RETIRED:
                is_later = self._loop.time() > self.rollback_time and server.name == self.server
                handoffs = self._later_handoffs if is_later else self._earlier_handoffs
                handoffs.add((copy, move.target_copy))
            elif entry.role is CopyRole.DELETING and move and move.source_copy == copy:
                self._check_deletion(copy)
        super().check_ledger(server, state)

    def _check_deletion(self, copy):
        if copy.tenant in TENANT_NAMES and copy not in self.fenced_copies:
            is_confirmed = any(
                c.tenant == copy.tenant and c > copy for _, c, _ in self.confirmations
            )
            self.require(is_confirmed, f"{copy} is deleted without a confirmed successor")

    def may_have_two_writers(self, tenant):
        """Whether the old disk has forgotten a handoff, an activation or a deletion of `tenant`."""
        return tenant in self.published_epochs

    def is_forfeited(self, tenant):
        """Whether the rolled-back disk may have had the tenant's only copy."""
        return tenant == RECREATED_TENANT or any(
            (server, copy.tenant) == (self.server, tenant)
            and self.snapshot_time <= time <= self.rollback_time
            and not self._has_intact_successor(copy)
            for server, copy, time in self.confirmations
        )

    def may_be_lost(self, row):
        is_in_lost_history = (
            row.server == self.server
            and row.acknowledged_at >= self.snapshot_time
            and row.sent_at <= self.rollback_time
        )
        # A fenced copy keeps its rows for the operator.
        is_fenced = row.copy in self.fenced_copies and row.acknowledged_at > self.rollback_time
        is_lost = is_in_lost_history and not self._has_intact_successor(row.copy)
        return is_lost or is_fenced or self.is_forfeited(row.copy.tenant)

    def _has_intact_successor(self, copy):
        return any(
            source == copy and target in self._activated_copies and target not in self.fenced_copies
            for source, target in self._earlier_handoffs - self._later_handoffs
        )


class UncheckedLifecycle(TenantLifecycle):
    async def check_rows(self):
        """A rollback may undo this tenant's creation or deletion."""


def create_rollback_fleet(seed):
    fleet = Fleet(seed, replica_count=1)
    fleet.checker = RollbackChecker(fleet.loop)
    return fleet


async def run_rollback_schedule(fleet):
    checker, injector = fleet.checker, FaultInjector(fleet, loses_disks=False)
    confirm_redundancy = StandinDriver.confirm_redundancy

    async def record_confirmation(driver, copy, source_standby_count):
        await confirm_redundancy(driver, copy, source_standby_count)
        checker.confirmations.append((driver._parts.server, copy, fleet.loop.time()))

    activities = [
        _insert_rows(fleet),
        scenario.repeat_command(fleet, partial(scenario.send_operator_command, send_burst=_skip)),
    ]
    if fleet.random.random() < 0.6:
        activities.insert(0, injector.run())
    if fleet.random.random() < 0.3:
        activities.append(UncheckedLifecycle(fleet).run())
    with mock.patch.object(StandinDriver, "confirm_redundancy", record_confirmation):
        tasks = [asyncio.create_task(activity) for activity in activities]
        await asyncio.sleep(fleet.random.uniform(0.01, 4))
        await _roll_back_disk(fleet, injector)
        operator = asyncio.create_task(_act_as_operator(fleet))
        done, _ = await asyncio.wait(tasks, timeout=fleet.random.uniform(1, 8))
        for task in tasks:
            task.result() if task in done else task.cancel()
        injector.repair_all()
        await scenario.check_convergence(fleet)
        await fleet.wait_until_passing(partial(_check_repair_ended, fleet))
        operator.result() if operator.done() else operator.cancel()
        await _check_inserted_rows(fleet)
    checker.require(checker.quarantined_servers <= {checker.server}, "an intact disk is blamed")
    if checker.server in checker.fenced_copies.values():
        checker.require(checker.quarantined_servers, f"{checker.server} was never quarantined")


async def run_forgotten_handoff_schedule(fleet, operation):
    """The source's disk loses a handoff that it has reported to no orchestrator.

    No stored log position shows that the disk is old. The repair's requests are lost, as are the
    source's to the target. So only the verdict can fence the copy, to which a router that has
    missed the move sends `operation`.
    """
    checker, (source,), snapshots = fleet.checker, list_members(fleet, SOURCE), []
    old_epoch = _read_published_epochs(fleet)[TENANT]

    def hide_handoff():
        checker.server, checker.snapshot_time = SOURCE, fleet.loop.time()
        snapshots.append(source.snapshot_disk())
        for orchestrator in fleet.orchestrators:
            orchestrator.kill()

    def drop_server_requests(address, request, timeout_seconds):
        if isinstance(request, ServerRequest):
            address = "unreachable"
        return send_request(address, request, timeout_seconds)

    async def check_published():
        checker.published_epochs = _read_published_epochs(fleet)
        assert checker.published_epochs[TENANT] > old_epoch

    async def check_quarantined():
        views = await fleet.call_admin(lambda api: api.servers.list_servers())
        assert [view.name for view in views if view.state == "quarantined"] == [SOURCE]

    await InterruptedMove(fleet).run_until_step("server.before_handoff_committed", hide_handoff)
    await asyncio.sleep(1)
    source.cut_power()
    source.replace_disk(*snapshots)
    checker.rollback_time = fleet.loop.time()
    for orchestrator in fleet.orchestrators:
        orchestrator.start()
    await fleet.wait_until_passing(check_published)
    send_request, fleet.network.call = fleet.network.call, drop_server_requests
    source.start()

    request = RowRequest(operation, TENANT, "probe", b"a", epoch=old_epoch)
    violation = "stale read" if operation is RowOperation.GET else "two writers"
    for _ in range(STALE_REQUEST_COUNT):
        await asyncio.sleep(STALE_REQUEST_INTERVAL_SECONDS)
        with contextlib.suppress(TenantshiftError):
            reply = await fleet.call_rows(lambda _: fleet.network.call(source.name, request, 1))
            checker.require(not isinstance(reply, RowResult), f"{violation}: {reply}")
    fleet.network.call = send_request
    await fleet.wait_until_passing(check_quarantined)
    checker.require(CopyId(TENANT, old_epoch) in checker.fenced_copies, "the copy is not fenced")
    await fleet.retry_admin_call(partial(accept_rollback, name=SOURCE))
    fleet.start_background_task(_act_as_operator(fleet))
    await scenario.check_convergence(fleet)


async def _skip(*_):
    pass


async def _roll_back_disk(fleet, injector):
    """Take a snapshot inside a step of a move, and often hide the later steps from the catalog."""
    random, checker, handle_failpoint = fleet.random, fleet.checker, fleet.handle_failpoint
    reached, skipped_count = fleet.loop.create_future(), random.randrange(12)
    step_numbers = itertools.count()

    def observe_step(node, name):
        if name.startswith("server.") and next(step_numbers) >= skipped_count:
            contextvars.Context().run(take_snapshot, node, name)
        handle_failpoint(node, name)

    def take_snapshot(node, step):
        if not reached.done():
            logger.info("SNAPSHOT", node=node.name, step=step)
            checker.server, checker.snapshot_time = node.server.name, fleet.loop.time()
            reached.set_result((node, node.snapshot_disk()))

    fleet.handle_failpoint = observe_step
    await asyncio.wait([reached], timeout=5)
    take_snapshot(random.choice(fleet.members), None)
    node, snapshot = reached.result()
    stopped = fleet.orchestrators if random.random() < 0.6 else []
    await asyncio.sleep(random.choice([0, 0.01]) * random.random())
    restarts = [injector.kill_node(orchestrator) for orchestrator in stopped]
    await asyncio.sleep(random.choice([0.01, 0.05, 0.5, 4]) * random.random())
    logger.info("ROLLBACK", node=node.name)
    restarts.append(injector.cut_power(node))
    node.replace_disk(snapshot)
    checker.rollback_time = fleet.loop.time()
    checker.published_epochs = _read_published_epochs(fleet)
    for restart in restarts:
        fleet.loop.call_later(random.random(), restart, context=contextvars.Context())
    for _ in range(STALE_READ_COUNT):
        await asyncio.sleep(random.uniform(0, 0.05))
        fleet.start_background_task(_read_superseded_copies(fleet, node))


async def _read_superseded_copies(fleet, node):
    """Act as a router that has missed every route change. A redirect is the only allowed reply."""

    async def read_copy(request, _):
        return await fleet.network.call(node.name, request, 1)

    for tenant in TENANT_NAMES:
        for epoch in range(1, fleet.checker.published_epochs[tenant])[-2:]:
            request = RowRequest(RowOperation.GET, tenant, "inserts", b"absent", epoch=epoch)
            try:
                await fleet.call_rows(partial(read_copy, request))
            except TenantshiftError as error:
                is_served = isinstance(error, RowNotFoundError)
                fleet.checker.require(not is_served, f"stale read of copy {tenant}.{epoch}")


def _read_published_epochs(fleet):
    values = {entry.key: entry.value for entry in fleet.catalog.store.take_snapshot().entries}
    epochs = {t: PLACEMENTS.decode(values[PLACEMENTS[t].path]).epoch for t in TENANT_NAMES}
    return epochs | {RECREATED_TENANT: 0}


async def _insert_rows(fleet):
    """Most rows go to a tenant that is moving, because a move takes milliseconds."""
    random = fleet.random
    for number in itertools.count():
        ledgers = [n.member.incarnation for n in fleet.members if n.is_in_sync()]
        moving = [t for i in ledgers for t in i.engine.store.ledger.state.exports]
        moving = [tenant for tenant in moving if tenant in TENANT_NAMES]
        insertion = _insert_row(fleet, random.choice(moving or TENANT_NAMES), b"%d" % number)
        fleet.start_background_task(scenario.ignore_product_errors(insertion))
        await asyncio.sleep(random.expovariate(WRITE_RATE * (3 if moving else 1)))


async def _insert_row(fleet, tenant, key):
    checker, sent_at = fleet.checker, fleet.loop.time()
    result = await fleet.call_rows(lambda rows: rows.put_row(tenant, "inserts", key, key))
    copy = CopyId(tenant, result.epoch)
    checker.acknowledged_write_count += 1
    checker.inserted_rows.append(InsertedRow(key, result.server, copy, sent_at, fleet.loop.time()))
    is_superseded = (
        sent_at > checker.rollback_time and copy.epoch < checker.published_epochs[tenant]
    )
    checker.require(not is_superseded, f"two writers: {copy} acknowledged a write after its move")


async def _check_inserted_rows(fleet):
    async def check_row(row):
        try:
            await fleet.call_rows(lambda rows: rows.get_row(row.copy.tenant, "inserts", row.key))
        except RowNotFoundError:
            fleet.checker.require(False, f"lost write: {row}")

    rows = [row for row in fleet.checker.inserted_rows if not fleet.checker.may_be_lost(row)]
    await asyncio.gather(*(fleet.wait_until_passing(partial(check_row, row)) for row in rows))


async def _check_repair_ended(fleet):
    async def list_servers(api):
        return list(api.core.fleet.servers.values())

    for server in await fleet.call_admin(list_servers):
        assert not (server.repair_requested_at or server.tenant_problems), server
        assert server.accepted_workflow_ids is None, server


async def _act_as_operator(fleet):
    """Follow the runbook: accept the old disk, and decide about what `status` lists."""
    while True:
        await asyncio.sleep(fleet.random.uniform(0, 4))
        with contextlib.suppress(TenantshiftError):
            for view in await fleet.call_admin(lambda api: api.servers.list_servers()):
                if view.state == "quarantined":
                    fleet.checker.quarantined_servers.add(view.name)
                    await fleet.call_admin(partial(accept_rollback, name=view.name))
            region = await fleet.call_admin(lambda api: api.region_admin.get_region())
            for problem in sorted(region.problems, key=lambda p: p.kind != "missing_copy"):
                await scenario.ignore_product_errors(_resolve_problem(fleet, problem))


def accept_rollback(api, name):
    accept = partial(rollbacks.accept_rollback, name=name)
    return api.core.catalog.transact(get_server_keys(name), accept)


async def _resolve_problem(fleet, problem):
    tenant = problem.subject
    kept = [
        (node.server.name, entry.copy)
        for node in fleet.members
        if node.is_in_sync()
        for entry in node.member.incarnation.engine.store.ledger.state.copies.values()
        if entry.copy.tenant == tenant and entry.role is not CopyRole.ACTIVE
    ]
    if problem.kind == "missing_copy":
        fleet.checker.require(fleet.checker.is_forfeited(tenant), f"lost tenant: {problem.message}")
        await _replace_lost_tenant(fleet, tenant, kept)
    elif problem.kind == "kept_copy":
        for server, copy in kept:
            if f"{server} {copy}`" in problem.next_step:
                await fleet.call_admin(
                    partial(_call_with_core, delete_unexpected_copy, server, copy)
                )


def _call_with_core(function, server, copy, api):
    return function(api.core, server, copy)


async def _replace_lost_tenant(fleet, tenant, kept):
    for server, copy in kept:
        with contextlib.suppress(TenantshiftError):
            await fleet.call_admin(partial(_call_with_core, revive_unexpected_copy, server, copy))
            return
    view = await fleet.call_admin(lambda api: api.tenants.get_tenant(tenant))
    fleet.deleted_tenants.add(tenant)
    await fleet.retry_admin_call(lambda api: api.tenants.delete_tenant(tenant, view.epoch))
