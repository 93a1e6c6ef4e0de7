"""One member's part in the replicated log, through all its changes of role."""

import asyncio

import structlog

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.data import ProbePrimary
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import NotPrimaryError, UnavailableError
from tenantshift.protocol.membership import (
    AssignmentReply,
    ForceStart,
    GetWaitId,
    MemberReport,
    ReplicaConfiguration,
    ServerAssignment,
)
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.problems import Problem
from tenantshift.replication import messages
from tenantshift.replication.control_plane import ControlPlaneClient
from tenantshift.replication.election import HEARTBEAT_TIMEOUT_SECONDS, Election, probe_members
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.interfaces import Peer, StateMachine
from tenantshift.replication.local_log import LocalLog
from tenantshift.replication.primary import LogPrimary
from tenantshift.replication.promotion import validate_promotion
from tenantshift.replication.restart import Restart
from tenantshift.replication.standby import Standby
from tenantshift.replication.states import MemberSyncState, SyncEvent

RECENT_CONTACT_SECONDS = 0.8 * HEARTBEAT_TIMEOUT_SECONDS
"""Shorter than the timeout that starts a probe, so two standbys of a dead primary agree at once."""

logger = structlog.get_logger()


class Replica:
    """Implements `ReplicatedLog`. The state machine refers to the log, so `attach` follows."""

    def __init__(
        self,
        own: Peer,
        assignment: ServerAssignment,
        environment: Environment,
        control_plane: ControlPlaneClient,
    ) -> None:
        self.group = ReplicaGroup(
            own=own,
            server=assignment.server,
            incarnation=assignment.incarnation,
            members=assignment.members,
            configuration=assignment.configuration,
            network=environment.network,
            call_orchestrator=control_plane.call,
            is_control_plane_reachable=control_plane.is_reachable,
            on_configuration=self._observe_configuration,
            on_revocation=self._store_revocation,
        )
        control_plane.on_reachability_change = self._observe_reachability
        self._boot_id = environment.random.randrange(1, 1 << 63)
        self._report_change = control_plane.report_change
        self._presume_outage = control_plane.presume_unreachable
        self._primary: LogPrimary | None = None
        self._is_validating_promotion = False
        self._wakeup = Wakeup()

    def attach(self, log: LocalLog, state_machine: StateMachine, dispatcher: Dispatcher) -> None:
        self._log = log
        self._state_machine = state_machine
        self.group.revoked_order = log.revoked_order
        self._standby = Standby(
            self.group, log, state_machine, self._boot_id, self._step_down, self._report_change
        )
        self._election = Election(self.group, self._standby, self._describe_member)
        self._restart = Restart(self.group, log, self._standby)
        log.on_durable = lambda: (self._primary or self._standby).observe_progress()
        dispatcher.register(messages.AppendEntries, self._standby.append_entries)
        dispatcher.register(messages.ConfirmGeneration, self._standby.confirm_generation)
        dispatcher.register(messages.InstallSnapshot, self._standby.install_snapshot)
        dispatcher.register(messages.FenceMember, self._standby.fence_member)
        dispatcher.register(messages.ProbeMember, self._answer_probe)
        dispatcher.register(messages.WatchPrimary, self._answer_watch)
        dispatcher.register(GetWaitId, self._get_wait_id)
        dispatcher.register(ForceStart, self._force_start)
        dispatcher.register(ProbePrimary, self._identify_primary)

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._log.run())
                tasks.create_task(self._run_roles())
                tasks.create_task(self._watch_primary())
        finally:
            self._standby.stop()

    def append_record(
        self, record: bytes, *, may_use_reserve: bool = False
    ) -> asyncio.Future[None]:
        primary = self._require_primary()
        if not may_use_reserve:
            self._log.require_space()
            primary.require_standby_space()
        return primary.append_record(record)

    def expedite_commit(self) -> None:
        if self._primary is not None:
            self._primary.expedite_commit()

    async def confirm_read(self) -> None:
        await self._require_primary().confirm_read()

    def get_required_peers(self) -> list[Peer]:
        links = self._primary.in_sync.required_links if self._primary else []
        return [link.get_peer() for link in links]

    def get_primary(self) -> Peer | None:
        return self._standby.primary

    def is_out_of_sync(self) -> bool:
        is_listed = self.group.own.name in self.group.configuration.in_sync
        return self._standby.primary is not None and not is_listed

    def observe_assignment(self, reply: AssignmentReply) -> None:
        if reply.assignment.incarnation == self.group.incarnation:
            self.group.addresses.update(reply.member_addresses)
            self.group.catalog_boot_id = reply.boot_id
            self.group.observe_configuration(reply.assignment.configuration)

    def build_report(self) -> MemberReport:
        return MemberReport(
            is_serving=self._primary is not None and self._primary.can_commit(),
            is_ready=self._standby.is_ready,
            is_repairing=self._standby.has_unapplied_backlog(),
            committed=self._log.applied,
            problem=self._restart.problem
            or self._election.quarantine_reason
            or self._log.get_storage_problem()
            or (None if self._primary else self._election.absence_problem),
            problems=self._list_foreign_log_problems(),
        )

    def _list_foreign_log_problems(self) -> tuple[Problem, ...]:
        group = self.group
        if self._standby.is_ready or not group.foreign_members:
            return ()
        problem = Problem(
            kind="member_log_foreign",
            message=f"the data directory of {group.own.name} was initialized separately from that "
            f"of {', '.join(sorted(group.foreign_members))}, so neither follows the other",
            next_step="stop all members, mount their real directories, start them, and run "
            f"`tenantshift server accept-rollback {group.server}` if none leads. To give up "
            "this directory instead, move it aside and restart the member",
        )
        return (problem,)

    def _require_primary(self) -> LogPrimary:
        if self._primary is None:
            raise NotPrimaryError(f"{self.group.own.name} is not the primary of its server")
        return self._primary

    async def _run_roles(self) -> None:
        while True:
            configuration = self.group.configuration
            if self._is_promoted(configuration):
                await self._lead_generation(configuration)
            elif self._restart.needs_bounds():
                await self._restart.read_bounds()
            else:
                await self._wakeup.wait(await self._election.check_primary())

    async def _watch_primary(self) -> None:
        while True:
            await self._election.wait_for_primary_exit()
            self._wakeup.notify()
            await asyncio.sleep(HEARTBEAT_TIMEOUT_SECONDS)

    async def _answer_watch(self, request: messages.WatchPrimary) -> None:
        self.group.accept_envelope(request.envelope)
        await asyncio.sleep(messages.WATCH_SECONDS)

    def _is_promoted(self, configuration: ReplicaConfiguration) -> bool:
        return (
            configuration.primary == self.group.own.name
            and self._standby.generation is not None
            and configuration.generation > self._standby.generation
            and self._log.end >= configuration.primary_log_end
            and self._standby.state is not MemberSyncState.INSTALLING_SNAPSHOT
        )

    async def _lead_generation(self, configuration: ReplicaConfiguration) -> None:
        standby, generation = self._standby, configuration.generation
        standby.raise_generation(generation)
        self._log.record_fence(generation)
        suspects = tuple(self._election.suspects)  # A stalled primary probes once it is fenced.
        self._is_validating_promotion = True
        is_self_promoted = configuration == self._election.self_promotion
        is_valid = await validate_promotion(
            self.group, standby.summarize_log(), suspects, is_self_promoted=is_self_promoted
        )
        self._is_validating_promotion = False
        if not is_valid:
            logger.info("promotion_declined", generation=generation, log_end=str(self._log.end))
            return
        if standby.generation != generation or self.group.configuration != configuration:
            return
        logger.info("promoted", generation=generation, unresponsive=self._election.suspects)
        standby.apply_event(SyncEvent.LOG_MATCHED)
        self.group.is_autonomous = is_self_promoted
        self.group.follows_accepted_rollback = False
        if is_self_promoted:  # Autonomy that is withdrawn needs every member to be granted again.
            self._presume_outage()
        self._primary = LogPrimary(
            self.group,
            self._log,
            self._state_machine,
            self._start_serving,
            standby.raise_generation,
            self._step_down,
            self._update_readiness,
        )
        try:
            await self._primary.run(suspects)
        finally:
            self._step_down()

    def _start_serving(self) -> None:
        self._standby.apply_event(SyncEvent.COMMITS_APPLIED)
        self._state_machine.start_serving(self._require_primary().generation_record.generation)
        self._update_readiness()
        self._report_change()

    def _update_readiness(self) -> bool:
        """Mark a restarted primary as ready once it has every file, and return whether it is."""
        standby, is_only_member = self._standby, len(self.group.members) == 1
        if not standby.is_ready and (is_only_member or self._state_machine.is_complete()):
            standby.apply_event(SyncEvent.FILES_ACCEPTED)
        return standby.is_ready

    async def _get_wait_id(self, _: GetWaitId) -> tuple[int, int]:
        return self._boot_id, self._log.end.generation

    async def _force_start(self, request: ForceStart) -> bool:
        wait_id = await self._get_wait_id(GetWaitId())
        if (request.server, request.wait_id) != (self.group.server, wait_id):
            return False
        if self._restart.problem is not None:
            await self._restart.skip_absent_members()
        elif not await self._skip_missing_files():
            return False
        logger.warning("start_forced")
        return True

    async def _skip_missing_files(self) -> bool:
        """Let an in-sync member acknowledge writes, although it still lacks some tables."""
        peers = self.group.get_peer_names()
        if len(await probe_members(self.group, peers)) < len(peers):
            return False  # The absent member may have those tables.
        standby = self._standby
        has_log = self._primary.is_serving if self._primary else standby.lacks_only_files()
        is_in_sync = self.group.own.name in self.group.configuration.in_sync
        if is_waiting := has_log and is_in_sync and not standby.is_ready:
            standby.apply_event(SyncEvent.FILES_ACCEPTED)
        return is_waiting

    def _step_down(self) -> None:
        primary, self._primary = self._primary, None
        if primary is not None:
            logger.info("stepped_down", generation=primary.generation_record.generation)
            primary.stop()
            self._report_change()

    def _observe_configuration(self) -> None:
        primary = self._primary
        if primary and primary.generation_record.generation != self.group.configuration.generation:
            self._step_down()
        self._wakeup.notify()

    def _store_revocation(self) -> None:
        self._log.record_revocation(self.group.revoked_order)
        self._wakeup.notify()

    def _observe_reachability(self) -> None:
        if self._primary is not None:
            self._primary.in_sync.review_autonomy()

    async def _identify_primary(self, request: ProbePrimary) -> tuple[int, int]:
        if request.server != self.group.server:
            raise NotPrimaryError(f"{self.group.own.name} is no member of server {request.server}")
        primary = self._require_primary()
        primary.require_serving()
        return self.group.incarnation, primary.generation_record.generation

    async def _answer_probe(self, request: messages.ProbeMember) -> messages.ProbeReply:
        self.group.accept_envelope(request.envelope)
        if request.is_restarting:
            reply = self._describe_member()
            await self._log.wait_until_durable(reply.log.end)
            return reply
        if self._standby.generation is None:
            raise UnavailableError("this member has not read its generation from the catalog")
        if request.envelope.sender.name in self._election.suspects:
            self._election.suspects.remove(request.envelope.sender.name)
            self._wakeup.notify()
        return self._describe_member()

    def _describe_member(self) -> messages.ProbeReply:
        contact_age_seconds = asyncio.get_running_loop().time() - self._standby.last_contact_time
        is_stalled = self._primary is not None and self._primary.is_stalled()
        is_leading = self._primary is not None or self._is_validating_promotion
        has_primary = is_leading or contact_age_seconds < RECENT_CONTACT_SECONDS
        return messages.ProbeReply(
            configuration=self.group.configuration,
            has_primary=has_primary and not is_stalled,
            is_stalled=is_stalled,
            is_complete=self._standby.is_complete(),
            log=self._standby.summarize_log(),
            fenced_generation=self._log.fenced_generation,
            addresses=self.group.addresses,
            has_accepted_rollback=self.group.has_accepted_rollback()
            or self.group.follows_accepted_rollback,
        )
