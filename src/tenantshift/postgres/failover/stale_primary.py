"""Closes a primary that `up` did not start, unless it is known to have its standbys' WAL.

It may have restarted from an old disk or a damaged WAL, and Patroni may then have promoted it.
"""

import asyncio
import contextlib
import shlex
from collections.abc import Mapping
from typing import NamedTuple

import psycopg
import structlog
from psycopg.conninfo import conninfo_to_dict

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.failover.standby_comparison import (
    ComparisonResult,
    StandbyComparison,
    read_timeline_ends,
)
from tenantshift.postgres.failover.superseded_primary import resolve_other_primary
from tenantshift.postgres.fencing.closed_databases import STALE_PRIMARY
from tenantshift.postgres.fencing.gated_rules import Audience
from tenantshift.postgres.fencing.legacy_markers import remove_replication_blocks
from tenantshift.postgres.fencing.start_gate import StartGate
from tenantshift.postgres.sql.hosts import (
    STANDBY_TIMEOUT_SECONDS,
    PrimaryHost,
    close_after_timeout,
    connect_to_standby,
)
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.postgres.sql.settings_check import (
    FENCED_TIMELINE_SETTING,
    read_settings_manager,
)
from tenantshift.postgres.state.standbys import StandbyMonitor
from tenantshift.postgres.state.synchronous_standbys import parse_synchronous_standbys
from tenantshift.protocol.errors import RefusedError

CHECK_TIMEOUT_SECONDS = 2 * STANDBY_TIMEOUT_SECONDS
"""The standbys are compared concurrently."""

_TABLE = "tenantshift.checked_primary"
# The checkpointer also restarts in the recovery that follows a backend's crash.
_START_QUERY = """
SELECT start_time, path, (pg_stat_file(path, true)).size IS NOT NULL,
    pg_last_wal_receive_lsn() IS NOT NULL, current_setting('synchronous_standby_names')
FROM pg_stat_activity, CAST(extract(epoch FROM backend_start) * 1000000 AS int8) start_time,
    concat(current_setting('data_directory'), '/tenantshift-accept-', start_time) path
WHERE backend_type = 'checkpointer'
"""

logger = structlog.get_logger()


class StalePrimaryError(RefusedError):
    pass


class _CheckedPrimary(NamedTuple):
    address: str
    start_time: int
    first_timeline: int  # It has written this timeline and the later ones itself.


class _StandbyResult(NamedTuple):
    state: ComparisonResult
    application_name: str | None = None


class PrimaryCheck:
    """Call `compare_standbys`, and `admit_standbys` once the catalog has accepted the primary."""

    def __init__(self, primary: SqlSession, host: PrimaryHost) -> None:
        self._primary = primary
        self._host = host
        self._is_launched = self._is_restarted = False
        self._stored: _CheckedPrimary | None = None
        self._block_lock = asyncio.Lock()
        self.may_lack_commits = True
        """Whether its timeline is allowed to lack commits of an earlier one."""

    async def compare_standbys(self) -> None:
        """Raise `StalePrimaryError` after closing the databases and blocking replication."""
        with close_after_timeout(self._primary, CHECK_TIMEOUT_SECONDS):
            if not self._primary.is_superuser:  # It has no listed standby, and no gate.
                setting = await self._primary.fetch_value("SHOW synchronous_standby_names")
                self.may_lack_commits = not parse_synchronous_standbys(setting).quorum_size
                return
            manager = await read_settings_manager(self._primary)
            self._is_launched, self._has_patroni = manager.is_launched, bool(manager.patroni_scope)
            if self._is_launched:  # Its supervisor has compared it.
                self.may_lack_commits = not await self._was_elected_by_quorum()
                return
            await self._read_start()
            error = await self._close_unless_current()
        if error:
            raise error

    @property
    def has_gates(self) -> bool:
        return self._primary.is_superuser and not self._is_launched

    @property
    def is_synchronous_patroni(self) -> bool:
        """Whether the operator's Patroni has promoted it, and requires standbys for commits."""
        return self.has_gates and self._has_patroni and not self.may_lack_commits

    async def admit_standbys(self) -> None:
        if not self.has_gates:
            return
        with close_after_timeout(self._primary, CHECK_TIMEOUT_SECONDS):
            if self._current != self._stored:
                await self._store_check()
            await STALE_PRIMARY.open_databases(self._primary)
            await remove_replication_blocks(self._primary)
            await (await StartGate.load(self._primary)).open(Audience.REPLICATION)

    async def block_replication(self) -> None:
        """Keep streaming and Patroni's rewind from overwriting WAL that only a standby has."""
        if not self._primary.is_superuser:
            return
        try:
            async with self._block_lock:
                await (await StartGate.load(self._primary)).close(Audience.REPLICATION)
        except SqlError as error:  # A stale primary's databases must be closed regardless.
            logger.warning("replication_block_failed", error=str(error))

    async def _was_elected_by_quorum(self) -> bool:
        """Patroni promotes at each start. Unless that is forced, only old disks lose commits."""
        query = "SELECT current_setting(%s, true)"
        approved = await self._primary.fetch_value(query, FENCED_TIMELINE_SETTING)
        ancestors = await read_timeline_ends(self._primary, self._host.timeline)
        return bool(ancestors and approved == str(max(ancestors)))

    async def _read_start(self) -> None:
        (
            (start_time, self._acceptance_file, self._is_accepted, self._was_standby, setting),
        ) = await self._primary.fetch_rows(_START_QUERY)
        self._synchronous = parse_synchronous_standbys(setting)
        self._current = _CheckedPrimary(str(self._host), start_time, self._host.timeline)
        if await self._primary.fetch_value("SELECT to_regclass(%s)", _TABLE):
            (row,) = await self._primary.fetch_rows(f"TABLE {_TABLE}")
            self._stored = stored = _CheckedPrimary(*row)
            if stored.address == self._current.address and not self._was_standby:
                self._is_restarted = stored.start_time != start_time
                if not self._is_accepted:
                    first_timeline = min(stored.first_timeline, self._host.timeline)
                    self._current = self._current._replace(first_timeline=first_timeline)
        self.may_lack_commits = self._is_accepted or not (
            self._synchronous.quorum_size or (self._is_restarted and self._has_patroni)
        )

    async def _store_check(self) -> None:
        if await self._primary.fetch_value("SELECT to_regnamespace('tenantshift')"):
            address, start_time, first_timeline = self._current
            await self._primary.execute(
                "SET LOCAL synchronous_commit = local",
                f"CREATE TABLE IF NOT EXISTS {_TABLE} "
                "(address text, start_time bigint, first_timeline bigint)",
                f"LOCK {_TABLE} IN EXCLUSIVE MODE",
                f"DELETE FROM {_TABLE}",
                f"INSERT INTO {_TABLE} VALUES "
                f"({quote_literal(address)}, {start_time}, {first_timeline})",
            )

    async def _close_unless_current(self) -> StalePrimaryError | None:
        """A standby that was once ahead counts as such, because Patroni may have rewound it."""
        addresses = list(self._host.other_hosts)
        witnesses = await STALE_PRIMARY.list_standbys(self._primary, self._current.first_timeline)
        results = await gather_all(map(self._check_standby, addresses))
        if self._is_accepted:
            return None
        states = {a: result.state for a, result in zip(addresses, results, strict=True)}
        intact = [a for a in addresses if states[a] is ComparisonResult.AHEAD]
        overwritten = [a for a in addresses if states[a] is ComparisonResult.OVERWRITTEN]
        ahead = list(dict.fromkeys([*intact, *overwritten, *sorted(witnesses & {*addresses})]))
        absent = [a for a in addresses if states[a] is ComparisonResult.UNKNOWN]
        names = [r.application_name for r in results if r.state is ComparisonResult.CURRENT]
        if ahead:
            problem = _describe_missing_wal(ahead, states)
        elif self._is_restarted and self._synchronous.may_have_quorum(len(absent), names):
            problem = (
                "the primary has restarted, and may lack commits that only "
                f"{' or '.join(absent)} has. Start that standby, so that an agent can compare them"
            )
        else:
            return None
        await self.block_replication()
        await STALE_PRIMARY.close_databases(self._primary, self._host.timeline, ahead)
        return StalePrimaryError(
            f"{problem}. The databases of the primary {self._host} are closed. To continue without "
            f"those commits, run `touch {shlex.quote(self._acceptance_file)}` on its host, and "
            "clone that standby again"
        )

    async def _check_standby(self, address: str) -> _StandbyResult:
        result = _StandbyResult(ComparisonResult.UNKNOWN)
        parameters = self._host.other_hosts[address]
        replication = {**parameters, "replication": "database"}
        try:
            async with (
                connect_to_standby(parameters) as standby,
                connect_to_standby(replication) as sender,
            ):
                name = await _read_application_name(standby)
                comparison = StandbyComparison(self._primary, self._host, standby, sender)
                state = await comparison.compare_wal(await self._find_first_timeline(address, name))
                result = _StandbyResult(state, name)
                if self._is_accepted or state is ComparisonResult.CURRENT:
                    await remove_replication_blocks(standby)
                    # The primary may commit nothing until Patroni has rewound this standby.
                    gate = await StartGate.load(standby)
                    await gate.open(Audience.REPLICATION, requires_standby=True)
                elif state is not ComparisonResult.UNKNOWN:
                    await self.block_replication()
        except SqlError as error:
            logger.warning("standby_check_failed", standby=address, error=str(error))
        except SessionLostError:
            pass
        return result

    async def _find_first_timeline(self, address: str, application_name: str | None) -> int:
        """Return the first timeline on which that standby can have a commit that is missing.

        Patroni promotes only a standby with all commits, and another may have later WAL.
        """
        timeline, stored = self._host.timeline, self._stored
        if not self._was_standby:
            return self._current.first_timeline
        is_unchecked = stored is not None and stored != self._current and stored.address != address
        if (
            is_unchecked
            and not self._has_patroni
            and self._synchronous.may_include(application_name)
        ):
            return max(await read_timeline_ends(self._primary, timeline), default=timeline)
        return timeline + 1


def _describe_missing_wal(ahead: list[str], states: Mapping[str, ComparisonResult]) -> str:
    finding = "; ".join(f"the standby {item} has WAL that the primary lacks" for item in ahead)
    match states[ahead[0]]:
        case ComparisonResult.OVERWRITTEN:
            return (
                f"{finding}. Streaming has overwritten its WAL files, so neither restart nor "
                "promote it: copy the missing data from it with pg_dump"
            )
        case ComparisonResult.CURRENT:
            return f"{finding}, or had it before it was rewound. Restore the primary's latest disk"
        case _:
            return (
                f"{finding}. Stop the primary, promote the most advanced standby without "
                "restarting it, and clone the old primary from that"
            )


async def _read_application_name(standby: SqlSession) -> str | None:
    with contextlib.suppress(psycopg.ProgrammingError):
        parameters = conninfo_to_dict(await standby.fetch_value("SHOW primary_conninfo"))
        return str(parameters.get("application_name", "")) or None
    return None


async def check_primary_is_current(primary: SqlSession, host: PrimaryHost) -> None:
    """For a primary that the catalog has accepted."""
    check = PrimaryCheck(primary, host)
    await check.compare_standbys()
    await check.admit_standbys()


async def monitor_absent_standbys(
    server: PostgresServer, host: PrimaryHost, standbys: StandbyMonitor
) -> None:
    """End the generation if a standby returns that is ahead. Such a standby cannot stream."""
    if standbys.streaming_count < len(host.other_hosts):
        try:
            async with server.borrow_session() as session:
                await check_primary_is_current(session, host)
        except StalePrimaryError:
            server.close()
            raise
        for parameters in host.other_hosts.values():
            await resolve_other_primary(server, host, parameters)
