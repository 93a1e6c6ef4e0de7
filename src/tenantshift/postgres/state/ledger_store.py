"""The agents' durable state: a log of ledger records, in the server that they manage."""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.records import HandoffCommitted, ImportActivated, ImportPrepared, Record
from tenantshift.handoff.state import LedgerState
from tenantshift.postgres.sql.quoting import quote_bytes, quote_literal
from tenantshift.postgres.sql.server import APPLICATION_NAME, POLL_INTERVAL_SECONDS, PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.sql.termination import format_is_terminable
from tenantshift.postgres.sql.wal_positions import parse_lsn
from tenantshift.postgres.state.migrations import (
    DATABASES_TABLE,
    DEPARTED_TENANTS_TABLE,
    migrate_schema,
)
from tenantshift.postgres.state.standbys import STREAMING_STANDBY_CONDITION
from tenantshift.protocol.errors import NotPrimaryError, UnsupportedVersionError
from tenantshift.protocol.membership import ServerAssignment
from tenantshift.protocol.types import LogPosition

FORMAT_VERSION = 3
RECORDS_PER_SNAPSHOT = 512
STANDBY_TIMEOUT_SECONDS = 2.5
MAX_STANDBY_WAIT_SECONDS = 10.0
"""A standby that makes progress is disconnected too, if it lacks a record for this long."""

_CUTOVER_RECORDS = ImportPrepared, HandoffCommitted, ImportActivated
"""A tenant's writes wait for these, so the next other record writes a snapshot that is due."""
_SCHEMA = f"""
CREATE SCHEMA tenantshift;
CREATE TABLE tenantshift.server (
    format_version int NOT NULL, assignment json NOT NULL, generation bigint NOT NULL,
    log_index bigint NOT NULL, snapshot bytea NOT NULL);
CREATE TABLE tenantshift.log (log_index bigint PRIMARY KEY, record bytea NOT NULL);
{DATABASES_TABLE};
CREATE TABLE tenantshift.footprints (
    database_oid oid PRIMARY KEY, file_count bigint NOT NULL, size_bytes bigint NOT NULL)
"""
_OLDER_SESSIONS_QUERY = rf"""
SELECT pid FROM pg_stat_activity
WHERE substring(application_name FROM '^{APPLICATION_NAME} (\d{{1,18}})$')::bigint < %s
"""
_NEXT_LOG_INDEX = "log_index = log_index + 1"
_STANDBYS_QUERY = f"""
SELECT lsn::text, pid::text, flush_lsn::text, (flush_lsn >= lsn)::text
FROM pg_stat_get_wal_senders() w, coalesce({{}}, pg_current_wal_flush_lsn()) lsn
WHERE {STREAMING_STANDBY_CONDITION}
"""
_TERMINATE_SENDER = f"""
SELECT pg_terminate_backend({{pid}})::text WHERE {format_is_terminable("{pid}")}
"""

_decode_record = msgspec.msgpack.Decoder(Record).decode


class StoredIdentity(NamedTuple):
    assignment: ServerAssignment
    position: LogPosition
    timeline: int | None = None  # on which that generation started; version 0.1.0 stored none


def _quote_assignment(assignment: ServerAssignment) -> str:
    return quote_literal(msgspec.json.encode(assignment).decode())


def _quote_encoded(value: object) -> str:
    return quote_bytes(msgspec.msgpack.encode(value))


async def read_identity(session: SqlSession) -> StoredIdentity | None:
    """Return None if no agent has managed the server."""
    if not await session.fetch_value("SELECT to_regclass('tenantshift.server')"):
        return None
    version = await session.fetch_value("SELECT format_version FROM tenantshift.server")
    if version > FORMAT_VERSION:
        raise UnsupportedVersionError(
            f"the schema tenantshift has format_version={version}: upgrade this agent"
        )
    query = "SELECT assignment::text, generation, log_index FROM tenantshift.server"
    ((assignment, *position),) = await session.fetch_rows(query)
    timeline = None
    if await session.fetch_value("SELECT to_regclass('tenantshift.timeline')"):
        timeline = await session.fetch_value("SELECT timeline FROM tenantshift.timeline")
    return StoredIdentity(
        msgspec.json.decode(assignment, type=ServerAssignment), LogPosition(*position), timeline
    )


async def start_generation(
    session: SqlSession,
    stored: StoredIdentity | None,
    assignment: ServerAssignment,
    generation: int,
    timeline: int,
    claim_statements: Sequence[str],
) -> None:
    """Compare and swap the generation. A new incarnation starts with an empty ledger."""
    statements = [*claim_statements]
    if stored:
        statements.append(_build_fenced_update(stored.position.generation, generation))
    disabled_oids = "{}"  # The roles of departed tenants survive a rebuild that does not erase.
    departed_tenants = None
    if stored and stored.assignment.incarnation != assignment.incarnation:
        if await session.fetch_value("SELECT to_regclass('tenantshift.roles')"):
            disabled_oids = await session.fetch_value(
                "SELECT ARRAY(SELECT role_oid::oid FROM tenantshift.roles WHERE is_disabled)::text"
            )
        if await session.fetch_value("SELECT to_regclass('tenantshift.departed_tenants')"):
            departed_tenants = await session.fetch_value(
                "SELECT json_agg(d)::text FROM tenantshift.departed_tenants d"
            )
        statements.append("DROP SCHEMA tenantshift CASCADE")
        stored = None
    if not stored:
        statements += [
            _SCHEMA,
            "INSERT INTO tenantshift.roles "
            f"SELECT unnest({quote_literal(disabled_oids)}::oid[]), true",
            DEPARTED_TENANTS_TABLE,
            "INSERT INTO tenantshift.departed_tenants SELECT * FROM json_populate_recordset("
            f"NULL::tenantshift.departed_tenants, {quote_literal(departed_tenants)})",
            f"INSERT INTO tenantshift.server VALUES ({FORMAT_VERSION}, "
            f"{_quote_assignment(assignment)}, {generation}, 0, {_quote_encoded(LedgerState())})",
        ]
    if not stored or stored.timeline != timeline:
        statements += [
            "CREATE TABLE IF NOT EXISTS tenantshift.timeline (timeline bigint NOT NULL)",
            "DELETE FROM tenantshift.timeline",
            f"INSERT INTO tenantshift.timeline VALUES ({timeline})",
        ]
    await session.commit_durably(*statements)


def _build_fenced_update(expected_generation: int, generation: int, *assignments: str) -> str:
    """With another stored generation, the statement violates NOT NULL and aborts its transaction.

    Each transaction is one message, so a paused agent never holds this row's lock.
    """
    fence = f"generation = CASE generation WHEN {expected_generation} THEN {generation} END"
    return f"UPDATE tenantshift.server SET {', '.join([fence, *assignments])}"


async def read_ledger(session: SqlSession) -> tuple[LocalLedger, int]:
    """Return the ledger and the index of its position."""
    ((snapshot, log_index, records),) = await session.fetch_rows(
        "SELECT snapshot, log_index, ARRAY(SELECT record FROM tenantshift.log ORDER BY log_index) "
        "FROM tenantshift.server"
    )
    ledger = LocalLedger(msgspec.msgpack.decode(snapshot, type=LedgerState))
    for record in records:
        ledger.replay_record(_decode_record(record))
    return ledger, log_index


class LedgerStore:
    """Uses one session for a whole generation.

    So a commit proves that the server has not crashed since the generation began, and it flushes
    the asynchronous commits of the agent's other sessions.
    """

    def __init__(
        self, session: SqlSession, ledger: LocalLedger, position: LogPosition, record_count: int = 0
    ) -> None:
        self._session = session
        self._record_count = record_count  # in `tenantshift.log`
        self._session_lock = asyncio.Lock()
        self._missed_lsns: dict[str, int] = {}
        """By PID: what a WAL sender lacked when the agent was not allowed to end it."""
        self.ledger = ledger
        self.position = position

    @classmethod
    async def open(cls, server: PostgresServer) -> "LedgerStore":
        """Fence the previous primary and load its ledger. Call `start_generation` first."""
        pids = await server.fetch_column(_OLDER_SESSIONS_QUERY, server.generation)
        await server.terminate_backends(pids)
        session = await server.open_session(server.maintenance_database)
        ledger, log_index = await read_ledger(session)
        await migrate_schema(session, ledger.state)
        record_count = await session.fetch_value("SELECT count(*) FROM tenantshift.log")
        store = cls(session, ledger, LogPosition(server.generation, log_index), record_count)
        await store._wait_for_standbys(await store._fetch_rows(_STANDBYS_QUERY.format("NULL")))
        return store

    async def check_generation(self, server: PostgresServer) -> None:
        """Needs no other connection, but waits for a commit in progress."""
        async with self._session_lock:
            await server.check_generation(self._session)

    async def append_record(
        self, record: Record, effects: Sequence[str], is_preemptive: bool = False
    ) -> int:
        """Commit `record` with the statements `effects`, and return how many standbys have it.

        `SqlError` means that neither happened. For `is_preemptive`, see `preempt_blockers`.
        """
        generation = self.position.generation
        assignments, statements = [_NEXT_LOG_INDEX], [*effects]
        is_due = self._record_count >= RECORDS_PER_SNAPSHOT - 1
        if needs_snapshot := is_due and not isinstance(record, _CUTOVER_RECORDS):
            assignments.append(f"snapshot = {_quote_encoded(self.ledger.state)}")
            statements.append("DELETE FROM tenantshift.log")
        statements = [
            "SET LOCAL lock_timeout = 0",  # Only another commit of an agent locks this row.
            _build_fenced_update(generation, generation, *assignments),
            "SET LOCAL lock_timeout TO DEFAULT",
            *statements,
            f"INSERT INTO tenantshift.log SELECT log_index, {_quote_encoded(record)} "
            "FROM tenantshift.server",
        ]
        query = _STANDBYS_QUERY.format("NULL")
        async with self._session_lock:
            with self._session.preempt_blockers() if is_preemptive else contextlib.nullcontext():
                standbys = await self._session.commit_and_query(statements, query)
        standby_count = await self._wait_for_standbys(standbys)
        self._record_count = 1 if needs_snapshot else self._record_count + 1
        self.position = LogPosition(generation, self.position.index + 1)
        return standby_count

    async def advance_position(self, session: SqlSession) -> None:
        """Commit a position without a record. A disk that has it has every earlier commit.

        `session` is not the ledger's, so this may run concurrently with `append_record`.
        """
        generation = self.position.generation
        await session.commit_durably(_build_fenced_update(generation, generation, _NEXT_LOG_INDEX))
        self.position = LogPosition(generation, self.position.index + 1)

    async def store_assignment(self, assignment: ServerAssignment) -> None:
        generation, value = self.position.generation, _quote_assignment(assignment)
        async with self._session_lock:
            await self._session.commit_durably(
                _build_fenced_update(generation, generation, f"assignment = {value}")
            )

    async def _fetch_rows(self, query: str) -> Sequence[Sequence[str]]:
        try:
            async with self._session_lock:
                return await self._session.fetch_rows(query)
        except SqlError as error:  # It must not look like a refusal of the committed record.
            raise NotPrimaryError(f"cannot confirm the standbys: {error}") from None

    async def _wait_for_standbys(self, rows: Sequence[Sequence[str]]) -> int:
        """Any streaming standby may be promoted, not only those of the synchronous quorum.

        One that makes no progress is disconnected, because `wal_sender_timeout` defaults to 60 s.
        `rows` is the result of `_STANDBYS_QUERY` directly after the commit.
        """
        first_seen_times: dict[tuple[str, str], float] = {}
        deadline = asyncio.get_running_loop().time() + MAX_STANDBY_WAIT_SECONDS
        while lagging := self._list_awaited_senders(rows):
            now = asyncio.get_running_loop().time()
            for pid, flush_lsn in lagging:
                stalled_seconds = now - first_seen_times.setdefault((pid, flush_lsn), now)
                is_late = stalled_seconds > STANDBY_TIMEOUT_SECONDS or now > deadline
                if is_late and not await self._fetch_rows(_TERMINATE_SENDER.format(pid=pid)):
                    self._missed_lsns[pid] = parse_lsn(rows[0][0])
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            rows = await self._fetch_rows(_STANDBYS_QUERY.format(quote_literal(rows[0][0])))
        return sum(has_it == "true" for *_, has_it in rows)

    def _list_awaited_senders(self, rows: Sequence[Sequence[str]]) -> list[tuple[str, str]]:
        """A sender that cannot be ended counts as disconnected, until it has caught up."""
        return [
            (pid, flush_lsn)
            for _, pid, flush_lsn, has_it in rows
            if has_it != "true" and parse_lsn(flush_lsn) >= self._missed_lsns.get(pid, 0)
        ]
