"""Decodes JSON objects that are stored with a `format_version` field."""

from typing import TypeVar

import msgspec

from tenantshift.protocol.errors import InvalidRequestError, UnsupportedVersionError

FORMAT_VERSION = 1

ValueT = TypeVar("ValueT")


class _Header(msgspec.Struct):
    format_version: int = FORMAT_VERSION


def decode_stored_json(contents: bytes, value_type: type[ValueT], origin: object) -> ValueT:
    """`origin` names the file or the key in error messages."""
    try:
        format_version = msgspec.json.decode(contents, type=_Header).format_version
        if format_version != FORMAT_VERSION:
            raise UnsupportedVersionError(
                f"{origin} has {format_version=}; this release reads {FORMAT_VERSION}. "
                "Upgrade tenantshift."
            )
        return msgspec.json.decode(contents, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidRequestError(f"{origin} is corrupt: {error}") from None
