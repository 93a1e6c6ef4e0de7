"""The byte layout of the write-ahead log (WAL): a header block, then a ring of frames.

Each frame is one durable write. It starts with the file's random marker, so recovery finds every
frame with a substring search, and row contents cannot imitate one.
"""

import struct
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from tenantshift.protocol.errors import UnsupportedVersionError
from tenantshift.protocol.membership import EMPTY_ORDER, ConfigurationOrder
from tenantshift.protocol.types import LogPosition

FORMAT_VERSION = 3
"""Version 2 added duplicate frames, LSN steps and revocations, and version 3 roster records."""

OLDEST_FORMAT_VERSION = 1
HEADER_BYTES = 4096
MARKER_BYTES = 8
HEADER_MARKER = b"TSHFTWAL"
ENTRY_OVERHEAD_BYTES = 200
RECORD_OVERHEAD_BYTES = 40

_BLOCK_PREFIX = struct.Struct(f"<{MARKER_BYTES}sQQI")  # marker, number, checksum, body length
_encode = msgspec.msgpack.Encoder().encode


class WalHeader(msgspec.Struct, frozen=True):
    """Names the owner of the whole data directory."""

    member: str
    incarnation: int
    marker: bytes
    size_bytes: int


class LogEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The records of one group commit. A generation record is an entry without records."""

    position: LogPosition
    records: list[bytes]
    uncommitted_count: int = 0  # earlier entries that had not committed when this one was created

    def get_size(self) -> int:
        """Return a bound on the bytes that the entry occupies, in memory or in the WAL."""
        overhead = ENTRY_OVERHEAD_BYTES + RECORD_OVERHEAD_BYTES * len(self.records)
        return overhead + sum(map(len, self.records))


class Frame(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`entries` replace everything after `previous`, so truncation needs no write of its own."""

    previous: LogPosition
    entries: list[LogEntry]
    fenced_generation: int = 0  # of the last promotion that the writer took part in
    revoked_order: ConfigurationOrder = EMPTY_ORDER  # see `autonomy.py`


class Block(NamedTuple):
    """A verified range of the file."""

    number: int  # a frame's sequence number, or the header's format version
    offset: int
    end_offset: int


_decode_frame = msgspec.msgpack.Decoder(Frame).decode


def _encode_block(marker: bytes, number: int, value: msgspec.Struct) -> bytes:
    body = _encode(value)
    return _BLOCK_PREFIX.pack(marker, number, xxh3_64_intdigest(body, number), len(body)) + body


def _get_body(contents: bytes, block: Block) -> memoryview:
    return memoryview(contents)[block.offset + _BLOCK_PREFIX.size : block.end_offset]


def find_blocks(contents: bytes, marker: bytes, offset: int) -> Iterator[Block]:
    """Yield the intact blocks at or after `offset`, in file order."""
    while 0 <= (offset := contents.find(marker, offset)) <= len(contents) - _BLOCK_PREFIX.size:
        _, number, checksum, body_bytes = _BLOCK_PREFIX.unpack_from(contents, offset)
        block = Block(number, offset, offset + _BLOCK_PREFIX.size + body_bytes)
        if xxh3_64_intdigest(_get_body(contents, block), number) == checksum:
            yield block
            offset = block.end_offset
        else:
            offset += 1


def encode_header(header: WalHeader) -> bytes:
    return _encode_block(HEADER_MARKER, FORMAT_VERSION, header)


def decode_header(contents: bytes) -> WalHeader | None:
    """Return None if the header is missing or damaged."""
    block = next(find_blocks(contents[:HEADER_BYTES], HEADER_MARKER, 0), None)
    if block is None:
        return None
    if not OLDEST_FORMAT_VERSION <= block.number <= FORMAT_VERSION:
        raise UnsupportedVersionError(
            f"the WAL has format_version={block.number}, but this release reads only "
            f"{OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}; run the release that wrote it"
        )
    return msgspec.msgpack.decode(_get_body(contents, block), type=WalHeader)


def encode_frame(marker: bytes, sequence: int, frame: Frame) -> bytes:
    return _encode_block(marker, sequence, frame)


def decode_frame(contents: bytes, block: Block) -> Frame:
    return _decode_frame(_get_body(contents, block))
