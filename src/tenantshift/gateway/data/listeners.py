"""Takes a tenant's listening sessions through a cutover without a missed notification."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TYPE_CHECKING

from tenantshift.gateway.data.errors import FatalError, SqlState
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.gateways import SUBSCRIPTION_SECONDS

if TYPE_CHECKING:
    from tenantshift.gateway.data.session import Session

_MISSED_NOTIFICATION = FatalError(
    SqlState.ADMIN_SHUTDOWN, "the session may have missed a notification in a cutover; reconnect"
)


class Listeners:
    """Each session that has left its backend is confirmed or ended before its tenant resumes."""

    def __init__(self) -> None:
        self.is_subscribing = False
        self._sessions: list[Session] = []

    async def drain_sessions(self, sessions: Iterable["Session"]) -> None:
        """Deliver the last notifications, once nothing else can commit on the source."""
        self.end_unconfirmed_sessions()  # The request of an earlier cutover was delayed.
        self._sessions = list(sessions)
        await asyncio.gather(*(session.drain_notifications() for session in self._sessions))

    async def subscribe_sessions(self, confirm: Callable[[list[int]], Awaitable[bool]]) -> None:
        """`confirm` says whether the backends of its PIDs have missed no notification."""
        if not self._sessions:
            return
        self.is_subscribing = True
        try:
            await reach_task_failpoint("gateway.before_subscription")
            if tasks := [task for item in self._sessions if (task := item.connect_backend())]:
                await asyncio.wait(tasks, timeout=SUBSCRIPTION_SECONDS)
            backends = {session: session.backend for session in self._sessions if session.backend}
            if await confirm([backend.pid for backend in backends.values()]):
                self._sessions = [session for session in self._sessions if session not in backends]
        finally:
            self.is_subscribing = False
            self.end_unconfirmed_sessions()

    def end_unconfirmed_sessions(self) -> None:
        sessions, self._sessions = self._sessions, []
        for session in sessions:
            session.end_with_error(_MISSED_NOTIFICATION, is_backend_reusable=False)
