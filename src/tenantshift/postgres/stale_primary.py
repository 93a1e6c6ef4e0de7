"""Closes the databases of a primary that lacks WAL which one of its standbys has replayed.

That follows a restart from an old disk or a damaged WAL. The primary soon writes new WAL at the
same positions, so comparing positions is not enough.
"""

import asyncio
import contextlib
import struct
from collections.abc import AsyncIterator, Mapping
from typing import Any

from tenantshift.postgres.hosts import PrimaryHost, close_after_timeout
from tenantshift.postgres.quoting import quote_identifier, quote_literal
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SessionLostError, SqlSession
from tenantshift.postgres.settings_check import LAUNCHED_SETTING
from tenantshift.postgres.standbys import StandbyMonitor
from tenantshift.protocol.errors import RefusedError

POLL_INTERVAL_SECONDS = 0.1
STANDBY_TIMEOUT_SECONDS = 2
REPLAY_TIMEOUT_SECONDS = 3.0
CHECK_TIMEOUT_SECONDS = 8.0
MONITOR_INTERVAL_SECONDS = 2.0

_LOCAL_COMMIT = "SET LOCAL synchronous_commit = local"
_TABLE = "public.tenantshift_stale_primary"
"""Outside the agents' schema, which a disk can be too old to have."""
_REPLAY_QUERY = """
SELECT (pg_last_wal_replay_lsn() - '0/0')::int8, (pg_last_wal_receive_lsn() - '0/0')::int8, EXISTS (
    SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
    AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'))
"""
_FLUSH_QUERY = "SELECT pg_current_wal_flush_lsn() - '0/0'"
_WAL_FILE_QUERY = "SELECT * FROM pg_walfile_name_offset('0/0'::pg_lsn + %s::numeric)"
_WAL_BYTES_QUERY = "SELECT pg_read_binary_file('pg_wal/' || %s, %s, %s, true)"
_PAGE_BYTES = 8192
_RECORD_HEADER = struct.Struct("<IIQ")  # xl_tot_len, xl_xid, xl_prev
_MAX_RECORD_BYTES = 1 << 30
_OPEN_DATABASES_QUERY = """
SELECT datname FROM pg_database
WHERE datallowconn AND NOT datistemplate AND datname NOT IN (current_database(), 'postgres')
"""
_CLIENTS_QUERY = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_database d ON d.oid = datid
WHERE NOT datallowconn
"""


class StalePrimaryError(RefusedError):
    def __init__(self, standby: str) -> None:
        super().__init__(
            f"the standby {standby} has WAL that the primary lacks, so the primary's databases are "
            "closed: stop the primary and promote that standby. To give up that WAL instead, "
            "clone the standby again, or remove it from the connection string"
        )


async def check_primary_is_current(primary: SqlSession, host: PrimaryHost) -> None:
    """The databases stay closed until the standby that was ahead answers and no longer is."""
    with close_after_timeout(primary, CHECK_TIMEOUT_SECONDS * (1 + len(host.other_hosts))):
        await _compare_with_standbys(primary, host.timeline, host.other_hosts)


async def monitor_absent_standbys(
    server: PostgresServer, host: PrimaryHost, standbys: StandbyMonitor
) -> None:
    """End the generation if a standby returns that is ahead. Such a standby cannot stream."""
    await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
    if standbys.streaming_count < len(host.other_hosts):
        try:
            async with server.borrow_session() as session:
                await check_primary_is_current(session, host)
        except StalePrimaryError:
            server.close()
            raise


async def _compare_with_standbys(
    primary: SqlSession, timeline: int, standbys: Mapping[str, Mapping[str, Any]]
) -> None:
    if await primary.fetch_value("SELECT current_setting(%s, true)", LAUNCHED_SETTING) == "on":
        return  # Its supervisor has compared it with the standbys before its promotion.
    closed = []
    if await primary.fetch_value("SELECT to_regclass(%s)", _TABLE):
        closed = await primary.fetch_rows(f"SELECT datname, standby, timeline FROM {_TABLE}")
    witnesses = {standby for _, standby, closed_timeline in closed if closed_timeline == timeline}
    for address, parameters in standbys.items():
        try:
            is_ahead = await _is_standby_ahead(primary, timeline, parameters)
        except SessionLostError:
            is_ahead = address in witnesses
        if is_ahead:
            await _close_databases(primary, timeline, address)
            raise StalePrimaryError(address)
    if closed:
        statements = [_build_access_statement(name, is_allowed=True) for name, *_ in closed]
        await primary.execute(_LOCAL_COMMIT, *statements, f"DROP TABLE {_TABLE}")


def _build_access_statement(database: str, is_allowed: bool) -> str:
    return f"ALTER DATABASE {quote_identifier(database)} ALLOW_CONNECTIONS {is_allowed}"


async def _close_databases(primary: SqlSession, timeline: int, standby: str) -> None:
    if names := [name for (name,) in await primary.fetch_rows(_OPEN_DATABASES_QUERY)]:
        await primary.execute(
            _LOCAL_COMMIT,
            f"CREATE TABLE IF NOT EXISTS {_TABLE} (datname name, standby text, timeline int)",
            f"INSERT INTO {_TABLE} SELECT datname, {quote_literal(standby)}, {timeline} "
            f"FROM ({_OPEN_DATABASES_QUERY}) open_databases",
            *(_build_access_statement(name, is_allowed=False) for name in names),
        )
    await primary.execute(_CLIENTS_QUERY)


async def _is_standby_ahead(
    primary: SqlSession, timeline: int, parameters: Mapping[str, Any]
) -> bool:
    overrides = {"target_session_attrs": "standby", "connect_timeout": STANDBY_TIMEOUT_SECONDS}
    parameters = {**parameters, **overrides}
    # No SQL function returns a standby's timeline.
    async with _connect({**parameters, "replication": "database"}) as sender:
        ((_, standby_timeline, *_),) = await sender.fetch_rows("IDENTIFY_SYSTEM")
    if standby_timeline != timeline:
        return bool(standby_timeline > timeline)
    async with _connect(parameters) as standby:
        replay_lsn = await standby.fetch_value(_REPLAY_QUERY)
        return (
            replay_lsn > await primary.fetch_value(_FLUSH_QUERY)
            or await _has_different_wal(primary, standby, replay_lsn)
            or await _rejects_received_wal(primary, standby, replay_lsn)
        )


@contextlib.asynccontextmanager
async def _connect(parameters: Mapping[str, Any]) -> AsyncIterator[SqlSession]:
    session = await SqlSession.connect(parameters)
    with contextlib.closing(session), close_after_timeout(session, CHECK_TIMEOUT_SECONDS):
        yield session


async def _has_different_wal(primary: SqlSession, standby: SqlSession, end_lsn: int) -> bool:
    """Compare the last WAL that the standby has replayed, if both still have its file."""
    ((file_name, last_offset),) = await primary.fetch_rows(_WAL_FILE_QUERY, end_lsn - 1)
    byte_count = min(last_offset + 1, _PAGE_BYTES)
    arguments = file_name, last_offset + 1 - byte_count, byte_count
    contents = {await item.fetch_value(_WAL_BYTES_QUERY, *arguments) for item in (primary, standby)}
    return len(contents - {None}) > 1


async def _rejects_received_wal(primary: SqlSession, standby: SqlSession, replay_lsn: int) -> bool:
    """Streaming overwrites the standby's WAL, which then has no record at `replay_lsn`."""

    async def is_blocked() -> bool:
        ((lsn, receive_lsn, is_waiting),) = await standby.fetch_rows(_REPLAY_QUERY)
        if not (is_waiting and lsn == replay_lsn < (receive_lsn or 0)):
            return False
        return not await _may_be_incomplete_record(primary, replay_lsn, receive_lsn)

    for _ in range(int(REPLAY_TIMEOUT_SECONDS / POLL_INTERVAL_SECONDS)):
        if not await is_blocked():
            return False
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    return True


async def _may_be_incomplete_record(primary: SqlSession, start_lsn: int, end_lsn: int) -> bool:
    """A sender splits a record only at a page boundary."""
    if end_lsn % _PAGE_BYTES:
        return False
    if not 0 < start_lsn % _PAGE_BYTES <= _PAGE_BYTES - _RECORD_HEADER.size:
        return True  # A page header interrupts the record header.
    ((file_name, offset),) = await primary.fetch_rows(_WAL_FILE_QUERY, start_lsn)
    header = await primary.fetch_value(_WAL_BYTES_QUERY, file_name, offset, _RECORD_HEADER.size)
    if header is None:
        return True
    record_bytes, _, previous_lsn = _RECORD_HEADER.unpack(header)
    is_header = 0 < start_lsn - previous_lsn < _MAX_RECORD_BYTES
    return bool(is_header and end_lsn - start_lsn < 2 * record_bytes)  # with its page headers
