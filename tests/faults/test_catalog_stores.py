"""Kills, pauses and replaces the disks of real catalog processes."""

import asyncio
import contextlib
import functools
import itertools
import os
import random
import re
import shutil
import signal

import aiohttp
import pytest
from aetcd import rpc

from tenantshift.catalog.etcd import client as etcd_client
from tenantshift.catalog.etcd import membership
from tenantshift.catalog.etcd import store as etcd_store
from tenantshift.catalog.etcd.client import connect_members
from tenantshift.catalog.etcd.process import SNAPSHOT_ENTRY_COUNT
from tenantshift.catalog.etcd.rules import ABSENT_MEMBER_TIMEOUT_SECONDS
from tenantshift.catalog.store import (
    ABSENT_VERSION,
    CatalogRestartedError,
    ConflictError,
    RevisionCompactedError,
    StoreUnavailableError,
    Transaction,
    open_session,
)
from tenantshift.protocol.errors import TRANSIENT_ERRORS, UnavailableError
from tenantshift.runtime.tls import create_client_context
from tenantshift.verification.polling import wait_until
from tests.support.catalog_processes import (
    TIMEOUT_SECONDS,
    CatalogProcesses,
    allocate_address,
    is_healthy,
    retry_transient_errors,
)
from tests.support.failpoints import Failpoint
from tests.support.mounts import limit_free_space, mount_file_system


async def connect_session(store):
    return await retry_transient_errors(lambda: open_session(store))


async def write_key(session, key, value=b""):
    return await retry_transient_errors(lambda: session.commit(Transaction({}, {key: value})))


async def list_keys(session, prefix="key/"):
    snapshot = await retry_transient_errors(lambda: session.read_prefix(prefix))
    return [entry.key for entry in snapshot.entries]


async def assert_new_boot(store, old_session, expected_keys):
    with pytest.raises(CatalogRestartedError):
        await write_key(old_session, "key/fenced")
    assert await list_keys(await connect_session(store)) == expected_keys


class Traffic:
    """Creates numbered keys one after another, and watches them."""

    def __init__(self, session):
        self._session = session
        self.written_keys = []
        self.watched_keys = []

    async def write_keys(self):
        for index in itertools.count():
            await self._create_key(f"key/{index:06}")
            await asyncio.sleep(0.005)

    async def watch_keys(self, after_revision):
        async for batch in self._session.watch("key/", after_revision):
            self.watched_keys += [change.key for change in batch.changes]

    async def wait_for_progress(self):
        expected_count = len(self.written_keys) + 10
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while len(self.watched_keys) < expected_count:
                await asyncio.sleep(0.01)

    async def _create_key(self, key):
        transaction = Transaction({key: ABSENT_VERSION}, {key: b""})
        with contextlib.suppress(ConflictError):  # An attempt of unknown outcome has committed.
            await retry_transient_errors(lambda: self._session.commit(transaction))
        self.written_keys.append(key)


@contextlib.asynccontextmanager
async def check_traffic(store):
    """Asserts that the block causes no new boot, lost write, or missed or repeated change."""
    session = await connect_session(store)
    traffic = Traffic(session)
    async with asyncio.TaskGroup() as tasks:
        watcher = tasks.create_task(traffic.watch_keys(await write_key(session, "start")))
        writer = tasks.create_task(traffic.write_keys())
        await traffic.wait_for_progress()
        yield traffic
        expected_keys = list(traffic.written_keys)
        await traffic.wait_for_progress()
        writer.cancel()
        watcher.cancel()
    assert traffic.watched_keys[: len(expected_keys)] == expected_keys
    assert (await list_keys(session))[: len(expected_keys)] == expected_keys


@pytest.fixture
def etcd(tmp_path):
    return CatalogProcesses(tmp_path, "etcd")


@pytest.mark.parametrize("kind", ["sqlite", "etcd"])
async def test_crash_of_all_processes_keeps_data_and_ends_idle_watch(tmp_path, kind):
    catalog = CatalogProcesses(tmp_path, kind)
    async with catalog.run_store() as store:
        for boot_count in (1, 2):
            session = await connect_session(store)
            keys = [f"key/{index}" for index in range(boot_count)]
            revision = await write_key(session, keys[-1])
            watcher = asyncio.create_task(Traffic(session).watch_keys(revision))
            await list_keys(session)
            catalog.kill_processes(catalog.processes)
            await catalog.start_processes(catalog.processes)
            with pytest.raises(CatalogRestartedError):
                await watcher
            await assert_new_boot(store, session, keys)


async def test_sqlite_serves_reads_on_a_full_disk_and_writes_again_later(tmp_path):
    catalog = CatalogProcesses(tmp_path, "sqlite")
    disk = catalog.processes[0].data_directory
    with mount_file_system(disk, "--types=tmpfs", "--options=size=100m,mode=700", "tmpfs"):
        async with catalog.run_store() as store:
            session = await connect_session(store)
            await write_key(session, "key/acknowledged")
            limit_free_space(disk, 1 << 20)
            with pytest.raises(UnavailableError, match="disk is full"):
                for index in range(10):
                    await session.commit(Transaction({}, {f"large/{index}": bytes(500_000)}))
            assert await list_keys(session) == ["key/acknowledged"]
            assert f"large/{index}" not in await list_keys(session, "large/")
            limit_free_space(disk, 50 << 20)
            await write_key(session, "key/later", bytes(500_000))


async def test_sqlite_that_starts_on_a_full_disk_names_that_cause(tmp_path):
    catalog = CatalogProcesses(tmp_path, "sqlite")
    (process,) = catalog.processes
    disk = process.data_directory
    with mount_file_system(disk, "--types=tmpfs", "--options=size=1m,mode=700", "tmpfs"):
        async with catalog.run_store() as store:
            await write_key(await connect_session(store), "key/acknowledged")
            process.kill(signal.SIGTERM)
            with pytest.raises(OSError, match="No space"):
                (disk / "filler").write_bytes(bytes(1 << 20))

            with pytest.raises(AssertionError, match="disk is full"):
                await catalog.start_processes([process])

            assert "corrupt" not in process.log_file.read_text()
            (disk / "filler").unlink()
            await catalog.start_processes([process])
            assert await list_keys(await connect_session(store)) == ["key/acknowledged"]


async def test_etcd_serves_while_each_member_is_paused(etcd):
    async with etcd.run_store() as store, check_traffic(store) as traffic:
        for member in etcd.processes:
            with member.keep_paused():
                await traffic.wait_for_progress()
            await etcd.start_processes(etcd.processes)


async def test_etcd_member_rejoins_with_old_empty_or_intact_disk(etcd):
    async with etcd.run_store() as store, check_traffic(store) as traffic:
        first, second, third = etcd.processes
        snapshot = third.snapshot_disk()
        for crash_member in (first.kill, second.wipe_disk, lambda: third.restore_disk(snapshot)):
            crash_member()
            await traffic.wait_for_progress()
            await etcd.start_processes(etcd.processes)
        assert [len(list(p.data_directory.glob("data-*"))) for p in etcd.processes] == [1, 1, 1]


async def test_old_disk_and_lagging_member_cannot_lose_a_write_unnoticed(etcd):
    """Unsupervised, these two members elect a leader and serve without the write."""
    async with etcd.run_store() as store:
        session = await connect_session(store)
        restored, lagging, crashed = etcd.processes
        snapshot = restored.snapshot_disk()
        with lagging.keep_paused():
            await write_key(session, "key/acknowledged")
            etcd.kill_processes([restored, crashed])
        restored.restore_disk(snapshot)
        await etcd.start_processes([restored, lagging])
        with pytest.raises(CatalogRestartedError):
            await list_keys(session)


@pytest.mark.parametrize("absent_index", [0, 2])  # The last member is the first leader.
async def test_any_two_members_recover_the_last_acknowledged_write(etcd, absent_index):
    async with etcd.run_store() as store:
        session = await connect_session(store)
        await write_key(session, "key/acknowledged")
        etcd.kill_processes(etcd.processes)
        await etcd.start_processes([p for p in etcd.processes if p != etcd.processes[absent_index]])
        await assert_new_boot(store, session, ["key/acknowledged"])


async def test_empty_members_wait_for_the_member_that_has_data(etcd):
    async with etcd.run_store() as store:
        session = await connect_session(store)
        intact, wiped, restored = etcd.processes
        snapshot = restored.snapshot_disk()
        wiped.wipe_disk()
        await write_key(session, "key/acknowledged")
        etcd.kill_processes([intact, restored])
        restored.restore_disk(snapshot)
        wiped.start()
        restored.start()
        await asyncio.sleep(2 * ABSENT_MEMBER_TIMEOUT_SECONDS)
        assert not await is_healthy(restored)
        await etcd.start_processes(etcd.processes)
        await assert_new_boot(store, session, ["key/acknowledged"])


async def test_corrupt_etcd_directory_is_kept_and_replaced(etcd):
    async with etcd.run_store() as store:
        session = await connect_session(store)
        await write_key(session, "key/acknowledged")
        etcd.kill_processes(etcd.processes)
        directory = etcd.processes[2].data_directory
        for path in directory.glob("*/member/wal/*.wal"):
            path.write_bytes(b"corrupt" * 100)
        await etcd.start_processes(etcd.processes)
        await assert_new_boot(store, session, ["key/acknowledged"])
        assert len(list(directory.glob("unreadable-*"))) == 1


async def test_torn_log_write_is_not_mistaken_for_corruption(etcd):
    async with etcd.run_store() as store:
        session = await connect_session(store)
        await write_key(session, "key/acknowledged")
        etcd.kill_processes(etcd.processes)
        for member in etcd.processes:
            (path,) = member.data_directory.glob("*/member/wal/*.wal")
            frames = path.read_bytes().rstrip(b"\0")
            frames += bytes(-len(frames) % 8)
            path.write_bytes(frames + (2048).to_bytes(8, "little") + b"\x08\x02" + bytes(4096))
        await etcd.start_processes(etcd.processes)
        await assert_new_boot(store, session, ["key/acknowledged"])


@pytest.mark.parametrize("failpoint_name", ["etcd.after_add_learner", "etcd.after_promotion"])
async def test_etcd_member_crashes_while_joining(etcd, tmp_path, failpoint_name):
    async with etcd.run_store() as store, check_traffic(store) as traffic:
        failpoint = Failpoint(tmp_path, failpoint_name, "kill")
        etcd.processes[0].restart()
        await asyncio.to_thread(failpoint.wait_until_hit)
        etcd.processes[0].kill()
        await traffic.wait_for_progress()
        await etcd.start_processes(etcd.processes)


async def test_write_that_only_a_just_promoted_member_confirmed_survives(etcd, tmp_path):
    async with etcd.run_store() as store:
        session = await connect_session(store)
        joining, lagging, lost = etcd.processes
        failpoint = Failpoint(tmp_path, "etcd.after_promotion", "stop")
        joining.restart()
        await asyncio.to_thread(failpoint.wait_until_hit)
        lagging.kill()
        await write_key(session, "key/acknowledged")
        etcd.kill_processes([joining, lost])
        await etcd.start_processes([joining, lagging])
        await assert_new_boot(store, session, ["key/acknowledged"])


async def test_etcd_that_cannot_start_at_all_keeps_its_directory(tmp_path, monkeypatch):
    program, fault_file = tmp_path / "bin/etcd", tmp_path / "fault"
    program.parent.mkdir()
    program.write_text(
        "#!/bin/sh\n"
        f'[ "$1" != --version ] && [ -e {fault_file} ] && echo >> {fault_file} && exit 1\n'
        f'exec {shutil.which("etcd")} "$@"\n'
    )
    program.chmod(0o755)
    monkeypatch.setenv("PATH", str(program.parent), prepend=os.pathsep)
    etcd = CatalogProcesses(tmp_path, "etcd")
    async with etcd.run_store() as store:
        session = await connect_session(store)
        await write_key(session, "key/acknowledged")
        etcd.kill_processes(etcd.processes)
        fault_file.touch()
        for process in etcd.processes:
            process.start()
        await asyncio.to_thread(wait_until, lambda: fault_file.stat().st_size > 12, "12 failures")
        assert list(tmp_path.glob("*/unreadable-*")) == []
        fault_file.unlink()
        await etcd.start_processes(etcd.processes)
        await assert_new_boot(store, session, ["key/acknowledged"])


async def test_last_voter_of_a_cluster_stops_serving(etcd):
    """A supervisor can remove a learner that was just promoted. The other two may then form a
    second cluster."""
    async with (
        etcd.run_store() as store,
        connect_members(etcd.addresses[:1], etcd.tls_directory) as (client,),
    ):
        session = await connect_session(store)
        await write_key(session, "key/acknowledged")
        for process in etcd.processes[1:]:
            process.find_process().suspend()  # Only the supervisor, so that it does not rejoin.
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while etcd.processes[0].find_process().children():
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    for member in await membership.list_members(client):
                        if member.name != etcd.processes[0].name:
                            await membership.remove_member(client, member.ID)
                await asyncio.sleep(0.1)
        etcd.kill_processes(etcd.processes[1:])
        await etcd.start_processes(etcd.processes)
        await assert_new_boot(store, session, ["key/acknowledged"])


async def test_etcd_has_no_space_quota(etcd):
    """A quota's alarm blocks writes until a defragmentation, which can corrupt a member."""
    async with etcd.run_store(), aiohttp.ClientSession() as http:
        tls_context = create_client_context(etcd.tls_directory)
        response = await http.get(f"https://{etcd.addresses[0]}/metrics", ssl=tls_context)
        assert "etcd_server_quota_backend_bytes -1\n" in await response.text()
        response = await http.get(f"{etcd.processes[0].url}/metrics")
        assert re.search(r"^tenantshift_catalog_size_bytes [1-9]", await response.text(), re.M)


async def test_watch_from_a_compacted_revision_fails(etcd):
    async with (
        etcd.run_store() as store,
        connect_members(etcd.addresses[:1], etcd.tls_directory) as (client,),
    ):
        session = await connect_session(store)
        revisions = [await write_key(session, "key/large", bytes(500_000)) for _ in range(40)]
        await client.call("Compact", rpc.CompactionRequest(revision=revisions[-1]), TIMEOUT_SECONDS)
        assert await list_keys(session) == ["key/large"]
        with pytest.raises(RevisionCompactedError):
            await asyncio.wait_for(Traffic(session).watch_keys(revisions[0]), TIMEOUT_SECONDS)


async def test_slow_watch_does_not_skip_compacted_changes(etcd, monkeypatch):
    """etcd before 3.4.31 drops the compaction error while 128 batches wait to be sent."""
    monkeypatch.setattr(etcd_store, "WATCH_QUEUE_SIZE", 1)
    fixed_window = (*etcd_client._CHANNEL_OPTIONS, ("grpc.http2.bdp_probe", 0))
    monkeypatch.setattr(etcd_client, "_CHANNEL_OPTIONS", fixed_window)
    async with (
        etcd.run_store() as store,
        connect_members(etcd.addresses[:1], etcd.tls_directory) as (client,),
    ):
        session = await connect_session(store)
        first_revision = revision = await write_key(session, "key/large")
        watch = session.watch("key/", revision - 1)
        await anext(watch)
        for _ in range(200):
            last_revision = await write_key(session, "key/large", bytes(300_000))
        await client.call("Compact", rpc.CompactionRequest(revision=last_revision), TIMEOUT_SECONDS)
        with pytest.raises(RevisionCompactedError):
            async for batch in watch:
                assert batch.revision == revision + len(batch.changes)
                revision = batch.revision
                await asyncio.sleep(0.3 if revision < first_revision + 10 else 0)


async def test_stale_reply_to_a_read_only_transaction_is_not_returned(etcd, monkeypatch):
    """Imitates a leader of etcd before 3.4.42 that was paused and deposed."""
    async with etcd.run_store() as store:
        session = await connect_session(store)
        stale_revision = await write_key(session, "key/a", b"old")
        await write_key(session, "key/a", b"new")
        send_request = etcd_client.EtcdClient.call

        async def read_stale_revision(client, method_name, request):
            if method_name != "Txn" or request.failure:
                return await send_request(client, method_name, request)
            for operation in request.success:
                operation.request_range.revision = stale_revision
            reply = await send_request(client, method_name, request)
            reply.header.revision = stale_revision
            return reply

        monkeypatch.setattr(etcd_client.EtcdClient, "call", read_stale_revision)
        assert (await retry_transient_errors(lambda: session.read_key("key/a"))).value == b"new"
        with pytest.raises(StoreUnavailableError):
            await session.read_page("key/")


async def test_new_cluster_forms_from_a_snapshot_that_has_a_learner(etcd):
    """etcd before 3.5.25 does not remove such a learner with `--force-new-cluster`."""
    async with (
        etcd.run_store() as store,
        connect_members(etcd.addresses[:1], etcd.tls_directory) as (client,),
    ):
        session = await connect_session(store)
        await membership.add_learner(client, f"https://{allocate_address()}")
        for _ in range(SNAPSHOT_ENTRY_COUNT // 100 + 10):
            await asyncio.gather(*(write_key(session, "key/acknowledged") for _ in range(100)))
        etcd.kill_processes(etcd.processes)
        await etcd.start_processes(etcd.processes)
        await assert_new_boot(store, session, ["key/acknowledged"])


async def test_etcd_ignores_the_environment_of_its_supervisor(etcd, monkeypatch):
    """etcd exits if a variable conflicts with a flag, which would pass for corrupt data."""
    async with etcd.run_store() as store:
        session = await connect_session(store)
        await write_key(session, "key/acknowledged")
        etcd.kill_processes(etcd.processes)
        monkeypatch.setenv("ETCD_NAME", "unrelated")
        await etcd.start_processes(etcd.processes)
        await assert_new_boot(store, session, ["key/acknowledged"])


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(4))
async def test_etcd_never_regresses_within_a_boot_under_random_faults(etcd, seed):
    generator = random.Random(seed)
    counters = {}  # the last acknowledged value, by boot ID

    async def increment_counter(store):
        while True:
            with contextlib.suppress(*TRANSIENT_ERRORS, CatalogRestartedError, ConflictError):
                session = await open_session(store)
                assert session.boot_id not in list(counters)[:-1], "an earlier boot serves again"
                entry = await session.read_key("counter")
                value, version = (int(entry.value), entry.version) if entry else (0, 0)
                assert value >= counters.setdefault(session.boot_id, value)
                await session.commit(
                    Transaction({"counter": version}, {"counter": b"%d" % (value + 1)})
                )
                counters[session.boot_id] = value + 1
            await asyncio.sleep(0.005)

    async with etcd.run_store() as store, asyncio.TaskGroup() as tasks:
        writer = tasks.create_task(increment_counter(store))
        snapshots = {member: member.snapshot_disk() for member in etcd.processes}
        for _ in range(8):
            for member in generator.choices(etcd.processes, k=10):
                faults = [member.kill, member.pause, member.wipe_disk, member.restart]
                faults.append(functools.partial(member.restore_disk, snapshots[member]))
                generator.choice([*faults, member.resume, *[member.start] * 3])()
                await asyncio.sleep(generator.expovariate(1.0))
            for member in etcd.processes:
                member.resume()
            await etcd.start_processes(etcd.processes)
        writer.cancel()
    assert len(counters) > 1
