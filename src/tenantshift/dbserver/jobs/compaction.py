"""Compaction in place. It needs no inode, so it also works at a full file budget.

The live records are copied to the end of the file and committed, then copied to its start and
committed again, and the file is truncated. No step overwrites what the durable manifest covers.
"""

import contextlib
import zlib
from collections.abc import Sequence

from msgspec.structs import replace

from tenantshift.concurrency.batching import split_batches
from tenantshift.dbserver.disk import open_descriptor
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.writer import TableWriter
from tenantshift.dbserver.tables.index import TableIndex
from tenantshift.dbserver.tables.manifest import Manifest, TableEntry

_MIN_GARBAGE_BYTES = 64 * 1024
_COPY_CHUNK_BYTES = 1024 * 1024


def needs_compaction(entry: TableEntry) -> bool:
    return entry.end > 2 * entry.live_size + _MIN_GARBAGE_BYTES


async def compact_tables(writer: TableWriter, manifest: Manifest, tables: Sequence[str]) -> None:
    """Reduce the files of `tables` to their live records. `manifest` must be durable already."""
    if not tables:
        return
    for _ in range(2):
        for table in tables:
            entry = manifest.tables[table]
            if entry.end > entry.live_size:
                with contextlib.suppress(CorruptDataError):  # The next read has it repaired.
                    manifest.tables[table] = await _copy_live_records(writer, table, entry)
        await writer.commit_manifest(manifest)
    for table in tables:
        with open_descriptor(writer.disk, writer.get_path(table)) as descriptor:
            writer.disk.truncate_file(descriptor, manifest.tables[table].end)


async def _copy_live_records(writer: TableWriter, table: str, entry: TableEntry) -> TableEntry:
    """Copy the live records to the start of the file if they fit there, or else to its end."""
    disk, path = writer.disk, writer.get_path(table)
    index = TableIndex(table)
    await index.scan_file(disk, path, entry)
    offset = 0 if entry.live_size <= entry.offset else entry.end
    size = crc = 0
    for rows in split_batches(index.rows.values(), _COPY_CHUNK_BYTES, lambda row: row.size):
        with open_descriptor(disk, path) as descriptor:
            data = b"".join(
                disk.read_at(descriptor, entry.offset + row.offset, row.size) for row in rows
            )
        await writer.write_table(table, offset + size, data)
        size, crc = size + len(data), zlib.crc32(data, crc)
    return replace(entry, offset=offset, size=size, crc=crc)
