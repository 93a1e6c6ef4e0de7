"""Parses the output of the `test_decoding` plugin into a `ChangeSet`."""

import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tenantshift.postgres.schema.tables import Column, KeyColumn, SqlTable
from tenantshift.postgres.transfer.changes import MAX_BATCH_BYTES, ChangeSet, LocatorKind

MAX_SHAPE_COUNT = 10_000

_IDENTIFIER = rb'(?:"[^"]*")+|[^\s".,:\[]+'
_CHANGE = re.compile(rb"table ((?:%s)\.(?:%s)): (INSERT|UPDATE|DELETE):" % (2 * (_IDENTIFIER,)))
_VALUE = rb"(?:'[^']*')+|\S+"
_FIELD = re.compile(
    rb"""(?: (old-key|new-tuple):)? (%s)\[(?:"[^"]*"|[^"])*?\]:(B?(%s))""" % (_IDENTIFIER, _VALUE)
)
_UNCHANGED_VALUE = b"unchanged-toast-datum"


class _ChangeShape(NamedTuple):
    """Matches the changes of one table and operation that have no separate old key."""

    pattern: re.Pattern[bytes]  # ends with the last column of the key
    key_groups: list[int]
    table_name: str
    operation: bytes


def _quote_name(name: bytes) -> bytes:
    return name if name[:1] == b'"' else b'"%s"' % name


def _quote_value(value: bytes) -> bytes:
    return value if value[:1] == b"'" or value == b"null" else b"'%s'" % value


def _parse_fields(line: bytes, position: int) -> list[re.Match[bytes]]:
    """Return no field unless all of `line` can be parsed."""
    fields = []
    while match := _FIELD.match(line, position):
        fields.append(match)
        position = match.end()
    return fields if position == len(line) else []


def _build_tuples(fields: list[re.Match[bytes]]) -> list[dict[bytes, bytes]]:
    """Return the SQL literals by quoted name: of the old row if there is one, then of the new."""
    tuples: list[dict[bytes, bytes]] = []
    for marker, name, _, value in (field.groups() for field in fields):
        if marker or not tuples:
            tuples.append(dict(tuples[0]) if tuples else {})
        if value != _UNCHANGED_VALUE:
            tuples[-1][_quote_name(name)] = _quote_value(value)
    return tuples


def _build_shape(
    name: str, change: re.Match[bytes], fields: list[re.Match[bytes]], key_names: list[bytes]
) -> _ChangeShape:
    names = [_quote_name(field[2]) for field in fields]
    key_groups = [1 + names.index(key_name) for key_name in key_names]
    pattern = re.escape(change[0])
    for group, field in enumerate(fields[: max(key_groups)], start=1):
        pattern += re.escape(change.string[field.start() : field.start(3)])
        pattern += rb"(?!%s)" % _UNCHANGED_VALUE if group in key_groups else b""
        pattern += rb"B?+((?>%s))" % _VALUE
    return _ChangeShape(re.compile(pattern + rb"(?= |\Z)"), key_groups, name, change[2])


class ChangeParser:
    """TRUNCATE and renamed tables are ignored here, because the table's version shows them.

    The first change of each shape is parsed in full. Later ones are only read up to their key.
    """

    def __init__(self, tables: Mapping[str, SqlTable], encoding: str) -> None:
        self._tables = tables
        self._encoding = encoding
        self._shapes: dict[bytes, _ChangeShape] = {}  # by the text before the first type

    def add_change(self, changes: ChangeSet, line: bytes) -> None:
        shape = self._shapes.get(line[: line.find(b"[")])
        if shape and (match := shape.pattern.match(line)) and match.end() <= MAX_BATCH_BYTES:
            _, groups, name, operation = shape
            if len(groups) == 1:
                key = _quote_value(match[groups[0]])
            else:
                key = b",".join(map(_quote_value, match.group(*groups)))
            changes.add_keyed_change(name, operation, key, key)
        else:
            self._parse_change(changes, line)

    def _parse_change(self, changes: ChangeSet, line: bytes) -> None:
        match = _CHANGE.match(line)
        table = self._tables.get(match[1].decode(self._encoding, "replace")) if match else None
        if not match or not table or table.name in changes.invalid_tables:
            return
        if not table.is_streamed:
            changes.unscanned_tables.add(table.name)
            return
        columns: Sequence[Column | KeyColumn] = table.key or table.columns
        names = [column.name.encode(self._encoding) for column in columns]
        fields, operation = _parse_fields(line, match.end()), match[2]
        tuples = _build_tuples(fields)
        is_complete = names and tuples and all(name in row for row in tuples for name in names)
        if not is_complete or not (table.key or operation == b"INSERT"):
            changes.invalid_tables.add(table.name)
            return
        old_row, new_row = (b",".join(tuples[index][name] for name in names) for index in (0, -1))
        if max(len(old_row), len(new_row)) > MAX_BATCH_BYTES:
            changes.invalid_tables.add(table.name)
        elif table.key:
            changes.add_keyed_change(table.name, operation, old_row, new_row)
            prefix = line[: line.find(b"[")]
            is_new = prefix not in self._shapes and len(self._shapes) < MAX_SHAPE_COUNT
            if is_new and not any(field[1] for field in fields):
                self._shapes[prefix] = _build_shape(table.name, match, fields, names)
        else:
            changes.add_rows(table.name, LocatorKind.VALUES, [], [(None, new_row)])
            if b"NaN" in new_row:
                changes.tables_with_nan.add(table.name)
