"""Calls to whichever member of a server is its primary."""

import asyncio

from tenantshift.protocol.errors import (
    NotPrimaryError,
    OutcomeUnknownError,
    UnavailableError,
    UnreachableError,
)
from tenantshift.protocol.network import Network, ReplyT, Request
from tenantshift.protocol.types import ServerEndpoint


class ServerClient:
    """Remembers which member of each server to try first, so an old endpoint still works."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._preferred: dict[str, tuple[tuple[int, int], str]] = {}

    async def call(
        self, endpoint: ServerEndpoint, request: Request[ReplyT], timeout_seconds: float
    ) -> ReplyT:
        """Try each member until one does not definitely refuse. Each try has `timeout_seconds`.

        After a timeout or cancellation the next call starts with the following member, because a
        paused primary never replies.
        """
        version = (endpoint.incarnation, endpoint.generation)
        addresses = endpoint.addresses
        known_version, preferred = self._preferred.get(endpoint.name, (version, ""))
        if known_version >= version and preferred in addresses:
            start = addresses.index(preferred)
            version, addresses = known_version, addresses[start:] + addresses[:start]
        failures = []
        for index, address in enumerate(addresses):
            try:
                reply = await self._network.call(address, request, timeout_seconds)
            except (NotPrimaryError, UnreachableError) as error:
                failures.append(str(error))
            except (OutcomeUnknownError, asyncio.CancelledError):
                self._preferred[endpoint.name] = (version, addresses[(index + 1) % len(addresses)])
                raise
            else:
                self._preferred[endpoint.name] = (version, address)
                return reply
        causes = "; ".join(failures) or "no member has registered"
        raise UnavailableError(f"server {endpoint.name} has no reachable primary: {causes}")
