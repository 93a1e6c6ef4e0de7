"""The rows that differ between two snapshots."""

import enum
import itertools
import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from tenantshift.postgres.schema.tables import SqlTable

MAX_BATCH_ROWS = 5000
MAX_BATCH_BYTES = 4 << 20
MAX_MEMORY_BYTES = 8 << 20
"""A larger set of changes moves to a temporary file. That blocks the event loop for 0.2 s."""
ENTRY_BYTES = 100  # of memory, besides the text

_SCHEMA = """
PRAGMA cache_size = -32768;
CREATE TABLE keyed_rows (table_name, key, is_old, locator, PRIMARY KEY (table_name, key))
    WITHOUT ROWID;
CREATE TABLE keyless_rows (table_name, locator);
CREATE INDEX keyless_rows_index ON keyless_rows (table_name);
"""
_INSERTION = "INSERT INTO keyed_rows VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET "
# Each statement skips a row that contradicts the spool. The stream's changes have an order: they
# can remove a row that earlier ones have added.
_STREAM_MERGE = f"""{_INSERTION} locator = excluded.locator
WHERE excluded.is_old = (locator IS NOT NULL)"""
_SCAN_MERGE = f"""{_INSERTION}
    is_old = is_old OR excluded.is_old, locator = coalesce(locator, excluded.locator)
WHERE NOT (is_old AND excluded.is_old) AND (locator IS NULL OR excluded.locator IS NULL)"""
_OLD_KEYS_QUERY = "SELECT key FROM keyed_rows WHERE table_name = ? AND is_old"
_NEW_ROWS_QUERY = """
SELECT key, locator FROM keyed_rows WHERE table_name = ?1 AND locator IS NOT NULL
UNION ALL SELECT NULL, locator FROM keyless_rows WHERE table_name = ?1
"""


class LocatorKind(enum.Enum):
    """How the source finds a new row."""

    KEY = enum.auto()
    POSITION = enum.auto()  # its `ctid`
    VALUES = enum.auto()  # the literals of all of its columns


class NewRows(NamedTuple):
    keys: list[bytes]
    locators: list[bytes]


def open_spool() -> sqlite3.Connection:
    """Return an empty database that moves from memory to a temporary file when it grows."""
    connection = sqlite3.connect("")
    connection.execute("PRAGMA journal_mode = off")
    return connection


def _divide_into_batches(rows: Iterable[Sequence[bytes]]) -> Iterator[list[list[bytes]]]:
    """Yield the columns of each batch."""
    batch, size_bytes = [], 0
    for row in rows:
        batch.append(row)
        size_bytes += len(row[-1])
        if len(batch) >= MAX_BATCH_ROWS or size_bytes >= MAX_BATCH_BYTES:
            yield list(map(list, zip(*batch, strict=True)))
            batch, size_bytes = [], 0
    if batch:
        yield list(map(list, zip(*batch, strict=True)))


class _RecentRows:
    """The rows of one table that are not in the spool."""

    def __init__(self) -> None:
        self.old_keys: dict[bytes, None] = {}  # an ordered set
        self.locators: dict[bytes, bytes] = {}  # of the new rows, by key
        self.keyless_locators: list[bytes] = []

    def clear(self) -> None:
        for items in (self.old_keys, self.locators, self.keyless_locators):
            items.clear()


class ChangeSet:
    """Exactly the rows that only the old snapshot has, and those that only the new one has.

    An updated row is in both groups. Because the groups are exact, a query that finds fewer rows
    than it was given keys is an error. A key is a list of SQL literals in the database's encoding.
    """

    def __init__(self, tables: Mapping[str, SqlTable]) -> None:
        self._tables = tables
        self._recent = defaultdict[str, _RecentRows](_RecentRows)
        self._recent_bytes = 0
        self._spool: sqlite3.Connection | None = None
        self.locator_kinds: dict[str, LocatorKind] = {}
        """Has every table with an old or a new row."""
        self.invalid_tables: set[str] = set()
        """Tables with a change that names no row. They must be copied again in full."""
        self.unscanned_tables: set[str] = set()
        """Changed tables whose rows only a scan can identify."""
        self.tables_with_nan: set[str] = set()
        """Their new rows travel as text, which omits the sign bit of a NaN."""

    def invalidate_streamed_tables(self) -> None:
        """Record a transaction whose changes are unknown."""
        for table in self._tables.values():
            if table.is_logged:
                names = self.invalid_tables if table.is_streamed else self.unscanned_tables
                names.add(table.name)

    def close(self) -> None:
        self._recent.clear()
        if self._spool:
            self._spool.close()

    def add_keyed_change(self, name: str, operation: bytes, old_key: bytes, new_key: bytes) -> None:
        """Apply an INSERT, UPDATE or DELETE. Changes must arrive in the order of their commits."""
        self.locator_kinds[name] = LocatorKind.KEY
        rows = self._recent[name]
        if operation != b"INSERT":
            if rows.locators.pop(old_key, None):
                self._recent_bytes -= ENTRY_BYTES + len(old_key)
            else:
                self._add_old_key(name, rows, old_key)
        if operation != b"DELETE":
            self._add_new_row(name, rows, new_key, new_key)

    def add_rows(
        self,
        table_name: str,
        kind: LocatorKind,
        old_keys: Iterable[bytes],
        new_rows: Iterable[tuple[bytes | None, bytes]],
    ) -> None:
        """Each of `new_rows` has a key, if the table has one, and a locator of `kind`."""
        self.locator_kinds[table_name] = kind
        rows = self._recent[table_name]
        for old_key in old_keys:
            self._add_old_key(table_name, rows, old_key)
        for key, locator in new_rows:
            self._add_new_row(table_name, rows, key, locator)

    def _add_old_key(self, name: str, rows: _RecentRows, key: bytes) -> None:
        if key in rows.old_keys:  # A corrupt index has admitted a duplicate key.
            self.invalid_tables.add(name)
        rows.old_keys[key] = None
        self._recent_bytes += ENTRY_BYTES + len(key)
        if self._recent_bytes > MAX_MEMORY_BYTES:
            self._spool_rows()

    def _add_new_row(self, name: str, rows: _RecentRows, key: bytes | None, locator: bytes) -> None:
        if key is None:
            rows.keyless_locators.append(locator)
        elif key in rows.locators:
            self.invalid_tables.add(name)
        else:
            rows.locators[key] = locator
        self._recent_bytes += ENTRY_BYTES + len(key or locator)
        if self._recent_bytes > MAX_MEMORY_BYTES:
            self._spool_rows()

    def finish(self) -> None:
        """Call after the last addition, before reading `invalid_tables` or any row."""
        if self._spool:
            self._spool_rows()

    def _spool_rows(self) -> None:
        if self._spool is None:
            self._spool = open_spool()
            self._spool.executescript(_SCHEMA)
        for name, rows in self._recent.items():
            if name not in self.invalid_tables:
                old_keys, locators = rows.old_keys, rows.locators
                keys = sorted(old_keys | locators)
                is_streamed = self.locator_kinds.get(name) is LocatorKind.KEY
                cursor = self._spool.executemany(
                    _STREAM_MERGE if is_streamed else _SCAN_MERGE,
                    ((name, key, int(key in old_keys), locators.get(key)) for key in keys),
                )
                if keys and cursor.rowcount != len(keys):
                    self.invalid_tables.add(name)
                keyless_rows = zip(itertools.repeat(name), rows.keyless_locators)
                self._spool.executemany("INSERT INTO keyless_rows VALUES (?, ?)", keyless_rows)
            rows.clear()
        self._recent_bytes = 0

    def iterate_old_keys(self, table_name: str) -> Iterator[list[bytes]]:
        rows: Iterable[Any] = zip(self._recent[table_name].old_keys)
        if self._spool:
            rows = self._spool.execute(_OLD_KEYS_QUERY, (table_name,))
        for (keys,) in _divide_into_batches(rows):
            yield keys

    def iterate_new_rows(self, table_name: str) -> Iterator[NewRows]:
        recent = self._recent[table_name]
        keyless_rows = zip(itertools.repeat(None), recent.keyless_locators)
        rows: Iterable[Any] = itertools.chain(recent.locators.items(), keyless_rows)
        if self._spool:
            rows = self._spool.execute(_NEW_ROWS_QUERY, (table_name,))
        return itertools.starmap(NewRows, _divide_into_batches(rows))
