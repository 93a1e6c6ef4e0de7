"""Mounts file systems, which needs root."""

import contextlib
import os
import subprocess


def run_program(*argv):
    subprocess.run(list(map(str, argv)), check=True)


@contextlib.contextmanager
def mount_file_system(directory, *arguments):
    directory.mkdir(parents=True, exist_ok=True)
    run_program("mount", *arguments, directory)
    try:
        yield
    finally:
        run_program("umount", "--lazy", directory)


@contextlib.contextmanager
def mount_data_directory(cluster, process_name):
    """Gives a process of a cluster that has not started its own file system, and yields it."""
    directory = cluster.state_directory / "data" / process_name
    with mount_file_system(directory, "--types=tmpfs", "--options=size=1g,mode=700", "tmpfs"):
        yield directory


def limit_free_space(directory, free_bytes):
    """Resizes the tmpfs at `directory`. At least 1 MiB stays free."""
    status = os.statvfs(directory)
    size_bytes = (status.f_blocks - status.f_bfree) * status.f_frsize + max(free_bytes, 1 << 20)
    run_program("mount", f"--options=remount,size={size_bytes}", directory)
