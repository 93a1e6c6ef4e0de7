"""The rows that differ between two snapshots, and their parser for the `test_decoding` plugin."""

import enum
import re
import sqlite3
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from tenantshift.postgres.schema.tables import Column, KeyColumn, SqlTable

MAX_BATCH_ROWS = 5000
MAX_BATCH_BYTES = 4 << 20

_IDENTIFIER = rb'(?:"[^"]*")+|[^\s".,:\[]+'
_CHANGE = re.compile(rb"table ((?:%s)\.(?:%s)): (INSERT|UPDATE|DELETE):" % (2 * (_IDENTIFIER,)))
_FIELD = re.compile(
    rb"""(?: (old-key|new-tuple):)? (%s)\[(?:"[^"]*"|[^"])*?\]:B?((?:'[^']*')+|\S+)""" % _IDENTIFIER
)
_UNCHANGED_VALUE = b"unchanged-toast-datum"

_SCHEMA = """
CREATE TABLE old_rows (table_name, key, UNIQUE (table_name, key));
CREATE TABLE new_rows (table_name, key, locator, UNIQUE (table_name, key));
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


def _parse_tuples(line: bytes, position: int) -> list[dict[bytes, bytes]]:
    """Return the SQL literals by quoted name: of the old row if there is one, then of the new."""
    tuples: list[dict[bytes, bytes]] = []
    while match := _FIELD.match(line, position):
        marker, name, value = match.groups()
        name = name if name[:1] == b'"' else b'"%s"' % name
        if marker or not tuples:
            tuples.append(dict(tuples[0]) if tuples else {})
        if value != _UNCHANGED_VALUE:
            tuples[-1][name] = value if value[:1] == b"'" or value == b"null" else b"'%s'" % value
        position = match.end()
    return tuples if position == len(line) else []


def _divide_into_batches(rows: Iterable[Sequence[bytes]]) -> Iterator[list[Sequence[bytes]]]:
    batch, size_bytes = [], 0
    for row in rows:
        batch.append(row)
        size_bytes += len(row[-1])
        if len(batch) >= MAX_BATCH_ROWS or size_bytes >= MAX_BATCH_BYTES:
            yield batch
            batch, size_bytes = [], 0
    if batch:
        yield batch


class ChangeSet:
    """Exactly the rows that only the old snapshot has, and those that only the new one has.

    An updated row is in both groups. Because the groups are exact, a query that finds fewer rows
    than it was given keys is an error. A key is a list of SQL literals in the database's encoding.
    """

    def __init__(self, tables: Mapping[str, SqlTable]) -> None:
        self._tables = tables
        self._spool = open_spool()
        self._spool.executescript(_SCHEMA)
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
        self._spool.close()

    def add_decoded_change(self, line: bytes, encoding: str) -> None:
        """TRUNCATE and renamed tables are ignored here, because the table's version shows them."""
        match = _CHANGE.match(line)
        table = self._tables.get(match[1].decode(encoding, "replace")) if match else None
        if not match or not table or table.name in self.invalid_tables:
            return
        if not table.is_streamed:
            self.unscanned_tables.add(table.name)
            return
        columns: Sequence[Column | KeyColumn] = table.key or table.columns
        names = [column.name.encode(encoding) for column in columns]
        tuples = _parse_tuples(line, match.end())
        is_complete = names and tuples and all(name in row for row in tuples for name in names)
        if not is_complete or not (table.key or match[2] == b"INSERT"):
            self.invalid_tables.add(table.name)
            return
        old_row, new_row = (b",".join(tuples[index][name] for name in names) for index in (0, -1))
        if max(len(old_row), len(new_row)) > MAX_BATCH_BYTES:
            self.invalid_tables.add(table.name)
        elif table.key:
            self._apply_keyed_change(table.name, match[2], old_row, new_row)
        else:
            self.add_rows(table.name, LocatorKind.VALUES, [], [(None, new_row)])
            if b"NaN" in new_row:
                self.tables_with_nan.add(table.name)

    def _apply_keyed_change(self, name: str, operation: bytes, old: bytes, new: bytes) -> None:
        deletion = "DELETE FROM new_rows WHERE table_name = ? AND key = ?"
        is_old = operation != b"INSERT" and not self._spool.execute(deletion, (name, old)).rowcount
        new_rows = [] if operation == b"DELETE" else [(new, new)]
        self.add_rows(name, LocatorKind.KEY, [old] if is_old else [], new_rows)

    def add_rows(
        self,
        table_name: str,
        kind: LocatorKind,
        old_keys: Iterable[bytes],
        new_rows: Iterable[tuple[bytes | None, bytes]],
    ) -> None:
        """Each of `new_rows` has a key, if the table has one, and a locator of `kind`."""
        self.locator_kinds[table_name] = kind
        try:
            for key in old_keys:
                self._spool.execute("INSERT INTO old_rows VALUES (?, ?)", (table_name, key))
            for row in new_rows:
                self._spool.execute("INSERT INTO new_rows VALUES (?, ?, ?)", (table_name, *row))
        except sqlite3.IntegrityError:  # A corrupt index has admitted a duplicate key.
            self.invalid_tables.add(table_name)

    def iterate_old_keys(self, table_name: str) -> Iterator[list[bytes]]:
        rows = self._spool.execute("SELECT key FROM old_rows WHERE table_name = ?", (table_name,))
        for batch in _divide_into_batches(rows):
            yield [key for (key,) in batch]

    def iterate_new_rows(self, table_name: str) -> Iterator[NewRows]:
        query = "SELECT key, locator FROM new_rows WHERE table_name = ?"
        for batch in _divide_into_batches(self._spool.execute(query, (table_name,))):
            yield NewRows(*map(list, zip(*batch, strict=True)))
