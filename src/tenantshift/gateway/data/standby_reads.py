"""Sends each transaction of a tenant's read-only clients to a recent standby, or to the primary."""

import asyncio
import contextlib
from typing import TYPE_CHECKING

from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.context import Context
from tenantshift.gateway.interface import StandbyAccess, TenantTarget

if TYPE_CHECKING:
    from tenantshift.gateway.data.session import Session

FIRST_REPLY_SECONDS = 0.2
"""A tenant's first read-only login waits this long for an agent, and then uses the primary."""


class StandbyReads:
    """Implements `interface.StandbyReaders`."""

    def __init__(self, context: Context) -> None:
        self.sessions: set[Session] = set()
        self.max_lag_seconds = context.settings.max_standby_lag_s
        self._control = context.control
        self._access: StandbyAccess | None = None

    def is_current(self, access: StandbyAccess) -> bool:
        return access is self._access and bool(self.sessions)

    def has_open_transaction(self, access: StandbyAccess) -> bool:
        backends = (session.backend for session in self.sessions if session.is_busy())
        return any(backend and backend.target.lease is access for backend in backends)

    def _provide_access(self, primary: TenantTarget) -> StandbyAccess:
        access = self._access
        if access is None or access.is_closed or access.primary != primary:
            self._access = access = self._control.open_standby_access(primary, self)
        return access

    async def choose_target(self, primary: TenantTarget) -> TenantTarget:
        access = self._provide_access(primary)
        if not access.first_reply.is_set():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(FIRST_REPLY_SECONDS):
                    await access.first_reply.wait()
        return access.get_target() or primary

    def report_failure(self, target: TenantTarget) -> None:
        if self._access:
            self._access.report_failure(target)

    def is_misplaced(self, backend: Backend) -> bool:
        """Return whether a new transaction belongs on another instance than that of `backend`."""
        if not backend.target.is_standby:
            return self._provide_access(backend.target).get_target() is not None
        return backend.target != (self._access and self._access.get_target())
