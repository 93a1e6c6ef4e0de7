"""Measures how recent each standby's data is, and lets the gateways read tenants there."""

import asyncio
import contextlib
import math
from collections import deque
from functools import partial

from msgspec.structs import replace

from tenantshift.concurrency.periodic import PeriodicTask
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.routing.directory import Directory
from tenantshift.postgres.sql.hosts import PrimaryHost, close_after_timeout
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.standby_grants import GRANT_SECONDS
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.gateways import RenewStandbyReads, StandbyLag, StandbyReadsReply
from tenantshift.protocol.postgres import START_TIME_EXPRESSION

SAMPLE_INTERVAL_SECONDS = 0.25
MAX_SAMPLE_COUNT = 2400
"""A standby that is more samples behind counts as unusable."""
QUERY_TIMEOUT_SECONDS = 2.0
IDLE_SECONDS = 30.0
"""Nothing is measured once no gateway has asked for this long."""

_PARAMETERS = {"target_session_attrs": "standby", "connect_timeout": 2}
_POSITION_QUERY = "SELECT (pg_current_wal_lsn() - '0/0')::bigint"
_REPLAY_QUERY = f"""
SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint, {START_TIME_EXPRESSION}
FROM pg_stat_wal_receiver, pg_control_system()
WHERE status = 'streaming' AND received_tli = %s AND system_identifier = %s
"""


class StandbyReadService:
    def __init__(self, driver: PostgresDriver, directory: Directory, host: PrimaryHost) -> None:
        self._driver = driver
        self._directory = directory
        self._host = host
        self._grants = driver.gateways.standby_grants
        self._get_time = asyncio.get_running_loop().time
        self._requested_at = -math.inf
        self._samples = deque[tuple[float, int]](maxlen=MAX_SAMPLE_COUNT)
        """Each is a time, and a WAL position that the primary had reached after it."""
        self._sessions: dict[str, SqlSession] = {}  # by address
        self._standbys: dict[str, tuple[StandbyLag, float]] = {}
        """By address: the state, and the time before which it has every commit."""
        if host.other_hosts:
            self._grants.assume_earlier_grants()

    def list_tasks(self) -> list[PeriodicTask]:
        """A silent standby does not delay the measurements of the others."""
        interval_seconds = SAMPLE_INTERVAL_SECONDS
        return [
            PeriodicTask(
                f"measuring the lag of {address}",
                interval_seconds,
                partial(self._measure_lag, address),
            )
            for address in self._host.other_hosts
        ]

    def close(self) -> None:
        while self._sessions:
            self._sessions.popitem()[1].close()
        self._standbys.clear()

    async def renew_reads(self, request: RenewStandbyReads) -> StandbyReadsReply:
        server, self._requested_at = self._driver.server, self._get_time()
        if request.start_time != server.start_time:
            raise UnavailableError(f"the primary with start_time={request.start_time} has ended")
        now, grants, busy_copies = self._get_time(), self._grants, set(request.busy_copies)
        granted = [
            copy
            for copy in request.copies
            if self._host.other_hosts
            and self._driver.is_open(copy)
            and grants.grant_reads(copy, copy in busy_copies)
        ]
        return StandbyReadsReply(
            [replace(state, lag_seconds=now - time) for state, time in self._standbys.values()],
            granted,
            [copy for copy in granted if grants.is_draining(copy)],
            GRANT_SECONDS - (now - server.confirmed_at),
        )

    async def _measure_lag(self, address: str) -> None:
        start_time = self._get_time()
        if start_time - self._requested_at > IDLE_SECONDS:
            self.close()
            return
        (position,) = await self._driver.server.fetch_column(_POSITION_QUERY)
        self._samples.append((start_time, position))
        parameters = self._host.other_hosts[address]
        identity, rows = (self._directory.confirmer.timeline, self._host.system_identifier), []
        try:
            if address not in self._sessions:
                self._sessions[address] = await SqlSession.connect({**parameters, **_PARAMETERS})
            with close_after_timeout(self._sessions[address], QUERY_TIMEOUT_SECONDS):
                rows = await self._sessions[address].fetch_rows(_REPLAY_QUERY, *identity)
        except TenantshiftError:
            with contextlib.suppress(KeyError):
                self._sessions.pop(address).close()
        self._standbys.pop(address, None)
        for position, start_time in rows:
            times = (time for time, sampled in reversed(self._samples) if sampled <= position)
            host, _, port = address.rpartition(":")
            state = StandbyLag(host, int(port), start_time)
            self._standbys[address] = state, next(times, -math.inf)
