"""Conversions whose hook outlives its member, or that erase the directory of a running member."""

import shutil

import psutil
import pytest

from tenantshift.verification.polling import wait_until
from tests.support.cluster import BULK_FILE_COUNT


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_hook_of_a_killed_member_does_not_outlive_the_conversion(create_cluster, tmp_path):
    pid_path = tmp_path / "pid"
    script = 'test -e "$0" || { sleep 300 & echo $! > "$0.next"; mv "$0.next" "$0"; wait; }'
    cluster = create_cluster(2, hooks={"convert": ["sh", "-c", script, str(pid_path)]})
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook", "convert")
    wait_until(pid_path.exists, "the hook has started")
    member = cluster.get_process("db-0-0")
    member.restart()
    cluster.assert_operation_reaches(operation_id, "succeeded")
    assert not is_running(int(pid_path.read_text()))


def test_refill_uses_the_data_directory_that_the_hook_created(create_cluster, tmp_path):
    link_path = tmp_path / "data-directory"
    script = 'path=$(readlink "$0") && mv "$path" "$path.old" && mkdir "$path"'
    cluster = create_cluster(2, hooks={"convert": ["sh", "-c", script, str(link_path)]})
    member = cluster.get_process("db-0-0")
    link_path.symlink_to(member.data_directory)
    cluster.run_json("rebuild", "db-0", "--hook", "convert")
    tenants = cluster.create_tenants("db-0")
    assert (member.data_directory / "tenants" / f"{tenants[0]}.1").exists()
    tenants += cluster.create_tenants("db-0", file_count=BULK_FILE_COUNT)
    shutil.rmtree(f"{member.data_directory}.old")
    member.restart()
    cluster.wait_for_write(tenants[0], "db-0")
    cluster.assert_seeded_rows(tenants)
    cluster.assert_converged()


@pytest.mark.parametrize("replica_count", [1, 3])
def test_drained_server_can_be_erased_while_its_members_run(create_cluster, replica_count):
    cluster = create_cluster(1, server_defaults={"replica_count": replica_count})
    members = cluster.get_processes("db_server")
    cluster.run_json("drain", "db-0")
    for member in members:
        shutil.rmtree(member.data_directory)
    cluster.run_command("uncordon", "db-0")  # It may time out while the members restart.
    tenant = "acme"
    wait_until(
        lambda: cluster.run_command("tenant", "create", tenant).returncode == 0,
        "db-0 accepts a tenant",
    )
    assert cluster.get_data_api().put_row(tenant, "table", "key", b"value").status == 204
    for member in members:
        member.kill()
    cluster.start()
    assert cluster.get_data_api().get_row(tenant, "table", "key").body == b"value"


@pytest.mark.parametrize(("replica_count", "erased_count"), [(1, 1), (3, 1), (3, 2), (3, 3)])
def test_hook_that_fails_after_an_erasure_is_retried(create_cluster, replica_count, erased_count):
    script = "test -e repaired || { xargs rm -rf < erased-directories; exit 1; }"
    cluster = create_cluster(
        2, server_defaults={"replica_count": replica_count}, hooks={"erase": ["sh", "-c", script]}
    )
    tenants = cluster.create_tenants("db-0")
    paths = [cluster.get_process(f"db-0-{index}").data_directory for index in range(erased_count)]
    (cluster.directory / "erased-directories").write_text("\n".join(map(str, paths)))
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook", "erase")
    cluster.assert_operation_reaches(operation_id, "paused")
    (cluster.directory / "repaired").touch()
    cluster.run_json("resume", operation_id)
    cluster.assert_operation_reaches(operation_id, "succeeded")
    cluster.assert_seeded_rows(tenants)
    cluster.assert_converged()
