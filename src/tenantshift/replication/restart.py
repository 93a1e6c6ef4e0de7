"""What a restarted member must learn before it votes, because its disk may be old."""

import asyncio
import contextlib
from collections.abc import Mapping

import structlog

from tenantshift.protocol.errors import TRANSIENT_ERRORS, RefusedError, TenantshiftError
from tenantshift.protocol.membership import ReadAssignment
from tenantshift.protocol.types import EMPTY_LOG_POSITION
from tenantshift.replication import rules
from tenantshift.replication.election import describe_absence, probe_members
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.local_log import LocalLog
from tenantshift.replication.messages import ProbeReply
from tenantshift.replication.standby import Standby

FIRST_RETRY_SECONDS = 0.1
MAX_RETRY_SECONDS = 1.0

logger = structlog.get_logger()


class Restart:
    """Finds upper bounds on the generation and the entries that the member has acknowledged.

    A confirmed catalog gives the generation, and its `in_sync` makes the other bound unnecessary.
    That one is therefore read later if the catalog restarts before the member has caught up.
    Without a catalog, the other members give both bounds.
    """

    def __init__(self, group: ReplicaGroup, log: LocalLog, standby: Standby) -> None:
        self.problem: str | None = None
        self._group = group
        self._log = log
        self._standby = standby
        self._disk_generation = max(
            group.configuration.generation, log.end.generation, log.fenced_generation
        )

    def needs_bounds(self) -> bool:
        standby = self._standby
        return not standby.has_generation_bound() or (
            standby.required_end is None and rules.needs_every_peer(self._group.may_be_stale())
        )

    async def skip_absent_members(self) -> None:
        """End the wait that `problem` reports. Raises `RefusedError` if that could lose writes."""
        await self._read_bounds_from_catalog(is_forced=True)

    async def read_bounds(self) -> None:
        delay_seconds = FIRST_RETRY_SECONDS
        while True:
            with contextlib.suppress(TenantshiftError):  # The heartbeats report the cause.
                await self._try_read_bounds()
            if not self.needs_bounds():
                self.problem = None
                return
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(delay_seconds * 1.1, MAX_RETRY_SECONDS)

    async def _try_read_bounds(self) -> None:
        group = self._group
        has_peers = len(group.members) > 1
        if group.is_control_plane_reachable() or not has_peers:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                await self._read_bounds_from_catalog(is_forced=False)
                return
        if has_peers:
            replies = await probe_members(group, group.get_peer_names(), is_restarting=True)
            if len(replies) == len(group.get_peer_names()):
                self._adopt_peer_bounds(replies)

    async def _read_bounds_from_catalog(self, *, is_forced: bool) -> None:
        group, standby = self._group, self._standby
        reply = await group.call_orchestrator(ReadAssignment(group.server))
        if reply.assignment.incarnation != group.incarnation:
            return
        configuration = group.apply_revocation(reply.assignment.configuration)
        if not rules.needs_every_peer(rules.may_be_stale(configuration, reply.boot_id)):
            if standby.required_end is None:
                standby.trusted_order = configuration.confirmed_order
            standby.raise_generation(
                rules.get_restart_generation(configuration.generation, self._disk_generation)
            )
            if not self.needs_bounds():  # A newer configuration of a lost boot may remain.
                return
        replies = await probe_members(group, group.get_peer_names(), is_restarting=True)
        absent_names = [name for name in group.get_peer_names() if name not in replies]
        can_force = self._can_skip_absent_members(replies)
        if not absent_names or (is_forced and can_force):
            self._adopt_peer_bounds(replies)
            return
        self._report_absence(absent_names[0], can_force=can_force)
        if is_forced:
            raise RefusedError(f"member {group.own.name} is {self.problem}")

    def _adopt_peer_bounds(self, replies: Mapping[str, ProbeReply]) -> None:
        standby = self._standby
        if standby.required_end is None:
            end = max([self._log.end, *(probe.log.end for probe in replies.values())])
            fences = [probe.fenced_generation for probe in replies.values()]
            standby.required_end, standby.trusted_order = end, None
            peer_names = self._group.get_peer_names()
            standby.skipped_members = tuple(name for name in peer_names if name not in replies)
            known_generation = max(self._disk_generation, self._group.configuration.generation)
            standby.raise_generation(max(known_generation, end.generation, *fences))

    def _can_skip_absent_members(self, replies: Mapping[str, ProbeReply]) -> bool:
        """A member with an empty log has certainly lost its disk, so it does not count."""
        ends = {name: reply.log.end for name, reply in replies.items()}
        ends[self._group.own.name] = self._log.end
        present = [name for name, end in ends.items() if end != EMPTY_LOG_POSITION]
        return self._group.own.name in present and rules.can_skip_absent_members(
            self._group.apply_revocation(self._group.configuration), present
        )

    def _report_absence(self, name: str, *, can_force: bool) -> None:
        problem = describe_absence(name)
        if can_force:
            problem += f", or run `tenantshift server force-start {self._group.server}`"
        if problem != self.problem:
            logger.warning("waiting_for_member", member=name)
            self.problem = problem
