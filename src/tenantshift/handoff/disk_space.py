"""How much of a file system imports may use. Both drivers apply the same slack."""

import os
from pathlib import Path
from typing import NamedTuple

from tenantshift.protocol.problems import Problem

SMALL_DISK_SLACK_FRACTION = 0.05
MAX_SMALL_DISK_SLACK_BYTES = 1 << 30
LARGE_DISK_SLACK_FRACTION = 0.01
MIN_SLACK_BYTES = 4 << 20
MIN_FREE_INODE_COUNT = 64


class DiskSpace(NamedTuple):
    location: str  # names the process and directory in messages
    total_bytes: int
    free_bytes: int
    min_slack_bytes: int = MIN_SLACK_BYTES

    @property
    def slack_bytes(self) -> int:
        """The space that is left to the writes of resident tenants."""
        small = min(self.total_bytes * SMALL_DISK_SLACK_FRACTION, MAX_SMALL_DISK_SLACK_BYTES)
        return int(max(self.min_slack_bytes, small, self.total_bytes * LARGE_DISK_SLACK_FRACTION))

    @property
    def usable_bytes(self) -> int:
        return max(self.free_bytes - self.slack_bytes, 0)

    @property
    def is_exhausted(self) -> bool:
        """Whether running imports must end, because half of the slack is used."""
        return self.free_bytes < self.slack_bytes / 2

    def list_problems(self) -> list[Problem]:
        if self.usable_bytes:
            return []
        message = (
            f"the disk of {self.location} is full: {self.free_bytes >> 20:,} of "
            f"{self.total_bytes >> 20:,} MiB are free, "
            f"and the slack is {self.slack_bytes >> 20:,} MiB"
        )
        next_step = "add disk space, or move tenants off the server"
        return [
            Problem(
                kind="disk_full",
                message=message,
                next_step=next_step,
                is_critical=self.is_exhausted,
            )
        ]


def measure_disk_space(process: str, directory: Path) -> DiskSpace | None:
    """A file system without free inodes counts as full. Return None while `directory` is absent."""
    try:
        status = os.statvfs(directory)
    except OSError:
        return None
    has_inodes = not status.f_files or status.f_favail >= MIN_FREE_INODE_COUNT
    total_bytes, free_bytes = status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize
    if not total_bytes:  # It has no size limit.
        return None
    location = f"{process} ({directory}{'' if has_inodes else ', no free inodes'})"
    return DiskSpace(location, total_bytes, free_bytes * has_inodes)
