"""Tablespaces of the servers that `up` starts."""

import os
import shutil
import subprocess

import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.tablespace_stamps import TablespaceStamps
from tenantshift.postgres.instance.tablespaces import TablespaceDirectories, identify_directory
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.verification.cluster import create_cluster_directory
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_instance,
    connect_to_server,
    is_primary_instance,
    list_instances,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.external_server import SERVICE_USER, run_external_server
from tests.postgres.support.patroni import expire_leader_lock
from tests.postgres.support.replicated_server import (
    COUNT_QUERY,
    assert_instances_have_rows,
    crash_instances,
    crash_with_unsent_wal,
    create_server,
    create_tenant,
    execute_when_available,
    get_instances,
    insert_row,
    watch_log,
)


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


@pytest.fixture
def cluster(request, directory, create_cluster, monkeypatch):
    if os.geteuid() != 0:
        pytest.skip("mounts need root")
    cluster = create_server(create_cluster, getattr(request, "param", 2))
    cluster.stop()
    for instance in list_instances(cluster, "db-0"):
        start_with_own_location(instance, directory, monkeypatch)
    return cluster


@pytest.fixture
def tenant(cluster, directory):
    """Its table is in a tablespace, and has one row."""
    tenant = create_tenant(cluster)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute(f"CREATE TABLESPACE archive LOCATION '{directory}/shared'")
        connection.execute("ALTER TABLE note SET TABLESPACE archive")
    insert_row(cluster, tenant)
    wait_for_standbys(cluster, "db-0")
    return tenant


def wait_for_stamps(instance):
    """Returns after two more stamps. The first may have begun before this call."""
    path, records = instance.data_directory / "tablespace-stamps.json", set()
    wait_until(path.exists, f"{instance} has a stamp")
    wait_until(lambda: records.add(path.read_text()) or len(records) > 2, "the stamp advances")


def test_standby_with_a_tablespace_is_cloned_again(cluster, tenant, directory, monkeypatch):
    _, standby = get_instances(cluster)
    crash_instances(standby)
    (standby.data_directory / "incomplete-copy").touch()

    start_with_own_location(standby, directory, monkeypatch)

    assert_instances_have_rows(cluster, tenant, 1)


@pytest.mark.parametrize(
    ("role", "disk"), [("standby", "old"), ("standby", "empty"), ("primary", "old")]
)
def test_instance_with_a_replaced_tablespace_is_cloned(
    cluster, tenant, directory, monkeypatch, role, disk
):
    """The primary has diverged, so Patroni would rewind it before any start."""
    instance = get_instances(cluster)[role == "standby"]
    location, replacement = directory / instance.name, create_location(directory / "replacement")
    with connect_to_instance(cluster, instance) as connection:
        if disk == "old":
            subprocess.run(["cp", "-aT", location, replacement], check=False)  # Files can vanish.
        insert_row(cluster, tenant)
        with connect_to_server(cluster, "db-0") as primary_connection:
            primary_connection.execute("CHECKPOINT")
        wait_for_standbys(cluster, "db-0")
        connection.execute("CHECKPOINT")
    wait_for_stamps(instance)
    if role == "primary":
        crash_with_unsent_wal(cluster, instance)
        promote_standby(cluster, instance)
    else:
        crash_instances(instance)
    shutil.rmtree(location)
    replacement.rename(location)

    start_with_own_location(instance, directory, monkeypatch)

    cluster.start()
    wait_for_standbys(cluster, "db-0")
    with connect_to_instance(cluster, instance, tenant) as connection:
        assert connection.execute("TABLE note").rowcount == 2  # A write would repair the page.


def test_standby_that_has_lost_only_its_data_directory_is_cloned(
    cluster, tenant, directory, monkeypatch
):
    _, standby = get_instances(cluster)
    (other_directory := directory / standby.name / "lost+found").mkdir(0)
    wait_for_stamps(standby)
    standby.wipe_disk()

    start_with_own_location(standby, directory, monkeypatch)

    assert_instances_have_rows(cluster, tenant, 1)
    assert other_directory.exists()
    (link,) = standby.data_directory.glob("pgdata/pg_tblspc/*")
    assert link.readlink() == directory / "shared"


def rejoin_after_divergence(cluster, instance, directory, monkeypatch):
    crash_with_unsent_wal(cluster, instance)
    promote_standby(cluster, instance)
    start_with_own_location(instance, directory, monkeypatch)


@pytest.mark.parametrize("cluster", [3], indirect=True)  # One of two instances is never rewound.
def test_rewound_instance_that_loses_its_data_directory_is_cloned(
    cluster, tenant, directory, monkeypatch
):
    instance, *standbys = get_instances(cluster)
    for standby in standbys:
        wait_for_stamps(standby)
    rejoin_after_divergence(cluster, instance, directory, monkeypatch)
    assert_instances_have_rows(cluster, tenant, 1)
    instance.wipe_disk()

    start_with_own_location(instance, directory, monkeypatch)

    assert_instances_have_rows(cluster, tenant, 2)


@pytest.mark.extended
def test_rows_that_a_forced_promotion_discarded_can_be_read(
    cluster, tenant, directory, monkeypatch
):
    primary, standby = get_instances(cluster)
    crash_instances(standby)
    with connect_to_instance(cluster, primary, tenant) as connection:
        connection.execute("SET synchronous_commit = local; INSERT INTO note DEFAULT VALUES")
    crash_instances(primary)
    expire_leader_lock(cluster, primary)
    read_log = watch_log(standby)
    start_with_own_location(standby, directory, monkeypatch)
    wait_until(lambda: "force-promotion" in read_log(), "the log names the override")
    (standby.data_directory / "force-promotion").touch()
    wait_until(lambda: is_primary_instance(cluster, standby), f"{standby} is promoted")

    start_with_own_location(primary, directory, monkeypatch)

    assert_instances_have_rows(cluster, tenant, 1)
    (kept,) = primary.data_directory.glob("discarded-*")
    (link,) = kept.glob("pg_tblspc/*")
    location = directory / primary.name / link.readlink().name  # outside its mount namespace
    link.unlink()
    link.symlink_to(location)
    (kept / "standby.signal").unlink(missing_ok=True)
    argv = [find_server_directory(MAJOR_VERSION) / "postgres", "--single", "-D", kept, tenant]
    output = subprocess.check_output(argv, input=COUNT_QUERY, text=True, user=SERVICE_USER)
    assert 'count = "2"' in output


@pytest.mark.parametrize("cluster", [3], indirect=True)  # One of two instances is never rewound.
def test_failover_keeps_another_clusters_directory(cluster, tenant, directory, monkeypatch):
    instance, *_ = get_instances(cluster)
    (path := create_location(directory / instance.name / "PG_12_201909212") / "table").touch()

    rejoin_after_divergence(cluster, instance, directory, monkeypatch)

    assert_instances_have_rows(cluster, tenant, 1)
    assert path.exists()


def test_clone_keeps_a_directory_of_an_unknown_instance(cluster, tenant, directory, monkeypatch):
    _, standby = get_instances(cluster)
    standby.wipe_disk()
    for path in (directory / standby.name).glob("*.tenantshift-*"):
        path.unlink()
    (path,) = (directory / standby.name).glob("PG_*")

    start_with_own_location(standby, directory, monkeypatch)

    wait_until(lambda: "another instance may use" in standby.log_file.read_text(), "it refuses")
    assert any(path.iterdir())
    path.rename(directory / "removed")
    assert_instances_have_rows(cluster, tenant, 1)


def test_power_loss_clones_no_intact_tablespace(cluster, tenant, directory, monkeypatch):
    instances = get_instances(cluster)
    for instance in instances:
        wait_for_stamps(instance)
    crash_instances(*instances)

    for instance in instances:
        start_with_own_location(instance, directory, monkeypatch)

    assert_instances_have_rows(cluster, tenant, 1)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute("DROP TABLE note")
        connection.execute("DROP TABLESPACE archive")
    wait_until(lambda: not any(directory.glob("*/PG_*")), "the stamps are removed")
    assert not any("tablespace_is_unusable" in item.log_file.read_text() for item in instances)


def test_clean_restart_keeps_an_unlogged_table(cluster, tenant, directory, monkeypatch):
    """Its index and its sequence are in the default tablespace."""
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute("ALTER TABLE note SET UNLOGGED")
    cluster.stop()

    for instance in list_instances(cluster, "db-0"):
        start_with_own_location(instance, directory, monkeypatch)
    cluster.start()

    assert execute_when_available(cluster, tenant, COUNT_QUERY) == 1
    assert insert_row(cluster, tenant) > 1
    wait_until(lambda: not any(directory.glob("*/tenantshift-*")), "the hard links are removed")


def test_single_instance_does_not_start_without_its_tablespace(create_cluster, directory):
    cluster = create_server(create_cluster, 1)
    tenant, location = create_tenant(cluster), create_location(directory / "disk")
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute(f"CREATE TABLESPACE archive LOCATION '{location}'")
    (instance,) = get_instances(cluster)
    wait_for_stamps(instance)

    latest_disk = location.rename(directory / "latest")

    wait_until(lambda: not instance.list_process_tree(), f"{instance} has exited")
    assert "mount its latest disk" in instance.log_file.read_text()
    latest_disk.rename(location)
    cluster.start()
    assert_instances_have_rows(cluster, tenant, 0)


def test_up_names_a_tablespace_that_all_instances_lack(cluster, tenant):
    cluster.stop()

    def is_reported():  # The instances that `up` starts do not have their mounts.
        return "has no data: mount its disk" in cluster.run_command("up", "--timeout=10").stderr

    wait_until(is_reported, "`up` names the tablespace", timeout_seconds=120)
    wait_until(lambda: "mount its disk" in cluster.run_command("status").stdout, "`status` does")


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


@pytest.mark.parametrize("is_stamped", [True, False])
@pytest.mark.parametrize("has_supervisor_restarted", [True, False])
def test_disk_from_after_the_last_stamp_is_found_to_be_old(
    directory, is_stamped, has_supervisor_restarted
):
    location, snapshot = create_location(directory / "disk"), directory / "snapshot"
    with run_external_server(standby_count=0) as (instance,):
        files = DataFiles(instance.data_directory)
        stamps = TablespaceStamps(files, "owner")
        stamps.advance_counters()
        with instance.connect() as connection:
            connection.execute(f"CREATE TABLESPACE archive LOCATION '{location}'")
            if is_stamped:
                stamps.advance_counters()
            shutil.copytree(location, snapshot)
            connection.execute("CREATE TABLE note TABLESPACE archive AS SELECT 1")
            connection.execute("CHECKPOINT")
        instance.crash()
        shutil.rmtree(location)
        snapshot.rename(location)
        if has_supervisor_restarted:
            stamps = TablespaceStamps(files, "owner")

        assert "mount its latest disk" in stamps.check_directories()
