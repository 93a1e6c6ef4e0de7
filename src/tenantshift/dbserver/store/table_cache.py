"""Reads rows from table files, through a bounded cache of table indexes.

No descriptor stays open. A job may move a table's records at any time, so every read is verified,
and a file counts as corrupt only if it contradicts the manifest that is on disk afterwards.
"""

import asyncio
import contextlib
import errno
import itertools
from collections import Counter, OrderedDict
from collections.abc import Sequence
from typing import Generic, NamedTuple, TypeVar

import structlog

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.seed import SEED_LSN
from tenantshift.dbserver.store.copy import TenantCopy
from tenantshift.dbserver.store.state import MemberStore
from tenantshift.dbserver.tables.index import RowLocation, TableIndex
from tenantshift.dbserver.tables.manifest import (
    MANIFEST_NAME,
    TableEntry,
    get_copy_directory,
    read_table_entry,
)
from tenantshift.dbserver.tables.records import RowChange, extract_value
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import CopyId
from tenantshift.replication.interfaces import ReplicatedLog

_ITEM_OVERHEAD_WEIGHT = 4
_HEAVY_BUDGET_FACTOR = 8
_LARGE_TABLE_BYTES = 128 * 1024  # Loading more can take several milliseconds.
_LARGE_RECORD_COUNT = 512
_RECENT_TABLE_COUNT = 2048
_NEWEST_TABLE_COUNT = 16
_DAMAGE_ERROR_NUMBERS = (errno.EIO, errno.EUCLEAN, errno.EBADMSG, errno.ENODATA)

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


class _SegmentedCache(Generic[KeyT, ValueT]):
    """Gives heavy items, which take seconds to load again, a budget that light ones cannot use."""

    def __init__(self, max_weight: int) -> None:
        self.heavy = _LruCache[KeyT, ValueT](max_weight * _HEAVY_BUDGET_FACTOR)
        self._light = _LruCache[KeyT, ValueT](max_weight)
        self._max_light_weight = max_weight // _HEAVY_BUDGET_FACTOR

    def get(self, key: KeyT) -> ValueT | None:
        return self._light.get(key) or self.heavy.get(key)

    def list_recent_items(self, count: int) -> list[tuple[KeyT, ValueT]]:
        return self._light.list_recent_items(count) + self.heavy.list_recent_items(count)

    def pop(self, key: KeyT) -> ValueT | None:
        return self._light.pop(key) or self.heavy.pop(key)

    def put(self, key: KeyT, value: ValueT, weight: int) -> None:
        self.pop(key)
        (self.heavy if weight > self._max_light_weight else self._light).put(key, value, weight)


class LoadedTable(NamedTuple):
    path: str
    entry: TableEntry
    table_index: TableIndex


ABSENT_TABLE = LoadedTable("", TableEntry(0, 0, 0, 0, 0, 0), TableIndex(""))


class _CachedTable(NamedTuple):
    lsn: int  # of the copy; `loaded` has every change up to it
    loaded: LoadedTable


class TableCache:
    def __init__(self, store: MemberStore, disk: Disk, log: ReplicatedLog) -> None:
        self._store = store
        self._log = log
        self._disk = disk
        self._tables = _SegmentedCache[tuple[CopyId, str], _CachedTable](
            store.limits.cached_row_count
        )
        self._loads: dict[tuple[CopyId, str], asyncio.Event] = {}

    def list_hot_tables(self, copy: TenantCopy) -> list[str]:
        """Return the recently used tables whose loading could delay a request, newest first.

        A cached entry can predate a large flush, so the newest tables count whatever their size.
        """
        if copy.summary.size_bytes <= _LARGE_TABLE_BYTES and copy.base_lsn <= SEED_LSN:
            return []
        sizes = [
            (table, cached.loaded.entry.size)
            for (copy_id, table), cached in self._tables.list_recent_items(_RECENT_TABLE_COUNT)
            if copy_id == copy.id
        ]
        return [
            table
            for index, (table, size) in enumerate(sizes)
            if index < _NEWEST_TABLE_COUNT or size > _LARGE_TABLE_BYTES
        ]

    def discard_large_indexes(self, copy: CopyId) -> None:
        """Free the memory of a copy that has left the store. Small indexes age out."""
        for key, _ in self._tables.heavy.list_recent_items(_RECENT_TABLE_COUNT):
            if key[0] == copy:
                self._tables.pop(key)

    def find_table(self, copy: TenantCopy, table: str) -> LoadedTable | None:
        """Return None if the table must be loaded, and `ABSENT_TABLE` if the files lack it.

        Together with `copy.changes`, the result covers every committed write.
        """
        if not copy.has_manifest():
            raise _build_repair_error(copy, MANIFEST_NAME)
        if table in copy.corrupt_files:
            raise _build_repair_error(copy, table)
        cached = self._tables.get((copy.id, table))
        return cached.loaded if cached and cached.lsn >= copy.file_summary.lsn else None

    async def load_table(self, copy: TenantCopy, table: str) -> LoadedTable:
        """Return the table as of the moment of return."""
        while (loaded := self.find_table(copy, table)) is None:
            await self._join_scan(copy, table, copy.file_summary.lsn)
        return loaded

    async def index_flushed_changes(self, copy: TenantCopy, changes: Sequence[RowChange]) -> None:
        """Update the cached indexes for which a request would otherwise wait long.

        `changes` must be in the files and still in memory. They then hide every row that the scan
        alters, so an index stays in use meanwhile.
        """
        lsn = changes[-1].lsn
        for table, count in Counter(change.table for change in changes).items():
            cached = self._tables.get((copy.id, table))
            is_large = cached and cached.loaded.entry.size > _LARGE_TABLE_BYTES
            if is_large or (cached and count > _LARGE_RECORD_COUNT):
                with contextlib.suppress(UnavailableError):
                    while (cached := self._tables.get((copy.id, table))) and cached.lsn < lsn:
                        await self._join_scan(copy, table, lsn)
                await asyncio.sleep(0)

    async def verify_table(self, copy: TenantCopy, table: str) -> None:
        """Read the whole file again, and have it repaired if it is corrupt."""
        self._tables.pop((copy.id, table))
        await self.load_table(copy, table)

    def read_cached_value(self, loaded: LoadedTable, row: RowLocation) -> bytes | None:
        """Return None if that takes a wait or finds any damage, and so needs `read_value`."""
        offset = loaded.entry.offset + row.offset
        try:
            record = self._disk.read_cached_range(loaded.path, offset, row.size)
        except OSError:
            return None
        return extract_value(loaded.table_index.table, record, row.checksum) if record else None

    async def read_value(
        self, copy: TenantCopy, loaded: LoadedTable, row: RowLocation
    ) -> bytes | None:
        """Return the row's value, or None if the caller must look the row up again.

        If compaction has moved the row, writes keep using the old index during the new scan,
        because they need only the rows' versions.
        """
        table, offset = loaded.table_index.table, loaded.entry.offset + row.offset
        try:
            (record,) = await self._disk.read_ranges([(loaded.path, offset, row.size)])
        except OSError as error:
            raise self.report_failure(copy, table, error) from error
        value = extract_value(table, record, row.checksum)
        cached = self._tables.get((copy.id, table)) if value is None else None
        if cached and cached.loaded is loaded:
            lsn = max(cached.lsn, copy.file_summary.lsn)
            await self._join_scan(copy, table, lsn, may_extend=False)
        return value

    async def _join_scan(
        self, copy: TenantCopy, table: str, lsn: int, *, may_extend: bool = True
    ) -> None:
        """Scan the table, whose manifest has reached `lsn`, or wait for the running scan."""
        key = (copy.id, table)
        if key in self._loads:
            await self._loads[key].wait()
            return
        self._loads[key] = asyncio.Event()
        try:
            cached = self._tables.get(key) if may_extend else None
            previous = cached.loaded if cached else ABSENT_TABLE
            while (loaded := await self._scan_table(copy, table, previous)) is None:
                previous = ABSENT_TABLE
        finally:
            self._tables.pop(key)  # A scan that did not finish leaves the old index unusable.
            self._loads.pop(key).set()
        self._tables.put(key, _CachedTable(lsn, loaded), len(loaded.table_index.rows))

    async def _scan_table(
        self, copy: TenantCopy, table: str, previous: LoadedTable
    ) -> LoadedTable | None:
        """Extend `previous` if possible. Return None if it or the manifest's entry was stale."""
        entry = self._read_entry(copy, table)
        if entry is None or entry == previous.entry:
            return previous if entry else ABSENT_TABLE
        # The old index of a table that compaction has shrunk is not a prefix.
        is_extended = 0 < previous.entry.size < entry.size
        index = previous.table_index if is_extended else TableIndex(table)
        path = f"{get_copy_directory(copy.id)}/{table}"
        try:
            await index.scan_file(self._disk, path, entry, lambda: len(self._loads))
        except (CorruptDataError, OSError) as error:
            if not is_extended and self._read_entry(copy, table) == entry:
                raise self.report_failure(copy, table, error) from error
            return None
        return LoadedTable(path, entry, index)

    def _read_entry(self, copy: TenantCopy, table: str) -> TableEntry | None:
        try:
            return read_table_entry(self._disk, copy.id, copy.file_summary.lsn, table)
        except (CorruptDataError, OSError) as error:
            raise self.report_failure(copy, MANIFEST_NAME, error) from error

    def report_failure(self, copy: TenantCopy, name: str, error: Exception) -> UnavailableError:
        if self._store.copies.get(copy.id) is not copy:  # A request has outlasted its deletion.
            return UnavailableError(f"copy {copy.id} has left this server")
        logger.error("file_unreadable", copy=str(copy.id), file=name, error=str(error))
        # Without another member, a read error blocks no later read, because it may be temporary.
        has_peers = self._log.get_primary() or self._log.get_required_peers()
        is_unreadable = isinstance(error, OSError) and error.errno in _DAMAGE_ERROR_NUMBERS
        if isinstance(error, CorruptDataError) or (is_unreadable and has_peers):
            self._store.mark_corrupt(copy, name)
        elif is_unreadable and name not in copy.unreadable_files:
            copy.unreadable_files += (name,)
        return UnavailableError(f"cannot read file {name} of copy {copy.id}: {error}")


def _build_repair_error(copy: TenantCopy, name: str) -> UnavailableError:
    return UnavailableError(
        f"file {name} of copy {copy.id} is missing or corrupt, until another member supplies it"
    )
