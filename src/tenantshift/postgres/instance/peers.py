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
SILENCE_SECONDS = 0.9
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
        self._silent_peers: set[InstanceAddress] = set()

    async def probe_peers(self, skips_silent: bool = False) -> PeerStatuses:
        """Return one status for each name. A replacement counts if the known address is silent.

        With `skips_silent`, do not wait for a peer that has not answered since a slow probe.
        """
        peers = self._settings.list_peers()
        peers = [*self.replacements.list_addresses(peers), *peers]
        calls = {peer: self.probe_peer(peer, PROBE_TIMEOUT_SECONDS) for peer in peers}
        skipped = self._silent_peers if skips_silent else set()
        if awaited := [call for peer, call in calls.items() if peer not in skipped]:
            await asyncio.wait(awaited)
        statuses = {
            peer.name: (peer, call.result())
            for peer, call in calls.items()
            if call.done() and not call.exception()
        }
        return dict(statuses.values())

    def probe_peer(
        self, peer: InstanceAddress, timeout_seconds: float
    ) -> asyncio.Future[InstanceStatus]:
        loop = asyncio.get_running_loop()
        timer = loop.call_later(SILENCE_SECONDS, self._silent_peers.add, peer)

        def record_outcome(call: asyncio.Future[InstanceStatus]) -> None:
            timer.cancel()
            if not (call.cancelled() or call.exception()):
                self._silent_peers.discard(peer)

        sender = self._settings.get_own_address() if self.announces_address else None
        call = self._network.call(peer.rpc_address, ProbeInstance(sender), timeout_seconds)
        call.add_done_callback(record_outcome)
        return call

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
