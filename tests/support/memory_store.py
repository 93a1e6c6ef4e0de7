"""A volatile store, for simulation and tests."""

import bisect
from collections.abc import AsyncGenerator, Sequence

from tenantshift.catalog.store import (
    Change,
    ChangeBatch,
    Entry,
    StoreSnapshot,
    StoreStatus,
    Transaction,
    check_boot_id,
)
from tenantshift.catalog.stores.change_log import (
    DEFAULT_RETAINED_CHANGE_COUNT,
    ChangeLog,
    evaluate_transaction,
)


class MemoryStore:
    """One boot of a store. To model a restart, pass `take_snapshot()` to a new instance."""

    def __init__(
        self,
        boot_id: str = "memory",
        snapshot: StoreSnapshot | None = None,
        retained_change_count: int = DEFAULT_RETAINED_CHANGE_COUNT,
    ) -> None:
        snapshot = snapshot or StoreSnapshot([], revision=1)
        self.boot_id = boot_id
        self.change_log = ChangeLog(snapshot.revision, retained_change_count)
        self._entries = {entry.key: entry for entry in snapshot.entries}
        self._sorted_keys = sorted(self._entries)

    def take_snapshot(self) -> StoreSnapshot:
        return self._select_entries(self._sorted_keys)

    async def get_status(self) -> StoreStatus:
        return StoreStatus(self.boot_id, self.change_log.revision)

    async def read_keys(self, boot_id: str, keys: Sequence[str]) -> StoreSnapshot:
        check_boot_id(boot_id, self.boot_id)
        return self._select_entries(keys)

    async def read_range(self, boot_id: str, start: str, end: str, limit: int) -> StoreSnapshot:
        check_boot_id(boot_id, self.boot_id)
        start_index = bisect.bisect_left(self._sorted_keys, start)
        end_index = min(bisect.bisect_left(self._sorted_keys, end), start_index + limit)
        return self._select_entries(self._sorted_keys[start_index:end_index])

    async def commit(self, boot_id: str, transaction: Transaction) -> int:
        check_boot_id(boot_id, self.boot_id)
        current = self._select_entries([*transaction.expected_versions, *transaction.writes])
        versions = {entry.key: entry.version for entry in current.entries}
        changes = evaluate_transaction(transaction, versions, current.revision + 1)
        for change in changes:
            self._apply_change(change)
        self.change_log.append(changes)
        return self.change_log.revision

    def watch(
        self, boot_id: str, prefix: str, after_revision: int
    ) -> AsyncGenerator[ChangeBatch, None]:
        check_boot_id(boot_id, self.boot_id)
        return self.change_log.watch(prefix, after_revision)

    def _select_entries(self, keys: Sequence[str]) -> StoreSnapshot:
        entries = [self._entries[key] for key in keys if key in self._entries]
        return StoreSnapshot(entries, self.change_log.revision)

    def _apply_change(self, change: Change) -> None:
        if change.value is None:
            del self._entries[change.key]
            del self._sorted_keys[bisect.bisect_left(self._sorted_keys, change.key)]
            return
        if change.key not in self._entries:
            bisect.insort(self._sorted_keys, change.key)
        self._entries[change.key] = Entry(change.key, change.value, change.version)
