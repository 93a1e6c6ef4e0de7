"""Measures how I/O priorities make the block layer merge the requests of a drain.

Usage: request_merging.py DIRECTORY CASE...

A case is the comma-separated fields of `Case`. It deletes the files of the previous case while
it creates as many, and a probe commits to the same disk. See journal/design/bulk-io.md.
"""

import ctypes
import multiprocessing
import os
import shutil
import statistics
import sys
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple

from bulk_io import FILE_CONTENTS, START_WRITEBACK, WAIT_FOR_WRITEBACK, libc

from tenantshift.dbserver.io_priority import set_io_class

DIRECTORY_COUNT = 6
FILE_COUNT = 4096
UNLINK_BATCH_SIZE = 512
WHOLE_FILE = ctypes.c_int64(0)


class Case(NamedTuple):
    deleter_count: int
    thread_count: int  # of each deleter
    best_effort_period: int  # 1: no unlink is in the idle class; 0: all are
    pins_threads: int
    write_batch_size: int
    uses_idle_writes: int  # after the first of a batch


def create_files(directory, case, deleted_count):
    os.mkdir(directory)
    for start in range(0, FILE_COUNT, case.write_batch_size):
        while start * DIRECTORY_COUNT > deleted_count.value:
            time.sleep(0.001)
        indexes = range(start, start + case.write_batch_size)
        descriptors = [os.open(f"{directory}/{i}", os.O_WRONLY | os.O_CREAT) for i in indexes]
        for descriptor in descriptors:
            os.write(descriptor, FILE_CONTENTS)
        for descriptor in descriptors:
            libc.sync_file_range(descriptor, WHOLE_FILE, WHOLE_FILE, START_WRITEBACK)
            set_io_class(is_idle=case.uses_idle_writes)
        set_io_class(is_idle=False)
        for descriptor in descriptors:
            libc.sync_file_range(descriptor, WHOLE_FILE, WHOLE_FILE, WAIT_FOR_WRITEBACK)
            os.close(descriptor)
    libc.syncfs(os.open(directory, os.O_RDONLY))


def delete_files(directories, case, deleted_count):
    def unlink_paths(paths, cpu):
        if case.pins_threads:
            os.sched_setaffinity(0, [cpu])
        while paths:
            is_idle = not case.best_effort_period or len(paths) % case.best_effort_period
            path = paths.popleft() if is_idle or case.best_effort_period == 1 else paths.pop()
            set_io_class(is_idle=is_idle)
            os.unlink(path)
            deleted_count.value += 1

    with ThreadPoolExecutor(case.thread_count) as executor:
        for directory in directories:
            for start in range(0, FILE_COUNT, UNLINK_BATCH_SIZE):
                paths = deque(f"{directory}/{start + i}" for i in range(UNLINK_BATCH_SIZE))
                cpu = libc.sched_getcpu()
                wait([executor.submit(unlink_paths, paths, cpu) for _ in range(case.thread_count)])


def start_processes(function, first_arguments, *arguments):
    processes = [
        multiprocessing.Process(target=function, args=(first, *arguments))
        for first in first_arguments
    ]
    for process in processes:
        process.start()
    return processes


def read_request_counts():
    device = os.stat(".").st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return int(fields[4]), int(fields[11])


def run_case(case, old_directories, new_directories):
    total_count = DIRECTORY_COUNT * FILE_COUNT
    deleted_count = multiprocessing.RawValue("i")
    initial_counts, started_at = read_request_counts(), time.monotonic()
    writers = start_processes(create_files, new_directories, case, deleted_count)
    shares = [old_directories[index :: case.deleter_count] for index in range(case.deleter_count)]
    deleters = start_processes(delete_files, shares, case, deleted_count)
    probe, latencies_ms = os.open("probe", os.O_WRONLY | os.O_CREAT | os.O_DSYNC), []
    while any(process.is_alive() for process in writers + deleters):
        if not any(process.is_alive() for process in deleters):
            deleted_count.value = total_count
        time.sleep(0.001)
        submitted_at = time.monotonic()
        os.pwrite(probe, b"\0", 0)
        latencies_ms.append((time.monotonic() - submitted_at) * 1000)
    rate = total_count / (time.monotonic() - started_at)
    counts = zip(initial_counts, read_request_counts(), strict=True)
    writes, discards = ((final - initial) / total_count for initial, final in counts)
    p95 = statistics.quantiles(latencies_ms, n=20)[-1]
    return f"{rate:.0f} {writes:.2f} {discards:.2f} {p95:.1f} {max(latencies_ms):.0f}"


def main():
    root = Path(sys.argv[1]).resolve()
    root.mkdir()
    os.chdir(root)
    print("case, files/s, writes and discards per file, probe p95 and maximum in ms")
    old_directories = []
    for number, text in enumerate([sys.argv[2], *sys.argv[2:]]):
        new_directories = [f"{number}-{index}" for index in range(DIRECTORY_COUNT)]
        result = run_case(Case(*map(int, text.split(","))), old_directories, new_directories)
        if old_directories:
            print(text, result, flush=True)
        old_directories = new_directories
    shutil.rmtree(root)


if __name__ == "__main__":
    main()
