"""An instance that restarts during a clone keeps its data, or the position that replaced it."""

import shutil
from unittest.mock import AsyncMock, Mock

import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.data_preparation import DataPreparation
from tenantshift.postgres.instance.installation_store import InstallationStore
from tenantshift.postgres.instance.settings import (
    CloneSource,
    Installation,
    InstanceAddress,
    InstanceStatus,
    WalState,
)
from tests.postgres.support.external_server import run_external_server

PEER = InstanceAddress("peer", "peer:1", "peer:2")
STORED_SOURCE = CloneSource("source:2", (2, 300))


async def prepare_data(directory, timeline, ended_incarnation):
    settings, files = Mock(instances=(), major_version=None), DataFiles(directory)
    wal = WalState(
        is_primary=True, is_verified=True, timeline=timeline, flush_lsn=400, replay_lsn=400
    )
    status = InstanceStatus(Installation(ended_incarnation, None), 1, wal)
    probe_peers = AsyncMock(return_value={PEER: status})
    store = InstallationStore(settings, files, probe_peers)
    preparation = DataPreparation(
        settings, Mock(), files, store, Mock(), probe_peers, Mock(), Mock()
    )
    assert await preparation.prepare_data(needs_clone=False) == status.system_identifier


@pytest.mark.parametrize(
    ("timeline", "ended_incarnation", "expected_source"),
    [
        pytest.param(1, 0, STORED_SOURCE, id="superseded"),
        pytest.param(3, 0, STORED_SOURCE, id="promoted"),
        pytest.param(1, 1, CloneSource(PEER.sql_address, (1, 400)), id="rebuilt"),
    ],
)
async def test_only_a_rebuild_changes_the_stored_position(
    tmp_path, timeline, ended_incarnation, expected_source
):
    files = DataFiles(tmp_path)
    files.store_copy_source(STORED_SOURCE)

    await prepare_data(tmp_path, timeline, ended_incarnation)

    assert files.read_copy_source() == expected_source


async def test_damaged_file_is_replaced(tmp_path):
    (tmp_path / "copy-source.json").touch()

    await prepare_data(tmp_path, 1, 0)

    assert DataFiles(tmp_path).read_copy_source() == CloneSource(PEER.sql_address, (1, 400))


@pytest.mark.parametrize("free_bytes", [0, 2**40])
async def test_only_other_copy_is_never_erased_for_a_clone(monkeypatch, free_bytes):
    with run_external_server(standby_count=0) as (instance,):
        instance.crash()
        settings, files = Mock(instances=(PEER, PEER)), DataFiles(instance.data_directory)
        identifier = files.read_system_identifier()
        wal = WalState(is_primary=True, is_verified=True, timeline=2, flush_lsn=1, replay_lsn=1)
        status = InstanceStatus(Installation(0, None), identifier, wal)
        probe_peers, report_problem = AsyncMock(return_value={PEER: status}), Mock()
        wal_reader = Mock(read_history=AsyncMock(return_value=""))
        monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=free_bytes))
        preparation = DataPreparation(
            settings, Mock(), files, Mock(), wal_reader, probe_peers, Mock(), report_problem
        )

        await preparation.prepare_data(needs_clone=True)

        assert files.is_empty == files.previous_pgdata.exists() == bool(free_bytes)
        assert report_problem.called != bool(free_bytes)
        await preparation.prepare_data(needs_clone=False)  # as after a power loss
        assert files.read_system_identifier() == identifier
