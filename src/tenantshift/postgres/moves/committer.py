"""Orders a generation's ledger commits, and ends the generation when it has lost its server.

A conversion hook may stop or erase the server, which holds nothing by then. So once a conversion
has started, the ledger continues in memory, except while the conversion deletes copies itself.
"""

import asyncio
from collections.abc import Awaitable, Callable

from tenantshift.concurrency.tasks import discard_future
from tenantshift.handoff.records import (
    CopyFenced,
    CopyRevived,
    HandoffCommitted,
    ImportActivated,
    Record,
)
from tenantshift.postgres.moves.asynchronous_handoff import AsynchronousFreezes
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import (
    ConnectionFailedError,
    SessionLostError,
    SqlBusyError,
    SqlError,
)
from tenantshift.postgres.state.ledger_store import LedgerStore
from tenantshift.protocol.errors import NotPrimaryError, OutcomeUnknownError, RefusedError
from tenantshift.protocol.membership import ServerAssignment

CONFIRMATION_INTERVAL_SECONDS = 0.25
CONFIRMATION_TIMEOUT_SECONDS = 5.0

_ENDED_TRANSACTIONS_QUERY = """
SELECT pg_snapshot_xmax(s)::text::int8 - (SELECT count(*) FROM pg_snapshot_xip(s))
FROM pg_current_snapshot() s
"""

_PREEMPTIVE_RECORDS = (ImportActivated, CopyRevived, CopyFenced)
"""Until one of these commits, its tenant has no writable copy, or two."""

BuildEffects = Callable[[Record], Awaitable[list[str]]]
"""Returns the statements that commit with a record."""


class LedgerCommitter:
    def __init__(
        self,
        server: PostgresServer,
        store: LedgerStore,
        freezes: AsynchronousFreezes,
        update_volatile_state: Callable[[Record], Awaitable[None]],
        revert_preparation: Callable[[], Awaitable[None]],
    ) -> None:
        """`revert_preparation` reverts what `BuildEffects` has committed for a refused record."""
        self._server = server
        self._store = store
        self._freezes = freezes
        self._ledger = store.ledger
        self._update_volatile_state = update_volatile_state
        self._revert_preparation = revert_preparation
        self._covered_transaction_count = 0
        self.lock = asyncio.Lock()
        server.is_restart_expected = lambda: self._ledger.state.is_ready_for_hook()

    async def commit_record(self, record: Record, build_effects: BuildEffects) -> None:
        await asyncio.shield(self._commit_in_order(record, build_effects))

    async def store_assignment(self, assignment: ServerAssignment) -> None:
        async with self.lock:
            await self._store.store_assignment(assignment)

    async def cover_tenant_commits(self) -> None:
        """Advance the reported position after any write, so that a disk without it is refused."""
        if self._ledger.state.conversion_started:
            return
        async with self._server.borrow_session() as session:
            count = await session.fetch_value(_ENDED_TRANSACTIONS_QUERY)
            if count != self._covered_transaction_count:
                try:
                    await self._store.advance_position(session)
                except SessionLostError as error:  # The stored position is unknown.
                    self._handle_lost_server(str(error))
                self._covered_transaction_count = count + 1

    async def _commit_in_order(self, record: Record, build_effects: BuildEffects) -> None:
        async with self.lock:
            try:
                await self._store_record(record, build_effects)
            except RefusedError:
                await self.confirm_primary()  # A stale ledger proves nothing.
                raise
            except Exception as error:
                self._server.close()
                raise OutcomeUnknownError(f"the agent stepped down: {error}") from error
            self._ledger.apply_record(record)
            await self._update_volatile_state(record)

    async def _store_record(self, record: Record, build_effects: BuildEffects) -> None:
        self._ledger.check_record(record)
        try:
            try:
                effects = await build_effects(record)
            except ConnectionFailedError as error:  # The generation can go on.
                raise SqlBusyError(str(error)) from None
            is_preemptive = isinstance(record, _PREEMPTIVE_RECORDS)
            standby_count = await self._store.append_record(record, effects, is_preemptive)
        except (SessionLostError, SqlError) as error:
            if self._ledger.state.is_ready_for_hook():
                return
            if isinstance(error, SqlError):  # After any other error, the record may be stored.
                await self._revert_preparation()
            raise
        if type(record) is HandoffCommitted:  # Applying it releases the target's token.
            try:
                await self._freezes.wait_for_handoff(record.move, standby_count)
            except SqlError as error:  # It must not look like a refusal of the committed record.
                raise NotPrimaryError(f"cannot confirm the standbys: {error}") from None

    async def confirm_primary(self) -> None:
        try:
            try:
                async with self._server.borrow_session(may_wait=False) as session:
                    await self._server.check_generation(session)
            except ConnectionFailedError:  # Clients may be using every free connection.
                await asyncio.shield(self._store.check_generation(self._server))
        except (SessionLostError, SqlError) as error:
            self._handle_lost_server(str(error))

    async def confirm_periodically(self) -> None:
        """Raise `NotPrimaryError` once the server is unreachable or another agent has it."""
        while True:
            # Not `asyncio.timeout`: cancelling a query waits for the server that does not answer.
            confirmation = asyncio.create_task(self.confirm_primary())
            confirmation.add_done_callback(discard_future)
            try:
                await asyncio.wait_for(asyncio.shield(confirmation), CONFIRMATION_TIMEOUT_SECONDS)
            except TimeoutError:
                self._handle_lost_server("PostgreSQL stopped answering")
            await asyncio.sleep(CONFIRMATION_INTERVAL_SECONDS)

    def _handle_lost_server(self, cause: str) -> None:
        if not self._ledger.state.is_ready_for_hook():
            self._server.close()
            raise NotPrimaryError(cause) from None
