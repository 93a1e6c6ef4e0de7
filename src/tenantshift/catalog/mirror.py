"""An in-memory copy of the mirrored tables, kept current by a watch."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Generic

from tenantshift.catalog.store import (
    ABSENT_VERSION,
    Change,
    RevisionCompactedError,
    StoreSession,
)
from tenantshift.catalog.tables import MIRRORED_PREFIX, AnyKey, Key, RecordT, Table
from tenantshift.protocol.errors import UnavailableError

Listener = Callable[[str, RecordT | None, RecordT | None], None]


class _DecodedTable(Generic[RecordT]):
    def __init__(self, table: Table[RecordT]) -> None:
        self.table = table
        self.records: dict[str, RecordT] = {}
        self.listeners: list[Listener[RecordT]] = []

    def apply_change(self, change: Change) -> tuple[str, RecordT | None, RecordT | None]:
        name = self.table.get_name(change.key)
        previous = self.records.get(name)
        if change.value is None:
            self.records.pop(name, None)
        else:
            self.records[name] = self.table.decode(change.value)
        return name, previous, self.records.get(name)


class Mirror:
    """Each record only advances, and this process's own commits are visible at once.

    The copy as a whole is not a snapshot of one revision, and may be stale. Use it to choose what
    to try; a transaction decides.
    """

    def __init__(self, session: StoreSession) -> None:
        self._session = session
        self._revision = 0
        self._entries: dict[str, Change] = {}
        self._deletions_ahead_of_watch: dict[str, int] = {}
        self._tables: dict[str, _DecodedTable[Any]] = {}
        self._changed = asyncio.Event()
        self._advanced = asyncio.Event()
        self._is_closed = False

    async def load(self) -> None:
        snapshot = await self._session.read_prefix(MIRRORED_PREFIX)
        changes = {path: Change(path, None, snapshot.revision) for path in self._entries}
        for entry in snapshot.entries:
            changes[entry.key] = Change(entry.key, entry.value, entry.version)
        self._advance(changes.values(), snapshot.revision)

    async def run(self) -> None:
        """Follow the store after `load`, until it raises `StoreError`."""
        try:
            while True:
                with contextlib.suppress(RevisionCompactedError):
                    async for batch in self._session.watch(MIRRORED_PREFIX, self._revision):
                        self._advance(batch.changes, batch.revision)
                await self.load()
        finally:
            self._is_closed = True
            self._changed.set()
            self._advanced.set()

    def get_records(self, table: Table[RecordT]) -> Mapping[str, RecordT]:
        """Return a live mapping from name to record. Copy it before awaiting in a loop over it."""
        return self._get_decoded_table(table).records

    def get_record(self, key: Key[RecordT]) -> RecordT | None:
        return self.get_records(key.table).get(key.table.get_name(key.path))

    def get_version(self, key: AnyKey) -> int:
        entry = self._entries.get(key.path)
        return entry.version if entry else ABSENT_VERSION

    def subscribe(self, table: Table[RecordT], listener: Listener[RecordT]) -> None:
        """Call `listener(name, previous, current)` after each change; `None` means absent."""
        self._get_decoded_table(table).listeners.append(listener)

    async def wait_until(self, predicate: Callable[[], bool]) -> None:
        """Evaluate `predicate` after each change. Raises `UnavailableError` if the session ends."""
        await self._wait_for_event(self._changed, predicate)

    async def wait_until_absent(self, key: AnyKey) -> None:
        await self.wait_until(lambda: self.get_record(key) is None)

    async def wait_for_revision(self, revision: int) -> None:
        """Wait until the watch has passed `revision`, which must have changed a mirrored key."""
        await self._wait_for_event(self._advanced, lambda: self._revision >= revision)

    async def _wait_for_event(self, event: asyncio.Event, predicate: Callable[[], bool]) -> None:
        while not predicate():
            if self._is_closed:
                raise UnavailableError("the catalog session has ended")
            await event.wait()

    def apply_changes(self, changes: Iterable[Change]) -> None:
        """Apply what a watch, a read or a commit has shown, unless something newer is known."""
        notifications = []
        for change in changes:
            if self._store_if_newer(change) and (table := self._find_table(change.key)):
                notifications.append((table.listeners, table.apply_change(change)))
        for listeners, (name, previous, current) in notifications:
            if previous is not current:
                for listener in listeners:
                    listener(name, previous, current)
        if notifications:
            self._changed.set()
            self._changed.clear()

    def _advance(self, changes: Iterable[Change], revision: int) -> None:
        self.apply_changes(changes)
        self._revision = revision
        self._advanced.set()
        self._advanced.clear()
        self._deletions_ahead_of_watch = {
            path: version
            for path, version in self._deletions_ahead_of_watch.items()
            if version > revision
        }

    def _store_if_newer(self, change: Change) -> bool:
        entry = self._entries.get(change.key)
        version = entry.version if entry else self._deletions_ahead_of_watch.get(change.key, 0)
        if change.version <= max(version, self._revision):
            return False
        if change.value is None:
            self._entries.pop(change.key, None)
            self._deletions_ahead_of_watch[change.key] = change.version
        else:
            self._entries[change.key] = change
        return True

    def _find_table(self, path: str) -> _DecodedTable[Any] | None:
        return self._tables.get(path[: path.find("/", len(MIRRORED_PREFIX)) + 1])

    def _get_decoded_table(self, table: Table[RecordT]) -> _DecodedTable[RecordT]:
        decoded = self._tables.get(table.prefix)
        if decoded is None:
            assert table.is_mirrored, f"{table} is not under {MIRRORED_PREFIX}"
            decoded = self._tables[table.prefix] = _DecodedTable(table)
            for entry in self._entries.values():
                if entry.key.startswith(table.prefix):
                    decoded.apply_change(entry)
        return decoded
