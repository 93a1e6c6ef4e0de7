"""Reads a large table in ranges of pages, which parallel workers convert to one value each.

A COPY runs in one backend, and costs the agent a call for each row. Each takes about a microsecond
per row. See journal/design/postgres-copy-speed.md.
"""

import asyncio
from collections.abc import AsyncIterator
from typing import NamedTuple

import numpy as np

from tenantshift.concurrency.tasks import discard_future
from tenantshift.postgres.schema.tables import ALL_ROWS, SqlTable
from tenantshift.postgres.sql.binary_copy import RowChunk, RowDigest
from tenantshift.postgres.transfer import row_queries
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.server_hashes import (
    PARALLEL_SCAN_SETTINGS,
    RANGE_SETTINGS,
    is_large_table,
)

PAGES_PER_RANGE = 64
RANGES_PER_QUERY = 64
MAX_ROW_BYTES = 8192
"""A larger row is read separately, which bounds the size of a range's value."""
MAX_BYTES_PER_PAGE = 10_000
"""Maximum bytes for each heap page, TOAST included. Above it, the row count does not limit COPY."""

_SETTINGS = (
    RANGE_SETTINGS
    | PARALLEL_SCAN_SETTINGS
    | {
        "parallel_leader_participation": "off",  # The workers would wait while it reads a range.
        "work_mem": "64MB",  # The function that confines a query keeps its result there.
    }
)
_COLUMN_TYPES = ("bytea", "bytea", "text")


class _Records(NamedTuple):
    data: bytes
    lengths: bytes


def is_read_in_ranges(table: SqlTable) -> bool:
    has_narrow_rows = table.size.size_bytes <= table.size.page_count * MAX_BYTES_PER_PAGE
    is_plain = table.is_binary and table.row_filter == ALL_ROWS and not table.routing_parent
    return is_large_table(table) and has_narrow_rows and is_plain


def convert_records(records: bytes, lengths: bytes, column_count: int) -> RowChunk:
    """Return the rows of COPY for values of `record_send`, without their hashes.

    A record has a longer column count, and the OID of a type before each field.
    """
    sizes = np.frombuffer(lengths, ">i4").astype(np.intp)
    offsets, is_kept = np.cumsum(sizes) - sizes, np.ones(len(records), bool)
    shape = (max(len(records) - 3, 0),)  # These views have four bytes at each offset.
    integers = np.ndarray(shape, ">i4", records, strides=(1,))
    flags = np.ndarray(shape, np.uint32, is_kept.data, strides=(1,))
    is_kept[offsets] = is_kept[offsets + 1] = False
    offsets += 4
    for _ in range(column_count):
        flags[offsets] = 0
        offsets += 8 + np.maximum(integers[offsets + 4], 0)
    return RowChunk(np.frombuffer(records, np.uint8)[is_kept].tobytes(), RowDigest(len(sizes)))


def _build_range_query(table: SqlTable, source: str, first_page: int) -> str:
    """OFFSET computes each record once. With a cast of its value, it would exclude the workers."""
    values = ", ".join(map(row_queries.build_output_expression, table.columns))
    pages = row_queries.build_range_condition(
        table, range(first_page, first_page + PAGES_PER_RANGE)
    )
    length = "pg_catalog.octet_length(r.data)"
    is_short = f"{length} <= {MAX_ROW_BYTES}"
    return f"""SELECT pg_catalog.string_agg(r.data, ''::bytea) FILTER (WHERE {is_short}),
        pg_catalog.string_agg(pg_catalog.int4send({length}), ''::bytea) FILTER (WHERE {is_short}),
        pg_catalog.string_agg(pg_catalog.concat(r.id), ' '::text) FILTER (WHERE NOT {is_short})
    FROM (SELECT pg_catalog.record_send(ROW({values})), t.ctid FROM {source} t WHERE {pages}
          OFFSET '0'::int8) r(data, id)"""


async def _read_ranges(
    reader: SourceReader, table: SqlTable, pages: range
) -> tuple[list[_Records], list[RowChunk]]:
    """Return the short rows, and the long ones."""
    source, ranges, long_rows = reader.get_source(table.name), [], []
    query = " UNION ALL ".join(_build_range_query(table, source, page) for page in pages)
    async for result in reader.read_query(table.name, query, _COLUMN_TYPES, _SETTINGS, True):
        for records, lengths, positions in result.parse_rows():
            long_rows += positions.split()
            if records:
                ranges.append(_Records(records, lengths))
    if not long_rows:
        return ranges, []
    condition = row_queries.build_position_condition(long_rows)
    condition += f" AND {row_queries.build_file_condition(table)}"
    return ranges, [chunk async for chunk in reader.read_rows(table, condition)]


async def read_in_ranges(reader: SourceReader, table: SqlTable) -> AsyncIterator[RowChunk]:
    """Yield all rows. The server reads the next ranges while the last ones are converted."""
    first_pages = range(0, table.size.page_count, PAGES_PER_RANGE)

    def start_reading(start: int) -> asyncio.Task[tuple[list[_Records], list[RowChunk]]]:
        pages = first_pages[start : start + RANGES_PER_QUERY]
        return asyncio.create_task(_read_ranges(reader, table, pages))

    reading = start_reading(0)
    try:
        for end in range(RANGES_PER_QUERY, len(first_pages) + RANGES_PER_QUERY, RANGES_PER_QUERY):
            ranges, chunks = await reading
            if end < len(first_pages):
                reading = start_reading(end)
            for records in ranges:
                yield await asyncio.to_thread(convert_records, *records, len(table.columns))
            for chunk in chunks:
                yield chunk
    finally:
        discard_future(reading)
