"""The catalog store on an etcd cluster that tenantshift does not supervise.

No supervisor ends a boot there, so each orchestrator does: when it starts, and when a reply shows
that the cluster may have been restored from a snapshot.
"""

from collections.abc import Sequence

from aetcd import rpc

from tenantshift.catalog.etcd.boot_id import BOOT_ID_KEY, build_boot_replacement
from tenantshift.catalog.etcd.client import EtcdClient
from tenantshift.catalog.etcd.store import EtcdStore
from tenantshift.catalog.store import CatalogRestartedError, RevisionCompactedError, StoreStatus
from tenantshift.concurrency.batching import split_batches

_DEFAULT_MAX_OPERATION_COUNT = 128
"""etcd's `--max-txn-ops`. It limits each list of a transaction, together with those around it."""
_NESTED_OPERATION_COUNT = 100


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
        try:
            reply = await self._send_with_revision_check(request, is_read_only, min_revision)
        except RevisionCompactedError:
            await self._check_revision_exists(min_revision)  # The request may name another one.
            raise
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

    async def _send_with_revision_check(
        self, request: rpc.TxnRequest, is_read_only: bool, revision: int
    ) -> rpc.TxnResponse:
        """Fail without any effect unless etcd can still be read at `revision`.

        A restore with `--bump-revision` has a higher revision, but compacts all earlier ones.
        """
        check = {"request_range": {"key": BOOT_ID_KEY, "revision": revision, "keys_only": True}}
        request = rpc.TxnRequest(
            compare=request.compare,
            success=[*request.success, check],
            failure=[*request.failure, check],
        )
        if len(request.success) > _DEFAULT_MAX_OPERATION_COUNT:
            reply = await super()._send_transaction(_nest_operations(request), is_read_only)
            reply = _flatten_responses(reply) if reply.succeeded else reply
        else:
            reply = await super()._send_transaction(request, is_read_only)
        del reply.responses[-1]
        return reply

    async def _check_revision_exists(self, revision: int) -> None:
        try:
            await self._send_with_revision_check(rpc.TxnRequest(), True, revision)
        except RevisionCompactedError:
            self._cluster_id = None
            raise CatalogRestartedError(
                f"etcd may have been restored: it no longer has {revision=}"
            ) from None


def _nest_operations(request: rpc.TxnRequest) -> rpc.TxnRequest:
    """Conditions cannot be nested like this. The committer halves a batch that has too many."""
    groups = split_batches(request.success, _NESTED_OPERATION_COUNT)
    success = [{"request_txn": rpc.TxnRequest(success=group)} for group in groups]
    return rpc.TxnRequest(compare=request.compare, success=success, failure=request.failure)


def _flatten_responses(reply: rpc.TxnResponse) -> rpc.TxnResponse:
    responses = [item for group in reply.responses for item in group.response_txn.responses]
    return rpc.TxnResponse(header=reply.header, succeeded=True, responses=responses)
