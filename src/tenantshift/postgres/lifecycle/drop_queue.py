"""Runs DROP DATABASE in batches, so that a drain copies some tenants while it deletes others.

The statement holds a transaction ID until its last file is deleted, and no logical replication slot
can be created meanwhile. It also waits for every DROP DATABASE that is already deleting files.
Unscheduled, all moves therefore end up copying together and then deleting together.
See journal/design/postgres-drain-speed.md.
"""

import asyncio
import contextlib
from collections.abc import Callable

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.lifecycle.usage import UsageTracker
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import TenantshiftError

BATCH_SIZE = 4
FILL_TIMEOUT_SECONDS = 0.4
POLL_INTERVAL_SECONDS = 0.01
MAX_GAP_SECONDS = 0.15
"""Between batches, for the slots of the moves that replace the finished ones."""
GAP_FRACTION = 0.25
"""Of the previous batch's duration. A short batch delays a slot only briefly."""


class DropQueue:
    def __init__(
        self, server: PostgresServer, usage: UsageTracker, has_exports: Callable[[], bool]
    ) -> None:
        self._server = server
        self._usage = usage
        self._has_exports = has_exports
        self._get_time = asyncio.get_running_loop().time
        self._waiting: list[tuple[str, asyncio.Future[None]]] = []
        self._worker: asyncio.Task[None] | None = None
        self._gap_ends_at = 0.0

    @property
    def is_running(self) -> bool:
        return self._worker is not None and not self._worker.done()

    async def drop_database(self, name: str) -> None:
        result: asyncio.Future[None] = asyncio.Future()
        self._waiting.append((name, result))
        if not self.is_running:
            self._worker = asyncio.create_task(self._run_batches())
        await asyncio.shield(result)

    async def _run_batches(self) -> None:
        while self._waiting:
            await self._wait_for_batch()
            batch, self._waiting = self._waiting[:BATCH_SIZE], self._waiting[BATCH_SIZE:]
            started_at = self._get_time()
            await self._drop_batch(batch)
            now = self._get_time()
            self._gap_ends_at = now + min(MAX_GAP_SECONDS, (now - started_at) * GAP_FRACTION)

    async def _wait_for_batch(self) -> None:
        deadline = self._get_time() + FILL_TIMEOUT_SECONDS
        await asyncio.sleep(self._gap_ends_at - self._get_time())
        while (
            len(self._waiting) < BATCH_SIZE and self._has_exports() and self._get_time() < deadline
        ):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _drop_batch(self, batch: list[tuple[str, asyncio.Future[None]]]) -> None:
        """Each statement borrows its own session, so a batch also runs with a single one."""

        async def drop_database(name: str, result: asyncio.Future[None]) -> None:
            try:
                await self._usage.drop_database(name)
            except Exception as error:
                result.set_exception(error)
            else:
                result.set_result(None)

        async def run_checkpoint() -> None:
            with contextlib.suppress(TenantshiftError):  # It only speeds the batch up.
                await self._server.execute("CHECKPOINT")

        # Each statement requests a checkpoint. While this one runs, they all get the next one,
        # and so delete their files at the same time.
        checkpoints = (
            [run_checkpoint()]
            if len(batch) > 1 and self._server.capabilities.can_checkpoint
            else []
        )
        await gather_all([*checkpoints, *(drop_database(*item) for item in batch)])
