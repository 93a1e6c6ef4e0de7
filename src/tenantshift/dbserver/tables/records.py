"""Row records, of which a table file is a sequence, and the changes that produce them."""

import struct

from msgspec import Struct
from xxhash import xxh3_64_intdigest

RECORD_VERSION = 1
CHECKSUM_SIZE = 8
# checksum, format version, is_tombstone, key size, value size, LSN
RECORD_HEADER = struct.Struct("<QB?HIQ")
_CHECKED_HEADER = struct.Struct("<B?HIQ")


class RowChange(Struct, frozen=True, array_like=True, gc=False):
    """One write. The primary computes the deltas, so applying a change never reads a file."""

    lsn: int
    table: str
    key: bytes
    value: bytes | None  # None deletes the row
    creates_table: bool
    hash_delta: int  # XORed into the table's content hash and the copy's digest
    size_delta: int  # added to the size of the live records
    lsn_step: int = 1  # from the copy's previous change

    @property
    def previous_lsn(self) -> int:
        return self.lsn - self.lsn_step


def hash_table_name(table: str) -> int:
    """Return the seed of the table's record checksums, and its content hash when it is empty."""
    return xxh3_64_intdigest(table.encode())


def _encode_checked_part(key: bytes, value: bytes | None, lsn: int) -> bytes:
    body = value or b""
    return (
        _CHECKED_HEADER.pack(RECORD_VERSION, value is None, len(key), len(body), lsn) + key + body
    )


def encode_record(table: str, key: bytes, value: bytes | None, lsn: int) -> bytes:
    checked = _encode_checked_part(key, value, lsn)
    checksum = xxh3_64_intdigest(checked, hash_table_name(table))
    return checksum.to_bytes(CHECKSUM_SIZE, "little") + checked


def measure_row(table_hash: int, key: bytes, value: bytes | None, lsn: int) -> tuple[int, int]:
    """Return what a row adds to its table's live size and content hash."""
    if value is None:
        return 0, 0
    checked = _encode_checked_part(key, value, lsn)
    return CHECKSUM_SIZE + len(checked), xxh3_64_intdigest(checked, table_hash)


def get_record_checksum(record: bytes) -> int:
    return int.from_bytes(record[:CHECKSUM_SIZE], "little")


def extract_value(table: str, record: bytes, expected_checksum: int) -> bytes | None:
    """Return the value in `record`, or None if it is not the expected record."""
    if xxh3_64_intdigest(record[CHECKSUM_SIZE:], hash_table_name(table)) != expected_checksum:
        return None
    key_size: int = RECORD_HEADER.unpack_from(record)[3]
    return record[RECORD_HEADER.size + key_size :]
