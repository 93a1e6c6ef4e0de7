"""The latest announcement of each of the region's gateways. They are kept only in memory."""

import asyncio
import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import xxhash
from msgspec.structs import replace

from tenantshift.protocol.gateways import AnnounceGateway, GatewayAddress
from tenantshift.protocol.problems import Problem

ANNOUNCEMENT_TIMEOUT_SECONDS = 3.0
URL_GATEWAY_COUNT = 2
JOIN_DELAY_SECONDS = 60.0
"""A new gateway is in the URLs of tenants that are this much younger. It covers clock skew."""


def choose_url_gateways(
    gateways: Sequence[GatewayAddress], tenant: str, zones: Mapping[str, str] | None = None
) -> list[GatewayAddress]:
    """Return the gateway that serves `tenant`, then a fallback in another zone, or on another host.

    Clients share backends only within one process, so a tenant's clients all prefer the same.
    `zones` is by host address.
    """
    ranked = sorted(
        gateways, key=lambda item: xxhash.xxh3_64_intdigest(f"{item.sql}/{tenant}".encode())
    )
    hosts = [item.sql.rpartition(":")[0] for item in ranked]
    host_zones = list(map((zones or {}).get, hosts))
    fallbacks = sorted(
        range(1, len(ranked)),
        key=lambda index: (host_zones[index] == host_zones[0], hosts[index] == hosts[0]),
    )
    return [*ranked[:1], *(ranked[index] for index in fallbacks)][:URL_GATEWAY_COUNT]


class _Announcement(NamedTuple):
    problems: list[Problem]
    expires_at: float


class _PeerList(NamedTuple):
    gateways: tuple[GatewayAddress, ...]
    former_addresses: tuple[str, ...]
    expires_at: float


class GatewayRegistry:
    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._announcements: dict[GatewayAddress, _Announcement] = {}
        self._peer_lists: dict[bytes, _PeerList] = {}  # by digest
        self._first_seen_times: dict[str, float] = {}  # by SQL address; the earliest report
        self._first_request_time: float | None = None

    def add_announcement(self, request: AnnounceGateway) -> bool:
        """Return whether the sender's list of gateways is known."""
        now = self._get_time()
        expires_at = now + ANNOUNCEMENT_TIMEOUT_SECONDS
        self._announcements[request.gateway] = _Announcement(request.problems, expires_at)
        known = self._peer_lists.get(request.peers_digest)
        if not (peers := known.gateways if known else request.peers):
            return False
        for peer, time in zip(peers, request.first_seen_times, strict=False):
            self._first_seen_times[peer.sql] = min(time, self._first_seen_times.get(peer.sql, time))
        self._peer_lists = {
            d: item for d, item in self._peer_lists.items() if item.expires_at > now
        }
        former_addresses = known.former_addresses if known else request.former_peers
        self._peer_lists[request.peers_digest] = _PeerList(peers, former_addresses, expires_at)
        return True

    def is_starting(self) -> bool:
        """Return whether a gateway's first announcement may still be on its way."""
        now = self._get_time()
        self._first_request_time = self._first_request_time or now
        if now > self._first_request_time + ANNOUNCEMENT_TIMEOUT_SECONDS:
            return False
        gateways = self.list_gateways()
        return not gateways or not self._announcements.keys() >= set(gateways)

    def list_gateways(self) -> list[GatewayAddress]:
        """Return the gateways, running or not. One is removed once no running gateway lists it."""
        return list(dict.fromkeys(g for item in self._peer_lists.values() for g in item.gateways))

    def list_url_candidates(self) -> dict[float, list[GatewayAddress]]:
        """Return the gateways for the URLs of the tenants created from each wall time on.

        A tenant's URL ignores later gateways, so adding one changes none. The keys ascend.
        """
        times = {g: self._first_seen_times.get(g.sql, 0.0) for g in self.list_gateways()}
        candidates = {}
        for index, time in enumerate(sorted(set(times.values()))):
            start_time = time + JOIN_DELAY_SECONDS if index else -math.inf
            candidates[start_time] = [gateway for gateway in times if times[gateway] <= time]
        return candidates

    def is_removed(self, gateway: GatewayAddress) -> bool:
        is_former = any(gateway.sql in item.former_addresses for item in self._peer_lists.values())
        return is_former and gateway not in self.list_gateways()

    def is_running(self, gateway: GatewayAddress) -> bool:
        announcement = self._announcements.get(gateway)
        return announcement is not None and announcement.expires_at > self._get_time()

    def list_problems(self) -> list[Problem]:
        problems = []
        for gateway in self.list_gateways():
            own_problems = [_SILENCE_PROBLEM]
            if self.is_running(gateway):
                own_problems = self._announcements[gateway].problems
            prefix = f"the gateway at {gateway.sql}"
            problems += [
                replace(item, message=f"{prefix} {item.message}", subject=gateway.sql)
                for item in own_problems
            ]
        return problems


_SILENCE_PROBLEM = Problem(
    kind="gateway_down",
    message="does not answer",
    next_step="run `tenantshift up` on its host, and read its log if that fails; if the host is "
    "lost, remove it from the fleet file and run `up` and `restart` on the other hosts",
    is_critical=True,
)
