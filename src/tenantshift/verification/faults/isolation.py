"""Network partitions and full disks for processes that share one machine. Requires root.

The packet filter rules and the mounts exist only in private namespaces, which the kernel removes
when the harness exits.
"""

import ctypes
import os
import subprocess
from collections.abc import Sequence

from tenantshift.verification.process import ClusterProcess

_CLONE_NEWNS = 0x0002_0000
_CLONE_NEWNET = 0x4000_0000
_FIRST_GROUP_ID = 61_000


def enter_private_namespaces() -> None:
    """Call this before the cluster starts, and before this process has a second thread."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNS | _CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create network and mount namespaces")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Isolation:
    """Gives each of at most 32 stopped processes its own filesystem and group ID.

    All traffic is on the loopback interface, so addresses do not identify a process. Instead each
    connection's mark has one bit set for the group of the socket at either end.
    """

    def __init__(self, processes: Sequence[ClusterProcess]) -> None:
        self._mount_points = [process.data_directory for process in processes]
        self._indexes = {process.name: index for index, process in enumerate(processes)}
        _apply_filter_commands(
            "add table ip faults",
            "add chain ip faults marks { type filter hook output priority 0; }",
            "add chain ip faults drops { type filter hook input priority 0; }",
            *(
                f"add rule ip faults marks meta skgid {self.get_group_id(process)} "
                f"meta mark set {1 << index} ct mark set ct mark or {1 << index}"
                for index, process in enumerate(processes)
            ),
        )
        for process in processes:
            snapshot = process.snapshot_disk()
            status = process.data_directory.stat()
            options = f"mode={status.st_mode & 0o777:o},uid={status.st_uid},gid={status.st_gid}"
            _mount_tmpfs(process, options)
            process.restore_disk(snapshot)

    def unmount_filesystems(self) -> None:
        subprocess.run(["umount", "--lazy", *self._mount_points], check=True)

    def get_group_id(self, process: ClusterProcess) -> int:
        return _FIRST_GROUP_ID + self._indexes[process.name]

    def partition_process(self, process: ClusterProcess, is_one_way: bool) -> None:
        """Drops what `process` sends and, unless `is_one_way`, what it would receive."""
        mark = "meta mark" if is_one_way else "ct mark"
        bit = 1 << self._indexes[process.name]
        _apply_filter_commands(f"add rule ip faults drops {mark} and {bit} != 0 drop")

    def heal_partitions(self) -> None:
        _apply_filter_commands("flush chain ip faults drops")

    def fill_disk(self, process: ClusterProcess) -> None:
        """Shrinks the filesystem to the blocks that are in use."""
        with process.keep_paused():
            usage = os.statvfs(process.data_directory)
            _mount_tmpfs(process, f"remount,nr_blocks={max(usage.f_blocks - usage.f_bfree, 1)}")

    def free_disk(self, process: ClusterProcess) -> None:
        _mount_tmpfs(process, "remount,size=50%")


def _apply_filter_commands(*commands: str) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands), text=True, check=True)


def _mount_tmpfs(process: ClusterProcess, options: str) -> None:
    argv = ["mount", "--types=tmpfs", f"--options={options}", "tmpfs", str(process.data_directory)]
    subprocess.run(argv, check=True)
