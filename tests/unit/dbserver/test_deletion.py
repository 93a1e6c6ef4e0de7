import asyncio
import os
import threading
import time
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from tenantshift.dbserver.file_remover import assign_io_classes
from tenantshift.dbserver.jobs.delete import delete_directory
from tenantshift.dbserver.jobs.pacer import Pace, Pacer
from tenantshift.dbserver.os_disk import BlockingDisk, OsDisk
from tests.simulation.loop import VirtualLoop


@pytest.mark.parametrize("file_count", [0, 32, 33, 1025])
@pytest.mark.parametrize("disk_type", [OsDisk, BlockingDisk])
async def test_deletion_removes_every_file_and_keeps_the_caller_priority(
    tmp_path, file_count, disk_type
):
    directory = tmp_path / "tenants/acme.1"
    directory.mkdir(parents=True)
    for index in range(file_count):
        (directory / str(index)).touch()
    expected = psutil.Process().ionice(), os.sched_getaffinity(0)
    await delete_directory(disk_type(tmp_path), Pacer(), "tenants/acme.1")
    assert not directory.exists()
    assert (psutil.Process().ionice(), os.sched_getaffinity(0)) == expected


async def test_failed_unlink_reaches_the_caller(tmp_path):
    (tmp_path / "directory").mkdir()
    with pytest.raises(IsADirectoryError):
        await OsDisk(tmp_path).remove_files(["missing", "directory"], thread_count=2, is_idle=True)


async def test_unlinks_that_wait_for_the_device_move_to_threads(tmp_path, monkeypatch):
    threads_by_path = {}

    def unlink_slowly(path, dir_fd):
        threads_by_path[path] = threading.current_thread()
        time.sleep(0.005)

    monkeypatch.setattr(os, "unlink", unlink_slowly)
    paths = [str(index) for index in range(64)]
    await BlockingDisk(tmp_path).remove_files(paths, thread_count=4)
    assert set(threads_by_path) == set(paths)
    assert 0 < list(threads_by_path.values()).count(threading.current_thread()) <= 16


def test_idle_unlinks_are_consecutive():
    paths = [f"{index:02}" for index in range(20)]
    unlinks = assign_io_classes(paths)
    assert sorted(path for path, _ in unlinks) == paths
    assert [path for path, is_idle in unlinks if is_idle] == paths[:16]


def test_starved_deletion_leaves_the_idle_class():
    async def remove_files(paths, thread_count, is_idle):
        await asyncio.sleep(10 if is_idle else len(paths) / 10_000)

    async def measure_deletion():
        started_at = loop.time()
        await delete_directory(disk, Pacer(Pace(1)), "tenants/acme.1")
        return loop.time() - started_at

    disk, loop = Mock(remove_files=remove_files, sync_paths=AsyncMock()), VirtualLoop()
    disk.list_directory.return_value = ["table"] * 50_000
    assert loop.run_until_complete(measure_deletion()) == pytest.approx(15, 0.05)


async def test_waiting_deletion_uses_one_thread():
    disk = Mock(remove_files=AsyncMock(), sync_paths=AsyncMock())
    disk.list_directory.return_value = ["table"] * 100
    await delete_directory(disk, Pacer(Pace(0.01)), "tenants/acme.1")
    assert {call.kwargs["thread_count"] for call in disk.remove_files.call_args_list} == {1}
