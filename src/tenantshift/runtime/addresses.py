"""`HOST:PORT` addresses."""

import asyncio
import contextlib
import ipaddress
import struct

from tenantshift.protocol.errors import InvalidRequestError

_GSS_ENCRYPTION_REQUEST = struct.pack("!ii", 8, 80877104)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise InvalidRequestError(f"invalid address {address!r}: expected HOST:PORT")
    return host.strip("[]"), int(port)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


async def find_local_address(host: str, port: int, timeout_seconds: float) -> str:
    """Connect and disconnect, and return this side's IP address. Raises `OSError`."""
    _, writer = await asyncio.wait_for(asyncio.open_connection(host, port), timeout_seconds)
    with contextlib.closing(writer):
        return str(writer.get_extra_info("sockname")[0])


async def is_refusing_connections(address: str, timeout_seconds: float) -> bool:
    """Whether the host answers that nothing listens at `address`. A timeout proves nothing."""
    try:
        await find_local_address(*split_address(address), timeout_seconds)
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


async def is_postgres_answering(address: str, timeout_seconds: float) -> bool:
    """Whether a PgBouncer or server replies. The kernel of a paused one still accepts clients."""
    with contextlib.suppress(OSError):
        async with asyncio.timeout(timeout_seconds):
            reader, writer = await asyncio.open_connection(*split_address(address))
            with contextlib.closing(writer):
                writer.write(_GSS_ENCRYPTION_REQUEST)
                return bool(await reader.read(1))
    return False
