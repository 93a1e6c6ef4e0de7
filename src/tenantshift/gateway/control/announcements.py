"""Reports the gateway and its problems to one orchestrator."""

import contextlib
from collections.abc import Callable, Mapping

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
        first_seen_times: Mapping[str, float],
        list_problems: Callable[[], list[Problem]],
    ) -> None:
        self._network = network
        self._gateway = gateway
        addresses = [peer.sql for peer in peers]
        former_peers = tuple(sorted(first_seen_times.keys() - addresses))
        self._details = peers, tuple(map(first_seen_times.__getitem__, addresses)), former_peers
        self._digest = xxhash.xxh3_128_digest(msgspec.msgpack.encode(self._details))
        self._list_problems = list_problems

    async def announce_gateway(self, address: str) -> None:
        with contextlib.suppress(TenantshiftError):
            for details in ((None, (), ()), self._details):
                problems = self._list_problems()
                request = AnnounceGateway(self._gateway, problems, self._digest, *details)
                if await self._network.call(address, request, ANNOUNCEMENT_INTERVAL_SECONDS):
                    return
