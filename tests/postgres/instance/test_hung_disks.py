"""An instance's disk completes no write (partition-3). Needs root and loop devices."""

import contextlib
import os
import re

import pytest

from tenantshift.postgres.instance.disk_watchdog import HUNG_SAMPLE_COUNT
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.runtime.admin_transport import HttpTransport
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    is_primary_instance,
    wait_for_problem,
    wait_for_standbys,
)
from tests.postgres.support.patroni import find_postmaster, run_patronictl
from tests.postgres.support.replicated_server import (
    assert_instances_have_rows,
    create_server,
    create_tenant,
    get_instances,
    insert_row,
)
from tests.postgres.support.writers import check_writers
from tests.support.mounts import mount_file_system, run_program

pytestmark = pytest.mark.extended


@contextlib.contextmanager
def mount_disk(cluster, instance, subdirectory=""):
    image = cluster.directory / f"{instance.name}.img"
    directory = instance.data_directory / subdirectory
    status = directory.stat()
    run_program("mkfs.ext4", "-q", "-d", directory, image, "1G")
    with mount_file_system(directory, "--options=loop", image):
        (directory / "lost+found").rmdir()
        os.chown(directory, status.st_uid, status.st_gid)
        yield


@contextlib.contextmanager
def mount_instance_disks(cluster):
    """Yields a tenant, once each instance runs on its own file system."""
    instances = get_instances(cluster)
    cluster.stop()
    with contextlib.ExitStack() as cleanup:
        for instance in instances:
            cleanup.enter_context(mount_disk(cluster, instance))
        cleanup.callback(cluster.stop)
        yield create_tenant(cluster)


@contextlib.contextmanager
def freeze_disks(*instances, subdirectory=""):
    with contextlib.ExitStack() as cleanup:
        for instance in instances:
            directory = instance.data_directory / subdirectory
            run_program("fsfreeze", "--freeze", directory)
            cleanup.callback(run_program, "fsfreeze", "--unfreeze", directory)
        yield


def wait_for_promotion(cluster, standbys, *timeout_seconds):
    def has_new_primary():
        return any(is_primary_instance(cluster, item) for item in standbys)

    wait_until(has_new_primary, "a standby is promoted", *timeout_seconds)


def wait_beyond_hang_timeout(cluster, instance):
    endpoints = cluster.get_endpoints()
    transport = HttpTransport(endpoints.admin_token, endpoints.ca_file)

    def is_exceeded():
        try:
            transport.check_health(instance.url)
        except TenantshiftError as error:
            match = re.search(r"not completed a write for (\d+) s", str(error))
            return match and int(match[1]) > HUNG_SAMPLE_COUNT + 10
        return False

    wait_until(is_exceeded, f"the write of {instance} has exceeded the timeout")


def test_replacement_keeps_all_commits_and_is_not_repeated(create_cluster):
    cluster = create_server(create_cluster)
    with mount_instance_disks(cluster) as tenant:
        primary, *standbys = get_instances(cluster)
        with check_writers(cluster, tenant) as writers, freeze_disks(primary):
            wait_for_problem(cluster, f"{primary.name} is stalled: the disk")
            wait_for_promotion(cluster, standbys)
            writers.write_through_new_connection()
        assert_instances_have_rows(cluster, tenant, 0)
        assert primary.log_file.read_text().count("leader_disk_hangs") == 1

        successor, *_ = get_instances(cluster)
        with freeze_disks(successor):  # A majority would include the disk that has just hung.
            wait_beyond_hang_timeout(cluster, successor)
        insert_row(cluster, tenant)
        assert "leader_disk_hangs" not in successor.log_file.read_text()


@pytest.mark.parametrize("obstacle", ["shared_disk", "paused_patroni", "two_instances"])
def test_primary_continues_after_a_hang_without_a_successor(create_cluster, obstacle):
    cluster = create_server(create_cluster, 2 if obstacle == "two_instances" else 3)
    with mount_instance_disks(cluster) as tenant:
        primary, *_ = instances = get_instances(cluster)
        postmaster = find_postmaster(primary)
        if obstacle == "paused_patroni":
            run_patronictl(primary, "pause", "--wait")

        with freeze_disks(*(instances if obstacle == "shared_disk" else [primary])):
            wait_beyond_hang_timeout(cluster, primary)

        insert_row(cluster, tenant)
        assert find_postmaster(primary) == postmaster
        assert get_instances(cluster)[0] == primary


@pytest.mark.xfail(reason="partition-3", raises=TimeoutError)
def test_primary_whose_separate_wal_disk_hangs_is_replaced(create_cluster):
    cluster = create_server(create_cluster)
    instances = get_instances(cluster)
    cluster.stop()
    with contextlib.ExitStack() as cleanup:
        for instance in instances:
            cleanup.enter_context(mount_disk(cluster, instance, "pgdata/pg_wal"))
        cleanup.callback(cluster.stop)
        create_tenant(cluster)
        primary, *standbys = get_instances(cluster)

        with freeze_disks(primary, subdirectory="pgdata/pg_wal"):
            wait_for_promotion(cluster, standbys, 2 * HUNG_SAMPLE_COUNT)


def test_primary_that_flushes_its_wal_continues_although_the_probe_hangs(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    primary, *_ = get_instances(cluster)
    postmaster, pipe = find_postmaster(primary), primary.data_directory / "pipe"
    os.mkfifo(pipe)
    probe = pipe.replace(primary.data_directory / "disk-probe")  # Its `open` waits for a reader.
    try:
        with check_writers(cluster, tenant):
            wait_beyond_hang_timeout(cluster, primary)
    finally:
        reader = os.open(probe, os.O_RDONLY | os.O_NONBLOCK)
        probe.unlink()
        os.close(reader)

    wait_for_standbys(cluster, "db-0")
    assert find_postmaster(primary) == postmaster
