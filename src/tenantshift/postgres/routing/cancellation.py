"""The agent's side of a cancel request through a gateway.

See journal/design/cancelled-commits.md.
"""

import asyncio

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.cancellation import CANCELLATION_TIMEOUT_SECONDS, ConfirmCancellation
from tenantshift.protocol.errors import NotPrimaryError, UnavailableError
from tenantshift.protocol.gateways import TIMELINE_QUERY
from tenantshift.protocol.postgres import CONFIRM_PRIMARY

POLL_INTERVAL_SECONDS = 0.01
MAX_CONCURRENT_QUERIES = 2

# An idle backend discards a pending cancellation. One that waits for its client, and has written
# nothing, checks for interrupts before it can commit a write.
_MAY_COMMIT_QUERY = """
SELECT 1 FROM pg_stat_get_activity({pid:d})
WHERE (state LIKE 'idle%' OR wait_event_type = 'Client' AND backend_xid IS NULL) IS NOT TRUE
"""
_AWAITS_STANDBYS_QUERY = "SELECT 1 FROM pg_stat_get_activity({pid:d}) WHERE wait_event = 'SyncRep'"


class CancellationConfirmer:
    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_QUERIES)

    async def confirm_cancellation(self, request: ConfirmCancellation) -> None:
        if (request.host, request.port) != (primary := (self._server.host, self._server.port)):
            raise NotPrimaryError(f"{request} does not name the {primary=}")
        deadline = asyncio.get_running_loop().time() + CANCELLATION_TIMEOUT_SECONDS
        while not await self._commit_after_statement(request, deadline):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _commit_after_statement(self, request: ConfirmCancellation, deadline: float) -> bool:
        """Return False while a signalled statement runs, or another one waits for the standbys.

        The commit has no timeout: an abandoned one would keep its backend until it ends.
        """
        async with self._semaphore:
            if asyncio.get_running_loop().time() > deadline:
                raise UnavailableError(f"{request} exceeded {CANCELLATION_TIMEOUT_SECONDS=}")
            async with self._server.borrow_session() as session:
                pid, is_signalled = request.backend_pid, request.is_signalled
                if is_signalled and await session.fetch_rows(_MAY_COMMIT_QUERY.format(pid=pid)):
                    return False
                if (timeline := await session.fetch_value(TIMELINE_QUERY)) != request.timeline:
                    raise NotPrimaryError(f"{timeline=} has replaced {request.timeline}")
                await session.commit_durably(CONFIRM_PRIMARY)
                query = _AWAITS_STANDBYS_QUERY.format(pid=pid)
                return is_signalled or not await session.fetch_rows(query)
