"""`pg_rewind` copies its source's tablespace stamp, which prevents a later clone."""

from unittest.mock import AsyncMock, Mock

import pytest

from tenantshift.postgres.instance.data_guard import DataGuard
from tenantshift.postgres.instance.tablespace_stamps import format_stamp_owner
from tenantshift.postgres.instance.tablespaces import get_stamp_file


@pytest.mark.parametrize(
    "is_source_reachable",
    [True, pytest.param(False, marks=pytest.mark.xfail(reason="recheck-1", raises=AssertionError))],
)
async def test_copied_stamp_is_removed_once_its_owner_answers(tmp_path, is_source_reachable):
    (directory := tmp_path / "PG_15").mkdir()
    files, source = Mock(pgdata=tmp_path), Mock()
    files.tablespaces.list_directories.return_value, source.name = [directory], "source"
    statuses = {source: Mock(system_identifier=1, tablespace_identities=["another directory"])}
    probe_peers = AsyncMock(side_effect=[statuses if is_source_reachable else {}, statuses])
    guard = DataGuard(Mock(), files, Mock(), probe_peers, tmp_path, Mock())
    (stamp := get_stamp_file(directory, format_stamp_owner(source.name, 1))).touch()
    (label := tmp_path / "backup_label").touch()

    await guard._remove_copied_stamps()
    label.unlink()
    await guard._remove_copied_stamps()

    assert not stamp.exists()
