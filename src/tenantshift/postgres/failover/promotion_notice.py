"""Tells clients of a promotion while the agent still waits for their leases to expire.

Without synchronous standbys the old primary can still commit, so only this makes them leave it.
"""

import asyncio
import math
from typing import Any

from tenantshift.postgres.sql.hosts import PrimaryHost
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.gateways import ConfirmPrimary, PrimaryConfirmation
from tenantshift.protocol.membership import ServerAssignment
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS, GetPrimaryAddress, PrimaryAddress


class PromotionNotice:
    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._replies: dict[tuple[type, str, int], PrimaryAddress | PrimaryConfirmation] = {}
        self._expires_at = -math.inf

    def publish(self, assignment: ServerAssignment, host: PrimaryHost, generation: int) -> None:
        name, port = host.parameters["host"], int(host.parameters["port"])
        recipient = assignment.server, assignment.incarnation
        self._replies = {
            (GetPrimaryAddress, *recipient): PrimaryAddress(name, port, generation),
            (ConfirmPrimary, *recipient): PrimaryConfirmation(
                name, port, host.timeline, math.inf, ""
            ),
        }
        self._expires_at = self._get_time() + 2 * PRIMARY_LEASE_SECONDS

    def find_reply(
        self, request: ServerRequest[Any]
    ) -> PrimaryAddress | PrimaryConfirmation | None:
        if self._get_time() > self._expires_at:
            return None
        return self._replies.get((type(request), request.server, request.incarnation))
