"""Turns the transactions of a single-process store into changes, and keeps them for watches."""

import asyncio
import bisect
from collections.abc import AsyncGenerator, Mapping

from tenantshift.catalog.store import (
    ABSENT_VERSION,
    Change,
    ChangeBatch,
    ConflictError,
    RevisionCompactedError,
    Transaction,
)

DEFAULT_RETAINED_CHANGE_COUNT = 50_000
_MAX_BATCH_BYTES = 1024 * 1024


def evaluate_transaction(
    transaction: Transaction, versions: Mapping[str, int], revision: int
) -> list[Change]:
    """Return the changes to make at `revision`, given the `versions` of the keys that exist."""
    for key, expected_version in transaction.expected_versions.items():
        version = versions.get(key, ABSENT_VERSION)
        if version != expected_version:
            raise ConflictError(f"key={key} has version={version}, not {expected_version}")
    return [
        Change(key, value, revision)
        for key, value in transaction.writes.items()
        if value is not None or key in versions
    ]


class ChangeLog:
    """Keeps between one and two times `retained_change_count` changes."""

    def __init__(
        self, revision: int, retained_change_count: int = DEFAULT_RETAINED_CHANGE_COUNT
    ) -> None:
        self.revision = revision
        self._compacted_revision = revision
        self._retained_change_count = retained_change_count
        self._changes: list[Change] = []
        self._appended = asyncio.Event()

    def append(self, changes: list[Change]) -> None:
        """Publish the changes of whole committed transactions, oldest first."""
        if not changes:
            return
        self._changes += changes
        self.revision = changes[-1].version
        if len(self._changes) > 2 * self._retained_change_count:
            self._compacted_revision = self._changes[-self._retained_change_count - 1].version
            del self._changes[: self._find_index_after(self._compacted_revision)]
        self._appended.set()
        self._appended.clear()

    async def watch(self, prefix: str, after_revision: int) -> AsyncGenerator[ChangeBatch, None]:
        while True:
            batch = await self.wait_for_changes(prefix, after_revision)
            after_revision = batch.revision
            if batch.changes:
                yield batch

    async def wait_for_changes(self, prefix: str, after_revision: int) -> ChangeBatch:
        """Wait for any commit after `after_revision`. The batch is empty if no key has `prefix`."""
        while self.revision <= after_revision:
            await self._appended.wait()
        if after_revision < self._compacted_revision:
            raise RevisionCompactedError(
                f"after_revision={after_revision} is before "
                f"compacted_revision={self._compacted_revision}"
            )
        changes: list[Change] = []
        size_bytes = 0
        for change in self._changes[self._find_index_after(after_revision) :]:
            if size_bytes > _MAX_BATCH_BYTES and change.version > changes[-1].version:
                return ChangeBatch(changes, changes[-1].version)
            if change.key.startswith(prefix):
                changes.append(change)
                size_bytes += len(change.key) + len(change.value or b"")
        return ChangeBatch(changes, self.revision)

    def _find_index_after(self, revision: int) -> int:
        return bisect.bisect_right(self._changes, revision, key=lambda change: change.version)
