"""CPU time per file of several ways to create, sync, read and delete small files.

Run `python experiments/file_cpu.py DIRECTORY`. The time of all kernel threads is included, so the
machine should have no other disk work. See journal/design/bulk-io.md.
"""

import asyncio
import contextlib
import ctypes
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from tenantshift.concurrency.batching import split_batches
from tenantshift.dbserver.os_disk import OsDisk

NAMES = [f"seed-{index}" for index in range(5000)]
DATA = os.urandom(5000)
# files per batch, whether to preallocate, whether to use syncfs, unlink threads
CASES = [
    (8, True, False, 32),
    (32, True, False, 16),
    (32, False, False, 1),
    (64, True, True, 0),
    (128, True, True, 0),
    (128, False, True, 0),
    (512, False, True, 0),
    (512, True, True, 0),
    (5000, False, True, 0),
]

libc = ctypes.CDLL(None)


def read_kernel_thread_seconds() -> dict[str, float]:
    seconds = {}
    for thread_id in Path("/proc/2/task/2/children").read_text().split():
        with contextlib.suppress(OSError):
            statistics = Path(f"/proc/{thread_id}/schedstat").read_text()
            seconds[thread_id] = int(statistics.split()[0]) / 1e9
    return seconds


@contextlib.contextmanager
def print_cost(label: str) -> Iterator[None]:
    initial, cpu_start, start = read_kernel_thread_seconds(), time.process_time(), time.monotonic()
    yield
    own, wall = time.process_time() - cpu_start, time.monotonic() - start
    kernel = sum(value - initial.get(key, 0) for key, value in read_kernel_thread_seconds().items())
    own, kernel, wall = (seconds / len(NAMES) * 1e6 for seconds in (own, kernel, wall))
    print(f"{label:62} µs/file: process {own:4.0f}, kernel threads {kernel:4.0f}, wall {wall:4.0f}")


def create_batch(root: int, names: list[str], preallocates: bool, uses_syncfs: bool) -> None:
    descriptors = [os.open(name, os.O_RDWR | os.O_CREAT, 0o600, dir_fd=root) for name in names]
    for descriptor in descriptors if preallocates else ():
        libc.fallocate(descriptor, 1, ctypes.c_int64(0), ctypes.c_int64(len(DATA)))
    for descriptor in descriptors:
        os.write(descriptor, DATA)
    if uses_syncfs:
        libc.syncfs(root)
    for flags in () if uses_syncfs else (2, 7):
        for descriptor in descriptors:
            libc.sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), flags)
    for descriptor in descriptors:
        os.close(descriptor)


def measure_case(batch_size: int, preallocates: bool, uses_syncfs: bool, thread_count: int) -> None:
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        root = os.open(directory, os.O_RDONLY)
        with print_cost(f"create {batch_size=} {preallocates=} {uses_syncfs=}"):
            for names in split_batches(NAMES, batch_size):
                create_batch(root, names, preallocates, uses_syncfs)
            libc.syncfs(root)
        with print_cost("  read"):
            for name in NAMES:
                descriptor = os.open(name, os.O_RDONLY | os.O_NOATIME, dir_fd=root)
                os.pread(descriptor, len(DATA), 0)
                os.close(descriptor)
        with print_cost(f"  delete {thread_count=}"):
            if thread_count:
                disk = OsDisk(Path(directory))
                asyncio.run(disk.remove_files(NAMES, thread_count=thread_count, is_idle=True))
            for name in () if thread_count else NAMES:
                os.unlink(name, dir_fd=root)
            libc.syncfs(root)
        os.close(root)


if __name__ == "__main__":
    for case in CASES:
        measure_case(*case)
