"""A client's connection: its backend, and when it may start a transaction."""

import asyncio
from collections.abc import Awaitable, Callable

from tenantshift.gateway.data.acquisition import acquire_backend, convert_error, recycle_backend
from tenantshift.gateway.data.backend import ABANDONED_STATEMENT_SECONDS, Backend
from tenantshift.gateway.data.connection import MAX_SLICE_BYTES, Connection
from tenantshift.gateway.data.context import Context
from tenantshift.gateway.data.errors import BackendError, FatalError, ProtocolError, SqlState
from tenantshift.gateway.data.login import Login
from tenantshift.gateway.data.messages import (
    BACKEND_KEY,
    HEADER_BYTES,
    READY_WHILE_IDLE,
    STATUS_IDLE,
    SYNC_MESSAGE,
    AuthenticationCode,
    build_authentication,
    build_error,
    build_message,
    unpack_header,
)
from tenantshift.gateway.data.parameters import SessionParameters
from tenantshift.gateway.data.pools import BURST_GAP_SECONDS, Pool
from tenantshift.gateway.data.primary_loss import (
    build_loss_error,
    can_fail_over,
    can_outlast_backend,
)
from tenantshift.gateway.data.relation_oids import RelationOids
from tenantshift.gateway.data.request_relay import BATCH_END_KINDS, relay_requests
from tenantshift.gateway.data.session_state import SessionState
from tenantshift.gateway.data.standby_reads import StandbyReads
from tenantshift.gateway.data.statements import StatementRegistry
from tenantshift.gateway.data.tenant import Tenant
from tenantshift.gateway.data.transfer import (
    LISTEN_OBSTACLE,
    read_session_state,
    repeat_prologue,
)
from tenantshift.gateway.interface import TenantTarget, get_boot_time
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.gateways import PoolMode

TWO_PHASE_COMMIT_SECONDS = 0.5
"""A pause waits this long after `PREPARE TRANSACTION` for the session's next statement."""


class Session(Connection):
    """`on_connected` must perform the login, and call `start_relaying`."""

    tenant: Tenant
    login: Login
    _pool: Pool  # of `last_backend`

    __slots__ = (
        "_epoch", "_is_ended", "_is_in_burst", "_is_relaying", "_on_closed", "_on_connected",
        "_pool", "_probed_at", "_register_cancel_key", "_released_at", "backend", "cancel_key",
        "context", "exchange", "held_since", "is_admitted", "is_greeted", "is_pinned",
        "last_backend", "login", "obstacle", "parameters", "prepared_at", "prologue",
        "relation_oids", "stalled_since", "standby_reads", "state", "statements", "task", "tenant",
        "transaction_started_at", "wait_reason",
    )  # fmt: skip

    def __init__(
        self,
        context: Context,
        on_connected: Callable[["Session"], None],
        on_closed: Callable[["Session"], None],
        register_cancel_key: Callable[["Session", int | None], bytes],
    ) -> None:
        super().__init__()
        self.context = context
        self.backend: Backend | None = None
        self.last_backend: Backend | None = None
        self.task: asyncio.Task[None] | None = None  # the login, or a wait for a backend or lease
        self.cancel_key = b""
        self.is_greeted = False
        self.is_pinned = False
        """Whether the client may have state that only its backend has, unless it has none now."""
        self.parameters = SessionParameters()
        self.statements = StatementRegistry()
        self.relation_oids = RelationOids()
        self.state: SessionState | None = None  # with `session` pooling
        self.exchange: asyncio.Task[bool] | None = None  # of the gateway with the idle backend
        self.prologue: list[bytes] = []
        """The statements that began the transaction of a held report, which is rolled back."""
        self.obstacle = ""
        """The state that kept the session on its backend at the latest probe."""
        self._probed_at = (-1, False)  # its `sent_batch_count`, and whether it was for a move
        self.prepared_at = 0.0  # of a `PREPARE TRANSACTION` that no statement has followed
        self.standby_reads: StandbyReads | None = None  # for a client of `read_only_url`
        self.transaction_started_at = self._released_at = 0.0
        self._is_in_burst = False
        self.is_admitted = False  # to one transaction during a pause
        self.held_since: float | None = None
        """When the login or the next transaction began to wait."""
        self.wait_reason = ""
        self.stalled_since: float | None = None  # the last input, if a message is incomplete
        self._epoch = 0  # of the copy that the client has used last
        self._is_relaying = self._is_ended = False
        self._on_connected, self._on_closed = on_connected, on_closed
        self._register_cancel_key = register_cancel_key

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        is_first = not hasattr(self, "transport")  # TLS replaces the transport.
        super().connection_made(transport)
        if is_first:
            self._on_connected(self)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.close()

    def start_relaying(self, login: Login) -> None:
        """Finish the login once a backend has accepted it, and then relay the requests."""
        self.login, self.task, self._is_relaying = login, None, True
        if (application_name := login.startup.application_name) is not None:
            self.parameters.request_value(b"application_name", application_name)
        self.continue_requests()

    def close(self, is_backend_reusable: bool = True) -> None:
        if self._is_ended:
            return
        self._is_ended, self._is_relaying = True, False
        if self.task:
            self.task.cancel()
        self._return_backend(is_backend_reusable)
        self.buffer.clear()
        self.close_transport()
        self._on_closed(self)

    def end_with_error(self, error: FatalError, is_backend_reusable: bool = True) -> None:
        if self._is_ended:
            return
        if self.is_greeted:
            self.context.totals.ended_session_count += 1
        else:
            self.context.totals.failed_login_count += 1
        backend = self.backend
        # The error must neither corrupt a partial reply, nor replace the server's last error.
        if not (
            backend and (backend.unreceived_bytes or (backend.is_closed and backend.has_failed))
        ):
            self.send_bytes(build_error("FATAL", error.sqlstate, str(error)))
        self.close(is_backend_reusable)

    def _return_backend(self, is_reusable: bool) -> None:
        backend, self.last_backend = self.last_backend, None
        if backend and self.exchange:
            backend.abort()
        if backend is None or not (self.backend or (backend.owner is self and backend.is_pooled)):
            return
        self._detach_backend(backend)
        if backend.is_pooled:
            self._pool.take_backend(backend)
        if is_reusable and backend.is_reusable() and not (self.is_pinned or backend.is_retired):
            backend.owner = None
            self.context.start_task(recycle_backend(self.context, self._pool, backend))
        elif not backend.is_retired:
            backend.retire(ABANDONED_STATEMENT_SECONDS)

    def _attach_backend(self, backend: Backend) -> None:
        self.backend = self.peer = backend
        backend.session = backend.peer = self
        if self.is_write_blocked:
            backend.update_reading()
        if backend.target.pool_mode is PoolMode.SESSION and self.state is None:
            self.is_pinned, self.state = True, SessionState(self.tenant.code)

    def _detach_backend(self, backend: Backend) -> None:
        self.backend = self.peer = backend.session = backend.peer = None
        if not backend.is_reading:
            backend.update_reading()
        if not self.is_reading:
            self.update_reading()

    def release_idle_backend(self, backend: Backend) -> None:
        if not self.is_pinned and backend.is_reusable():
            if not self.statements.is_complete:
                self.is_pinned = True
            elif self.statements.is_outdated:
                self.release_backend()
            else:
                self._detach_backend(backend)
                self._pool.release_backend(backend, self._is_in_burst)
                self._released_at = backend.released_at

    def is_reclaimable(self, is_moving: bool = False) -> bool:
        """Return whether `release_backend` may be called now, and may succeed."""
        backend, state = self.backend, self.state
        if not (backend and state and backend.is_reusable()):
            return False
        if state.scanner.obstacle:
            self.obstacle = state.scanner.obstacle
            return False
        return self._probed_at < (backend.sent_batch_count, is_moving)

    def release_backend(self, is_moving: bool = False) -> asyncio.Task[bool]:
        """Read the session's state, and return its idle backend to the pool if all can be carried.

        The task's result says whether it has. The session takes the backend again if it is still
        there at its next transaction.
        """
        return self.start_exchange(lambda backend: self._probe_backend(backend, is_moving))

    def save_state(self, now: float) -> None:
        """Read the state of an idle session if it may have changed, and keep the backend."""

        async def probe_and_keep(backend: Backend) -> bool:
            await self._probe_backend(backend, is_moving=False)
            return False

        backend, state = self.backend, self.state
        if not (backend and state) or self.tenant.is_paused or self.held_since:
            return
        is_usable = backend.target.lease.start_deadline > now
        if is_usable and self.is_reclaimable() and state.start_save(backend, now):
            self.start_exchange(probe_and_keep)

    async def _probe_backend(self, backend: Backend, is_moving: bool) -> bool:
        """Return whether all of the session's state has been read, and can be carried."""
        started_at = get_boot_time()
        try:
            self.obstacle = await read_session_state(self, backend, is_moving)
        except BackendError as error:
            if not backend.is_idle():  # A timeout has failed the probe's own rollback.
                raise
            self.obstacle = f"state that could not be read ({error})"
        if self.state:
            self.state.record_read(backend, started_at, self.obstacle)
        if is_releasable := not (self.obstacle or backend.buffer):
            self._probed_at = (-1, False)
        else:
            self.is_pinned, self._probed_at = True, (backend.sent_batch_count, is_moving)
        return is_releasable

    def is_saved_listener(self) -> bool:
        """Return whether a pause has read all of the session's state, and it has a `LISTEN`."""
        backend = self.backend
        is_current = backend and self._probed_at == (backend.sent_batch_count, True)
        return (
            bool(is_current and backend and backend.is_idle()) and self.obstacle == LISTEN_OBSTACLE
        )

    def drain_notifications(self) -> asyncio.Task[bool]:
        """Relay the notifications of all finished transactions, and close the backend."""

        async def synchronize(backend: Backend) -> bool:
            await backend.run_batches(SYNC_MESSAGE, 1)
            self._probed_at = (-1, False)
            return True

        return self.start_exchange(synchronize, is_last=True)

    def connect_backend(self) -> asyncio.Task[None] | None:
        """Start to get a backend, although no request needs one."""
        if not (self._is_ended or self.backend or self.exchange or self.task):
            self.task = self.context.start_task(self._wait_for_backend())
        return self.task

    def start_exchange(
        self, action: Callable[[Backend], Awaitable[bool]], is_last: bool = False
    ) -> asyncio.Task[bool]:
        """Hold the client while `action` uses its backend, which a True result releases."""
        backend = self.backend
        assert backend
        self._detach_backend(backend)
        self.exchange = self.context.start_task(self._run_exchange(backend, action, is_last))
        return self.exchange

    async def _run_exchange(
        self, backend: Backend, action: Callable[[Backend], Awaitable[bool]], is_last: bool
    ) -> bool:
        try:
            is_released = await action(backend)
        except (FatalError, OSError):
            backend.abort()
        self.exchange = None
        backend.flush_notifications(self)
        if backend.is_retired or self._is_ended:
            backend.abort()
            message = "the connection to the server has ended before the statement was sent"
            self.end_with_error(FatalError(SqlState.ADMIN_SHUTDOWN, message))
            return False
        if is_last:
            backend.retire()
        elif is_released:
            self._pool.release_backend(backend)
        else:
            self._attach_backend(backend)
            backend.flush_replies()
        self.continue_requests()
        if self.backend:
            self.release_idle_backend(self.backend)
        return is_released

    def build_departure_error(self) -> FatalError:
        """Return the error of an idle session that cannot follow its tenant."""
        reason = self.obstacle and f", and the session cannot follow because of {self.obstacle}"
        message = f'database "{self.tenant.name}" is leaving its server{reason}; reconnect'
        return FatalError(SqlState.ADMIN_SHUTDOWN, message)

    def is_busy(self) -> bool:
        """Return whether a cutover now would interrupt a transaction or a probe."""
        is_working = self.exchange or (self.backend and not self.backend.is_idle())
        return bool(is_working) or self._awaits_second_phase()

    def is_idle_in_transaction(self) -> bool:
        backend = self.backend
        return bool(backend and backend.status != STATUS_IDLE and backend.is_answered())

    def _awaits_second_phase(self) -> bool:
        prepared_at = self.prepared_at
        return bool(prepared_at) and get_boot_time() - prepared_at < TWO_PHASE_COMMIT_SECONDS

    def admit_transaction(self) -> None:
        self.is_admitted = True
        self.continue_requests()

    def follow_target(self, target: TenantTarget | None) -> None:
        """Leave the former primary, and end the session if it cannot continue on `target`."""
        if not self._is_relaying:
            return
        is_failover = target is not None and target.location.epoch == self._epoch
        if (backend := self.backend) and is_failover and can_outlast_backend(self, backend):
            self._leave_lost_backend(backend)
        elif backend or self.exchange:
            error = self.build_departure_error()
            # Only an idle session knows that its last statement has not been applied.
            if backend and (not backend.is_idle() or (is_failover and can_fail_over(backend))):
                cause = f'database "{self.tenant.name}" has left its server'
                error = build_loss_error(self, backend, cause)
            self.end_with_error(error, is_backend_reusable=False)
            return
        if target and self.is_greeted and target.location.epoch != self._epoch:
            if target.location.types_epoch > self._epoch or not self.relation_oids.is_complete():
                message = f'database "{self.tenant.name}" has moved and has other OIDs; reconnect'
                self.end_with_error(FatalError(SqlState.ADMIN_SHUTDOWN, message))
                return
            self.relation_oids.mark_copy_changed()
            self._epoch = target.location.epoch
        self.last_backend = None
        if self.task and self.task is not asyncio.current_task():
            self._cancel_wait()
            asyncio.get_running_loop().call_soon(self.continue_requests)

    def handle_backend_loss(self, backend: Backend, error: FatalError) -> None:
        """End the session with `error`, unless it can wait for another primary."""
        if not (can_fail_over(backend) and can_outlast_backend(self, backend)):
            self.end_with_error(error, is_backend_reusable=False)
            return
        self._leave_lost_backend(backend)
        self._cancel_wait()
        self.task = self.context.start_task(self._wait_for_failover(backend.target, error))

    def _leave_lost_backend(self, backend: Backend) -> None:
        assert self.state
        self.state.record_loss(backend)
        self._detach_backend(backend)
        self.last_backend, self._probed_at = None, (-1, False)
        backend.abort()

    async def _wait_for_failover(self, target: TenantTarget, error: FatalError) -> None:
        """If the same primary commits again, only this backend has been terminated."""
        self.wait_reason = "its primary has failed"
        try:
            await self.context.control.wait_for_quorum(target)
        except TenantshiftError:
            self.task = None
            self.continue_requests()
        else:
            self.end_with_error(error)

    def enforce_timeouts(self, now: float) -> None:
        settings = self.context.settings
        if self.held_since is not None and now - self.held_since > settings.queue_timeout_s:
            reason = "a cutover has paused it" if self.tenant.is_paused else self.wait_reason
            error = TimeoutError(f"{reason} (queue_timeout_s={settings.queue_timeout_s:g})")
            self.end_with_error(convert_error(self.tenant.name, error))
        elif self.stalled_since is not None:
            # libpq sends the data of a COPY in blocks that end within a message.
            if not self.is_reading or (self.backend and self.backend.is_copy_in):
                self.stalled_since = now
            elif now - self.stalled_since > settings.stall_timeout_s:
                message = f"incomplete message (stall_timeout_s={settings.stall_timeout_s:g})"
                self.end_with_error(ProtocolError(message))

    def cancel_held_batch(self) -> None:
        """Fail the statement that waits for a backend, a lease or the end of a pause."""
        error = FatalError(SqlState.QUERY_CANCELED, "canceling statement due to user request")
        offset, kind, length = 0, 0, 4
        while kind not in BATCH_END_KINDS and offset + HEADER_BYTES <= len(self.buffer):
            kind, length = unpack_header(self.buffer, offset)
            offset += max(length, 4) + 1
        if kind not in BATCH_END_KINDS or offset > len(self.buffer) or self.prologue:
            self.end_with_error(error)
            return
        del self.buffer[:offset]
        self._cancel_wait()
        self.held_since = None
        self.send_bytes(build_error("ERROR", error.sqlstate, str(error)) + READY_WHILE_IDLE)
        self.continue_requests()

    def _cancel_wait(self) -> None:
        if self.task:
            self.task.cancel()
            self.task = None

    def data_received(self, data: bytes) -> None:
        if len(data) > MAX_SLICE_BYTES:
            self.receive_in_slices(data)
        elif self._is_relaying and self.is_greeted and not self.buffer:
            relay_requests(self, data)
        elif not self._is_ended:
            self.store_input(data)
            self.stalled_since = self.stalled_since and get_boot_time()
            self.continue_requests()

    def continue_requests(self) -> None:
        """Relay the buffered requests, as far as they may proceed now."""
        if not self._is_relaying:
            return
        if not self.is_greeted:
            self._hold_transaction(is_waiting=not self.tenant.is_paused or self.is_admitted)
        elif self.buffer and len(self.buffer) >= self.required_bytes:
            relay_requests(self, self.take_buffer())
        self.update_reading()

    def continue_after_replies(self, backend: Backend) -> None:
        if self.buffer:
            self.continue_requests()
        if not self.is_pinned and self.backend is backend:
            self.release_idle_backend(backend)

    def start_transaction(self, backend: Backend | None) -> bool:
        tenant = self.tenant
        if tenant.is_paused and not (
            self.is_admitted or (tenant.is_draining and self._awaits_second_phase())
        ):
            self._hold_transaction(is_waiting=False)
            return False
        if self.exchange:
            self._hold_transaction(is_waiting=False)
            return False
        self.transaction_started_at = now = get_boot_time()
        if backend is None:
            self._is_in_burst = now - self._released_at < BURST_GAP_SECONDS
            backend = self.last_backend
            if self.task or not (backend and backend.is_pooled and backend.owner is self):
                backend = None
        reads = self.standby_reads
        if reads and backend and reads.is_misplaced(backend) and self._leave_instance(backend):
            return False
        if backend is None or backend.target.lease.start_deadline < now:
            self._hold_transaction(is_waiting=True)
            return False
        if backend.is_pooled:
            self._pool.take_backend(backend)
            self._attach_backend(backend)
        self.is_admitted, self.prepared_at, self.held_since = False, 0.0, None
        if self.prologue:
            prologue, self.prologue = self.prologue, []
            self.start_exchange(lambda backend: repeat_prologue(backend, prologue))
            return False
        return True

    def _leave_instance(self, backend: Backend) -> bool:
        """Hold the next transaction for another instance. Return False if it may use `backend`."""
        if self.backend and not self.is_pinned:
            self.release_idle_backend(backend)
        if not (self.backend or self.exchange):
            self._hold_transaction(is_waiting=True)
        elif self.exchange:
            self._hold_transaction(is_waiting=False)
        elif self.is_reclaimable() and (backend.target.is_standby or not self.obstacle):
            self.release_backend()
            self._hold_transaction(is_waiting=False)
        elif backend.target.is_standby:
            reason = self.obstacle or "its state"
            message = f"the standby is no longer usable, and the session cannot follow: {reason}"
            raise FatalError(SqlState.ADMIN_SHUTDOWN, f"{message}; reconnect")
        else:
            return False
        return True

    def _hold_transaction(self, is_waiting: bool) -> None:
        """With `is_waiting`, wait for a backend and its lease. Otherwise others will continue."""
        self.held_since = self.held_since or get_boot_time()
        if is_waiting and self.task is None:
            self.task = self.context.start_task(self._wait_for_backend())

    async def _wait_for_backend(self) -> None:
        self.wait_reason = "its primary has not been confirmed"
        try:
            if self.backend:
                await self.backend.target.lease.wait_until_valid()
            else:
                self._adopt_backend(*await acquire_backend(self))
        except FatalError as error:
            self.end_with_error(error)
            return
        except TenantshiftError as error:
            self.end_with_error(convert_error(self.tenant.name, error))
            return
        self.task = None
        self.continue_requests()
        if self.backend:
            self.release_idle_backend(self.backend)

    def _adopt_backend(self, pool: Pool, backend: Backend) -> None:
        backend.owner, backend.is_clean, backend.granted_at = self, False, get_boot_time()
        self._pool, self.last_backend = pool, backend
        self._attach_backend(backend)
        messages = self.parameters.report_differences(backend.parameters)
        self.send_bytes(messages if self.is_greeted else self._build_greeting(backend, messages))
        backend.flush_notifications(self)
        backend.flush_replies()
        # The pause may have been answered already, and the saved state is still current.
        is_held = self.tenant.is_paused and not self.is_admitted and self.backend is backend
        if is_held and self.state and not (self.state.channels or backend.buffer):
            self._detach_backend(backend)
            pool.release_backend(backend)

    def _build_greeting(self, backend: Backend, parameter_messages: bytes) -> bytes:
        self.is_greeted, self.is_admitted, self.held_since = True, False, None
        self._epoch = backend.target.location.epoch
        self.context.totals.login_count += 1
        self.cancel_key = self._register_cancel_key(self, backend.pid if self.is_pinned else None)
        key_message = build_message(BACKEND_KEY, self.cancel_key)
        acceptance = build_authentication(AuthenticationCode.OK)
        return acceptance + parameter_messages + key_message + READY_WHILE_IDLE
