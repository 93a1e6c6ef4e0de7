"""One of a PostgreSQL server's two agents: heartbeats, failure detection and takeover.

Both agents share the state in the server, which therefore also decides which of them is the
primary. The catalog only mirrors that, and detects a server that has come back with old data.
"""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

import structlog

from tenantshift.concurrency.periodic import PeriodicTask
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.handoff.administration import RunHook
from tenantshift.handoff.held_copies import POLL_INTERVAL_SECONDS
from tenantshift.handoff.ledger_check import (
    check_ledger,
    list_held_copies,
    request_repeated_verdict,
)
from tenantshift.handoff.service import ServerService
from tenantshift.postgres.failover import takeover
from tenantshift.postgres.failover.instance_marker import mark_instance, plan_instance_claim
from tenantshift.postgres.failover.lost_commits import (
    clear_lost_commits,
    has_lost_commits,
    has_restarted,
    mark_lost_commits,
    record_start,
)
from tenantshift.postgres.failover.peers import AgentStatus, ProbeAgent, probe_agents
from tenantshift.postgres.failover.promotion_notice import PromotionNotice
from tenantshift.postgres.failover.saved_wal import WalSaver
from tenantshift.postgres.failover.stale_primary import PrimaryCheck, check_primary_is_current
from tenantshift.postgres.failover.superseded_primary import list_rival_primaries
from tenantshift.postgres.fencing.closed_databases import admit_clients, close_old_disk
from tenantshift.postgres.generation import REQUEST_ROUTES, AgentPrimary
from tenantshift.postgres.monitors.etcd import PatroniEtcdMonitor
from tenantshift.postgres.monitors.facts import collect_facts
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.sql.hosts import (
    PrimaryHost,
    build_connection_parameters,
    connect_to_primaries,
    parse_hosts,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlBusyError, SqlError, SqlSession
from tenantshift.postgres.state.ledger_store import LedgerStore, read_identity, start_generation
from tenantshift.postgres.state.pooler_client import PoolerClient
from tenantshift.postgres.state.settings import AgentSettings
from tenantshift.postgres.state.standbys import StandbyMonitor
from tenantshift.postgres.transfer.export import ExportContext
from tenantshift.postgres.transfer.messages import ApplyBatch
from tenantshift.protocol import membership
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    NotPrimaryError,
    PrimaryUnreachableError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.membership import ServerAssignment
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.postgres import (
    GetDatabaseDirectory,
    GetServerFacts,
    ServerFacts,
)
from tenantshift.protocol.resources import ServerResources
from tenantshift.protocol.types import EMPTY_LOG_POSITION, CopyId, LogPosition
from tenantshift.replication.control_plane import ControlPlaneClient, merge_assignment

PROBE_INTERVAL_SECONDS = 0.25
TAKEOVER_TIMEOUT_SECONDS = 15.0
LOCAL_AGENT_WAIT_SECONDS = 1.5
ASSIGNMENT_INTERVAL_SECONDS = 5.0
SILENCE_TIMEOUT_SECONDS = 2.0

logger = structlog.get_logger()


class Agent:
    def __init__(
        self,
        settings: AgentSettings,
        environment: Environment,
        run_hook: RunHook,
        get_passwords: Callable[[], Mapping[str, str]],
    ) -> None:
        self._settings = settings
        self._network = environment.network
        self._get_passwords = get_passwords
        self._service = ServerService(
            settings.server, environment, self._run_fenced_hook, get_resources=self._get_resources
        )
        self._run_hook = run_hook
        self._poolers = PoolerClient(environment, settings.orchestrator_addresses)
        self._control_plane = ControlPlaneClient(
            environment.network,
            settings.orchestrator_addresses,
            self._build_heartbeat,
            self._receive_assignment,
        )
        self._assignment: ServerAssignment | None = None
        self._assignment_wakeup = Wakeup()
        self._peer_addresses: list[str] = []
        self._known_position = EMPTY_LOG_POSITION  # the latest of either agent, in this incarnation
        self._needs_ledger_check = False  # after a promotion or restore of PostgreSQL
        self._primary: AgentPrimary | None = None
        self._promotion = PromotionNotice()
        self._wal_saver = WalSaver()
        self._is_leading = self._is_peer_serving = self._is_peer_reachable = False
        self._is_peer_current = False  # It serves the generation of `_known_position`.
        self._problem: str | None = None
        self._yielded_incarnation: int | None = None

        self.dispatcher = Dispatcher()
        self._service.register_handlers(self.dispatcher)
        self.dispatcher.register(ProbeAgent, self._report_status)
        self._control_plane.register_handlers(self.dispatcher)
        for request_type in REQUEST_ROUTES:
            self.dispatcher.register(request_type, self._handle_request)
        self.dispatcher.register(GetServerFacts, self._collect_facts)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            with contextlib.suppress(Exception):  # The loop below repeats it, and reports.
                await self._load_assignment()
            tasks.create_task(self._control_plane.run())
            while True:
                try:
                    await self._follow_or_lead()
                except TenantshiftError as error:
                    self._set_problem(str(error))
                except Exception as error:  # The other agent would meet the same data.
                    if repr(error) != self._problem:
                        logger.exception("agent_failed")
                    self._set_problem(repr(error))
                await self._assignment_wakeup.wait(PROBE_INTERVAL_SECONDS)

    def build_report(self) -> membership.MemberReport:
        return membership.MemberReport(
            assignment=self._assignment,
            is_serving=self._primary is not None,
            is_ready=self._primary is not None or self._is_peer_serving,
            committed=self._get_known_position(),
            usage=self._service.build_report(),
            problem=self._problem,
            resources=self._get_resources(),
            problems=self._service.list_problems(),
            can_stream=self._primary is None or self._primary.driver.can_stream,
        )

    def _get_resources(self) -> ServerResources:
        return self._primary.resources.get_resources() if self._primary else ServerResources()

    def _build_heartbeat(self) -> membership.Heartbeat:
        return membership.Heartbeat(
            server=self._settings.server,
            member=self._settings.name,
            rpc_address=self._settings.rpc_address,
            http_address=self._settings.http_address,
            report=self.build_report(),
            postgres_hosts=parse_hosts(self._settings.connection_string),
        )

    def _get_known_position(self) -> LogPosition:
        return self._primary.driver.store.position if self._primary else self._known_position

    def _receive_assignment(self, reply: membership.AssignmentReply) -> None:
        old, new = self._assignment, merge_assignment(self._assignment, reply.assignment)
        addresses = reply.member_addresses
        self._peer_addresses = [
            addresses[name] for name in addresses if name != self._settings.name
        ]
        if old and new.incarnation > old.incarnation:
            self._step_down()
            self._known_position, self._is_peer_serving = EMPTY_LOG_POSITION, False
        self._assignment = new
        if new != old:
            self._assignment_wakeup.notify()

    def _set_problem(self, problem: str | None) -> None:
        if problem != self._problem:
            self._problem = problem
            self._control_plane.report_change()
            if problem:
                logger.warning("agent_not_serving", problem=problem)

    async def _report_status(self, request: ProbeAgent) -> AgentStatus:
        return AgentStatus(
            self._settings.server,
            self._assignment.incarnation if self._assignment else 0,
            self._get_known_position(),
            self._is_leading and not self._is_server_silent(),
            self._primary is not None,
        )

    def _is_server_silent(self) -> bool:
        """The other agent then asks the server whether this one still reaches it."""
        if self._primary is None or self._primary.driver.ledger.state.conversion_started:
            return False
        confirmed_at = self._primary.driver.server.confirmed_at
        return asyncio.get_running_loop().time() - confirmed_at > SILENCE_TIMEOUT_SECONDS

    def _require_primary(self, request: ServerRequest[Any]) -> AgentPrimary:
        self._service.check_request(request)
        assert self._primary is not None
        return self._primary

    async def _handle_request(self, request: ServerRequest[Any]) -> Any:
        if self._primary is None and (reply := self._promotion.find_reply(request)):
            return reply
        if isinstance(request, GetDatabaseDirectory) and not (
            self._primary or self._is_peer_current
        ):
            # After `NotPrimaryError`, a sidecar may replace its later routes with the peer's.
            raise PrimaryUnreachableError(f"{self._settings.name} reaches no current primary")
        primary = self._require_primary(request)
        if isinstance(request, ApplyBatch):
            self._get_resources().check_disk_space(0)
        try:
            return await REQUEST_ROUTES[type(request)](primary)(request)
        except SqlError as error:
            if primary.driver.ledger.state.conversion_started:  # Its hook may erase the ledger.
                raise UnavailableError(f"{request.server} is being converted: {error}") from None
            raise

    async def _collect_facts(self, request: GetServerFacts) -> ServerFacts:
        driver = self._require_primary(request).driver
        return await collect_facts(driver, self._get_connection_parameters(), self._get_passwords())

    async def _run_fenced_hook(self, name: str, server: str, incarnation: int) -> None:
        """A hook may erase the ledger, so only the catalog can stop an agent that was paused."""
        await self._control_plane.call(membership.ReadAssignment(server))
        self._require_incarnation(incarnation)
        try:
            await self._run_hook(name, server, incarnation)
        except Exception:
            if self._primary:
                await self._primary.driver.conversion_check.record_hook_failure()
            raise

    def _get_connection_parameters(self) -> dict[str, Any]:
        password = self._get_passwords().get(self._settings.get_password_key())
        return build_connection_parameters(self._settings.connection_string, password)

    async def _load_assignment(self) -> None:
        """A catalog that has lost its data learns the server from the stored assignment."""
        async with connect_to_primaries(self._get_connection_parameters()) as primaries:
            stored = await read_identity(primaries[0].session)
        if stored and stored.assignment.server == self._settings.server:
            self._assignment = self._assignment or stored.assignment

    async def _follow_or_lead(self) -> None:
        assignment = self._assignment
        if assignment is None:
            await self._load_assignment()
        elif await self._probe_peers(assignment):
            self._set_problem(None)
        else:
            try:
                if result := await self._take_over(assignment):
                    server, host = result
                    with contextlib.closing(server):
                        await self._serve_generation(server, host, assignment.incarnation)
            except SessionLostError:
                self._wal_saver.start_saving(self._get_connection_parameters())
                raise
            finally:
                self._is_leading = False
                self._step_down()
        # An interrupted takeover leaves problems that only the primary would update.
        self._service.problems.clear_problems()

    async def _probe_peers(self, assignment: ServerAssignment) -> bool:
        """Return whether another agent leads."""
        is_outage = self._problem is not None and not self._is_peer_reachable
        statuses = await probe_agents(self._network, self._peer_addresses, assignment, is_outage)
        self._is_peer_reachable = bool(statuses)
        self._require_incarnation(assignment.incarnation)
        self._known_position = max([self._known_position, *(s.committed for s in statuses)])
        generations = {status.committed.generation for status in statuses if status.is_serving}
        self._is_peer_current = self._known_position.generation in generations
        if self._is_peer_serving != any(status.is_serving for status in statuses):
            self._is_peer_serving = not self._is_peer_serving
            self._control_plane.report_change()
        return any(status.is_leading for status in statuses)

    def _require_incarnation(self, incarnation: int) -> ServerAssignment:
        if self._assignment is None or self._assignment.incarnation != incarnation:
            raise NotPrimaryError(f"incarnation={incarnation} has ended")
        return self._assignment

    async def _take_over(
        self, assignment: ServerAssignment
    ) -> tuple[PostgresServer, PrimaryHost] | None:
        """Return None if the other agent is the primary."""
        async with connect_to_primaries(self._get_connection_parameters()) as primaries:
            host, session = primaries[0], primaries[0].session
            await (check := PrimaryCheck(session, host)).compare_standbys()
            asyncio.get_running_loop().call_later(TAKEOVER_TIMEOUT_SECONDS, session.close)
            stored = await read_identity(session)
            claim = [] if stored else await plan_instance_claim(host)
            takeover.check_single_primary(await list_rival_primaries(primaries), stored)
            if stored and takeover.is_stored_assignment_newer(stored.assignment, assignment):
                # The next heartbeat shows it to a catalog that has registered the server anew.
                self._assignment = merge_assignment(stored.assignment, assignment)
                self._control_plane.report_change()
                return None
            stored_generation = stored.position.generation if stored else 0
            timeline_start = takeover.compute_timeline_start(assignment, host.timeline)
            try:
                log_end = await takeover.find_log_end(session, stored, assignment)
                if await takeover.is_generation_active(session, stored_generation):
                    return None
                if log_end == EMPTY_LOG_POSITION and await self._yield_to_local_agent(session):
                    return None
                self._is_leading = True
                allowed_loss = timeline_start if check.may_lack_commits else EMPTY_LOG_POSITION
                last_position = await self._request_approval(assignment, log_end, allowed_loss)
            except (membership.QuarantinedError, takeover.EndedIncarnationError):
                if stored:
                    await close_old_disk(session, host.timeline, stored.position)
                    await check.block_replication()
                raise
            if last_position is None:
                return None
            if EMPTY_LOG_POSITION < log_end < max(last_position, timeline_start):
                self._needs_ledger_check = True
            if EMPTY_LOG_POSITION < log_end < last_position:
                await mark_lost_commits(session)
            await check.admit_standbys()
            generation = takeover.choose_generation(
                max(stored_generation, last_position.generation), assignment, host.timeline
            )
            notify_clients = partial(self._promotion.publish, assignment, host, generation)
            await takeover.wait_for_lease_expiry(host, stored, notify_clients)
            await start_generation(session, stored, assignment, generation, host.timeline, claim)
            return PostgresServer(host.parameters, session.major_version, generation), host

    async def _yield_to_local_agent(self, session: SqlSession) -> bool:
        """Wait once for each empty server if `session` crosses the network, and return True then.

        A move sends thousands of statements, so an agent on the primary's machine is much faster.
        """
        incarnation = self._assignment.incarnation if self._assignment else 0
        query = "SELECT inet_client_addr() <> inet_server_addr()"
        if self._yielded_incarnation == incarnation or not await session.fetch_value(query):
            return False
        self._yielded_incarnation = incarnation
        await asyncio.sleep(LOCAL_AGENT_WAIT_SECONDS)
        return True

    async def _request_approval(
        self, assignment: ServerAssignment, log_end: LogPosition, timeline_start: LogPosition
    ) -> LogPosition | None:
        """Return the last position known to be committed, or None if the other agent leads.

        Without the control plane, only an agent that has seen the latest state may go on.
        """
        # The other agent may serve a promoted standby that this one cannot reach.
        may_peer_serve = self._is_peer_serving or not self._is_peer_reachable
        is_tentative = may_peer_serve and log_end != EMPTY_LOG_POSITION
        try:
            reply = await self._request_promotion(assignment, log_end, is_tentative, timeline_start)
        except TRANSIENT_ERRORS:
            if self._known_position == EMPTY_LOG_POSITION:
                raise
        else:
            if reply is None:
                return None
            if reply.accepted_position or timeline_start > self._known_position:
                return max(self._known_position, reply.accepted_position or log_end)
        if log_end < self._known_position:
            raise membership.QuarantinedError(
                f"the stored ledger ends at {log_end}, but {self._known_position} was committed"
            )
        return log_end

    async def _request_promotion(
        self,
        assignment: ServerAssignment,
        log_end: LogPosition,
        is_tentative: bool,
        timeline_start: LogPosition = EMPTY_LOG_POSITION,
    ) -> membership.AssignmentReply | None:
        """Return None unless this agent is promoted."""
        request = membership.RequestPromotion(
            server=assignment.server,
            incarnation=assignment.incarnation,
            expected=assignment.configuration,
            member=self._settings.name,
            log_end=log_end,
            is_tentative=is_tentative,
            timeline_start=timeline_start,
        )
        reply = await self._control_plane.call(request)
        promoted = (reply.assignment.incarnation, reply.assignment.configuration.primary)
        is_promoted = reply.is_applied and promoted == (request.incarnation, request.member)
        return reply if is_promoted else None

    async def _serve_generation(
        self, server: PostgresServer, host: PrimaryHost, incarnation: int
    ) -> None:
        # Again, because the generation's first commit has waited for a synchronous standby.
        async with server.borrow_session() as session:
            await check_primary_is_current(session, host)
        context = ExportContext(
            server, self._network, self._poolers, self._settings.max_retained_wal_bytes
        )
        store = await LedgerStore.open(server)
        standbys = StandbyMonitor(
            self._settings.server, server, self._service.problems, lambda: store.ledger.state.limits
        )
        await standbys.start(len(host.other_hosts))
        driver = PostgresDriver(
            self._settings.name,
            self._service,
            store,
            standbys,
            context,
            self._get_passwords,
            self._get_connection_parameters,
        )
        await driver.start()
        await self._check_ledger(driver, incarnation)
        async with server.borrow_session() as session:
            await admit_clients(session)
        await driver.undo_freezes()
        with contextlib.suppress(SqlBusyError):  # The next generation repeats it.
            await mark_instance(server)
        primary = AgentPrimary(
            driver, self._service, incarnation, host, self._get_connection_parameters
        )
        await primary.promotion_delay.start()
        self._require_incarnation(incarnation)
        self._primary = primary
        self._service.start_primary(driver, incarnation, server.generation)
        logger.info(
            "agent_serving", generation=server.generation, host=server.host, port=server.port
        )
        self._set_problem(None)
        self._control_plane.report_change()
        problems = self._service.problems
        etcd = PatroniEtcdMonitor(self._network, self._settings.etcd_addresses, problems)
        release_copies = partial(
            driver.unknown_handoffs.release_copies,
            partial(self._request_repeated_verdict, driver, incarnation),
        )
        await primary.run_tasks(
            [
                PeriodicTask("checking Patroni's etcd", 3, etcd.monitor_members),
                PeriodicTask(
                    "applying the assignment",
                    ASSIGNMENT_INTERVAL_SECONDS,
                    partial(self._follow_assignment, primary),
                    runs_at_start=True,
                    wakeup=self._assignment_wakeup,
                ),
                PeriodicTask(
                    "asking the catalog about undecided handoffs",
                    POLL_INTERVAL_SECONDS,
                    release_copies,
                ),
            ]
        )

    async def _check_ledger(self, driver: PostgresDriver, incarnation: int) -> None:
        """Fence the superseded copies, and close those whose handoff the disk may lack.

        An agent that has seen the latest state does not wait for the control plane.
        """
        server = driver.server
        lacks_commits, is_restarted = await has_lost_commits(server), await has_restarted(server)
        # A synchronous standby proves nothing: it may be a clone of the same restored disk.
        may_lack_handoff = lacks_commits or is_restarted
        needs_check = lacks_commits or self._needs_ledger_check
        needs_verdict = lacks_commits or self._known_position == EMPTY_LOG_POSITION
        copies = list(driver.ledger.state.copies)
        verdict = None
        try:
            if may_lack_handoff and not needs_check:
                verdict = await self._request_repeated_verdict(driver, incarnation, copies)
                # Only the full check makes the catalog learn a disk that it has not confirmed.
                is_unknown = driver.ledger.state.lacks_adoption(verdict.assignment.catalog)
                needs_check = bool(verdict.superseded) or is_unknown
            if needs_check:
                name, request_verdict = self._settings.server, self._control_plane.call
                verdict = await check_ledger(driver, name, incarnation, request_verdict)
                self._needs_ledger_check = False
                may_lack_handoff |= bool(verdict.superseded)  # Their `CopyFenced` was refused.
        except TRANSIENT_ERRORS:
            if may_lack_handoff and needs_verdict:
                raise
        if may_lack_handoff:
            undecided: list[CopyId] = []
            if verdict:
                driver.unknown_handoffs.held.observe_verdict(verdict)
                candidates = copies if needs_verdict else []
                undecided = list_held_copies(driver.ledger.state, verdict, candidates)
            await driver.unknown_handoffs.hold_copies(undecided)
        try:
            await driver.unknown_handoffs.close_databases()
        except SqlBusyError:  # The next generation need not close a copy that is released now.
            await driver.unknown_handoffs.release_copies(
                partial(self._request_repeated_verdict, driver, incarnation)
            )
            raise
        await record_start(server)
        if lacks_commits:
            await clear_lost_commits(server)

    async def _request_repeated_verdict(
        self, driver: PostgresDriver, incarnation: int, copies: list[CopyId]
    ) -> membership.LedgerVerdict:
        name, request_verdict = self._settings.server, self._control_plane.call
        return await request_repeated_verdict(driver, name, incarnation, request_verdict, copies)

    async def _follow_assignment(self, primary: AgentPrimary) -> None:
        assignment = self._require_incarnation(primary.incarnation)
        if assignment.configuration.primary != self._settings.name:
            await primary.driver.confirm_primary()
            log_end = LogPosition(primary.driver.server.generation, takeover.MAX_LOG_INDEX)
            try:
                await self._request_promotion(assignment, log_end, is_tentative=True)
            except membership.QuarantinedError:
                self._step_down()
                raise NotPrimaryError(f"generation={log_end.generation} was superseded") from None
        await primary.apply_assignment(assignment)

    def _step_down(self) -> None:
        if self._primary:
            self._known_position = self._get_known_position()
            self._service.stop_primary()
            self._primary.driver.server.close()
            self._primary = None
            self._control_plane.report_change()
