import asyncio
import os
import re
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import psutil
import pytest

from tenantshift.concurrency.pacing import MIN_LEVEL
from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.dbserver.jobs.messages import DeleteJob, FlushJob, ReadTables, SeedJob, TableRange
from tenantshift.dbserver.jobs.traffic import PacingLevel, SetPacingLevel
from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.dbserver.settings import DbServerSettings
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.dbserver.workers.messages import SetReadPace
from tenantshift.dbserver.workers.pool import ProcessPool
from tenantshift.dbserver.workers.priority import (
    AUTOGROUP_PATH,
    WORKER_NICENESS,
    WORKER_SLICE_NANOSECONDS,
)
from tenantshift.protocol.errors import TRANSIENT_ERRORS, InvalidRequestError, UnreachableError
from tenantshift.protocol.types import CopyId
from tenantshift.runtime.credentials import Credentials
from tenantshift.runtime.rpc import TcpNetwork
from tests.unit.dbserver.storage_harness import FIRST_COPY, TIMEOUT_SECONDS, wait_until

ENDLESS_JOB = SeedJob(FIRST_COPY, table_count=10**9, size_bytes=0)


def list_workers(data_directory):
    children = [child for child in psutil.Process().children() if child.status() != "zombie"]
    return [child for child in children if f"--data-directory={data_directory}" in child.cmdline()]


def read_autogroup(pid):
    return Path(f"/proc/{pid}/autogroup").read_text() if AUTOGROUP_PATH.exists() else ""


@pytest.fixture
async def network():
    network = TcpNetwork(lambda: "cluster")
    yield network
    network.close()


@pytest.fixture
async def pool(tmp_path, network):
    credentials = Credentials(
        cluster_tokens=("cluster",),
        admin_tokens=("admin",),
        read_only_tokens=("read",),
        data_tokens=("data",),
    )
    (tmp_path / "credentials").write_bytes(msgspec.json.encode(credentials))
    (tmp_path / "tenants").mkdir()
    settings = DbServerSettings(
        name="db-0",
        server="db",
        http_address="127.0.0.1:0",
        rpc_address="127.0.0.1:0",
        credentials_file=str(tmp_path / "credentials"),
        data_directory=str(tmp_path),
        orchestrator_addresses=(),
    )
    lock_descriptor = os.open(tmp_path, os.O_RDONLY)
    yield ProcessPool(settings, network, OsDisk(tmp_path), lock_descriptor)
    os.close(lock_descriptor)
    workers = list_workers(tmp_path)
    for worker in workers:
        worker.kill()
    await wait_until(lambda: not any(worker.is_running() for worker in workers))
    await asyncio.sleep(0.05)  # Lets the event loop close the workers' pipes.


async def start_endless_job(pool, tmp_path):
    task = asyncio.create_task(pool.run_job(ENDLESS_JOB))
    await wait_until((tmp_path / "tenants/acme.1/seed-0").exists)
    return task


async def test_one_worker_starts_on_demand_and_is_reused(pool, tmp_path):
    assert list_workers(tmp_path) == []
    assert (await pool.run_job(SeedJob(FIRST_COPY, 100, 1000))).table_count == 100
    await pool.run_job(DeleteJob(FIRST_COPY))
    assert os.listdir(tmp_path / "tenants") == []
    assert len(list_workers(tmp_path)) == 1


async def test_worker_lowers_its_own_priority_and_not_its_members(pool, tmp_path):
    own_priority = os.nice(0), read_autogroup(os.getpid())
    await pool.get_read_address()
    (worker,) = list_workers(tmp_path)
    await wait_until(lambda: worker.nice() == min(19, os.nice(0) + WORKER_NICENESS))
    if os.access(AUTOGROUP_PATH, os.W_OK):
        await wait_until(lambda: f"nice {WORKER_NICENESS}" in read_autogroup(worker.pid))
    assert (os.nice(0), read_autogroup(os.getpid())) == own_priority


async def test_worker_has_a_longer_time_slice_than_its_member(pool, tmp_path):
    await pool.get_read_address()
    (worker,) = list_workers(tmp_path)
    assert os.sched_getscheduler(worker.pid) == os.SCHED_BATCH != os.sched_getscheduler(0)
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 12):
        scheduling = Path(f"/proc/{worker.pid}/sched").read_text()
        assert re.search(rf"se.slice +: +{WORKER_SLICE_NANOSECONDS}$", scheduling, re.MULTILINE)


async def test_cancelled_job_creates_no_more_files(pool, tmp_path):
    await cancel_tasks(await start_endless_job(pool, tmp_path))
    file_count = len(os.listdir(tmp_path / "tenants/acme.1"))
    await asyncio.sleep(0.2)
    assert len(os.listdir(tmp_path / "tenants/acme.1")) == file_count


async def test_killed_worker_fails_its_job_and_is_replaced(pool, tmp_path):
    task = await start_endless_job(pool, tmp_path)
    list_workers(tmp_path)[0].kill()
    with pytest.raises(TRANSIENT_ERRORS):
        await task
    await pool.run_job(DeleteJob(FIRST_COPY))
    assert os.listdir(tmp_path / "tenants") == []


async def test_paused_worker_is_replaced_without_a_timeout(pool, tmp_path, monkeypatch):
    """core-3."""
    monkeypatch.setattr("tenantshift.dbserver.workers.pool._RESPONSE_TIMEOUT_SECONDS", 3600)
    await pool.run_job(DeleteJob(FIRST_COPY))
    (worker,) = list_workers(tmp_path)
    worker.suspend()
    job = FlushJob(FIRST_COPY, [RowChange(1, "a", b"key", b"value", True, 0, 0, 1)], False)
    with pytest.raises(TRANSIENT_ERRORS):
        await asyncio.wait_for(pool.run_job(job), 60)
    await wait_until(lambda: not worker.is_running())
    await pool.run_job(DeleteJob(FIRST_COPY))


async def test_running_job_stops_using_large_batches_when_traffic_starts(
    pool, network, tmp_path, monkeypatch
):
    call = Mock(wraps=network.call)
    monkeypatch.setattr(network, "call", call)
    monkeypatch.setattr(OsDisk, "write_durably", AsyncMock())  # A slow disk allows large batches.
    job = await start_endless_job(pool, tmp_path)
    try:
        assert call.call_args.args[1].pace.uses_large_batches
        pool.traffic.observe_request()
        await wait_until(lambda: not call.call_args.args[1].pace.uses_large_batches)
    finally:
        await cancel_tasks(job)


async def test_reads_are_paced_and_count_as_bulk_work(pool, network, monkeypatch):
    call = Mock(wraps=network.call)
    monkeypatch.setattr(network, "call", call)
    assert not pool.traffic.has_bulk_work()
    address = await pool.get_read_address()
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while (
            not any(
                isinstance(item.args[1], SetReadPace) and item.args[1].pace.share == 0.5
                for item in call.call_args_list
            )
            or not pool.traffic.has_bulk_work()
        ):
            await pool.traffic.receive_level(SetPacingLevel(PacingLevel(0.25, 0.001)))
            await network.call(address, ReadTables(FIRST_COPY, []), TIMEOUT_SECONDS)


@pytest.mark.parametrize(("level", "expected_count"), [(MIN_LEVEL, 2), (1, 3)])
async def test_small_window_starts_few_workers(tmp_path, pool, level, expected_count):
    pool._ports = (0,) * 3  # as on three cores
    await pool.traffic.receive_level(SetPacingLevel(PacingLevel(level, 0.001)))
    jobs = [SeedJob(CopyId("acme", epoch), 1, 1) for epoch in range(1, 5)]
    await asyncio.gather(*map(pool.run_job, jobs))
    assert len(list_workers(tmp_path)) == expected_count


async def test_disk_probes_raise_the_level_of_a_member_without_requests(pool, tmp_path):
    pool.traffic.observe_request()
    initial_window, job = pool.get_window(), await start_endless_job(pool, tmp_path)
    try:
        await wait_until(lambda: pool.get_window() > initial_window)
    finally:
        await cancel_tasks(job)


@pytest.mark.parametrize(
    "table_range",
    [TableRange("../../credentials", 0, 10), TableRange("a", -1, 10), TableRange("a", 0, 1 << 30)],
)
async def test_invalid_read_is_refused(pool, network, table_range):
    request = ReadTables(FIRST_COPY, [table_range])
    with pytest.raises(InvalidRequestError):
        await network.call(await pool.get_read_address(), request, TIMEOUT_SECONDS)


async def test_worker_requires_a_token(pool):
    address = await pool.get_read_address()
    with pytest.raises(UnreachableError, match="token"):
        await TcpNetwork(lambda: "wrong").call(address, ReadTables(FIRST_COPY, []), TIMEOUT_SECONDS)
