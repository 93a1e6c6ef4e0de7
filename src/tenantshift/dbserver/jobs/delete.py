"""Removes a copy's directory."""

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.jobs.context import Pacer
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
        for start in range(0, len(paths), _BATCH_FILE_COUNT):
            async with pacer.admit_batch():
                await disk.remove_files(paths[start : start + _BATCH_FILE_COUNT])
        reach_failpoint("storage.before_remove_directory")
        disk.remove_directory(directory)
    await disk.sync_paths([TENANTS_DIRECTORY])
    reach_failpoint("storage.after_remove_directory")
