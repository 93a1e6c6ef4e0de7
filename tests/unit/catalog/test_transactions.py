import asyncio
from functools import partial

import pytest

from tenantshift.catalog import committer
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.store import (
    Change,
    CommitOutcomeUnknownError,
    ConflictError,
    StoreUnavailableError,
    Transaction,
    open_session,
)
from tenantshift.catalog.tables import RecordFormatError, Table
from tenantshift.protocol.errors import OutcomeUnknownError, RefusedError, UnavailableError
from tests.unit.catalog.record_harness import InterleavingStore

MIRRORED = Table("fleet/counter/", int)
UNMIRRORED = Table("counter/", int)
KEY = MIRRORED["a"]

for_each_key = pytest.mark.parametrize(
    "key", [KEY, UNMIRRORED["a"]], ids=["mirrored", "unmirrored"]
)


def add_one(transaction, keys):
    for key in keys:
        transaction.put(key, (transaction.get(key) or 0) + 1)
    return transaction.get(keys[0])


def increment_counters(catalog, *keys):
    return catalog.transact(keys, partial(add_one, keys=keys))


async def lose_reply(commit):
    await commit()
    raise CommitOutcomeUnknownError("lost reply")


async def lose_request(commit):
    raise CommitOutcomeUnknownError("lost request")


async def refuse_connection(commit):
    raise StoreUnavailableError("connection refused")


@for_each_key
async def test_concurrent_transactions_are_serializable(catalog, other_catalog, key):
    calls = [increment_counters(client, key) for client in [catalog, other_catalog] * 100]
    assert sorted(await asyncio.gather(*calls)) == list(range(1, 201))


async def test_contending_transactions_share_commits_within_the_key_limit(catalog, shared_store):
    shared_store.commit_count = 0
    await asyncio.gather(
        *(increment_counters(catalog, KEY, UNMIRRORED[f"{i}"]) for i in range(1800))
    )
    assert await catalog.read_record(KEY) == 1800
    assert shared_store.commit_count == 4


async def test_unrelated_transactions_share_a_commit(catalog, shared_store):
    shared_store.commit_count = 0
    await asyncio.gather(*(increment_counters(catalog, MIRRORED[f"{i}"]) for i in range(100)))
    assert shared_store.commit_count == 1


async def test_contended_key_does_not_starve_the_rest_of_its_batch(catalog, shared_store):
    commit = shared_store.commit

    async def conflict_on_key(boot_id, transaction):
        await asyncio.sleep(0)
        if KEY.path in transaction.expected_versions:
            raise ConflictError("another process wrote the key")
        return await commit(boot_id, transaction)

    shared_store.commit = conflict_on_key
    first, contended, last = (
        asyncio.ensure_future(increment_counters(catalog, key))
        for key in (MIRRORED["first"], KEY, MIRRORED["last"])
    )
    assert (await first, await last) == (1, 1)
    shared_store.commit = commit
    assert await contended == 1


async def test_oversized_transaction_fails_alone(catalog):
    table = Table("text/", str)

    def write_text(transaction, size_bytes):
        transaction.put(table[str(add_one(transaction, [KEY]))], "x" * size_bytes)

    sizes = (600_000, 600_000, 2_000_000, 1)
    calls = (catalog.transact([KEY], partial(write_text, size_bytes=size)) for size in sizes)
    outcomes = await asyncio.gather(*calls, return_exceptions=True)
    assert [outcome is None for outcome in outcomes] == [True, True, False, True]
    assert await catalog.read_record(KEY) == 3


async def test_undeclared_writes_are_split_across_commits(catalog):
    def write_entries(transaction):
        number = add_one(transaction, [KEY])
        for index in range(50):
            transaction.put(UNMIRRORED[f"{number}-{index}"], index)

    await asyncio.gather(*(catalog.transact([KEY], write_entries) for _ in range(25)))
    assert len(await catalog.read_table(UNMIRRORED)) == 25 * 50


async def test_failed_function_writes_nothing_and_spares_its_batch(catalog):
    def write_and_refuse(transaction):
        transaction.put(KEY, 1000)
        raise RefusedError("refused")

    calls = [catalog.transact([KEY], write_and_refuse), increment_counters(catalog, KEY)]
    refusal, count = await asyncio.gather(*calls, return_exceptions=True)
    assert isinstance(refusal, RefusedError)
    assert count == await catalog.read_record(KEY) == 1


async def test_read_only_result_is_never_based_on_the_cache(catalog, other_catalog):
    key = UNMIRRORED["a"]
    await increment_counters(catalog, key)
    await increment_counters(other_catalog, key)
    assert await catalog.transact([key], lambda transaction: transaction.get(key)) == 2


@pytest.mark.parametrize(
    "faults", [[lose_reply], [lose_request], [lose_request, refuse_connection, lose_reply]]
)
async def test_unknown_outcome_applies_the_function_once(catalog, shared_store, faults):
    shared_store.commit_faults += faults
    assert await increment_counters(catalog, KEY) == 1
    assert await catalog.read_record(KEY) == 1


@pytest.mark.parametrize("has_committed", [True, False])
async def test_unknown_outcome_is_told_apart_from_an_equal_write(
    catalog, other_catalog, shared_store, has_committed
):
    async def race_with_other_process(commit):
        if has_committed:
            await commit()
        await increment_counters(other_catalog, KEY)
        raise CommitOutcomeUnknownError("timeout")

    shared_store.commit_faults.append(race_with_other_process)
    await increment_counters(catalog, KEY)
    assert await catalog.read_record(KEY) == 2


@pytest.mark.parametrize(
    ("fault", "expected_error"),
    [(refuse_connection, UnavailableError), (lose_request, OutcomeUnknownError)],
)
async def test_timeout_says_whether_the_transaction_may_commit(
    catalog, shared_store, monkeypatch, fault, expected_error
):
    monkeypatch.setattr(committer, "TRANSACTION_TIMEOUT_SECONDS", 1.0)
    monkeypatch.setattr(committer, "RETRY_DELAY_SECONDS", 600)
    shared_store.commit_faults += [fault, fault]
    with pytest.raises(expected_error):
        await increment_counters(catalog, KEY)


async def test_synchronized_mirror_has_the_commits_of_other_processes(catalog, other_catalog):
    await increment_counters(other_catalog, KEY)
    await catalog.synchronize_mirror()
    assert catalog.mirror.get_record(KEY) == 1


async def test_mirror_ignores_a_write_that_precedes_a_known_deletion(catalog):
    catalog.mirror.apply_changes([Change(KEY.path, None, 1001)])
    catalog.mirror.apply_changes([Change(KEY.path, MIRRORED.encode(1), 1000)])
    assert catalog.mirror.get_record(KEY) is None


async def test_mirror_reloads_after_a_compaction():
    session = await open_session(InterleavingStore(retained_change_count=1))
    await session.commit(Transaction(writes={MIRRORED["deleted"].path: MIRRORED.encode(0)}))
    mirror = Mirror(session)
    await mirror.load()
    await session.commit(Transaction(writes={MIRRORED["deleted"].path: None}))
    for value in range(5):
        await session.commit(Transaction(writes={KEY.path: MIRRORED.encode(value)}))
    task = asyncio.create_task(mirror.run())
    await mirror.wait_until(lambda: mirror.get_record(KEY) is not None)
    task.cancel()
    assert mirror.get_records(MIRRORED) == {"a": 4}


@pytest.mark.parametrize("value", [b"[2,5]", b'[1,"text"]', b"[1,", b""])
def test_unsupported_or_malformed_record_is_refused(value):
    with pytest.raises(RecordFormatError):
        MIRRORED.decode(value)
