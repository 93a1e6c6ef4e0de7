"""Removes a copy's directory."""

import asyncio
import itertools
import math

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.jobs.pacer import Pacer
from tenantshift.dbserver.tables.manifest import TENANTS_DIRECTORY
from tenantshift.protocol.failpoints import reach_failpoint

_THREADS_PER_SHARE = 16
_FILES_PER_SHARE = 512
_MAX_SHARE = 2.0
_MIN_FILES_PER_THREAD = 8
_STARVATION_SECONDS = 1.0
_BEST_EFFORT_TIME_FACTOR = 10  # Bounds the time lost to starvation to about a tenth.


async def delete_directory(disk: Disk, pacer: Pacer, directory: str) -> None:
    """Durably remove `directory`, which need not exist."""
    try:
        paths = [f"{directory}/{name}" for name in disk.list_directory(directory)]
    except FileNotFoundError:
        pass
    else:
        await _remove_files(disk, pacer, paths)
        reach_failpoint("storage.before_remove_directory")
        disk.remove_directory(directory)
    await disk.sync_paths([TENANTS_DIRECTORY])
    reach_failpoint("storage.after_remove_directory")


async def _remove_files(disk: Disk, pacer: Pacer, paths: list[str]) -> None:
    """An unlink may wait for the device to discard its blocks, so many run concurrently.

    A disk that is always busy starves the idle I/O class, so a very slow batch suspends its use.
    """
    remaining, get_time = iter(paths), asyncio.get_running_loop().time
    best_effort_until = -math.inf
    while True:
        share = min(_MAX_SHARE, pacer.pace.share)
        if not (batch := list(itertools.islice(remaining, math.ceil(_FILES_PER_SHARE * share)))):
            return
        started_at = get_time()
        is_idle = started_at > best_effort_until
        max_thread_count = _THREADS_PER_SHARE * max(1.0, share)  # Fewer would merge few discards.
        thread_count = math.ceil(min(max_thread_count, len(batch) / _MIN_FILES_PER_THREAD))
        await disk.remove_files(batch, thread_count=thread_count, is_idle=is_idle)
        if is_idle and (seconds := get_time() - started_at) > _STARVATION_SECONDS:
            best_effort_until = started_at + seconds * _BEST_EFFORT_TIME_FACTOR
        await pacer.finish_batch()
