"""What a restarted member must learn before it votes, because its disk may be old."""

import asyncio
import contextlib
import math
from typing import NamedTuple

import structlog

from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.membership import EMPTY_LOG_POSITION, LogPosition, ReadAssignment
from tenantshift.replication import rules
from tenantshift.replication.election import PROBE_TIMEOUT_SECONDS
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.messages import ProbeMember

FIRST_RETRY_SECONDS = 0.1
MAX_RETRY_SECONDS = 1.0
PEER_TIMEOUT_SECONDS = 30.0
"""Gives an absent member time to start, and the other servers time to expose an old catalog."""

logger = structlog.get_logger()


class RestartBounds(NamedTuple):
    """Upper bounds on what the member may have acknowledged before it restarted."""

    generation: int
    log_end: LogPosition = EMPTY_LOG_POSITION  # set only if `in_sync` cannot be trusted


class Restart:
    def __init__(self, group: ReplicaGroup) -> None:
        self.problem: str | None = None
        self._group = group
        self._peer_deadline = math.inf

    async def read_bounds(self, own_end: LogPosition) -> RestartBounds:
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
        now = asyncio.get_running_loop().time()
        self._peer_deadline = min(self._peer_deadline, now + PEER_TIMEOUT_SECONDS)
        if not rules.needs_every_peer(reply.record_status, own_end, now >= self._peer_deadline):
            return RestartBounds(generation)
        end = max([own_end, *[await self._read_log_end(name) for name in group.get_peer_names()]])
        return RestartBounds(max(generation, group.configuration.generation, end.generation), end)

    async def _read_log_end(self, name: str) -> LogPosition:
        request = ProbeMember(self._group.build_envelope(name), is_restarting=True)
        try:
            reply = await self._group.call_member(name, request, PROBE_TIMEOUT_SECONDS)
        except TenantshiftError:
            self._report_absence(name)
            raise
        self._group.observe_configuration(reply.configuration)
        return reply.end

    def _report_absence(self, name: str) -> None:
        problem = (
            f"waiting for member {name}, which may hold writes that the catalog has no record of. "
            "Start it, with an empty data directory only if its disk is lost"
        )
        if problem != self.problem:
            logger.warning("waiting_for_member", member=name)
            self.problem = problem
