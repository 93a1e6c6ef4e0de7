"""A single-process store served over RPC, and its client."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Sequence
from typing import Protocol

from tenantshift.catalog.store import (
    ChangeBatch,
    CommitOutcomeUnknownError,
    Store,
    StoreSnapshot,
    StoreStatus,
    StoreUnavailableError,
    Transaction,
    check_boot_id,
)
from tenantshift.catalog.stores.change_log import ChangeLog
from tenantshift.protocol.errors import TRANSIENT_ERRORS, OutcomeUnknownError
from tenantshift.protocol.network import Dispatcher, Network, ReplyT, Request

REQUEST_TIMEOUT_SECONDS = 5.0
POLL_WAIT_SECONDS = 5.0
RECONNECT_DELAY_SECONDS = 0.25


class GetStoreStatus(Request[StoreStatus], frozen=True):
    pass


class ReadStoreKeys(Request[StoreSnapshot], frozen=True):
    boot_id: str
    keys: list[str]


class ReadStoreRange(Request[StoreSnapshot], frozen=True):
    boot_id: str
    start: str
    end: str
    limit: int


class CommitStoreTransaction(Request[int], frozen=True):
    boot_id: str
    transaction: Transaction


class PollStoreChanges(Request[ChangeBatch], frozen=True):
    """The reply is empty if no key with `prefix` changes within `POLL_WAIT_SECONDS`."""

    boot_id: str
    prefix: str
    after_revision: int


class LocalStore(Store, Protocol):
    boot_id: str
    change_log: ChangeLog


def register_store_handlers(dispatcher: Dispatcher, store: LocalStore) -> None:
    async def poll_changes(request: PollStoreChanges) -> ChangeBatch:
        check_boot_id(request.boot_id, store.boot_id)
        batch = ChangeBatch([], request.after_revision)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(POLL_WAIT_SECONDS):
                while not batch.changes:
                    batch = await store.change_log.wait_for_changes(request.prefix, batch.revision)
        return batch

    dispatcher.register(PollStoreChanges, poll_changes)
    dispatcher.register(GetStoreStatus, lambda _: store.get_status())
    dispatcher.register(ReadStoreKeys, lambda read: store.read_keys(read.boot_id, read.keys))
    dispatcher.register(
        ReadStoreRange,
        lambda read: store.read_range(read.boot_id, read.start, read.end, read.limit),
    )
    dispatcher.register(
        CommitStoreTransaction, lambda commit: store.commit(commit.boot_id, commit.transaction)
    )


class RemoteStore:
    """Implements `Store` by calling the process at `address`."""

    def __init__(self, network: Network, address: str) -> None:
        self._network = network
        self._address = address

    async def get_status(self) -> StoreStatus:
        return await self._call(GetStoreStatus())

    async def read_keys(self, boot_id: str, keys: Sequence[str]) -> StoreSnapshot:
        return await self._call(ReadStoreKeys(boot_id, list(keys)))

    async def read_range(self, boot_id: str, start: str, end: str, limit: int) -> StoreSnapshot:
        return await self._call(ReadStoreRange(boot_id, start, end, limit))

    async def commit(self, boot_id: str, transaction: Transaction) -> int:
        return await self._call(CommitStoreTransaction(boot_id, transaction))

    async def watch(
        self, boot_id: str, prefix: str, after_revision: int
    ) -> AsyncGenerator[ChangeBatch, None]:
        while True:
            request = PollStoreChanges(boot_id, prefix, after_revision)
            try:
                batch = await self._call(request, POLL_WAIT_SECONDS + REQUEST_TIMEOUT_SECONDS)
            except StoreUnavailableError:
                await asyncio.sleep(RECONNECT_DELAY_SECONDS)
                continue
            after_revision = batch.revision
            yield batch

    async def _call(
        self, request: Request[ReplyT], timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> ReplyT:
        is_commit = isinstance(request, CommitStoreTransaction)
        try:
            return await self._network.call(self._address, request, timeout_seconds)
        except TRANSIENT_ERRORS as error:
            if is_commit and isinstance(error, OutcomeUnknownError):
                raise CommitOutcomeUnknownError(f"the catalog did not reply: {error}") from None
            raise StoreUnavailableError(f"the catalog is unavailable: {error}") from None
