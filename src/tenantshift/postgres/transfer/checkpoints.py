"""Writes imported databases to disk while other moves continue.

A checkpoint syncs one file at a time, which takes seconds for each imported database. Until then,
crash recovery replays the whole import, and DROP DATABASE or a shutdown waits for all of them.
"""

import asyncio
import contextlib

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.lifecycle.usage import UsageTracker
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import TenantshiftError

MIN_FILE_COUNT = 4000
MAX_WRITE_RATE = 200.0
"""In rows per second. After a checkpoint, the first write to each page logs the whole page."""


class ImportCheckpointer:
    def __init__(self, server: PostgresServer, usage: UsageTracker, ledger: LocalLedger) -> None:
        self._ledger = ledger
        self._server = server
        self._usage = usage
        self._unsynced_file_count = 0
        self._task: asyncio.Task[None] | None = None

    def add_files(self, file_count: int) -> None:
        self._unsynced_file_count += file_count

    def start_checkpoint(self) -> None:
        """Do nothing while one runs, during staging, after few files, or during many writes."""
        is_running = self._task is not None and not self._task.done()
        if (
            not (is_running or self._ledger.state.is_unsynced)
            and self._unsynced_file_count >= MIN_FILE_COUNT
            and self._usage.write_rate <= MAX_WRITE_RATE
        ):
            self._unsynced_file_count = 0
            self._task = asyncio.create_task(self._run_checkpoint())

    async def _run_checkpoint(self) -> None:
        with contextlib.suppress(TenantshiftError):  # The server's own checkpoints do the same.
            await self._server.execute("CHECKPOINT")
