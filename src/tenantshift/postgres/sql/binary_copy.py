"""Reads and writes rows in the binary format of COPY, and hashes them."""

import re
import struct
from collections.abc import AsyncIterator, Container, Iterator
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from tenantshift.postgres.sql.session import COPY_CHUNK_BYTES, SqlSession

_HEADER = b"PGCOPY\n\xff\r\n\0" + bytes(8)
_TRAILER = b"\xff\xff"
_FIELD_COUNT = struct.Struct("!h")
_FIELD_LENGTH = struct.Struct("!i")
_ARRAY_HEADER = struct.Struct("!iiI")  # the dimension count, the NULL flag, the elements' type
_ARRAY_DIMENSION_BYTES = 8
_FLAGGED_ARRAY_HEADER = re.compile(rb"\x00\x00\x00[\x01-\x06]\x00\x00\x00\x01")


class RowDigest(NamedTuple):
    """Independent of the order of the rows, and of how they were divided into chunks."""

    row_count: int = 0
    hash_sum: int = 0

    def combine(self, other: "RowDigest") -> "RowDigest":
        return RowDigest(self.row_count + other.row_count, (self.hash_sum + other.hash_sum) % 2**64)

    def __str__(self) -> str:
        return f"{self.row_count} rows, hash {self.hash_sum}"


class RowChunk(NamedTuple):
    data: bytes  # whole rows, without the format's header and trailer
    digest: RowDigest

    def parse_rows(self) -> Iterator[list[bytes]]:
        """Yield the fields of each row. NULL is an empty field."""
        data, offset = self.data, 0
        while offset < len(data):
            (field_count,) = _FIELD_COUNT.unpack_from(data, offset)
            offset += _FIELD_COUNT.size
            fields = []
            for _ in range(field_count):
                start = offset + _FIELD_LENGTH.size
                offset = start + max(0, _FIELD_LENGTH.unpack_from(data, offset)[0])
                fields.append(data[start:offset])
            yield fields


def normalize_arrays(chunk: RowChunk, array_indexes: Container[int]) -> RowChunk:
    """Return the rows as the target will send them. `array_indexes` selects the array fields.

    An array's NULL flag stays set when its last NULL element is replaced, until it is read again.
    """
    if not _FLAGGED_ARRAY_HEADER.search(chunk.data):
        return chunk
    data, rows, offset = memoryview(bytearray(chunk.data)), [], 0
    while (row_start := offset) < len(data):
        offset += _FIELD_COUNT.size
        for index in range(_FIELD_COUNT.unpack_from(data, row_start)[0]):
            start = offset + _FIELD_LENGTH.size
            offset = start + max(0, _FIELD_LENGTH.unpack_from(data, offset)[0])
            if index in array_indexes and offset > start:
                _clear_unused_null_flag(data[start:offset])
        rows.append(data[row_start:offset])
    return RowChunk(bytes(data), _hash_rows(rows))


def _clear_unused_null_flag(array: memoryview) -> None:
    dimension_count, has_null, element_type = _ARRAY_HEADER.unpack_from(array)
    offset = _ARRAY_HEADER.size + dimension_count * _ARRAY_DIMENSION_BYTES
    while has_null and offset < len(array):
        (length,) = _FIELD_LENGTH.unpack_from(array, offset)
        if length < 0:
            return
        offset += _FIELD_LENGTH.size + length
    _ARRAY_HEADER.pack_into(array, 0, dimension_count, False, element_type)


def format_copy_out(query: str) -> str:
    return f"COPY ({query}) TO STDOUT (FORMAT binary)"


async def _read_rows(session: SqlSession, *statements: str) -> AsyncIterator[list[memoryview]]:
    await session.start_copy(*statements)
    is_first = True
    while messages := await session.read_copy_messages():
        is_first = _remove_framing(messages, is_first)
        yield messages


def _remove_framing(messages: list[memoryview], is_first: bool) -> bool:
    """Leave only rows in `messages`, and return whether they were their statement's last."""
    if is_first:
        messages[0] = messages[0][len(_HEADER) :]
    if is_last := messages[-1] == _TRAILER:
        messages.pop()
    return is_last


async def run_next_copy(session: SqlSession, data: bytes) -> tuple[RowDigest, bytes]:
    """Run the next sent statement, with the rows in `data` as its input.

    Return the digest of its output, and the first row.
    """
    digest, first_row = RowDigest(), b""
    async for rows in session.run_next_statement(data and _HEADER + data + _TRAILER):
        _remove_framing(rows, is_first=not digest.row_count)
        digest, first_row = digest.combine(_hash_rows(rows)), first_row or b"".join(rows[:1])
    return digest, first_row


def _hash_rows(rows: list[memoryview]) -> RowDigest:
    return RowDigest(len(rows), sum(map(xxh3_64_intdigest, rows)) % 2**64)


async def read_chunks(session: SqlSession, *statements: str) -> AsyncIterator[RowChunk]:
    """Run `statements` in one round trip, and yield the rows of those that are a binary COPY."""
    data, digest = b"", RowDigest()
    async for rows in _read_rows(session, *statements):
        data, digest = b"".join([data, *rows]), digest.combine(_hash_rows(rows))
        if len(data) >= COPY_CHUNK_BYTES:
            yield RowChunk(data, digest)
            data, digest = b"", RowDigest()
    if data:
        yield RowChunk(data, digest)


async def hash_copy(session: SqlSession, statement: str) -> RowDigest:
    """Like `read_chunks`, but return only the digest of all rows."""
    digest = RowDigest()
    async for rows in _read_rows(session, statement):
        digest = digest.combine(_hash_rows(rows))
    return digest


async def hash_chunks(chunks: AsyncIterator[RowChunk]) -> RowDigest:
    digest = RowDigest()
    async for chunk in chunks:
        digest = digest.combine(chunk.digest)
    return digest


async def fetch_fields(session: SqlSession, *statements: str) -> list[list[bytes]]:
    """Like `read_chunks`, but return the fields of all rows."""
    return [row async for chunk in read_chunks(session, *statements) for row in chunk.parse_rows()]


def format_copy_in(destination: str) -> str:
    """`destination` is a table with an optional column list."""
    return f"COPY {destination} FROM STDIN (FORMAT binary)"


async def write_rows(session: SqlSession, statement: str, data: bytes) -> None:
    """`statement` is from `format_copy_in`, and `data` that of a `RowChunk`."""
    await session.copy_in(statement, _HEADER + data + _TRAILER)
