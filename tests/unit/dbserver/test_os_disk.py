"""A failed sync ends the process. A pipe makes each system call fail without a faulty device."""

import os
import subprocess
import sys

import pytest

from tenantshift.dbserver.os_disk import BlockingDisk, OsDisk

PROGRAM = """
import asyncio, os
from tenantshift.dbserver.os_disk import OsDisk
disk, descriptor = OsDisk("."), os.pipe()[1]
disk.write_at = lambda *arguments: None
asyncio.run(disk.{call})
"""


@pytest.mark.parametrize(
    "call",
    [
        "start_writeback([descriptor])",
        "write_back([descriptor])",
        "write_durably(descriptor, 0, b'')",
    ],
)
def test_failed_sync_ends_the_process(tmp_path, call):
    process = subprocess.run([sys.executable, "-c", PROGRAM.format(call=call)], cwd=tmp_path)
    assert process.returncode == os.EX_IOERR


@pytest.mark.parametrize("disk_type", [OsDisk, BlockingDisk])
async def test_removing_a_large_file_spares_its_hard_link(tmp_path, disk_type):
    contents = bytes(3 << 20)
    for name in ("linked", "unlinked"):
        (tmp_path / name).write_bytes(contents)
    (tmp_path / "backup").hardlink_to(tmp_path / "linked")
    await disk_type(tmp_path).remove_files(["linked", "unlinked", "missing"])
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [contents]


@pytest.mark.parametrize("disk_type", [OsDisk, BlockingDisk])
async def test_ranges_of_evicted_short_and_missing_files_are_read(tmp_path, disk_type):
    (tmp_path / "table").write_bytes(b"0123456789")
    disk = disk_type(tmp_path)
    disk.drop_cached_pages("table")
    ranges = [("table", 2, 3), ("missing", 0, 4), ("table", 8, 5), ("table", 1, 0)]
    assert await disk.read_ranges(ranges) == [b"234", b"", b"89", b""]


@pytest.mark.parametrize(("release", "expected_count"), [("5.4.0-216-generic", 20), ("5.10.0", 1)])
async def test_old_kernel_syncs_each_file(tmp_path, monkeypatch, release, expected_count):
    paths, descriptors = [f"table-{index}" for index in range(20)], []
    for path in paths:
        (tmp_path / path).touch()
    monkeypatch.setattr(os, "uname", lambda: os.uname_result(("Linux", "", release, "", "")))
    monkeypatch.setattr(os, "fsync", descriptors.append)
    await OsDisk(tmp_path).sync_paths(paths)
    assert len(descriptors) == expected_count
