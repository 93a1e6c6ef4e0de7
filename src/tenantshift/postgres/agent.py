"""One of a PostgreSQL server's two agents: its heartbeats, its requests and its main loop."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any

import structlog

from tenantshift.concurrency.periodic import PeriodicTask
from tenantshift.handoff.service import ServerService
from tenantshift.postgres.failover import takeover
from tenantshift.postgres.failover.election import AgentElection
from tenantshift.postgres.failover.peers import AgentStatus, ProbeAgent
from tenantshift.postgres.generation import REQUEST_ROUTES, AgentContext, AgentPrimary
from tenantshift.postgres.monitors.facts import collect_facts
from tenantshift.postgres.moves.replaced_instances import apply_endpoint_change, check_new_endpoint
from tenantshift.postgres.sql.hosts import (
    PrimaryHost,
    build_connection_parameters,
    parse_hosts,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.postgres.state.settings import AgentSettings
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
from tenantshift.protocol.gateways import WatchCopies
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.postgres import (
    GetServerFacts,
    ServerFacts,
)
from tenantshift.protocol.resources import ServerResources
from tenantshift.protocol.types import EMPTY_LOG_POSITION, CopyRole, LogPosition
from tenantshift.replication.control_plane import ControlPlaneClient
from tenantshift.router.orchestrators import OrchestratorClient

PROBE_INTERVAL_SECONDS = 0.25
ASSIGNMENT_INTERVAL_SECONDS = 5.0
SILENCE_TIMEOUT_SECONDS = 2.0
SILENCE_CHECK_SECONDS = 1.0

logger = structlog.get_logger()


class Agent:
    def __init__(
        self,
        settings: AgentSettings,
        environment: Environment,
        run_hook: Callable[[str, str, int], Awaitable[str]],
        get_passwords: Callable[[], Mapping[str, str]],
    ) -> None:
        self._settings = settings
        self._get_passwords = get_passwords
        self._service = ServerService(
            settings.server, environment, self._run_fenced_hook, get_resources=self._get_resources
        )
        self._run_hook = run_hook
        self._control_plane = ControlPlaneClient(
            environment.network,
            settings.orchestrator_addresses,
            self._build_heartbeat,
            lambda reply: self._election.receive_assignment(reply, self._step_down),
        )
        self._election = AgentElection(
            settings, environment.network, self._control_plane, self._get_connection_parameters
        )
        self._context = AgentContext(
            settings,
            environment.network,
            self._service,
            self._election,
            GatewayClient(
                environment.network,
                OrchestratorClient(environment, settings.orchestrator_addresses),
            ),
            self._control_plane.call,
            get_passwords,
            self._get_connection_parameters,
        )
        self._primary: AgentPrimary | None = None
        self._problem: str | None = None
        self._tenantless_position = EMPTY_LOG_POSITION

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
                await self._election.load_assignment()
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
                await self._election.wait_for_change(PROBE_INTERVAL_SECONDS)

    def build_report(self) -> membership.MemberReport:
        return membership.MemberReport(
            assignment=self._election.assignment,
            is_serving=self._primary is not None,
            is_ready=self._primary is not None or self._election.is_peer_serving,
            committed=self._get_known_position(),
            tenantless_position=self._tenantless_position,
            usage=self._service.build_report(),
            problem=self._problem,
            resources=self._get_resources(),
            connections=self._primary.connections.get_usage() if self._primary else None,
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
            postgres_hosts=parse_hosts(self._get_connection_string()),
        )

    def _get_known_position(self) -> LogPosition:
        return (
            self._primary.driver.store.position if self._primary else self._election.known_position
        )

    def _set_problem(self, problem: str | None) -> None:
        if problem != self._problem:
            self._problem = problem
            self._control_plane.report_change()
            if problem:
                logger.warning("agent_not_serving", problem=problem)

    async def _report_status(self, request: ProbeAgent) -> AgentStatus:
        return AgentStatus(
            self._settings.server,
            self._election.assignment.incarnation if self._election.assignment else 0,
            self._get_known_position(),
            self._election.is_leading and not self._is_server_silent(),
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
        if self._primary is None and (reply := self._election.promotion.find_reply(request)):
            return reply
        if isinstance(request, WatchCopies) and not (
            self._primary or self._election.is_peer_current
        ):
            # After `NotPrimaryError`, a gateway may return to the peer's earlier primary.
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
        self._election.require_incarnation(incarnation)
        try:
            if endpoint := await self._run_hook(name, server, incarnation):
                configured, password = self._settings.connection_string, self._get_password()
                change = await check_new_endpoint(endpoint, server, configured, password)
                await self._report_endpoint(membership.ChangeEndpoint(server, incarnation, change))
        except Exception:
            if self._primary:
                await self._primary.driver.conversion_check.record_hook_failure()
            raise

    async def _report_endpoint(self, request: membership.ChangeEndpoint) -> None:
        """Wait for an orchestrator, because a failure would run the hook again."""
        while True:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                await self._control_plane.call(request)
                return
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    def _get_password(self) -> str | None:
        return self._get_passwords().get(self._settings.get_password_key())

    def _get_connection_string(self) -> str:
        assignment = self._election.assignment
        change = assignment.endpoint_change if assignment else None
        return apply_endpoint_change(self._settings.connection_string, change)

    def _get_connection_parameters(self) -> dict[str, Any]:
        return build_connection_parameters(self._get_connection_string(), self._get_password())

    async def _follow_or_lead(self) -> None:
        assignment = self._election.assignment
        if assignment is None:
            await self._election.load_assignment()
        elif await self._election.probe_peers(assignment, has_problem=self._problem is not None):
            self._set_problem(None)
        else:
            try:
                if result := await self._election.take_over(assignment):
                    server, host = result
                    with contextlib.closing(server):
                        await self._serve_generation(server, host, assignment.incarnation)
            finally:
                self._election.is_leading = False
                self._step_down()
        # An interrupted takeover leaves problems that only the primary would update.
        self._service.problems.clear_problems()

    async def _serve_generation(
        self, server: PostgresServer, host: PrimaryHost, incarnation: int
    ) -> None:
        primary = await AgentPrimary.start(self._context, server, host, incarnation)
        self._election.require_incarnation(incarnation)
        self._primary = primary
        self._service.start_primary(primary.driver, incarnation, server.generation)
        logger.info(
            "agent_serving", generation=server.generation, host=server.host, port=server.port
        )
        self._set_problem(None)
        self._control_plane.report_change()
        assignment_task = PeriodicTask(
            "applying the assignment",
            ASSIGNMENT_INTERVAL_SECONDS,
            partial(self._follow_assignment, primary),
            runs_at_start=True,
            wakeup=self._election.wakeup,
        )

        async def check_silence() -> None:
            self._election.set_silent_server(server if self._is_server_silent() else None)

        silence_task = PeriodicTask(
            "watching a silent server", SILENCE_CHECK_SECONDS, check_silence
        )
        await primary.run_tasks([assignment_task, silence_task])

    async def _follow_assignment(self, primary: AgentPrimary) -> None:
        assignment = self._election.require_incarnation(primary.incarnation)
        if assignment.configuration.primary != self._settings.name:
            await primary.driver.confirm_primary()
            log_end = LogPosition(primary.driver.server.generation, takeover.MAX_LOG_INDEX)
            try:
                await self._election.request_promotion(assignment, log_end, is_tentative=True)
            except membership.QuarantinedError:
                self._step_down()
                raise NotPrimaryError(f"generation={log_end.generation} was superseded") from None
        await primary.apply_assignment(assignment)

    def _step_down(self) -> None:
        if self._primary:
            self._election.known_position = self._get_known_position()
            entries = self._primary.driver.ledger.state.copies.values()
            if all(entry.role is CopyRole.DELETING for entry in entries):
                self._tenantless_position = self._election.known_position
            self._service.stop_primary()
            self._primary.driver.server.close()
            self._primary.standby_reads.close()
            self._primary = None
            self._control_plane.report_change()
