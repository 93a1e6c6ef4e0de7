"""Calls the supervisors of a server's other instances."""

import asyncio

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.instance.replacements import PeerReplacements
from tenantshift.postgres.instance.settings import (
    InstanceAddress,
    InstanceSettings,
    InstanceStatus,
    PeerStatuses,
    ProbeInstance,
    ReadUncheckedWal,
    UncheckedWal,
)
from tenantshift.protocol.network import Network, Request

PROBE_TIMEOUT_SECONDS = 1.0
CALL_TIMEOUT_SECONDS = 30.0


class PeerClient:
    def __init__(
        self, settings: InstanceSettings, network: Network, replacements: PeerReplacements
    ) -> None:
        self.replacements = replacements
        self.announces_address = True
        """Whether probes carry this instance's address, which the peers' flags may lack."""
        self._settings = settings
        self._network = network

    async def probe_peers(self) -> PeerStatuses:
        """Return one status for each name. A replacement counts if the known address is silent."""
        peers = self._settings.list_peers()
        peers = [*self.replacements.list_addresses(peers), *peers]
        request = ProbeInstance(
            self._settings.get_own_address() if self.announces_address else None
        )
        replies = await asyncio.gather(
            *(self._network.call(p.rpc_address, request, PROBE_TIMEOUT_SECONDS) for p in peers),
            return_exceptions=True,
        )
        statuses = {
            peer.name: (peer, reply)
            for peer, reply in zip(peers, replies, strict=True)
            if isinstance(reply, InstanceStatus)
        }
        return dict(statuses.values())

    async def call_peers(self, request: Request[None]) -> None:
        """Send `request` to every peer, and raise unless all of them reply."""
        configured = self._settings.list_peers()
        addresses = [*configured, *self.replacements.list_addresses(configured)]
        peers = {peer.name: peer for peer in addresses}.values()
        await gather_all(
            [self._network.call(p.rpc_address, request, CALL_TIMEOUT_SECONDS) for p in peers]
        )

    async def fetch_wal(self, peer: InstanceAddress, wal: UncheckedWal, lsn: int) -> bytes:
        request = ReadUncheckedWal(wal, lsn)
        return await self._network.call(peer.rpc_address, request, CALL_TIMEOUT_SECONDS)
