"""Measures which step of a commit the creation of files delays, on journaled ext4 on a loop device.

Run `sudo taskset -c 0-3 python experiments/commit_interference.py DIRECTORY CASE...`. A case is
`DEVICE,PROCESS_COUNT,FILES_PER_SYNC,SCHEDULING`, as in `direct,4,256,nice`. See
journal/design/pacing.md.
"""

import ctypes
import multiprocessing
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

import psutil

CASE_SECONDS = 3.0
FILE_DATA = os.urandom(5000)
PROBE_INTERVAL_SECONDS = 0.005
SCHED_SETATTR = 314  # on x86-64
LONG_SLICE_NANOSECONDS = 100_000_000


def run_program(*argv):
    return subprocess.check_output(list(map(str, argv)), text=True).strip()


def set_scheduling(scheduling):
    os.nice(10)
    if "session" in scheduling:
        os.setsid()
        with open("/proc/self/autogroup", "r+b", buffering=0) as autogroup:
            autogroup.write(b"10")
    if "idle" in scheduling:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    if "slice" in scheduling:
        fields = 48, os.SCHED_BATCH, 0, 10, 0, LONG_SLICE_NANOSECONDS, 0, 0
        ctypes.CDLL(None).syscall(SCHED_SETATTR, 0, struct.pack("IIQiIQQQ", *fields), 0)


def create_files(directory, files_per_sync, scheduling):
    set_scheduling(scheduling)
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
    """Return the seconds of each step. A stall counts once for each commit that it would delay."""
    steps, end = {"wakeup": [], "write": [], "sync": [], "all": []}, time.monotonic() + CASE_SECONDS
    while (due_at := time.monotonic() + PROBE_INTERVAL_SECONDS) < end:
        time.sleep(PROBE_INTERVAL_SECONDS)
        woken_at = time.monotonic()
        os.pwrite(descriptor, b"x", 0)
        written_at = time.monotonic()
        os.fdatasync(descriptor)
        synced_at = time.monotonic()
        durations = woken_at - due_at, written_at - woken_at, synced_at - written_at
        for samples, seconds in zip(steps.values(), [*durations, sum(durations)], strict=True):
            samples += [seconds] * (1 + int(seconds / PROBE_INTERVAL_SECONDS))
    return steps


def get_cpu_seconds():
    times = psutil.cpu_times(percpu=True)
    selected = [times[core] for core in os.sched_getaffinity(0)]
    return sum(item.user + item.nice + item.system + item.softirq for item in selected)


def measure_case(mount_point, process_count, files_per_sync, scheduling):
    with (mount_point / "wal").open("wb", buffering=0) as wal:
        wal.write(bytes(4096))
        os.fsync(wal.fileno())
        with multiprocessing.Pool(max(1, process_count)) as pool:
            started_at, cpu_seconds = time.monotonic(), get_cpu_seconds()
            directories = (mount_point / str(index) for index in range(process_count))
            arguments = [(directory, files_per_sync, scheduling) for directory in directories]
            counts = pool.starmap_async(create_files, arguments)
            steps = probe_commits(wal.fileno())
            count = sum(counts.get())
    cost = (get_cpu_seconds() - cpu_seconds) / count * 1e6 if count else 0
    percentiles = (
        f"{name} "
        + "/".join(f"{1000 * sorted(item)[len(item) * rank // 100]:.1f}" for rank in (50, 90, 99))
        for name, item in steps.items()
    )
    rate = count / (time.monotonic() - started_at)
    return f"{rate:.0f} files/s, {cost:.0f} us each; ms p50/p90/p99: {', '.join(percentiles)}"


def main():
    image, mount_point = Path(sys.argv[1], "image"), Path(sys.argv[1], "mount")
    mount_point.mkdir(parents=True, exist_ok=True)
    for case in sys.argv[2:]:
        device_kind, process_count, files_per_sync, scheduling = case.split(",")
        run_program("truncate", "--size", "24G", image)
        run_program("mkfs.ext4", "-q", "-i", 8192, "-E", "lazy_itable_init=1", image)
        run_program("mount", "-o", "loop,noinit_itable", image, mount_point)
        try:
            if device_kind == "direct":
                device = run_program("findmnt", "--noheadings", "--output", "SOURCE", mount_point)
                run_program("losetup", "--direct-io=on", device)
            result = measure_case(mount_point, int(process_count), int(files_per_sync), scheduling)
            print(f"{case}: {result}", flush=True)
        finally:
            run_program("umount", mount_point)
            image.unlink()


if __name__ == "__main__":
    main()
