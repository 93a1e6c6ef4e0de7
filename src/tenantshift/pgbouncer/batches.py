"""Sends several console commands in one write, which libpq cannot do."""

import asyncio
import struct
from collections.abc import Sequence

_HEADER = struct.Struct("!cI")  # the message's type, and its length from the second field on
_LENGTH_BYTES = 4
_QUERY, _ERROR, _READY_FOR_QUERY = b"Q", b"E", b"Z"

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def send_batch(streams: Streams, commands: Sequence[str]) -> list[bool]:
    """Return whether each command succeeded. The connection has logged in, and has no TLS."""
    reader, writer = streams
    bodies = (command.encode() + b"\0" for command in commands)
    writer.write(b"".join(_HEADER.pack(_QUERY, _LENGTH_BYTES + len(b)) + b for b in bodies))
    return [await _read_reply(reader) for _ in commands]


async def _read_reply(reader: asyncio.StreamReader) -> bool:
    message_types: set[bytes] = set()
    while _READY_FOR_QUERY not in message_types:
        message_type, length = _HEADER.unpack(await reader.readexactly(_HEADER.size))
        await reader.readexactly(length - _LENGTH_BYTES)
        message_types.add(message_type)
    return _ERROR not in message_types
