"""Measures what a PostgreSQL server has free for moves, and reports what it lacks."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import psycopg
from psycopg.conninfo import conninfo_attempts_async

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.disk_space import DiskSpace
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.monitors.disks import (
    WAL_BYTES_PER_IMPORTED_BYTE,
    InstanceDisks,
    measure_disks,
)
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.sql.server import APPLICATION_NAME
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.sql.settings_check import CONNECTIONS_PER_MOVE
from tenantshift.postgres.sql.wal_sender_quota import (
    AVAILABLE_SENDERS_EXPRESSION,
    SENDER_QUOTA_QUERY,
)
from tenantshift.postgres.transfer.change_stream import SLOT_PREFIX
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.resources import ServerResources
from tenantshift.protocol.types import CopyRole

IDLE_INTERVAL_SECONDS = 3.0
STANDBY_INTERVAL_SECONDS = 10.0
CONNECTION_SLACK_FRACTION = 0.1
MAX_LISTED_DATABASES = 5

_CAPACITY_QUERY = f"""
SELECT current_setting('max_connections')::int
        - current_setting('superuser_reserved_connections')::int,
    (SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'
        AND NOT starts_with(application_name, '{APPLICATION_NAME}')),
    least(
        current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots
            WHERE NOT starts_with(slot_name, '{SLOT_PREFIX}')),
        {AVAILABLE_SENDERS_EXPRESSION} - coalesce(({SENDER_QUOTA_QUERY} LIMIT 1) + 1, 0))
"""
"""With a quota for sessions, a second WAL sender stays free, because `pg_basebackup` needs two."""


class _Measurement(NamedTuple):
    disks: InstanceDisks
    usage_bytes: int  # of the server at that time


def compute_max_moves(max_connections: int, client_count: int) -> int:
    """One move may use the slack, because moving tenants away is what frees connections."""
    free_count = max_connections - client_count
    usable_count = free_count - int(max_connections * CONNECTION_SLACK_FRACTION)
    return max(usable_count // CONNECTIONS_PER_MOVE, int(free_count >= CONNECTIONS_PER_MOVE))


def compute_max_streams(free_count: int) -> int:
    """Leave a slot and a WAL sender for a standby or a backup, unless only one is free."""
    return max(free_count - (free_count > 1), 0)


class ResourceMonitor:
    def __init__(
        self,
        driver: PostgresDriver,
        problems: ProblemBoard,
        get_connection_parameters: Callable[[], Mapping[str, Any]],
    ) -> None:
        self._driver = driver
        self._idle_due_time = 0.0
        self._problems = problems
        self._get_connection_parameters = get_connection_parameters
        self._primary: _Measurement | None = None
        self._standbys: list[_Measurement] = []
        self._disk_error: str | None = None
        self._max_moves: int | None = None
        self._max_streams: int | None = None
        self._absent_databases: set[str] = set()  # at the last check

    def get_resources(self) -> ServerResources:
        is_exhausted = any(disk.is_exhausted for disk in self._iterate_disks())
        return ServerResources(
            major_version=self._driver.server.major_version,
            free_bytes=self._compute_free_bytes(),
            is_disk_exhausted=is_exhausted,
            max_moves=self._max_moves,
            max_streams=0 if is_exhausted else self._max_streams,  # A slot retains WAL.
            core_count=len(os.sched_getaffinity(0)),
            standbys=self._driver.standbys.state,
        )

    async def _measure_primary(self) -> None:
        usage_bytes = self._get_stored_bytes()
        async with self._driver.server.borrow_session() as session:
            ((max_connections, client_count, slot_count),) = await session.fetch_rows(
                _CAPACITY_QUERY
            )
            self._max_moves = compute_max_moves(max_connections, client_count)
            self._max_streams = compute_max_streams(slot_count)
            try:
                self._primary = _Measurement(await measure_disks(session), usage_bytes)
                self._disk_error = None
            except SqlError as error:
                self._primary, self._disk_error = None, str(error)
        missing_problems = await self._find_missing_databases()
        self._problems.set_problems("resources", [*self._list_problems(), *missing_problems])

    async def monitor_primary(self) -> None:
        """Measure at each call while a copy is being stored, and otherwise less often."""
        loop = asyncio.get_running_loop()
        if self._driver.ledger.state.reserved_copy_count or loop.time() >= self._idle_due_time:
            await self._measure_primary()
            self._idle_due_time = loop.time() + IDLE_INTERVAL_SECONDS

    async def monitor_standbys(self) -> None:
        """Measure each standby that answers. An import is stored on them too."""
        server = self._driver.server
        parameters = {**self._get_connection_parameters(), "target_session_attrs": "standby"}
        with contextlib.suppress(psycopg.Error):
            attempts = await conninfo_attempts_async(parameters)
            others = [
                attempt
                for attempt in attempts
                if (attempt.get("host"), str(attempt.get("port")))
                != (server.host, str(server.port))
            ]
            self._standbys = list(
                filter(None, await gather_all(map(self._measure_standby, others)))
            )

    async def _measure_standby(self, parameters: Mapping[str, Any]) -> _Measurement | None:
        usage_bytes = self._get_stored_bytes()
        with contextlib.suppress(TenantshiftError, TimeoutError):
            async with asyncio.timeout(STANDBY_INTERVAL_SECONDS):
                with contextlib.closing(await SqlSession.connect(parameters)) as session:
                    return _Measurement(await measure_disks(session), usage_bytes)
        return None

    def _list_measurements(self) -> list[_Measurement]:
        return [self._primary, *self._standbys] if self._primary else self._standbys

    def _iterate_disks(self) -> Iterator[DiskSpace]:
        for measurement in self._list_measurements():
            yield from measurement.disks.list_disks()

    def _get_stored_bytes(self) -> int:
        return self._driver.get_usage().size_bytes + self._driver.ledger.state.staged_size_bytes

    def _compute_free_bytes(self) -> int | None:
        """Subtract what was stored since each measurement. Without `df`, assume `byte_budget`."""
        usage_bytes, limits = self._get_stored_bytes(), self._driver.ledger.state.limits
        capacities = [
            measurement.disks.compute_import_capacity()
            - max(usage_bytes - measurement.usage_bytes, 0)
            for measurement in self._list_measurements()
        ]
        if self._disk_error and limits and limits.byte_budget:
            free_bytes = limits.byte_budget - usage_bytes
            capacities.append(int(free_bytes / (1 + WAL_BYTES_PER_IMPORTED_BYTE)))
        return max(min(capacities), 0) if capacities else None

    def _list_problems(self) -> Iterator[Problem]:
        for disk in self._iterate_disks():
            yield from disk.list_problems()
        server, limits = self._driver.server, self._driver.ledger.state.limits
        instance = f"PostgreSQL at {server.host}:{server.port}"
        # A new server's first measurement precedes its limits.
        if self._disk_error and limits and not limits.byte_budget:
            alternative = "install `df` on its host, or " * server.capabilities.is_superuser
            yield Problem(
                kind="disk_space_unknown",
                message=f"the free disk space of {instance} is unknown: {self._disk_error}",
                next_step=f"{alternative}run `tenantshift server set --byte-budget`",
            )
        if limits:
            used_count = self._driver.get_usage().file_count
            yield from self._driver.usage.orphans.list_problems(limits.file_budget, used_count)
        if self._max_moves == 0:
            yield Problem(
                kind="connections_exhausted",
                message=f"{instance} has fewer than {CONNECTIONS_PER_MOVE} free connections, "
                "so none of its moves can start",
                next_step="close connections, or raise max_connections",
            )

    async def _find_missing_databases(self) -> list[Problem]:
        """A database counts as missing at the second check, because a cutover renames it."""
        driver = self._driver
        existing = driver.usage.sampler.oids.keys()
        previous, state = self._absent_databases, driver.ledger.state
        self._absent_databases = {
            name
            for copy, entry in state.copies.items()
            if (name := driver.names.get_name(copy)) not in existing
            if entry.role is CopyRole.ACTIVE and not driver.is_renaming(copy)
        }
        if self._absent_databases:  # The sample can be older than a creation or a rename.
            query = "SELECT datname FROM pg_database WHERE datname = ANY(%s::name[])"
            found = await driver.server.fetch_column(query, list(self._absent_databases))
            self._absent_databases.difference_update(found)
        missing = sorted(self._absent_databases & previous)
        if not missing or state.conversion_started:
            return []
        message = (
            f"{len(missing)} tenant database(s) do not exist on {driver.server.host}:"
            f"{driver.server.port}: {', '.join(missing[:MAX_LISTED_DATABASES])}"
        )
        next_step = "restore each under that name, or run `tenantshift tenant delete`"
        return [
            Problem(kind="database_missing", message=message, next_step=next_step, is_critical=True)
        ]
