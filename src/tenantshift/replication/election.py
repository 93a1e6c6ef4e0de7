"""Decides when a member asks to become the primary. No safety rule depends on this module."""

import asyncio
import math
from collections.abc import Callable, Sequence

import structlog
from msgspec.structs import replace

from tenantshift.protocol.errors import TRANSIENT_ERRORS, TenantshiftError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.membership import QuarantinedError, ReplicaConfiguration, RequestPromotion
from tenantshift.protocol.types import LogPosition
from tenantshift.replication import rules
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.messages import WATCH_SECONDS, ProbeMember, ProbeReply, WatchPrimary
from tenantshift.replication.standby import Standby

HEARTBEAT_TIMEOUT_SECONDS = 0.5
"""A standby that has heard nothing for this long probes the primary."""

PROBE_TIMEOUT_SECONDS = 1.0
STABLE_PROBE_TIMEOUT_SECONDS = 0.2
"""Of a primary whose requests have been regular for a while."""

FIRST_RETRY_SECONDS = 0.02  # The other standby notices an exit at about the same time.
RETRY_SECONDS = 0.1
MAX_RETRY_SECONDS = 1.0
CANDIDATE_BACKOFF_SECONDS = 1.5
"""How long a member waits for a better candidate, which may be cut off from the orchestrators."""

logger = structlog.get_logger()


def describe_absence(name: str) -> str:
    return (
        f"waiting for member {name}, which may hold writes that no other member has. "
        "Start it, with an empty data directory only if its disk is lost"
    )


async def probe_members(
    group: ReplicaGroup,
    names: Sequence[str],
    timeout_seconds: float = PROBE_TIMEOUT_SECONDS,
    *,
    is_restarting: bool = False,
) -> dict[str, ProbeReply]:
    """Return the replies of those members that answer, and adopt any newer configuration."""

    async def probe_member(name: str) -> ProbeReply | None:
        request = ProbeMember(group.build_envelope(name), is_restarting)
        try:
            reply = await group.call_member(name, request, timeout_seconds)
        except TenantshiftError:
            return None
        if reply.configuration.order > group.configuration.order:
            group.observe_configuration(reply.configuration)
        group.observe_revocation(reply.log.revoked_order)
        group.addresses = reply.addresses | group.addresses
        return reply

    replies = await asyncio.gather(*map(probe_member, names))
    return {name: reply for name, reply in zip(names, replies, strict=True) if reply}


class Election:
    """A member runs for primary only if a second member also finds no working primary.

    So a member that was itself paused or isolated never deposes a healthy primary.
    """

    def __init__(
        self, group: ReplicaGroup, standby: Standby, describe_member: Callable[[], ProbeReply]
    ) -> None:
        self.suspects: list[str] = []  # did not answer the last probe
        self.quarantine_reason: str | None = None
        self.absence_problem: str | None = None  # why a majority has no candidate
        self.self_promotion: ReplicaConfiguration | None = None  # the last without the catalog
        self._has_request_failed = False  # since a primary was last heard
        self._group = group
        self._standby = standby
        self._describe_member = describe_member
        self._backoff_started_at: float | None = None
        self._retry_seconds = RETRY_SECONDS

    async def wait_for_primary_exit(self) -> None:
        """Return once a connection to the primary has closed, and make the next check probe it."""
        group, standby = self._group, self._standby
        while True:
            if (primary := standby.primary) is None:
                await standby.primary_wakeup.wait()
                continue
            request = WatchPrimary(group.build_envelope(primary.name))
            call = group.call_member(primary.name, request, 2 * WATCH_SECONDS)
            call.add_done_callback(lambda _: standby.primary_wakeup.notify())
            try:
                while not call.done() and standby.primary == primary:
                    await standby.primary_wakeup.wait()
            finally:
                call.cancel()
            if not call.cancelled() and call.exception() and standby.primary == primary:
                standby.last_contact_time = -math.inf
                self._retry_seconds = FIRST_RETRY_SECONDS
                return

    async def check_primary(self) -> float:
        """Request a promotion if one is due. Return the seconds until the next check."""
        loop, standby = asyncio.get_running_loop(), self._standby
        contact_time = standby.last_contact_time
        if loop.time() < contact_time + HEARTBEAT_TIMEOUT_SECONDS:
            self._backoff_started_at, self._retry_seconds = None, RETRY_SECONDS
            self.quarantine_reason, self._has_request_failed = None, False
            self.absence_problem = None
            return max(contact_time + HEARTBEAT_TIMEOUT_SECONDS - loop.time(), 0.01)
        generation = self._group.configuration.generation
        replies = await self._probe_peers()
        reports = replies | {self._group.own.name: self._describe_member()}
        if len(reports) == len(self._group.members):
            standby.limit_required_end(max(report.log.end for report in reports.values()))
        has_changed = (standby.last_contact_time, self._group.configuration.generation) != (
            contact_time,
            generation,
        )
        self.absence_problem = None
        if has_changed or any(reply.has_primary for reply in replies.values()):
            self._backoff_started_at = None
        elif self._group.own.name in (names := self._list_self_promotion_candidates(reports)):
            if self._is_next_candidate(names, reports, loop.time()):
                self._promote_itself()
        else:
            names = self._list_candidates(reports, may_be_stale=self._group.may_be_stale())
            if not names:
                self._report_absence(reports)
            if self._is_next_candidate(names, reports, loop.time()):
                await self._request_promotion()
        self._retry_seconds = min(self._retry_seconds * 1.1, MAX_RETRY_SECONDS)
        return self._retry_seconds

    def _report_absence(self, reports: dict[str, ProbeReply]) -> None:
        """`Restart` reports the absent member if the catalog may be stale."""
        group = self._group
        absent_names = [name for name in group.configuration.in_sync if name not in reports]
        has_quorum = rules.has_quorum(len(reports), len(group.members))
        if absent_names and has_quorum and not group.may_be_stale():
            self.absence_problem = describe_absence(absent_names[0])

    async def _probe_peers(self) -> dict[str, ProbeReply]:
        """Probe the primary first, so that the others' replies are fresh if it times out."""
        names, primary = self._group.get_peer_names(), self._group.configuration.primary
        history = self._standby.contact_history
        timeout = STABLE_PROBE_TIMEOUT_SECONDS if history.is_stable() else PROBE_TIMEOUT_SECONDS
        replies = await probe_members(self._group, [n for n in names if n == primary], timeout)
        if not any(reply.has_primary for reply in replies.values()):
            replies |= await probe_members(self._group, [name for name in names if name != primary])
            self.suspects = [n for n in names if n not in replies or replies[n].is_stalled]
        return replies

    def _list_self_promotion_candidates(self, reports: dict[str, ProbeReply]) -> list[str]:
        """Return no member if the catalog should decide."""
        if any(report.has_accepted_rollback for report in reports.values()):
            return []  # Only the catalog's reply tells the winner to check its ledger.
        group, logs = self._group, [report.log for report in reports.values()]
        is_reachable = group.is_control_plane_reachable() and not self._has_request_failed
        may_skip_catalog = len(group.members) > 1 and (group.is_autonomous or not is_reachable)
        if may_skip_catalog and rules.can_lead_without_catalog(logs, len(group.members)):
            return self._list_candidates(reports, may_be_stale=True)
        return []

    def _promote_itself(self) -> None:
        group, standby = self._group, self._standby
        generation = max(group.configuration.generation, standby.generation or 0)
        current = replace(group.configuration, generation=generation, may_be_stale=True)
        self.self_promotion = rules.apply_promotion(
            current, group.members, group.own.name, standby.summarize_log().end, None
        )
        self._has_request_failed, self._backoff_started_at = False, None
        group.observe_revocation(self.self_promotion.order)
        group.observe_configuration(self.self_promotion)

    def _list_candidates(self, reports: dict[str, ProbeReply], *, may_be_stale: bool) -> list[str]:
        group = self._group
        configuration = replace(group.configuration, may_be_stale=may_be_stale)
        logs = {name: reports[name].log for name in group.members if name in reports}
        return [
            name for name in logs if rules.can_lead(name, logs, configuration, len(group.members))
        ]

    def _is_next_candidate(
        self, names: list[str], reports: dict[str, ProbeReply], now: float
    ) -> bool:
        def get_rank(name: str) -> tuple[bool, bool, LogPosition]:
            report = reports[name]
            return not report.is_stalled, report.is_complete, report.log.end

        if self._group.own.name not in names:
            return False
        if self._backoff_started_at is None:
            self._backoff_started_at = now
        is_best = max(names, key=get_rank) == self._group.own.name
        # The members of a new incarnation start together, so wait briefly for the last one.
        is_early = self._group.configuration.primary is None and bool(self.suspects)
        return (
            is_best and not is_early
        ) or now - self._backoff_started_at >= CANDIDATE_BACKOFF_SECONDS

    async def _request_promotion(self) -> None:
        group = self._group
        request = RequestPromotion(
            server=group.server,
            incarnation=group.incarnation,
            expected=group.configuration,
            member=group.own.name,
            log_end=self._standby.summarize_log().end,
            revoked_order=group.revoked_order,
        )
        try:
            reach_failpoint("replication.before_promotion")
            await group.call_orchestrator(request)
            reach_failpoint("replication.after_promotion")
        except QuarantinedError as error:
            if self.quarantine_reason is None:
                logger.error("promotion_refused", reason=str(error))
            self.quarantine_reason = str(error)
        except TenantshiftError as error:
            logger.warning("promotion_failed", error=str(error))
            self._has_request_failed = isinstance(error, TRANSIENT_ERRORS)
        else:
            self.quarantine_reason = self._backoff_started_at = None
