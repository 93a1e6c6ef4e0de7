"""Network partitions and full disks for processes that share one machine. Requires root.

The packet filter rules and the mounts exist only in private namespaces, which the kernel removes
when the harness exits.
"""

import ctypes
import os
import subprocess
from collections.abc import Sequence

from tenantshift.verification.faults.partitions import PacketFilter
from tenantshift.verification.process import ClusterProcess

_CLONE_NEWNS = 0x0002_0000
_CLONE_NEWNET = 0x4000_0000


def enter_private_namespaces() -> None:
    """Call this before the cluster starts, and before this process has a second thread."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNS | _CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create network and mount namespaces")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Isolation(PacketFilter):
    """Also gives each of the stopped `processes` its own filesystem."""

    def __init__(self, processes: Sequence[ClusterProcess]) -> None:
        super().__init__(processes)
        self._mount_points = [process.data_directory for process in processes]
        for process in processes:
            snapshot = process.snapshot_disk()
            status = process.data_directory.stat()
            options = f"mode={status.st_mode & 0o777:o},uid={status.st_uid},gid={status.st_gid}"
            _mount_tmpfs(process, options)
            process.restore_disk(snapshot)

    def unmount_filesystems(self) -> None:
        subprocess.run(["umount", "--lazy", *self._mount_points], check=True)

    def fill_disk(self, process: ClusterProcess) -> None:
        """Shrinks the filesystem to the blocks that are in use."""
        with process.keep_paused():
            usage = os.statvfs(process.data_directory)
            _mount_tmpfs(process, f"remount,nr_blocks={max(usage.f_blocks - usage.f_bfree, 1)}")

    def free_disk(self, process: ClusterProcess) -> None:
        _mount_tmpfs(process, "remount,size=50%")


def _mount_tmpfs(process: ClusterProcess, options: str) -> None:
    argv = ["mount", "--types=tmpfs", f"--options={options}", "tmpfs", str(process.data_directory)]
    subprocess.run(argv, check=True)
