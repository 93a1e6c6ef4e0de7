"""Two rejected checks that compare data pages with the WAL before a crashed instance starts.

Each finds the damage of its bug, and also rejects an intact disk. See
journal/bugs/instance/pgfault-13-damaged-wal.md and
journal/bugs/instance/record-6-old-tablespace-disk.md.

    pytest -s experiments/page_lsn_checks.py -p tests.conftest
"""

import contextlib
import os
import re
import shutil
import signal
import struct
import time

import psutil
import pytest

from tenantshift.postgres.instance.control_file import read_control_fields, run_program
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.offline_wal import OfflineWalReader
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.postgres.sql.wal_positions import parse_lsn
from tests.postgres.instance.test_tablespace_directories import create_location
from tests.postgres.instance.test_wal_damage import POSITION_QUERY
from tests.postgres.support.connections import MAJOR_VERSION, fetch_value
from tests.postgres.support.external_server import run_external_server

PAGE_BYTES = 8192
PROGRAMS = find_server_directory(MAJOR_VERSION)
HEAP_CHANGE = re.compile(
    r"lsn: (\S+),.* desc: (?:INSERT|DELETE|UPDATE|HOT_UPDATE).* rel (\d+)/(\d+)/(\d+) blk (\d+)"
)


def read_page_lsn(file, block):
    high, low = struct.unpack("=II", os.pread(file.fileno(), 8, block * PAGE_BYTES).ljust(8, b"\0"))
    return high << 32 | low


def read_redo_lsn(instance):
    return read_control_fields(instance.pgdata, PROGRAMS)["Latest checkpoint's REDO location"]


def find_page_after_wal(instance, modified_since):
    """pgfault-13: returns a file with a page whose WAL record is missing."""
    end_lsn = OfflineWalReader(DataFiles(instance.data_directory), PROGRAMS)._read_state().flush_lsn
    for path in instance.pgdata.glob("base/*/[0-9]*"):
        if (status := path.stat()).st_mtime >= modified_since:
            with path.open("rb") as file:
                blocks = range(status.st_size // PAGE_BYTES)
                if any(read_page_lsn(file, block) > end_lsn for block in blocks):
                    return path
    return None


def find_page_before_wal(instance, stamped_redo_lsn):
    """record-6: returns a file that lacks a change from before the last checkpoint."""
    arguments = f"--start={stamped_redo_lsn}", f"--end={read_redo_lsn(instance)}", "--rmgr=Heap"
    output = run_program(PROGRAMS / "pg_waldump", f"--path={instance.pgdata}", *arguments).stdout
    for lsn, tablespace, database, relation, block in HEAP_CHANGE.findall(output):
        for directory in instance.pgdata.glob(f"pg_tblspc/{tablespace}/PG_*"):
            if not (path := directory / database / relation).exists():
                return path
            with path.open("rb") as file:
                if read_page_lsn(file, int(block)) <= parse_lsn(lsn):
                    return path
    return None


@pytest.fixture
def instance():
    with run_external_server(standby_count=0) as (instance,):
        location = create_location(instance.data_directory / "disk")
        with instance.connect() as connection:
            connection.execute(f"CREATE TABLESPACE archive LOCATION '{location}'")
        yield instance


@contextlib.contextmanager
def crash_before_wal_writer(instance):
    """Yields a connection. The crash follows its last statement within `wal_writer_delay`."""
    with contextlib.closing(instance.connect()) as connection:
        query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"
        (writer := psutil.Process(fetch_value(connection, query))).suspend()
        yield connection
        for process in [writer.parent(), *writer.parent().children()]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGKILL)
    (instance.pgdata / "postmaster.pid").unlink()


def test_zeroed_wal_is_found(instance):
    instance.change_setting("max_wal_size", "4GB")
    with instance.connect() as connection:
        connection.execute(
            "CREATE TABLE note AS SELECT repeat('x', 900) FROM generate_series(1, 5e5)"
        )
        connection.execute("CHECKPOINT")
        (name, offset), start_time = connection.execute(POSITION_QUERY).fetchone(), time.time()
        connection.execute("VACUUM FREEZE note")
    instance.crash()
    for path in instance.pgdata.glob("base/*/[0-9]*"):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    scan_time = time.monotonic()
    assert not find_page_after_wal(instance, start_time)
    print(f"scan of 0.5 GB: {time.monotonic() - scan_time:.1f} s")
    for path in DataFiles(instance.data_directory).list_wal_segments():
        if path.name >= name:
            os.truncate(path, offset if path.name == name else 0)
            os.truncate(path, 16 << 20)
    assert find_page_after_wal(instance, start_time)


def test_index_build_looks_like_zeroed_wal(instance):
    with crash_before_wal_writer(instance) as connection:
        connection.execute("CREATE TABLE note AS SELECT generate_series(1, 10000) id")
        connection.execute("BEGIN; CREATE INDEX ON note (id)")
    assert find_page_after_wal(instance, 0)


def test_old_tablespace_is_found(instance):
    location, snapshot = (instance.data_directory / name for name in ("disk", "snapshot"))
    stamped_redo_lsn = read_redo_lsn(instance)
    shutil.copytree(location, snapshot)
    with instance.connect() as connection:
        connection.execute("CREATE TABLE note TABLESPACE archive AS SELECT 1")
        connection.execute("CHECKPOINT")
    instance.crash()
    assert not find_page_before_wal(instance, stamped_redo_lsn)
    shutil.rmtree(location)
    snapshot.rename(location)
    assert find_page_before_wal(instance, stamped_redo_lsn)


def test_rollback_looks_like_an_old_tablespace(instance):
    """PostgreSQL empties the table's file before it has written the abort record."""
    stamped_redo_lsn = read_redo_lsn(instance)
    with crash_before_wal_writer(instance) as connection:
        connection.execute("BEGIN; CREATE TABLE note TABLESPACE archive AS SELECT 1")
        connection.execute("CHECKPOINT; ROLLBACK")
    arguments = f"--path={instance.pgdata}", f"--start={stamped_redo_lsn}"
    assert "ABORT" not in run_program(PROGRAMS / "pg_waldump", *arguments).stdout
    assert find_page_before_wal(instance, stamped_redo_lsn)
