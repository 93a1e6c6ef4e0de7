"""The records that one transaction function reads and writes."""

from collections.abc import Iterable, Mapping
from typing import Any

from tenantshift.catalog.tables import AnyKey, Key, RecordT


class RecordTransaction:
    """Buffers writes. They commit only if none of the declared keys has changed meanwhile."""

    def __init__(self, records: Mapping[AnyKey, Any], boot_id: str, wall_time: float) -> None:
        self._records = records
        self.boot_id = boot_id
        self.wall_time = wall_time
        self.writes: dict[AnyKey, Any] = {}

    def get(self, key: Key[RecordT]) -> RecordT | None:
        """Return the record of a key that was declared or written. Any other key is a bug."""
        record: RecordT | None = self.writes[key] if key in self.writes else self._records[key]
        return record

    def put(self, key: Key[RecordT], record: RecordT) -> None:
        """Write `record`. A key that was not declared is overwritten unconditionally."""
        self.writes[key] = record

    def delete(self, key: AnyKey) -> None:
        self.writes[key] = None

    def delete_all(self, keys: Iterable[AnyKey]) -> None:
        self.writes |= dict.fromkeys(keys)
