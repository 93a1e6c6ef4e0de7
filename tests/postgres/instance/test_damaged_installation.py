"""An instance starts with a damaged `installation.json`."""

from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.installation_store import InstallationStore
from tenantshift.postgres.instance.settings import Installation, InstanceStatus
from tenantshift.protocol.errors import InvalidRequestError, UnsupportedVersionError
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import wait_for_standbys
from tests.postgres.support.replicated_server import (
    crash_instances,
    create_server,
    get_instances,
    watch_log,
)

OWN_IDENTIFIER = int.from_bytes(b"\1" * 8)
MEMBER = InstanceStatus(Installation(3, 15), OWN_IDENTIFIER, None)
REBUILT = InstanceStatus(Installation(4, 17), 2, None)


async def load_installation(directory, contents, probe_results):
    """The instance has data, and two peers."""
    (directory / "pgdata/global").mkdir(parents=True)
    (directory / "pgdata/global/pg_control").write_bytes(OWN_IDENTIFIER.to_bytes(8))
    (directory / "installation.json").write_text(contents)
    settings = Mock(instances=(), list_peers=lambda: ["a", "b"])
    store = InstallationStore(settings, DataFiles(directory), AsyncMock(side_effect=probe_results))
    await store.load_installation()
    return store


async def test_damaged_file_is_restored_from_a_peer_with_the_same_data(tmp_path):
    await load_installation(tmp_path, "", [{"a": REBUILT}, {"a": REBUILT, "b": MEMBER}])

    contents = (tmp_path / "installation.json").read_bytes()
    assert msgspec.json.decode(contents, type=Installation) == MEMBER.installation


async def test_data_from_before_a_rebuild_gets_no_later_installation(tmp_path):
    with pytest.raises(InvalidRequestError, match="is corrupt"):
        await load_installation(tmp_path, "", [{"a": REBUILT, "b": REBUILT}])


async def test_instance_that_waits_for_a_peer_loads_a_restored_file(tmp_path):
    def restore_file():
        (tmp_path / "installation.json").write_bytes(msgspec.json.encode(MEMBER.installation))
        yield {}
        pytest.fail("the instance still waits for its peers")

    store = await load_installation(tmp_path, "", restore_file())

    assert store.current == MEMBER.installation


async def test_file_of_a_later_release_is_not_replaced(tmp_path):
    with pytest.raises(UnsupportedVersionError):
        await load_installation(tmp_path, '{"format_version": 1000}', [{"a": MEMBER}])


@pytest.mark.extended
@pytest.mark.parametrize("is_emptied", [True, False])
def test_standby_with_a_damaged_installation_file_rejoins(create_cluster, is_emptied):
    cluster = create_server(create_cluster)
    standby = get_instances(cluster)[-1]
    crash_instances(standby)
    (standby.data_directory / "installation.json").write_text("")
    if is_emptied:
        standby.wipe_disk()
    read_log = watch_log(standby)

    standby.start()

    wait_until(lambda: "streaming WAL" in read_log() or not standby.is_running(), "its start")
    assert "streaming WAL" in read_log()
    wait_for_standbys(cluster, "db-0")
