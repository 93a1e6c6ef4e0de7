"""Chooses the etcd member that receives a client's requests."""

import asyncio
import contextlib
from collections.abc import Sequence

from aetcd import rpc

from tenantshift.catalog.etcd.boot_id import has_boot_id
from tenantshift.catalog.etcd.client import EtcdClient
from tenantshift.catalog.etcd.versions import check_etcd_version
from tenantshift.catalog.store import StoreUnavailableError
from tenantshift.protocol.errors import TRANSIENT_ERRORS

SELECTION_TIMEOUT_SECONDS = 3.0
PROBE_INTERVAL_SECONDS = 0.1
FOLLOWER_DELAY_SECONDS = 0.05
"""Lets a healthy leader win the selection, which saves one network hop in each request."""


class MemberSelector:
    """Probes all members at once: trying them in turn would wait out each one that is paused."""

    def __init__(self, clients: Sequence[EtcdClient], requires_boot_id: bool) -> None:
        self._requires_boot_id = requires_boot_id
        self.selected: EtcdClient | None = None
        self._clients = clients
        self._lock = asyncio.Lock()
        self._last_failure = "no member replied"

    async def select_member(self) -> EtcdClient:
        """Return the selected member, or find one that is serving with a quorum."""
        if self.selected is not None:
            return self.selected
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SELECTION_TIMEOUT_SECONDS), self._lock:
                self.selected = self.selected or await self._probe_members()
                return self.selected
        raise StoreUnavailableError(f"no etcd member is serving: {self._last_failure}")

    def report_failure(self, client: EtcdClient) -> None:
        if client is self.selected:
            self.selected = None

    async def _probe_members(self) -> EtcdClient:
        probes = [asyncio.create_task(self._wait_until_serving(client)) for client in self._clients]
        try:
            finished, _ = await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
            return finished.pop().result()
        finally:
            for probe in probes:
                probe.cancel()

    async def _wait_until_serving(self, client: EtcdClient) -> EtcdClient:
        while True:
            try:
                status = await client.call("Status", rpc.StatusRequest())
                check_etcd_version(status.version)
                if await has_boot_id(client) or not self._requires_boot_id:
                    if status.leader != status.header.member_id:
                        await asyncio.sleep(FOLLOWER_DELAY_SECONDS)
                    return client
                self._last_failure = "the cluster has no boot ID; its supervisors assign one"
            except TRANSIENT_ERRORS as error:
                self._last_failure = str(error)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
