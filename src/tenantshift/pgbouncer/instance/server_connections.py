"""Measures how much PgBouncer has written to each of its connections to a server.

An equal count at two times shows that the backend got no other statement in between. The watchdog
imports this module without site-packages.
"""

import errno
import socket
import struct
from typing import Any, NamedTuple

from tenantshift.pgbouncer.instance.descriptors import copy_socket

# struct tcp_info: tcpi_notsent_bytes, tcpi_bytes_sent and tcpi_bytes_retrans
_TCP_INFO = struct.Struct("144xI52xQQ")


class SendPosition(NamedTuple):
    local_port: int
    descriptor: int  # in PgBouncer
    byte_count: int


def count_written_bytes(connection: socket.socket) -> int:
    information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    unsent, sent, retransmitted = _TCP_INFO.unpack(information)
    return int(unsent + sent - retransmitted)


class ServerConnections:
    """Knows the descriptors of PgBouncer's `connect` calls, so it reads no client's socket."""

    def __init__(self) -> None:
        self._peers: dict[int, Any] = {}  # by descriptor; None until it has been read

    def add_descriptor(self, descriptor: int) -> None:
        self._peers[descriptor] = None

    def list_positions(self, pid: int, peer: Any) -> list[SendPosition]:
        """Return the positions of the connections to `peer`. The process `pid` must be stopped."""
        positions = []
        for descriptor in [key for key, known in self._peers.items() if known in (None, peer)]:
            try:
                with copy_socket(pid, descriptor) as connection:
                    self._peers[descriptor] = connection.getpeername()
                    if self._peers[descriptor] == peer:
                        port, count = connection.getsockname()[1], count_written_bytes(connection)
                        positions.append(SendPosition(port, descriptor, count))
            except OSError as error:
                if error.errno != errno.ENOTCONN:  # Otherwise it may still be connecting.
                    del self._peers[descriptor]
        return positions
