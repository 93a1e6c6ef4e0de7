"""Takes idle sessions off their backends, and prepares other backends for them."""

import random
from typing import TYPE_CHECKING

from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.context import Context
from tenantshift.gateway.data.errors import BackendError, FatalError, SqlState
from tenantshift.gateway.data.messages import (
    BIND,
    EXECUTE,
    QUERY,
    build_message,
    build_own_statement,
    build_parse,
    finish_own_batch,
)
from tenantshift.gateway.data.session_state import SessionState, list_statements
from tenantshift.gateway.data.sql_text import list_statement_texts
from tenantshift.protocol.gateways import PoolMode

if TYPE_CHECKING:
    from tenantshift.gateway.data.session import Session

LISTEN_OBSTACLE = "a LISTEN"
"""A cutover can overcome this one, which is reported only if no other exists."""

_TEMP_BUFFERS_CHECK = b"SET LOCAL temp_buffers TO 101;"
"""Fails once a temporary table has allocated the buffers, which no reset releases."""
_DISCARD_ALL = (
    build_parse(b"", b"DISCARD ALL")
    + build_message(BIND, bytes(8))
    + build_message(EXECUTE, bytes(5))
)
"""`DISCARD ALL` commits without a Sync, so its replies share one packet with the next Query's."""
_TRANSACTIONS_PER_RESET = 2
_draw_uniformly = random.SystemRandom().uniform
_FAULT_PREFIXES = ("08", "53", "57P", "58")  # connection, resources, shutdown, system


async def reset_backend(context: Context, backend: Backend, statements: bytes = b"") -> None:
    """Remove the former client's state, and then run `statements`."""
    backend.owner = None
    context.totals.reset_count += 1
    seed = b"SET seed TO %.15f;" % _draw_uniformly(-1, 1)  # DISCARD keeps it.
    query = build_message(QUERY, b"%s%s%s\0" % (seed, _TEMP_BUFFERS_CHECK, statements))
    await backend.run_reset(_DISCARD_ALL + query)
    backend.is_clean = True
    if not (target := backend.target).is_standby:
        target.quota.own_transaction_counts[target.location.database] += _TRANSACTIONS_PER_RESET


async def restore_session(session: "Session", backend: Backend) -> None:
    """Give `backend` the state of `session`. Raise `FatalError` if the server refuses it."""
    if backend.owner is session:
        return
    if session.last_backend and session.last_backend.owner is session:
        session.last_backend.owner = None
    known_values = backend.parameters if backend.is_clean else {}
    queries = b"" if session.state else session.parameters.build_statements(known_values)
    if not backend.is_clean:
        await reset_backend(session.context, backend, queries)
    elif queries:
        await backend.run_reset(build_message(QUERY, queries + b"\0"))
    if not session.is_greeted and backend.target.pool_mode is PoolMode.SESSION:
        await session.tenant.code.check_at_login(backend)
        session.is_pinned, session.state = True, SessionState(session.tenant.code)
    state, statements = session.state, session.statements
    if state:
        await state.check_defaults(backend)
        await state.check_code(backend)
    if messages := (state.build_assignments() if state else b"") + statements.build_placeholders():
        try:
            await backend.run_batches(finish_own_batch(messages), 1)
        except BackendError as error:
            if error.sqlstate.startswith(_FAULT_PREFIXES):
                raise
            message = f"a new backend has refused the session's settings: {error}; reconnect"
            raise FatalError(SqlState.ADMIN_SHUTDOWN, message) from error
        includes_all = bool(state and state.scanner.may_execute_statements(session.buffer))
        await statements.replay_executable_statements(backend, includes_all)
    if backend.buffer and not (state and state.channels):
        raise ConnectionResetError("the server is ending the new backend")


async def read_session_state(session: "Session", backend: Backend, is_moving: bool) -> str:
    """Return why `session` must keep `backend`, or an empty text."""
    if (state := session.state) is None:
        await list_statements(backend, session.statements)
        return "" if session.statements.is_complete else "a prepared statement that is too large"
    findings = await session.tenant.code.read_findings(backend)
    if obstacle := findings.obstacle or session.tenant.code.get_former_obstacle(state.started_at):
        return obstacle
    if (findings.reads_sequences or state.scanner.reads_sequences) and not is_moving:
        return "a use of currval or lastval"
    obstacle = await state.read_from_backend(backend, session.statements)
    return obstacle or (LISTEN_OBSTACLE if state.channels else "")


async def end_prologue(backend: Backend) -> bool:
    """Roll back a transaction that has only run `BEGIN` and `SET`, and keep the backend."""
    query = b"SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"
    messages = build_own_statement(query) + build_own_statement(b"ROLLBACK")
    if await backend.run_batches(finish_own_batch(messages), 1):
        raise BackendError(SqlState.ADMIN_SHUTDOWN, "the transaction had written")
    return False


async def repeat_prologue(backend: Backend, prologue: list[bytes]) -> bool:
    """Open the transaction that `end_prologue` has rolled back, and keep the backend."""
    statements = (statement for text in prologue for statement in list_statement_texts(text))
    await backend.run_batches(finish_own_batch(b"".join(map(build_own_statement, statements))), 1)
    return False
