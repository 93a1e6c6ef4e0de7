"""The background tasks of every member: flushing changes, and repairing incomplete copies."""

import asyncio
import contextlib
import heapq
import itertools
from collections.abc import Iterator, Sequence

from tenantshift.dbserver.jobs.messages import InspectJob, PullJob
from tenantshift.dbserver.store.copy import TenantCopy
from tenantshift.dbserver.store.files import SLOW_JOB_SECONDS, FileManager
from tenantshift.dbserver.store.state import MemberStore
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.types import CopyId, CopyRole, Footprint
from tenantshift.replication.interfaces import Peer, ReplicatedLog

_CONCURRENT_JOB_COUNT = 4
_MAX_FLUSH_COUNT = 32  # with the slow ones
_RETRY_DELAY_SECONDS = 0.5
_POLL_INTERVAL_SECONDS = 0.05


class Flusher:
    """Bounds the changes in memory. They are durable without it, in the WAL or a checkpoint."""

    def __init__(self, store: MemberStore, files: FileManager, log: ReplicatedLog) -> None:
        self._store = store
        self._files = files
        self._log = log

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._flush_periodically())
            tasks.create_task(self._retry_failed_flushes())
            tasks.create_task(self._flush_above_threshold(tasks))

    async def _flush_periodically(self) -> None:
        while True:
            await asyncio.sleep(self._store.limits.flush_interval_seconds)
            for copy in list(self._store.copies.values()):
                if not self._is_leaving(copy):
                    await self._flush_copy(copy)

    async def _flush_above_threshold(self, tasks: asyncio.TaskGroup) -> None:
        store = self._store
        running: set[asyncio.Task[bool]] = set()
        while True:
            await store.flush_needed.wait()
            self._discard_unflushable_changes()
            running = {task for task in running if not task.done()}
            if len(running) >= _MAX_FLUSH_COUNT or self._has_only_small_flushes():
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                continue
            candidates = (
                c for c in store.copies.values() if not c.is_delayed and self._can_flush(c)
            )
            largest = heapq.nlargest(_CONCURRENT_JOB_COUNT, candidates, self._get_priority)
            flushes = [tasks.create_task(self._flush_copy(copy)) for copy in largest]
            running.update(flushes)
            if flushes:
                await asyncio.wait(flushes, timeout=SLOW_JOB_SECONDS)
            if all(task.done() and not task.result() for task in flushes):
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    def _has_only_small_flushes(self) -> bool:
        """Delayed copies can keep the total above the threshold for as long as they last."""
        store = self._store
        free_bytes = 4 * store.limits.flush_threshold_bytes - store.delayed_bytes
        return store.change_bytes - store.delayed_bytes <= max(0, free_bytes // 4)

    async def _retry_failed_flushes(self) -> None:
        store = self._store
        while True:
            await store.flush_needed.wait()
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
            for copy_id in list(store.flush_failures):
                if (copy := store.copies.get(copy_id)) and not await self._flush_copy(copy):
                    break

    def _discard_unflushable_changes(self) -> None:
        """Nothing slows the writes for a member that catches up, and no commit depends on it."""
        store = self._store
        limit_bytes = 4 * store.limits.flush_threshold_bytes
        if store.delayed_bytes > limit_bytes and self._log.is_out_of_sync():
            for copy in list(store.incomplete_copies.values()):
                if copy.change_bytes * len(store.incomplete_copies) > limit_bytes // 2:
                    store.discard_changes(copy)

    def _is_leaving(self, copy: TenantCopy) -> bool:
        state = self._store.ledger.state
        return state.has_export(copy.id.tenant) or state.get_role(copy.id) is CopyRole.RETIRED

    def _get_priority(self, copy: TenantCopy) -> int:
        """Flushing an export's changes costs the move another round of file transfer."""
        return copy.change_bytes // (8 if self._is_leaving(copy) else 1)

    def _can_flush(self, copy: TenantCopy) -> bool:
        return (
            bool(copy.changes)
            and copy.has_manifest()
            and self._store.has_replicated_changes()
            and self._store.copies.get(copy.id) is copy
            and not self._files.get_running_job(copy.id)
        )

    async def _flush_copy(self, copy: TenantCopy) -> bool:
        """Return whether a job succeeded. The file manager logs a failure."""
        if self._can_flush(copy):
            with contextlib.suppress(TenantshiftError):
                await self._files.flush_changes(copy)
                return True
        return False


class Repairer:
    """Fetches missing and corrupt files from the other members, a few copies at a time."""

    def __init__(self, store: MemberStore, files: FileManager, log: ReplicatedLog) -> None:
        self._store = store
        self._files = files
        self._log = log

    async def run(self) -> None:
        store = self._store
        for round_index in itertools.count():
            await store.repair_needed.wait()
            store.repair_needed.clear()
            if not self._files.is_resumed:
                continue
            queue = iter(list(store.incomplete_copies))
            await asyncio.gather(
                *(self._repair_copies(queue, round_index) for _ in range(_CONCURRENT_JOB_COUNT))
            )
            if not self._files.create_postponed_placeholders() or store.incomplete_copies:
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
                store.repair_needed.set()

    async def _repair_copies(self, queue: Iterator[CopyId], round_index: int) -> None:
        incomplete_copies = self._store.incomplete_copies
        for copy_id in queue:
            with contextlib.suppress(TenantshiftError):
                copy = incomplete_copies.get(copy_id)
                if copy and not copy.corrupt_files and not self._files.get_running_job(copy_id):
                    await self._files.join_job(InspectJob(copy_id))
                if (copy := incomplete_copies.get(copy_id)) and (peers := self._list_peers()):
                    await self._pull_files(copy, peers[round_index % len(peers)])

    def _list_peers(self) -> Sequence[Peer]:
        primary = self._log.get_primary()
        return [primary] if primary else self._log.get_required_peers()

    async def _pull_files(self, copy: TenantCopy, peer: Peer) -> None:
        # The files of an import can be ahead of its summary, up to its reservation.
        reservation = self._store.ledger.state.copies[copy.id].reservation or Footprint()
        job = PullJob(
            copy.id,
            sender_address=peer.rpc_address,
            sender_copy=copy.id,
            min_lsn=copy.base_lsn,
            footprint=copy.summary.footprint | reservation,
            corrupt_tables=copy.corrupt_files,
        )
        await self._files.join_job(job, _RETRY_DELAY_SECONDS)
        while self._files.get_running_job(copy.id) is job:
            if peer in self._list_peers():
                await self._files.join_job(job, _RETRY_DELAY_SECONDS)
            else:
                await self._files.cancel_job(copy.id)
