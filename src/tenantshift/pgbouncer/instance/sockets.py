"""Finds PgBouncer's sockets, and keeps it from reading them."""

import contextlib
import fcntl
import ipaddress
import os
import socket
import struct
import termios
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import NamedTuple

from tenantshift.pgbouncer.instance.descriptors import copy_socket, end_connection

_LOW_WATER_BYTES = 1 << 16
_TCP_MD5SIG = 14
_SIGNATURE_OPTION = struct.Struct("128s2xH4x80s")  # struct tcp_md5sig: peer, key length, key


class SocketAddresses(NamedTuple):
    local_port: int
    peer_host: str
    peer_port: int

    @classmethod
    def from_row(cls, row: Mapping[str, str]) -> "SocketAddresses":
        """`row` is from SHOW SERVERS or SHOW CLIENTS."""
        return cls(int(row["local_port"]), row["addr"], int(row["port"]))

    @classmethod
    def from_socket(cls, connection: socket.socket) -> "SocketAddresses":
        return cls(connection.getsockname()[1], *connection.getpeername()[:2])


def find_sockets(
    pid: int, addresses: Container[SocketAddresses], descriptors: Iterable[int] | None = None
) -> dict[SocketAddresses, socket.socket]:
    """Return duplicates of those TCP sockets of the process `pid` that it has, and may share.

    `descriptors` limits the search.
    """
    sockets = {}
    if descriptors is None:
        descriptors = []
        with contextlib.suppress(OSError):
            descriptors = map(int, os.listdir(f"/proc/{pid}/fd"))
    for descriptor in descriptors:
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            candidate = cleanup.enter_context(copy_socket(pid, descriptor))
            is_tcp = candidate.proto == socket.IPPROTO_TCP
            if is_tcp and (key := SocketAddresses.from_socket(candidate)) in addresses:
                cleanup.pop_all()
                sockets[key] = candidate
    return sockets


def set_readability(connection: socket.socket, is_readable: bool) -> None:
    """While False, PgBouncer notices only the end of the connection, or a large amount of data."""
    byte_count = 1 if is_readable else _LOW_WATER_BYTES
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)


def has_unread_data(connection: socket.socket) -> bool:
    return any(fcntl.ioctl(connection, termios.FIONREAD, struct.pack("i", 0)))


def _format_signature_option(connection: socket.socket, key: bytes) -> bytes:
    host = ipaddress.ip_address(connection.getpeername()[0]).packed
    layout = "H2x4s" if connection.family == socket.AF_INET else "H6x16s"  # struct sockaddr
    return _SIGNATURE_OPTION.pack(struct.pack(layout, connection.family, host), len(key), key)


@contextlib.contextmanager
def hold_packets(connection: socket.socket) -> Iterator[None]:
    """Drop every packet within the block, for TCP to retransmit. An exception ends `connection`.

    The kernel drops them for lack of a TCP signature, which the server does not send. Unlike a
    socket filter, this needs no privilege; unlike a low-water mark, it also holds at end of file.
    """
    with contextlib.ExitStack() as cleanup:
        try:
            removal = _format_signature_option(connection, b"")
            addition = _format_signature_option(connection, b"hold")
            connection.setsockopt(socket.IPPROTO_TCP, _TCP_MD5SIG, addition)
            cleanup.callback(connection.setsockopt, socket.IPPROTO_TCP, _TCP_MD5SIG, removal)
            yield
        except BaseException:
            end_connection(connection)
            raise
