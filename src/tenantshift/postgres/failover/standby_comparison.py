"""Finds out whether a standby has WAL that its primary lacks.

A primary with an old disk or a damaged WAL soon writes new WAL at the same positions, so comparing
positions is not enough.
"""

import asyncio
import struct
from enum import Enum, auto

from tenantshift.postgres.sql.hosts import PrimaryHost
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.sql.wal_positions import parse_history

POLL_INTERVAL_SECONDS = 0.1
REPLAY_TIMEOUT_SECONDS = 3.0

_REPLAY_QUERY = """
SELECT (pg_last_wal_replay_lsn() - '0/0')::int8, (pg_last_wal_receive_lsn() - '0/0')::int8, EXISTS (
    SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
    AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'))
"""
_SEGMENT_TIMELINE_QUERY = "SELECT left(max(name), 8) FROM pg_ls_waldir() WHERE length(name) = 24"
_FLUSH_QUERY = "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8"
_WAL_FILE_QUERY = "SELECT * FROM pg_walfile_name_offset('0/0'::pg_lsn + %s::numeric)"
_WAL_BYTES_QUERY = "SELECT pg_read_binary_file('pg_wal/' || %s, %s, %s, true)"
_PAGE_BYTES = 8192
_MIN_SEGMENT_BYTES = 1 << 20
_RECORD_HEADER = struct.Struct("<IIQ")  # xl_tot_len, xl_xid, xl_prev
_MAX_RECORD_BYTES = 1 << 30


class ComparisonResult(Enum):
    CURRENT = auto()  # The primary has all of its WAL that matters.
    UNKNOWN = auto()
    AHEAD = auto()
    OVERWRITTEN = auto()  # It has replayed WAL that the primary lacks, and then lost that WAL.


async def read_timeline_ends(primary: SqlSession, timeline: int) -> dict[int, int]:
    """Return the LSN at which each ancestor of `timeline` ended."""
    query = f"SELECT pg_read_binary_file('pg_wal/{timeline:08X}.history', 0, 1 << 24, true)"
    return parse_history((await primary.fetch_value(query) or b"").decode(errors="replace"))


class StandbyComparison:
    """`sender` is a replication connection to the standby, because no function has its timeline."""

    def __init__(
        self, primary: SqlSession, host: PrimaryHost, standby: SqlSession, sender: SqlSession
    ) -> None:
        self._primary = primary
        self._timeline = host.timeline
        self._system_identifier = host.system_identifier % 2**64  # SQL has it as a signed number.
        self._standby = standby
        self._sender = sender

    async def compare_wal(self, first_timeline: int) -> ComparisonResult:
        """Ignore the WAL of timelines before `first_timeline`, which another primary wrote."""
        if int(await self._sender.fetch_value("IDENTIFY_SYSTEM")) != self._system_identifier:
            return ComparisonResult.CURRENT  # It is from before an upgrade, and cannot stream.
        timelines = replay_timeline, receive_timeline = await self._read_timelines()
        if replay_timeline > self._timeline:
            return ComparisonResult.AHEAD  # It follows another primary.
        if receive_timeline < first_timeline:
            return ComparisonResult.CURRENT
        ((replay_lsn, receive_lsn, is_waiting),) = await self._standby.fetch_rows(_REPLAY_QUERY)
        if await self._read_timelines() != timelines:
            return ComparisonResult.UNKNOWN
        if receive_lsn and replay_lsn % _MIN_SEGMENT_BYTES == 0:
            replay_lsn = min(replay_lsn, receive_lsn)  # Replay skips a switched segment's padding.
        ends = await read_timeline_ends(self._primary, self._timeline)
        ends[self._timeline] = await self._primary.fetch_value(_FLUSH_QUERY)

        if replay_timeline >= first_timeline:
            if await self._is_wal_missing(ends, replay_timeline, replay_lsn):
                return ComparisonResult.AHEAD
            if replay_lsn < ends[replay_timeline] and await self._rejects_received_wal(replay_lsn):
                return ComparisonResult.OVERWRITTEN
        if (receive_lsn or 0) > replay_lsn and await self._is_wal_missing(
            ends, receive_timeline, receive_lsn
        ):
            # A promotion discards an incomplete record, which a sender splits at a page boundary.
            if receive_timeline == self._timeline or receive_lsn % _PAGE_BYTES:
                return ComparisonResult.AHEAD
            return ComparisonResult.CURRENT if is_waiting else ComparisonResult.UNKNOWN
        # After its start, a standby requests WAL only once it has replayed all of its own.
        return ComparisonResult.CURRENT if receive_lsn or is_waiting else ComparisonResult.UNKNOWN

    async def _read_timelines(self) -> tuple[int, int]:
        """Return the timelines of the last replayed and the last received WAL."""
        ((_, replay_timeline, *_),) = await self._sender.fetch_rows("IDENTIFY_SYSTEM")
        segment_timeline = int(await self._standby.fetch_value(_SEGMENT_TIMELINE_QUERY), 16)
        return int(replay_timeline), max(
            int(replay_timeline), min(segment_timeline, self._timeline)
        )

    async def _is_wal_missing(self, ends: dict[int, int], timeline: int, end_lsn: int) -> bool:
        """Compare the page before `end_lsn` too, if both instances have its file."""
        if end_lsn > ends.get(timeline, 0):
            return True
        if end_lsn % _MIN_SEGMENT_BYTES == 0:
            return False
        ((file_name, last_offset),) = await self._primary.fetch_rows(_WAL_FILE_QUERY, end_lsn - 1)
        byte_count = min(last_offset + 1, _PAGE_BYTES)

        async def read_page(session: SqlSession, file_timeline: int) -> bytes | None:
            name = f"{file_timeline:08X}{file_name[8:]}"
            arguments = name, last_offset + 1 - byte_count, byte_count
            page: bytes | None = await session.fetch_value(_WAL_BYTES_QUERY, *arguments)
            return page

        # A timeline's first segment begins with a copy of its parent's last.
        for file_timeline in sorted(item for item in ends if item >= timeline):
            if expected := await read_page(self._primary, file_timeline):
                return await read_page(self._standby, timeline) not in (None, expected)
        return False

    async def _rejects_received_wal(self, replay_lsn: int) -> bool:
        """Streaming overwrites the standby's WAL, which then has no record at `replay_lsn`."""
        poll_count = int(REPLAY_TIMEOUT_SECONDS / POLL_INTERVAL_SECONDS)
        active_count = 0  # The startup process of a blocked standby also runs, for each retry.
        for _ in range(poll_count):
            ((lsn, receive_lsn, is_waiting),) = await self._standby.fetch_rows(_REPLAY_QUERY)
            active_count += not is_waiting
            if (
                active_count > poll_count // 2
                or not lsn == replay_lsn < (receive_lsn or 0)
                or await self._may_be_incomplete_record(replay_lsn, receive_lsn)
            ):
                return False
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return True

    async def _may_be_incomplete_record(self, start_lsn: int, end_lsn: int) -> bool:
        """A sender splits a record only at a page boundary."""
        if end_lsn % _PAGE_BYTES:
            return False
        if not 0 < start_lsn % _PAGE_BYTES <= _PAGE_BYTES - _RECORD_HEADER.size:
            return True  # A page header interrupts the record header.
        ((file_name, offset),) = await self._primary.fetch_rows(_WAL_FILE_QUERY, start_lsn)
        arguments = file_name, offset, _RECORD_HEADER.size
        header = await self._primary.fetch_value(_WAL_BYTES_QUERY, *arguments)
        if header is None:
            return True
        record_bytes, _, previous_lsn = _RECORD_HEADER.unpack(header)
        is_header = 0 < start_lsn - previous_lsn < _MAX_RECORD_BYTES
        return bool(is_header and end_lsn - start_lsn < 2 * record_bytes)  # with its page headers
