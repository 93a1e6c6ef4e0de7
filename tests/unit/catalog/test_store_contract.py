"""The contract of `StoreSession`, checked against every adapter."""

import asyncio
import contextlib

import pytest
import pytest_asyncio

from tenantshift.catalog.store import (
    ABSENT_VERSION,
    MAX_READ_KEYS,
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_KEYS,
    CatalogRestartedError,
    Change,
    ConflictError,
    Entry,
    StoreSession,
    Transaction,
    TransactionTooLargeError,
    open_session,
)
from tests.support.catalog_processes import CatalogProcesses, retry_transient_errors
from tests.support.memory_store import MemoryStore

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module", params=["memory", "sqlite", "etcd"])
async def store(request, tmp_path_factory):
    if request.param == "memory":
        yield MemoryStore()
        return
    catalog = CatalogProcesses(tmp_path_factory.mktemp("catalog"), request.param)
    async with catalog.run_store() as remote_store:
        yield remote_store


@pytest_asyncio.fixture(loop_scope="module")
async def session(store, monkeypatch):
    """These tests inject no faults, so a slow machine must not cause an unknown outcome."""
    for name in (
        "stores.remote.REQUEST_TIMEOUT_SECONDS",
        "etcd.client.REQUEST_TIMEOUT_SECONDS",
        "etcd.member_selector.SELECTION_TIMEOUT_SECONDS",
    ):
        monkeypatch.setattr(f"tenantshift.catalog.{name}", 60)
    return await retry_transient_errors(lambda: open_session(store))


async def collect_changes(session, prefix, after_revision, change_count):
    batches = []
    async with contextlib.aclosing(session.watch(prefix, after_revision)) as watch:
        while sum(len(batch.changes) for batch in batches) < change_count:
            batches.append(await anext(watch))
    return [batch.changes for batch in batches if batch.changes]


async def test_read_returns_present_keys_in_request_order(session):
    version = await session.commit(Transaction({}, {"read/a": b"\x00\xff", "read/b": b""}))
    snapshot = await session.read_keys(["read/b", "read/absent", "read/a"])
    assert snapshot.entries == [
        Entry("read/b", b"", version),
        Entry("read/a", b"\x00\xff", version),
    ]
    assert snapshot.revision == version


async def test_failed_condition_changes_nothing(session):
    version = await session.commit(Transaction({"cas/a": ABSENT_VERSION}, {"cas/a": b"1"}))
    for conditions in ({"cas/a": ABSENT_VERSION}, {"cas/a": version, "cas/b": version}):
        with pytest.raises(ConflictError):
            await session.commit(Transaction(conditions, {"cas/a": None, "cas/b": b"2"}))
    assert (await session.read_prefix("cas/")).entries == [Entry("cas/a", b"1", version)]


async def test_recreated_key_has_a_new_version(session):
    version = await session.commit(Transaction({}, {"recreated": b"1"}))
    await session.commit(Transaction({"recreated": version}, {"recreated": None}))
    assert await session.read_key("recreated") is None
    await session.commit(Transaction({"recreated": ABSENT_VERSION}, {"recreated": b"1"}))
    with pytest.raises(ConflictError):
        await session.commit(Transaction({"recreated": version}, {"recreated": b"2"}))


async def test_one_of_many_concurrent_writers_wins(session):
    values = [b"%d" % index for index in range(30)]
    commits = (session.commit(Transaction({"race": 0}, {"race": value})) for value in values)
    outcomes = await asyncio.gather(*commits, return_exceptions=True)
    winners = [
        Entry("race", value, outcome)
        for value, outcome in zip(values, outcomes, strict=True)
        if not isinstance(outcome, ConflictError)
    ]
    assert winners == [await session.read_key("race")]


async def test_concurrent_commits_have_no_write_skew(session):
    commits = (
        session.commit(Transaction({f"skew/{index}/{read}": 0}, {f"skew/{index}/{written}": b""}))
        for index in range(10)
        for read, written in ("ab", "ba")
    )
    await asyncio.gather(*commits, return_exceptions=True)
    entries = (await session.read_prefix("skew/")).entries
    assert [entry.key[:-2] for entry in entries] == [f"skew/{index}" for index in range(10)]


async def test_pages_cover_exactly_the_prefix(session):
    keys = ["page/", "page/a", "page/a-b", "page/a/b", "page/~~"]
    await session.commit(Transaction({}, dict.fromkeys([*keys, "page", "page0"], b"")))
    first = await session.read_page("page/", limit=2)
    second = await session.read_page("page/", after_key=first.entries[-1].key)
    assert [entry.key for entry in first.entries] == keys[:2]
    assert [entry.key for entry in second.entries] == keys[2:]


async def test_largest_transaction_is_read_and_watched_whole(session):
    keys = [f"large/{index:04}" for index in range(MAX_TRANSACTION_KEYS)]
    value = bytes(MAX_TRANSACTION_BYTES // len(keys) - 2 * len(keys[0]))
    version = await session.commit(Transaction(dict.fromkeys(keys, 0), dict.fromkeys(keys, value)))
    (changes,) = await collect_changes(session, "large/", version - 1, 1)
    assert changes == [Change(key, value, version) for key in keys]
    assert len((await session.read_keys(keys)).entries) == MAX_READ_KEYS
    await session.commit(Transaction({}, {"large/next-page": b""}))
    assert len((await session.read_prefix("large/")).entries) == len(keys) + 1


async def test_oversized_transaction_is_refused(session):
    with pytest.raises(TransactionTooLargeError):
        await session.commit(Transaction({}, {"oversized": bytes(MAX_TRANSACTION_BYTES)}))


async def test_watch_yields_past_and_future_changes_of_its_prefix(session):
    start = await session.commit(Transaction({}, {"watch/a": b"0"}))
    first = await session.commit(Transaction({}, {"watch/a": b"1", "unwatched": b"1"}))
    watch = asyncio.create_task(collect_changes(session, "watch/", start, 3))
    second = await session.commit(Transaction({}, {"watch/a": None, "watch/absent": None}))
    third = await session.commit(Transaction({}, {"watch/b": b""}))
    assert [change for changes in await watch for change in changes] == [
        Change("watch/a", b"1", first),
        Change("watch/a", None, second),
        Change("watch/b", b"", third),
    ]


async def test_session_of_another_boot_is_fenced(store, session):
    stale_session = StoreSession(store, "another-boot")
    for request in (
        stale_session.commit(Transaction({}, {"fenced": b"1"})),
        stale_session.read_key("fenced"),
        stale_session.read_page("fenced"),
        collect_changes(stale_session, "fenced", 1, 1),
    ):
        with pytest.raises(CatalogRestartedError):
            await request
    assert await session.read_key("fenced") is None
