"""Compares ways to batch catalog transactions. See journal/design/admission.md.

Run `python -m experiments.admission_batching`. The real admission and transition functions run on
a memory store in virtual time, so the rates show round trips and conflicts, and not CPU cost.
"""

import asyncio
import contextlib
import itertools
from functools import partial
from random import Random
from unittest import mock

from tenantshift.catalog import committer
from tenantshift.catalog.moves import MoveTransitions
from tenantshift.catalog.record_cache import RecordCache
from tenantshift.catalog.store import ConflictError
from tests.simulation.loop import VirtualLoop
from tests.support.memory_store import MemoryStore
from tests.unit.catalog.record_harness import RecordHarness, run_catalog

COMMIT_SECONDS = 0.004
READ_SECONDS = 0.002
SERVER_WORK_SECONDS = 0.01
OUTBOUND_SLOT_COUNT = 16
MOVES_PER_SLOT = 10
FLEETS = [(1, 8), (10, 10), (10, 90), (10, 990)]  # sources and targets


class DelayedStore(MemoryStore):
    def __init__(self):
        super().__init__()
        self._random = Random(0)
        self.conflict_count = 0

    async def _delay_call(self, call, seconds):
        await asyncio.sleep(seconds * self._random.uniform(0.25, 0.75))
        try:
            return await call()
        except ConflictError:
            self.conflict_count += 1
            raise
        finally:
            await asyncio.sleep(seconds / 2)

    def commit(self, *arguments):
        return self._delay_call(partial(super().commit, *arguments), COMMIT_SECONDS)

    def read_keys(self, *arguments):
        return self._delay_call(partial(super().read_keys, *arguments), READ_SECONDS)


def form_unmerged_batches(self):
    """Plain optimistic concurrency: one commit for each function, and no local locks."""
    count = len(self._free_markers)
    started, self._waiting = self._waiting[:count], self._waiting[count:]
    return [committer._Batch([item], dict.fromkeys(item.keys)) for item in started]


def form_single_batch(self):
    """Classic group commit: one commit at a time, with everything that waits."""
    if len(self._free_markers) < committer.MAX_CONCURRENT_COMMITS or not self._waiting:
        return []
    batch = committer._Batch()
    while self._waiting and len(batch.keys) < committer.MAX_KEYS_PER_TRANSACTION - 10:
        batch.submissions.append(self._waiting.pop(0))
        batch.keys |= dict.fromkeys(batch.submissions[-1].keys)
    return [batch]


def form_batches_by_key(self):
    """Concurrent commits, each of the functions that share keys."""
    if not self._free_markers:
        return []
    batches = []
    blocked_keys = set(self._locked_keys)
    candidates, self._waiting = self._waiting, []
    for submission in candidates:
        if submission.future.done():
            continue
        keys = submission.exclusive_keys
        related = [batch for batch in batches if not batch.keys.keys().isdisjoint(keys)]
        key_count = len(submission.keys) + sum(len(batch.keys) for batch in related)
        has_marker = related or len(batches) < len(self._free_markers)
        fits = has_marker and key_count <= committer.MAX_KEYS_PER_TRANSACTION
        if not (fits and blocked_keys.isdisjoint(keys)):
            blocked_keys.update(keys)
            self._waiting.append(submission)
            continue
        if not related:
            related = [committer._Batch()]
            batches += related
        for other in related[1:]:
            related[0].submissions += other.submissions
            related[0].keys |= other.keys
            batches.remove(other)
        related[0].submissions.append(submission)
        related[0].keys |= dict.fromkeys(submission.keys)
    return batches


NO_PREFETCH = mock.patch.object(RecordCache, "list_missing_keys", lambda self, keys: [])
replace_batching = partial(mock.patch.object, committer.Committer, "_form_batches")
SMALL_COMMITS = mock.patch.multiple(
    committer, MAX_CONCURRENT_COMMITS=32, MAX_KEYS_PER_TRANSACTION=127
)
BY_KEY = [replace_batching(form_batches_by_key), SMALL_COMMITS]

# Name: the patches, and whether the handoff has a transaction of its own.
VARIANTS = {
    "no batching": ([replace_batching(form_unmerged_batches), SMALL_COMMITS, NO_PREFETCH], True),
    "one batch at a time": (
        [replace_batching(form_single_batch), SMALL_COMMITS, NO_PREFETCH],
        True,
    ),
    "batch by shared keys": ([*BY_KEY, NO_PREFETCH], True),
    "by key, prefetch": (BY_KEY, True),
    "by key, 3 transactions": ([*BY_KEY, NO_PREFETCH], False),
    "by key, both": (BY_KEY, False),
    "two batches at a time, both": ([], False),
}


def record_and_publish(transitions):
    transitions.record_handoff(b"token", None)
    transitions.publish_route(None)


async def run_slot(records, source, tenants, choose_target, has_handoff_transaction):
    for tenant in tenants:
        move = await records.admit_move(tenant, source, choose_target())
        await asyncio.sleep(SERVER_WORK_SECONDS)
        if has_handoff_transaction:
            await records.advance_move(move, MoveTransitions.record_handoff, b"token", None)
        await records.advance_move(move, record_and_publish)
        await records.advance_move(move, MoveTransitions.release_source, None)


async def measure_drains(source_count, target_count, has_handoff_transaction):
    store, get_time = DelayedStore(), asyncio.get_running_loop().time
    targets = [f"target-{index}" for index in range(target_count)]
    slots = [
        (source, [f"tenant-{source}-{slot}-{index}" for index in range(MOVES_PER_SLOT)])
        for source, slot in itertools.product(range(source_count), range(OUTBOUND_SLOT_COUNT))
    ]
    async with run_catalog(store, "setup") as catalog:
        setup = RecordHarness(catalog)
        for name in [*targets, *(f"source-{index}" for index in range(source_count))]:
            await setup.add_server(name, max_inbound_moves=1000)
        for source, tenants in slots:
            await asyncio.gather(*(setup.add_tenant(name, f"source-{source}") for name in tenants))
    async with run_catalog(store, "first") as first, run_catalog(store, "second") as second:
        owners = [RecordHarness(first), RecordHarness(second)]
        options = (partial(Random(0).choice, targets), has_handoff_transaction)
        start_time = get_time()
        await asyncio.gather(
            *(run_slot(owners[i % 2], f"source-{i}", tenants, *options) for i, tenants in slots)
        )
    move_count = len(slots) * MOVES_PER_SLOT
    return f"{move_count / (get_time() - start_time):.0f} ({store.conflict_count / move_count:.2f})"


def main():
    print("moves/s (conflicts per move) for (sources, targets) =", FLEETS)
    for name, (patches, has_handoff_transaction) in VARIANTS.items():
        with contextlib.ExitStack() as stack:
            for patch in patches:
                stack.enter_context(patch)
            runs = (measure_drains(*fleet, has_handoff_transaction) for fleet in FLEETS)
            print(name, *(VirtualLoop().run_until_complete(run) for run in runs), sep=" | ")


if __name__ == "__main__":
    main()
