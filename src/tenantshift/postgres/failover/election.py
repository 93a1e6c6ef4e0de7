"""Decides which of a server's two agents leads, and starts its generation.

Both agents share the state in the server, which therefore also decides which of them is the
primary. The catalog only mirrors that, and detects a server that has come back with old data.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.postgres.failover import takeover
from tenantshift.postgres.failover.gate_monitor import refuse_open_start
from tenantshift.postgres.failover.instance_marker import plan_instance_claim
from tenantshift.postgres.failover.lost_commits import mark_lost_commits
from tenantshift.postgres.failover.peers import probe_agents
from tenantshift.postgres.failover.promotion_notice import PromotionNotice
from tenantshift.postgres.failover.running_instances import has_running_instance
from tenantshift.postgres.failover.stale_primary import PrimaryCheck
from tenantshift.postgres.failover.standby_watch import StandbyWatch
from tenantshift.postgres.failover.superseded_primary import list_rival_primaries
from tenantshift.postgres.fencing.closed_databases import close_old_disk
from tenantshift.postgres.sql.hosts import PrimaryHost, connect_to_primaries
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlSession
from tenantshift.postgres.state.ledger_store import read_identity, start_generation
from tenantshift.postgres.state.settings import AgentSettings
from tenantshift.postgres.state.standbys import LEAVE_FORK_SEGMENT
from tenantshift.postgres.state.sync_phases import ERASED_INCARNATION_SETTING
from tenantshift.protocol import membership
from tenantshift.protocol.errors import TRANSIENT_ERRORS, NotPrimaryError
from tenantshift.protocol.membership import ServerAssignment
from tenantshift.protocol.network import Network
from tenantshift.protocol.types import EMPTY_LOG_POSITION, LogPosition
from tenantshift.replication.control_plane import ControlPlaneClient, merge_assignment

TAKEOVER_TIMEOUT_SECONDS = 15.0
LOCAL_AGENT_WAIT_SECONDS = 1.5


class AgentElection:
    """What one agent knows about its server's assignment, its peer and the latest commit."""

    def __init__(
        self,
        settings: AgentSettings,
        network: Network,
        control_plane: ControlPlaneClient,
        get_connection_parameters: Callable[[], dict[str, Any]],
    ) -> None:
        self._settings = settings
        self._network = network
        self._control_plane = control_plane
        self._get_connection_parameters = get_connection_parameters
        self._peer_addresses: list[str] = []
        self._is_peer_reachable = False
        self._yielded_incarnation: int | None = None
        self.assignment: ServerAssignment | None = None
        self.wakeup = Wakeup()
        """Notified when `assignment` changes."""
        self.known_position = EMPTY_LOG_POSITION
        """The latest position of either agent in this incarnation, unless this one serves."""
        self.needs_ledger_check = False
        """Whether PostgreSQL was promoted or restored since the catalog last checked the ledger."""
        self.has_lost_ledger = False
        """Whether the disk has no ledger, although agents have served this server before."""
        self.promotion = PromotionNotice()
        self._standbys = StandbyWatch(get_connection_parameters, self._handle_promotion)
        self._silent_server: PostgresServer | None = None
        self._has_new_primary = False
        self.is_leading = self.is_peer_serving = False
        self.is_peer_current = False
        """Whether the peer serves the generation of `known_position`."""

    def receive_assignment(
        self, reply: membership.AssignmentReply, step_down: Callable[[], None]
    ) -> None:
        """Apply a reply of the control plane. A new incarnation calls `step_down` first."""
        old, new = self.assignment, merge_assignment(self.assignment, reply.assignment)
        addresses = reply.member_addresses
        self._peer_addresses = [
            addresses[name] for name in addresses if name != self._settings.name
        ]
        if old and new.incarnation > old.incarnation:
            step_down()
            self.known_position, self.is_peer_serving = EMPTY_LOG_POSITION, False
        self.assignment = new
        if new != old:
            self.wakeup.notify()

    async def load_assignment(self) -> None:
        """A catalog that has lost its data learns the server from the stored assignment."""
        async with connect_to_primaries(self._get_connection_parameters()) as primaries:
            stored = await read_identity(primaries[0].session)
        if stored and stored.assignment.server == self._settings.server:
            self.assignment = self.assignment or stored.assignment

    async def probe_peers(self, assignment: ServerAssignment, has_problem: bool) -> bool:
        """Return whether another agent leads."""
        is_outage = has_problem and not self._is_peer_reachable
        statuses = await probe_agents(self._network, self._peer_addresses, assignment, is_outage)
        self._is_peer_reachable = bool(statuses)
        self.require_incarnation(assignment.incarnation)
        self.known_position = max([self.known_position, *(s.committed for s in statuses)])
        generations = {status.committed.generation for status in statuses if status.is_serving}
        self.is_peer_current = self.known_position.generation in generations
        if self.is_peer_serving != any(status.is_serving for status in statuses):
            self.is_peer_serving = not self.is_peer_serving
            self._control_plane.report_change()
        if is_peer_leading := any(status.is_leading for status in statuses):
            self._standbys.stop()
        return is_peer_leading

    async def wait_for_change(self, timeout_seconds: float) -> None:
        if not self._has_new_primary:
            await self.wakeup.wait(timeout_seconds)
        self._has_new_primary = False

    def set_silent_server(self, server: PostgresServer | None) -> None:
        """The generation of a `server` that does not answer ends once a standby is promoted."""
        self._silent_server = server
        if server:
            self._standbys.start()
        else:
            self._standbys.stop()

    def _handle_promotion(self) -> None:
        if self._silent_server:
            self._silent_server.close()
        self._has_new_primary = True
        self.wakeup.notify()

    def require_incarnation(self, incarnation: int) -> ServerAssignment:
        if self.assignment is None or self.assignment.incarnation != incarnation:
            raise NotPrimaryError(f"incarnation={incarnation} has ended")
        return self.assignment

    async def take_over(
        self, assignment: ServerAssignment
    ) -> tuple[PostgresServer, PrimaryHost] | None:
        """Return None if the other agent is the primary."""
        is_primary_missing = False
        try:
            return await self._start_generation(assignment)
        except SessionLostError:
            is_primary_missing = True
            self._standbys.start()
            raise
        finally:
            if not is_primary_missing:
                self._standbys.stop()

    async def _start_generation(
        self, assignment: ServerAssignment
    ) -> tuple[PostgresServer, PrimaryHost] | None:
        parameters = self._get_connection_parameters()
        async with connect_to_primaries(parameters, self._standbys.is_silent) as primaries:
            host, session = primaries[0], primaries[0].session
            await (check := PrimaryCheck(session, host)).compare_standbys()
            asyncio.get_running_loop().call_later(TAKEOVER_TIMEOUT_SECONDS, session.close)
            stored = await read_identity(session)
            claim = [] if stored else await plan_instance_claim(host)
            if stored is None and assignment.configuration.primary is None:
                await refuse_open_start(host)
            takeover.check_single_primary(await list_rival_primaries(primaries), stored)
            if stored and takeover.is_stored_assignment_newer(stored.assignment, assignment):
                # The next heartbeat shows it to a catalog that has registered the server anew.
                self.assignment = merge_assignment(stored.assignment, assignment)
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
                self.is_leading = True
                allowed_loss = timeline_start if check.may_lack_commits else EMPTY_LOG_POSITION
                last_position = await self._request_approval(
                    assignment, host, log_end, allowed_loss
                )
            except (membership.QuarantinedError, takeover.EndedIncarnationError):
                if stored:
                    await close_old_disk(session, host.timeline, stored.position)
                    await check.block_replication()
                raise
            if last_position is None:
                return None
            if EMPTY_LOG_POSITION < log_end < max(last_position, timeline_start):
                self.needs_ledger_check = True
            if EMPTY_LOG_POSITION < log_end < last_position:
                await mark_lost_commits(session)
            was_served = assignment.incarnation > 1 or assignment.configuration.primary is not None
            self.has_lost_ledger |= stored is None and was_served
            if session.is_superuser:
                await session.execute(LEAVE_FORK_SEGMENT)
            await check.admit_standbys()
            if check.has_gates:
                self._standbys.request_reconnections()
            generation = takeover.choose_generation(
                max(stored_generation, last_position.generation), assignment, host.timeline
            )
            notify_clients = partial(self.promotion.publish, assignment, host, generation)
            await takeover.wait_for_lease_expiry(
                host, stored, check.is_synchronous_patroni, notify_clients
            )
            commit_time = asyncio.get_running_loop().time()
            await start_generation(session, stored, assignment, generation, host.timeline, claim)
            self._is_peer_reachable = False  # The peer is not probed while this agent serves.
            version, capabilities = session.major_version, host.capabilities
            server = PostgresServer(host.parameters, version, generation, capabilities)
            if takeover.is_newly_promoted(host, stored):
                server.first_commit_time = commit_time
            return server, host

    async def _yield_to_local_agent(self, session: SqlSession) -> bool:
        """Wait once for each empty server if `session` crosses the network, and return True then.

        A move sends thousands of statements, so an agent on the primary's machine is much faster.
        """
        incarnation = self.assignment.incarnation if self.assignment else 0
        query = "SELECT inet_client_addr() <> inet_server_addr()"
        if self._yielded_incarnation == incarnation or not await session.fetch_value(query):
            return False
        self._yielded_incarnation = incarnation
        await asyncio.sleep(LOCAL_AGENT_WAIT_SECONDS)
        return True

    async def has_current_evidence(self, session: SqlSession, host: PrimaryHost) -> bool:
        """Return whether this agent and one instance have kept running since they were checked.

        The agent alone does not suffice, because it can miss a whole move of its peer.
        """
        is_informed = self.known_position != EMPTY_LOG_POSITION
        return is_informed and await has_running_instance(session, host)

    async def _request_approval(
        self,
        assignment: ServerAssignment,
        host: PrimaryHost,
        log_end: LogPosition,
        timeline_start: LogPosition,
    ) -> LogPosition | None:
        """Return the last position known to be committed, or None if the other agent leads.

        Without the control plane, only `has_current_evidence` lets an agent go on.
        """
        # The other agent may serve a promoted standby that this one cannot reach.
        may_peer_serve = self.is_peer_serving or not self._is_peer_reachable
        is_tentative = may_peer_serve and log_end != EMPTY_LOG_POSITION
        is_erased = log_end == EMPTY_LOG_POSITION and await host.session.fetch_value(
            "SELECT current_setting(%s, true)", ERASED_INCARNATION_SETTING
        ) == str(assignment.incarnation)
        try:
            reply = await self.request_promotion(
                assignment, log_end, is_tentative, timeline_start, is_erased
            )
        except TRANSIENT_ERRORS:
            if not await self.has_current_evidence(host.session, host):
                raise
        else:
            if reply is None:
                return None
            if reply.accepted_position or timeline_start > self.known_position:
                return max(self.known_position, reply.accepted_position or log_end)
        if log_end < self.known_position:
            raise membership.QuarantinedError(
                f"the stored ledger ends at {log_end}, but {self.known_position} was committed"
            )
        return log_end

    async def request_promotion(
        self,
        assignment: ServerAssignment,
        log_end: LogPosition,
        is_tentative: bool,
        timeline_start: LogPosition = EMPTY_LOG_POSITION,
        is_erased_unsynced: bool = False,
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
            is_erased_unsynced=is_erased_unsynced,
        )
        reply = await self._control_plane.call(request)
        promoted = (reply.assignment.incarnation, reply.assignment.configuration.primary)
        is_promoted = reply.is_applied and promoted == (request.incarnation, request.member)
        return reply if is_promoted else None
