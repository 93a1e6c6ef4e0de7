"""Other programs that compete with the members for a machine's disk or cores."""

import contextlib
import multiprocessing
import os
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

NEIGHBOUR_KINDS = ("disk", "cpu")
OVERWRITTEN_BYTES = 32 << 20
WRITE_INTERVAL_SECONDS = 0.1


def _run_neighbour(kind: str, directory: Path, cores: list[int]) -> None:
    """`disk` overwrites and syncs one file, and `cpu` keeps one core busy."""
    parent_id = os.getppid()
    os.setsid()  # With autogroups, a session has its own share of the CPU time.
    os.sched_setaffinity(0, cores)
    data = os.urandom(OVERWRITTEN_BYTES)
    with tempfile.TemporaryFile(dir=directory) as file:
        while os.getppid() == parent_id:
            if kind == "disk":
                os.pwrite(file.fileno(), data, 0)
                os.fsync(file.fileno())
                time.sleep(WRITE_INTERVAL_SECONDS)


@contextlib.contextmanager
def run_neighbours(kind: str | None, directory: Path, cores: list[int]) -> Iterator[None]:
    """Runs one `disk` process, or one `cpu` process for every two of `cores`."""
    process_count = {None: 0, "disk": 1, "cpu": max(1, len(cores) // 2)}[kind]
    context = multiprocessing.get_context("fork")
    with contextlib.ExitStack() as stack:
        for _ in range(process_count):
            process = context.Process(target=_run_neighbour, args=(kind, directory, cores))
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        yield
