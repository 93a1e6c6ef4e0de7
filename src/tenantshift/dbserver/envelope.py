"""The versioned and checksummed encoding of files that are replaced as a whole."""

import struct
from typing import TypeVar

import msgspec
from xxhash import xxh3_64_intdigest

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
