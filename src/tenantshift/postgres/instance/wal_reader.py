"""Reads an instance's role and WAL position, and tracks whether its disk is known to be current."""

import asyncio
import contextlib
import os
import signal
from collections.abc import AsyncIterator, Callable, Collection
from datetime import datetime
from pathlib import Path

from msgspec.structs import replace

from tenantshift.postgres.instance.quorum_restriction import end_restriction, restrict_quorum
from tenantshift.postgres.instance.settings import WalState
from tenantshift.postgres.sql.hosts import close_after_timeout
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.postgres.sql.wal_positions import (
    format_lsn,
    parse_history,
    parse_lsn,
    parse_upstream,
)
from tenantshift.postgres.state.standbys import LEAVE_FORK_SEGMENT, STREAMING_STANDBY_CONDITION
from tenantshift.protocol.postgres import SUPERUSER_ROLE, format_connection_url
from tenantshift.runtime.credentials import Credentials

QUERY_TIMEOUT_SECONDS = 2.0

_STATE_QUERY = """
SELECT pg_postmaster_start_time(), NOT pg_is_in_recovery(), current_setting('primary_conninfo'),
    sender_host || ':' || sender_port, coalesce(status = 'streaming', false), EXISTS (
        SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
        AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')), pid,
    current_setting('synchronous_standby_names')
FROM (SELECT) one_row LEFT JOIN pg_stat_wal_receiver ON true
"""
_PRIMARY_POSITION_QUERY = f"""
SELECT left(pg_walfile_name(lsn), 8), lsn::text, ARRAY(
    SELECT flush_lsn::text FROM pg_stat_get_wal_senders() w
    WHERE {STREAMING_STANDBY_CONDITION})
FROM pg_current_wal_flush_lsn() lsn
"""
_RECEIVER_POSITION_QUERY = """
SELECT received_tli, greatest(flushed_lsn, pg_last_wal_replay_lsn())::text
FROM pg_stat_wal_receiver WHERE status = 'streaming'
"""
_IS_SEGMENT_REMOVED_QUERY = """
SELECT NOT EXISTS (
    SELECT FROM pg_ls_waldir() WHERE substr(name, 9) = substr(pg_walfile_name('{lsn}'), 9))
"""
_HISTORY_QUERY = """
SELECT pg_read_file('pg_wal/' || left(name, 8) || '.history', 0, 1e8::int8, true)
FROM pg_walfile_name(pg_current_wal_insert_lsn()) name
"""
_INCARNATION_QUERY = "SELECT max((assignment ->> 'incarnation')::int) FROM tenantshift.server"
_TABLESPACES_QUERY = """
SELECT location,
    concat_ws('_', 'PG', current_setting('server_version_num')::int / 10000, catalog_version_no)
FROM pg_tablespace, pg_tablespace_location(oid) location, pg_control_system()
WHERE starts_with(location, '/')
"""
_PROVIDE_SLOT = """
SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
WHERE slot_name = {name} AND NOT active AND (wal_status = 'lost' OR restart_lsn IS NULL);
SELECT pg_create_physical_replication_slot({name}, true)
WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = {name})
"""


class WalReader:
    def __init__(self, sql_address: str, get_credentials: Callable[[], Credentials]) -> None:
        self._sql_address = sql_address
        self._get_credentials = get_credentials
        self._has_earlier_password = False  # at the latest login to this instance
        self._lock = asyncio.Lock()
        self._session: SqlSession | None = None
        self._start_time: datetime | None = None
        self._is_verified = False
        self._verification_target: WalState | None = None
        self._position: tuple[int, int] | None = None
        self._first_primary_lsn = 0
        self._has_had_follower = False
        self.get_offline_state: Callable[[], WalState | None] = lambda: None
        self.position_since = 0.0
        """When `read_state` first returned the current position, in the event loop's clock."""

    def close(self) -> None:
        if self._session:
            self._session.close()
            self._session = None

    async def read_state(self) -> WalState | None:
        async with self._lock:
            try:
                self._session = self._session or await self._connect(self._sql_address)
                with close_after_timeout(self._session, QUERY_TIMEOUT_SECONDS):
                    state = await self._query_state(self._session)
            except (SessionLostError, SqlError):
                self.close()
                return self.get_offline_state()
            if state.position != self._position:
                self._position = state.position
                self.position_since = asyncio.get_running_loop().time()
            target = self._verification_target
            self._is_verified |= state.is_primary or (
                target is not None
                and state.is_streaming
                and state.timeline == target.timeline
                and state.replay_lsn >= target.flush_lsn
            )
            return replace(state, is_verified=self._is_verified)

    def set_verification_target(self, primary: WalState) -> None:
        """`primary` must have been read after the last call of `read_state`."""
        target = self._verification_target
        if target is None or target.timeline != primary.timeline:
            self._verification_target = primary

    async def change_setting(self, name: str, value: str) -> None:
        """Do nothing if PostgreSQL does not answer."""
        await self.reload_configuration(f"ALTER SYSTEM SET {name} = {quote_literal(value)}")

    async def reload_configuration(self, preceding_statement: str = "SELECT") -> bool:
        """Return False if PostgreSQL does not answer."""
        with (
            contextlib.suppress(SessionLostError, SqlError),
            contextlib.closing(await self._connect(self._sql_address)) as session,
            close_after_timeout(session, QUERY_TIMEOUT_SECONDS),
        ):
            await session.execute(preceding_statement)
            await session.execute("SELECT pg_reload_conf()")
            return True
        return False

    async def restrict_quorum(self, configured: str, names: Collection[str] | None) -> None:
        async with self._open_session(self._sql_address) as session:
            await restrict_quorum(session, configured, names)

    async def identify_system(self, sql_address: str) -> tuple[int, str]:
        """Return the timeline and the end of the WAL. No SQL function has them on a standby."""
        async with self._open_session(sql_address, replication="true") as session:
            ((_, timeline, lsn, _),) = await session.fetch_rows("IDENTIFY_SYSTEM")
        return timeline, lsn

    async def read_history(self, sql_address: str) -> str:
        """Return the history file of the primary at `sql_address`."""
        async with self._open_session(sql_address) as session:
            return await session.fetch_value(_HISTORY_QUERY) or ""

    async def has_removed_wal(self, sql_address: str, lsn: int) -> bool:
        """Return whether the primary at `sql_address` no longer has the WAL that follows `lsn`."""
        async with self._open_session(sql_address) as session:
            query = _IS_SEGMENT_REMOVED_QUERY.format(lsn=format_lsn(lsn + 1))
            return bool(await session.fetch_value(query))

    async def can_stream_from(self, sql_address: str, own: WalState, timeline: int) -> bool:
        """Return whether the primary, which is on `timeline`, has the WAL that follows `own`."""
        if own.timeline > timeline:
            return False
        if own.timeline < timeline:
            fork_lsns = parse_history(await self.read_history(sql_address))
            if own.replay_lsn > fork_lsns.get(own.timeline, 0):
                return False
        return not await self.has_removed_wal(sql_address, own.replay_lsn)

    async def has_missed_password_change(self, primary_address: str) -> bool:
        """Return whether the primary accepts the stored password, but this instance does not."""
        for sql_address in (self._sql_address, primary_address):
            if self._has_earlier_password:
                try:
                    (await self._connect(sql_address)).close()
                except SessionLostError:
                    return False
        return self._has_earlier_password

    async def provide_slot(self, sql_address: str, name: str) -> None:
        with contextlib.suppress(SqlError):  # Patroni can create it concurrently.
            async with self._open_session(sql_address) as session:
                await session.execute(_PROVIDE_SLOT.format(name=quote_literal(name)))

    async def list_tablespace_directories(self, sql_address: str) -> list[Path]:
        async with self._open_session(sql_address) as session:
            return [Path(*row) for row in await session.fetch_rows(_TABLESPACES_QUERY)]

    async def read_incarnation(self) -> int:
        """Return the server's incarnation, or 0 if no agent has stored one."""
        async with self._open_session(self._sql_address) as session:
            if await session.fetch_value("SELECT to_regclass('tenantshift.server') IS NULL"):
                return 0
            return await session.fetch_value(_INCARNATION_QUERY) or 0

    @contextlib.asynccontextmanager
    async def open_database(self, oid: int, options: str) -> AsyncIterator[SqlSession | None]:
        """Yield a session without a timeout in this instance's database `oid`, if that exists."""
        async with self._open_session(self._sql_address) as session:
            name = await session.fetch_value(
                f"SELECT min(datname) FROM pg_database WHERE oid = {oid}"
            )
        if name is None:
            yield None
            return
        session = await self._connect(self._sql_address, dbname=name, options=options)
        with contextlib.closing(session):
            yield session

    @contextlib.asynccontextmanager
    async def open_own_session(self) -> AsyncIterator[SqlSession]:
        """Yield a session without a timeout in this instance's maintenance database."""
        with contextlib.closing(await self._connect(self._sql_address)) as session:
            yield session

    @contextlib.asynccontextmanager
    async def _open_session(self, sql_address: str, **parameters: str) -> AsyncIterator[SqlSession]:
        session = await self._connect(sql_address, **parameters)
        with contextlib.closing(session), close_after_timeout(session, QUERY_TIMEOUT_SECONDS):
            yield session

    async def _connect(self, sql_address: str, **parameters: str) -> SqlSession:
        url = format_connection_url(SUPERUSER_ROLE, [sql_address], "postgres")
        defaults = {"conninfo": url, "connect_timeout": 2, "client_encoding": "UTF8"}
        credentials, is_own = self._get_credentials(), sql_address == self._sql_address
        current = password = credentials.passwords[SUPERUSER_ROLE]
        # A promotion needs the position of a standby that has not replayed `ALTER ROLE` yet.
        remaining = list(credentials.earlier_superuser_passwords if is_own else ())
        while True:
            try:
                session = await SqlSession.connect({**defaults, "password": password, **parameters})
            except SessionLostError as error:
                if not (remaining and "password authentication failed" in str(error)):
                    raise
                password = remaining.pop()
            else:
                if is_own:
                    self._has_earlier_password = password != current
                return session

    async def _query_state(self, session: SqlSession) -> WalState:
        """The position is read last, so it is final if the standby was already detached."""
        ((*row, standby_names),) = await session.fetch_rows(_STATE_QUERY)
        start_time, is_primary, conninfo, sender, is_streaming, is_waiting_for_wal, pid = row
        if start_time != self._start_time:
            self._start_time, self._is_verified, self._verification_target = start_time, False, None
            self._position, self._first_primary_lsn, self._has_had_follower = None, 0, False
        if is_primary:
            if not self._first_primary_lsn:
                await session.execute(LEAVE_FORK_SEGMENT)
            ((timeline, text, follower_lsns),) = await session.fetch_rows(_PRIMARY_POSITION_QUERY)
            lsn = parse_lsn(text)
            self._first_primary_lsn = self._first_primary_lsn or lsn
            follower_count = sum(parse_lsn(t) >= self._first_primary_lsn for t in follower_lsns)
            self._has_had_follower |= follower_count > 0
            await end_restriction(session, standby_names, follower_count)
            return WalState(
                is_primary=True,
                timeline=int(timeline, 16),
                flush_lsn=lsn,
                replay_lsn=lsn,
                has_had_follower=self._has_had_follower,
            )
        if is_streaming:
            await end_restriction(session, standby_names, None)
        replay_lsn = await session.fetch_value("SELECT pg_last_wal_replay_lsn()::text")
        rows = await session.fetch_rows(_RECEIVER_POSITION_QUERY)
        timeline, flush_lsn = rows[0] if rows else await self.identify_system(self._sql_address)
        configured = parse_upstream(conninfo)
        if sender and sender != configured and not is_streaming:
            # The idle WAL receiver of a diverged standby ignores a new `primary_conninfo`.
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        return WalState(
            is_primary=False,
            timeline=timeline,
            flush_lsn=parse_lsn(flush_lsn),
            replay_lsn=parse_lsn(replay_lsn),
            is_streaming=is_streaming,
            is_waiting_for_wal=is_waiting_for_wal,
            upstream_addresses=frozenset(filter(None, (configured, sender))),
        )
