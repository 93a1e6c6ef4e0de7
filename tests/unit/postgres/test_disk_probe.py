"""A write that does not return is reported, and excludes its disk from a replacement."""

import asyncio
import os

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.postgres.instance import disk_watchdog


async def test_slow_write_is_reported_until_it_ends_and_is_remembered(tmp_path, monkeypatch):
    monkeypatch.setattr(disk_watchdog, "SAMPLE_INTERVAL_SECONDS", 0.01)
    os.mkfifo(pipe := tmp_path / "disk-probe")  # Its `open` waits for a reader.
    probe = disk_watchdog.DiskProbe(tmp_path)
    assert probe.is_responsive
    task = asyncio.create_task(probe.run())
    try:
        while not (problem := probe.get_problem()):
            await asyncio.sleep(0.01)
    finally:
        reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
        pipe.unlink()
    while probe.get_problem():
        await asyncio.sleep(0.01)
    await cancel_tasks(task)
    os.close(reader)

    assert str(tmp_path) in problem
    assert not probe.is_responsive
