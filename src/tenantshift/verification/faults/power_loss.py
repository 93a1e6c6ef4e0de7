"""Disks that really lose their unsynced writes: ext4 on loop devices. Requires root."""

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path

from tenantshift.verification.polling import wait_until
from tenantshift.verification.process import ClusterProcess

_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2
_IMAGE_SIZE = "8G"  # The file is sparse.


def _get_image(directory: Path) -> Path:
    return directory.with_name(f"{directory.name}.img")


def _mount_image(directory: Path) -> None:
    """Uses a new device, because another mount namespace can keep the old file system alive."""
    argv = ["losetup", "--find", "--show", str(_get_image(directory))]
    device = subprocess.check_output(argv, text=True).strip()
    try:
        subprocess.run(["mount", "--options=discard,commit=600", device, directory], check=True)
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)  # effective at the unmount


def _try_unmount(directory: Path) -> bool:
    return subprocess.run(["umount", directory], capture_output=True, check=False).returncode == 0


@contextlib.contextmanager
def mount_volatile_disks(state_directory: Path, process_names: Iterable[str]) -> Iterator[None]:
    """Enter this before the cluster's first start."""
    with contextlib.ExitStack() as cleanup:
        for name in process_names:
            directory = state_directory / "data" / name
            directory.mkdir(parents=True)
            _get_image(directory).touch()
            subprocess.run(["mkfs.ext4", "-q", _get_image(directory), _IMAGE_SIZE], check=True)
            _mount_image(directory)
            cleanup.callback(subprocess.check_call, ["umount", "--lazy", str(directory)])
            (directory / "lost+found").rmdir()
        yield


def cut_power(*processes: ClusterProcess) -> None:
    """Kills `processes` at one instant, and discards what their file systems have not synced."""
    for process in processes:
        process.pause()
    for process in processes:
        descriptor = os.open(process.data_directory, os.O_DIRECTORY)
        fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    for process in processes:
        process.kill_process_tree()
    for directory in (process.data_directory for process in processes):
        wait_until(partial(_try_unmount, directory), f"{directory} is unmounted")
        _mount_image(directory)
