"""Detects when a table OID that a client saw before a move could mislead it afterwards.

A driver such as pgjdbc looks up the columns of each table OID in a RowDescription, and caches them.
An import avoids the tenant's former OIDs, but a table that is created later can get one.
"""

import functools
import re

from tenantshift.gateway.data.errors import FatalError, SqlState

FIRST_USER_OID = 16384
MAX_OID_COUNT = 10_000
"""A client that has seen more table OIDs is disconnected at the next move."""

_MAX_CACHED_DESCRIPTION_BYTES = 4096
_find_table_oids = re.compile(rb"[^\0]*\0(.{4}).{14}", re.DOTALL).findall
_find_numbers = re.compile(rb"\b[0-9]{5,10}\b").findall


def _parse_table_oids(fields: bytes) -> frozenset[int]:
    oids = map(int.from_bytes, _find_table_oids(fields))
    return frozenset(oid for oid in oids if oid >= FIRST_USER_OID)


_parse_cached_table_oids = functools.lru_cache(maxsize=4096)(_parse_table_oids)


class RelationOids:
    """The table OIDs that one client has received."""

    def __init__(self) -> None:
        self.former_oids: set[int] = set()  # from earlier copies of the tenant
        self._current_oids: set[int] = set()
        self._last_fields = b""  # that `inspect_description` has accepted on this copy

    def is_complete(self) -> bool:
        return len(self._current_oids) + len(self.former_oids) < MAX_OID_COUNT

    def mark_copy_changed(self) -> None:
        self.former_oids |= self._current_oids
        self._current_oids, self._last_fields = set(), b""

    def inspect_description(self, fields: bytes) -> None:
        """Record the part of a RowDescription after its field count, or raise `FatalError`."""
        if fields == self._last_fields:
            return
        is_small = len(fields) <= _MAX_CACHED_DESCRIPTION_BYTES
        oids = (_parse_cached_table_oids if is_small else _parse_table_oids)(fields)
        if not oids <= self._current_oids:
            self._check_oids(oids)
            if self.is_complete():
                self._current_oids |= oids
        self._last_fields = fields

    def inspect_statement(self, message: bytes) -> None:
        """Raise `FatalError` for a lookup of the columns of a result from before the move."""
        if b"pg_attribute" in message:
            self._check_oids(frozenset(map(int, _find_numbers(message))))

    def _check_oids(self, oids: frozenset[int]) -> None:
        if reused := oids & self.former_oids:
            message = f"OID {min(reused)} named another table before the database moved; reconnect"
            raise FatalError(SqlState.CONNECTION_FAILURE, message)
