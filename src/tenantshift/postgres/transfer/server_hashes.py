"""Queries with which the source and the target hash their own rows.

An agent hashes fewer than a million rows a second, on its event loop. The servers hash the same
form of each value, and can use parallel workers. See journal/design/postgres-copy-speed.md.
"""

from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from functools import partial

from msgspec.structs import replace

from tenantshift.postgres.schema.settings import build_setting_statement
from tenantshift.postgres.schema.tables import ALL_ROWS, Column, SqlTable, read_table_sizes
from tenantshift.postgres.sql.binary_copy import RowChunk, RowDigest, format_copy_out, read_chunks
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.reader import QueryGroup, SourceReader
from tenantshift.postgres.transfer.row_queries import (
    build_output_expression,
    build_page_condition,
    build_range_condition,
)

WORKER_COUNT = 4
RANGE_SETTINGS = {"enable_tidscan": "on", "enable_seqscan": "off"}
PARALLEL_SCAN_SETTINGS = {
    "max_parallel_workers_per_gather": str(WORKER_COUNT),
    "parallel_setup_cost": "0",
    "parallel_tuple_cost": "0",
    "enable_parallel_append": "on",
}
WORKER_SETTINGS = {"max_parallel_workers": "1024"}
"""An import's sessions have no workers by default. `max_worker_processes` still limits them."""
MIN_LARGE_BYTES = 32 << 20
"""Starting the workers costs more than hashing a smaller table."""
BYTES_PER_RANGE = 8 << 20
RANGES_PER_QUERY = 4 * (WORKER_COUNT + 1)
"""The source's statements are short, because one that delays a migration is repeated."""

_MODULUS = f"{2**64}::numeric"


def build_hashed_value(column: Column) -> str:
    """Omit what can differ between equal values: a type's OID, and an array's NULL flag."""
    value = build_output_expression(column)
    if column.transfer_type.endswith("[]"):
        return f"pg_catalog.overlay(pg_catalog.array_send({value}), ''::bytea, 8, 1)"
    if "." in column.transfer_type:
        return f"pg_catalog.substr(pg_catalog.record_send(ROW({value})), 9)"
    return value


def _build_hashed_row(table: SqlTable) -> str:
    values = ", ".join(map(build_hashed_value, table.columns))
    return f"ROW(pg_catalog.record_send(ROW({values})))"


def build_hash_scan(table: SqlTable, source: str, pages: range, seed: int) -> str:
    """Return a query for two hashes of every row in `pages`, concatenated in scan order.

    The first has `seed`. The second is the row's part of the table's digest.
    """
    first, second = (
        f"pg_catalog.int8send(pg_catalog.hash_record_extended(r, {n}::int8))" for n in (seed, 0)
    )
    return (
        f"SELECT pg_catalog.string_agg(pg_catalog.byteacat({first}, {second}), ''::bytea) "
        f"FROM (SELECT {_build_hashed_row(table)} FROM {source} t "
        f"WHERE {build_page_condition(pages)} OFFSET 0) hashed(r)"
    )


def build_digest_query(table: SqlTable, source: str, condition: str = ALL_ROWS) -> str:
    """Return a query for the text of the `RowDigest` of `table`, with the servers' hash."""
    row_hash = f"pg_catalog.hash_record_extended({_build_hashed_row(table)}, 0::int8)"
    hash_sum = (
        f"mod(mod(coalesce(pg_catalog.sum({row_hash}), 0), {_MODULUS}) + {_MODULUS}, {_MODULUS})"
    )
    return (
        f"SELECT pg_catalog.concat(pg_catalog.count(*), ' rows, hash ', {hash_sum}) "
        f"FROM {source} t WHERE {table.row_filter} AND {condition}"
    )


def is_large_table(table: SqlTable) -> bool:
    return table.size.size_bytes >= MIN_LARGE_BYTES


def _parse_digest(text: bytes) -> RowDigest:
    """The text of a stale table is empty."""
    return RowDigest(*map(int, text.split(b" rows, hash "))) if text else RowDigest()


def _build_range_digests(
    table: SqlTable, source: str, build_condition: Callable[[range], str]
) -> Iterator[str]:
    """Yield queries for the digests of a large table's parts. Each gets the workers then free."""
    size = table.size
    step = max(1, size.page_count * BYTES_PER_RANGE // max(1, size.size_bytes))
    first_pages = range(0, size.page_count, step)
    for start in range(0, len(first_pages), RANGES_PER_QUERY):
        yield " UNION ALL ".join(
            build_digest_query(table, source, build_condition(range(page, page + step)))
            for page in first_pages[start : start + RANGES_PER_QUERY]
        )


async def _add_digests(digest: RowDigest, chunks: AsyncIterator[RowChunk]) -> RowDigest:
    async for chunk in chunks:
        for (text,) in chunk.parse_rows():
            digest = digest.combine(_parse_digest(text))
    return digest


async def _hash_large_table(reader: SourceReader, table: SqlTable) -> RowDigest:
    """A text form can depend on the search path, which a parallel query cannot reset."""
    source, digest = reader.get_source(table.name), RowDigest()
    settings = RANGE_SETTINGS | (PARALLEL_SCAN_SETTINGS if table.is_binary else {})
    for query in _build_range_digests(table, source, partial(build_range_condition, table)):
        chunks = reader.read_query(table.name, query, ["text"], settings, table.is_binary)
        digest = await _add_digests(digest, chunks)
    return digest


async def hash_source_tables(
    reader: SourceReader, tables: Sequence[SqlTable]
) -> dict[str, RowDigest]:
    """Return the digests by name. Small tables share their round trips."""
    digests = {table.name: RowDigest() for table in tables}
    batch, batch_bytes = dict[str, str](), 0
    for table in tables:
        await reader.refuse_values(table, ALL_ROWS)
        if is_large_table(table):
            digests[table.name] = await _hash_large_table(reader, table)
        elif table.size.page_count:
            batch[table.name] = build_digest_query(table, reader.get_source(table.name))
            batch_bytes += table.size.size_bytes
        if batch_bytes >= MIN_LARGE_BYTES or table is tables[-1]:  # A batch keeps its locks.
            texts = await reader.evaluate_queries(QueryGroup(batch, "text"))
            digests |= {name: _parse_digest(text) for name, text in texts.items()}
            batch, batch_bytes = {}, 0
    return digests


async def hash_target_table(
    session: SqlSession, table: SqlTable, source: str, has_workers: bool
) -> str:
    """`TargetWriter.prepare_tables` has removed the expressions that planning would evaluate."""
    if not is_large_table(table) or table.routing_parent:
        queries, settings = [build_digest_query(table, source)], {"enable_seqscan": "on"}
    else:
        table = replace(table, size=(await read_table_sizes(session, [table.name]))[table.name])
        queries = list(_build_range_digests(table, source, build_page_condition))
        settings = RANGE_SETTINGS | (
            PARALLEL_SCAN_SETTINGS | WORKER_SETTINGS if has_workers else {}
        )
    setup, digest = build_setting_statement(settings, is_local=True), RowDigest()
    for query in queries:
        digest = await _add_digests(digest, read_chunks(session, setup, format_copy_out(query)))
    return str(digest)
