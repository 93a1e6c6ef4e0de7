"""Saturates the CPUs of this process's affinity mask, and the disk of a directory."""

import contextlib
import multiprocessing
import os
from collections.abc import Iterator
from pathlib import Path

WRITE_BYTES = 1 << 20


def _consume_cpu() -> None:
    os.setsid()  # The scheduler may share the CPU by session, and each fleet process has its own.
    while True:
        pass


def _write_synchronously(path: Path) -> None:
    data = os.urandom(WRITE_BYTES)
    with path.open("wb", buffering=0) as file:
        while True:
            os.pwrite(file.fileno(), data, 0)
            os.fsync(file.fileno())


@contextlib.contextmanager
def overload_machine(directory: Path, cpu_count: int, writer_count: int) -> Iterator[None]:
    """Runs `cpu_count` busy loops, and `writer_count` loops of synchronous writes."""
    create_process = multiprocessing.get_context("spawn").Process
    processes = [create_process(target=_consume_cpu, daemon=True) for _ in range(cpu_count)]
    processes += [
        create_process(target=_write_synchronously, args=[directory / f"load-{index}"], daemon=True)
        for index in range(writer_count)
    ]
    with contextlib.ExitStack() as cleanup:
        for process in processes:
            process.start()
            cleanup.callback(process.kill)
        yield
