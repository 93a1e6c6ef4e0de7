"""Accepts TCP connections in batches.

uvloop's own server accepts one connection per loop iteration, so a busy process would need minutes
for the members of a large region. See journal/design/connections.md.
"""

import asyncio
import socket
from collections.abc import Callable
from typing import Any

import structlog

from tenantshift.concurrency.tasks import discard_future
from tenantshift.runtime.rpc.tls_transport import has_handshake_capacity

LISTEN_BACKLOG = 1024
"""A full queue of TLS handshakes must drain well within the handshake timeout of clients.
Otherwise all time goes to connections that they have abandoned."""
ACCEPT_BATCH_SIZE = 32
"""Bounds the time that new connections take from established ones in one loop iteration."""
BUSY_DELAY_SECONDS = 0.01
RETRY_DELAY_SECONDS = 0.1


class Listener:
    def __init__(
        self,
        host: str,
        port: int,
        create_protocol: Callable[[], asyncio.Protocol],
        *,
        backlog: int = LISTEN_BACKLOG,
        reuse_port: bool = False,
        has_capacity: Callable[[], bool] = has_handshake_capacity,
    ) -> None:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        self._socket = socket.create_server(
            address, family=family, backlog=backlog, reuse_port=reuse_port
        )
        self._socket.setblocking(False)
        self.port = int(self._socket.getsockname()[1])
        self._create_protocol = create_protocol
        self._has_capacity = has_capacity
        self._loop = asyncio.get_running_loop()
        self._setup_tasks: set[asyncio.Task[Any]] = set()
        self._schedule_accepts(delay_seconds=0)

    def close(self) -> None:
        self._timer.cancel()
        if self._socket.fileno() != -1:
            self._loop.remove_reader(self._socket)
        self._socket.close()
        for task in self._setup_tasks:
            task.cancel()

    def _schedule_accepts(self, delay_seconds: float) -> None:
        self._loop.remove_reader(self._socket)
        self._timer = self._loop.call_later(
            delay_seconds, self._loop.add_reader, self._socket, self._accept_connections
        )

    def _accept_connections(self) -> None:
        if not self._has_capacity():
            self._schedule_accepts(BUSY_DELAY_SECONDS)
            return
        for _ in range(ACCEPT_BATCH_SIZE):
            try:
                connection, _ = self._socket.accept()
            except BlockingIOError:
                return
            except OSError as error:  # For example, the process has no free file descriptor.
                structlog.get_logger().warning("accept_failed", error=str(error))
                self._schedule_accepts(RETRY_DELAY_SECONDS)
                return
            task = self._loop.create_task(
                self._loop.connect_accepted_socket(self._create_protocol, connection)
            )
            self._setup_tasks.add(task)
            task.add_done_callback(self._setup_tasks.discard)
            task.add_done_callback(discard_future)
