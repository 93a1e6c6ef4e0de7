"""Generates the table files of a seeded tenant. Every member generates the same bytes."""

import zlib

from tenantshift.concurrency.batching import split_batches
from tenantshift.dbserver.jobs.context import JobContext
from tenantshift.dbserver.jobs.messages import SeedJob
from tenantshift.dbserver.jobs.writer import TableWriter
from tenantshift.dbserver.tables.manifest import CopySummary, Manifest, TableEntry
from tenantshift.dbserver.tables.records import encode_record, get_record_checksum, hash_table_name
from tenantshift.handoff.seeding import generate_seed_rows, list_seed_tables

SEED_LSN = 1
_WRITE_CHUNK_BYTES = 1024 * 1024


async def seed_tables(context: JobContext, job: SeedJob) -> CopySummary:
    manifest = Manifest()
    with TableWriter(context, job.copy) as writer:
        for table, size_bytes in list_seed_tables(job.table_count, job.size_bytes):
            manifest.tables[table] = await _seed_table(writer, job.copy.tenant, table, size_bytes)
        manifest.summary = manifest.compute_summary()
        await writer.commit_manifest(manifest)
    return manifest.summary


async def _seed_table(writer: TableWriter, tenant: str, table: str, size_bytes: int) -> TableEntry:
    rows = generate_seed_rows(tenant, table, size_bytes)
    records = (encode_record(table, key.encode(), value, SEED_LSN) for key, value in rows)
    size, crc, content_hash = 0, 0, hash_table_name(table)
    if size_bytes == 0:
        await writer.write_table(table, 0, b"")
    for batch in split_batches(records, _WRITE_CHUNK_BYTES, len):
        data = b"".join(batch)
        await writer.write_table(table, size, data)
        size, crc = size + len(data), zlib.crc32(data, crc)
        for record in batch:
            content_hash ^= get_record_checksum(record)
    return TableEntry(SEED_LSN, 0, size, crc, size, content_hash)
