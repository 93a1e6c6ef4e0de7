"""The catalog store on an etcd cluster that tenantshift does not supervise.

No supervisor ends a boot there, so each orchestrator does: when it starts, and when a reply shows
that the cluster may have been restored from a snapshot.
"""

from collections.abc import Sequence

from aetcd import rpc

from tenantshift.catalog.etcd.boot_id import build_boot_replacement
from tenantshift.catalog.etcd.client import EtcdClient
from tenantshift.catalog.etcd.store import EtcdStore
from tenantshift.catalog.store import CatalogRestartedError, StoreStatus


class ExistingEtcdStore(EtcdStore):
    def __init__(self, clients: Sequence[EtcdClient]) -> None:
        super().__init__(clients, requires_boot_id=False)
        self._cluster_id: int | None = None  # None: this process has to start a new boot
        self._revision = 0

    async def get_status(self) -> StoreStatus:
        if self._cluster_id is None:
            reply = await super()._send_transaction(build_boot_replacement(), is_read_only=False)
            self._cluster_id, self._revision = reply.header.cluster_id, reply.header.revision
        return await super().get_status()

    async def _send_transaction(
        self, request: rpc.TxnRequest, is_read_only: bool
    ) -> rpc.TxnResponse:
        min_revision = self._revision
        reply = await super()._send_transaction(request, is_read_only)
        header = reply.header
        lacks_boot_id = reply.responses and (
            reply.responses[0].HasField("response_range")
            and not reply.responses[0].response_range.kvs
        )
        if header.cluster_id != self._cluster_id or header.revision < min_revision or lacks_boot_id:
            self._cluster_id = None
            raise CatalogRestartedError(
                f"etcd was restored or emptied: it has cluster_id={header.cluster_id:x} and "
                f"revision={header.revision}, after {min_revision=}"
            )
        self._revision = max(self._revision, header.revision)
        return reply
