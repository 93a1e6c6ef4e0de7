"""Deletes tenant directories with the product's merged unlinks, outside any server."""

import asyncio
import multiprocessing
import shutil
from collections.abc import Iterable
from pathlib import Path

from tenantshift.dbserver.os_disk import OsDisk

PROCESS_COUNT = 4
THREADS_PER_PROCESS = 16


def remove_flat_directory(directory: Path) -> None:
    disk = OsDisk(directory)
    names = disk.list_directory(".")
    asyncio.run(disk.remove_files(names, thread_count=THREADS_PER_PROCESS, is_idle=True))
    directory.rmdir()


def remove_tenant_directories(directories: Iterable[Path]) -> None:
    with multiprocessing.get_context("fork").Pool(PROCESS_COUNT, maxtasksperchild=100) as pool:
        pool.map(remove_flat_directory, directories, chunksize=1)


def remove_cluster_directory(directory: Path) -> None:
    """`shutil.rmtree` alone needs minutes for 800,000 files."""
    remove_tenant_directories(directory.glob("state/data/*/tenants/*"))
    shutil.rmtree(directory)
