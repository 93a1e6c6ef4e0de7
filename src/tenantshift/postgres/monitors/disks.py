"""The free disk space of a PostgreSQL instance, measured through SQL."""

import re
from typing import NamedTuple

from tenantshift.handoff.disk_space import DiskSpace
from tenantshift.postgres.sql.session import SqlError, SqlSession

MIN_SLACK_BYTES = 64 << 20
"""PostgreSQL stops if it cannot create a WAL segment."""
WAL_BYTES_PER_IMPORTED_BYTE = 1.25

# SQL has no function for free space. Overwriting one file needs no new block, no transaction ID
# and no primary.
_OUTPUT_PATH = "pg_stat_tmp/tenantshift_disk_space"
_RUN_DF = f"COPY (SELECT WHERE false) TO PROGRAM 'df -Pk . pg_wal/. 1<>{_OUTPUT_PATH}'"
# `max_wal_size` is a soft limit, so some growth is always expected.
_READ_QUERY = f"""
SELECT pg_read_file('{_OUTPUT_PATH}'), greatest(
    max_bytes + pg_size_bytes(current_setting('wal_keep_size'))
        - (SELECT coalesce(sum(size), 0) FROM pg_ls_waldir()),
    max_bytes / 4)::bigint
FROM pg_size_bytes(current_setting('max_wal_size')) max_bytes
"""
_DF_LINE = re.compile(r"\s(\d+)\s+\d+\s+(-?\d+)\s+\S+\s+(/.*)")


class InstanceDisks(NamedTuple):
    data: DiskSpace
    wal: DiskSpace | None  # None: on the same file system as the data
    max_wal_growth_bytes: int  # until checkpoints recycle segments

    def list_disks(self) -> list[DiskSpace]:
        return [self.data, self.wal] if self.wal else [self.data]

    def compute_import_capacity(self) -> int:
        """Return the bytes of tenant data that fit, with the WAL that importing them writes."""
        free_bytes, growth_bytes = self.data.usable_bytes, self.max_wal_growth_bytes
        if self.wal is None:
            return int(
                max(free_bytes / (1 + WAL_BYTES_PER_IMPORTED_BYTE), free_bytes - growth_bytes)
            )
        if self.wal.usable_bytes >= growth_bytes:
            return free_bytes
        return int(min(free_bytes, self.wal.usable_bytes / WAL_BYTES_PER_IMPORTED_BYTE))


async def measure_disks(session: SqlSession) -> InstanceDisks:
    """Raise `SqlError` if the instance cannot run `df`."""
    instance = f"PostgreSQL at {session.info.host}:{session.info.port}"  # Fails once it is closed.
    if not session.is_superuser:
        raise SqlError("only a superuser can run df")
    await session.execute(_RUN_DF)
    ((output, growth_bytes),) = await session.fetch_rows(_READ_QUERY)
    return parse_disks(instance, output, growth_bytes)


def parse_disks(instance: str, df_output: str, max_wal_growth_bytes: int) -> InstanceDisks:
    disks = [
        DiskSpace(
            f"{instance} ({mount_point})",
            int(total_kib) << 10,
            max(int(free_kib), 0) << 10,
            MIN_SLACK_BYTES,
        )
        for total_kib, free_kib, mount_point in _DF_LINE.findall(df_output)
    ]
    if len(disks) < 2 or not (disks[0].total_bytes and disks[1].total_bytes):
        raise SqlError(f"df on {instance} reported no sizes: {df_output!r}")
    data, wal = disks[:2]
    return InstanceDisks(data, None if wal.location == data.location else wal, max_wal_growth_bytes)
