"""The hardware limits of a move: bare system calls on the same files, and a minimal cutover."""

import multiprocessing
import os
import socket
import subprocess
import time
from pathlib import Path

from tenantshift.verification.guards import Distribution, summarize_durations

CUTOVER_STEP_COUNT = 3  # prepare, handoff and activation: one message and one commit each
CUTOVER_SAMPLE_COUNT = 500


def sync_file_system(directory: Path) -> None:
    subprocess.run(["sync", "--file-system", directory], check=True)


def connect_over_tcp() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def read_files(directory: Path) -> None:
    os.chdir(directory)
    for name in os.listdir():
        with open(name, "rb", buffering=0) as file:
            file.read()


def copy_files(directories: tuple[Path, Path]) -> None:
    source, target = directories
    target.mkdir()
    os.chdir(source)
    target_descriptor = os.open(target, os.O_DIRECTORY)
    for name in os.listdir():
        descriptor = os.open(name, os.O_WRONLY | os.O_CREAT, dir_fd=target_descriptor)
        with open(name, "rb", buffering=0) as file:
            os.write(descriptor, file.read())
        os.close(descriptor)
    os.close(target_descriptor)


def unlink_files(directory: Path) -> None:
    os.chdir(directory)
    for entry in sorted(os.scandir(), key=os.DirEntry.inode):
        os.unlink(entry.name)
    directory.rmdir()


def measure_file_phases(sources: list[Path], target: Path, process_count: int) -> dict[str, float]:
    """Moves `sources` into `target` one phase at a time. Returns the seconds of each phase."""
    pairs = [(source, target / source.name) for source in sources]
    durations = {}
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        phases = {
            "read": lambda: pool.map(read_files, sources, chunksize=1),
            "create": lambda: pool.map(copy_files, pairs, chunksize=1),
            "sync": lambda: sync_file_system(target),
            "unlink": lambda: pool.map(unlink_files, sources, chunksize=1),
        }
        for name, run_phase in phases.items():
            started_at = time.monotonic()
            run_phase()
            durations[name] = time.monotonic() - started_at
    return durations


def commit_and_reply(connection: socket.socket, path: Path) -> None:
    with path.open("wb", buffering=0) as log:
        while connection.recv(1) == b"c":
            os.pwrite(log.fileno(), bytes(256), 0)
            os.fdatasync(log.fileno())
            connection.send(b"r")


def measure_cutover_floor(directory: Path) -> Distribution:
    client, server = connect_over_tcp()
    arguments = (server, directory / "cutover-log")
    process = multiprocessing.get_context("fork").Process(target=commit_and_reply, args=arguments)
    process.start()
    durations = []
    with client, server:
        for _ in range(CUTOVER_SAMPLE_COUNT):
            started_at = time.monotonic()
            for _ in range(CUTOVER_STEP_COUNT):
                client.send(b"c")
                client.recv(1)
            durations.append(time.monotonic() - started_at)
        client.send(b"q")
    process.join()
    return summarize_durations(durations)
