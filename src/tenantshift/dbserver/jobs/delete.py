"""Removes a copy's directory."""

import asyncio
import itertools

from tenantshift.concurrency.batching import split_batches
from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.jobs.pacer import Pacer
from tenantshift.dbserver.tables.manifest import TENANTS_DIRECTORY
from tenantshift.protocol.failpoints import reach_failpoint

_BATCH_FILE_COUNT = 32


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
    """An unlink may wait for the device to discard its blocks, so batches run concurrently."""
    batches = split_batches(paths, _BATCH_FILE_COUNT)
    while concurrent := list(itertools.islice(batches, round(pacer.get_batch_scale()))):
        await asyncio.gather(*map(disk.remove_files, concurrent))
        await pacer.finish_batch()
