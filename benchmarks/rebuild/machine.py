"""The cores and the file system of some members: their roofline, and their use over time."""

import contextlib
import ctypes
import multiprocessing
import os
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import psutil

from benchmarks.rebuild.neighbour import run_neighbours
from tenantshift.verification.process import ClusterProcess

SAMPLE_INTERVAL_SECONDS = 0.25
SAMPLES_PER_PROCESS_SAMPLE = 8
IMAGE_BYTES = 24 << 30
BYTES_PER_INODE = 8192
ROOFLINE_FILE_BYTES = 5000
ROOFLINE_FILES_PER_SYNC = 5000
ROOFLINE_FILE_COUNT = 200_000


class UsageSample(msgspec.Struct, array_like=True):
    time: float
    cpu_seconds: float
    inode_count: int


class ProcessSample(msgspec.Struct, array_like=True):
    """CPU seconds of the members, of their descendants, and that the hypervisor withheld."""

    time: float
    member_seconds: float = 0.0
    worker_user_seconds: float = 0.0
    worker_system_seconds: float = 0.0
    steal_seconds: float = 0.0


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
    process_samples: list[ProcessSample] = []
    neighbour_roofline: Roofline | None = None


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
def mount_new_file_system(mount_point: Path, image_bytes: int = IMAGE_BYTES) -> Iterator[None]:
    """Mounts journaled ext4 on a sparse file, which is freed by the unmount.

    Without direct I/O, each byte would be cached twice, and each commit's flush would wait for
    all bulk data in the second cache.
    """
    image = mount_point.with_suffix(".image")
    image.parent.mkdir(parents=True, exist_ok=True)
    run_program("truncate", "--size", image_bytes, image)
    run_program("mkfs.ext4", "-q", "-m0", "-i", BYTES_PER_INODE, "-E", "lazy_itable_init=1", image)
    with mount_directory(mount_point, "-o", "loop,noinit_itable", image):
        device = subprocess.check_output(["findmnt", "-no", "SOURCE", mount_point], text=True)
        run_program("losetup", "--direct-io=on", device.strip())
        image.unlink()
        yield


def _create_files(directory: Path, core: int, file_count: int, file_bytes: int) -> None:
    os.sched_setaffinity(0, [core])
    data = os.urandom(file_bytes)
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

    def __init__(
        self, servers: list[str], cores: list[int], directory: Path, neighbour: str | None
    ) -> None:
        self.servers, self.cores, self.directory = servers, cores, directory
        self._neighbour = neighbour
        self._roofline: Roofline | None = None
        self._neighbour_roofline: Roofline | None = None
        self._samples: list[UsageSample] = []
        self._process_samples: list[ProcessSample] = []

    def _read_cpu_seconds(self) -> float:
        """Includes kernel threads and interrupts, and excludes steal."""
        times = psutil.cpu_times(percpu=True)
        selected = (times[core] for core in self.cores)
        return sum(
            item.user + item.nice + item.system + item.irq + item.softirq for item in selected
        )

    def _sample_processes(self, members: Sequence[ClusterProcess]) -> ProcessSample:
        core_times = psutil.cpu_times(percpu=True)
        sample = ProcessSample(time.time())
        sample.steal_seconds = sum(core_times[core].steal for core in self.cores)
        for member in members:
            for index, process in enumerate(member.list_process_tree()):
                with contextlib.suppress(psutil.NoSuchProcess):
                    times = process.cpu_times()
                    sample.worker_user_seconds += times.children_user
                    sample.worker_system_seconds += times.children_system
                    if index == 0:
                        sample.member_seconds += times.user + times.system
                    else:
                        sample.worker_user_seconds += times.user
                        sample.worker_system_seconds += times.system
        return sample

    def measure_roofline(self, scale: float, file_bytes: int = ROOFLINE_FILE_BYTES) -> None:
        """Uses a new file system at `directory`. With a neighbour, also measures beside it."""
        self._roofline = self._measure_creation(scale, file_bytes, None)
        if self._neighbour:
            self._neighbour_roofline = self._measure_creation(scale, file_bytes, self._neighbour)

    def _measure_creation(self, scale: float, file_bytes: int, neighbour: str | None) -> Roofline:
        share = max(1, round(ROOFLINE_FILE_COUNT * min(scale, 1) / len(self.cores)))
        with (
            mount_new_file_system(self.directory),
            run_neighbours(neighbour, self.directory, self.cores),
            multiprocessing.get_context("fork").Pool(len(self.cores)) as pool,
        ):
            started_at, cpu_seconds = time.monotonic(), self._read_cpu_seconds()
            pool.starmap(
                _create_files, [(self.directory, core, share, file_bytes) for core in self.cores]
            )
            pool.close()  # A worker inherits the SIGTERM handler, and can hang in `terminate`.
            pool.join()
            file_count = share * len(self.cores)
            return Roofline(
                file_count / (time.monotonic() - started_at),
                (self._read_cpu_seconds() - cpu_seconds) / file_count,
            )

    @contextlib.contextmanager
    def keep_sampling(self, members: Sequence[ClusterProcess]) -> Iterator[None]:
        """Also runs the neighbour."""
        is_stopped = threading.Event()

        def run_sampling() -> None:
            while not is_stopped.wait(SAMPLE_INTERVAL_SECONDS):
                usage = os.statvfs(self.directory)
                inode_count = usage.f_files - usage.f_ffree
                self._samples.append(
                    UsageSample(time.time(), self._read_cpu_seconds(), inode_count)
                )
                if len(self._samples) % SAMPLES_PER_PROCESS_SAMPLE == 1:
                    self._process_samples.append(self._sample_processes(members))

        with run_neighbours(self._neighbour, self.directory, self.cores):
            threading.Thread(target=run_sampling, daemon=True).start()
            try:
                yield
            finally:
                is_stopped.set()

    def build_report(self) -> MachineReport:
        copies = [path.name for path in self.directory.glob("*/tenants/*")]
        return MachineReport(
            self.servers,
            len(self.cores),
            self._roofline,
            self._samples,
            copies,
            self._process_samples,
            self._neighbour_roofline,
        )
