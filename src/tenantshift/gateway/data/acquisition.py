"""Gets a client a backend that has none of another client's state.

Only logins and the gateway's own statements are repeated here, never a client's.
"""

import asyncio
import contextlib
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

from tenantshift.concurrency.tasks import discard_future
from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.backend_login import connect_backend
from tenantshift.gateway.data.context import Context
from tenantshift.gateway.data.errors import BackendError, FatalError, SqlState
from tenantshift.gateway.data.login import Startup
from tenantshift.gateway.data.pools import Pool
from tenantshift.gateway.data.transfer import reset_backend, restore_session
from tenantshift.gateway.interface import Admission, TenantTarget, get_boot_time
from tenantshift.protocol.errors import (
    PrimaryUnreachableError,
    TenantNotFoundError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.gateways import PoolMode

if TYPE_CHECKING:
    from tenantshift.gateway.data.session import Session

MIN_RETRY_SECONDS = 0.01
MAX_RETRY_SECONDS = 0.5
LOGIN_RETRY_SECONDS = 10.0
"""A login waits this long for an unusable primary. The client can then try another gateway."""

_AUTHORIZATION_ERRORS = (
    SqlState.INVALID_AUTHORIZATION,
    SqlState.INVALID_PASSWORD,
    SqlState.INSUFFICIENT_PRIVILEGE,
)
_TRANSIENT_ERROR_PREFIXES = (
    *("08", "53", "57", "58"),  # connection, resources, operator intervention, system
    SqlState.INVALID_AUTHORIZATION,
    SqlState.UNKNOWN_DATABASE,
    SqlState.NOT_IN_PREREQUISITE_STATE,  # The database accepts no connections.
)


def convert_error(tenant: str, error: Exception) -> FatalError:
    """Return what a client is told if its tenant's route or server is unusable."""
    if isinstance(error, TenantNotFoundError):
        return FatalError(SqlState.UNKNOWN_DATABASE, f'database "{tenant}" does not exist')
    message = f'database "{tenant}" is unavailable: {str(error) or type(error).__name__}'
    return FatalError(SqlState.CANNOT_CONNECT_NOW, message)


async def recycle_backend(context: Context, pool: Pool, backend: Backend) -> None:
    """Release a former client's locks and temporary tables, and keep its backend for others."""
    try:
        await reset_backend(context, backend)
    except (FatalError, OSError):
        backend.retire()
    else:
        pool.release_backend(backend)


class _Backoff:
    """The delays between a session's attempts, and the end of a login's attempts."""

    def __init__(self, session: "Session") -> None:
        self._session = session
        self._delay_seconds = MIN_RETRY_SECONDS
        self._first_failed_at: float | None = None

    async def wait_after(self, error: Exception | None) -> None:
        """`error` is None if the server only lacks a free connection."""
        session, now = self._session, get_boot_time()
        if error:
            self._first_failed_at, session.wait_reason = self._first_failed_at or now, str(error)
            is_late = now - self._first_failed_at >= LOGIN_RETRY_SECONDS
            should_try_another = is_late or isinstance(error, PrimaryUnreachableError)
            if isinstance(error, TenantNotFoundError) or (
                should_try_another and not session.is_greeted
            ):
                raise convert_error(session.tenant.name, error) from error
        await asyncio.sleep(self._delay_seconds)
        self._delay_seconds = min(2 * self._delay_seconds, MAX_RETRY_SECONDS)


async def fetch_first_admission(session: "Session", startup: Startup) -> tuple[Admission, int]:
    """Return the facts for a new client's login, and the tenant's generation that they are for."""
    tenant, context, backoff = session.tenant, session.context, _Backoff(session)
    client = startup.role, startup.client_address, startup.uses_tls

    async def repeat_request(target: TenantTarget | None) -> tuple[Admission, int]:
        while True:
            try:
                target, generation = target or await tenant.resolve_target(), tenant.generation
                return await context.control.fetch_admission(target, *client), generation
            except TenantshiftError as error:
                await backoff.wait_after(error)
            target = None

    known_target = None
    try:
        async with asyncio.timeout(context.settings.queue_timeout_s):
            while True:  # A request for the former primary, or a delay, would outlast a failover.
                attempt = asyncio.create_task(repeat_request(known_target))
                try:
                    changes: list[asyncio.Future[Any]] = [attempt, tenant.replacement]
                    await asyncio.wait(changes, return_when=asyncio.FIRST_COMPLETED)
                    if attempt.done():
                        return attempt.result()
                finally:
                    discard_future(attempt)
                known_target = tenant.target
    except TimeoutError as error:
        raise convert_error(tenant.name, error) from error


async def acquire_backend(session: "Session") -> tuple[Pool, Backend]:
    """Retry until the caller cancels. Raise `FatalError` if waiting cannot help."""
    tenant, backoff = session.tenant, _Backoff(session)
    target = tenant.target
    while True:
        failure: Exception | None = None
        try:
            target = target or await tenant.resolve_target()
            if target.lease.start_deadline < get_boot_time():
                await _wait_for_lease(target)
            await tenant.renew_admission(session.login, target)
            if session.standby_reads and (result := await _check_out_standby(session, target)):
                return result
            if result := await _check_out_backend(session, target):
                return result
        except TenantshiftError as error:
            failure = error
        except (BackendError, OSError) as error:
            failure = error
            if isinstance(error, BackendError):
                _handle_refusal(session, error)
            if target:
                session.context.control.report_stale(target)
        await backoff.wait_after(failure)
        target = None


async def _check_out_standby(
    session: "Session", primary: TenantTarget
) -> tuple[Pool, Backend] | None:
    """Return None if the client should use `primary`."""
    reads = session.tenant.standby_reads
    while (target := await reads.choose_target(primary)).is_standby:
        with contextlib.suppress(BackendError, OSError):
            if result := await _check_out_backend(session, target):
                return result
        reads.report_failure(target)
    return None


async def _wait_for_lease(target: TenantTarget) -> None:
    try:
        async with asyncio.timeout(MAX_RETRY_SECONDS):
            await target.lease.wait_until_valid()
    except TimeoutError:
        message = f"the primary of server {target.server} has not been confirmed"
        raise UnavailableError(message) from None


def _handle_refusal(session: "Session", error: BackendError) -> None:
    """Raise an error that the client has caused. A fence or a restart causes the others."""
    if error.sqlstate in _AUTHORIZATION_ERRORS:
        session.login.admitted_generation = None
    if not error.sqlstate.startswith(_TRANSIENT_ERROR_PREFIXES):
        raise FatalError(error.sqlstate, str(error)) from error


async def _check_out_backend(
    session: "Session", target: TenantTarget
) -> tuple[Pool, Backend] | None:
    """Return None if the attempt should be repeated for the same target."""
    login = session.login
    pool = session.tenant.get_pool(login, target)
    key, parameters = login.build_pool_key(), login.startup.parameters
    may_reuse = session.is_greeted or not login.admission.needs_new_backend
    if session.state or (not session.is_greeted and target.pool_mode is PoolMode.SESSION):
        # No reset makes a backend new: it keeps libraries' state, and runs no login trigger.
        key, may_reuse = object(), False
        if (application_name := login.startup.application_name) is not None:
            parameters = parameters | {b"application_name": application_name}
    elif not session.is_greeted and login.admission.connection_limit == 0:
        may_reuse = False  # The server refuses it.
    session.wait_reason = f"all backends for it on server {target.server} are in use"
    backend, is_new, evicted = await pool.request_backend(key, may_reuse)
    try:
        if evicted:
            await asyncio.shield(evicted.exit)
        if is_new and may_reuse and session.is_greeted:
            chosen = await _connect_unless_released(session, pool, backend, parameters)
            backend, is_new = chosen, chosen is backend
        elif is_new:
            await _connect(session, backend, parameters)
        await restore_session(session, backend)
        if backend.is_retired:
            raise ConnectionResetError("the server has closed the connection")
    except BaseException as error:
        backend.abort()
        if isinstance(error, BackendError) and error.sqlstate == SqlState.TOO_MANY_CONNECTIONS:
            await _free_connection(session, pool, error)
            return None
        if not is_new and isinstance(error, BackendError):  # A former client's setting can.
            return None
        raise
    return pool, backend


async def _connect(session: "Session", backend: Backend, parameters: Mapping[bytes, bytes]) -> None:
    login, context = session.login, session.context
    await connect_backend(backend, context.tls, login.secret, login.admission.role_oid, parameters)
    context.totals.opened_backend_count += 1


async def _connect_unless_released(
    session: "Session", pool: Pool, backend: Backend, parameters: Mapping[bytes, bytes]
) -> Backend:
    """Return `backend`, or one that is released first. `backend` then joins the pool later.

    A login takes several times as long as a short transaction.
    """

    def finish_login(task: asyncio.Task[None]) -> None:
        if task.cancelled() or task.exception():
            backend.abort()
        else:
            pool.release_backend(backend)

    login = asyncio.create_task(_connect(session, backend, parameters))
    try:
        released = await pool.wait_for_release(backend.key, login)
    except asyncio.CancelledError:
        discard_future(login)
        raise
    if released:
        login.add_done_callback(finish_login)
        return released
    await login
    return backend


def _is_exiting(backend: Backend) -> bool:
    """Return whether a backend that has logged in is about to free its connection."""
    is_retired = backend.is_retired and not backend.exit.done()
    return is_retired and bool(backend.parameters) and backend.is_idle()


async def _free_connection(session: "Session", pool: Pool, error: BackendError) -> None:
    """Close an idle backend that counts toward the limit that the server has reported."""
    has_own_limit = session.login.admission.connection_limit is not None
    pools = session.tenant.pools.values()
    idle_backends = [backend for item in pools for backend in item.idle_backends]
    candidates = idle_backends if has_own_limit else pool.budget.idle_backends
    if evicted := next(iter(candidates), None):
        evicted.retire()
        await asyncio.shield(evicted.exit)
        return
    session.wait_reason = str(error)
    if has_own_limit and not session.is_greeted:
        is_shared = pool.target.pool_mode is PoolMode.TRANSACTION
        if exits := [backend.exit for backend in pool.backends if _is_exiting(backend)]:
            await asyncio.wait(exits, return_when=asyncio.FIRST_COMPLETED)
        elif not (is_shared and any(not backend.is_retired for backend in pool.backends)):
            raise FatalError(error.sqlstate, str(error)) from error
