"""Finds changed rows without a change stream, from PostgreSQL's own row versions.

A row version is its `ctid` and `xmin`. Each round hashes the versions of each few pages, and
compares the rows of the pages that differ with those that it recorded. That depends on no index,
and on the age of no transaction.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence

import numpy as np

from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.transfer.changes import ChangeSet, LocatorKind, open_spool
from tenantshift.postgres.transfer.reader import QueryGroup, SourceReader
from tenantshift.postgres.transfer.row_queries import build_key_literals

PAGES_PER_BUCKET = 2
BUCKETS_PER_QUERY = 1024
MAX_SCANNED_BYTES = 128 << 20
"""Scanning a smaller tenant in each round takes less time than one DROP DATABASE."""
MAX_UNTRACKED_BYTES = 64 << 10
"""The rows of a smaller table are not recorded. After any change it is copied again."""
MAX_UNTRACKED_IDLE_BYTES = 1 << 20
"""The same for a table that has not changed since it was staged, until its first change."""
NO_ROWS_HASH = bytes(8)

_VERSIONS_HASH = "int8send(coalesce(bit_xor(hashtidextended(t.ctid, int8in(xidout(t.xmin)))), 0))"
_SIZES_KEY = "pg_catalog.pg_class"
_SIZES_QUERY = """SELECT string_agg(int8send(coalesce(pg_relation_size(id), 0)), '' ORDER BY index)
    FROM unnest('{{{}}}'::oid[]) WITH ORDINALITY relations(id, index)"""
_IS_IN_BUCKET = f"""t.ctid >= pg_catalog.format('(%s,0)', bucket.index * {PAGES_PER_BUCKET})::tid
    AND t.ctid < pg_catalog.format('(%s,0)', (bucket.index + 1) * {PAGES_PER_BUCKET})::tid"""


def build_versions_hash(table: SqlTable, source: str) -> str:
    return f"SELECT {_VERSIONS_HASH} FROM {source} t WHERE {table.row_filter}"


def _find_changed_buckets(previous_hashes: bytes, hashes: bytes) -> list[int]:
    length = max(len(previous_hashes), len(hashes))
    old, new = (np.frombuffer(h.ljust(length, b"\0"), np.int64) for h in (previous_hashes, hashes))
    return [int(index) for index in np.flatnonzero(old != new)]


def _combine_buckets(hashes: bytes) -> bytes:
    """Return `_VERSIONS_HASH` of the whole table."""
    return bytes(np.bitwise_xor.reduce(np.frombuffer(hashes, np.int64), keepdims=True).tobytes())


def _parse_entries(entries: bytes) -> set[bytes]:
    return set(entries.split(b"\0")) if entries else set()


class RowVersionScanner:
    """Covers every table of a dump, and under a stream those that it cannot describe."""

    def __init__(
        self,
        reader: SourceReader,
        measure_tables: Callable[[Collection[str]], Awaitable[list[SqlTable]]],
    ) -> None:
        self._reader = reader
        self._measure_tables = measure_tables
        self._empty_tables: set[str] = set()  # These had no page, so they need no query plan.
        self._hashes: dict[str, bytes] = {}  # 8 bytes for each bucket, or for an untracked table
        self._tracked_tables: set[str] = set()
        self._unchanged_tables: set[str] = set()  # One hash of all buckets is faster to compute.
        self._spool = open_spool()
        self._spool.execute("CREATE TABLE buckets (name, bucket, entries, UNIQUE (name, bucket))")

    def close(self) -> None:
        self._spool.close()

    async def record_tables(
        self, tables: Sequence[SqlTable], idle_hashes: Mapping[str, bytes] = {}
    ) -> None:
        """Make the session's snapshot the one that `collect_changes` compares `tables` with.

        Their sizes must be current. `idle_hashes` has the results of `build_versions_hash` for
        the tables that are unlikely to change.
        """
        new_names = {table.name for table in tables} - self._hashes.keys()
        self._unchanged_tables.difference_update(table.name for table in tables)
        self._empty_tables.difference_update(table.name for table in tables)
        self._empty_tables.update(table.name for table in tables if not table.size.page_count)
        for table in tables:
            if table.name in self._tracked_tables:
                self._tracked_tables.remove(table.name)
                self._spool.execute("DELETE FROM buckets WHERE name = ?", (table.name,))
            is_idle = table.name in idle_hashes
            max_bytes = MAX_UNTRACKED_IDLE_BYTES if is_idle else MAX_UNTRACKED_BYTES
            if table.size.size_bytes > max_bytes:
                self._tracked_tables.add(table.name)
        known_names = idle_hashes.keys() - self._tracked_tables
        self._hashes |= {table.name: idle_hashes.get(table.name, NO_ROWS_HASH) for table in tables}
        self._hashes |= await self.hash_versions(
            [table for table in tables if table.size.page_count and table.name not in known_names]
        )
        for table in tables:
            if table.name in self._tracked_tables:
                buckets = _find_changed_buckets(b"", self._hashes[table.name])
                async for bucket, entries in self._read_buckets(table, buckets):
                    self._store_bucket(table, bucket, entries)
        self._unchanged_tables |= new_names & self._tracked_tables

    async def collect_changes(
        self, changes: ChangeSet, tables: Sequence[SqlTable], known_hashes: Mapping[str, bytes]
    ) -> None:
        """Add the changes to `tables`. `known_hashes` is from `hash_versions` in this snapshot.

        This takes no round trip if it has all of `tables`, and they are unchanged.
        """
        outdated_names = {table.name for table in tables} & changes.invalid_tables
        valid_tables = [table for table in tables if table.name not in outdated_names]
        hashes = {t.name: known_hashes[t.name] for t in valid_tables if t.name in known_hashes}
        hashes |= await self.hash_versions([t for t in valid_tables if t.name not in hashes])
        for name in self._unchanged_tables & hashes.keys():
            if hashes.pop(name) == _combine_buckets(self._hashes[name]):
                hashes[name] = self._hashes[name]
            else:
                self._unchanged_tables.remove(name)
        hashes |= await self.hash_versions([t for t in valid_tables if t.name not in hashes])
        for table in valid_tables:
            if hashes[table.name] == self._hashes[table.name]:
                continue
            if table.name in self._tracked_tables:
                buckets = _find_changed_buckets(self._hashes[table.name], hashes[table.name])
                await self._compare_buckets(changes, table, buckets)
            else:
                outdated_names.add(table.name)
        self._hashes |= hashes
        changes.finish()
        changes.invalid_tables |= outdated_names
        await self.record_tables(
            [
                table
                for table in await self._measure_tables(outdated_names)
                if table.name not in hashes  # Otherwise, a small table's hash is already current.
                or table.name in self._empty_tables
                or table.size.size_bytes > MAX_UNTRACKED_BYTES
            ]
        )

    async def _compare_buckets(
        self, changes: ChangeSet, table: SqlTable, buckets: list[int]
    ) -> None:
        query = "SELECT entries FROM buckets WHERE name = ? AND bucket = ?"
        async for bucket, entries in self._read_buckets(table, buckets):
            (previous,) = self._spool.execute(query, (table.name, bucket)).fetchone() or (b"",)
            self._store_bucket(table, bucket, entries)
            old_entries, new_entries = _parse_entries(previous), _parse_entries(entries)
            old_keys = [entry.split(b" ", 2)[2] for entry in old_entries - new_entries]
            if old_keys and not table.key:
                changes.invalid_tables.add(table.name)
            if table.name not in changes.invalid_tables:
                new_rows = (entry.split(b" ", 2) for entry in new_entries - old_entries)
                located_rows = [(key or None, position) for position, _, key in new_rows]
                changes.add_rows(table.name, LocatorKind.POSITION, old_keys, located_rows)

    def _store_bucket(self, table: SqlTable, bucket: int, entries: bytes) -> None:
        self._spool.execute("REPLACE INTO buckets VALUES (?, ?, ?)", (table.name, bucket, entries))

    async def hash_versions(
        self, tables: Sequence[SqlTable], *others: QueryGroup
    ) -> dict[str, bytes]:
        """The result also has the values of `others`, which share the round trip.

        A table that was empty and now has a page gets a hash that only marks it as changed.
        """
        queries = {t.name: self._build_hash(t) for t in tables if t.name not in self._empty_tables}
        empty_tables = [table for table in tables if table.name in self._empty_tables]
        if empty_tables:
            queries[_SIZES_KEY] = _SIZES_QUERY.format(",".join(str(t.oid) for t in empty_tables))
        hashes = await self._reader.evaluate_queries(*others, QueryGroup(queries, "bytea"))
        sizes = hashes.pop(_SIZES_KEY, b"")
        return hashes | {t.name: sizes[8 * i : 8 * i + 8] for i, t in enumerate(empty_tables)}

    def _build_hash(self, table: SqlTable) -> str:
        query = build_versions_hash(table, self._reader.get_source(table.name))
        if table.name not in self._tracked_tables or table.name in self._unchanged_tables:
            return query
        size = f"pg_relation_size({table.oid}::regclass)"
        last_bucket = f"{size} / current_setting('block_size')::int8 / {PAGES_PER_BUCKET}"
        return (
            f"SELECT string_agg(({query} AND {_IS_IN_BUCKET}), ''::bytea ORDER BY index) "
            f"FROM generate_series(0, ({last_bucket})::int) bucket(index)"
        )

    async def _read_buckets(
        self, table: SqlTable, buckets: list[int]
    ) -> AsyncIterator[tuple[int, bytes]]:
        """Yield the entries of each bucket: `CTID XMIN KEY` for each row, separated by NUL."""
        key = build_key_literals(table) if table.key else "''"
        entry = f"textsend(pg_catalog.concat_ws(' ', t.ctid, t.xmin, {key}))"
        scan = (
            rf"SELECT string_agg({entry}, '\x00'::bytea) "
            f"FROM {self._reader.get_source(table.name)} t WHERE {table.row_filter}"
        )
        for start in range(0, len(buckets), BUCKETS_PER_QUERY):
            indexes = ",".join(map(str, buckets[start : start + BUCKETS_PER_QUERY]))
            query = (
                f"SELECT index, ({scan} AND {_IS_IN_BUCKET}) "
                f"FROM pg_catalog.unnest('{{{indexes}}}'::int[]) bucket(index)"
            )
            async for chunk in self._reader.read_query(table.name, query, ["int", "bytea"]):
                for bucket, entries in chunk.parse_rows():
                    yield int.from_bytes(bucket), entries
