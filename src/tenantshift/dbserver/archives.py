"""Sets a data directory's contents aside, in a tar file inside that directory.

One file fits in the margin of the file budget, and needs no other file system.
"""

import asyncio
import itertools
import tarfile
from collections.abc import Collection, Iterable, Iterator

from tenantshift.dbserver.disk import Disk, open_descriptor
from tenantshift.dbserver.tables.manifest import get_copy_directory, list_copy_directories
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.problems import Problem

ARCHIVE_PREFIX = "set-aside-"
MAX_ARCHIVE_COUNT = 2  # `SERVER_FOOTPRINT` includes them
_TEMPORARY_PATH = "archive.next"
_CHUNK_BYTES = 4 << 20


def list_archives(disk: Disk) -> list[str]:
    return sorted(name for name in disk.list_directory(".") if name.startswith(ARCHIVE_PREFIX))


def build_archive_problem(member: str, path: str) -> Problem:
    return Problem(
        kind="data_set_aside",
        message=f"member {member} has set aside data that its server no longer has, in {path}",
        next_step="extract what you need, then delete that file from the member's data directory",
        subject=member,
    )


async def write_archive(disk: Disk, description: str, root_files: Collection[str]) -> None:
    """Durably store `root_files` and every copy in an archive, named after `description`."""
    archives = list_archives(disk)
    if len(archives) >= MAX_ARCHIVE_COUNT:
        raise RefusedError(
            f"the data directory must be set aside, but it has {len(archives)} archives already; "
            f"move or delete {archives[0]}"
        )
    names = (f"{ARCHIVE_PREFIX}{number}-{description}.tar" for number in itertools.count(1))
    path = next(name for name in names if name not in archives)
    try:
        with open_descriptor(disk, _TEMPORARY_PATH, create=True) as descriptor:
            await _write_entries(disk, descriptor, _iterate_files(disk, root_files))
        await disk.sync_paths([_TEMPORARY_PATH])
    except OSError as error:
        await disk.remove_files([_TEMPORARY_PATH])
        raise RefusedError(
            f"the data directory cannot be set aside ({error}); free as much space as it uses, or "
            "move it away and restart the member"
        ) from None
    reach_failpoint("member.before_rename_archive")
    disk.rename_file(_TEMPORARY_PATH, path)
    await disk.sync_paths(["."])


async def _write_entries(disk: Disk, descriptor: int, paths: Iterable[str]) -> None:
    disk.truncate_file(descriptor, 0)  # Gaps then read as the zeros that pad each entry.
    offset = 0
    for path in paths:
        entry = tarfile.TarInfo(path)
        if path.endswith("/"):
            entry.type, entry.mode = tarfile.DIRTYPE, 0o755
        else:
            with open_descriptor(disk, path) as source:
                entry.size = disk.get_file_size(source)
        header = entry.tobuf()
        disk.write_at(descriptor, offset, header)
        offset += len(header)
        for start in range(0, entry.size, _CHUNK_BYTES):
            (chunk,) = await disk.read_ranges([(path, start, _CHUNK_BYTES)])
            disk.write_at(descriptor, offset + start, chunk)
        offset += entry.size + -entry.size % tarfile.BLOCKSIZE
        await asyncio.sleep(0)
    disk.write_at(descriptor, offset, bytes(2 * tarfile.BLOCKSIZE))


def _iterate_files(disk: Disk, root_files: Collection[str]) -> Iterator[str]:
    yield from (name for name in disk.list_directory(".") if name in root_files)
    for directory in map(get_copy_directory, list_copy_directories(disk)):
        yield f"{directory}/"
        yield from (f"{directory}/{name}" for name in disk.list_directory(directory))
