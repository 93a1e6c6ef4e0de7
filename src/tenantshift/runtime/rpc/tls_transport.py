"""TLS for RPC and data API connections, of which a process may have thousands.

The event loop's own TLS transport allocates a 256 KiB buffer for each connection, and blocks the
loop for milliseconds in each handshake. This one has no such buffer, and runs handshakes in
threads. See journal/design/connections.md.
"""

import asyncio
import contextlib
import ssl
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, cast

MAX_RECORD_BYTES = 16 * 1024
MAX_INPUT_BYTES = 2 * MAX_RECORD_BYTES  # at a time, because a `MemoryBIO` never shrinks
MAX_HANDSHAKE_BYTES = 128 * 1024
MAX_QUEUED_HANDSHAKE_STEPS = 128

_HANDSHAKE_THREADS = ThreadPoolExecutor(max_workers=4, thread_name_prefix="tls-handshake")
_CLIENT_HELLO_THREAD = ThreadPoolExecutor(max_workers=1, thread_name_prefix="tls-client-hello")
"""In one queue, a burst of new connections would keep each handshake from finishing until all
had begun."""
_handshake_steps: set[Future[bool]] = set()


def has_handshake_capacity() -> bool:
    """Beyond this, a further handshake would only make all of them slower, until they time out."""
    return len(_handshake_steps) < MAX_QUEUED_HANDSHAKE_STEPS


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
        self._handshake_input: asyncio.Queue[bytes] = asyncio.Queue()
        self._handshake_bytes = 0
        self._error: ssl.SSLError | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._protocol.connection_made(self)
        self._handshake_task = asyncio.create_task(self._run_handshake())

    def data_received(self, data: bytes) -> None:
        if self._held_writes is not None:
            self._handshake_input.put_nowait(data)
            self._handshake_bytes += len(data)
            if self._handshake_bytes > MAX_HANDSHAKE_BYTES:
                self._transport.pause_reading()  # A request may follow the last handshake message.
            return
        records: list[bytes] = []
        try:
            is_open = self._decrypt_records(data, records)
        except ssl.SSLError as error:
            self._fail_session(error)
            return
        if records:
            self._protocol.data_received(b"".join(records))
        if not is_open:
            self.close()

    def _decrypt_records(self, data: bytes, records: list[bytes]) -> bool:
        """Append to `records`. Return False if the peer has closed its session."""
        view = memoryview(data)
        for offset in range(0, len(data) or 1, MAX_INPUT_BYTES):
            self._incoming.write(view[offset : offset + MAX_INPUT_BYTES])
            try:
                while self._incoming.pending:
                    if not (record := self._session.read(MAX_RECORD_BYTES)):
                        return False
                    records.append(record)
            except ssl.SSLWantReadError:
                continue
        return True

    def connection_lost(self, exc: Exception | None) -> None:
        self._handshake_task.cancel()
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
        records = []  # A `MemoryBIO` never shrinks, so it holds only one record at a time.
        for offset in range(0, len(data), MAX_RECORD_BYTES):
            self._session.write(data[offset : offset + MAX_RECORD_BYTES])
            records.append(self._outgoing.read())
        if records and not self._transport.is_closing():
            self._transport.write(b"".join(records))

    def can_write_eof(self) -> bool:
        return False

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "ssl_object":
            return self._session
        return self._transport.get_extra_info(name, default)

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def close(self) -> None:
        self._transport.close()

    def send_close_notify(self) -> None:
        """Announce the end of the session, for a peer that takes a plain `close` for an error."""
        if self._held_writes is None:
            with contextlib.suppress(ssl.SSLError):  # It would wait for the peer's announcement.
                self._session.unwrap()
            self._send_records()

    def abort(self) -> None:
        self._handshake_task.cancel()  # A cancelled connection attempt gets no `connection_lost`.
        self._transport.abort()

    async def _run_handshake(self) -> None:
        """Nothing else uses the session or its buffers until this has finished."""
        try:
            if not self._session.server_side:
                await asyncio.wrap_future(_CLIENT_HELLO_THREAD.submit(self._advance_handshake))
            is_complete = False
            while not is_complete:
                if self._handshake_bytes > MAX_HANDSHAKE_BYTES and self._handshake_input.empty():
                    raise ssl.SSLError(f"the handshake exceeds {MAX_HANDSHAKE_BYTES} bytes")
                self._send_records()
                self._incoming.write(await self._handshake_input.get())
                is_complete = await self._start_handshake_step()
        except ssl.SSLError as error:
            self._fail_session(error)
            return
        held_writes, self._held_writes = self._held_writes or [], None
        if self._handshake_bytes > MAX_HANDSHAKE_BYTES and not self.is_closing():
            self._transport.resume_reading()
        self.writelines(held_writes)
        self._send_records()
        while not self._handshake_input.empty():
            self._incoming.write(self._handshake_input.get_nowait())
        self.data_received(b"")

    def _start_handshake_step(self) -> asyncio.Future[bool]:
        step = _HANDSHAKE_THREADS.submit(self._advance_handshake)
        _handshake_steps.add(step)
        step.add_done_callback(_handshake_steps.discard)
        return asyncio.wrap_future(step)

    def _advance_handshake(self) -> bool:
        """Return whether the handshake is complete."""
        try:
            self._session.do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

    def _fail_session(self, error: ssl.SSLError) -> None:
        self._error = error
        self._send_records()  # The alert tells the peer the cause.
        self.close()

    def _send_records(self) -> None:
        if (records := self._outgoing.read()) and not self._transport.is_closing():
            self._transport.write(records)
