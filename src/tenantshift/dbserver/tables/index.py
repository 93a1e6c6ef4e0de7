"""The parser of table files, which verifies them and locates their live rows."""

import asyncio
import zlib
from collections.abc import Callable

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.tables.manifest import TableEntry
from tenantshift.dbserver.tables.records import (
    CHECKSUM_SIZE,
    RECORD_HEADER,
    RECORD_VERSION,
    hash_table_name,
)
from tenantshift.protocol.data import MAX_VALUE_BYTES

_SCAN_CHUNK_BYTES = 16 * 1024
"""A concurrent write takes about eight event loop iterations, and waits for a chunk in each."""
_SCAN_CHUNK_RECORD_COUNT = 32  # Large records cost less per byte.
_SCAN_CHUNK_SECONDS = 0.00025
_MAX_SCAN_SCALE = 16
_MAX_SCAN_CHUNK_BYTES = 1024 * 1024


class RowLocation(Struct, frozen=True, gc=False):
    offset: int  # of the record, relative to the table entry's offset
    size: int
    lsn: int
    checksum: int


class TableIndex:
    """The live rows among the first `size` bytes of a table's records."""

    def __init__(self, table: str) -> None:
        self.table = table
        self.rows: dict[bytes, RowLocation] = {}  # in file order
        self.size = 0
        self.crc = 0
        self.content_hash = self._seed = hash_table_name(table)
        self._record_count = 0
        self._partial_record = b""
        self._record_end = 0  # of the last record whose header was parsed

    def add_bytes(self, chunk: bytes) -> None:
        """Parse the table's next bytes. After `CorruptDataError` the index is unusable."""
        base_offset = self.size - len(self._partial_record)
        data = memoryview(self._partial_record + chunk)
        self.size += len(chunk)
        self.crc = zlib.crc32(chunk, self.crc)
        start = 0
        while (key_start := start + RECORD_HEADER.size) <= len(data):
            checksum, version, is_tombstone, key_size, value_size, lsn = RECORD_HEADER.unpack_from(
                data, start
            )
            if version != RECORD_VERSION or value_size > MAX_VALUE_BYTES:
                raise self._build_error(f"invalid record header at offset {base_offset + start}")
            end = key_start + key_size + value_size
            if end > len(data):
                self._record_end = base_offset + end
                break
            if xxh3_64_intdigest(data[start + CHECKSUM_SIZE : end], self._seed) != checksum:
                raise self._build_error(f"checksum mismatch at offset {base_offset + start}")
            key = bytes(data[key_start : key_start + key_size])
            if replaced := self.rows.pop(key, None):
                self.content_hash ^= replaced.checksum
            if not is_tombstone:
                self.rows[key] = RowLocation(base_offset + start, end - start, lsn, checksum)
                self.content_hash ^= checksum
            start = end
            self._record_count += 1
        self._partial_record = bytes(data[start:])

    def verify_contents(self, expected_size: int, expected_hash: int) -> None:
        if self._partial_record or (self.size, self.content_hash) != (expected_size, expected_hash):
            raise self._build_error("the records do not match the manifest")

    async def scan_file(
        self, disk: Disk, path: str, entry: TableEntry, count_scans: Callable[[], int] = lambda: 1
    ) -> None:
        """Extend the index to the end of `entry`, and let other tasks run between chunks.

        The longer those run, the larger the chunks, so that the `count_scans()` running scans
        together get about half of a busy event loop.
        """
        get_time, chunk_bytes = asyncio.get_running_loop().time, _SCAN_CHUNK_BYTES
        while (offset := self.size) < entry.size:
            end = min(max(offset + chunk_bytes, self._record_end), entry.size)
            (data,) = await disk.read_ranges([(path, entry.offset + offset, end - offset)])
            first_count = self._record_count
            self.add_bytes(data)
            if self.size != end or end == entry.size:
                break
            record_bytes = len(data) // max(1, self._record_count - first_count)
            paused_at = get_time()
            await asyncio.sleep(0)
            scale = 1 + (get_time() - paused_at) / (2 * _SCAN_CHUNK_SECONDS * count_scans())
            chunk_bytes = max(_SCAN_CHUNK_BYTES, _SCAN_CHUNK_RECORD_COUNT * record_bytes)
            chunk_bytes = min(int(chunk_bytes * min(scale, _MAX_SCAN_SCALE)), _MAX_SCAN_CHUNK_BYTES)
        self.verify_contents(entry.size, entry.content_hash)
        if self.crc != entry.crc:
            raise self._build_error("the file does not match the manifest")

    def _build_error(self, problem: str) -> CorruptDataError:
        return CorruptDataError(f"table {self.table} is corrupt: {problem}")
