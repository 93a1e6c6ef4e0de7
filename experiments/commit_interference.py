"""Measures how the creation of files delays commits on journaled ext4 on a loop device.

Run `sudo python experiments/commit_interference.py DIRECTORY`. See journal/bulk-io.md.
"""

import ctypes
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

import psutil

CASE_SECONDS = 2.5
FILE_DATA = os.urandom(5000)
PROBE_INTERVAL_SECONDS = 0.005
CASES = [(0, 0), (1, 64), (1, 256), (1, 1024), (4, 64), (4, 256), (4, 1024), (4, 4096)]
"""The number of processes, and each one's files per `syncfs`."""


def run_program(*argv):
    return subprocess.check_output(list(map(str, argv)), text=True).strip()


def create_files(directory, files_per_sync):
    os.nice(10)
    directory.mkdir()
    parent, end = os.open(directory, os.O_DIRECTORY), time.monotonic() + CASE_SECONDS
    count = 0
    while time.monotonic() < end:
        for index in range(count, count + files_per_sync):
            descriptor = os.open(str(index), os.O_CREAT | os.O_WRONLY, dir_fd=parent)
            os.write(descriptor, FILE_DATA)
            os.close(descriptor)
        ctypes.CDLL(None).syncfs(parent)
        count += files_per_sync
    return count


def probe_commits(descriptor):
    """Return sorted latencies in ms, counted from the due time."""
    latencies, started_at = [], time.monotonic()
    while (
        due_at := started_at + len(latencies) * PROBE_INTERVAL_SECONDS
    ) < started_at + CASE_SECONDS:
        time.sleep(max(0, due_at - time.monotonic()))
        due_count = 1 + int((time.monotonic() - due_at) / PROBE_INTERVAL_SECONDS)
        os.pwrite(descriptor, b"x", 0)
        os.fdatasync(descriptor)
        delay = time.monotonic() - due_at
        latencies += [1000 * (delay - index * PROBE_INTERVAL_SECONDS) for index in range(due_count)]
    return sorted(latencies)


def get_cpu_seconds():
    times = psutil.cpu_times()
    return times.user + times.nice + times.system + times.softirq


def measure_cases(mount_point):
    with (mount_point / "wal").open("wb", buffering=0) as wal:
        wal.write(bytes(4096))
        for process_count, files_per_sync in CASES:
            names = (f"{process_count}-{files_per_sync}-{index}" for index in range(process_count))
            with multiprocessing.Pool(4) as pool:
                started_at, cpu_seconds = time.monotonic(), get_cpu_seconds()
                arguments = [(mount_point / name, files_per_sync) for name in names]
                counts = pool.starmap_async(create_files, arguments)
                latencies = probe_commits(wal.fileno())
                count = sum(counts.get())
            cost = (get_cpu_seconds() - cpu_seconds) / count * 1e6 if count else 0
            p50, p90, p99 = (latencies[len(latencies) * rank // 100] for rank in (50, 90, 99))
            print(
                f"{process_count}x{files_per_sync}: {count / (time.monotonic() - started_at):.0f} "
                f"files/s, {cost:.0f} us each, commits {p50:.1f} {p90:.1f} {p99:.1f} ms",
                flush=True,
            )


def main():
    image, mount_point = Path(sys.argv[1], "image"), Path(sys.argv[1], "mount")
    mount_point.mkdir(parents=True, exist_ok=True)
    for direct_io in ("off", "on"):
        print(f"{direct_io=}")
        run_program("truncate", "--size", "24G", image)
        run_program("mkfs.ext4", "-q", "-i", 8192, "-E", "lazy_itable_init=1", image)
        run_program("mount", "-o", "loop,noinit_itable", image, mount_point)
        try:
            device = run_program("findmnt", "--noheadings", "--output", "SOURCE", mount_point)
            run_program("losetup", f"--direct-io={direct_io}", device)
            measure_cases(mount_point)
        finally:
            run_program("umount", mount_point)
            image.unlink()


if __name__ == "__main__":
    main()
