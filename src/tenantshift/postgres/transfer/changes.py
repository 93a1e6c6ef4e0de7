"""Collects which rows changed, from the output of PostgreSQL's `test_decoding` plugin."""

import pickle
import re
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from tenantshift.postgres.schema.tables import Column, KeyColumn, Literals, Table

MAX_BATCH_ROWS = 5000
MAX_BATCH_BYTES = 4 << 20

_IDENTIFIER = r'(?:"[^"]*")+|[^\s".,:\[]+'
_CHANGE = re.compile(rf"table ((?:{_IDENTIFIER})\.(?:{_IDENTIFIER})): (INSERT|UPDATE|DELETE):")
_FIELD = re.compile(
    rf"""(?: (old-key|new-tuple):)? ({_IDENTIFIER})\[(?:"[^"]*"|[^"])*?\]:B?((?:'[^']*')+|\S+)"""
)
_UNCHANGED_VALUE = "unchanged-toast-datum"

RowBatch = dict[str, list[Literals]]
"""By table name: changed keys, or the inserted rows of a table without a key."""


def _parse_tuples(line: str, position: int) -> list[dict[str, str]]:
    """Return the SQL literals by column name: of the old row if there is one, then of the new."""
    tuples: list[dict[str, str]] = []
    while match := _FIELD.match(line, position):
        marker, name, value = match.groups()
        if marker or not tuples:
            tuples.append(dict(tuples[0]) if tuples else {})
        if value != _UNCHANGED_VALUE:
            tuples[-1][name] = value if value[0] == "'" or value == "null" else f"'{value}'"
        position = match.end()
    return tuples if position == len(line) else []


class ChangeSet:
    """The changes between two snapshots. All but the last batch are in a temporary file."""

    def __init__(self, tables: Mapping[str, Table]) -> None:
        self._tables = tables
        self.invalid_tables: set[str] = set()
        """Tables with a change that names no row. They must be copied again in full."""
        self.tables_with_unknown_deletions: set[str] = set()
        self._batch: RowBatch = defaultdict(list)
        self._row_count = self._size_bytes = 0
        self._spool = tempfile.SpooledTemporaryFile(MAX_BATCH_BYTES)  # noqa: SIM115
        self.spooled_batch_count = 0

    def close(self) -> None:
        self._spool.close()

    def add_change(self, line: str, is_decoded_exactly: bool) -> None:
        """TRUNCATE and renamed tables are ignored here, because the table's version shows them."""
        match = _CHANGE.match(line)
        if not match or match[1] not in self._tables or match[1] in self.invalid_tables:
            return
        table = self._tables[match[1]]
        columns: Sequence[Column | KeyColumn] = table.key
        if not table.key and match[2] == "INSERT" and not table.is_materialized_view:
            columns = table.stored_columns
        rows = [
            tuple(values.get(column.name, "") for column in columns)
            for values in _parse_tuples(line, match.end())
        ]
        if not (is_decoded_exactly and columns and rows and all(map(all, rows))):
            self.invalid_tables.add(table.name)
            return
        for row in rows:
            self.add_row(table.name, row)

    def add_row(self, table_name: str, row: Literals) -> None:
        size_bytes = sum(map(len, row))
        if size_bytes > MAX_BATCH_BYTES:
            self.invalid_tables.add(table_name)
            return
        self._batch[table_name].append(row)
        self._row_count += 1
        self._size_bytes += size_bytes
        if self._row_count >= MAX_BATCH_ROWS or self._size_bytes >= MAX_BATCH_BYTES:
            pickle.dump(self._batch, self._spool)
            self.spooled_batch_count += 1
            self._batch.clear()
            self._row_count = self._size_bytes = 0

    def iterate_rows(self) -> Iterator[tuple[Table, list[Literals]]]:
        """Yield each batch of each table that is not invalid. A key can occur repeatedly."""
        self._spool.seek(0)
        for index in range(self.spooled_batch_count + 1):
            batch = pickle.load(self._spool) if index < self.spooled_batch_count else self._batch
            for name, rows in batch.items():
                if name not in self.invalid_tables:
                    yield self._tables[name], rows
