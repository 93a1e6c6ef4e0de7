"""A TCP relay on loopback whose connections stall."""

import contextlib
import math
import socket
import threading


def _forward_bytes(source, destination, max_bytes):
    with contextlib.suppress(OSError):
        while max_bytes > 0 and (data := source.recv(1 << 16)):
            destination.sendall(data)
            max_bytes -= len(data)


@contextlib.contextmanager
def relay_connections(server_port, max_reply_bytes):
    """Yields a port. Each connection to it receives about `max_reply_bytes`, and stays open."""
    sockets = [listener := socket.create_server(("127.0.0.1", 0))]

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                sockets.append(client := listener.accept()[0])
                sockets.append(server := socket.create_connection(("127.0.0.1", server_port)))
                for arguments in ((client, server, math.inf), (server, client, max_reply_bytes)):
                    threading.Thread(target=_forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    try:
        yield listener.getsockname()[1]
    finally:
        for item in sockets:
            with contextlib.closing(item), contextlib.suppress(OSError):
                item.shutdown(socket.SHUT_RDWR)
