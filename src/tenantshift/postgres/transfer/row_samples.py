"""Compares some rows of a table that is too large to be compared between two schema changes."""

from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.sql.binary_copy import hash_chunks
from tenantshift.postgres.transfer import row_queries
from tenantshift.postgres.transfer.messages import HashRows
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.sender import StepSender

SAMPLED_PAGE_COUNT = 64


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
