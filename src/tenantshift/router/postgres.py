"""psycopg connections that follow a tenant as it moves. See docs/postgresql.md."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator
from typing import Any

import psycopg

from tenantshift.concurrency.tasks import discard_future
from tenantshift.protocol.errors import InvalidRequestError, UnavailableError
from tenantshift.protocol.names import validate_name
from tenantshift.protocol.postgres import CONFIRM_PRIMARY, CUTOVER_LOCK_KEY, ROUTER_LOCK_KEY
from tenantshift.protocol.types import DriverName, Redirect
from tenantshift.router.postgres_pool import ConnectionPool
from tenantshift.router.postgres_primary import confirm_primary
from tenantshift.router.route_cache import Destination
from tenantshift.router.router import Router
from tenantshift.runtime.libpq import (
    Connection,
    abort_after_timeout,
    abort_connection,
    describe_error,
    execute_own_query,
    require_replication,
)

DEFAULT_TIMEOUT_SECONDS = 15.0

# The last column is whether the session has kept the lock by which `tenant release` finds it:
# an earlier block may have unlocked it. The chained transaction has no snapshot yet.
_LOCK_STATEMENT = f"""
SELECT pg_catalog.pg_advisory_lock_shared({CUTOVER_LOCK_KEY}),
    pg_catalog.current_setting('client_min_messages'),
    pg_catalog.pg_advisory_xact_lock_shared({ROUTER_LOCK_KEY}),
    CASE WHEN pg_catalog.pg_advisory_unlock_shared({ROUTER_LOCK_KEY})
    THEN pg_catalog.pg_try_advisory_lock_shared({ROUTER_LOCK_KEY}) END;
COMMIT AND CHAIN
"""
_UNLOCK_STATEMENT = f"""
SELECT pg_catalog.pg_try_advisory_xact_lock_shared({CUTOVER_LOCK_KEY}),
    pg_catalog.pg_advisory_unlock_shared({CUTOVER_LOCK_KEY})
"""
# The commit of a transaction that has an ID can still skip the standbys, if it wrote no WAL.
_LAST_STATEMENTS = (
    f"SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NULL; {CONFIRM_PRIMARY};"
    + _UNLOCK_STATEMENT
)
_CONFIRMED_ROLLBACK = f"ROLLBACK; BEGIN; {CONFIRM_PRIMARY}; COMMIT; BEGIN"


async def _roll_back_and_unlock(connection: Connection) -> None:
    """In one round trip, because no timeout would end an idle session with the cutover's lock."""
    with contextlib.suppress(psycopg.Error), contextlib.ExitStack() as cleanup:
        cleanup.callback(abort_connection, connection)
        await execute_own_query(connection, f"ROLLBACK; BEGIN; {_UNLOCK_STATEMENT}", prepare=False)
        cleanup.pop_all()


@contextlib.asynccontextmanager
async def _run_confirmed_transaction(connection: Connection) -> AsyncIterator[None]:
    """Commit only once a quorum has all that the block has read.

    `DEFAULT_TIMEOUT_SECONDS` limits that wait for a block without writes.
    """
    with require_replication(connection), contextlib.ExitStack() as timeout:
        async with contextlib.AsyncExitStack() as transaction:
            await transaction.enter_async_context(connection.transaction())
            rollback = await transaction.enter_async_context(contextlib.AsyncExitStack())
            rollback.push_async_callback(_roll_back_and_unlock, connection)
            try:
                yield
            except psycopg.Rollback:  # psycopg suppresses it, so the caller keeps what it has read.
                with abort_after_timeout(connection, DEFAULT_TIMEOUT_SECONDS):
                    await execute_own_query(connection, _CONFIRMED_ROLLBACK, prepare=False)
                raise
            _check_can_commit(connection)
            # An abandoned `cursor.stream` is still active. Its cancellation fails this statement.
            if connection.info.transaction_status is not psycopg.pq.TransactionStatus.IDLE:
                cursor = await execute_own_query(connection, _LAST_STATEMENTS, prepare=False)
                if cursor.rowcount:
                    timeout.enter_context(abort_after_timeout(connection, DEFAULT_TIMEOUT_SECONDS))
            else:  # The block has run `COMMIT` or `ROLLBACK`, which confirms no read.
                with abort_after_timeout(connection, DEFAULT_TIMEOUT_SECONDS):
                    await execute_own_query(connection, CONFIRM_PRIMARY, prepare=False)
                await execute_own_query(connection, _UNLOCK_STATEMENT, prepare=False)
            rollback.pop_all()
            await _commit_transaction(connection, transaction.pop_all())


def _check_can_commit(connection: Connection) -> None:
    """If the block has handled the error, psycopg ends a lost transaction without another one."""
    if connection.closed:
        raise psycopg.OperationalError("the connection was lost, so nothing was committed")
    if connection.info.transaction_status is psycopg.pq.TransactionStatus.INERROR:
        raise psycopg.errors.InFailedSqlTransaction("a statement failed, so nothing was committed")


async def _commit_transaction(
    connection: Connection, transaction: contextlib.AsyncExitStack
) -> None:
    """A cancellation only disconnects. psycopg would send a cancel request, which ends the wait
    for the standbys, and lets other sessions read a commit that a promotion can still undo.
    """
    commit = asyncio.create_task(transaction.aclose())
    try:
        await asyncio.shield(commit)
    except asyncio.CancelledError:
        abort_connection(connection)
        commit.add_done_callback(discard_future)
        await asyncio.wait([commit])
        raise


class PostgresClient:
    """`parameters` are passed to psycopg. `user` defaults to the owner of each database."""

    def __init__(self, router: Router, **parameters: Any) -> None:
        self._router = router
        self._pool = ConnectionPool(router.network, lambda owner: {"user": owner, **parameters})

    def close(self) -> None:
        self._pool.close()

    @contextlib.asynccontextmanager
    async def begin_transaction(
        self,
        tenant: str,
        *,
        isolation_level: psycopg.IsolationLevel | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> AsyncIterator[Connection]:
        """Yield a connection to the current copy, in a transaction that commits with the block.

        A cutover delays the start of the block, by at most `timeout_seconds`. It never interrupts
        the block: it waits for the transaction, or gives up and is tried again later.
        A `psycopg.OperationalError` at the end of the block means that the outcome is unknown.
        """
        validate_name("tenant", tenant)
        async with contextlib.AsyncExitStack() as stack:
            attempt = functools.partial(self._try_begin, tenant, isolation_level, stack)
            yield await self._router.call(
                tenant, attempt, is_idempotent=True, timeout_seconds=timeout_seconds
            )

    async def _try_begin(
        self,
        tenant: str,
        isolation_level: psycopg.IsolationLevel | None,
        stack: contextlib.AsyncExitStack,
        destination: Destination,
        timeout_seconds: float,
    ) -> Connection | Redirect:
        if destination.endpoint.driver is not DriverName.POSTGRES:
            raise InvalidRequestError(f"tenant {tenant} is not on a PostgreSQL server")
        lease = await self._pool.lease_connection(tenant, destination, timeout_seconds)
        if isinstance(lease, Redirect):
            return lease
        try:
            async with contextlib.AsyncExitStack() as attempt:
                connection = attempt.enter_context(lease)
                attempt.enter_context(self._pool.watch_primary(destination.endpoint))
                await connection.set_isolation_level(isolation_level)
                with abort_after_timeout(connection, timeout_seconds):
                    await confirm_primary(connection)
                    await attempt.enter_async_context(_run_confirmed_transaction(connection))
                    cursor = await execute_own_query(connection, _LOCK_STATEMENT, prepare=False)
                    result = cursor.pgresult
                    if result is None or result.get_value(0, 3) is None:
                        await connection.close()
                        raise UnavailableError(f"a session of tenant {tenant} has lost its lock")
                    if result.get_value(0, 1) == b"error":  # `require_replication` needs warnings.
                        await execute_own_query(
                            connection, "SET LOCAL client_min_messages = warning"
                        )
                stack.push_async_exit(attempt.pop_all())
        except psycopg.OperationalError as error:
            raise UnavailableError(describe_error(error)) from None
        return connection
