"""Gives PostgreSQL instances disks that really lose their unsynced writes. This needs root."""

import contextlib
import fcntl
import os
import struct
import subprocess

from tenantshift.verification.polling import wait_until
from tests.support.mounts import mount_file_system, run_program

_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2
_MOUNT_OPTIONS = "--options=loop,commit=600"


def _get_image(data_directory):
    return data_directory.with_name(f"{data_directory.name}.img")


@contextlib.contextmanager
def mount_volatile_disks(cluster, instance_names):
    """Enter this before the cluster starts."""
    with contextlib.ExitStack() as cleanup:
        for name in instance_names:
            directory = cluster.state_directory / "data" / name
            directory.mkdir(parents=True)
            run_program("mkfs.ext4", "-q", _get_image(directory), "2G")
            cleanup.enter_context(
                mount_file_system(directory, _MOUNT_OPTIONS, _get_image(directory))
            )
            (directory / "lost+found").rmdir()
        yield


def cut_power(*instances):
    """Kills `instances` at one instant, and discards what their file systems have not synced."""
    for instance in instances:
        instance.pause()
    for instance in instances:
        descriptor = os.open(instance.data_directory, os.O_DIRECTORY)
        fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    for instance in instances:
        instance.kill_process_tree()
    for directory in (instance.data_directory for instance in instances):
        wait_until(lambda d=directory: _try_unmount(d), f"{directory} is unmounted")
        run_program("mount", _MOUNT_OPTIONS, _get_image(directory), directory)


def _try_unmount(directory):
    return subprocess.run(["umount", directory], capture_output=True, check=False).returncode == 0
