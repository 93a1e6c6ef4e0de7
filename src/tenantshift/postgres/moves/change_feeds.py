"""Moves a tenant's logical replication slots. See journal/design/change-feeds.md.

While the source is frozen, each subscriber confirms all of its changes, and the target creates a
slot that begins after the import's own. So the two slots have every change, and none in common.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Callable, Iterator

import msgspec
from msgspec import Struct

from tenantshift.concurrency.tasks import discard_future
from tenantshift.postgres.fencing.database_access import build_access_change
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.postgres.transfer.change_stream import build_plugin_permission
from tenantshift.protocol.change_feeds import (
    FEED_APPLICATION_NAME,
    FIRST_EPOCH_SETTING,
    LSN_BITS,
    MAX_COPY_INDEX,
    SUPPORTED_PLUGINS,
    compute_copy_index,
)
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.errors import (
    CutoverBlockedError,
    FailureCause,
    MoveWaitingError,
    RefusedError,
    UnavailableError,
)
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CopyId, MoveParameters

BASE_SLOT_PREFIX = "tenantshiftfeed_"
POLL_INTERVAL_SECONDS = 0.005
CONFIRMATION_FRACTION = 0.5
"""The part of `max_write_pause` for which a freeze waits for the subscribers."""
MIN_TRIAL_SECONDS = 2.0
"""Outside a cutover, a gateway asks a subscriber for its position only twice a second."""
REPLY_WAIT_SECONDS = 1.0
REPLY_TIMEOUT_SECONDS = 10.0

_SLOTS_QUERY = f"""
SELECT slot_name::text, plugin::text, two_phase, (confirmed_flush_lsn - '0/0')::bigint, (
    SELECT pid FROM pg_stat_get_activity(active_pid)
    WHERE active AND application_name = '{FEED_APPLICATION_NAME}')
FROM pg_replication_slots WHERE database = %s AND NOT temporary ORDER BY 1
"""
_FIRST_EPOCH_QUERY = f"""
SELECT (
    SELECT split_part(item, '=', 2) FROM pg_db_role_setting, unnest(setconfig) item
    WHERE setdatabase = d.oid AND setrole = 0 AND starts_with(item, '{FIRST_EPOCH_SETTING}='))
FROM pg_database d WHERE datname = %s
"""
# The commit flushes all earlier WAL, which a slot reads only then.
_FLUSH_WAL = """
SELECT (pg_logical_emit_message(true, 'tenantshift', '') - '0/0')::bigint,
    set_config('synchronous_commit', 'local', true)
"""
_DROP_SLOTS = """
SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
WHERE database = %s AND NOT temporary
"""
_TAKEN_NAME_QUERY = """
SELECT slot_name FROM pg_replication_slots
WHERE slot_name = ANY(%s::name[]) AND database IS DISTINCT FROM %s
"""


class FeedSlot(Struct, frozen=True):
    name: str
    plugin: str


class ProvideFeeds(ServerRequest[None], frozen=True):
    """Source to target: get ready to create `slots` in the import, whose schema is complete."""

    copy: CopyId
    slots: tuple[FeedSlot, ...]


def _encode_slots(slots: tuple[FeedSlot, ...]) -> bytes:
    return msgspec.msgpack.encode(slots) if slots else b""


async def _flush_wal(server: PostgresServer) -> int:
    """Return a position after every earlier commit."""
    ((lsn, _),) = await server.fetch_rows(_FLUSH_WAL)
    return int(lsn)


def _check_position(lsn: int, cause: FailureCause) -> None:
    if lsn >> (LSN_BITS - 1):
        message = f"the {cause}'s WAL position is too high for a replication slot to move"
        raise RefusedError(message, cause=cause)


def _refuse_restricted_role(server: PostgresServer, cause: FailureCause) -> None:
    """The gateways read `FIRST_EPOCH_SETTING` in the database, so it must be a real setting."""
    if not server.capabilities.is_superuser:
        message = f"replication slots move only with a superuser, which the {cause} lacks"
        raise RefusedError(f"{message}: drop them, and subscribe again afterwards", cause=cause)


class FeedExport:
    """The source's side of one move."""

    def __init__(
        self,
        server: PostgresServer,
        client: ServerClient,
        move: MoveParameters,
        get_database: Callable[[], str],
    ) -> None:
        self._server = server
        self._client = client
        self._move = move
        self._get_database = get_database
        self._slots: tuple[FeedSlot, ...] = ()  # that the target is ready to create
        self._has_slots = False  # at the last check
        self.sender_pids: list[int] = []
        """The WAL senders that a fence must spare."""

    @property
    def _database(self) -> str:
        """The name changes if a handoff fails after its rename."""
        return self._get_database()

    async def mark_database(self) -> bool:
        """Store the first epoch before the copy, which carries the database's settings.

        Return whether the database has slots that may move. The copy refuses any others.
        """
        if not (rows := await self._server.fetch_rows(_SLOTS_QUERY, self._database)):
            return False
        _refuse_restricted_role(self._server, FailureCause.SOURCE)
        move = self._move
        (first_epoch,) = await self._server.fetch_column(_FIRST_EPOCH_QUERY, self._database)
        if first_epoch is None and not all(pid for *_, pid in rows):
            return False
        copy_index = compute_copy_index(first_epoch, move.source_epoch)
        if not copy_index and first_epoch != str(move.source_epoch):
            async with self._server.borrow_session() as session:
                await session.commit_durably(
                    f"ALTER DATABASE {quote_identifier(self._database)} "
                    f"SET {FIRST_EPOCH_SETTING} = '{move.source_epoch}'"
                )
        if copy_index + move.epoch - move.source_epoch > MAX_COPY_INDEX:
            raise RefusedError(
                f"its replication slots have moved over {MAX_COPY_INDEX} epochs: drop them, run "
                f"ALTER DATABASE ... RESET {FIRST_EPOCH_SETTING}, and subscribe again",
                cause=FailureCause.TENANT,
            )
        return True

    async def check_subscribers(self) -> None:
        """Raise unless each subscriber would confirm in time, so that no freeze is in vain."""
        self._has_slots = await self.mark_database()
        if self._has_slots:
            await self._wait_for_confirmations(max(MIN_TRIAL_SECONDS, self._get_timeout_seconds()))

    async def prepare_cutover(self) -> None:
        rows = (
            await self._server.fetch_rows(_SLOTS_QUERY, self._database) if self._has_slots else []
        )
        slots = tuple(FeedSlot(name, plugin) for name, plugin, *_ in rows)
        if slots or self._slots:
            target = self._move.target
            request = ProvideFeeds(
                self._move.target_copy, slots, server=target.name, incarnation=target.incarnation
            )
            await self._client.call(target, request, REPLY_TIMEOUT_SECONDS)
        self._slots, self.sender_pids = slots, [pid for *_, pid in rows if pid]

    async def finish_feeds(self) -> bytes:
        """Call this while the database is frozen. The target needs the result."""
        rows = await self._server.fetch_rows(_SLOTS_QUERY, self._database)
        if tuple(FeedSlot(name, plugin) for name, plugin, *_ in rows) != self._slots:
            raise UnavailableError("a replication slot was created or dropped during the cutover")
        if rows:
            await self._wait_for_confirmations(self._get_timeout_seconds())
        return _encode_slots(self._slots)

    def _get_timeout_seconds(self) -> float:
        return self._move.max_write_pause_ms / 1000 * CONFIRMATION_FRACTION

    async def _wait_for_confirmations(self, timeout_seconds: float) -> None:
        get_time = asyncio.get_running_loop().time
        lsn, deadline = await _flush_wal(self._server), get_time() + timeout_seconds
        _check_position(lsn, FailureCause.SOURCE)
        while True:
            rows, lagging = await self._server.fetch_rows(_SLOTS_QUERY, self._database), None
            for name, plugin, is_two_phase, confirmed_lsn, pid in rows:
                if is_two_phase or plugin not in SUPPORTED_PLUGINS:
                    message = f"replication slot {name} has two_phase or an unsupported plugin"
                    raise RefusedError(message, cause=FailureCause.TENANT)
                if pid is None:
                    raise CutoverBlockedError(
                        f"replication slot {name} has no subscriber on the tenant's replication_url"
                    )
                lagging = name if (confirmed_lsn or 0) < lsn else lagging
            if lagging is None:
                return
            if get_time() > deadline:
                raise CutoverBlockedError(
                    f"the subscriber of replication slot {lagging} has not confirmed its changes "
                    f"within {timeout_seconds:g} s"
                )
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


class FeedImport:
    """The target's side of one move.

    Creating a slot waits for the server's open transactions, so a temporary one is created before
    the pause. Its copy is durable at once, whereas an advanced slot is only after a checkpoint.
    """

    def __init__(self, server: PostgresServer, database: str) -> None:
        self._server = server
        self._database = database
        self._slots: tuple[FeedSlot, ...] = ()
        self._base_names: list[str] = []  # one for each of `_slots`
        self._session: SqlSession | None = None  # owns them
        self._may_have_slots = False
        self._creation: asyncio.Task[None] | None = None

    async def provide_feeds(self, slots: tuple[FeedSlot, ...]) -> None:
        if slots != self._slots or self._creation is None:
            self.close()
            if not slots:
                return
            _refuse_restricted_role(self._server, FailureCause.TARGET)
            self._session = await self._open_session()
            self._slots, self._creation = slots, asyncio.create_task(self._create_base_slots(slots))
        creation = self._creation
        await asyncio.wait([creation], timeout=REPLY_WAIT_SECONDS)
        if not creation.done() or creation.cancelled():
            raise MoveWaitingError(
                "a replication slot on the target waits for that server's open transactions"
            )
        with self._translate_errors():
            creation.result()
            await self._advance_base_slots()

    async def create_slots(self, expected: bytes) -> None:
        """Call this after the import's last change. `expected` is from `finish_feeds`."""
        is_ready = self._creation is not None and self._creation.done()
        if expected != _encode_slots(self._slots if is_ready else ()):
            raise UnavailableError("the target is not ready for the tenant's replication slots")
        if self._may_have_slots:  # from an earlier attempt
            await drop_database_slots(self._server, self._database)
        self._may_have_slots = bool(expected)
        if expected:
            with self._translate_errors():
                await self._advance_base_slots()
                for base_name, slot in zip(self._base_names, self._slots, strict=True):
                    await self._fetch_rows(
                        "SELECT pg_copy_logical_replication_slot(%s, %s, false)",
                        base_name,
                        slot.name,
                    )

    async def discard_slots(self) -> None:
        self.close()
        await drop_database_slots(self._server, self._database)

    def close(self) -> None:
        if self._creation:
            discard_future(self._creation)
        if self._session:
            self._session.close()
        self._slots, self._base_names, self._session, self._creation = (), [], None, None

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except SessionLostError as error:
            self.close()
            raise UnavailableError(f"the target {error}") from None
        except SqlError as error:
            message = f"the target cannot create the tenant's replication slots: {error}"
            raise RefusedError(message, cause=FailureCause.TARGET) from None

    async def _fetch_rows(self, query: str, *parameters: object) -> None:
        if self._session is None:
            raise UnavailableError("the import was closed")
        await self._session.fetch_rows(query, *parameters)

    async def _open_session(self) -> SqlSession:
        """A complete import allows no connections. Its activation renames and opens it."""
        name = quote_literal(self._database)
        if was_closed := await Fence(self._server, self._database).is_blocked():
            await self._server.execute(build_access_change(name, is_allowed=True))
        try:
            return await self._server.open_session(self._database)
        finally:
            if was_closed:
                await self._server.execute(build_access_change(name, is_allowed=False))

    async def _create_base_slots(self, slots: tuple[FeedSlot, ...]) -> None:
        server, names = self._server, [slot.name for slot in slots]
        if taken := await server.fetch_column(_TAKEN_NAME_QUERY, names, self._database):
            message = f"the target has another replication slot with the name {taken[0]}"
            raise RefusedError(message, cause=FailureCause.TARGET)
        await self._fetch_rows("SELECT set_config('lock_timeout', '0', false)")
        await self._fetch_rows(build_plugin_permission(SUPPORTED_PLUGINS))
        for slot in slots:
            self._base_names.append(name := f"{BASE_SLOT_PREFIX}{secrets.token_hex(8)}")
            await self._fetch_rows(
                "SELECT pg_create_logical_replication_slot(%s, %s, true)", name, slot.plugin
            )

    async def _advance_base_slots(self) -> None:
        _check_position(await _flush_wal(self._server), FailureCause.TARGET)
        for name in self._base_names:
            await self._fetch_rows(
                "SELECT pg_replication_slot_advance(%s, pg_current_wal_flush_lsn())", name
            )


async def drop_database_slots(server: PostgresServer, database: str) -> None:
    """Call this only for an import or a retired copy, whose slots would retain WAL in vain."""
    await server.fetch_rows(_DROP_SLOTS, database)
