"""Verifies added columns of a table that is too large to be compared between two schema changes.

A row that has changed since the previous round is copied and verified by itself. Any other row is
stored without the added columns on both servers, and shows the values that the catalog has for
them. So equal catalog values cover all such rows. A sample checks that the target reads its stored
rows with the right layout.
"""

from collections.abc import Collection

from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.sql.binary_copy import hash_chunks
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer import row_queries
from tenantshift.postgres.transfer.messages import Evaluate, HashRows
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.sender import StepSender

SAMPLED_PAGE_COUNT = 64


def build_missing_values_query(relation: str, column_names: Collection[str]) -> str:
    """Return a query for a hash of what older rows show. `column_names` are always quoted."""
    return f"""
        SELECT md5(concat(array_agg(ROW(attname, attmissingval::text) ORDER BY attname)))
        FROM pg_attribute WHERE attrelid = {relation}::regclass AND atthasmissing
            AND concat('"', replace(attname::text, '"', '""'), '"')
                = ANY(ARRAY[{", ".join(map(quote_literal, column_names))}]::text[])"""


async def has_equal_missing_values(
    session: SqlSession, sender: StepSender, table: SqlTable, column_names: Collection[str]
) -> bool:
    query = build_missing_values_query(quote_literal(table.name), column_names)
    await sender.add_step(Evaluate(table.name, query))
    sender.expect_result(table.name, None)
    expected = await session.fetch_value(build_missing_values_query(str(table.oid), column_names))
    return bool((await sender.verify_results())[table.name] == expected)


async def has_equal_sample(reader: SourceReader, sender: StepSender, table: SqlTable) -> bool:
    """`table` has a key and a current size. The sample has the rows of evenly spaced pages."""
    query = f"""
        SELECT pg_catalog.textsend({row_queries.build_key_literals(table)})
        FROM pg_catalog.generate_series(0, {table.size.page_count},
            {1 + table.size.page_count // SAMPLED_PAGE_COUNT}) sampled(page), LATERAL (
            SELECT * FROM {reader.get_source(table.name)} t
            WHERE t.ctid >= pg_catalog.format('(%s,0)', sampled.page)::tid
                AND t.ctid < pg_catalog.format('(%s,0)', sampled.page + 1)::tid OFFSET 0) t"""
    chunks = reader.read_query(table.name, query, ["bytea"])
    if not (keys := [key async for chunk in chunks for (key,) in chunk.parse_rows()]):
        return False
    digest = await hash_chunks(
        reader.read_rows(table, row_queries.build_key_condition(table, keys))
    )
    await sender.add_step(HashRows(table.name, table, keys))
    sender.expect_result(table.name, None)
    is_equal = (await sender.verify_results())[table.name] == str(digest)
    return is_equal and digest.row_count == len(keys)
