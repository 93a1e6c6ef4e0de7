"""Sends several console commands in one write, which libpq cannot do."""

import asyncio
import struct
from collections.abc import Sequence

_HEADER = struct.Struct("!cI")  # the message's type, and its length from the second field on
_LENGTH_BYTES = 4
_COLUMN_COUNT_BYTES = 2
_COLUMN_DESCRIPTION_BYTES = 18  # after the column's name
_QUERY, _ERROR, _READY_FOR_QUERY, _ROW_DESCRIPTION, _DATA_ROW = b"Q", b"E", b"Z", b"T", b"D"

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]
Rows = list[dict[str, str]]


async def send_batch(streams: Streams, commands: Sequence[str]) -> list[Rows | None]:
    """Return each command's rows, or None if it failed. The connection has logged in."""
    _write_queries(streams[1], commands)
    return [await _read_reply(streams[0]) for _ in commands]


async def send_without_replies(streams: Streams, commands: Sequence[str]) -> None:
    """Return once PgBouncer has started `commands`, which have no rows and may reply much later."""
    _write_queries(streams[1], [*commands, "SHOW VERSION"])
    while not await _read_reply(streams[0]):
        pass


def _write_queries(writer: asyncio.StreamWriter, commands: Sequence[str]) -> None:
    bodies = (command.encode() + b"\0" for command in commands)
    writer.write(b"".join(_HEADER.pack(_QUERY, _LENGTH_BYTES + len(b)) + b for b in bodies))


async def _read_reply(reader: asyncio.StreamReader) -> Rows | None:
    names: list[str] = []
    rows, has_failed = [], False
    while True:
        message_type, length = _HEADER.unpack(await reader.readexactly(_HEADER.size))
        body = await reader.readexactly(length - _LENGTH_BYTES)
        has_failed |= message_type == _ERROR
        if message_type == _ROW_DESCRIPTION:
            names = _parse_names(body)
        elif message_type == _DATA_ROW:
            rows.append(dict(zip(names, _parse_values(body), strict=True)))
        elif message_type == _READY_FOR_QUERY:
            return None if has_failed else rows


def _parse_names(body: bytes) -> list[str]:
    names, offset = [], _COLUMN_COUNT_BYTES
    while offset < len(body):
        end = body.index(0, offset)
        names.append(body[offset:end].decode())
        offset = end + 1 + _COLUMN_DESCRIPTION_BYTES
    return names


def _parse_values(body: bytes) -> list[str]:
    """NULL, whose length is -1, becomes an empty string."""
    values, offset = [], _COLUMN_COUNT_BYTES
    while offset < len(body):
        start = offset + _LENGTH_BYTES
        offset = start + max(0, int.from_bytes(body[offset:start], signed=True))
        values.append(body[start:offset].decode(errors="replace"))
    return values
