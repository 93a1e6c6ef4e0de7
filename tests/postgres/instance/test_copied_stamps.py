"""`pg_rewind` copies its source's tablespace stamp, which prevents a later clone."""

from unittest.mock import AsyncMock, Mock

import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.data_guard import DataGuard
from tenantshift.postgres.instance.settings import (
    Installation,
    InstanceAddress,
    InstanceStatus,
    WalState,
)
from tenantshift.postgres.instance.tablespace_stamps import TablespaceStamps, format_stamp_owner
from tenantshift.postgres.instance.tablespaces import get_stamp_file, identify_directory
from tenantshift.postgres.sql.programs import find_server_directory
from tests.postgres.instance.test_tablespace_directories import create_location
from tests.postgres.support.connections import MAJOR_VERSION
from tests.postgres.support.external_server import run_external_server

SOURCE = InstanceAddress("source", "127.0.0.1:1", "127.0.0.1:2")


@pytest.fixture
def files():
    with run_external_server(standby_count=0) as (instance,):
        location = create_location(instance.data_directory / "disk")
        with instance.connect() as connection:
            connection.execute(f"CREATE TABLESPACE archive LOCATION '{location}'")
        instance.crash()
        yield DataFiles(instance.data_directory)


def create_guard(files, peers):
    settings = Mock(instances=[SOURCE, Mock(), Mock()], list_peers=lambda: [SOURCE])
    programs = find_server_directory(MAJOR_VERSION)
    stamps = TablespaceStamps(files, "owner")
    wal_reader = Mock(read_history=AsyncMock(return_value=""))
    return DataGuard(settings, files, wal_reader, AsyncMock(return_value=peers), programs, stamps)


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("is_source_reachable", [True, False])
async def test_copied_stamp_is_removed_at_the_first_start(files, is_source_reachable, is_shared):
    (directory,) = files.tablespaces.list_directories()
    status = InstanceStatus(
        Installation(0, MAJOR_VERSION),
        files.read_system_identifier(),
        WalState(
            is_primary=True,
            timeline=2,
            flush_lsn=1,
            replay_lsn=1,
            is_verified=True,
            has_had_follower=True,
        ),
        tablespace_identities=frozenset([identify_directory(directory) if is_shared else "other"]),
    )
    stamp = get_stamp_file(directory, format_stamp_owner(SOURCE.name, status.system_identifier))
    peers = {SOURCE: status}
    assert await create_guard(files, peers).check_rewind("host=127.0.0.1 port=2", lambda: False)
    stamp.touch()
    files.backup_label.touch()

    assert await create_guard(files, peers if is_source_reachable else {}).check_start()

    assert stamp.exists() == is_shared
