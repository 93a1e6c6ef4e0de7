"""The catalog store: an ordered key-value map with compare-and-swap transactions and watches.

A *revision* numbers the store's commits, and a key's *version* is the revision of its last write.
A store that restarts may come back old or empty and issue the same revisions again, so each start
has a new *boot ID*. All access goes through a `StoreSession`, which is bound to one boot ID: after
a restart, each of its calls raises `CatalogRestartedError`, and none of its transactions can
commit, however long it was delayed.
"""

from collections.abc import AsyncGenerator, Sequence
from typing import Protocol

import msgspec

from tenantshift.protocol.errors import OutcomeUnknownError, TenantshiftError, UnavailableError

ABSENT_VERSION = 0
MAX_TRANSACTION_KEYS = 1000
MAX_TRANSACTION_BYTES = 1024 * 1024
MAX_READ_KEYS = 1000


class StoreError(TenantshiftError):
    """Base class of the store's errors."""

    code = "catalog_error"


class StoreUnavailableError(UnavailableError, StoreError):
    """The store did not answer. Nothing was changed, and the call can be repeated."""


class CommitOutcomeUnknownError(OutcomeUnknownError, StoreError):
    """The transaction may have committed, or may still commit while its conditions hold.

    Repeating it with the same conditions is safe if it writes a key that it has a condition on.
    A `ConflictError` then does not tell whose write won: read the keys to find out.
    """


class ConflictError(StoreError):
    """A key did not have its expected version, so the transaction changed nothing."""

    code = "catalog_conflict"


class CatalogRestartedError(StoreError):
    """The store has restarted and may have lost commits. Discard cached state and reconnect."""

    code = "catalog_restarted"
    http_status = 503


class RevisionCompactedError(StoreError):
    """The changes after the requested revision are no longer kept. Read the keys again."""

    code = "revision_compacted"


class TransactionTooLargeError(StoreError):
    """The transaction exceeds `MAX_TRANSACTION_KEYS` or `MAX_TRANSACTION_BYTES`."""

    code = "transaction_too_large"


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: str
    value: bytes
    version: int


class Change(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One write at revision `version`. `value` is `None` for a deletion."""

    key: str
    value: bytes | None
    version: int


class StoreSnapshot(msgspec.Struct, frozen=True):
    """Entries that were all current at `revision`."""

    entries: list[Entry]
    revision: int


class ChangeBatch(msgspec.Struct, frozen=True):
    """All watched changes up to `revision`, oldest first. A transaction is never split."""

    changes: list[Change]
    revision: int


class StoreStatus(msgspec.Struct, frozen=True):
    boot_id: str
    revision: int


class Transaction(msgspec.Struct):
    """Applies all `writes` atomically if each key of `expected_versions` has that version.

    `ABSENT_VERSION` expects that the key does not exist. Writing `None` deletes a key.
    """

    expected_versions: dict[str, int] = {}
    writes: dict[str, bytes | None] = {}

    def check_size(self) -> None:
        key_count = max(len(self.expected_versions), len(self.writes))
        size_bytes = sum(map(len, self.expected_versions)) + sum(
            len(key) + len(value or b"") for key, value in self.writes.items()
        )
        if key_count > MAX_TRANSACTION_KEYS or size_bytes > MAX_TRANSACTION_BYTES:
            raise TransactionTooLargeError(
                f"transaction has key_count={key_count} and size_bytes={size_bytes}; "
                f"the limits are {MAX_TRANSACTION_KEYS} and {MAX_TRANSACTION_BYTES}"
            )


class Store(Protocol):
    """What an adapter implements. `StoreSession` states the contract of each method."""

    async def get_status(self) -> StoreStatus: ...

    async def read_keys(self, boot_id: str, keys: Sequence[str]) -> StoreSnapshot: ...

    async def read_range(self, boot_id: str, start: str, end: str, limit: int) -> StoreSnapshot: ...

    async def commit(self, boot_id: str, transaction: Transaction) -> int: ...

    def watch(
        self, boot_id: str, prefix: str, after_revision: int
    ) -> AsyncGenerator[ChangeBatch, None]: ...


class StoreSession:
    """Linearizable access to one boot of a store. Keys are printable ASCII.

    Every method raises `CatalogRestartedError` after a restart. All but `watch` raise
    `StoreUnavailableError` within a few seconds if the store does not answer.
    """

    def __init__(self, store: Store, boot_id: str) -> None:
        self._store = store
        self.boot_id = boot_id

    async def read_key(self, key: str) -> Entry | None:
        snapshot = await self._store.read_keys(self.boot_id, [key])
        return snapshot.entries[0] if snapshot.entries else None

    async def read_keys(self, keys: Sequence[str]) -> StoreSnapshot:
        """Read up to `MAX_READ_KEYS` keys atomically, in the given order, omitting absent ones."""
        if len(keys) > MAX_READ_KEYS:
            raise TransactionTooLargeError(f"key_count={len(keys)} exceeds {MAX_READ_KEYS}")
        return await self._store.read_keys(self.boot_id, keys)

    async def read_page(
        self,
        prefix: str,
        *,
        after_key: str | None = None,
        before_key: str | None = None,
        limit: int = MAX_READ_KEYS,
    ) -> StoreSnapshot:
        """Read the first `limit` keys with `prefix` between `after_key` and `before_key`.

        Only the last page has fewer than `limit` entries. On etcd, a page costs about 0.4 µs for
        each *remaining* key of the range, whatever the limit.
        """
        start = prefix if after_key is None else max(prefix, after_key + "\x01")
        end = before_key or get_prefix_end(prefix)
        return await self._store.read_range(self.boot_id, start, end, limit)

    async def read_prefix(self, prefix: str) -> StoreSnapshot:
        """Read all keys with `prefix`, page by page.

        The revision is that of the first page, and later pages may be newer. A watch from it
        misses nothing, but may repeat changes: skip those not newer than the entry's version.
        """
        page = await self.read_page(prefix)
        snapshot = StoreSnapshot(list(page.entries), page.revision)
        while len(page.entries) == MAX_READ_KEYS:
            page = await self.read_page(prefix, after_key=page.entries[-1].key)
            snapshot.entries.extend(page.entries)
        return snapshot

    async def commit(self, transaction: Transaction) -> int:
        """Commit durably, and return the new version of the written keys.

        Raises `ConflictError` or `CommitOutcomeUnknownError`. Adapters group concurrent commits,
        so transactions on disjoint keys may share a revision.
        """
        transaction.check_size()
        return await self._store.commit(self.boot_id, transaction)

    def watch(self, prefix: str, after_revision: int) -> AsyncGenerator[ChangeBatch, None]:
        """Yield each change to a key with `prefix` after `after_revision`, once and in order.

        An empty batch reports progress. The watch reconnects by itself, and ends only with
        `RevisionCompactedError` or `CatalogRestartedError`; it raises the latter even when idle.
        """
        return self._store.watch(self.boot_id, prefix, after_revision)


async def open_session(store: Store) -> StoreSession:
    """Bind to the store's current boot. Raises `StoreUnavailableError`."""
    return StoreSession(store, (await store.get_status()).boot_id)


def get_prefix_end(prefix: str) -> str:
    """Return an exclusive upper bound of the printable ASCII keys that start with `prefix`."""
    return prefix + "\x7f"


def check_boot_id(session_boot_id: str, current_boot_id: str) -> None:
    if session_boot_id != current_boot_id:
        raise CatalogRestartedError(
            f"the catalog restarted: boot_id was {session_boot_id} and is {current_boot_id}"
        )
