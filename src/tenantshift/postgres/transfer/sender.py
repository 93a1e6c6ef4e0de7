"""Batches an export's steps, and compares the target's results with the source's."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.concurrency.tasks import discard_future
from tenantshift.postgres.transfer.messages import (
    BATCH_WAIT_SECONDS,
    ApplyBatch,
    FinishTable,
    LoadRows,
    Step,
)
from tenantshift.protocol.commands import FreezePoint
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.network import Network
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import MoveParameters

BATCH_BYTES = 4 << 20
BATCH_STEP_COUNT = 256
MAX_QUEUED_BATCH_COUNT = 6
MAX_EARLY_BYTES = 24 << 20
MAX_SMALL_TABLE_BYTES = 120 << 10
"""Its `FinishTable` directly follows its rows, because a target builds no index of it later."""
MAX_STEP_BYTES = 16 << 20
REPLY_TIMEOUT_SECONDS = BATCH_WAIT_SECONDS + 4


def check_result(subject: str, actual: str, expected: str) -> None:
    if actual != expected:
        raise RefusedError(
            f"{subject} differs on the target: {actual[:200]}, expected {expected[:200]}"
        )


def _may_be_early(step: Step) -> bool:
    if isinstance(step, FinishTable):
        return step.table.size.size_bytes <= MAX_SMALL_TABLE_BYTES
    return isinstance(step, LoadRows) and step.is_parallel


class StepSender:
    """Batches wait in a short queue, so both servers work at the same time."""

    def __init__(
        self,
        network: Network,
        move: MoveParameters,
        transfer_id: bytes,
        report_progress: Callable[[int], None],
    ) -> None:
        self._client = ServerClient(network)
        self._move = move
        self._report_progress = report_progress
        self._transfer_id = transfer_id
        self._sequence = 0
        self._steps: list[Step] = []
        self._size_bytes = 0
        self._batches: deque[asyncio.Task[None]] = deque()  # Each waits for the one before it.
        self._pending_steps: list[asyncio.Task[Step]] = []
        self._deferred_step: asyncio.Task[Step] | None = None
        self._early_bytes = 0
        self._expected: list[tuple[str, str | None]] = []
        self._results: list[str] = []

    def close(self) -> None:
        for task in (*self._batches, *self._pending_steps):
            discard_future(task)

    def get_freeze_point(self) -> FreezePoint:
        return FreezePoint(self._sequence, self._transfer_id)

    async def add_step(self, step: Step, size_bytes: int = 0) -> None:
        if deferred := self._deferred_step:
            self._early_bytes += size_bytes
            if deferred.done() or not _may_be_early(step) or self._early_bytes > MAX_EARLY_BYTES:
                await self.flush()
                self._steps.append(await deferred)
                self._deferred_step = None
        self._steps.append(step)
        self._size_bytes += size_bytes
        if self._size_bytes >= BATCH_BYTES or len(self._steps) >= BATCH_STEP_COUNT:
            await self.flush()

    async def add_rows(self, step: LoadRows) -> None:
        """Add `step`, in parts if it has a very large row."""
        is_parallel = step.is_parallel and len(step.data) <= MAX_STEP_BYTES
        for start in range(0, len(step.data), MAX_STEP_BYTES):
            data = step.data[start : start + MAX_STEP_BYTES]
            is_partial = start + len(data) < len(step.data)
            part = replace(step, data=data, is_partial=is_partial, is_parallel=is_parallel)
            await self.add_step(part, len(data))

    def expect_result(self, subject: str, value: str | None) -> None:
        """Each step that adds to the reply needs one call, in the same order. None skips one."""
        self._expected.append((subject, value))

    async def _shorten_queue(self, max_length: int) -> None:
        """A failed batch stays in the queue, so every later call fails too."""
        while len(self._batches) > max_length or (self._batches and self._batches[0].done()):
            await self._batches[0]
            self._batches.popleft()

    async def flush(self) -> None:
        """Queue the steps that were added since the last call, as one batch."""
        await self._shorten_queue(MAX_QUEUED_BATCH_COUNT - 1)
        if self._steps:
            self._queue_batch(self._steps, self._size_bytes)
            self._steps, self._size_bytes = [], 0

    def queue_pending_step(self, work: Coroutine[Any, Any, Step]) -> asyncio.Task[Step]:
        """Start `work`, whose result precedes every step that has not been flushed."""
        self._pending_steps.append(asyncio.create_task(work))
        self._queue_batch(self._pending_steps[-1], 0)
        return self._pending_steps[-1]

    def defer_step(self, work: Coroutine[Any, Any, Step]) -> asyncio.Task[Step]:
        """Start `work`. Until its step is ready, the steps that fill tables may overtake it."""
        self._deferred_step = asyncio.create_task(work)
        self._pending_steps.append(self._deferred_step)
        return self._deferred_step

    def _queue_batch(self, steps: list[Step] | asyncio.Task[Step], size_bytes: int) -> None:
        self._sequence += 1
        sequence, previous = self._sequence, self._batches[-1] if self._batches else None

        async def send_in_order() -> None:
            if previous:
                await previous
            request = ApplyBatch(
                self._move.target_copy,
                self._transfer_id,
                sequence,
                steps if isinstance(steps, list) else [await steps],
                server=self._move.target.name,
                incarnation=self._move.target.incarnation,
            )
            await self._send_batch(request, size_bytes)

        self._batches.append(asyncio.create_task(send_in_order()))

    async def verify_results(self) -> dict[str, str]:
        """Return once the target has applied every step, with the expected results.

        The return value has the results that had no expected value, by subject.
        """
        await self.flush()
        await self._shorten_queue(0)
        unchecked_results = {}
        for (subject, expected), actual in zip(self._expected, self._results, strict=True):
            if expected is None:
                unchecked_results[subject] = actual
            else:
                check_result(subject, actual, expected)
        self._expected.clear()
        self._results.clear()
        return unchecked_results

    async def _send_batch(self, request: ApplyBatch, size_bytes: int) -> None:
        async def send_request() -> list[str] | None:
            return await self._client.call(self._move.target, request, REPLY_TIMEOUT_SECONDS)

        await reach_task_failpoint("postgres.before_batch")
        while (results := await retry_transient_errors(send_request)) is None:
            request = replace(request, steps=[])
            self._report_progress(0)
        self._results += results
        self._report_progress(size_bytes)
        await reach_task_failpoint("postgres.after_batch")
