"""`HOST:PORT` addresses."""

import asyncio
import contextlib
import ipaddress

from tenantshift.protocol.errors import InvalidRequestError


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
