"""The latest records that this process knows, on which transactions run optimistically."""

from collections import OrderedDict
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.store import ABSENT_VERSION, Change, StoreSession
from tenantshift.catalog.tables import AnyKey, VersionedRecord

MAX_UNMIRRORED_RECORDS = 50_000

Records = dict[AnyKey, VersionedRecord[Any]]

_ABSENT = VersionedRecord[Any](None, ABSENT_VERSION)


class RecordCache:
    """The mirror, plus the most recently used records of the other tables."""

    def __init__(self, session: StoreSession, mirror: Mirror) -> None:
        self._session = session
        self._mirror = mirror
        self._unmirrored: OrderedDict[AnyKey, VersionedRecord[Any]] = OrderedDict()

    def list_missing_keys(self, keys: Iterable[AnyKey]) -> list[AnyKey]:
        return [key for key in keys if not (key.table.is_mirrored or key in self._unmirrored)]

    def find_records(self, keys: Collection[AnyKey]) -> Records | None:
        """Return the cached records of `keys`, or `None` if any is not cached."""
        records = {}
        for key in keys:
            if key.table.is_mirrored:
                version = self._mirror.get_version(key)
                records[key] = VersionedRecord(self._mirror.get_record(key), version)
            elif key in self._unmirrored:
                records[key] = self._unmirrored[key]
            else:
                return None
        return records

    async def read_records(self, keys: Collection[AnyKey]) -> Records:
        """Read `keys` from the store at one revision."""
        snapshot = await self._session.read_keys([key.path for key in keys])
        entries = {entry.key: entry for entry in snapshot.entries}
        records: Records = {}
        changes = []
        for key in keys:
            entry = entries.get(key.path)
            if entry is None:
                records[key] = _ABSENT
                change = Change(key.path, None, snapshot.revision)
            else:
                records[key] = VersionedRecord(key.table.decode(entry.value), entry.version)
                change = Change(key.path, entry.value, entry.version)
            if key.table.is_mirrored:
                changes.append(change)
            elif self._unmirrored.get(key, _ABSENT).version <= snapshot.revision:
                self._store_unmirrored(key, records[key])
        self._mirror.apply_changes(changes)
        return records

    def apply_commit(
        self, writes: Mapping[AnyKey, Any], values: Mapping[str, bytes | None], revision: int
    ) -> None:
        changes = []
        for key, record in writes.items():
            if key.table.is_mirrored:
                changes.append(Change(key.path, values[key.path], revision))
            elif key in self._unmirrored:
                versioned = _ABSENT if record is None else VersionedRecord(record, revision)
                self._store_unmirrored(key, versioned)
        self._mirror.apply_changes(changes)

    def _store_unmirrored(self, key: AnyKey, record: VersionedRecord[Any]) -> None:
        self._unmirrored[key] = record
        self._unmirrored.move_to_end(key)
        if len(self._unmirrored) > MAX_UNMIRRORED_RECORDS:
            self._unmirrored.popitem(last=False)
