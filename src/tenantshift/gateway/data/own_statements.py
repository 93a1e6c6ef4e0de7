"""Runs the gateway's own statements on a server's connection, while no client is attached."""

import asyncio
from dataclasses import dataclass, field

from tenantshift.gateway.data.connection import Connection
from tenantshift.gateway.data.errors import BackendError, ProtocolError
from tenantshift.gateway.data.messages import (
    BACKEND_KEY,
    DATA_ROW,
    ERROR_RESPONSE,
    HEADER_BYTES,
    NOTIFICATION,
    PARAMETER_STATUS,
    QUERY,
    READY_FOR_QUERY,
    ROW_DESCRIPTION,
    STATUS_IDLE,
    SYNC_MESSAGE,
    build_message,
    build_own_statement,
    finish_own_batch,
    parse_data_row,
    parse_error,
    parse_parameter_status,
    unpack_header,
)

MAX_INSPECTED_MESSAGE_BYTES = 1 << 20
MAX_OWN_RESULT_BYTES = 64 << 20
RESET_TIMEOUT_SECONDS = 5.0

_OWN_REPLY_KINDS = frozenset(
    (ERROR_RESPONSE, DATA_ROW, ROW_DESCRIPTION, NOTIFICATION, BACKEND_KEY, PARAMETER_STATUS)
)
_BEGIN_READ = build_own_statement(b"BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY")
_RESTRICT_SEARCH_PATH = build_own_statement(b"SET LOCAL search_path = pg_catalog, pg_temp")
_END_READ = SYNC_MESSAGE + finish_own_batch(build_own_statement(b"ROLLBACK"))


@dataclass
class BatchReply:
    """The server's answer to one batch of the gateway's own."""

    rows: list[bytes] = field(default_factory=list)  # the bodies of DataRow messages
    result_fields: bytes = b""  # of the last RowDescription
    error: BackendError | None = None
    byte_count: int = 0


class ServerConnection(Connection):
    def __init__(self) -> None:
        super().__init__()
        self.cancel_key = bytes(8)
        self.parameters: dict[bytes, bytes] = {}
        self.status = STATUS_IDLE
        self._notifications: list[bytes] = []  # that have arrived among the gateway's own replies

    def abort(self) -> None:
        raise NotImplementedError

    async def run_queries(self, *queries: bytes) -> list[bytes]:
        """Run the gateway's own `queries` while no client is attached, and return their rows."""
        messages = b"".join(build_message(QUERY, query + b"\0") for query in queries)
        return await self.run_batches(messages, len(queries))

    async def read_catalogs(
        self, messages: bytes, first_messages: bytes = b""
    ) -> list[list[bytes]]:
        """Return the rows of the gateway's own statements, and leave a client's state as it is.

        `messages` see only `pg_catalog`, and `first_messages` the client's `search_path`.
        """
        messages = _BEGIN_READ + first_messages + _RESTRICT_SEARCH_PATH + messages + _END_READ
        return [parse_data_row(row) for row in await self.run_batches(messages, 2)]

    async def run_batches(self, messages: bytes, batch_count: int) -> list[bytes]:
        """Return the rows of all batches, or raise the first error once all are answered."""
        replies = await self.exchange_batches(messages, batch_count)
        if error := next((reply.error for reply in replies if reply.error), None):
            raise error
        return [row for reply in replies for row in reply.rows]

    async def exchange_batches(self, messages: bytes, batch_count: int) -> list[BatchReply]:
        self.send_bytes(messages)
        return [await self._read_batch_reply() for _ in range(batch_count)]

    async def read_results(self) -> list[bytes]:
        """Return the bodies of the DataRow messages before the next ReadyForQuery."""
        return await self.run_batches(b"", 1)

    async def run_reset(self, messages: bytes) -> None:
        """Run one batch, or raise its first error at once. The backend is then unusable."""
        timer = asyncio.get_running_loop().call_later(RESET_TIMEOUT_SECONDS, self.abort)
        self.send_bytes(messages)
        try:
            if error := (await self._read_batch_reply(ends_at_error=True)).error:
                raise error
        finally:
            timer.cancel()
        self._notifications.clear()  # They were for the former client.

    async def _read_batch_reply(self, ends_at_error: bool = False) -> BatchReply:
        reply = BatchReply()
        while not (self.buffer and self._parse_own_replies(reply)):
            if reply.error and (ends_at_error or self.is_closed):
                raise reply.error
            await self.wait_for_input()
        return reply

    def _parse_own_replies(self, reply: BatchReply) -> bool:
        """Move the complete messages of `buffer` to `reply`. Return whether its batch has ended."""
        buffer, offset, kind = self.buffer, 0, 0
        size, self.required_bytes = len(buffer), 0
        while kind != READY_FOR_QUERY and offset + HEADER_BYTES <= size:
            next_kind, length = unpack_header(buffer, offset)
            if not 4 <= length <= MAX_INSPECTED_MESSAGE_BYTES:
                raise ProtocolError(f"the server sent a message of kind={next_kind} and {length=}")
            if (end := offset + length + 1) > size:
                self.required_bytes = length + 1
                break
            if (kind := next_kind) in _OWN_REPLY_KINDS:
                self._apply_own_reply(reply, kind, bytes(buffer[offset + HEADER_BYTES : end]))
            offset = end
        if kind == READY_FOR_QUERY:
            self.status = buffer[offset - 1]
        del buffer[:offset]
        reply.byte_count += offset
        if reply.byte_count > MAX_OWN_RESULT_BYTES:
            raise ProtocolError(f"a result exceeds {MAX_OWN_RESULT_BYTES} bytes")
        return kind == READY_FOR_QUERY

    def _apply_own_reply(self, reply: BatchReply, kind: int, body: bytes) -> None:
        if kind == ERROR_RESPONSE:
            reply.error = reply.error or parse_error(body)
        elif kind == DATA_ROW:
            reply.rows.append(body)
        elif kind == ROW_DESCRIPTION:
            reply.result_fields = body[2:]
        elif kind == NOTIFICATION:
            self._notifications.append(body)
        elif kind == BACKEND_KEY:
            self.cancel_key = body
        else:
            self.parameters.update([parse_parameter_status(body)])
