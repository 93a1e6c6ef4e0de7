"""The sender's side of a transfer. It keeps no state."""

from tenantshift.dbserver.disk import Disk, read_range
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.messages import ReadTables, TableRange
from tenantshift.dbserver.tables.index import TableIndex
from tenantshift.dbserver.tables.manifest import get_copy_directory
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.names import validate_name

MAX_READ_BYTES = 1024 * 1024


def read_tables(disk: Disk, request: ReadTables) -> list[bytes]:
    """Return the bytes of each range. Those of a damaged file fail the receiver's check."""
    ranges = request.ranges
    if any(table_range.offset < 0 or table_range.size < 0 for table_range in ranges):
        raise InvalidRequestError("a table range has a negative offset or size")
    if (size := sum(table_range.size for table_range in ranges)) > MAX_READ_BYTES:
        raise InvalidRequestError(f"a read of {size} bytes exceeds limit={MAX_READ_BYTES}")
    directory = get_copy_directory(request.copy)
    return [_read_table_range(disk, directory, table_range) for table_range in ranges]


def _read_table_range(disk: Disk, directory: str, table_range: TableRange) -> bytes:
    if table_range.size == 0:
        return b""
    table = validate_name("table", table_range.table)
    data = read_range(disk, f"{directory}/{table}", table_range.offset, table_range.size)
    if not table_range.live_rows_only:
        return data
    index = TableIndex(table)
    try:
        index.add_bytes(data)
    except CorruptDataError:
        return b""
    return b"".join(data[row.offset : row.offset + row.size] for row in index.rows.values())
