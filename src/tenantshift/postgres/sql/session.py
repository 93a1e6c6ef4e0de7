"""One connection of an agent, with settings that make text output exact and comparable."""

import asyncio
import contextlib
import hashlib
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Hashable,
    Iterator,
    Mapping,
    MutableMapping,
    Sequence,
)
from typing import Any, TypeVar

import psycopg
from psycopg import pq

from tenantshift.postgres.sql.catalog_text import escape_invalid_text
from tenantshift.postgres.sql.deferral import wait_for_deferral
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.runtime.libpq import (
    Connection,
    abort_connection,
    describe_error,
    open_connection,
    read_result,
    receive_input,
    require_replication,
    send_copy_data,
    send_query,
)

ResultT = TypeVar("ResultT")

COPY_CHUNK_BYTES = 256 << 10
PREPARE_THRESHOLD = 5
"""A query on the maintenance database is prepared after this many runs. Most take longer to plan
than to execute."""
PACED_COPY_BYTES = 32 << 10
LOCK_TIMEOUT_SECONDS = 5
"""Any role can hold a lock on a shared catalog. Only the sessions of a copy turn this off."""
LOCK_TIMEOUT_SQLSTATE = "55P03"
BLOCKED_SQLSTATE = "TS001"
"""Raised by the agents' own procedures, when another session outlasts their deadline."""
_CATALOG_CONFLICT_FUNCTIONS = ("simple_heap_update", "simple_heap_delete")  # They have no SQLSTATE.

# Python has no codec for this server encoding. Latin-1 returns any bytes to the server unchanged.
psycopg._encodings.py_codecs.setdefault(b"EUCTW", "iso8859-1")

_SETTINGS = {
    "search_path": "pg_catalog",
    "role": "none",
    "standard_conforming_strings": "on",
    "quote_all_identifiers": "off",
    "extra_float_digits": "3",
    "DateStyle": "ISO,MDY",
    "IntervalStyle": "postgres",
    "TimeZone": "UTC",
    "bytea_output": "hex",
    "lc_monetary": "C",
    "xmloption": "content",
    "array_nulls": "on",
    "transform_null_equals": "off",
    "row_security": "off",
    "default_tablespace": "",
    "default_table_access_method": "heap",
    "jit": "off",
    "synchronize_seqscans": "off",  # Two scans of a table then return its rows in the same order.
    "exit_on_error": "off",
    "constraint_exclusion": "off",
    "gin_fuzzy_search_limit": "0",
    "local_preload_libraries": "",
    "max_parallel_workers_per_gather": "0",
    "client_min_messages": "error",
    "default_transaction_read_only": "off",
    "default_transaction_isolation": r"read\ committed",
    "statement_timeout": "0",
    "lock_timeout": f"{LOCK_TIMEOUT_SECONDS}s",
    "idle_in_transaction_session_timeout": "0",
    "idle_session_timeout": "0",
    "wal_sender_timeout": "60s",
    # `commit_durably` turns this on, which also flushes every earlier commit.
    "synchronous_commit": "off",
}
SESSION_OPTIONS = " ".join(f"-c {name}={value}" for name, value in _SETTINGS.items())
"""Start-up options take precedence over the settings of a tenant's database."""
_DURABLE_SETTINGS = "SET LOCAL synchronous_commit = on", "SET LOCAL client_min_messages = warning"


def embed_bytes(text: bytes) -> str:
    """Return a part of a statement that reaches the server as exactly `text`.

    Python's codecs lack some characters of the server's encodings, so values are never decoded.
    """
    return text.decode("ascii", "surrogateescape")


class SqlError(RefusedError):
    """The server rejected a statement, which therefore had no effect."""

    sqlstate: str | None = None


class SqlBusyError(SqlError, UnavailableError):
    """Another session kept the statement from running, so a repetition may succeed."""

    code = UnavailableError.code
    http_status = UnavailableError.http_status
    retryable = True


class SessionLostError(UnavailableError):
    """The connection failed. A statement in progress may have committed."""


class ConnectionFailedError(SessionLostError):
    """No session was opened, so no statement ran. The server may only lack a free connection."""


class SqlSession:
    """Autocommit, and for one task at a time."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._pgconn = connection.pgconn
        self._operation_count = 0
        self._is_aborted = False
        self._prepared_names: set[str] = set()
        self.pace_copy: Callable[[int], Awaitable[None]] | None = None
        """`copy_in` awaits this with the size of each piece of its data."""
        self.watch_statement: Callable[[SqlSession], contextlib.AbstractContextManager[object]] = (
            contextlib.nullcontext
        )
        self.fetch_maintenance_rows: Callable[..., Awaitable[list[tuple[Any, ...]]]]
        """`PostgresServer.fetch_rows` of the server that has opened this session."""
        self.lock_holders = ""
        """Describes the transactions that the latest statement was seen to wait for."""
        self.is_preemptive = self._is_deferrable = False
        self.schema_results: MutableMapping[Hashable, Any] | None = None
        """The cache of `share_result`."""
        self.cleanup = contextlib.ExitStack()
        """`close` runs its callbacks."""
        self.info = connection.info
        self.pid = connection.info.backend_pid
        self.major_version = connection.info.server_version // 10_000
        self.is_superuser = connection.info.parameter_status("is_superuser") == "on"
        """Whether the role that logged in is a superuser."""

    @classmethod
    async def connect(cls, parameters: Mapping[str, Any], is_strict: bool = False) -> "SqlSession":
        """With `is_strict`, a result that is not valid UTF-8 is an error instead of escaped."""
        may_prepare = not (is_strict or "replication" in parameters)
        try:
            connection = await open_connection(
                prepare_threshold=PREPARE_THRESHOLD if may_prepare else None,
                **{"options": SESSION_OPTIONS, **parameters},
            )
        except psycopg.Error as error:
            cause = describe_error(error)
            raise ConnectionFailedError(f"cannot connect to PostgreSQL: {cause}") from None
        if not is_strict and connection.info.encoding == "utf-8":
            escape_invalid_text(connection)
        if parameters.get("replication") == "database":  # It has no extended query protocol.
            connection.cursor_factory = psycopg.AsyncClientCursor
        session = cls(connection)
        session._is_deferrable = is_strict
        try:
            # An older server would reject it as a start-up option. A physical walsender has no SQL.
            if session.major_version >= 17 and parameters.get("replication") != "true":
                await session.execute("SET transaction_timeout = 0")
        except BaseException:
            session.close()
            raise
        return session

    @property
    def is_idle(self) -> bool:
        return not self._is_aborted and self.info.transaction_status == pq.TransactionStatus.IDLE

    def compute_verifier(self, role: str, password: str) -> str:
        """Hash on the client, so that the password cannot reach the server's log."""
        return self._pgconn.encrypt_password(
            password.encode(), role.encode(), b"scram-sha-256"
        ).decode()

    def close(self) -> None:
        """Disconnect without waiting. An operation in progress fails with `SessionLostError`."""
        self._is_aborted = True
        self.cleanup.close()
        if not self._operation_count:
            self._pgconn.finish()
        else:
            abort_connection(self._connection)

    @contextlib.contextmanager
    def preempt_blockers(self) -> Iterator[None]:
        """Have the clients terminated whose locks delay a statement of the block.

        Only for a statement on which a tenant's availability or its single writer depends.
        """
        self.is_preemptive = True
        try:
            yield
        finally:
            self.is_preemptive = False

    def _build_rejection(self, error: psycopg.Error) -> SqlError:
        message = describe_error(error)
        if error.sqlstate == LOCK_TIMEOUT_SQLSTATE and self.lock_holders:
            message += f", waiting for {self.lock_holders}"
        is_busy = (
            error.sqlstate in (LOCK_TIMEOUT_SQLSTATE, BLOCKED_SQLSTATE)
            or error.diag.source_function in _CATALOG_CONFLICT_FUNCTIONS
        )
        rejection = SqlBusyError(message) if is_busy else SqlError(message)
        rejection.sqlstate = error.sqlstate
        return rejection

    @contextlib.contextmanager
    def _run_operation(self) -> Iterator[None]:
        self._operation_count += 1
        try:
            yield
        except psycopg.Error as error:
            if error.diag.severity_nonlocalized == "ERROR":
                raise self._build_rejection(error) from None
            message = describe_error(error)
            raise SessionLostError(f"lost the connection to PostgreSQL: {message}") from None
        finally:
            self._operation_count -= 1
            if self._is_aborted:
                self.close()

    async def _wait_for_deferral(self) -> None:
        if self._is_deferrable:
            await wait_for_deferral()

    def _encode_statements(self, statements: Sequence[str]) -> bytes:
        return ";\n".join(statements).encode(self.info.encoding, "surrogateescape")

    async def execute(self, *statements: str) -> None:
        """Run `statements` in one round trip, and in one transaction unless they control it."""
        await self._wait_for_deferral()
        with self._run_operation(), self.watch_statement(self):
            await self._connection.execute(self._encode_statements(statements), prepare=False)

    async def commit_durably(self, *statements: str) -> None:
        """Like `execute`, but return only once the disk and the synchronous standbys have it."""
        with self._run_operation(), require_replication(self._connection):
            await self.execute(*_DURABLE_SETTINGS, *statements)

    async def commit_and_query(self, statements: Sequence[str], query: str) -> list[list[str]]:
        """Like `commit_durably`, and then return the text of the rows of `query`.

        This takes one round trip. `SqlError` still means that nothing was committed.
        """
        results: list[pq.abc.PGresult] = []
        try:
            with (
                self._run_operation(),
                self.watch_statement(self),
                require_replication(self._connection),
            ):
                # This BEGIN includes the earlier statements, whose errors then need no ROLLBACK.
                await self.send_statements(
                    *_DURABLE_SETTINGS, *statements, "BEGIN", "COMMIT", query
                )
                while result := await self._read_result():
                    results.append(result)
        except SqlError as error:
            if any(result.command_status == b"COMMIT" for result in results):
                raise SessionLostError(f"a query failed after its commit: {error}") from None
            raise
        rows = results[-1]
        return [
            [(rows.get_value(row, column) or b"").decode() for column in range(rows.nfields)]
            for row in range(rows.ntuples)
        ]

    async def fetch_rows(self, query: str, *parameters: object) -> list[tuple[Any, ...]]:
        await self._wait_for_deferral()
        with self._run_operation(), self.watch_statement(self):
            cursor = await self._connection.execute(query, parameters or None)
            return await cursor.fetchall()

    async def share_result(
        self, key: Hashable, compute: Callable[[], Awaitable[ResultT]]
    ) -> ResultT:
        """Return a value that databases with the same fingerprint share. Do not modify it.

        Apart from `key`, it must not depend on OIDs, roles, settings, temporary objects or data.
        """
        results = {} if self.schema_results is None else self.schema_results
        if key not in results:
            results[key] = await compute()
        result: ResultT = results[key]
        return result

    async def fetch_schema_rows(self, query: str) -> list[tuple[Any, ...]]:
        """Like `fetch_rows`, under the rules of `share_result`."""
        return await self.share_result(query, lambda: self.fetch_rows(query))

    async def fetch_value(self, query: str, *parameters: object) -> Any:
        """Return the first column of the first row, or None."""
        rows = await self.fetch_rows(query, *parameters)
        return rows[0][0] if rows else None

    async def evaluate_queries(self, queries: Sequence[str], with_clause: str = "") -> list[str]:
        """Return the single text value of each query. A repeated call reuses the plan."""
        subqueries = ", ".join(f"({query})" for query in queries)
        query = f"{with_clause} SELECT ARRAY[{subqueries}]::text[]"
        name = f"query_{hashlib.sha256(query.encode()).hexdigest()[:32]}"
        if name not in self._prepared_names:
            await self.execute(f"PREPARE {name} AS {query}")
            self._prepared_names.add(name)
        values: list[str] = await self.fetch_value(f"EXECUTE {name}")
        return values

    async def copy_in(self, statement: str, data: bytes) -> None:
        with self._run_operation():
            async with self._connection.cursor().copy(statement) as copy:
                piece_bytes = PACED_COPY_BYTES if self.pace_copy else max(len(data), 1)
                for start in range(0, len(data), piece_bytes):
                    piece = data[start : start + piece_bytes]
                    if self.pace_copy:
                        await self.pace_copy(len(piece))
                    await copy.write(piece)

    # psycopg's own COPY interface awaits once per row, and rejects the replication protocol.

    async def send_statements(self, *statements: str) -> None:
        """Start `statements`. Call `run_next_statement` for each of them, and once more."""
        await self._wait_for_deferral()
        with self._run_operation():
            await send_query(self._connection, self._encode_statements(statements))

    async def run_next_statement(self, data: bytes = b"") -> AsyncIterator[list[memoryview]]:
        """Give `data` to a `COPY ... FROM STDIN`, or yield the messages of one `TO STDOUT`."""
        with self._run_operation():
            result = await self._read_result()
            if result and result.status == pq.ExecStatus.COPY_IN:
                await send_copy_data(self._connection, data)
                await self._read_result()
            elif result and result.status == pq.ExecStatus.COPY_OUT:
                is_finished = False
                while not is_finished:
                    messages: list[memoryview] = []
                    is_finished = self._take_copy_messages(messages)
                    if messages:
                        yield messages
                        await asyncio.sleep(0)  # as in `read_copy_messages`
                    elif not is_finished:
                        await receive_input(self._connection)
                await self._read_result()

    async def start_copy(self, *statements: str) -> None:
        """Send `statements`, which include `COPY ... TO STDOUT` or `START_REPLICATION`."""
        with self._run_operation():
            await self.send_statements(*statements)
            await self._skip_to_copy()

    async def _read_result(self) -> pq.abc.PGresult | None:
        try:
            return await read_result(self._connection)
        except psycopg.Error as error:
            if error.diag.severity_nonlocalized == "ERROR":
                await read_result(self._connection)  # The session is then usable again.
            raise

    async def _skip_to_copy(self) -> None:
        while (result := await self._read_result()) is not None:
            if result.status in (pq.ExecStatus.COPY_OUT, pq.ExecStatus.COPY_BOTH):
                break
        self._is_copy_finished = result is None

    async def read_copy_messages(self) -> list[memoryview]:
        """Return at least one message, all of one statement, or none after the last statement."""
        messages: list[memoryview] = []
        await asyncio.sleep(0)  # A fast server would otherwise starve the other tasks.
        with self._run_operation():
            while not messages and not self._is_copy_finished:
                if self._take_copy_messages(messages):
                    await self._skip_to_copy()
                elif not messages:
                    await receive_input(self._connection)
        return messages

    def _take_copy_messages(self, messages: list[memoryview]) -> bool:
        """Append the messages that have arrived. Return whether their statement has ended.

        libpq reads 16 KiB at a time, and waiting for the socket costs as much as 50 rows.
        """
        get_copy_data, append = self._pgconn.get_copy_data, messages.append
        size_bytes, previous_size_bytes = 0, -1
        while previous_size_bytes < size_bytes < COPY_CHUNK_BYTES:
            previous_size_bytes = size_bytes
            length, message = get_copy_data(1)
            while length > 0:
                append(message)
                size_bytes += length
                length, message = get_copy_data(1)
            if length < 0:
                return True
            if previous_size_bytes < size_bytes < COPY_CHUNK_BYTES:
                self._pgconn.consume_input()
        return False

    def send_copy_message(self, *messages: bytes) -> None:
        """The server receives `messages` together."""
        with self._run_operation():
            for message in messages:
                self._pgconn.put_copy_data(message)
            self._pgconn.flush()
