"""What a restarted member must learn before it votes, because its disk may be old."""

import asyncio
import contextlib
from typing import NamedTuple

import structlog

from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.membership import ReadAssignment
from tenantshift.protocol.types import EMPTY_LOG_POSITION, LogPosition
from tenantshift.replication import rules
from tenantshift.replication.election import probe_members
from tenantshift.replication.group import ReplicaGroup

FIRST_RETRY_SECONDS = 0.1
MAX_RETRY_SECONDS = 1.0

logger = structlog.get_logger()


class RestartBounds(NamedTuple):
    """Upper bounds on what the member may have acknowledged before it restarted."""

    generation: int
    log_end: LogPosition = EMPTY_LOG_POSITION  # set only if `in_sync` cannot be trusted


class Restart:
    def __init__(self, group: ReplicaGroup) -> None:
        self.problem: str | None = None
        self._group = group
        self._is_forced = False
        self._has_lost_log = False

    def skip_absent_members(self) -> bool:
        """Return whether this ends a wait."""
        self._is_forced = self.problem is not None and not self._has_lost_log
        return self._is_forced

    async def read_bounds(self, own_end: LogPosition) -> RestartBounds:
        self._has_lost_log = own_end == EMPTY_LOG_POSITION
        disk_generation = max(self._group.configuration.generation, own_end.generation)
        delay_seconds = FIRST_RETRY_SECONDS
        while True:
            with contextlib.suppress(TenantshiftError):  # The heartbeats report the cause.
                if bounds := await self._try_read_bounds(own_end, disk_generation):
                    self.problem = None
                    return bounds
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(delay_seconds * 1.1, MAX_RETRY_SECONDS)

    async def _try_read_bounds(
        self, own_end: LogPosition, disk_generation: int
    ) -> RestartBounds | None:
        group = self._group
        reply = await group.call_orchestrator(ReadAssignment(group.server))
        if reply.assignment.incarnation != group.incarnation:
            return None
        catalog_generation = reply.assignment.configuration.generation
        generation = rules.get_restart_generation(catalog_generation, disk_generation)
        if not rules.needs_every_peer(reply.may_be_stale):
            return RestartBounds(generation)
        replies = await probe_members(group, group.get_peer_names(), is_restarting=True)
        absent_names = [name for name in group.get_peer_names() if name not in replies]
        if absent_names and not self._is_forced:
            self._report_absence(absent_names[0])
            return None
        end = max([own_end, *(probe.end for probe in replies.values())])
        return RestartBounds(max(generation, group.configuration.generation, end.generation), end)

    def _report_absence(self, name: str) -> None:
        problem = (
            f"waiting for member {name}, which may hold writes that the catalog has no record of. "
            "Start it, with an empty data directory only if its disk is lost"
        )
        if not self._has_lost_log:
            problem += f", or run `tenantshift server force-start {self._group.server}`"
        if problem != self.problem:
            logger.warning("waiting_for_member", member=name)
            self.problem = problem
