"""Keeps the gates of a checked server's instances open, and reports what cannot be gated."""

import contextlib
from collections.abc import Mapping
from typing import Any

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.failover.endpoint import check_endpoint
from tenantshift.postgres.failover.stale_primary import monitor_absent_standbys
from tenantshift.postgres.fencing.database_gate import DatabaseGate
from tenantshift.postgres.fencing.gated_rules import Audience
from tenantshift.postgres.fencing.start_gate import Obstacle, StartGate, describe_fix
from tenantshift.postgres.sql.hosts import PrimaryHost, connect_to_standby
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError
from tenantshift.postgres.state.standbys import StandbyMonitor
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId

OPEN_START = "open_start"

_IS_STREAMING_QUERY = "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')"


def _describe_problem(address: object, obstacle: Obstacle) -> str:
    return f"{address} would admit connections before an agent has checked it: {obstacle.problem}"


async def refuse_open_start(host: PrimaryHost) -> None:
    """Raise `RefusedError` for a new server whose next start cannot be closed.

    The keywords are written first, so that the operator's gated rules do not close the server.
    """
    if not host.capabilities.is_superuser:  # Only the gateways wait for its check.
        return
    gate = await StartGate.load(host.session)
    if not (obstacles := await gate.find_obstacles()):
        return
    for audience in Audience:
        await gate.write_keyword(audience)
    for parameters in host.other_hosts.values():
        with contextlib.suppress(SessionLostError):
            async with connect_to_standby(parameters) as standby:
                for audience in Audience:
                    await (await StartGate.load(standby)).write_keyword(audience)
    raise RefusedError(f"{_describe_problem(host, obstacles[0])}: {describe_fix(obstacles[0])}")


class GateMonitor:
    def __init__(
        self,
        server: PostgresServer,
        host: PrimaryHost,
        databases: DatabaseGate,
        standbys: StandbyMonitor,
        problems: ProblemBoard,
    ) -> None:
        self._server = server
        self._host = host
        self._databases = databases
        self._standbys = standbys
        self._problems = problems
        self._copied_rules: dict[str, list[CopyId]] = {}  # by the standby's address

    async def monitor_instances(self) -> None:
        """Gate the rules that an operator has added, and open the standbys that have restarted."""
        if self._server.is_restart_expected():  # This session's start may be an unchecked one.
            return
        if not self._server.capabilities.is_superuser:
            await check_endpoint(self._server, self._host)
            return
        # This closes a stale primary, so it must not run concurrently with the rest.
        await monitor_absent_standbys(self._server, self._host, self._standbys)
        async with self._server.borrow_session() as session:
            gate = await StartGate.load(session)
            for audience in () if gate.is_launched else Audience:
                await gate.open(audience)
            obstacles = {str(self._host): await gate.find_obstacles()}
        rules = self._databases.list_rejected_copies()
        standbys = {
            address: parameters
            for address, parameters in self._host.other_hosts.items()
            if not gate.is_launched or self._copied_rules.get(address) != rules
        }
        results = await gather_all(self._open_standby(*item) for item in standbys.items())
        obstacles.update(zip(standbys, results, strict=True))
        problems = (
            Problem(
                kind=OPEN_START,
                message=_describe_problem(address, obstacle),
                next_step=describe_fix(obstacle),
                subject=address,
                blocks_imports=True,
            )
            for address, found in obstacles.items()
            for obstacle in found
        )
        self._problems.set_problems(OPEN_START, problems)

    async def _open_standby(self, address: str, parameters: Mapping[str, Any]) -> list[Obstacle]:
        """Open replication at once: Patroni needs it to find out that a standby has diverged."""
        with contextlib.suppress(SessionLostError):
            async with connect_to_standby(parameters) as standby:
                rules = self._databases.list_rejected_copies()
                await self._databases.copy_rules(standby)
                self._copied_rules[address] = rules
                gate = await StartGate.load(standby)
                await gate.open(Audience.REPLICATION, requires_standby=True)
                if not gate.is_launched and await standby.fetch_value(_IS_STREAMING_QUERY):
                    await gate.open(Audience.CLIENTS, requires_standby=True)
                return await gate.find_obstacles()
        return []
