"""Follows a server's standbys while no primary commits, so that a promotion ends sooner.

Without it, a promotion is as safe, but takes the whole delay of promotion_delay.py, and is noticed
later. See journal/design/fast-failover.md.
"""

import asyncio
import contextlib
import math
import struct
from collections.abc import Callable, Mapping
from typing import Any

import psycopg
from psycopg.conninfo import conninfo_attempts_async

from tenantshift.concurrency.tasks import discard_future, gather_all
from tenantshift.postgres.failover.promotion_delay import (
    SETTING,
    build_interruption_command,
    is_interruptible,
)
from tenantshift.postgres.fencing.server_files import build_program_statement
from tenantshift.postgres.sql.hosts import (
    RETRY_INTERVAL_SECONDS,
    connect_with_timeout,
    format_address,
)
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS

POLL_INTERVAL_SECONDS = 0.05
FAST_POLLING_SECONDS = 60.0
"""A longer outage is polled at `RETRY_INTERVAL_SECONDS`."""
SILENCE_SECONDS = 1.0
RECONNECTION_SECONDS = 5.0
SESSION_SECONDS = 300.0

_PAGE_BYTES, _PAGE_HEADER_BYTES = 8192, 24
_CHECKPOINT_BYTES, _ALIGNED_CHECKPOINT_BYTES = 114, 120
# The length, transaction ID, flags, resource manager and redo position of a checkpoint record.
_unpack_checkpoint = struct.Struct("=II8xBB8xQ").unpack_from

_STATE_QUERY = """
SELECT pid, wait_event, (pg_last_wal_receive_lsn() - '0/0')::int8,
    (pg_last_wal_replay_lsn() - '0/0')::int8, EXISTS (SELECT FROM pg_stat_wal_receiver)
FROM pg_stat_activity WHERE backend_type = 'startup'
"""
_SEGMENT_BYTES_QUERY = "SELECT bytes_per_wal_segment FROM pg_control_init()"
_WAL_QUERY = """
SELECT pg_read_binary_file('pg_wal/' || max(name), %s, %s) FROM pg_ls_waldir()
WHERE substr(name, 9) = %s
"""


async def ends_with_shutdown(standby: SqlSession, end_lsn: int) -> bool:
    """Return whether the WAL record before `end_lsn` is the checkpoint of a clean shutdown."""
    start_lsn = end_lsn - _ALIGNED_CHECKPOINT_BYTES
    page_lsn = (end_lsn - 1) // _PAGE_BYTES * _PAGE_BYTES
    if is_split := start_lsn < page_lsn + _PAGE_HEADER_BYTES:
        start_lsn -= _PAGE_HEADER_BYTES
    segment_bytes = await standby.fetch_value(_SEGMENT_BYTES_QUERY)
    name = f"{start_lsn >> 32:08X}{(start_lsn & 0xFFFF_FFFF) // segment_bytes:08X}"
    byte_count = end_lsn - start_lsn
    data = await standby.fetch_value(_WAL_QUERY, start_lsn % segment_bytes, byte_count, name)
    if len(data or b"") < byte_count:  # It spans two segments.
        return False
    if is_split:
        data = data[: page_lsn - start_lsn] + data[page_lsn - start_lsn + _PAGE_HEADER_BYTES :]
    return _unpack_checkpoint(data) == (_CHECKPOINT_BYTES, 0, 0, 0, start_lsn)


class StandbyWatch:
    def __init__(
        self, get_parameters: Callable[[], Mapping[str, Any]], on_promotion: Callable[[], None]
    ) -> None:
        self._get_parameters = get_parameters
        self._on_promotion = on_promotion
        self._get_time = asyncio.get_running_loop().time
        self._task: asyncio.Task[None] | None = None
        self._started_at = self._reconnection_deadline = 0.0
        self._answer_times: dict[str, float] = {}  # by address

    def start(self) -> None:
        if self._task is None or self._task.done():
            self._started_at, self._answer_times = self._get_time(), {}
            self._task = asyncio.create_task(self._watch_hosts())
            self._task.add_done_callback(discard_future)

    def stop(self) -> None:
        if self._task:
            self._task.cancel()
            self._task, self._reconnection_deadline, self._answer_times = None, 0.0, {}

    def request_reconnections(self) -> None:
        """A refused standby waits for `wal_retrieve_retry_interval`, or for a reload."""
        self.start()
        self._reconnection_deadline = self._get_time() + RECONNECTION_SECONDS

    def is_silent(self, address: str) -> bool:
        """Return whether the host at `address` has long neither answered nor refused."""
        return self._get_time() - self._answer_times.get(address, math.inf) > SILENCE_SECONDS

    async def _watch_hosts(self) -> None:
        with contextlib.suppress(psycopg.Error):
            parameters = {**self._get_parameters(), "target_session_attrs": "standby"}
            attempts = await conninfo_attempts_async(parameters)
            await gather_all(map(self._watch_host, attempts if len(attempts) > 1 else ()))

    async def _watch_host(self, parameters: Mapping[str, Any]) -> None:
        address = format_address(parameters)
        self._answer_times[address] = self._get_time()
        while True:
            start_time = self._get_time()
            with contextlib.suppress(SessionLostError, SqlError):
                async with connect_with_timeout(parameters, SESSION_SECONDS) as standby:
                    await self._follow_recovery(standby, address)
            if self._get_time() - start_time < SILENCE_SECONDS:
                self._answer_times[address] = self._get_time()
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _follow_recovery(self, standby: SqlSession, address: str) -> None:
        """A lease begins before a commit that this standby has, and ends with the primary's run."""
        command = await standby.fetch_value(f"SHOW {SETTING}")
        position, lease_end, next_reload_time = None, 0.0, 0.0
        while rows := await standby.fetch_rows(_STATE_QUERY):
            ((pid, wait_event, receive_lsn, replay_lsn, has_receiver),) = rows
            self._answer_times[address] = now = self._get_time()
            if position != (position := (receive_lsn, replay_lsn)):
                lease_end = now + PRIMARY_LEASE_SECONDS
            if wait_event == "RecoveryEndCommand" and is_interruptible(command):
                if now > lease_end or await ends_with_shutdown(standby, replay_lsn):
                    await standby.execute(build_program_statement(build_interruption_command(pid)))
            elif not has_receiver and next_reload_time < now < self._reconnection_deadline:
                next_reload_time = now + RETRY_INTERVAL_SECONDS
                await standby.execute("SELECT pg_reload_conf()")
            is_recent = now - self._started_at < FAST_POLLING_SECONDS
            await asyncio.sleep(POLL_INTERVAL_SECONDS if is_recent else RETRY_INTERVAL_SECONDS)
        if not await standby.fetch_value("SELECT pg_is_in_recovery()"):
            self._on_promotion()
