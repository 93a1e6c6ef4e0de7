"""The catalog store on etcd. The member supervisors maintain the boot ID under `BOOT_ID_KEY`.

Two guarantees of etcd do not hold in Debian's release, so this adapter adds them: that a read
is never stale, and that a watch never skips changes. See journal/design/assumption-review.md.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncGenerator, Sequence
from typing import Any

from aetcd import rpc

from tenantshift.catalog.etcd.boot_id import BOOT_ID_KEY, READ_BOOT_ID, parse_boot_id
from tenantshift.catalog.etcd.client import EtcdClient
from tenantshift.catalog.etcd.member_monitor import EtcdMemberMonitor
from tenantshift.catalog.etcd.member_selector import MemberSelector
from tenantshift.catalog.store import (
    Change,
    ChangeBatch,
    CommitOutcomeUnknownError,
    ConflictError,
    Entry,
    RevisionCompactedError,
    StoreSnapshot,
    StoreStatus,
    StoreUnavailableError,
    Transaction,
    check_boot_id,
    get_prefix_end,
)
from tenantshift.protocol.errors import TRANSIENT_ERRORS, OutcomeUnknownError

ATTEMPT_COUNT = 2
WATCH_PROBE_INTERVAL_SECONDS = 1.0
WATCH_QUEUE_SIZE = 256
RECONNECT_DELAY_SECONDS = 0.1
BATCHES_PER_COMPACTION_CHECK = 100
"""etcd before 3.4.31 skips compacted changes without an error if it has 128 unsent batches. So one
check falls between the compaction and the first batch after the skipped changes."""

_UNREACHABLE_WRITES = [{"request_delete_range": {"key": b"\xffunused"}}]
"""A write in the branch that never runs makes etcd order a read through its log. Without it, etcd
before 3.4.42, 3.5.28 and 3.6.9 can return stale data after a pause of its leader."""


class EtcdStore:
    """Implements `Store`, with one client for each member."""

    def __init__(self, clients: Sequence[EtcdClient], requires_boot_id: bool = True) -> None:
        self._members = MemberSelector(clients, requires_boot_id)
        self.monitor = EtcdMemberMonitor(clients)

    async def get_status(self) -> StoreStatus:
        request = rpc.TxnRequest(success=[READ_BOOT_ID], failure=_UNREACHABLE_WRITES)
        reply = await self._send_transaction(request, is_read_only=True)
        return StoreStatus(parse_boot_id(reply), reply.header.revision)

    async def read_keys(self, boot_id: str, keys: Sequence[str]) -> StoreSnapshot:
        key_ranges = [{"key": key.encode()} for key in keys]
        return await self._read_ranges(boot_id, key_ranges, through_log=True)

    async def read_range(self, boot_id: str, start: str, end: str, limit: int) -> StoreSnapshot:
        """A range can be slow to read, so only the minimum revision is read through the log."""
        min_revision = (await self.read_keys(boot_id, [])).revision
        key_range = {"key": start.encode(), "range_end": end.encode(), "limit": limit}
        snapshot = await self._read_ranges(boot_id, [key_range] if limit else [])
        if snapshot.revision < min_revision:
            raise StoreUnavailableError(
                f"etcd returned revision={snapshot.revision}, below {min_revision=}"
            )
        return snapshot

    async def commit(self, boot_id: str, transaction: Transaction) -> int:
        conditions = [
            {"key": key.encode(), "target": "MOD", "mod_revision": version}
            for key, version in transaction.expected_versions.items()
        ]
        conditions.append({"key": BOOT_ID_KEY, "target": "VALUE", "value": boot_id.encode()})
        writes = [_encode_write(key, value) for key, value in transaction.writes.items()]
        request = rpc.TxnRequest(compare=conditions, success=writes, failure=[READ_BOOT_ID])
        reply = await self._send_transaction(request, is_read_only=False)
        if not reply.succeeded:
            check_boot_id(boot_id, parse_boot_id(reply))
            raise ConflictError(f"a key changed before revision={reply.header.revision + 1}")
        return int(reply.header.revision)

    async def watch(
        self, boot_id: str, prefix: str, after_revision: int
    ) -> AsyncGenerator[ChangeBatch, None]:
        batch_numbers = itertools.count(1)
        while True:
            batches = self._watch_selected_member(boot_id, prefix, after_revision)
            with contextlib.suppress(StoreUnavailableError):
                async with contextlib.aclosing(batches):
                    async for batch in batches:
                        if next(batch_numbers) % BATCHES_PER_COMPACTION_CHECK == 0:
                            await self._check_not_compacted(boot_id, after_revision)
                        if batch.revision > after_revision:
                            after_revision = batch.revision
                            yield batch
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    async def _watch_selected_member(
        self, boot_id: str, prefix: str, after_revision: int
    ) -> AsyncGenerator[ChangeBatch, None]:
        client = await self._members.select_member()
        replies: asyncio.Queue[rpc.WatchResponse] = asyncio.Queue(WATCH_QUEUE_SIZE)
        stream = asyncio.create_task(_stream_replies(client, prefix, after_revision, replies))
        try:
            while client is self._members.selected:
                reply = await _wait_for_reply(replies)
                if reply is None or reply.created or reply.canceled:
                    # Detects a restart, and a paused member, whose stream would stay silent.
                    await self._read_ranges(boot_id, [])
                else:
                    yield _decode_batch(reply, after_revision)
                if reply and reply.compact_revision:
                    raise RevisionCompactedError(
                        f"after_revision={after_revision} is before "
                        f"compacted_revision={reply.compact_revision}"
                    )
                if reply and reply.canceled:
                    return
        finally:
            stream.cancel()

    async def _check_not_compacted(self, boot_id: str, revision: int) -> None:
        await self._read_ranges(boot_id, [{"key": b"\x00", "revision": revision}])

    async def _read_ranges(
        self, boot_id: str, key_ranges: list[dict[str, Any]], *, through_log: bool = False
    ) -> StoreSnapshot:
        reads = [READ_BOOT_ID, *({"request_range": key_range} for key_range in key_ranges)]
        request = rpc.TxnRequest(success=reads, failure=_UNREACHABLE_WRITES if through_log else [])
        reply = await self._send_transaction(request, is_read_only=True)
        check_boot_id(boot_id, parse_boot_id(reply))
        key_values = (item for read in reply.responses[1:] for item in read.response_range.kvs)
        entries = [Entry(item.key.decode(), item.value, item.mod_revision) for item in key_values]
        return StoreSnapshot(entries, reply.header.revision)

    async def _send_transaction(
        self, request: rpc.TxnRequest, is_read_only: bool
    ) -> rpc.TxnResponse:
        failures = []
        for _ in range(ATTEMPT_COUNT):
            client = await self._members.select_member()
            try:
                return await client.call("Txn", request)
            except TRANSIENT_ERRORS as error:
                self._members.report_failure(client)
                if isinstance(error, OutcomeUnknownError) and not is_read_only:
                    raise CommitOutcomeUnknownError(str(error)) from None
                failures.append(str(error))
        raise StoreUnavailableError(f"etcd is unavailable: {'; '.join(failures)}")


def _encode_write(key: str, value: bytes | None) -> dict[str, Any]:
    if value is None:
        return {"request_delete_range": {"key": key.encode()}}
    return {"request_put": {"key": key.encode(), "value": value}}


async def _stream_replies(
    client: EtcdClient, prefix: str, after_revision: int, replies: asyncio.Queue[rpc.WatchResponse]
) -> None:
    request = rpc.WatchCreateRequest(
        key=prefix.encode(),
        range_end=get_prefix_end(prefix).encode(),
        # One revision early, because a compaction at the start revision drops its deletions
        # without failing the watch.
        start_revision=max(after_revision, 1),
        progress_notify=True,
    )
    await client.stream_watch(request, replies.put)
    await replies.put(rpc.WatchResponse(canceled=True))


async def _wait_for_reply(replies: asyncio.Queue[rpc.WatchResponse]) -> rpc.WatchResponse | None:
    if not replies.empty():
        return replies.get_nowait()
    try:
        async with asyncio.timeout(WATCH_PROBE_INTERVAL_SECONDS):
            return await replies.get()
    except TimeoutError:
        return None


def _decode_batch(reply: rpc.WatchResponse, after_revision: int) -> ChangeBatch:
    changes = list(map(_decode_change, reply.events))
    # While a watch catches up, the header's revision is ahead of the events that it has received.
    revision = changes[-1].version if changes else reply.header.revision
    return ChangeBatch([change for change in changes if change.version > after_revision], revision)


def _decode_change(event: rpc.Event) -> Change:
    item = event.kv
    value = None if event.type == rpc.Event.DELETE else item.value
    return Change(item.key.decode(), value, item.mod_revision)
