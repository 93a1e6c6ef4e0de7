"""Finds data pages that a crashed primary wrote after the end of its valid WAL.

No rewind would undo their changes, which take effect when a new timeline reuses their transaction
IDs. An index build writes pages before their WAL, so an intact disk can have such a page too.
"""

import os
import re
import struct
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from tenantshift.postgres.instance.data_files import DataFiles

THREAD_COUNT = 8
_PAGES_PER_READ = 128
_MAIN_FORK = re.compile(r"(\d+)(?:\.\d+)?")


def find_page_after(files: DataFiles, page_size: int, end_lsn: int) -> Path | None:
    """Return a relation's file that has a page with an LSN above `end_lsn`. This reads them all."""
    parents = files.pgdata / "base", *files.tablespaces.list_directories()
    databases = [path for parent in parents for path in parent.glob("[0-9]*/")]
    search = partial(_search_directory, struct.Struct(f"=II{page_size - 8}x"), end_lsn)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        path = next(filter(None, executor.map(search, [files.pgdata / "global", *databases])), None)
        executor.shutdown(cancel_futures=True)
    return path


def _search_directory(page: struct.Struct, end_lsn: int, directory: Path) -> Path | None:
    """pg_rewind copies the other forks whole, and recovery empties unlogged relations."""
    names, end = set(os.listdir(directory)), divmod(end_lsn, 1 << 32)
    for name in names:
        if (match := _MAIN_FORK.fullmatch(name)) and f"{match[1]}_init" not in names:
            with open(f"{directory}/{name}", "rb") as file:
                while len(data := file.read(_PAGES_PER_READ * page.size)) >= page.size:
                    if max(page.iter_unpack(data[: len(data) - len(data) % page.size])) > end:
                        return directory / name
    return None
