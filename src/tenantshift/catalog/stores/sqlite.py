"""The embedded store: one SQLite file, owned by one process, with group commit."""

import asyncio
import sqlite3
from collections.abc import AsyncGenerator, Sequence
from pathlib import Path

import structlog

from tenantshift.catalog.store import (
    Change,
    ChangeBatch,
    ConflictError,
    Entry,
    StoreError,
    StoreSnapshot,
    StoreStatus,
    StoreUnavailableError,
    Transaction,
    check_boot_id,
)
from tenantshift.catalog.stores.change_log import ChangeLog, evaluate_transaction
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.errors import UnsupportedVersionError
from tenantshift.protocol.failpoints import reach_failpoint

FORMAT_VERSION = 1
_SCHEMA = f"""
BEGIN;
CREATE TABLE entries (
    key TEXT PRIMARY KEY, version INTEGER NOT NULL, value BLOB NOT NULL
) WITHOUT ROWID;
CREATE TABLE store (revision INTEGER NOT NULL);
INSERT INTO store VALUES (1);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""

logger = structlog.get_logger()


class SqliteStore:
    """One boot of a SQLite store. Commits complete only while `run` is running.

    Statements run on the event loop and only `COMMIT` runs in a thread. Reads use a second
    connection, so they see durable data only and do not wait for a slow fsync.
    """

    def __init__(self, path: Path, boot_id: str) -> None:
        self.boot_id = boot_id
        self._writer = _open_writer(path)
        self._reader = sqlite3.connect(path, isolation_level=None)
        self.change_log = ChangeLog(self._read_revision())
        self._pending: list[tuple[Transaction, asyncio.Future[int | StoreError]]] = []
        self._has_pending = Wakeup()

    async def run(self) -> None:
        """Commit pending transactions in groups. An I/O error, except ENOSPC, ends the boot."""
        while True:
            await self._has_pending.wait()
            group, self._pending = self._pending, []
            outcomes: Sequence[int | StoreError]
            try:
                outcomes = await self._commit_group([transaction for transaction, _ in group])
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode != sqlite3.SQLITE_FULL:
                    raise
                self._writer.rollback()
                logger.error("catalog_disk_full")
                outcomes = [StoreUnavailableError("the catalog's disk is full") for _ in group]
            for (_, future), outcome in zip(group, outcomes, strict=True):
                if not future.cancelled():
                    future.set_result(outcome)

    def close(self) -> None:
        self._reader.close()
        self._writer.close()

    async def get_status(self) -> StoreStatus:
        return StoreStatus(self.boot_id, self._read_revision())

    async def read_keys(self, boot_id: str, keys: Sequence[str]) -> StoreSnapshot:
        check_boot_id(boot_id, self.boot_id)
        snapshot = self._select_entries(_format_key_condition(len(keys)), keys)
        entries = {entry.key: entry for entry in snapshot.entries}
        return StoreSnapshot([entries[key] for key in keys if key in entries], snapshot.revision)

    async def read_range(self, boot_id: str, start: str, end: str, limit: int) -> StoreSnapshot:
        check_boot_id(boot_id, self.boot_id)
        condition = "key >= ? AND key < ? ORDER BY key LIMIT ?"
        return self._select_entries(condition, (start, end, limit))

    async def commit(self, boot_id: str, transaction: Transaction) -> int:
        check_boot_id(boot_id, self.boot_id)
        future: asyncio.Future[int | StoreError] = asyncio.Future()
        self._pending.append((transaction, future))
        self._has_pending.notify()
        outcome = await future
        if isinstance(outcome, StoreError):
            raise outcome
        return outcome

    def watch(
        self, boot_id: str, prefix: str, after_revision: int
    ) -> AsyncGenerator[ChangeBatch, None]:
        check_boot_id(boot_id, self.boot_id)
        return self.change_log.watch(prefix, after_revision)

    async def _commit_group(self, transactions: list[Transaction]) -> list[int | ConflictError]:
        revision = self.change_log.revision
        outcomes: list[int | ConflictError] = []
        changes: list[Change] = []
        self._writer.execute("BEGIN IMMEDIATE")
        for transaction in transactions:
            try:
                changes += self._apply_transaction(transaction, revision + 1)
            except ConflictError as error:
                outcomes.append(error)
            else:
                revision = changes[-1].version if changes else revision
                outcomes.append(revision)
        self._writer.execute("UPDATE store SET revision = ?", (revision,))
        reach_failpoint("catalog.before_commit")
        await asyncio.to_thread(self._writer.commit)
        reach_failpoint("catalog.after_commit")
        self.change_log.append(changes)
        return outcomes

    def _apply_transaction(self, transaction: Transaction, revision: int) -> list[Change]:
        keys = list(transaction.expected_versions.keys() | transaction.writes.keys())
        query = f"SELECT key, version FROM entries WHERE {_format_key_condition(len(keys))}"
        versions = dict(self._writer.execute(query, keys))
        changes = evaluate_transaction(transaction, versions, revision)
        for change in changes:
            if change.value is None:
                self._writer.execute("DELETE FROM entries WHERE key = ?", (change.key,))
            else:
                row = (change.key, change.version, change.value)
                self._writer.execute("REPLACE INTO entries VALUES (?, ?, ?)", row)
        return changes

    def _select_entries(self, condition: str, parameters: Sequence[str | int]) -> StoreSnapshot:
        self._reader.execute("BEGIN")
        with self._reader:
            query = f"SELECT key, value, version FROM entries WHERE {condition}"
            entries = [Entry(*row) for row in self._reader.execute(query, parameters)]
            return StoreSnapshot(entries, self._read_revision())

    def _read_revision(self) -> int:
        return int(self._reader.execute("SELECT revision FROM store").fetchone()[0])


def _format_key_condition(key_count: int) -> str:
    return f"key IN ({','.join('?' * key_count)})"


def _open_writer(path: Path) -> sqlite3.Connection:
    if sqlite3.sqlite_version_info < (3, 32):  # Earlier releases allow only 999 parameters.
        raise UnsupportedVersionError(
            f"Python uses SQLite {sqlite3.sqlite_version}; the catalog needs 3.32 or later"
        )
    connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
    connection.execute("PRAGMA journal_mode = WAL")
    connection.execute("PRAGMA synchronous = FULL")
    (format_version,) = connection.execute("PRAGMA user_version").fetchone()
    if format_version == 0:
        connection.executescript(_SCHEMA)
    elif format_version != FORMAT_VERSION:
        connection.close()
        raise UnsupportedVersionError(
            f"{path} has {format_version=}; this release reads {FORMAT_VERSION}. "
            "Upgrade tenantshift."
        )
    return connection
