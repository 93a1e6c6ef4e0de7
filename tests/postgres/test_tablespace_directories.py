"""Tablespaces of the servers that `up` starts."""

import os
import shutil

import pytest

from tenantshift.postgres.instance.tablespaces import TablespaceDirectories, identify_directory
from tenantshift.verification.cluster import create_cluster_directory
from tenantshift.verification.polling import wait_until
from tests.postgres.external_server import SERVICE_USER
from tests.postgres.replicated_server import (
    assert_instances_have_rows,
    crash_instances,
    create_server,
    create_tenant,
    get_instances,
    insert_row,
)
from tests.postgres.support import connect_to_server, list_instances, wait_for_standbys


@pytest.fixture
def directory():
    yield (path := create_cluster_directory("tablespaces"))
    shutil.rmtree(path)


def create_location(path):
    path.mkdir(exist_ok=True)
    shutil.chown(path, SERVICE_USER or os.geteuid())
    return path


def start_with_own_location(instance, directory, monkeypatch):
    """Gives `instance` its own directory at one path, as on its own host."""
    own, shared = (create_location(directory / name) for name in (instance.name, "shared"))
    prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {own} {shared} && exec "$@"', "sh"]
    with monkeypatch.context() as patch:
        patch.setattr(instance, "_argv", [*prefix, *instance._argv])
        instance.start()
    wait_until(lambda: instance.find_process().cmdline() == instance._argv, f"{instance} runs")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")
def test_standby_with_a_tablespace_is_cloned_again(create_cluster, directory, monkeypatch):
    cluster = create_server(create_cluster, 2)
    cluster.stop()
    for instance in list_instances(cluster, "db-0"):
        start_with_own_location(instance, directory, monkeypatch)
    tenant = create_tenant(cluster)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute(f"CREATE TABLESPACE archive LOCATION '{directory}/shared'")
        connection.execute("ALTER TABLE note SET TABLESPACE archive")
    insert_row(cluster, tenant)
    wait_for_standbys(cluster, "db-0")
    _, standby = get_instances(cluster)
    crash_instances(standby)
    (standby.data_directory / "incomplete-copy").touch()

    start_with_own_location(standby, directory, monkeypatch)

    assert_instances_have_rows(cluster, tenant, 1)


def test_only_own_unshared_directories_are_erased(tmp_path):
    (tmp_path / "pgdata/pg_tblspc").mkdir(parents=True)
    (tmp_path / "pgdata/PG_VERSION").write_text("15\n")
    paths = [tmp_path / name for name in ("a/PG_15_1", "a/PG_17_2", "b/PG_15_1")]
    for path in paths:
        path.mkdir(parents=True)
    for name in "ab":
        (tmp_path / "pgdata/pg_tblspc" / name).symlink_to(tmp_path / name)
    tablespaces = TablespaceDirectories(tmp_path)

    tablespaces.mark_erasable(tablespaces.list_directories())
    tablespaces.erase_directories({identify_directory(paths[2])})

    assert [path.exists() for path in paths] == [False, True, True]


def test_tablespace_with_an_unreadable_directory_stops_no_agent(create_cluster, directory):
    """The root of an ext4 file system has `lost+found`."""
    cluster = create_server(create_cluster, 1)
    tenant = create_tenant(cluster)
    (create_location(directory / "disk") / "lost+found").mkdir(0)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute(f"CREATE TABLESPACE archive LOCATION '{directory}/disk'")
    cluster.run_json("tenant", "create", "later")
    crash_instances(*get_instances(cluster))

    cluster.start()

    assert_instances_have_rows(cluster, tenant, 0)
