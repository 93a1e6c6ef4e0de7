"""A TCP proxy on loopback that stands for a managed service's endpoint."""

import contextlib
import socket
import threading

from tenantshift.launcher.ports import allocate_loopback_port


class Endpoint:
    """New connections go to `target_port`. As after a change in DNS, the others remain."""

    def __init__(self, target_port):
        self.target_port = target_port
        self.port = allocate_loopback_port()
        self.address = f"127.0.0.1:{self.port}"
        self._listener = socket.create_server(("127.0.0.1", self.port), backlog=1024)
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                threading.Thread(target=self._relay_connection, args=[client], daemon=True).start()

    def _relay_connection(self, client):
        with (
            client,
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", self.target_port)) as server,
        ):
            replies = threading.Thread(target=_forward_data, args=[server, client], daemon=True)
            replies.start()
            _forward_data(client, server)
            replies.join()


def _forward_data(source, destination):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        while data := source.recv(1 << 18):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)
