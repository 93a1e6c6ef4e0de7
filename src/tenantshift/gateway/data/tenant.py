"""One tenant's clients and pools, and what a pause or a new target does to them."""

import asyncio
import re
from collections.abc import Collection, Hashable, Iterator
from typing import TYPE_CHECKING

from tenantshift.concurrency.tasks import discard_future
from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.context import Context
from tenantshift.gateway.data.database_code import get_database_code
from tenantshift.gateway.data.errors import FatalError, SqlState
from tenantshift.gateway.data.hidden_state import find_sequence_read
from tenantshift.gateway.data.listeners import Listeners
from tenantshift.gateway.data.login import Login
from tenantshift.gateway.data.pools import Pool
from tenantshift.gateway.data.reports import ReportHold
from tenantshift.gateway.data.session_state import TRANSIENT_OBJECT_SECONDS
from tenantshift.gateway.data.standby_reads import StandbyReads
from tenantshift.gateway.data.throttle import WriteThrottle
from tenantshift.gateway.interface import Admission, TenantTarget, get_boot_time
from tenantshift.protocol.gateways import PoolMode, PrepareSessions, ThrottleWrites

if TYPE_CHECKING:
    from tenantshift.gateway.data.session import Session

POLL_INTERVAL_SECONDS = 0.001
DEPENDENCY_INTERVAL_SECONDS = 0.05
"""Time after which a pause suspects that an open transaction's client waits for a held session."""
REPORT_HOLD_SECONDS = 10.0
"""Reports are held this long after the source's latest request."""
PREPARATION_SECONDS = 0.4
SEQUENCE_READ_SECONDS = 0.025
"""Time for which a pause awaits a `currval` or `lastval`, whose value cannot be carried."""
MAX_SECOND_PHASE_OFFSET = 512

_find_second_phase = re.compile(rb"(?:commit|rollback)\s+prepared\b", re.IGNORECASE).search


def _is_same_primary(old_target: TenantTarget, new_target: TenantTarget) -> bool:
    """Each run of a primary has its own quota, to which its pools are bound.

    A timeline of 0 becomes the real one when the server gets its first standby.
    """
    if old_target.quota is not new_target.quota:
        return False
    old, new = old_target.location, new_target.location
    is_same_copy = (old.epoch, old.host, old.port) == (new.epoch, new.host, new.port)
    return is_same_copy and old.timeline in (0, new.timeline)


async def _release_backends(
    sessions: Collection["Session"], deadline: float, is_moving: bool
) -> bool:
    """Probe those of `sessions` that are idle, and return whether there were any."""
    idle_sessions = [session for session in sessions if session.is_reclaimable(is_moving)]
    if releases := [session.release_backend(is_moving) for session in idle_sessions]:
        await asyncio.wait(releases, timeout=deadline - get_boot_time())
    return bool(releases)


class Tenant:
    def __init__(self, context: Context, name: str) -> None:
        self.name = name
        self.target: TenantTarget | None = None
        self.generation = 0
        """Increases whenever the backends are closed because of another copy or primary."""
        self.replacement: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Completes when another copy or primary replaces that of `target`."""
        self.sessions: set[Session] = set()
        self.pools: dict[Hashable, Pool] = {}  # by role, or by role and standby
        self.standby_reads = StandbyReads(context)
        self.code = get_database_code(name)
        self.listeners = Listeners()
        self.reports: ReportHold | None = None
        self._report_timer: asyncio.TimerHandle | None = None
        self.cancellation_count = 0  # of those in progress
        self.throttle: WriteThrottle | None = None
        self.is_paused = False
        self.is_draining = False
        """Whether `pause` is waiting. Only then can a transaction start during a pause."""
        self._context = context
        self._closed_pools: list[Pool] = []
        self._admissions: dict[tuple[str, str, bool], asyncio.Task[Admission]] = {}
        self._stalled_sessions: set[Session] = set()
        self._admitted_at = self._first_prepared_at = self._prepared_at = 0.0
        self._has_admitted_sequence_reads = False

    def list_backends(self) -> Iterator[Backend]:
        for pool in (*self.pools.values(), *self._closed_pools):
            yield from list(pool.backends)

    def has_connections(self) -> bool:
        return bool(self.sessions or self.cancellation_count or any(self.list_backends()))

    def remove_unused_pools(self) -> None:
        self.pools = {role: pool for role, pool in self.pools.items() if not pool.is_unused()}
        self._closed_pools = [pool for pool in self._closed_pools if not pool.is_unused()]

    def get_pool(self, login: Login, target: TenantTarget) -> Pool:
        settings, is_session_mode = self._context.settings, target.pool_mode is PoolMode.SESSION
        limit = min(settings.pool_size, login.admission.connection_limit or settings.pool_size)
        if is_session_mode:  # The server refuses a session beyond its limit.
            limit = settings.session_pool_size
        key = (login.secret.role, target) if target.is_standby else login.secret.role
        if (pool := self.pools.get(key)) is None:
            target = target if target.is_standby else self.target or target
            pool = self.pools[key] = Pool(self._context.get_budget(target), target, limit)
        pool.max_backend_count = limit
        return pool

    async def resolve_target(self) -> TenantTarget:
        target = await self._context.control.resolve_target(self.name)
        self.set_target(target)
        return target

    async def renew_admission(self, login: Login, target: TenantTarget) -> None:
        """Raise `FatalError` unless the current primary admits the client.

        The clients that outlast a cutover share one request for each role and address.
        """
        if login.admitted_generation == self.generation:
            return
        startup, generation = login.startup, self.generation
        key = startup.role, startup.client_address, startup.uses_tls
        if (task := self._admissions.get(key)) is None or task.done():
            task = asyncio.create_task(self._context.control.fetch_admission(target, *key))
            self._admissions[key] = task
            task.add_done_callback(discard_future)
        admission = await asyncio.shield(task)
        if rejection := admission.rejection:
            raise FatalError(rejection.sqlstate, rejection.message)
        if not login.secret.matches_verifier(admission.verifier):
            message = f'the password of user "{startup.role}" has changed; reconnect'
            raise FatalError(SqlState.ADMIN_SHUTDOWN, message)
        login.admission, login.admitted_generation = admission, generation

    def set_target(self, target: TenantTarget | None) -> None:
        old, self.target = self.target, target
        if old and target and _is_same_primary(old, target):
            for pool in self.pools.values():
                if not pool.target.is_standby:
                    pool.target = target
                    for backend in pool.backends:
                        backend.target = target
            return
        self.generation += 1
        if old:
            self.replacement.set_result(None)
            self.replacement = asyncio.get_running_loop().create_future()
        self._admissions = {}
        pools, self.pools = self.pools.values(), {}
        self._closed_pools += pools
        for session in list(self.sessions):
            session.follow_target(target)
        for backend in self.list_backends():
            backend.retire()
        self._release_reports()

    async def prepare_pause(self, request: PrepareSessions) -> bool:
        """Implement `DataPlane.prepare_pause`."""
        if self.reports is None and (request.reports or request.lock_holder_pids):
            self.reports = ReportHold()
        if self.reports:
            if self._report_timer:
                self._report_timer.cancel()
            loop = asyncio.get_running_loop()
            self._report_timer = loop.call_later(REPORT_HOLD_SECONDS, self._release_reports)
            self.reports.lock_holder_pids = request.lock_holder_pids
            should_wait = self.reports.mark_reports(self.sessions, request.reports)
            self._continue_sessions()
            if should_wait or request.lock_holder_pids:
                return should_wait
        # Sessions that stay idle then need no probe in the pause, and the code has been scanned.
        now = get_boot_time()
        if now - self._prepared_at > TRANSIENT_OBJECT_SECONDS:
            self._first_prepared_at = now
        self._prepared_at = now
        sessions = self._list_transient_sessions() or self.sessions
        await _release_backends(sessions, now + PREPARATION_SECONDS, is_moving=False)
        is_late = now - self._first_prepared_at > 2 * TRANSIENT_OBJECT_SECONDS
        return bool(self._list_transient_sessions()) and not is_late

    def _list_transient_sessions(self) -> list["Session"]:
        return [item for item in self.sessions if item.state and item.state.has_transient_objects()]

    def _release_reports(self) -> None:
        if self.reports:
            self.reports = None
            self._continue_sessions()

    def set_throttle(self, request: ThrottleWrites | None) -> None:
        if request and request.slowdown > 1:
            self.throttle = self.throttle or WriteThrottle(request, self._context.totals)
            self.throttle.renew(request)
        elif throttle := self.throttle:
            self.throttle = None
            throttle.release_replies()

    async def pause(self, timeout_seconds: float, admitted_pids: Collection[int]) -> bool:
        """Implement `DataPlane.pause_tenant`."""
        deadline = get_boot_time() + timeout_seconds
        if not self.is_paused:
            self.is_paused, self._admitted_at = True, get_boot_time()
            for session in self.sessions if self.reports else ():  # A held report starts anew.
                session.held_since = session.held_since and self._admitted_at
        self.is_draining = True
        if self.throttle:
            self.throttle.release_replies()
        if not self.listeners.is_subscribing:  # They have missed the end of an earlier cutover.
            self.listeners.end_unconfirmed_sessions()
        try:
            for session in list(self.sessions):
                is_holder = session.last_backend and session.last_backend.pid in admitted_pids
                if is_holder or _find_second_phase(session.buffer, 0, MAX_SECOND_PHASE_OFFSET):
                    session.admit_transaction()
                elif session.prepared_at:
                    session.continue_requests()
            if not await self._wait_until_idle(deadline):
                return False
            await self._admit_sequence_reads()
            while await self._wait_until_idle(deadline):
                if await _release_backends(self.sessions, deadline, is_moving=True):
                    continue
                if not (transient_sessions := self._list_transient_sessions()):
                    return True
                if get_boot_time() >= deadline:
                    break
                for session in transient_sessions:
                    session.admit_transaction()
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            return False
        finally:
            self.is_draining = False
            for session in self.sessions:
                session.is_admitted = False

    def find_paused_listeners(self) -> dict[int, "Session"]:
        """Return them by the PIDs of their backends."""
        sessions = self.sessions if self.is_paused else ()
        return {s.backend.pid: s for s in sessions if s.backend and s.is_saved_listener()}

    async def drain_listeners(self, pids: Collection[int]) -> bool:
        sessions = [s for s in self.sessions if s.backend and s.backend.pid in pids]
        if not (self.is_paused and all(session.is_saved_listener() for session in sessions)):
            return False
        await self.listeners.drain_sessions(sessions)
        return True

    async def _wait_until_idle(self, deadline: float) -> bool:
        while self.listeners.is_subscribing or any(item.is_busy() for item in self.sessions):
            if get_boot_time() >= deadline:
                return False
            self._admit_dependencies()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return True

    async def _admit_sequence_reads(self) -> None:
        """Let a client read the key that its last statement has generated, once for each pause."""
        if self._has_admitted_sequence_reads:
            return
        self._has_admitted_sequence_reads = True
        deadline, is_expected = get_boot_time() + SEQUENCE_READ_SECONDS, True
        while is_expected and get_boot_time() < deadline:
            is_expected = False
            for session in list(self.sessions):
                if session.state and session.backend:
                    if session.held_since is None:
                        is_expected |= session.state.scanner.reads_sequences
                    elif find_sequence_read(session.buffer.lower()):
                        session.admit_transaction()
                        is_expected = True
            if is_expected:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _admit_dependencies(self) -> None:
        """Let held sessions run one transaction while an open transaction waits for its client.

        That client may use two connections. A session that has stalled in a transaction is never
        admitted again, so the rounds end once each such transaction has committed.
        """
        if get_boot_time() - self._admitted_at < DEPENDENCY_INTERVAL_SECONDS:
            return
        self._admitted_at = get_boot_time()
        if stalled := {session for session in self.sessions if session.is_idle_in_transaction()}:
            self._stalled_sessions |= stalled
            for session in self.sessions - self._stalled_sessions:
                if session.held_since is not None:
                    session.admit_transaction()

    def resume(self) -> None:
        self.is_paused = self._has_admitted_sequence_reads = False
        self._stalled_sessions.clear()
        self.listeners.end_unconfirmed_sessions()
        self._continue_sessions()

    def _continue_sessions(self) -> None:
        for session in list(self.sessions):
            session.continue_requests()
