"""Reads rows from table files, through bounded caches of manifests and table indexes.

No descriptor stays open. A job may move a table's records at any time, so every read is verified,
and a file counts as corrupt only if it contradicts the manifest that is on disk afterwards.
"""

import asyncio
import itertools
from collections import OrderedDict
from typing import Generic, NamedTuple, TypeVar

import structlog

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.store.copy import TenantCopy
from tenantshift.dbserver.store.state import Store
from tenantshift.dbserver.tables.index import RowLocation, TableIndex
from tenantshift.dbserver.tables.manifest import (
    MANIFEST_NAME,
    Manifest,
    TableEntry,
    get_copy_directory,
    read_manifest,
)
from tenantshift.dbserver.tables.records import extract_value
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import CopyId

_ITEM_OVERHEAD_WEIGHT = 4
_LARGE_TABLE_BYTES = 128 * 1024  # Loading more can take several milliseconds.
_RECENT_TABLE_COUNT = 2048

KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")
logger = structlog.get_logger()


class _LruCache(Generic[KeyT, ValueT]):
    """Evicts by total weight, but never the newest item, however heavy it is."""

    def __init__(self, max_weight: int) -> None:
        self._items: OrderedDict[KeyT, tuple[ValueT, int]] = OrderedDict()
        self._free_weight = max_weight

    def get(self, key: KeyT) -> ValueT | None:
        item = self._items.get(key)
        if item is None:
            return None
        self._items.move_to_end(key)
        return item[0]

    def list_recent_items(self, count: int) -> list[tuple[KeyT, ValueT]]:
        recent_items = itertools.islice(reversed(self._items.items()), count)
        return [(key, value) for key, (value, _) in recent_items]

    def pop(self, key: KeyT) -> ValueT | None:
        value, weight = self._items.pop(key, (None, 0))
        self._free_weight += weight
        return value

    def put(self, key: KeyT, value: ValueT, weight: int) -> None:
        self.pop(key)
        weight += _ITEM_OVERHEAD_WEIGHT
        self._free_weight -= weight
        while self._free_weight < 0 and self._items:
            self.pop(next(iter(self._items)))
        self._items[key] = (value, weight)


class LoadedTable(NamedTuple):
    path: str
    entry: TableEntry
    table_index: TableIndex


ABSENT_TABLE = LoadedTable("", TableEntry(0, 0, 0, 0, 0, 0), TableIndex(""))


class TableCache:
    def __init__(self, store: Store, disk: Disk) -> None:
        self._store = store
        self._disk = disk
        self._manifests = _LruCache[CopyId, Manifest](store.limits.cached_table_entry_count)
        self._tables = _LruCache[tuple[CopyId, str], LoadedTable](store.limits.cached_row_count)
        self._loads: dict[tuple[CopyId, str], asyncio.Event] = {}

    def list_large_hot_tables(self, copy: TenantCopy) -> list[str]:
        """Return the recently used tables whose loading would delay a request, newest first."""
        if copy.summary.size_bytes <= _LARGE_TABLE_BYTES:
            return []
        return [
            table
            for (copy_id, table), loaded in self._tables.list_recent_items(_RECENT_TABLE_COUNT)
            if loaded.entry.size > _LARGE_TABLE_BYTES and copy_id == copy.id
        ]

    def get_manifest(self, copy: TenantCopy) -> Manifest:
        """Return a manifest that, together with `copy.changes`, covers every committed write."""
        if not copy.has_manifest():
            raise _build_repair_error(copy, MANIFEST_NAME)
        manifest = self._manifests.get(copy.id)
        if manifest is None or manifest.summary.lsn < copy.file_summary.lsn:
            try:
                manifest = read_manifest(self._disk, copy.id, copy.file_summary.lsn)
            except (CorruptDataError, OSError) as error:
                raise self._report_failure(copy, MANIFEST_NAME, error) from error
            self._manifests.put(copy.id, manifest, len(manifest.tables))
        return manifest

    def evict_manifest(self, copy_id: CopyId) -> None:
        self._manifests.pop(copy_id)

    def find_table(self, copy: TenantCopy, table: str) -> LoadedTable | None:
        """Return None if the table must be loaded, and `ABSENT_TABLE` if the files lack it."""
        entry = self.get_manifest(copy).tables.get(table)
        if entry is None:
            return ABSENT_TABLE
        if table in copy.corrupt_files:
            raise _build_repair_error(copy, table)
        loaded = self._tables.get((copy.id, table))
        return loaded if loaded and loaded.entry == entry else None

    async def load_table(self, copy: TenantCopy, table: str) -> LoadedTable:
        """Return the table as of the moment of return."""
        key = (copy.id, table)
        while (loaded := self.find_table(copy, table)) is None:
            if key in self._loads:
                await self._loads[key].wait()
                continue
            self._loads[key] = asyncio.Event()
            try:
                await self._scan_table(copy, table, self.get_manifest(copy).tables[table])
            finally:
                self._loads.pop(key).set()
        return loaded

    async def verify_table(self, copy: TenantCopy, table: str) -> None:
        """Read the whole file again, and have it repaired if it is corrupt."""
        self._tables.pop((copy.id, table))
        await self.load_table(copy, table)

    async def read_value(
        self, copy: TenantCopy, loaded: LoadedTable, row: RowLocation
    ) -> bytes | None:
        """Return the row's value, or None if the table must be loaded again."""
        table, offset = loaded.table_index.table, loaded.entry.offset + row.offset
        try:
            (record,) = await self._disk.read_ranges([(loaded.path, offset, row.size)])
        except OSError as error:
            raise self._report_failure(copy, table, error) from error
        value = extract_value(table, record, row.checksum)
        if value is None:
            self._tables.pop((copy.id, table))
        return value

    async def _scan_table(self, copy: TenantCopy, table: str, entry: TableEntry) -> None:
        """Cache the index of `entry`, or discard the stale state that prevents it."""
        path = f"{get_copy_directory(copy.id)}/{table}"
        previous = self._tables.pop((copy.id, table))
        if previous and previous.entry.size >= entry.size:
            previous = None  # The table was compacted, so its old index is not a prefix.
        index = previous.table_index if previous else TableIndex(table)
        try:
            await index.scan_file(self._disk, path, entry)
        except (CorruptDataError, OSError) as error:
            self.evict_manifest(copy.id)
            if previous is None and self.get_manifest(copy).tables.get(table) == entry:
                raise self._report_failure(copy, table, error) from error
        else:
            self._tables.put((copy.id, table), LoadedTable(path, entry, index), len(index.rows))

    def _report_failure(self, copy: TenantCopy, name: str, error: Exception) -> UnavailableError:
        logger.error("file_unreadable", copy=str(copy.id), file=name, error=str(error))
        if isinstance(error, CorruptDataError):
            self._store.mark_corrupt(copy, name)
        return UnavailableError(f"cannot read file {name} of copy {copy.id}: {error}")


def _build_repair_error(copy: TenantCopy, name: str) -> UnavailableError:
    return UnavailableError(
        f"file {name} of copy {copy.id} is missing or corrupt, until another member supplies it"
    )
