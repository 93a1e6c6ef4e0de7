"""Relays one replication connection. See journal/design/change-feeds.md."""

import asyncio
import contextlib
import struct
import time

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.gateway.data.errors import FatalError, ProtocolError, SqlState
from tenantshift.gateway.data.login import Login
from tenantshift.gateway.data.messages import (
    BACKEND_KEY,
    COPY_DATA,
    COPY_DONE,
    COPY_IN_RESPONSE,
    DATA_ROW,
    ERROR_RESPONSE,
    MAX_SMALL_MESSAGE_BYTES,
    QUERY,
    READY_FOR_QUERY,
    READY_WHILE_IDLE,
    TERMINATE,
    AuthenticationCode,
    build_authentication,
    build_message,
    build_parameter_status,
    pack_integer,
    parse_data_row,
    parse_error,
)
from tenantshift.gateway.data.replication import commands
from tenantshift.gateway.data.replication.commands import StartCommand
from tenantshift.gateway.data.replication.positions import (
    KEEPALIVE,
    STATUS_UPDATE,
    StreamTranslator,
    build_position_error,
    read_lsn,
)
from tenantshift.gateway.data.replication.upstream import (
    RETRY_INTERVAL_SECONDS,
    Upstream,
    open_upstream,
    wait_for_cutover,
)
from tenantshift.gateway.data.session import Session
from tenantshift.gateway.interface import get_boot_time
from tenantshift.protocol.change_feeds import FEED_APPLICATION_NAME
from tenantshift.protocol.errors import TenantshiftError

MAX_QUERY_BYTES = 16 << 20
MAX_SETTING_COUNT = 100
STATUS_INTERVAL_SECONDS = 0.5
"""How often a subscriber is asked to confirm, outside a cutover. Its own interval is 10 s."""
PAUSED_STATUS_INTERVAL_SECONDS = 0.02
MOVE_DETECTION_SECONDS = 2.0
"""How long after the end of its pause a stream waits to learn of a handoff."""

_COPY_BOTH_RESPONSE = ord("W")
_POSTGRES_EPOCH_SECONDS = 946_684_800
_SLOT_QUERY = b"""
SELECT plugin, temporary, confirmed_flush_lsn, pg_catalog.pg_current_wal_insert_lsn()
FROM pg_catalog.pg_replication_slots
WHERE slot_name OPERATOR(pg_catalog.=) '%s'
"""
_MARK_FEED = f"SET application_name = '{FEED_APPLICATION_NAME}'".encode()


async def relay_replication(client: Session, login: Login) -> None:
    """Serve an authenticated `client` until it leaves."""
    relay = _Relay(client, login)
    try:
        await relay.run()
    except TimeoutError:
        message = f'database "{client.tenant.name}" is unavailable'
        raise FatalError(SqlState.CONNECTION_FAILURE, message) from None
    finally:
        relay.close_upstream()
    client.close()


class _Relay:
    def __init__(self, client: Session, login: Login) -> None:
        self._client = client
        self._login = login
        self._upstream: Upstream | None = None
        self._settings: list[bytes] = []  # the client's statements, for each later upstream
        self._translator: StreamTranslator | None = None  # while the upstream streams
        self._is_stream_ending = False  # The client has sent CopyDone.
        self._keepalive_lsn = self._confirmed_lsn = 0  # as the client sees them

    def close_upstream(self) -> None:
        if self._upstream:
            self._upstream.backend.abort()
        self._upstream = self._translator = None

    async def _provide_upstream(self) -> Upstream:
        if self._upstream is None:
            self._upstream = await open_upstream(self._client, self._login, self._settings)
        return self._upstream

    async def run(self) -> None:
        parameters = (await self._provide_upstream()).backend.parameters
        self._client.send_bytes(
            build_authentication(AuthenticationCode.OK)
            + b"".join(build_parameter_status(*item) for item in parameters.items())
            + build_message(BACKEND_KEY, bytes(8))
            + READY_WHILE_IDLE
        )
        while True:
            kind, body = await self._client.read_message(MAX_QUERY_BYTES)
            if kind == TERMINATE:
                return
            if kind in (COPY_DATA, COPY_DONE):  # They have crossed the end of a stream.
                continue
            if kind != QUERY:
                raise ProtocolError("a replication connection supports only simple queries")
            if start := commands.parse_start_command(query := body.removesuffix(b"\0")):
                await self._relay_stream(start)
            else:
                await self._relay_query(query)

    async def _relay_query(self, query: bytes) -> None:
        upstream, lsn_column = await self._provide_upstream(), commands.find_lsn_column(query)
        upstream.backend.send_bytes(build_message(QUERY, query + b"\0"))
        kind, has_failed = 0, False
        while kind != READY_FOR_QUERY:
            kind, body = await upstream.read_message()
            if kind == COPY_IN_RESPONSE:
                message = "a replication connection through the gateway does not support COPY FROM"
                raise FatalError(SqlState.FEATURE_NOT_SUPPORTED, message)
            if kind == DATA_ROW and lsn_column is not None:
                body = _translate_row(upstream, body, lsn_column)
            has_failed |= kind == ERROR_RESPONSE
            self._client.send_bytes(build_message(kind, body))
        if commands.is_setting_change(query) and not has_failed:
            self._settings = [*(item for item in self._settings if item != query), query]
            if len(self._settings) > MAX_SETTING_COUNT:
                message = f"a replication connection may run {MAX_SETTING_COUNT} SET statements"
                raise FatalError(SqlState.LIMIT_EXCEEDED, message)

    async def _relay_stream(self, start: StartCommand) -> None:
        """A handoff ends the WAL sender only after the client has confirmed all its changes."""
        self._is_stream_ending = False
        requests, is_resumed = None, False
        try:
            while True:
                upstream = await self._provide_upstream()
                translator, is_feed = await self._start_stream(upstream, start, is_resumed)
                kind, body = await upstream.read_message()
                while kind not in (_COPY_BOTH_RESPONSE, ERROR_RESPONSE):
                    kind, body = await upstream.read_message()  # a notice
                if not (is_resumed and kind == _COPY_BOTH_RESPONSE):
                    self._client.send_bytes(build_message(kind, body))
                if kind == _COPY_BOTH_RESPONSE:
                    self._translator = translator
                    requests = requests or asyncio.create_task(self._relay_requests())
                error = await self._relay_replies(upstream, translator)
                if is_feed or error:  # A marked WAL sender may outlast a fence, so it runs no SQL.
                    self.close_upstream()
                if error is None:
                    return
                if self._is_stream_ending or not await self._has_moved(upstream):
                    raise error
                successor = await self._provide_upstream()
                if successor.positions.copy_index <= upstream.positions.copy_index:
                    raise build_position_error()
                is_resumed = True
        finally:
            self._translator = None
            if requests:
                await cancel_tasks(requests)

    async def _start_stream(
        self, upstream: Upstream, start: StartCommand, is_resumed: bool
    ) -> tuple[StreamTranslator, bool]:
        """Return the translator, and whether the slot can move. A temporary slot cannot."""
        rows = await upstream.backend.run_queries(_SLOT_QUERY % start.slot)
        plugin, is_temporary, *bounds = parse_data_row(rows[0]) if rows else (b"", b"t", b"")
        lsn = 0 if is_resumed else start.lsn
        if lsn and all(bounds):
            lsn = upstream.positions.resolve_start(lsn, *map(commands.parse_lsn, bounds))
        if is_feed := is_temporary == b"f":
            await upstream.backend.run_queries(_MARK_FEED)
        query = start.format_query(lsn)
        upstream.backend.send_bytes(build_message(QUERY, query + b"\0"))
        return StreamTranslator(upstream.positions, plugin), is_feed

    async def _relay_replies(
        self, upstream: Upstream, translator: StreamTranslator
    ) -> FatalError | None:
        """Return None after the command's end, or else why the WAL sender has exited."""
        while True:
            try:
                kind, body = await upstream.read_message()
            except ConnectionError:
                return FatalError(SqlState.CONNECTION_FAILURE, "the server has ended the stream")
            if kind == COPY_DATA:
                body = translator.translate_reply(body)
                if body[0] == KEEPALIVE:
                    self._keepalive_lsn = read_lsn(body, 1)
            elif kind == ERROR_RESPONSE and b"\0VFATAL\0" in body:
                return parse_error(body)
            else:  # Only a stream accepts CopyData.
                self._translator = None if kind in (COPY_DONE, ERROR_RESPONSE) else self._translator
            self._client.send_bytes(build_message(kind, body))
            if kind == READY_FOR_QUERY:
                return None

    async def _has_moved(self, former: Upstream) -> bool:
        client, target = self._client, former.backend.target
        client.context.control.report_stale(target)
        await wait_for_cutover(client)
        with contextlib.suppress(TimeoutError, TenantshiftError):
            async with asyncio.timeout(MOVE_DETECTION_SECONDS):
                while (
                    await client.tenant.resolve_target()
                ).location.epoch <= target.location.epoch:
                    await asyncio.sleep(RETRY_INTERVAL_SECONDS)
                return True
        return False

    async def _relay_requests(self) -> None:
        """Forward the client's status updates up to its CopyDone, and ask it for more of them."""
        client, timer = self._client, asyncio.create_task(self._request_confirmations())
        try:
            while not self._is_stream_ending:
                kind, body = await client.read_message(MAX_SMALL_MESSAGE_BYTES)
                if kind not in (COPY_DATA, COPY_DONE):
                    return client.close()
                self._is_stream_ending = kind == COPY_DONE
                if kind == COPY_DATA and body[:1] == bytes([STATUS_UPDATE]):
                    self._confirmed_lsn = read_lsn(body, 9)
                if self._translator:
                    body = self._translator.translate_request(body)
                if self._upstream and (self._translator or self._is_stream_ending):
                    self._upstream.backend.send_bytes(build_message(kind, body))
        except FatalError as error:
            client.end_with_error(error)
        except ConnectionError:
            client.close()
        finally:
            timer.cancel()

    async def _request_confirmations(self) -> None:
        """Repeat the server's last keepalive with a request for a reply, which a cutover awaits."""
        next_time = 0.0
        while True:
            await asyncio.sleep(PAUSED_STATUS_INTERVAL_SECONDS)
            is_due = self._client.tenant.is_paused or get_boot_time() > next_time
            if is_due and self._translator and self._confirmed_lsn < self._keepalive_lsn:
                next_time = get_boot_time() + STATUS_INTERVAL_SECONDS
                microseconds = int((time.time() - _POSTGRES_EPOCH_SECONDS) * 1e6)
                body = struct.pack("!BQq?", KEEPALIVE, self._keepalive_lsn, microseconds, True)
                if not self._client.is_write_blocked:
                    self._client.send_bytes(build_message(COPY_DATA, body))


def _translate_row(upstream: Upstream, body: bytes, lsn_column: int) -> bytes:
    """The values before `lsn_column` are never null."""
    values = parse_data_row(body)
    offset = 2 + sum(4 + len(value) for value in values[:lsn_column])
    old = values[lsn_column]
    new = commands.format_lsn(upstream.positions.to_client(commands.parse_lsn(old)))
    return body[:offset] + pack_integer(len(new)) + new + body[offset + 4 + len(old) :]
