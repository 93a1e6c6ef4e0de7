"""An instance starts with a damaged `installation.json`."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.replicated_server import (
    crash_instances,
    create_server,
    get_instances,
    watch_log,
)
from tests.postgres.support import wait_for_standbys


@pytest.mark.extended
@pytest.mark.parametrize(
    "is_emptied",
    [True, pytest.param(False, marks=pytest.mark.xfail(reason="final-1", raises=AssertionError))],
)
def test_standby_with_a_damaged_installation_file_rejoins(create_cluster, is_emptied):
    cluster = create_server(create_cluster)
    standby = get_instances(cluster)[-1]
    crash_instances(standby)
    (standby.data_directory / "installation.json").write_text("")
    if is_emptied:
        standby.wipe_disk()
    read_log = watch_log(standby)

    standby.start()

    wait_until(lambda: "streaming WAL" in read_log() or "is corrupt" in read_log(), "its start")
    assert "streaming WAL" in read_log()
    wait_for_standbys(cluster, "db-0")
