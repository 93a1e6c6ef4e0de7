"""The drain that an operator would script: for each tenant, copy, sync, then `rm -r`.

It neither verifies the copy nor carries over concurrent writes, so it does less than a move.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from benchmarks.peers.roofline import connect_over_tcp, sync_file_system

BATCH_DELAY_SECONDS = 0.01
FILES_PER_TAR_RECORD = 2  # A record has 10 KiB, and the benchmark's files about 5 KB.


@dataclass(frozen=True)
class ScriptedPeer:
    """With `batch_file_count`, tar and rm sync and sleep after each batch of that many files."""

    tool: str
    concurrency: int
    batch_file_count: int | None = None

    def __str__(self) -> str:
        throttle = f", batches of {self.batch_file_count}" if self.batch_file_count else ""
        return f"{self.tool} x{self.concurrency}{throttle}"

    def drain_tenants(self, sources: list[Path], target: Path) -> None:
        with ThreadPoolExecutor(self.concurrency) as executor:
            list(executor.map(lambda source: self._move_tenant(source, target), sources))

    def _move_tenant(self, source: Path, target: Path) -> None:
        if self.tool == "rsync":
            subprocess.run(["rsync", "-a", "--whole-file", "--inplace", source, target], check=True)
        else:
            self._copy_with_tar(source, target)
        sync_file_system(target)
        if self.batch_file_count:
            delete_batch = f'rm -- "$@"; sync -f .; sleep {BATCH_DELAY_SECONDS}'
            script = f"ls | xargs -n {self.batch_file_count} sh -c '{delete_batch}' sh"
            subprocess.run(["sh", "-c", script], cwd=source, check=True)
        subprocess.run(["rm", "-r", source], check=True)

    def _copy_with_tar(self, source: Path, target: Path) -> None:
        extract = ["tar", "--extract"]
        if self.batch_file_count:
            extract.append(f"--checkpoint={self.batch_file_count // FILES_PER_TAR_RECORD}")
            extract.append(f"--checkpoint-action=exec=sync -f .; sleep {BATCH_DELAY_SECONDS}")
        sender, receiver = connect_over_tcp()
        with sender, receiver:
            processes = [
                subprocess.Popen(
                    ["tar", "--create", source.name], cwd=source.parent, stdout=sender
                ),
                subprocess.Popen(extract, cwd=target, stdin=receiver),
            ]
        for process in processes:
            if process.wait():
                raise subprocess.CalledProcessError(process.returncode, process.args)
