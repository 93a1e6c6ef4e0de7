"""Finds the time of a recent commit in the WAL, for a server without `track_commit_timestamp`."""

import asyncio
import contextlib
import re

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError

CHUNK_BYTES = 1 << 20
"""The smallest segment size, so a chunk never spans two files."""
MAX_SEARCHED_BYTES = 256 << 20
SEARCH_TIMEOUT_SECONDS = 0.5

_PAGE_BYTES = 8192
_PAGE_HEADER_BYTES = 24
_SEGMENT_HEADER_BYTES = 40
_MAX_MATCH_BYTES = 64
_POSTGRES_EPOCH = 946_684_800
_FLUSH_QUERY = "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8"
# Before version 17, the first position of a segment maps to the previous file.
_CHUNK_QUERY = """
SELECT file_offset = 1, pg_read_binary_file('pg_wal/' || file_name, file_offset - 1, %s, true)
FROM pg_walfile_name_offset('0/1'::pg_lsn + %s::numeric)
"""
# After xl_xid: xl_prev, XLOG_XACT_COMMIT, RM_XACT_ID, padding, xl_crc, a data header, xact_time.
_COMMIT_RECORD = rb".{8}[\x00\x01\x80\x81]\x01\x00\x00.{4}(?:\xff.|\xfe.{4})(.{8})"


def _remove_page_headers(chunk: bytes, starts_segment: bool) -> bytes:
    starts = range(0, len(chunk), _PAGE_BYTES)
    data = b"".join(chunk[start + _PAGE_HEADER_BYTES : start + _PAGE_BYTES] for start in starts)
    return data[(_SEGMENT_HEADER_BYTES - _PAGE_HEADER_BYTES) * starts_segment :]


async def find_commit_time(server: PostgresServer, xid: int) -> float | None:
    """Return the Unix time of the commit of `xid` on the server's clock, if the search finds it."""
    get_time = asyncio.get_running_loop().time
    deadline, later_data = get_time() + SEARCH_TIMEOUT_SECONDS, b""
    pattern = re.compile(re.escape(xid.to_bytes(4, "little")) + _COMMIT_RECORD, re.DOTALL)
    with contextlib.suppress(SqlError):  # The agent's role may lack access to the files.
        (end,) = await server.fetch_column(_FLUSH_QUERY)
        for start in range(end - end % CHUNK_BYTES, max(0, end - MAX_SEARCHED_BYTES), -CHUNK_BYTES):
            size = min(CHUNK_BYTES, end - start)
            ((starts_segment, chunk),) = await server.fetch_rows(_CHUNK_QUERY, size, start)
            data = _remove_page_headers(chunk or b"", starts_segment) + later_data
            if match := pattern.search(data):
                return _POSTGRES_EPOCH + int.from_bytes(match[1], "little") / 1e6
            if (size and not chunk) or get_time() > deadline:
                break
            later_data = data[:_MAX_MATCH_BYTES]
    return None
