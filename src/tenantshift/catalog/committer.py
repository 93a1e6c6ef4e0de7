"""Runs transaction functions exactly once, with group commit.

A function waits while another commit of this process holds one of its keys, or while
`MAX_CONCURRENT_COMMITS` are running. The waiting functions then run in order on one cached
snapshot, and commit as one store transaction. A commit costs far more CPU than a function, in the
store and in every orchestrator that watches it. See journal/design/admission.md.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

from prometheus_client import Counter

from tenantshift.catalog.keys import COMMIT_MARKERS
from tenantshift.catalog.record_cache import RecordCache, Records
from tenantshift.catalog.store import (
    MAX_READ_KEYS,
    CommitOutcomeUnknownError,
    ConflictError,
    StoreSession,
    StoreUnavailableError,
    Transaction,
    TransactionTooLargeError,
)
from tenantshift.catalog.tables import AnyKey, Key
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import InvalidRequestError, OutcomeUnknownError, UnavailableError

MAX_KEYS_PER_TRANSACTION = 500
MAX_CONCURRENT_COMMITS = 2
TRANSACTION_TIMEOUT_SECONDS = 10.0
_TIMEOUT_MESSAGE = f"the catalog did not answer within {TRANSACTION_TIMEOUT_SECONDS} s"
RETRY_DELAY_SECONDS = 0.1

COMMITS = Counter("tenantshift_catalog_commits", "Committed catalog transactions.")
CONFLICTS = Counter("tenantshift_catalog_conflicts", "Transactions repeated after a conflict.")

ResultT = TypeVar("ResultT")


@dataclass(eq=False, slots=True)
class _Submission:
    keys: Sequence[AnyKey]
    exclusive_keys: frozenset[AnyKey]
    function: Callable[[RecordTransaction], Any]
    future: asyncio.Future[Any]
    result: Any = None
    error: Exception | None = None
    may_have_committed: bool = False

    def complete(self) -> None:
        if self.future.done():
            return
        if self.error is None:
            self.future.set_result(self.result)
        else:
            self.future.set_exception(self.error)

    def abandon(self, cause: str) -> None:
        error_type = OutcomeUnknownError if self.may_have_committed else UnavailableError
        if not self.future.done():
            self.future.set_exception(error_type(cause))


@dataclass(eq=False, slots=True)
class _Batch:
    submissions: list[_Submission] = field(default_factory=list)
    keys: dict[AnyKey, None] = field(default_factory=dict)

    def set_may_have_committed(self, value: bool) -> None:
        for submission in self.submissions:
            submission.may_have_committed = value


class Committer:
    def __init__(
        self, session: StoreSession, cache: RecordCache, environment: Environment, process_name: str
    ) -> None:
        self._session = session
        self._cache = cache
        self._environment = environment
        self._uncached: list[_Submission] = []
        self._waiting: list[_Submission] = []
        self._unfinished: dict[_Submission, None] = {}
        self._locked_keys: set[AnyKey] = set()
        self._free_markers = [
            COMMIT_MARKERS[f"{process_name}/{index}"] for index in range(MAX_CONCURRENT_COMMITS)
        ]
        self._next_marker_value = environment.random.getrandbits(62)
        self._can_dispatch = Wakeup()
        self._is_closed = False

    async def transact(
        self, keys: Sequence[AnyKey], function: Callable[[RecordTransaction], ResultT]
    ) -> ResultT:
        assert len(keys) <= MAX_KEYS_PER_TRANSACTION, f"key_count={len(keys)} is too large"
        if self._is_closed:
            raise UnavailableError("the catalog session has ended")
        loop = asyncio.get_running_loop()
        future: asyncio.Future[ResultT] = loop.create_future()
        exclusive_keys = frozenset(key for key in keys if not key.table.is_rarely_written)
        submission = _Submission(keys, exclusive_keys, function, future)
        is_cached = not self._cache.list_missing_keys(keys)
        (self._waiting if is_cached else self._uncached).append(submission)
        self._unfinished[submission] = None
        self._can_dispatch.notify()
        timer = loop.call_later(TRANSACTION_TIMEOUT_SECONDS, submission.abandon, _TIMEOUT_MESSAGE)
        try:
            return await future
        finally:
            timer.cancel()
            del self._unfinished[submission]

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    await self._can_dispatch.wait()
                    if self._uncached:
                        tasks.create_task(self._prefetch_records(self._uncached))
                        self._uncached = []
                    for batch in self._form_batches():
                        self._locked_keys.update(batch.keys)
                        tasks.create_task(self._run_batch(batch, self._free_markers.pop()))
        finally:
            self._is_closed = True
            for submission in self._unfinished:
                submission.abandon("the catalog session has ended")

    async def _prefetch_records(self, submissions: list[_Submission]) -> None:
        """Read uncached records before any key is locked. After a failure the batch reads them."""
        keys = self._cache.list_missing_keys(key for item in submissions for key in item.keys)
        with contextlib.suppress(StoreUnavailableError):
            await self._cache.read_records(keys[:MAX_READ_KEYS])
        self._waiting += submissions
        self._can_dispatch.notify()

    def _form_batches(self) -> Iterator[_Batch]:
        """The caller locks the keys of each batch, and takes a marker, before the next forms."""
        while self._free_markers and (batch := self._take_batch()).submissions:
            yield batch

    def _take_batch(self) -> _Batch:
        """Take the submissions that can start. None overtakes an earlier one that shares a key."""
        batch, blocked_keys = _Batch(), set(self._locked_keys)
        candidates, self._waiting = self._waiting, []
        for submission in candidates:
            if submission.future.done():
                continue
            fits = len(batch.keys) + len(submission.keys) <= MAX_KEYS_PER_TRANSACTION
            if fits and blocked_keys.isdisjoint(submission.exclusive_keys):
                batch.submissions.append(submission)
                batch.keys |= dict.fromkeys(submission.keys)
            else:
                blocked_keys.update(submission.exclusive_keys)
                self._waiting.append(submission)
        return batch

    async def _run_batch(self, batch: _Batch, marker: Key[int]) -> None:
        try:
            await self._commit_batch(batch, marker)
        except TransactionTooLargeError as error:
            for submission in batch.submissions:
                submission.error = InvalidRequestError(str(error))
        for submission in batch.submissions:
            submission.complete()
        self._locked_keys.difference_update(batch.keys)
        self._free_markers.append(marker)
        self._can_dispatch.notify()

    async def _commit_batch(self, batch: _Batch, marker: Key[int]) -> None:
        keys, conflict_count = [*batch.keys, marker], 0
        cached_records = self._cache.find_records(keys)
        while not all(submission.future.done() for submission in batch.submissions):
            try:
                records = cached_records or await self._cache.read_records(keys)
                if writes := self._run_functions(batch, records):
                    await self._commit_writes(batch, records, writes, marker)
                    return
                # Without a commit nothing validates cached records, so a refusal needs a read.
                if cached_records is None:
                    return
            except ConflictError:
                CONFLICTS.inc()
                conflict_count += 1
                # One key that another process keeps writing must not starve the whole batch.
                if conflict_count > 1 and len(batch.submissions) > 1:
                    self._halve_batch(batch)
                    keys = [*batch.keys, marker]
                # The watch has often delivered the conflicting commit already.
                if (cached_records := self._cache.find_records(keys)) != records:
                    continue
            except StoreUnavailableError:
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            except TransactionTooLargeError:
                if len(batch.submissions) == 1:
                    raise
                self._halve_batch(batch)
                keys = [*batch.keys, marker]
            cached_records = None

    def _halve_batch(self, batch: _Batch) -> None:
        self._requeue_submissions(batch, len(batch.submissions) // 2)
        self._locked_keys.difference_update(batch.keys)
        batch.keys = dict.fromkeys(key for item in batch.submissions for key in item.keys)
        self._locked_keys.update(batch.keys)
        self._can_dispatch.notify()

    def _requeue_submissions(self, batch: _Batch, start_index: int) -> None:
        self._waiting[:0] = batch.submissions[start_index:]
        del batch.submissions[start_index:]

    def _run_functions(self, batch: _Batch, records: Records) -> dict[AnyKey, Any]:
        """Return the merged writes. Requeue the submissions whose writes do not fit."""
        current = {key: versioned.record for key, versioned in records.items()}
        wall_time = self._environment.get_wall_time()
        writes: dict[AnyKey, Any] = {}
        for index, submission in enumerate(batch.submissions):
            if submission.future.done():
                continue
            declared = {key: current[key] for key in submission.keys}
            transaction = RecordTransaction(declared, self._session.boot_id, wall_time)
            try:
                submission.result, submission.error = submission.function(transaction), None
            except Exception as error:
                submission.error = error
                continue
            if writes and len(writes) + len(transaction.writes) > MAX_KEYS_PER_TRANSACTION:
                self._requeue_submissions(batch, index)
                break
            writes |= transaction.writes
            current |= transaction.writes
        return writes

    async def _commit_writes(
        self, batch: _Batch, records: Records, writes: dict[AnyKey, Any], marker: Key[int]
    ) -> None:
        self._next_marker_value += 1
        writes[marker] = self._next_marker_value
        transaction = Transaction(
            {key.path: versioned.version for key, versioned in records.items()},
            {
                key.path: None if record is None else key.table.encode(record)
                for key, record in writes.items()
            },
        )
        batch.set_may_have_committed(True)
        try:
            revision = await self._commit_once(transaction, marker.path)
        except (ConflictError, StoreUnavailableError, TransactionTooLargeError):
            batch.set_may_have_committed(False)
            raise
        COMMITS.inc()
        self._cache.apply_commit(writes, transaction.writes, revision)

    async def _commit_once(self, transaction: Transaction, marker_path: str) -> int:
        """Commit `transaction` and return its revision, resolving an unknown outcome.

        It compares and writes its marker, so at most one of its attempts commits. After a
        conflict none can commit any more, and the marker's value says whether one did.
        """
        with contextlib.suppress(CommitOutcomeUnknownError):
            return await self._session.commit(transaction)
        while True:
            try:
                try:
                    return await self._session.commit(transaction)
                except ConflictError:
                    entry = await self._session.read_key(marker_path)
                    if entry is None or entry.value != transaction.writes[marker_path]:
                        raise
                    return entry.version
            except (CommitOutcomeUnknownError, StoreUnavailableError):
                await asyncio.sleep(RETRY_DELAY_SECONDS)
