"""Finds out whether PostgreSQL listens at an address. psycopg's ping would hold the GIL."""

import asyncio
import contextlib
import struct

PROBE_TIMEOUT_SECONDS = 3.0
SSL_REQUEST = struct.pack("!II", 8, 80877103)


async def probe_postgres(host: str, port: int) -> bool:
    """`host` can be the directory of a Unix socket. No login is attempted."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            reader, writer = await (
                asyncio.open_unix_connection(f"{host}/.s.PGSQL.{port}")
                if host.startswith("/")
                else asyncio.open_connection(host, port)
            )
            with contextlib.closing(writer):
                writer.write(SSL_REQUEST)
                return await reader.read(2) in (b"S", b"N")
    except (OSError, OverflowError, ValueError):  # The last two are for an invalid address.
        return False
