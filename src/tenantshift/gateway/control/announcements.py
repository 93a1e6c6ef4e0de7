"""Reports the gateway and its problems to one orchestrator."""

import contextlib
from collections.abc import Callable

import msgspec
import xxhash

from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.gateways import AnnounceGateway, GatewayAddress
from tenantshift.protocol.network import Network
from tenantshift.protocol.problems import Problem

ANNOUNCEMENT_INTERVAL_SECONDS = 0.5


class Announcer:
    """Sends the list of all gateways only to an orchestrator that lacks it."""

    def __init__(
        self,
        network: Network,
        gateway: GatewayAddress,
        peers: tuple[GatewayAddress, ...],
        first_seen_times: tuple[float, ...],
        list_problems: Callable[[], list[Problem]],
    ) -> None:
        self._network = network
        self._gateway = gateway
        self._peers = peers
        self._first_seen_times = first_seen_times
        self._digest = xxhash.xxh3_128_digest(msgspec.msgpack.encode((peers, first_seen_times)))
        self._list_problems = list_problems

    async def announce_gateway(self, address: str) -> None:
        with contextlib.suppress(TenantshiftError):
            for peers, times in ((None, ()), (self._peers, self._first_seen_times)):
                problems = self._list_problems()
                request = AnnounceGateway(self._gateway, problems, self._digest, peers, times)
                if await self._network.call(address, request, ANNOUNCEMENT_INTERVAL_SECONDS):
                    return
