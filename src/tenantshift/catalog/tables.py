"""Typed keys, and the stored format of records."""

from typing import Any, Generic, NamedTuple, TypeVar

import msgspec

from tenantshift.protocol.errors import UnsupportedVersionError

FORMAT_VERSION = 1
MIRRORED_PREFIX = "fleet/"

RecordT = TypeVar("RecordT")

_ENVELOPE_DECODER = msgspec.json.Decoder(tuple[int, msgspec.Raw])


class RecordFormatError(UnsupportedVersionError):
    """A stored record is malformed, or was written in an unsupported format version."""


class Table(Generic[RecordT]):
    """The records of one type, stored as the JSON array `[format_version, record]`.

    `table[name]` is the key of one record. Each orchestrator holds all records of a table whose
    prefix is `fleet/NAME/` in memory, so such a table must not grow with the tenant count.
    Transactions that share only keys of an `is_rarely_written` table do not wait for each other.
    """

    def __init__(
        self, prefix: str, record_type: type[RecordT], *, is_rarely_written: bool = False
    ) -> None:
        self.prefix = prefix
        self.is_rarely_written = is_rarely_written
        self.is_mirrored = prefix.startswith(MIRRORED_PREFIX)
        self._decoder = msgspec.json.Decoder(record_type)

    def __getitem__(self, name: str) -> "Key[RecordT]":
        return Key(self.prefix + name, self)

    def __repr__(self) -> str:
        return f"Table({self.prefix!r})"

    def get_name(self, path: str) -> str:
        return path[len(self.prefix) :]

    def encode(self, record: RecordT) -> bytes:
        return msgspec.json.encode((FORMAT_VERSION, record))

    def decode(self, value: bytes) -> RecordT:
        try:
            format_version, body = _ENVELOPE_DECODER.decode(value)
            if format_version != FORMAT_VERSION:
                raise RecordFormatError(
                    f"a record under {self.prefix} has format_version={format_version}; "
                    f"this release reads {FORMAT_VERSION}. Upgrade tenantshift."
                )
            return self._decoder.decode(body)
        except msgspec.DecodeError as error:
            raise RecordFormatError(f"malformed record under {self.prefix}: {error}") from error


class Key(NamedTuple, Generic[RecordT]):
    path: str
    table: Table[RecordT]


AnyKey = Key[Any]


class VersionedRecord(NamedTuple, Generic[RecordT]):
    """A record and the revision of its last write, or `None` and `ABSENT_VERSION`."""

    record: RecordT | None
    version: int
