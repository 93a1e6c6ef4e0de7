"""Reads a temporary logical replication slot, from one snapshot to the next."""

import asyncio
import secrets
import struct
import time
from collections import deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tenantshift.concurrency.tasks import cancel_tasks, discard_future
from tenantshift.postgres.schema.stamp import SchemaChangedError
from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.sql.binary_copy import fetch_fields, format_copy_out
from tenantshift.postgres.sql.server import POLL_INTERVAL_SECONDS, PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.transfer.change_parser import ChangeParser
from tenantshift.postgres.transfer.changes import ChangeSet
from tenantshift.protocol.errors import TransferInterruptedError

BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
SLOT_PREFIX = "tenantshift_"
MAX_SLOT_ATTEMPTS = 3
LARGE_TRANSACTION_ROW_COUNT = 100_000
READ_AHEAD_INTERVAL_SECONDS = 0.02
MIN_BUSY_MESSAGE_COUNT = 100
"""After fewer messages, reading ahead sleeps instead of waking up for each transaction."""

_LOCK_TIMEOUT_SQLSTATE = "55P03"
_NO_FREE_SLOT_SQLSTATE = "53400"

_STREAMED_COMMIT = b"committing streamed transaction TXN "
# PostgreSQL would spill a transaction beyond `logical_decoding_work_mem` to one file for each
# subtransaction. With `stream-changes` it sends the transaction instead, but without its rows.
_OPTIONS = """("skip-empty-xacts" 'on', "stream-changes" 'on')"""
_RAISE_MEMORY_LIMIT = """
SELECT set_config(name, '64MB', false) FROM pg_settings
WHERE name = 'logical_decoding_work_mem' AND setting::int < 65536
"""
_SCHEMA_VERSIONS_QUERY = """
SELECT oid::regnamespace::text, concat(oid, ' ', xmin) FROM pg_namespace WHERE nspname !~ '^pg_'
"""
_NEXT_XID_QUERY = "SELECT pg_snapshot_xmax(pg_current_snapshot())::xid::text"
_RECENT_DDL_QUERY = """
WITH temporary AS (SELECT oid FROM pg_class WHERE relpersistence = 't')
SELECT true FROM (
    SELECT xmin FROM pg_class WHERE relpersistence <> 't'
    UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid NOT IN (TABLE temporary)
    UNION ALL SELECT xmin FROM pg_index WHERE indrelid NOT IN (TABLE temporary)
    UNION ALL SELECT xmin FROM pg_type WHERE NOT pg_is_other_temp_schema(typnamespace)
    UNION ALL SELECT xmin FROM pg_namespace WHERE nspname !~ '^pg_'
    UNION ALL SELECT xmin FROM pg_enum
) versions WHERE age(xmin) BETWEEN 1 AND age(xid '{}') LIMIT 1
"""
_FLUSH_QUERY = """
SELECT true FROM set_config('synchronous_commit', 'local', true),
    pg_logical_emit_message(true, 'tenantshift', '')
"""
_STATUS_QUERY = """
SELECT current_setting('synchronous_standby_names'),
    pg_snapshot_xmin(pg_current_snapshot())::text::int8
"""
_LATER_XID_QUERY = "SELECT pg_current_xact_id()::text::int8"
_WAL_DATA_HEADER = struct.Struct("!cQQQ")
_MESSAGE_POSITION = struct.Struct("!xQ")  # also of a keepalive
_STATUS_UPDATE = struct.Struct("!cQQQQ?")
_OLDEST_WRITER_QUERY = """
SELECT description FROM (
    SELECT backend_xid, format('the transaction of pid %s in database %I', pid, datname)
    FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND datname IS NOT NULL
    UNION ALL SELECT transaction, format('prepared transaction %L', gid) FROM pg_prepared_xacts
) writers(xid, description) ORDER BY age(xid) DESC LIMIT 1
"""
_OWN_WRITERS_QUERY = """
SELECT backend_xid::text::int8 FROM pg_stat_activity WHERE datname = %s AND backend_xid IS NOT NULL
UNION ALL SELECT transaction::text::int8 FROM pg_prepared_xacts WHERE database = %s
"""


def build_plugin_permission(plugins: Sequence[str]) -> str:
    """Since 15.19, 16.15, 17.11 and 18.6, even a superuser's session uses only listed plugins."""
    return (
        f"SELECT set_config('output_plugin_libraries', '{', '.join(plugins)}', false) "
        "WHERE current_setting('output_plugin_libraries', true) IS NOT NULL "
        "AND has_parameter_privilege('output_plugin_libraries', 'SET')"
    )


class TransactionSnapshot(NamedTuple):
    next_xid: int
    running_xids: frozenset[int]

    @classmethod
    def parse(cls, text: str) -> "TransactionSnapshot":
        _, next_xid, running_xids = text.split(":")
        return cls(int(next_xid), frozenset(int(xid) for xid in running_xids.split(",") if xid))

    def includes(self, xid: int) -> bool:
        """Whether the transaction had ended. Only the low 32 bits of `xid` are significant."""
        age = (self.next_xid - xid) % 2**32
        return 0 < age < 2**31 and self.next_xid - age not in self.running_xids


class ChangeStream:
    """The slot needs no publication, and PostgreSQL drops it when its session ends."""

    def __init__(self, server: PostgresServer, walsender: SqlSession) -> None:
        self._server = server
        self._walsender = walsender
        self.slot_name = SLOT_PREFIX + secrets.token_hex(8)
        self.is_started = False
        self.obstacle = ""
        """Why the last attempt to start failed."""
        self.change_count = 0
        """An estimate of the number of written rows that the stream has delivered."""
        self._schema_versions: set[tuple[str, str]] = set()
        self._consumed_lsn = self._recorded_lsn = 0
        self._unconfirmed: deque[tuple[int, int]] = deque()
        """Consumed positions, each with a transaction ID above those of all earlier commits."""
        self._barrier = ""
        self._messages: list[memoryview] = []
        self._reading_ahead: asyncio.Task[None] | None = None
        self._destination: ChangeSet | None = None  # of the transaction that is being read
        self._awaited_xids: deque[int] = deque()
        """Transactions that the stream will not deliver again. The next snapshot includes them."""
        self._deferred_changes: ChangeSet | None = None
        self._snapshot = self._previous_snapshot = TransactionSnapshot(0, frozenset())

    @property
    def covers_previous_snapshot(self) -> bool:
        return self._previous_snapshot.next_xid > 0

    async def try_start(self, timeout_seconds: float) -> None:
        """Set `is_started`, or else `obstacle`.

        Creating a slot waits for the open write transactions of all databases, for at most
        `timeout_seconds` each.
        """
        timeout = f"SET lock_timeout = {int(timeout_seconds * 1000)}"
        await self._walsender.execute(timeout, build_plugin_permission(["test_decoding"]))
        try:
            if not await self._create_slot():
                self.obstacle = "tables are altered or truncated whenever a slot is being created"
                return
        except SqlError as error:
            if error.sqlstate == _LOCK_TIMEOUT_SQLSTATE:
                writers = await self._server.fetch_column(_OLDEST_WRITER_QUERY)
                writer = next(iter(writers), "a transaction")
                self.obstacle = f"a replication slot cannot be created before {writer} ends"
            elif error.sqlstate == _NO_FREE_SLOT_SQLSTATE:
                self.obstacle = str(error)
            else:
                raise
            return
        await self._walsender.execute("SET lock_timeout = 0", _RAISE_MEMORY_LIMIT)
        await self._walsender.start_copy(
            f"START_REPLICATION SLOT {self.slot_name} LOGICAL 0/0 {_OPTIONS}"
        )
        # A commit that precedes the slot stays invisible while it waits for a standby.
        database = self._walsender.info.dbname
        self._awaited_xids += await self._server.fetch_column(
            _OWN_WRITERS_QUERY, database, database
        )
        self.is_started = True

    async def _create_slot(self) -> bool:
        """PostgreSQL can decode with catalogs that lack a change made while it creates a slot."""
        for _ in range(MAX_SLOT_ATTEMPTS):
            next_xid = await self._walsender.fetch_value(_NEXT_XID_QUERY)
            self._schema_versions = set(await self._walsender.fetch_rows(_SCHEMA_VERSIONS_QUERY))
            await self._walsender.execute(
                f"CREATE_REPLICATION_SLOT {self.slot_name} TEMPORARY "
                "LOGICAL test_decoding (SNAPSHOT 'nothing')"
            )
            if not await self._walsender.fetch_value(_RECENT_DDL_QUERY.format(next_xid)):
                return True
            await self._walsender.execute(f"DROP_REPLICATION_SLOT {self.slot_name}")
        return False

    async def check_schema_names(self, session: SqlSession) -> None:
        """Run in the first snapshot. A change has the name that its table had at that time.

        Unlike a table, a schema can be renamed while a transaction that wrote to it is open.
        """
        if self.is_started:
            versions = set(await session.fetch_rows(_SCHEMA_VERSIONS_QUERY))
            for name, _ in sorted(versions - self._schema_versions):
                raise SchemaChangedError(f"schema {name}")

    async def begin_snapshot(self, session: SqlSession, query: str = "SELECT ''") -> bytes:
        """Open the transaction whose snapshot `read_changes` catches up with.

        Return the text value of `query`, which shares the round trip.
        """
        await self._stop_reading_ahead()
        while True:
            # This message follows the commit of every transaction in the snapshot.
            self._barrier = secrets.token_hex(16)
            barrier = f"pg_logical_emit_message(false, 'tenantshift', '{self._barrier}')"
            statement = format_copy_out(f"SELECT pg_current_snapshot()::text, ({query}), {barrier}")
            ((text, value, _),) = await fetch_fields(session, BEGIN_SNAPSHOT, statement)
            snapshot = TransactionSnapshot.parse(text.decode())
            if all(map(snapshot.includes, self._awaited_xids)):
                break
            await session.execute("ROLLBACK")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        self._awaited_xids.clear()
        self._previous_snapshot, self._snapshot = self._snapshot, snapshot
        return value

    def discard_snapshot(self) -> None:
        """Reverse the last `begin_snapshot`, whose changes have not been read."""
        self._snapshot = self._previous_snapshot

    async def read_changes(self, tables: Mapping[str, SqlTable]) -> ChangeSet:
        """Return exactly the changes that the current snapshot adds to the previous one."""
        # Only flushed WAL is decoded, and the snapshot's transaction does not commit yet.
        await self._server.fetch_column(_FLUSH_QUERY)
        changes = self._deferred_changes or ChangeSet(tables)
        self._deferred_changes = ChangeSet(tables)
        parser = ChangeParser(tables, self._walsender.info.encoding)
        while not self._parse_messages(parser, changes):
            await self._receive_messages()
        self.read_ahead(tables)
        return changes

    def read_ahead(self, tables: Mapping[str, SqlTable]) -> None:
        """Collect the next round's changes until its `begin_snapshot`, which also releases WAL.

        Nothing that the current snapshot includes may still be needed.
        """

        async def read_messages() -> None:
            parser = ChangeParser(tables, self._walsender.info.encoding)
            while True:
                if len(self._messages) < MIN_BUSY_MESSAGE_COUNT:
                    await asyncio.sleep(READ_AHEAD_INTERVAL_SECONDS)
                started_at = time.monotonic()
                self._parse_messages(parser, None)
                # Under a backlog, each of the round's short steps would wait for one more batch.
                await asyncio.sleep(time.monotonic() - started_at)
                await self._receive_messages()

        self._deferred_changes = self._deferred_changes or ChangeSet(tables)
        self._reading_ahead = asyncio.create_task(read_messages())
        self._reading_ahead.add_done_callback(discard_future)

    async def _stop_reading_ahead(self) -> None:
        if task := self._reading_ahead:
            await cancel_tasks(task)
            self._reading_ahead = None
            if not task.cancelled():
                task.result()

    def _parse_messages(self, parser: ChangeParser, changes: ChangeSet | None) -> bool:
        """Consume the received messages. Return True at the barrier that ends `changes`."""
        messages, self._messages = self._messages, []
        for index, message in enumerate(messages):
            line = message[_WAL_DATA_HEADER.size :].tobytes()  # A keepalive is shorter.
            if line.startswith(b"table "):
                if self._destination:
                    self.change_count += 1
                    parser.add_change(self._destination, line)
                continue
            self._consumed_lsn = max(self._consumed_lsn, *_MESSAGE_POSITION.unpack_from(message))
            if line.startswith(b"BEGIN "):
                xid = int(line.removeprefix(b"BEGIN "))
                self._destination = self._select_destination(xid, changes)
            elif line.startswith(_STREAMED_COMMIT):
                xid = int(line.removeprefix(_STREAMED_COMMIT))
                if destination := self._select_destination(xid, changes):
                    self.change_count += LARGE_TRANSACTION_ROW_COUNT
                    destination.invalidate_streamed_tables()
            elif changes and line.startswith(b"message:") and line.endswith(self._barrier.encode()):
                self._messages = messages[index + 1 :]
                return True
        return False

    def _select_destination(self, xid: int, changes: ChangeSet | None) -> ChangeSet | None:
        """Return the set for a committed transaction, or None if an earlier round has copied it."""
        if not self._snapshot.includes(xid):
            self._awaited_xids.append(xid)
            return self._deferred_changes
        return None if self._previous_snapshot.includes(xid) else changes

    async def _receive_messages(self) -> None:
        self._messages = await self._walsender.read_copy_messages()
        if not self._messages:
            raise TransferInterruptedError("the source ended the change stream")

    async def send_status(self) -> None:
        """Release the consumed WAL. Without these calls, `wal_sender_timeout` drops the slot.

        A receiver that reports a flush position counts as a synchronous standby if its name
        matches, as under `*`. It then reports only a position whose commits have all ended, so
        that it acknowledges none, and at once withdraws it.
        """
        if not self.is_started:
            return
        ((standby_names, oldest_xid),) = await self._server.fetch_rows(_STATUS_QUERY)
        lsn, ended_lsn = self._consumed_lsn, 0
        if "*" in standby_names and lsn > self._recorded_lsn:
            (later_xid,) = await self._server.fetch_column(_LATER_XID_QUERY)
            self._unconfirmed.append((lsn, later_xid))
            self._recorded_lsn = lsn
        ended = TransactionSnapshot(oldest_xid, frozenset())
        while self._awaited_xids and ended.includes(self._awaited_xids[0]):
            self._awaited_xids.popleft()
        while self._unconfirmed and self._unconfirmed[0][1] < oldest_xid:
            ended_lsn, _ = self._unconfirmed.popleft()
        flush_lsns = (ended_lsn, 0) if "*" in standby_names else (lsn,)
        self._walsender.send_copy_message(
            *(_STATUS_UPDATE.pack(b"r", lsn, flush, flush, 0, False) for flush in flush_lsns)
        )
