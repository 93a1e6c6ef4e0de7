"""The cores and the file system of some members: their roofline, and their use over time."""

import contextlib
import ctypes
import multiprocessing
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import psutil

SAMPLE_INTERVAL_SECONDS = 0.25
IMAGE_BYTES = 24 << 30
BYTES_PER_INODE = 8192
ROOFLINE_FILE_BYTES = 5000
ROOFLINE_FILES_PER_SYNC = 5000
ROOFLINE_FILE_COUNT = 200_000


class UsageSample(msgspec.Struct, array_like=True):
    time: float
    cpu_seconds: float
    inode_count: int


class Roofline(msgspec.Struct):
    """Sustained creation of synced files, with one process on each core."""

    files_per_second: float
    cpu_seconds_per_file: float


class MachineReport(msgspec.Struct):
    """`servers` has one entry for each member, and `copies` the members' copy directories."""

    servers: list[str]
    core_count: int
    roofline: Roofline | None
    samples: list[UsageSample]
    copies: list[str]


def run_program(*argv: object) -> None:
    subprocess.run(list(map(str, argv)), check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def mount_directory(mount_point: Path, *arguments: object) -> Iterator[None]:
    mount_point.mkdir(parents=True, exist_ok=True)
    run_program("mount", *arguments, mount_point)
    try:
        yield
    finally:
        run_program("umount", "--lazy", mount_point)


@contextlib.contextmanager
def mount_new_file_system(mount_point: Path) -> Iterator[None]:
    """Mounts journaled ext4 on a sparse file, which is freed by the unmount."""
    image = mount_point.with_suffix(".image")
    image.parent.mkdir(parents=True, exist_ok=True)
    run_program("truncate", "--size", IMAGE_BYTES, image)
    run_program("mkfs.ext4", "-q", "-m0", "-i", BYTES_PER_INODE, "-E", "lazy_itable_init=1", image)
    with mount_directory(mount_point, "-o", "loop,noinit_itable", image):
        image.unlink()
        yield


def _create_files(directory: Path, core: int, file_count: int) -> None:
    os.sched_setaffinity(0, [core])
    data = os.urandom(ROOFLINE_FILE_BYTES)
    for first_index in range(0, file_count, ROOFLINE_FILES_PER_SYNC):
        (subdirectory := directory / f"{core}-{first_index}").mkdir()
        parent = os.open(subdirectory, os.O_DIRECTORY)
        for index in range(min(ROOFLINE_FILES_PER_SYNC, file_count - first_index)):
            descriptor = os.open(str(index), os.O_CREAT | os.O_WRONLY, dir_fd=parent)
            os.write(descriptor, data)
            os.close(descriptor)
        ctypes.CDLL(None).syncfs(parent)
        os.close(parent)


class MachineMonitor:
    """Samples `cores`, and the file system of `directory`, which holds the data directories."""

    def __init__(self, servers: list[str], cores: list[int], directory: Path) -> None:
        self.cores, self.directory = cores, directory
        self._servers = servers
        self._roofline: Roofline | None = None
        self._samples: list[UsageSample] = []

    def _read_cpu_seconds(self) -> float:
        """Includes kernel threads and interrupts, and excludes steal."""
        times = psutil.cpu_times(percpu=True)
        selected = (times[core] for core in self.cores)
        return sum(
            item.user + item.nice + item.system + item.irq + item.softirq for item in selected
        )

    def measure_roofline(self, scale: float) -> None:
        """Uses a new file system at `directory`."""
        share = max(1, round(ROOFLINE_FILE_COUNT * min(scale, 1) / len(self.cores)))
        with (
            mount_new_file_system(self.directory),
            multiprocessing.get_context("fork").Pool(len(self.cores)) as pool,
        ):
            started_at, cpu_seconds = time.monotonic(), self._read_cpu_seconds()
            pool.starmap(_create_files, [(self.directory, core, share) for core in self.cores])
            pool.close()  # A worker inherits the SIGTERM handler, and can hang in `terminate`.
            pool.join()
            file_count = share * len(self.cores)
            self._roofline = Roofline(
                file_count / (time.monotonic() - started_at),
                (self._read_cpu_seconds() - cpu_seconds) / file_count,
            )

    @contextlib.contextmanager
    def keep_sampling(self) -> Iterator[None]:
        is_stopped = threading.Event()

        def run_sampling() -> None:
            while not is_stopped.wait(SAMPLE_INTERVAL_SECONDS):
                usage = os.statvfs(self.directory)
                inode_count = usage.f_files - usage.f_ffree
                self._samples.append(
                    UsageSample(time.time(), self._read_cpu_seconds(), inode_count)
                )

        threading.Thread(target=run_sampling, daemon=True).start()
        try:
            yield
        finally:
            is_stopped.set()

    def build_report(self) -> MachineReport:
        copies = [path.name for path in self.directory.glob("*/tenants/*")]
        return MachineReport(self._servers, len(self.cores), self._roofline, self._samples, copies)
