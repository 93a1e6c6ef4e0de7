"""Compaction in place. It needs no inode, so it also works at a full file budget.

The live records are copied to the end of the file and committed, then copied to its start and
committed again, and the file is truncated. No step overwrites what the durable manifest covers.
"""

import contextlib
import errno
import zlib
from collections.abc import Sequence

from msgspec.structs import replace

from tenantshift.concurrency.batching import split_batches
from tenantshift.dbserver.disk import open_descriptor
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.writer import TableWriter
from tenantshift.dbserver.tables.index import TableIndex
from tenantshift.dbserver.tables.manifest import Manifest, TableEntry, read_manifest

_MIN_GARBAGE_BYTES = 64 * 1024
_COPY_CHUNK_BYTES = 1024 * 1024
_RESERVED_BYTES = 64 * 1024 * 1024


def needs_compaction(entry: TableEntry) -> bool:
    return entry.end > 2 * entry.live_size + _MIN_GARBAGE_BYTES


async def compact_tables(writer: TableWriter, manifest: Manifest, tables: Sequence[str]) -> None:
    """Reduce the files of `tables` to their live records. `manifest` must be durable already."""
    _truncate_tables(writer, manifest, tables)  # A crash may have left a partial copy.
    if not (tables := _select_tables_that_fit(writer, manifest, tables)):
        return
    try:
        await _move_live_records(writer, manifest, tables)
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            _truncate_tables(writer, read_manifest(writer.disk, writer.copy), tables)
        raise
    _truncate_tables(writer, manifest, tables)


def _select_tables_that_fit(
    writer: TableWriter, manifest: Manifest, tables: Sequence[str]
) -> list[str]:
    """The second copy of the live records must leave space for checkpoints and other flushes."""
    free_bytes = writer.disk.get_free_bytes() if tables else 0
    usable_bytes = free_bytes - min(free_bytes // 2, _RESERVED_BYTES)
    selected = []
    for table in tables:
        entry = manifest.tables[table]
        needed_bytes = 0 if entry.live_size <= entry.offset else entry.live_size
        if needed_bytes <= usable_bytes:
            usable_bytes -= needed_bytes
            selected.append(table)
    return selected


async def _move_live_records(
    writer: TableWriter, manifest: Manifest, tables: Sequence[str]
) -> None:
    for _ in range(2):
        for table in tables:
            entry = manifest.tables[table]
            if entry.end > entry.live_size:
                with contextlib.suppress(CorruptDataError):  # The next read has it repaired.
                    manifest.tables[table] = await _copy_live_records(writer, table, entry)
        await writer.commit_manifest(manifest)


def _truncate_tables(writer: TableWriter, manifest: Manifest, tables: Sequence[str]) -> None:
    for table in tables:
        with open_descriptor(writer.disk, writer.get_path(table)) as descriptor:
            if writer.disk.get_file_size(descriptor) > (end := manifest.tables[table].end):
                writer.disk.truncate_file(descriptor, end)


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
