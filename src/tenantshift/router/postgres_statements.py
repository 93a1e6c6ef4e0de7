"""The data API's rows on PostgreSQL: one SQL table for each table, and a sequence for the LSN.

It calls libpq directly, because an app server's CPU time is what limits the request rate.
"""

import contextlib
import weakref

import psycopg
from psycopg import pq
from psycopg.pq.abc import PGresult

from tenantshift.protocol.data import RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    PreconditionFailedError,
    RefusedError,
    RowNotFoundError,
)
from tenantshift.protocol.postgres import CONFIRM_PRIMARY, CUTOVER_LOCK_KEY, LSN_SEQUENCE
from tenantshift.router.postgres_primary import confirm_primary
from tenantshift.router.postgres_sequence import ADVANCE_SEQUENCE
from tenantshift.router.postgres_superuser import build_table_checks
from tenantshift.runtime.libpq import (
    Connection,
    describe_error,
    read_result,
    require_replication,
    send_query,
)

SESSION_OPTIONS = (
    "-c synchronous_commit=on -c client_min_messages=warning "
    # A snapshot from before the wait for a table's rewrite would see no rows.
    r"-c default_transaction_isolation=read\ committed "
    # These release the locks of an app server that is paused or partitioned before its COMMIT.
    "-c lock_timeout=1s -c idle_in_transaction_session_timeout=2s"
)

_COMMIT = "COMMIT"
# Every name is qualified, because the tenant's triggers need the database's own search_path.
_NEXT_LSN = f"pg_catalog.nextval('{LSN_SEQUENCE}')"
_HAS_KEY = "key OPERATOR(pg_catalog.=) {key}"
# The row's lock precedes its LSN, so that the LSNs of one row are in commit order.
_BEGIN_WRITE = (
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    f"SELECT pg_catalog.pg_advisory_xact_lock_shared({CUTOVER_LOCK_KEY}), "
    "pg_catalog.pg_advisory_xact_lock("
    "pg_catalog.hashtext({name}), pg_catalog.hashtext({key}::pg_catalog.text))",
)
_UPSERT = (
    f"INSERT INTO {{table}} AS target (key, value, lsn) VALUES ({{key}}, {{value}}, {_NEXT_LSN}) "
    "ON CONFLICT (key) DO UPDATE SET value = excluded.value, lsn = excluded.lsn"
)
# Only `target` is the replaced row. A subquery's snapshot lacks a concurrent change through SQL.
_CONDITIONAL_PUT = (
    *_BEGIN_WRITE,
    f"{_UPSERT} WHERE "
    "pg_catalog.set_config('tenantshift.row_lsn', target.lsn::pg_catalog.text, true) IS NOT NULL "
    "RETURNING lsn, pg_catalog.current_setting('tenantshift.row_lsn', true)",
)
_STATEMENTS = {
    RowOperation.GET: (CONFIRM_PRIMARY, f"SELECT lsn, value FROM {{table}} WHERE {_HAS_KEY}"),
    RowOperation.PUT: (*_BEGIN_WRITE, f"{_UPSERT} RETURNING lsn, NULL"),
    RowOperation.DELETE: (
        *_BEGIN_WRITE,
        f"DELETE FROM {{table}} WHERE {_HAS_KEY} RETURNING {_NEXT_LSN}, lsn",
    ),
}
_REMAINING_ROW_QUERY = f"SELECT FROM {{table}} WHERE {_HAS_KEY}"

_writing_connections: weakref.WeakSet[Connection] = weakref.WeakSet()


async def execute_request(connection: Connection, request: RowRequest, server: str) -> RowResult:
    """After a `psycopg.Error`, the request was not applied. Only a PUT needs its table to exist."""
    for _ in range(2):  # The table can be created between the first attempt and the lookup.
        try:
            return await _access_row(connection, request, server)
        except psycopg.errors.UndefinedTable as error:
            await connection.rollback()
            if await _has_relation(connection, _quote_table(connection, request)):
                if not await _has_relation(connection, LSN_SEQUENCE):
                    raise  # The caller has it created.
                problem = describe_error(error)  # about a trigger's table
                continue
            await confirm_primary(connection)
            if request.operation is RowOperation.PUT:
                raise
            if request.operation is RowOperation.DELETE and not _is_precondition_met(request, None):
                raise _build_precondition_error(None) from None
            raise _build_missing_row_error(request) from None
        except psycopg.Error as error:
            if not isinstance(error, psycopg.OperationalError):
                await _roll_back_request(connection)
            raise
    await confirm_primary(connection)
    raise RefusedError(f"table {request.table}: {problem}")


async def _access_row(connection: Connection, request: RowRequest, server: str) -> RowResult:
    if request.operation is RowOperation.GET:
        lsn, value = await _read_row(connection, request)
        return RowResult(server, request.epoch, lsn, lsn, value)
    lsn = await _write_row(connection, request)
    row_lsn = lsn if request.operation is RowOperation.PUT else None
    return RowResult(server, request.epoch, lsn, row_lsn)


async def _has_relation(connection: Connection, quoted_name: str) -> bool:
    query = "SELECT pg_catalog.to_regclass(%s) IS NOT NULL"
    cursor = await connection.execute(query, [quoted_name], prepare=False)
    return await cursor.fetchone() == (True,)


def _quote_table(connection: Connection, request: RowRequest) -> str:
    name = pq.Escaping(connection.pgconn).escape_identifier(request.table.encode())
    return f"public.{name.decode()}"


async def _read_row(connection: Connection, request: RowRequest) -> tuple[int, bytes]:
    *_, result = await _run_statements(connection, await _format_statements(connection, request))
    lsn = _parse_lsn(result, 0)
    if lsn is None:
        raise _build_missing_row_error(request)
    return lsn, bytes(pq.Escaping().unescape_bytea(result.get_value(0, 1) or b""))


async def _write_row(connection: Connection, request: RowRequest) -> int:
    """Return the LSN. Only a write with a precondition takes a second round trip."""
    if connection not in _writing_connections:
        await _run_statements(connection, ADVANCE_SEQUENCE)
        _writing_connections.add(connection)
    statements, precondition = await _format_statements(connection, request), request.precondition
    if precondition:
        results = await _run_statements(connection, statements)
    else:
        *results, _ = await _run_statements(connection, [*statements, _COMMIT])
    expects_row = request.operation is RowOperation.PUT or results.pop().ntuples > 0
    lsn, previous_lsn = _parse_lsn(results[-1], 0), _parse_lsn(results[-1], 1)
    if expects_row and lsn is None:
        problem = f"a trigger or policy of table {request.table} has skipped the write"
        if not precondition:
            raise OutcomeUnknownError(f"{problem}, and its own changes are committed")
        await _roll_back_request(connection)
        raise RefusedError(problem)
    if not _is_precondition_met(request, previous_lsn):
        await _roll_back_request(connection)
        raise _build_precondition_error(previous_lsn)
    if lsn is None:
        await _roll_back_request(connection)
        raise _build_missing_row_error(request)
    if precondition:
        await _run_statements(connection, [_COMMIT])
    return lsn


def _is_precondition_met(request: RowRequest, row_lsn: int | None) -> bool:
    return not request.precondition or request.precondition.is_satisfied(row_lsn)


def _build_precondition_error(row_lsn: int | None) -> PreconditionFailedError:
    return PreconditionFailedError(f"the row does not meet the precondition: {row_lsn=}")


async def _format_statements(connection: Connection, request: RowRequest) -> list[str]:
    escaping, table = pq.Escaping(connection.pgconn), request.table.encode()
    arguments = {
        "table": _quote_table(connection, request),
        "name": escaping.escape_literal(table).decode(),
        "key": rf"E'\\x{request.key.hex()}'::pg_catalog.bytea",
        "value": rf"E'\\x{request.value.hex()}'::pg_catalog.bytea",
    }
    is_conditional_put = request.operation is RowOperation.PUT and request.precondition
    templates = _CONDITIONAL_PUT if is_conditional_put else _STATEMENTS[request.operation]
    *preparation, access = (item.format_map(arguments) for item in templates)
    statements = [*preparation, *await build_table_checks(connection, arguments["table"]), access]
    if request.operation is RowOperation.DELETE:
        statements.append(_REMAINING_ROW_QUERY.format_map(arguments))
    return statements


async def _run_statements(connection: Connection, statements: list[str]) -> list[PGresult]:
    """Use one round trip. Raise `OutcomeUnknownError` if a final COMMIT may have run."""
    for _ in range(2):  # A session that has already ended has sent a message, and then closed.
        connection.pgconn.consume_input()
    results = []
    try:
        with require_replication(connection):
            await send_query(connection, ";".join(statements).encode())
            while (result := await read_result(connection)) is not None:
                results.append(result)
    except psycopg.Error as error:
        # The server sends the results of the preceding statements before it sends an error.
        has_ended_early = error.sqlstate is not None and len(results) < len(statements) - 1
        if statements[-1] == _COMMIT and not has_ended_early:
            raise OutcomeUnknownError(describe_error(error)) from None
        with contextlib.suppress(psycopg.Error):
            await read_result(connection)
        raise
    return results


def _parse_lsn(result: PGresult, column_index: int) -> int | None:
    text = result.get_value(0, column_index) if result.ntuples else None
    return int(text) if text else None


async def _roll_back_request(connection: Connection) -> None:
    """A refusal also tells the client the state of the row, so it needs a confirmation."""
    await connection.rollback()
    await confirm_primary(connection)


def _build_missing_row_error(request: RowRequest) -> RowNotFoundError:
    return RowNotFoundError(f"table {request.table} of tenant {request.tenant} has no such row")
