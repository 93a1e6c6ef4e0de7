"""The catalog store on an etcd cluster that tenantshift does not supervise.

No supervisor ends a boot there, so each orchestrator does: when it starts, and when a reply shows
that the cluster may have been restored from a snapshot. See journal/design/existing-etcd.md.
"""

from collections.abc import Sequence

from aetcd import rpc

from tenantshift.catalog.etcd.boot_id import READ_BOOT_ID, build_boot_replacement
from tenantshift.catalog.etcd.client import EtcdClient
from tenantshift.catalog.etcd.store import EtcdStore
from tenantshift.catalog.store import (
    CatalogRestartedError,
    CommitOutcomeUnknownError,
    RevisionCompactedError,
    StoreStatus,
    StoreUnavailableError,
)
from tenantshift.concurrency.batching import split_batches

_DEFAULT_MAX_OPERATION_COUNT = 128
"""etcd's `--max-txn-ops`. It limits each list of a transaction, together with those around it."""
_NESTED_OPERATION_COUNT = 100
_COMMIT_COUNT_KEY = b"\xffcommit_count"
"""Each commit writes this key, so its etcd version counts them. A restore lowers that count."""


class ExistingEtcdStore(EtcdStore):
    def __init__(self, clients: Sequence[EtcdClient]) -> None:
        super().__init__(clients, requires_boot_id=False)
        self._cluster_id: int | None = None  # None: this process has to start a new boot
        self._revision = 0
        self._commit_count = 0

    async def get_status(self) -> StoreStatus:
        if self._cluster_id is None:
            reply = await super()._send_transaction(build_boot_replacement(), is_read_only=False)
            self._cluster_id, self._revision = reply.header.cluster_id, reply.header.revision
            self._commit_count = 0
        return await super().get_status()

    async def _send_transaction(
        self, request: rpc.TxnRequest, is_read_only: bool
    ) -> rpc.TxnResponse:
        return await (self._send_read(request) if is_read_only else self._send_commit(request))

    async def _send_commit(self, request: rpc.TxnRequest) -> rpc.TxnResponse:
        """Commit if etcd has every commit that this process has seen, and then check for a restore.

        The request must not read at a revision. Before etcd 3.7, only the member that received a
        transaction checks its reads, so the others would apply the writes that it rejects.
        """
        has_seen_commits = {
            "key": _COMMIT_COUNT_KEY,
            "target": "VERSION",
            "result": "GREATER",
            "version": self._commit_count - 1,
        }
        request = rpc.TxnRequest(
            compare=[*request.compare, has_seen_commits],
            success=[*request.success, {"request_put": {"key": _COMMIT_COUNT_KEY}}],
            failure=request.failure,
        )
        reply = await self._send_any_size(request, is_read_only=False)
        try:
            await self._send_read(rpc.TxnRequest(success=[READ_BOOT_ID]))
        except StoreUnavailableError as error:
            raise CommitOutcomeUnknownError(str(error)) from None
        return reply

    async def _send_read(self, request: rpc.TxnRequest) -> rpc.TxnResponse:
        """Send a request that starts with `READ_BOOT_ID`. Ends the boot if etcd was restored."""
        min_revision, min_commit_count = self._revision, self._commit_count
        try:
            reply, commit_count = await self._read_with_revision_check(request, min_revision)
        except RevisionCompactedError:
            await self._check_revision_exists(min_revision)  # The request may name another one.
            raise
        header = reply.header
        if (
            header.cluster_id != self._cluster_id
            or header.revision < min_revision
            or commit_count < min_commit_count
            or not reply.responses[0].response_range.kvs
        ):
            self._cluster_id = None
            raise CatalogRestartedError(
                f"etcd was restored or emptied: it has cluster_id={header.cluster_id:x}, "
                f"revision={header.revision} and {commit_count=}, after {min_revision=} and "
                f"{min_commit_count=}"
            )
        self._revision = max(self._revision, header.revision)
        self._commit_count = max(self._commit_count, commit_count)
        return reply

    async def _read_with_revision_check(
        self, request: rpc.TxnRequest, revision: int
    ) -> tuple[rpc.TxnResponse, int]:
        """Return the reply and the commit count. Fails unless etcd can be read at `revision`.

        A restore with `--bump-revision` has a higher revision, but compacts all earlier ones.
        """
        checks = [
            {"request_range": {"key": _COMMIT_COUNT_KEY, "revision": revision}},
            {"request_range": {"key": _COMMIT_COUNT_KEY}},
        ]
        # Without a condition, the `failure` branch never runs.
        request = rpc.TxnRequest(success=[*request.success, *checks], failure=request.failure)
        reply = await self._send_any_size(request, is_read_only=True)
        commit_count = sum(item.version for item in reply.responses[-1].response_range.kvs)
        del reply.responses[-len(checks) :]
        return reply, commit_count

    async def _check_revision_exists(self, revision: int) -> None:
        try:
            await self._read_with_revision_check(rpc.TxnRequest(), revision)
        except RevisionCompactedError:
            self._cluster_id = None
            raise CatalogRestartedError(
                f"etcd may have been restored: it no longer has {revision=}"
            ) from None

    async def _send_any_size(self, request: rpc.TxnRequest, is_read_only: bool) -> rpc.TxnResponse:
        if len(request.success) <= _DEFAULT_MAX_OPERATION_COUNT:
            return await super()._send_transaction(request, is_read_only)
        reply = await super()._send_transaction(_nest_operations(request), is_read_only)
        return _flatten_responses(reply) if reply.succeeded else reply


def _nest_operations(request: rpc.TxnRequest) -> rpc.TxnRequest:
    """Conditions cannot be nested like this. The committer halves a batch that has too many."""
    groups = split_batches(request.success, _NESTED_OPERATION_COUNT)
    success = [{"request_txn": rpc.TxnRequest(success=group)} for group in groups]
    return rpc.TxnRequest(compare=request.compare, success=success, failure=request.failure)


def _flatten_responses(reply: rpc.TxnResponse) -> rpc.TxnResponse:
    responses = [item for group in reply.responses for item in group.response_txn.responses]
    return rpc.TxnResponse(header=reply.header, succeeded=True, responses=responses)
