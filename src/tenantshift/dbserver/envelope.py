"""The versioned and checksummed encoding of files that are replaced as a whole."""

import struct
from collections.abc import Iterable
from typing import TypeVar

import msgspec
from xxhash import xxh3_64, xxh3_64_intdigest

from tenantshift.dbserver.disk import Disk
from tenantshift.protocol.errors import UnavailableError, UnsupportedVersionError

FORMAT_VERSION = 1
_HEADER = struct.Struct("<HQ")  # format version, checksum of the body seeded with the version

ValueT = TypeVar("ValueT")


class CorruptDataError(UnavailableError):
    """Stored or transferred bytes do not match their checksum."""

    code = "corrupt_data"


def encode_envelope(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    return _HEADER.pack(FORMAT_VERSION, xxh3_64_intdigest(body, FORMAT_VERSION)) + body


async def write_envelope(disk: Disk, descriptor: int, body_chunks: Iterable[bytes]) -> None:
    """Fill a file in steps, so that commits wait for one chunk at most. This is not a sync."""
    checksum, offset = xxh3_64(seed=FORMAT_VERSION), _HEADER.size
    for chunk in body_chunks:
        checksum.update(chunk)
        disk.write_at(descriptor, offset, chunk)
        offset += len(chunk)
        await disk.write_back([descriptor])
    disk.write_at(descriptor, 0, _HEADER.pack(FORMAT_VERSION, checksum.intdigest()))
    disk.truncate_file(descriptor, offset)


def decode_envelope(data: bytes, value_type: type[ValueT], description: str) -> ValueT:
    """Decode `data`. `description` names its origin in error messages."""
    if len(data) < _HEADER.size:
        raise CorruptDataError(f"{description} is truncated to {len(data)} bytes")
    version, checksum = _HEADER.unpack_from(data)
    body = memoryview(data)[_HEADER.size :]
    if xxh3_64_intdigest(body, version) != checksum:
        raise CorruptDataError(f"{description} does not match its checksum")
    if version != FORMAT_VERSION:
        raise UnsupportedVersionError(
            f"{description} has format_version={version}; this release reads {FORMAT_VERSION}"
        )
    return msgspec.msgpack.decode(body, type=value_type)
