"""The files by which a replaced gateway process, which still has clients, can be found.

Each is named after a PID, contains that process's RPC address, and is locked while it runs.
"""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path

from tenantshift.runtime.data_directory import create_directory

_DIRECTORY_NAME = "draining"


@contextlib.contextmanager
def mark_draining(data_directory: Path, rpc_address: str) -> Iterator[None]:
    directory = data_directory / _DIRECTORY_NAME
    create_directory(directory)
    running_pids = list_draining_processes(data_directory)
    for path in directory.iterdir():
        if path.name not in map(str, running_pids):
            path.unlink(missing_ok=True)
    path = directory / str(os.getpid())
    with path.open("w") as file:
        print(rpc_address, end="", file=file, flush=True)
        fcntl.flock(file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            path.unlink(missing_ok=True)


def list_draining_processes(data_directory: Path) -> dict[int, str]:
    """Return the RPC addresses by PID."""
    addresses = {}
    for path in (data_directory / _DIRECTORY_NAME).glob("[0-9]*"):
        with contextlib.suppress(OSError), path.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                addresses[int(path.name)] = file.read()
    return addresses
