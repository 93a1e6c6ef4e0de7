"""Orders the creation of foreign keys, so that their triggers fire as on the source.

Triggers fire in the order of their names, which end with the text of an OID. That is usually the
order of the keys' own OIDs, but not after a superuser's move has exchanged the names.
"""

import graphlib
import heapq
import itertools
import re
from collections import defaultdict

from tenantshift.postgres.schema.script import IDENTIFIER, QUALIFIED_NAME, STATEMENT_PREFIX

_TEXT = rb"(E?'(?:[^']|'')*+')"
_POSITION = re.compile(
    rb"\(%s::regclass, (\d+), %s, %s::regclass, %s, (\d+)\)" % (_TEXT, _TEXT, _TEXT, _TEXT)
)
"""A row of the script from `build_trigger_order_script`."""
FOREIGN_KEY = re.compile(
    STATEMENT_PREFIX
    + rb"ALTER TABLE (?:ONLY )?(?P<table>%s)\s+ADD CONSTRAINT (?P<name>%s) FOREIGN KEY"
    % (QUALIFIED_NAME.pattern, IDENTIFIER),
    re.DOTALL,
)


def _unquote_literal(literal: bytes) -> bytes:
    text = literal.removeprefix(b"E")[1:-1].replace(b"''", b"'")
    return text.replace(b"\\\\", b"\\") if literal.startswith(b"E") else text


def _split_name(name: bytes) -> tuple[bytes, ...]:
    """Return the unquoted parts. `pg_dump` quotes all of them, and `regclass` only some."""
    parts = re.findall(rb'%s|[^."]++' % IDENTIFIER, name)
    return tuple(p[1:-1].replace(b'""', b'"') if p.startswith(b'"') else p for p in parts)


def sort_foreign_keys(groups: list[list[bytes]], ending: bytes) -> list[list[bytes]]:
    """Each of `groups` starts with a key's statement. Keep their order where `ending` allows it."""
    indexes = {}
    for index, (statement, *_) in enumerate(groups):
        if match := FOREIGN_KEY.match(statement):
            indexes[*_split_name(match["table"]), *_split_name(match["name"])] = index
    events = defaultdict[tuple[bytes, ...], list[tuple[int, int]]](list)
    for *event, table, name, position in _POSITION.findall(ending):
        if (key := (*_split_name(_unquote_literal(table)), _unquote_literal(name))) in indexes:
            events[tuple(event)].append((int(position), indexes[key]))
    sorter = graphlib.TopologicalSorter[int](dict.fromkeys(range(len(groups)), ()))
    for triggers in events.values():
        for (_, earlier), (_, later) in itertools.pairwise(sorted(triggers)):
            sorter.add(later, earlier)
    try:
        sorter.prepare()
    except graphlib.CycleError:  # No order gives these positions, which the inventory reports.
        return groups
    ready, ordered = list[int](), []
    while sorter.is_active():
        for index in sorter.get_ready():
            heapq.heappush(ready, index)
        ordered.append(groups[index := heapq.heappop(ready)])
        sorter.done(index)
    return ordered
