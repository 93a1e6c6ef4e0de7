"""Lets a catch-up skip the tables and sequences that have not changed since they were staged.

The staging transfer leaves a digest of each on the target. The digests count only while neither
server's generation has ended, the schema's stamp is the same and the import has stayed closed. A
crash or a failover reuses transaction IDs, and resets unlogged relations.
See journal/design/staged-catch-up.md.
"""

from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

from xxhash import xxh3_64_digest

from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.transfer.reader import QueryGroup, SourceReader
from tenantshift.postgres.transfer.row_versions import NO_ROWS_HASH, build_versions_hash
from tenantshift.postgres.transfer.server_hashes import is_large_table

DIGEST_BYTES = 8
MAX_BATCH_BYTES = 128 << 20
"""One statement scans tables of this total size, and keeps their locks."""


class UnchangedRelations(NamedTuple):
    row_hashes: dict[str, bytes]
    """The hash of the row versions of each unchanged table."""
    changed_names: set[str]
    """The tables that have other row versions. Those in neither collection are unknown."""
    sequence_states: dict[str, str]
    """The state of each unchanged sequence."""


def _is_covered(table: SqlTable) -> bool:
    """A text form can change without its row, and a restricted target computes a view's rows.

    A large table would need several statements, and has rarely remained unchanged.
    """
    return table.is_binary and not (table.is_materialized_view or is_large_table(table))


class RelationVersions:
    """The versions of a database's relations in the snapshot of `reader`."""

    def __init__(self) -> None:
        self._row_hashes: dict[str, bytes] = {}
        self._digests: dict[str, bytes] = {}
        self.sequence_values: dict[str, bytes] = {}

    @classmethod
    async def read(
        cls,
        reader: SourceReader,
        tables: Sequence[SqlTable],
        table_versions: Mapping[str, str],
        state_queries: QueryGroup,
    ) -> "RelationVersions":
        """`tables` have their current sizes. `table_versions` is from `read_table_versions`.

        A query reads the new file of a table that was truncated after the snapshot. That table's
        digest has the earlier version, so no later snapshot matches it.
        """
        self, covered = cls(), [table for table in tables if _is_covered(table)]
        batch, batch_bytes = dict[str, str](), 0
        self._row_hashes = dict.fromkeys((table.name for table in covered), NO_ROWS_HASH)
        for table in (table for table in covered if table.size.page_count):
            batch[table.name] = build_versions_hash(table, reader.get_source(table.name))
            batch_bytes += table.size.size_bytes
            if batch_bytes >= MAX_BATCH_BYTES:
                self._row_hashes |= await reader.evaluate_queries(QueryGroup(batch, "bytea"))
                batch, batch_bytes = {}, 0
        values = await reader.evaluate_queries(state_queries, QueryGroup(batch, "bytea"))
        self._row_hashes |= {name: values.pop(name) for name in batch}
        self.sequence_values = values
        for name, value in (self._row_hashes | values).items():
            if value:
                subject = f"{name}\0{table_versions.get(name)}\0".encode(errors="surrogateescape")
                self._digests[name] = xxh3_64_digest(subject + value)
        return self

    def encode_digests(self, stale_names: Container[str]) -> bytes:
        """Call once the target has the snapshot's state of all relations but `stale_names`."""
        return b"".join(value for name, value in self._digests.items() if name not in stale_names)

    def compare_digests(self, staged_digests: bytes) -> UnchangedRelations:
        starts = range(0, len(staged_digests), DIGEST_BYTES)
        staged = {staged_digests[start : start + DIGEST_BYTES] for start in starts}
        names = {name for name, digest in self._digests.items() if digest in staged}
        return UnchangedRelations(
            {name: value for name, value in self._row_hashes.items() if name in names},
            self._row_hashes.keys() - names,
            {name: value.decode() for name, value in self.sequence_values.items() if name in names},
        )
