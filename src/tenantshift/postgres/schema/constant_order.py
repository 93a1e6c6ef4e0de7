"""Restores an object after those that its array constants name.

A constant such as `'{a,b}'::regclass[]` records no dependency, so pg_dump can put it first.
"""

import re
from collections import deque

from tenantshift.postgres.schema.script import (
    IDENTIFIER,
    STATEMENT_PREFIX,
    DumpEntry,
    find_index_name,
)

_NAME = re.compile(rb"%s\.(?:%s|[-+*/<>=~!@#%%^&|`?]+)" % (IDENTIFIER, IDENTIFIER))
ARRAY_CONSTANT = re.compile(rb"""'((?:[^']|'')*+)'::("reg\w+"\[\])""")
_CREATION = re.compile(
    STATEMENT_PREFIX
    + rb"CREATE (?:[A-Z]+ )*?(?:TABLE|VIEW|SEQUENCE|TYPE|DOMAIN|FUNCTION|PROCEDURE|AGGREGATE"
    + rb"|OPERATOR) (%s)" % _NAME.pattern
)


def _list_constant_names(entry: DumpEntry) -> set[bytes]:
    constants = ARRAY_CONSTANT.findall(entry.text) if b'"[]' in entry.text else []
    texts = (constant.replace(b'\\"', b"\0").replace(b'"', b"") for constant, _ in constants)
    return {name for text in texts for name in _NAME.findall(text.replace(b"\0", b'"'))}


def _find_created_name(entry: DumpEntry) -> bytes | None:
    match = _CREATION.match(entry.text)
    return match[1] if match else find_index_name(entry.text)


def delay_array_constants(entries: list[DumpEntry]) -> list[DumpEntry] | None:
    """Whatever names a delayed object is delayed too. Return None for a cycle."""
    constant_names = [_list_constant_names(entry) for entry in entries]
    if not any(constant_names):
        return entries
    created_names = list(map(_find_created_name, entries))
    first_indexes = {name: i for i, name in reversed(list(enumerate(created_names))) if name}
    prerequisites = [
        {first_indexes.get(name, index) for name in constant_names[index]} - {index}
        | {
            first_indexes[name]
            for name in _NAME.findall(entry.text)
            if first_indexes.get(name, index) < index
        }
        for index, entry in enumerate(entries)
    ]
    ordered: dict[int, DumpEntry] = {}
    delayed = deque[int]()
    for index in range(len(entries)):
        delayed.append(index)
        while ready := [i for i in delayed if prerequisites[i] <= ordered.keys()][:1]:
            delayed.remove(ready[0])
            ordered[ready[0]] = entries[ready[0]]
    return None if delayed else list(ordered.values())
