"""Closes the databases of a primary that lacks WAL which one of its standbys has replayed.

That follows a restart from an old disk or a damaged WAL. The primary soon writes new WAL at the
same positions, so comparing positions is not enough.
"""

import asyncio
import contextlib
import struct
from collections.abc import Mapping
from typing import Any

import structlog

from tenantshift.postgres.closed_databases import OLD_LEDGER, STALE_PRIMARY
from tenantshift.postgres.hosts import (
    PrimaryHost,
    close_after_timeout,
    connect_with_timeout,
    read_history,
)
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SessionLostError, SqlSession
from tenantshift.postgres.settings_check import LAUNCHED_SETTING
from tenantshift.postgres.standbys import StandbyMonitor
from tenantshift.postgres.streaming_suspension import (
    is_streaming_suspended,
    set_streaming_suspended,
)
from tenantshift.protocol.errors import RefusedError, TenantshiftError

POLL_INTERVAL_SECONDS = 0.1
REPLAY_TIMEOUT_SECONDS = 3.0
CHECK_TIMEOUT_SECONDS = 8.0
MONITOR_INTERVAL_SECONDS = 2.0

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

logger = structlog.get_logger()


class StalePrimaryError(RefusedError):
    def __init__(self, standby: str) -> None:
        super().__init__(
            f"the standby {standby} has WAL that the primary lacks, so the primary's databases are "
            "closed: stop the primary and promote that standby without restarting it. "
            "To give up that WAL instead, "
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
        for parameters in host.other_hosts.values():
            await _close_superseded_primary(host, parameters)


async def _close_superseded_primary(current: PrimaryHost, parameters: Mapping[str, Any]) -> None:
    """Otherwise its direct clients would read old data until the operator stops it."""
    with contextlib.suppress(SessionLostError):  # It is down, or a standby.
        async with connect_with_timeout(parameters, CHECK_TIMEOUT_SECONDS) as session:
            system_identifier, timeline = await read_history(session)
            if system_identifier == current.system_identifier and timeline < current.timeline:
                await OLD_LEDGER.close_databases(session, timeline)


async def _compare_with_standbys(
    primary: SqlSession, timeline: int, standbys: Mapping[str, Mapping[str, Any]]
) -> None:
    if await primary.fetch_value("SELECT current_setting(%s, true)", LAUNCHED_SETTING) == "on":
        return  # Its supervisor has compared it with the standbys before its promotion.
    witnesses = await STALE_PRIMARY.list_standbys(primary, timeline)
    ahead_addresses = []
    for address, parameters in standbys.items():
        try:
            is_ahead = await _is_standby_ahead(primary, timeline, parameters)
        except SessionLostError:
            is_ahead = address in witnesses
        if is_ahead:
            ahead_addresses.append(address)
    if ahead_addresses:  # Closing writes WAL, so it follows the suspension of every such standby.
        await STALE_PRIMARY.close_databases(primary, timeline, ahead_addresses[0])
        raise StalePrimaryError(ahead_addresses[0])
    await STALE_PRIMARY.open_databases(primary)


async def _is_standby_ahead(
    primary: SqlSession, timeline: int, parameters: Mapping[str, Any]
) -> bool:
    """Suspend the streaming of a standby that is ahead, and resume it once it no longer is."""
    parameters = {**parameters, "target_session_attrs": "standby"}
    standby_timeline = await _read_standby_timeline(parameters)
    if standby_timeline > timeline:
        return True  # It follows another primary.
    async with connect_with_timeout(parameters, CHECK_TIMEOUT_SECONDS) as standby:
        if standby_timeline < timeline:
            await set_streaming_suspended(standby, False)  # A new timeline has its own WAL files.
            return False
        replay_lsn = await standby.fetch_value(_REPLAY_QUERY)
        flush_lsn = await primary.fetch_value(_FLUSH_QUERY)
        is_ahead = replay_lsn > flush_lsn or await _has_different_wal(primary, standby, replay_lsn)
        if is_ahead is None:
            is_ahead = await is_streaming_suspended(standby)
        else:
            try:
                if not is_ahead or await _read_standby_timeline(parameters) == timeline:
                    await set_streaming_suspended(standby, is_ahead)
            except TenantshiftError as error:  # A stale primary must be closed regardless.
                logger.warning("streaming_suspension_failed", error=str(error))
        return is_ahead or await _rejects_received_wal(primary, standby, replay_lsn)


async def _read_standby_timeline(parameters: Mapping[str, Any]) -> int:
    """No SQL function returns a standby's timeline."""
    replication = {**parameters, "replication": "database"}
    async with connect_with_timeout(replication, CHECK_TIMEOUT_SECONDS) as sender:
        ((_, timeline, *_),) = await sender.fetch_rows("IDENTIFY_SYSTEM")
    return int(timeline)


async def _has_different_wal(primary: SqlSession, standby: SqlSession, end_lsn: int) -> bool | None:
    """Compare the last WAL that the standby has replayed. Return None unless both have its file."""
    ((file_name, last_offset),) = await primary.fetch_rows(_WAL_FILE_QUERY, end_lsn - 1)
    byte_count = min(last_offset + 1, _PAGE_BYTES)
    arguments = file_name, last_offset + 1 - byte_count, byte_count
    contents = {await item.fetch_value(_WAL_BYTES_QUERY, *arguments) for item in (primary, standby)}
    return None if None in contents else len(contents) > 1


async def _rejects_received_wal(primary: SqlSession, standby: SqlSession, replay_lsn: int) -> bool:
    """Streaming overwrites the standby's WAL, which then has no record at `replay_lsn`."""
    poll_count = int(REPLAY_TIMEOUT_SECONDS / POLL_INTERVAL_SECONDS)
    active_count = 0  # The startup process of a blocked standby also runs, for each retry.
    for _ in range(poll_count):
        ((lsn, receive_lsn, is_waiting),) = await standby.fetch_rows(_REPLAY_QUERY)
        active_count += not is_waiting
        if (
            active_count > poll_count // 2
            or not lsn == replay_lsn < (receive_lsn or 0)
            or await _may_be_incomplete_record(primary, replay_lsn, receive_lsn)
        ):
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
