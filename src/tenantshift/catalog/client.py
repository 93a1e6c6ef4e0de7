"""Typed access to one boot of a region's catalog."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextvars import ContextVar
from functools import partial
from typing import NamedTuple

from tenantshift.catalog.committer import MAX_KEYS_PER_TRANSACTION, Committer, ResultT
from tenantshift.catalog.keys import WATCH_BARRIERS
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.record_cache import MAX_UNMIRRORED_RECORDS, RecordCache
from tenantshift.catalog.store import MAX_READ_KEYS, StoreError, StoreSession
from tenantshift.catalog.tables import AnyKey, Key, RecordT, Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.batching import split_batches
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import OutcomeUnknownError, UnavailableError

SYNCHRONIZATION_TIMEOUT_SECONDS = 5.0


class _TransactionGuard(NamedTuple):
    keys: Sequence[AnyKey]
    check: Callable[[RecordTransaction], None]


_TRANSACTION_GUARDS = ContextVar[tuple[_TransactionGuard, ...]]("transaction_guards", default=())


def guard_transactions(
    keys: Sequence[AnyKey], check: Callable[[RecordTransaction], None]
) -> contextlib.AbstractContextManager[None]:
    """Run `check` on `keys` first in each `Catalog.transact` of this task and its new tasks."""
    return _replace_guards((*_TRANSACTION_GUARDS.get(), _TransactionGuard(keys, check)))


def suspend_guards() -> contextlib.AbstractContextManager[None]:
    """Let the block clean up after a request that its guards have stopped."""
    return _replace_guards(())


@contextlib.contextmanager
def _replace_guards(guards: tuple[_TransactionGuard, ...]) -> Iterator[None]:
    token = _TRANSACTION_GUARDS.set(guards)
    try:
        yield
    finally:
        _TRANSACTION_GUARDS.reset(token)


@contextlib.contextmanager
def translate_read_errors() -> Iterator[None]:
    try:
        yield
    except StoreError as error:
        raise UnavailableError(f"the catalog is unavailable: {error}") from error


class Catalog:
    """Reads are linearizable. Every coroutine raises `UnavailableError` if the store is down."""

    def __init__(self, session: StoreSession, environment: Environment, process_name: str) -> None:
        self.session = session
        self.mirror = Mirror(session)
        self._barrier = WATCH_BARRIERS[process_name]
        self._cache = RecordCache(session, self.mirror)
        self._committer = Committer(session, self._cache, environment, process_name)

    async def run(self) -> None:
        """Serve transactions and update the mirror, after `mirror.load()`, until a restart."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.mirror.run())
            tasks.create_task(self._committer.run())

    async def transact(
        self, keys: Sequence[AnyKey], function: Callable[[RecordTransaction], ResultT]
    ) -> ResultT:
        """Apply `function` to the records of `keys`, serializably and at most once.

        `function` runs again after a conflict, so it must have no other side effect. If it raises,
        nothing is written and the caller gets the exception. It may read, and write, up to
        `MAX_KEYS_PER_TRANSACTION` keys. A lost reply is resolved here; `OutcomeUnknownError` is
        raised only if the store then stays down for `TRANSACTION_TIMEOUT_SECONDS`.
        """
        if not (guards := _TRANSACTION_GUARDS.get()):
            return await self._committer.transact(keys, function)

        def run_guarded(transaction: RecordTransaction) -> ResultT:
            for guard in guards:
                guard.check(transaction)
            return function(transaction)

        guard_keys = [key for guard in guards for key in guard.keys]
        return await self._committer.transact([*keys, *guard_keys], run_guarded)

    async def prefetch_records(self, keys: Sequence[AnyKey]) -> None:
        """Read `keys` into the cache, which saves their next transactions a read or a conflict."""
        with contextlib.suppress(StoreError):
            for batch in split_batches(keys[:MAX_UNMIRRORED_RECORDS], MAX_READ_KEYS):
                await self._cache.read_records(batch)

    async def load_records(self, table: Table[RecordT], names: Sequence[str]) -> dict[str, RecordT]:
        """Like `read_records`, for records that transactions will use next."""
        records = {}
        for batch in split_batches(names, MAX_READ_KEYS):
            with translate_read_errors():
                loaded = await self._cache.read_records([table[name] for name in batch])
            for key, (record, _) in loaded.items():
                if record is not None:
                    records[table.get_name(key.path)] = record
        return records

    async def synchronize_mirror(self) -> None:
        """Wait until the mirror has every commit that finished before this call, by any process.

        A watch reports no progress while its keys are idle, so this writes one and waits for it.
        """
        key = self._barrier
        try:
            async with asyncio.timeout(SYNCHRONIZATION_TIMEOUT_SECONDS):
                await self._committer.transact([key], lambda change: change.put(key, True))
                await self.mirror.wait_for_revision(self.mirror.get_version(key))
        except (TimeoutError, OutcomeUnknownError):
            raise UnavailableError(
                f"the catalog did not answer within {SYNCHRONIZATION_TIMEOUT_SECONDS} s"
            ) from None

    async def delete_records(self, keys: Sequence[AnyKey]) -> None:
        """Delete any number of `keys`, unconditionally and not atomically."""
        for batch in split_batches(keys, MAX_KEYS_PER_TRANSACTION):
            await self.transact([], partial(RecordTransaction.delete_all, keys=batch))

    def find_cached_record(self, key: Key[RecordT]) -> RecordT | None:
        """Return the record that this process last read or wrote, which may be stale."""
        records = self._cache.find_records([key])
        return records[key].record if records else None

    async def read_record(self, key: Key[RecordT]) -> RecordT | None:
        with translate_read_errors():
            entry = await self.session.read_key(key.path)
        return None if entry is None else key.table.decode(entry.value)

    async def read_records(self, table: Table[RecordT], names: Sequence[str]) -> dict[str, RecordT]:
        """Read the records of any number of `names`, omitting absent ones."""
        records = {}
        for batch in split_batches(names, MAX_READ_KEYS):
            paths = [table.prefix + name for name in batch]
            with translate_read_errors():
                snapshot = await self.session.read_keys(paths)
            for entry in snapshot.entries:
                records[table.get_name(entry.key)] = table.decode(entry.value)
        return records

    async def read_page(
        self,
        table: Table[RecordT],
        *,
        name_prefix: str = "",
        after_name: str | None = None,
        before_name: str | None = None,
        limit: int = MAX_READ_KEYS,
    ) -> dict[str, RecordT]:
        """Read up to `limit` records in name order. Only the last page has fewer."""
        after_key = None if after_name is None else table.prefix + after_name
        before_key = None if before_name is None else table.prefix + before_name
        with translate_read_errors():
            snapshot = await self.session.read_page(
                table.prefix + name_prefix, after_key=after_key, before_key=before_key, limit=limit
            )
        return {table.get_name(entry.key): table.decode(entry.value) for entry in snapshot.entries}

    async def scan_pages(
        self,
        table: Table[RecordT],
        name_prefix: str = "",
        page_size: int = MAX_READ_KEYS,
        before_name: str | None = None,
    ) -> AsyncIterator[dict[str, RecordT]]:
        read_page = partial(
            self.read_page, table, name_prefix=name_prefix, before_name=before_name, limit=page_size
        )
        page = await read_page()
        yield page
        while len(page) == page_size:
            page = await read_page(after_name=next(reversed(page)))
            yield page

    async def read_table(self, table: Table[RecordT], name_prefix: str = "") -> dict[str, RecordT]:
        """Read all records whose name has `name_prefix`, by the rest of their name."""
        return {
            name.removeprefix(name_prefix): record
            async for page in self.scan_pages(table, name_prefix)
            for name, record in page.items()
        }
