"""The sender's side of a transfer. It keeps no state."""

from tenantshift.concurrency.batching import split_batches
from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.dbserver.tables.index import TableIndex
from tenantshift.dbserver.tables.manifest import get_copy_directory
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.names import validate_name

MAX_READ_BYTES = 1024 * 1024
_CONCURRENT_READ_COUNT = 32


async def read_tables(disk: Disk, request: ReadTables) -> list[bytes]:
    """Return the bytes of each range. Those of a damaged file fail the receiver's check."""
    ranges = request.ranges
    if any(table_range.offset < 0 or table_range.size < 0 for table_range in ranges):
        raise InvalidRequestError("a table range has a negative offset or size")
    if (size := sum(table_range.size for table_range in ranges)) > MAX_READ_BYTES:
        raise InvalidRequestError(f"a read of {size} bytes exceeds limit={MAX_READ_BYTES}")
    directory = get_copy_directory(request.copy)
    chunks: list[bytes] = []
    for group in split_batches((item for item in ranges if item.size), _CONCURRENT_READ_COUNT):
        file_ranges = [
            (f"{directory}/{validate_name('table', item.table)}", item.offset, item.size)
            for item in group
        ]
        for item, data in zip(group, await _read_ranges(disk, file_ranges), strict=True):
            chunks.append(_select_live_records(item.table, data) if item.live_rows_only else data)
    nonempty_chunks = iter(chunks)
    return [next(nonempty_chunks) if item.size else b"" for item in ranges]


async def _read_ranges(disk: Disk, ranges: list[tuple[str, int, int]]) -> list[bytes]:
    """After a read error, the receiver's mismatch makes this member verify and repair the files."""
    try:
        return await disk.read_ranges(ranges)
    except OSError:
        return [b""] * len(ranges)


def _select_live_records(table: str, data: bytes) -> bytes:
    index = TableIndex(table)
    try:
        index.add_bytes(data)
    except CorruptDataError:
        return b""
    return b"".join(data[row.offset : row.offset + row.size] for row in index.rows.values())
