"""One member of a stand-in database server, through all incarnations of that server."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.dbserver.archives import build_archive_problem, list_archives
from tenantshift.dbserver.data_directory import DataDirectory
from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.engine import StorageEngine
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.runner import JobExecutor
from tenantshift.dbserver.settings import DbServerSettings
from tenantshift.dbserver.store.state import StorageLimits
from tenantshift.handoff.administration import RunHook
from tenantshift.handoff.disk_space import DiskSpace
from tenantshift.handoff.service import ServerService
from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.data import RowRequest, RowResult
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import (
    NotPrimaryError,
    RefusedError,
    StaleIncarnationError,
    TenantshiftError,
)
from tenantshift.protocol.membership import (
    AssignmentReply,
    ConfigurationOrder,
    FenceLostMember,
    ForcedStart,
    Heartbeat,
    MemberReport,
    ServerAssignment,
)
from tenantshift.protocol.network import Dispatcher, ForwardingDispatcher
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.resources import ServerResources
from tenantshift.protocol.types import LogPosition, Redirect
from tenantshift.replication.control_plane import ControlPlaneClient, merge_assignment
from tenantshift.replication.interfaces import Peer
from tenantshift.replication.replica import Replica
from tenantshift.replication.wal import DEFAULT_WAL_BYTES, DamagedWalError

REOPEN_INTERVAL_SECONDS = 2.0
FENCE_POLL_SECONDS = 0.01

logger = structlog.get_logger()


class Incarnation(NamedTuple):
    """The parts of a member that are replaced when its server is rebuilt."""

    replica: Replica
    engine: StorageEngine
    service: ServerService
    dispatcher: Dispatcher


class Member:
    """Serve `dispatcher` at `settings.rpc_address` while `run` runs."""

    def __init__(
        self,
        settings: DbServerSettings,
        environment: Environment,
        disk: Disk,
        *,
        run_hook: RunHook,
        limits: StorageLimits,
        workers: JobExecutor | None = None,
        wal_bytes: int = DEFAULT_WAL_BYTES,
        before_reuse: Callable[[], None] = lambda: None,
        measure_disk: Callable[[], DiskSpace | None] = lambda: None,
    ) -> None:
        """`before_reuse` is called when a server that was safe to erase returns to service."""
        self.dispatcher = ForwardingDispatcher(lambda: self.require_incarnation().dispatcher)
        self.incarnation: Incarnation | None = None
        self._settings = settings
        self._environment = environment
        self._disk = disk
        self._run_hook = run_hook
        self._limits = limits
        self._workers = workers
        self._before_reuse = before_reuse
        self._measure_disk = measure_disk
        self._directory = DataDirectory(disk, settings.name, environment.random, wal_bytes)
        self._assignment = self._stored_assignment = self._directory.read_latest_assignment()
        self._control_plane = ControlPlaneClient(
            environment.network,
            settings.orchestrator_addresses,
            self._build_heartbeat,
            self._receive_assignment,
        )
        self._assignment_wakeup = Wakeup()
        self._limits_wakeup = Wakeup()
        self._rollback_order: ConfigurationOrder | None = None  # while a rollback is accepted
        self._closed_report = MemberReport()  # says why no incarnation is open
        self._must_close = False
        self._fence_lock = asyncio.Lock()
        self._discarded_log: str | None = None  # describes it, until it is set aside
        self.dispatcher.register(FenceLostMember, self._fence)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._control_plane.run())
            while True:
                if self._assignment is None:
                    await self._assignment_wakeup.wait()
                else:
                    await self._run_incarnation(self._assignment)

    def require_incarnation(self) -> Incarnation:
        if self.incarnation is None:
            cause = self._closed_report.problem or "it is starting"
            raise NotPrimaryError(f"member {self._settings.name} is not serving: {cause}")
        return self.incarnation

    def execute_row_request(self, request: RowRequest) -> Awaitable[RowResult | Redirect]:
        return self.require_incarnation().engine.execute_row_request(request)

    def build_report(self) -> MemberReport:
        report, disk = self._build_incarnation_report(), self._measure_disk()
        problems = (
            *report.problems,
            *(disk.list_problems() if disk else ()),
            *self._list_archive_problems(),
        )
        return replace(report, resources=self._get_resources(), problems=problems)

    def _list_archive_problems(self) -> list[Problem]:
        try:
            paths = list_archives(self._disk)
        except OSError:  # A conversion hook may have removed the directory.
            return []
        return [build_archive_problem(self._settings.name, path) for path in paths]

    def _get_resources(self) -> ServerResources:
        if (disk := self._measure_disk()) is None:
            return ServerResources()
        return ServerResources(free_bytes=disk.usable_bytes, is_disk_exhausted=disk.is_exhausted)

    def _build_incarnation_report(self) -> MemberReport:
        if self.incarnation is None:
            return replace(self._closed_report, assignment=self._stored_assignment)
        report = self.incarnation.replica.build_report()
        usage = self.incarnation.service.build_report()
        return replace(
            report,
            assignment=self._stored_assignment,
            usage=usage,
            problems=(
                *report.problems,
                *self.incarnation.service.list_problems(),
                *self._list_flush_problems(),
            ),
            is_repairing=report.is_repairing or self.incarnation.engine.is_repairing(),
        )

    def _list_flush_problems(self) -> list[Problem]:
        if not (cause := self.require_incarnation().engine.get_flush_problem()):
            return []
        message = f"member {self._settings.name} {cause}"
        next_step = "repair its file system, or move tenants off the server"
        return [Problem(kind="flush_failing", message=message, next_step=next_step)]

    def _build_heartbeat(self) -> Heartbeat:
        settings = self._settings
        return Heartbeat(
            server=settings.server,
            member=settings.name,
            rpc_address=settings.rpc_address,
            http_address=settings.http_address,
            report=self.build_report(),
        )

    def _receive_assignment(self, reply: AssignmentReply) -> None:
        self._assignment = merge_assignment(self._assignment, reply.assignment)
        self._observe_rollback(reply)
        if self._assignment != self._stored_assignment:
            self._assignment_wakeup.notify()
        if self.incarnation is not None:
            self.incarnation.replica.observe_assignment(reply)
            self._limits_wakeup.notify()

    async def _fence(self, request: FenceLostMember) -> None:
        settings = self._settings
        if (request.server, request.member) != (settings.server, settings.name):
            raise StaleIncarnationError(f"this is member={settings.name}, not {request.member}")
        if self._assignment and self._assignment.incarnation > request.incarnation:
            raise StaleIncarnationError(f"incarnation={request.incarnation} has ended")
        if request.is_probe:
            return
        async with self._fence_lock:
            try:
                await self._directory.write_fence(request.incarnation)
            except OSError as error:
                raise RefusedError(f"cannot store the fence: {error}") from None
        self._close_incarnation()
        while self.incarnation is not None:
            await asyncio.sleep(FENCE_POLL_SECONDS)

    def _close_incarnation(self) -> None:
        """Also ends an incarnation that is being opened, before it serves."""
        self._must_close = True
        self._assignment_wakeup.notify()

    def _get_forced_starts(self) -> tuple[ForcedStart, ...]:
        return self._stored_assignment.forced_starts if self._stored_assignment else ()

    def _observe_forced_starts(self, starts: Sequence[ForcedStart], log_end: LogPosition) -> None:
        """Store `starts`. If one has left out this member's entries, set its directory aside."""
        if self._assignment is None or self._must_close:
            return
        merged = tuple(dict.fromkeys([*self._assignment.forced_starts, *starts]))
        ends = [start.log_end for start in starts if start.member == self._settings.name]
        if ends and (kept_end := min(ends)) < log_end:
            description = f"discarded-log-after-{kept_end}-through-{log_end}".replace(":", ".")
            self._discarded_log = description
            self._close_incarnation()
        else:
            self._assignment = replace(self._assignment, forced_starts=merged)
            self._assignment_wakeup.notify()

    def _has_accepted_rollback(self) -> bool:
        return self._rollback_order is not None

    def _needs_ledger_check(self, assignment: ServerAssignment, ledger: LedgerState) -> bool:
        """Only the catalog knows what a disk lacks if no peer has a later one."""
        is_unknown = ledger.lacks_adoption((self._assignment or assignment).catalog)
        return len(assignment.members) == 1 or self._has_accepted_rollback() or is_unknown

    def _observe_rollback(self, reply: AssignmentReply) -> None:
        """A stale reply from before the acceptance has a lower order than the next promotion."""
        order = reply.assignment.configuration.order
        if order >= (self._rollback_order or order):
            self._rollback_order = order if reply.has_accepted_rollback else None

    async def _run_incarnation(self, assignment: ServerAssignment) -> None:
        """Serve until the incarnation ends, or report for a while why that is impossible."""
        with contextlib.ExitStack() as resources:
            try:
                incarnation = await self._open_incarnation(assignment, resources)
            except (RefusedError, OSError) as error:
                await self._report_problem(MemberReport(problem=str(error)))
            except (DamagedWalError, CorruptDataError) as error:
                await self._handle_damage(assignment, error)
            else:
                await self._serve_incarnation(incarnation)
                self._rollback_order = None
                self._before_reuse()
                with contextlib.suppress(OSError):  # What remains is set aside.
                    ledger = incarnation.engine.store.ledger.state
                    await self._directory.delete_released_copies(ledger)

    async def _open_incarnation(
        self, assignment: ServerAssignment, resources: contextlib.ExitStack
    ) -> Incarnation:
        if self._settings.name not in assignment.members:
            raise RefusedError(
                f"server {assignment.server} has no member {self._settings.name}; "
                f"--name must be one of {', '.join(assignment.members)}"
            )
        self._must_close = False
        if self._discarded_log:  # The peers then repeat the forced start, which finds no entries.
            await self._directory.set_aside(assignment, self._discarded_log)
            self._discarded_log = None
        await self._directory.prepare_incarnation(assignment)
        if self._directory.read_assignment() is None:
            await self._store_assignment(assignment)
        own = Peer(self._settings.name, self._settings.rpc_address)
        replica = Replica(own, assignment, self._environment, self._control_plane)
        replica.group.is_always_autonomous = self._settings.always_autonomous
        replica.group.has_accepted_rollback = self._has_accepted_rollback
        replica.group.get_forced_starts = self._get_forced_starts
        service = ServerService(
            assignment.server,
            self._environment,
            self._run_hook,
            self._control_plane.call,
            self._get_resources,
            needs_check=lambda: self._needs_ledger_check(assignment, engine.store.ledger.state),
        )
        engine: StorageEngine = StorageEngine(
            server=assignment.server,
            incarnation=assignment.incarnation,
            member=own,
            disk=self._disk,
            log=replica,
            network=self._environment.network,
            random=self._environment.random,
            service=service,
            limits=self._limits,
            workers=self._workers,
            on_unseal=self._before_reuse,
        )
        ledger = engine.store.ledger  # A snapshot replaces its `state`.
        replica.group.get_initialization_id = lambda: ledger.state.get_initialization_id()
        dispatcher = Dispatcher()
        log = resources.enter_context(self._directory.open_log(engine))
        replica.attach(log, engine, dispatcher)
        replica.group.on_forced_starts = lambda starts: self._observe_forced_starts(starts, log.end)
        self._control_plane.register_handlers(dispatcher)
        service.register_handlers(dispatcher)
        engine.register_handlers(dispatcher)
        return Incarnation(replica, engine, service, dispatcher)

    async def _handle_damage(self, assignment: ServerAssignment, error: Exception) -> None:
        if len(assignment.members) == 1:
            await self._report_problem(MemberReport(problem=str(error), is_damaged=True))
        else:
            logger.error("discarding_damaged_log", error=str(error))
            await self._directory.discard_log(assignment.incarnation)

    async def _report_problem(self, report: MemberReport) -> None:
        if report != self._closed_report:
            logger.error("member_cannot_serve", problem=report.problem)
            self._closed_report = report
            self._control_plane.report_change()
        await asyncio.sleep(REOPEN_INTERVAL_SECONDS)

    async def _serve_incarnation(self, incarnation: Incarnation) -> None:
        self.incarnation, self._closed_report = incarnation, MemberReport()
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(incarnation.replica.run()),
                group.create_task(incarnation.engine.run()),
                group.create_task(self._apply_limits(incarnation.service)),
            ]
            await self._store_assignments(incarnation.replica.group.incarnation)
            self.incarnation = None
            for task in tasks:
                task.cancel()

    async def _store_assignments(self, incarnation_number: int) -> None:
        """Keep the stored assignment current, and return when the incarnation must close."""
        while self._assignment and self._assignment.incarnation == incarnation_number:
            if self._must_close:
                return
            if self._assignment != self._stored_assignment:
                try:
                    await self._store_assignment(self._assignment)
                except OSError as error:  # The next heartbeat's reply causes a retry.
                    logger.warning("assignment_not_stored", error=str(error))
            await self._assignment_wakeup.wait()

    async def _store_assignment(self, assignment: ServerAssignment) -> None:
        await self._directory.write_assignment(assignment)
        self._stored_assignment = assignment

    async def _apply_limits(self, service: ServerService) -> None:
        """Pass the catalog's limits to the local ledger. Each heartbeat's reply is a retry."""
        while True:
            await self._limits_wakeup.wait()
            if self._assignment and self._assignment.catalog:
                with contextlib.suppress(TenantshiftError):
                    await service.apply_assignment(
                        self._assignment.limits, self._assignment.catalog
                    )
