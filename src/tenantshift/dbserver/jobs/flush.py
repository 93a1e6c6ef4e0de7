"""Appends committed changes to table files."""

import zlib
from collections import defaultdict

from tenantshift.dbserver.jobs.compaction import compact_tables, needs_compaction
from tenantshift.dbserver.jobs.context import JobContext
from tenantshift.dbserver.jobs.messages import FlushJob
from tenantshift.dbserver.jobs.writer import TableWriter
from tenantshift.dbserver.tables.manifest import CopySummary, TableEntry, read_manifest
from tenantshift.dbserver.tables.records import RowChange, encode_record, hash_table_name


async def flush_changes(context: JobContext, job: FlushJob) -> CopySummary:
    """Run `job`. Changes that a table already has, after a crash or a transfer, are skipped."""
    manifest = read_manifest(context.disk, job.copy, min_lsn=job.changes[0].previous_lsn)
    changes_by_table: defaultdict[str, list[RowChange]] = defaultdict(list)
    for change in job.changes:
        entry = manifest.tables.get(change.table)
        if entry is None or change.lsn > entry.lsn:
            changes_by_table[change.table].append(change)
    with TableWriter(context, job.copy) as writer:
        for table, changes in changes_by_table.items():
            entry = manifest.tables.get(table) or TableEntry(0, 0, 0, 0, 0, hash_table_name(table))
            manifest.tables[table] = await _append_changes(writer, table, entry, changes)
        manifest.advance_summary(manifest.summary.add_changes(job.changes))
        await writer.commit_manifest(manifest)
        if job.may_compact:
            tables = [name for name in changes_by_table if needs_compaction(manifest.tables[name])]
            await compact_tables(writer, manifest, tables)
    return manifest.summary


async def _append_changes(
    writer: TableWriter, table: str, entry: TableEntry, changes: list[RowChange]
) -> TableEntry:
    data = b"".join(
        encode_record(table, change.key, change.value, change.lsn) for change in changes
    )
    await writer.write_table(table, entry.end, data)
    live_size, content_hash = entry.live_size, entry.content_hash
    for change in changes:
        live_size += change.size_delta
        content_hash ^= change.hash_delta
    size, crc = entry.size + len(data), zlib.crc32(data, entry.crc)
    return TableEntry(changes[-1].lsn, entry.offset, size, crc, live_size, content_hash)
