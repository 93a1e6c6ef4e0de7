"""Compares ways to create and delete many small files, by throughput and by commit latency.

Usage: bulk_io.py DIRECTORY SYNC_METHOD:DELETE_ORDER:BATCH_SIZE:PROCESS_COUNT...

Each case creates 5,000 files of 5 KiB in each process, reuses their inodes, and deletes
them. Meanwhile an open-loop probe overwrites and syncs one block 500 times a second, as a WAL
does. The results are in journal/design/bulk-io.md.
"""

import ctypes
import multiprocessing
import os
import statistics
import sys
import time
from pathlib import Path

FILE_COUNT = 5000
FILE_CONTENTS = os.urandom(5 * 1024)
PROBE_INTERVAL_SECONDS = 0.002
START_WRITEBACK, WAIT_FOR_WRITEBACK = 2, 7


libc = ctypes.CDLL(None)


def sync_ranges(descriptors):
    for flags in (START_WRITEBACK, WAIT_FOR_WRITEBACK):
        for descriptor in descriptors:
            libc.sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), flags)


def sync_each_file(descriptors):
    for descriptor in descriptors:
        os.fsync(descriptor)


BATCH_METHODS = {
    "none": lambda descriptors: None,
    "range": sync_ranges,
    "syncfs": lambda descriptors: libc.syncfs(descriptors[0]),
    "fsync": sync_each_file,
}


def create_files(directory, method, batch_size):
    directory.mkdir()
    for start in range(0, FILE_COUNT, batch_size):
        descriptors = []
        for index in range(start, min(start + batch_size, FILE_COUNT)):
            descriptors.append(os.open(f"{directory}/{index}", os.O_WRONLY | os.O_CREAT))
            os.write(descriptors[-1], FILE_CONTENTS)
        finish_batch(descriptors, method, is_last=start + batch_size >= FILE_COUNT)


def reuse_files(directory, method, batch_size):
    """Give each existing inode a new name and new contents, instead of deleting and creating."""
    for start in range(0, FILE_COUNT, batch_size):
        descriptors = []
        for index in range(start, min(start + batch_size, FILE_COUNT)):
            os.rename(f"{directory}/{index}", f"{directory}/reused-{index}")
            descriptors.append(os.open(f"{directory}/reused-{index}", os.O_WRONLY))
            os.write(descriptors[-1], FILE_CONTENTS)
        finish_batch(descriptors, method, is_last=start + batch_size >= FILE_COUNT)


def finish_batch(descriptors, method, is_last):
    BATCH_METHODS[method](descriptors)
    if is_last:
        libc.syncfs(descriptors[0])
    for descriptor in descriptors:
        os.close(descriptor)


DELETE_ORDERS = {
    "listed": list,
    "inode": lambda entries: sorted(entries, key=os.DirEntry.inode),
    "reverse": lambda entries: sorted(entries, key=os.DirEntry.inode, reverse=True),
}


def delete_files(directory, order):
    for entry in DELETE_ORDERS[order](os.scandir(directory)):
        os.unlink(entry.path)
    directory.rmdir()


def measure_phase(probe_path, function, argument_lists):
    """Run one process for each argument list, and describe the result."""
    processes = [multiprocessing.Process(target=function, args=args) for args in argument_lists]
    descriptor = os.open(probe_path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    started_at = due_at = time.monotonic()
    for process in processes:
        process.start()
    due_at, latencies_ms = time.monotonic(), []
    while any(process.is_alive() for process in processes):
        time.sleep(max(0, due_at - time.monotonic()))
        submitted_at = time.monotonic()
        os.pwrite(descriptor, bytes(256), 0)
        while due_at <= submitted_at:
            latencies_ms.append((time.monotonic() - due_at) * 1000)
            due_at += PROBE_INTERVAL_SECONDS
    os.close(descriptor)
    rate = len(processes) * FILE_COUNT / (time.monotonic() - started_at)
    quantiles = statistics.quantiles(latencies_ms, n=100)
    return f"{rate:.0f}/s, p50 {quantiles[49]:.1f} p99 {quantiles[98]:.1f} ms"


def main():
    root = Path(sys.argv[1])
    root.mkdir(exist_ok=True)
    probe_path = root / "probe"
    print("idle", measure_phase(probe_path, time.sleep, [(1,)]).partition(", ")[2])
    for case in sys.argv[2:]:
        sync_method, delete_order, batch_size, process_count = case.split(":")
        directories = [root / f"{time.time_ns()}-{index}" for index in range(int(process_count))]
        arguments = [(directory, sync_method, int(batch_size)) for directory in directories]
        created = measure_phase(probe_path, create_files, arguments)
        reused = measure_phase(probe_path, reuse_files, arguments)
        arguments = [(directory, delete_order) for directory in directories]
        deleted = measure_phase(probe_path, delete_files, arguments)
        print(f"{case} create {created}; reuse {reused}; delete {deleted}", flush=True)
        os.sync()


if __name__ == "__main__":
    main()
