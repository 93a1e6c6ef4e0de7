"""Until when the gateways may read each copy on a standby, which no fence reaches.

A cutover begins only once every grant has expired. See journal/design/gateway-standby-reads.md.
"""

import asyncio
import math

from tenantshift.protocol.errors import CutoverBlockedError, MoveWaitingError
from tenantshift.protocol.types import CopyId, MoveParameters

GRANT_SECONDS = 2.0
DRAIN_SECONDS = 60.0
"""After a move has asked for a copy, its new transactions use the primary for this long."""
MAX_SILENT_WAIT_SECONDS = 2 * GRANT_SECONDS
POLL_INTERVAL_SECONDS = 0.05


class StandbyGrants:
    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._expiries: dict[CopyId, float] = {}
        self._drains: dict[CopyId, tuple[float, bool]] = {}
        """The end of each drain, and whether it lets open transactions continue."""
        self._earlier_expiry = -math.inf  # of the grants of an earlier agent

    def assume_earlier_grants(self) -> None:
        self._earlier_expiry = self._get_time() + GRANT_SECONDS

    def is_draining(self, copy: CopyId) -> bool:
        return self._drains.get(copy, (0.0, True))[0] > self._get_time()

    def grant_reads(self, copy: CopyId, has_open_transaction: bool) -> bool:
        if self.is_draining(copy) and not (has_open_transaction and self._drains[copy][1]):
            return False
        self._expiries[copy] = self._get_time() + GRANT_SECONDS
        return True

    def _remove_expired_entries(self) -> None:
        now = self._get_time()
        self._expiries = {copy: time for copy, time in self._expiries.items() if time > now}
        self._drains = {copy: item for copy, item in self._drains.items() if item[0] > now}

    def _has_grant(self, copy: CopyId) -> bool:
        return max(self._expiries.get(copy, -math.inf), self._earlier_expiry) > self._get_time()

    async def drain_readers(self, move: MoveParameters) -> None:
        """Send new transactions to the primary, and return once no grant is valid."""
        copy, start_time = move.source_copy, self._get_time()
        self._remove_expired_entries()
        self._drains[copy] = start_time + DRAIN_SECONDS, not move.ends_blocking_sessions
        while self._has_grant(copy):
            if self._get_time() - start_time > MAX_SILENT_WAIT_SECONDS:
                raise MoveWaitingError(
                    "the cutover waits, because a transaction through read_only_url is open on a "
                    "standby"
                )
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def check_no_grant(self, copy: CopyId) -> None:
        if self._has_grant(copy):
            raise CutoverBlockedError("a gateway may still read the tenant on a standby")
