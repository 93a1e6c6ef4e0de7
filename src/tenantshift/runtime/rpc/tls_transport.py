"""TLS for RPC connections, of which an orchestrator or an app server has thousands.

The event loop's own TLS transport allocates a 256 KiB buffer for each connection. This one decrypts
from the buffer that the loop shares between all sockets. See journal/connections.md.
"""

import asyncio
import ssl
from typing import Any, cast

MAX_RECORD_BYTES = 16 * 1024


class TlsTransport(asyncio.Transport, asyncio.Protocol):
    """The protocol of a TCP transport, and the transport of `protocol`.

    `protocol` is connected before the handshake, so its own timeouts and limits cover that. What it
    writes is held until the handshake has succeeded. `server_hostname` is None on the server.
    """

    def __init__(
        self, protocol: asyncio.Protocol, context: ssl.SSLContext, server_hostname: str | None
    ) -> None:
        super().__init__()
        self._protocol = protocol
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(
            self._incoming, self._outgoing, server_hostname is None, server_hostname
        )
        self._held_writes: list[bytes] | None = []  # None once the handshake has succeeded
        self._error: ssl.SSLError | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._protocol.connection_made(self)
        self.data_received(b"")  # Starts the client's handshake.

    def data_received(self, data: bytes) -> None:
        self._incoming.write(data)
        records = []
        try:
            if self._held_writes is not None:
                self._session.do_handshake()
                held_writes, self._held_writes = self._held_writes, None
                self.writelines(held_writes)
            while self._incoming.pending and (record := self._session.read(MAX_RECORD_BYTES)):
                records.append(record)
            if self._incoming.pending:
                raise ssl.SSLError("the peer sent data after closing its TLS session")
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            self._error = error
        self._send_records()
        if records:
            self._protocol.data_received(b"".join(records))
        if self._error:
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(self._error or exc)
        del self._protocol  # Breaks a reference cycle, so that the session is freed at once.

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._held_writes is not None:
            self._held_writes.append(bytes(data))
            return
        # A `MemoryBIO` never shrinks, so it holds only one record at a time.
        for offset in range(0, len(data), MAX_RECORD_BYTES):
            self._session.write(data[offset : offset + MAX_RECORD_BYTES])
            self._send_records()

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._transport.get_extra_info(name, default)

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def close(self) -> None:
        self._transport.close()

    def abort(self) -> None:
        self._transport.abort()

    def _send_records(self) -> None:
        if (records := self._outgoing.read()) and not self._transport.is_closing():
            self._transport.write(records)
