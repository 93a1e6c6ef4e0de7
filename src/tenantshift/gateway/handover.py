"""Passes a gateway's listening sockets to the process that replaces it, so no login is refused.

See journal/design/gateway-restarts.md.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path

_SOCKET_NAME = "handover.sock"
HANDOVER_TIMEOUT_SECONDS = 30.0
MAX_LISTENER_COUNT = 16


@contextlib.contextmanager
def _open_socket_path(data_directory: Path) -> Iterator[str]:
    """Yield a path that fits in a socket address, however long `data_directory` is."""
    descriptor = os.open(data_directory, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/{_SOCKET_NAME}"
    finally:
        os.close(descriptor)


def has_handover_socket(data_directory: Path) -> bool:
    return (data_directory / _SOCKET_NAME).exists()


def receive_listeners(data_directory: Path, host: str, port: int) -> list[socket.socket]:
    """Replace the running gateway, if any. Return its sockets if they listen on `host:port`."""
    with _open_socket_path(data_directory) as path, socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(HANDOVER_TIMEOUT_SECONDS)
        try:
            connection.connect(path)
            message, descriptors, _, _ = socket.recv_fds(connection, 1024, MAX_LISTENER_COUNT)
        except OSError:  # If a process still has the ports, binding them fails.
            return []
    listeners = [socket.socket(fileno=descriptor) for descriptor in descriptors]
    if message == f"{host}:{port}".encode():
        return listeners
    for listener in listeners:
        listener.close()
    return []


async def wait_for_successor(data_directory: Path) -> socket.socket:
    """Return the connection of a process that is waiting in `receive_listeners`."""
    with _open_socket_path(data_directory) as path, socket.socket(socket.AF_UNIX) as listener:
        try:
            Path(path).unlink(missing_ok=True)
            listener.bind(path)
        except OSError:  # A full disk must not stop the gateway. Its restart then disconnects.
            await asyncio.Future()
        listener.listen()
        listener.setblocking(False)
        while True:
            connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            if is_successor_waiting(connection):
                return connection
            connection.close()


def is_successor_waiting(connection: socket.socket) -> bool:
    """A successor gives up on a process that is paused."""
    try:
        connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def send_listeners(
    connection: socket.socket, listeners: list[socket.socket], host: str, port: int
) -> None:
    """Close `connection` and `listeners` afterwards."""
    with contextlib.ExitStack() as cleanup, contextlib.suppress(OSError):
        cleanup.enter_context(connection)
        descriptors = [cleanup.enter_context(listener).fileno() for listener in listeners]
        socket.send_fds(connection, [f"{host}:{port}".encode()], descriptors)
