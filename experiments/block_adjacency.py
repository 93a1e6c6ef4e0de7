"""Measures how often a small file's blocks do not follow those of the file written before it.

Usage: block_adjacency.py DIRECTORY PROCESS_COUNT:BATCH_SIZE...

Another process calls syncfs meanwhile. Only adjacent discards merge. See journal/design/bulk-io.md.
"""

import fcntl
import itertools
import multiprocessing
import os
import shutil
import statistics
import struct
import subprocess
import sys
import tempfile
import time

from bulk_io import FILE_CONTENTS, sync_ranges

FILE_COUNT = 720
FS_IOC_FIEMAP = 0xC020660B
METHODS = ("plain", "fallocate each file", "fallocate the batch")


def get_extent(descriptor):
    request = bytearray(struct.pack("QQIIII56x", 0, len(FILE_CONTENTS), 0, 0, 1, 0))
    fcntl.ioctl(descriptor, FS_IOC_FIEMAP, request)
    start, size = struct.unpack_from("QQ", request, 40)
    return start, start + size


def write_files(paths, method):
    descriptors = []
    for path in paths:
        descriptors.append(os.open(path, os.O_WRONLY | os.O_CREAT))
        if method == "fallocate each file":
            os.posix_fallocate(descriptors[-1], 0, len(FILE_CONTENTS))
        if method != "fallocate the batch":
            os.write(descriptors[-1], FILE_CONTENTS)
    if method == "fallocate the batch":
        for descriptor in descriptors:
            os.posix_fallocate(descriptor, 0, len(FILE_CONTENTS))
        for descriptor in descriptors:
            os.write(descriptor, FILE_CONTENTS)
    sync_ranges(descriptors)
    return descriptors


def measure_gaps(root, method, batch_size, barrier):
    """Return the fraction of files that follow a gap, and the CPU seconds per file."""
    directory, extents, started_at = tempfile.mkdtemp(dir=root), [], time.process_time()
    barrier.wait()
    for start in range(0, FILE_COUNT, batch_size):
        paths = [f"{directory}/{start + index}" for index in range(batch_size)]
        for descriptor in write_files(paths, method):
            extents.append(get_extent(descriptor))
            os.close(descriptor)
    cpu_seconds = time.process_time() - started_at
    barrier.wait()
    shutil.rmtree(directory)
    gap_count = sum(end != start for (_, end), (start, _) in itertools.pairwise(extents))
    return gap_count / len(extents), cpu_seconds / len(extents)


if __name__ == "__main__":
    for case, method in itertools.product(sys.argv[2:], METHODS):
        process_count, batch_size = map(int, case.split(":"))
        with multiprocessing.Manager() as manager, multiprocessing.Pool(process_count) as pool:
            arguments = (sys.argv[1], method, batch_size, manager.Barrier(process_count))
            results = pool.starmap_async(measure_gaps, [arguments] * process_count, chunksize=1)
            while not results.ready():
                subprocess.run(["sync", "--file-system", sys.argv[1]], check=True)
        gaps, cpu_seconds = map(statistics.fmean, zip(*results.get(), strict=True))
        print(f"{case} {method}: {gaps:.0%} gaps, {cpu_seconds * 1e6:.0f} us of CPU per file")
