"""Mounts file systems, which needs root."""

import contextlib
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
