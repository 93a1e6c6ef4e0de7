"""What the connections to clients and to servers share: buffering, back-pressure and TLS."""

import asyncio
import contextlib
import socket
import ssl
from typing import cast

from tenantshift.gateway.data.errors import ProtocolError
from tenantshift.gateway.data.messages import HEADER_BYTES, unpack_header
from tenantshift.runtime.rpc.tls_transport import TlsTransport

MAX_BUFFER_BYTES = 64 << 10
"""Reading stops at this many unprocessed bytes, unless one message needs more."""
MAX_SLICE_BYTES = 32 << 10
"""A connection relays at most this much in one event-loop iteration, in which libuv reads 8 MiB."""
CLOSE_TIMEOUT_SECONDS = 5.0
KEEPALIVE_IDLE_SECONDS = 5
KEEPALIVE_INTERVAL_SECONDS = 2


class Connection(asyncio.Protocol):
    """A socket whose input is awaited during a login, and later relayed to `peer`."""

    transport: asyncio.Transport

    # Python slows every access to an object with over 30 attributes, unless they are slots.
    __slots__ = (
        "__dict__", "__weakref__", "_close_timer", "_input_waiter", "_slices", "buffer",
        "is_closed", "is_reading", "is_write_blocked", "peer", "required_bytes", "transport",
    )  # fmt: skip

    def __init__(self) -> None:
        self.peer: Connection | None = None
        self.buffer = bytearray()
        self.required_bytes = 0
        """The size of `buffer` at which its first message can be processed."""
        self.is_closed = False
        self.is_reading = True
        self.is_write_blocked = False
        self._slices: list[bytes] = []  # of the latest read, in reverse order
        self._close_timer: asyncio.TimerHandle | None = None
        self._input_waiter: asyncio.Future[None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        while self._slices:  # With TLS, the end can arrive in one read with them.
            self.data_received(self._slices.pop())
        self.is_closed = True
        if self._close_timer:
            self._close_timer.cancel()
        self._wake_reader()

    def pause_writing(self) -> None:
        self.is_write_blocked = True
        if self.peer:
            self.peer.update_reading()

    def resume_writing(self) -> None:
        self.is_write_blocked = False
        if self.peer:
            self.peer.update_reading()

    def data_received(self, data: bytes) -> None:
        self.store_input(data)

    def is_connected(self) -> bool:
        return hasattr(self, "transport") and not self.is_closed

    def send_bytes(self, data: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(data)

    def enable_keepalive(self, user_timeout_seconds: int = 0) -> None:
        """Detect a lost TCP peer. `user_timeout_seconds` also bounds unacknowledged data."""
        connection = self.transport.get_extra_info("socket")
        with contextlib.suppress(OSError):  # The socket is closed, or is a Unix socket.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in (
                (socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS),
                (socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS),
                (socket.TCP_USER_TIMEOUT, user_timeout_seconds * 1000),
            ):
                connection.setsockopt(socket.IPPROTO_TCP, option, value)

    def start_tls(
        self, context: ssl.SSLContext, server_hostname: str | None, handshake: bytes = b""
    ) -> None:
        """Encrypt all further traffic. `server_hostname` is None on a client's connection."""
        if self.buffer:  # A third party could have injected it (CVE-2021-23214).
            raise ProtocolError("received unencrypted data after the SSL request")
        if self.transport.is_closing():
            raise ConnectionResetError("the peer has closed the connection")
        transport, tls_transport = self.transport, TlsTransport(self, context, server_hostname)
        transport.set_protocol(tls_transport)
        tls_transport.connection_made(transport)
        if handshake:  # The start of the peer's handshake has already been read.
            tls_transport.data_received(handshake)
        self.update_reading()

    def close_transport(self) -> None:
        """Close the socket once it has sent what was written, or after a timeout."""
        if self.transport.is_closing():
            return
        if isinstance(self.transport, TlsTransport):
            self.transport.send_close_notify()
        self.transport.close()
        self._close_timer = asyncio.get_running_loop().call_later(
            CLOSE_TIMEOUT_SECONDS, self.transport.abort
        )

    def update_reading(self) -> None:
        size = len(self.buffer)
        should_read = (
            (size < MAX_BUFFER_BYTES or size < self.required_bytes)
            and not self._slices
            and not (self.peer and self.peer.is_write_blocked)
        )
        if should_read != self.is_reading and not self.transport.is_closing():
            self.is_reading = should_read
            (self.transport.resume_reading if should_read else self.transport.pause_reading)()

    def receive_in_slices(self, data: bytes) -> None:
        """Pass `data` to `data_received` in several iterations, and read nothing meanwhile."""
        offsets = reversed(range(0, len(data), MAX_SLICE_BYTES))
        self._slices = [data[offset : offset + MAX_SLICE_BYTES] for offset in offsets]
        self._receive_next_slice()

    def _receive_next_slice(self) -> None:
        if self._slices:
            self.data_received(self._slices.pop())
            self.update_reading()
            if self._slices:
                asyncio.get_running_loop().call_soon(self._receive_next_slice)

    def store_input(self, data: bytes) -> None:
        self.buffer += data
        if len(self.buffer) >= MAX_BUFFER_BYTES:
            self.update_reading()
        self._wake_reader()

    def take_buffer(self) -> bytes:
        data, self.required_bytes = bytes(self.buffer), 0
        self.buffer.clear()
        return data

    def _wake_reader(self) -> None:
        if self._input_waiter and not self._input_waiter.done():
            self._input_waiter.set_result(None)

    def wait_for_input(self) -> asyncio.Future[None]:
        if self.is_closed:
            raise ConnectionResetError("the peer has closed the connection")
        if not self.is_reading:
            self.update_reading()
        self._input_waiter = asyncio.Future()
        return self._input_waiter

    async def read_bytes(self, byte_count: int) -> bytes:
        self.required_bytes = byte_count
        while len(self.buffer) < byte_count:
            await self.wait_for_input()
        data, self.required_bytes = bytes(self.buffer[:byte_count]), 0
        del self.buffer[:byte_count]
        return data

    async def read_body(self, length: int, max_length: int) -> bytes:
        """Read what follows a message's length field, whose value is `length`."""
        if not 4 <= length <= max_length:
            raise ProtocolError(f"invalid message length {length}; the maximum is {max_length}")
        return await self.read_bytes(length - 4)

    async def read_message(self, max_length: int) -> tuple[int, bytes]:
        kind, length = unpack_header(await self.read_bytes(HEADER_BYTES))
        return kind, await self.read_body(length, max_length)
