"""Instances under Patroni that return with an old, damaged or diverged disk, or in any order."""

import json
import re
import signal
import subprocess
import time

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_instance,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    flip_wal_bit,
    get_primary_instance,
    is_primary_instance,
    list_instances,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.patroni import (
    expire_leader_lock,
    find_patroni,
    find_postmaster,
    run_patronictl,
)
from tests.postgres.support.replicated_server import (
    assert_instances_have_rows,
    assert_no_primary,
    create_tenant,
    get_instances,
    insert_row,
    watch_log,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster, 1, {"replica_count": 3}, app_server_count=0, orchestrator_count=1
    )


@pytest.fixture
def tenant(cluster):
    return create_tenant(cluster)


def test_primary_with_an_old_disk_serves_nobody(cluster, tenant):
    primary, *_ = get_instances(cluster)
    snapshot = primary.snapshot_disk()
    for _ in range(100):
        insert_row(cluster, tenant)

    primary.restore_disk(snapshot)
    primary.start()

    assert_instances_have_rows(cluster, tenant, 100)


def test_crashed_primary_with_a_flipped_wal_bit_loses_no_commit(cluster, tenant):
    """Only PostgreSQL crashes, so Patroni still holds the leader lock."""
    primary, *_ = get_instances(cluster)
    insert_row(cluster, tenant, f"<{tenant}>")
    flip_wal_bit(primary, f"<{tenant}>")

    postmaster = find_postmaster(primary)
    postmaster.send_signal(signal.SIGQUIT)
    wait_until(lambda: not postmaster.is_running(), "the postmaster has exited")

    assert_instances_have_rows(cluster, tenant, 1)


def test_old_disk_waits_for_the_only_standby_that_has_the_commits(cluster, tenant):
    """The old disk and the lagging standby are a majority, and agree."""
    primary, lagging, current = get_instances(cluster)
    lagging.kill(signal.SIGTERM)
    snapshot = primary.snapshot_disk()
    insert_row(cluster, tenant)
    current.kill()
    primary.restore_disk(snapshot)

    primary.start()
    lagging.start()
    assert_no_primary(cluster, [primary, lagging], seconds=10)
    current.start()

    assert_instances_have_rows(cluster, tenant, 1)


def test_old_primary_that_starts_first_after_a_power_loss_becomes_a_standby(cluster, tenant):
    old_primary, *others = get_instances(cluster)
    old_primary.kill(signal.SIGTERM)
    promote_standby(cluster, old_primary)
    insert_row(cluster, tenant)
    for instance in others:
        instance.kill()

    old_primary.start()
    assert_no_primary(cluster, [old_primary], seconds=10)
    for instance in others:
        instance.start()

    assert_instances_have_rows(cluster, tenant, 1)


def test_operator_forces_the_promotion_of_a_restarted_standby(cluster, tenant):
    primary, candidate, other = get_instances(cluster)
    for instance in (candidate, other, primary):
        instance.kill()
    expire_leader_lock(cluster, primary)
    log_offset = candidate.log_file.stat().st_size
    candidate.start()
    wait_until(lambda: b"force-promotion" in candidate.log_file.read_bytes()[log_offset:], "a hint")
    assert not is_primary_instance(cluster, candidate)

    (candidate.data_directory / "force-promotion").touch()

    wait_until(lambda: is_primary_instance(cluster, candidate), f"{candidate} is promoted")
    cluster.start()
    assert_instances_have_rows(cluster, tenant, 0)


def test_operator_forces_the_promotion_of_the_only_standby_after_its_restart(create_cluster):
    """Its disk may be old by any amount, so it is not promoted unattended."""
    cluster = create_postgres_cluster(create_cluster, 1, {"replica_count": 2}, app_server_count=1)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    wait_for_standbys(cluster, "db-0")
    primary = get_primary_instance(cluster, "db-0")
    (standby,) = set(list_instances(cluster, "db-0")) - {primary}
    for instance in (standby, primary):
        instance.kill()
    expire_leader_lock(cluster, primary)
    log_offset = standby.log_file.stat().st_size
    standby.start()
    wait_until(lambda: b"force-promotion" in standby.log_file.read_bytes()[log_offset:], "a hint")
    assert not is_primary_instance(cluster, standby)

    (standby.data_directory / "force-promotion").touch()

    wait_until(lambda: is_primary_instance(cluster, standby), f"{standby} is promoted")
    cluster.start()
    cluster.wait_for_write(tenant, "db-0")
    assert get_primary_instance(cluster, "db-0") == standby


def test_diverged_primary_keeps_no_second_copy_in_its_data_directory(cluster, tenant):
    def count_files(instance):
        return sum("pg_wal" not in path.parts for path in instance.data_directory.rglob("*"))

    old_primary, *_ = get_instances(cluster)
    new_primary = promote_standby(cluster, old_primary)
    with connect_to_instance(cluster, old_primary, tenant) as connection:
        connection.execute("SET synchronous_commit = local; INSERT INTO note DEFAULT VALUES")
    old_primary.kill()
    (old_primary.data_directory / "diverged-1/base").mkdir(parents=True)  # as left by 0.1.0

    cluster.start()

    assert_instances_have_rows(cluster, tenant, 0)
    assert count_files(old_primary) < count_files(new_primary) * 1.1
    assert not list(old_primary.data_directory.glob("diverged-*"))
    assert (cluster.state_directory / f"removed/{old_primary.name}.diverged-1/base").is_dir()


def test_killed_patroni_and_empty_standby_do_not_interrupt_clients(cluster, tenant):
    primary, standby, _ = get_instances(cluster)
    with connect_to_server(cluster, "db-0") as connection:
        patroni = find_patroni(primary)
        patroni.kill()
        standby.wipe_disk()
        cluster.start()
        wait_until(lambda: find_patroni(primary) not in (None, patroni), "Patroni has restarted")
        assert_instances_have_rows(cluster, tenant, 0)
        assert not fetch_value(connection, "SELECT pg_is_in_recovery()")


def test_status_reports_an_etcd_member_until_it_has_rejoined_with_an_empty_disk(cluster, tenant):
    member = cluster.get_process("db-0-etcd-1")

    def is_reported():
        return f"{member.name} does not serve" in cluster.run_command("status").stdout

    member.wipe_disk()
    wait_until(is_reported, "status names the member")
    cluster.start()
    wait_until(lambda: not is_reported(), "the problem has ended")


@pytest.mark.parametrize("seconds", [12, pytest.param(45, marks=pytest.mark.extended)])
def test_etcd_outage_demotes_nobody(cluster, tenant, seconds):
    """Patroni gives up on etcd after 9 s, and the leader lock expires after 20 s."""
    with connect_to_server(cluster, "db-0", tenant) as connection:
        for process in cluster.get_processes("patroni_etcd"):
            process.kill()
        for _ in range(seconds):
            connection.execute("INSERT INTO note DEFAULT VALUES")
            time.sleep(1)
        assert_instances_have_rows(cluster, tenant, seconds)
        assert not fetch_value(connection, "SELECT pg_is_in_recovery()")


@pytest.mark.parametrize("max_slot_wal_keep_size", ["1GB", "16MB"])
def test_standby_that_missed_much_wal_streams_again(create_cluster, max_slot_wal_keep_size):
    """Its slot retains the WAL. Beyond `max_slot_wal_keep_size`, it is cloned again."""
    parameters = {
        "wal_keep_size": "16MB",
        "max_wal_size": "32MB",
        "min_wal_size": "32MB",
        "max_slot_wal_keep_size": max_slot_wal_keep_size,
    }
    cluster = create_postgres_cluster(
        create_cluster,
        1,
        {"replica_count": 3},
        app_server_count=0,
        postgres={"parameters": parameters},
    )
    _, standby, other = get_instances(cluster)
    with connect_to_server(cluster, "db-0") as connection:
        query = "SELECT count(*) FROM pg_replication_slots WHERE active"
        wait_until(lambda: fetch_value(connection, query) == 2, "both standbys have a slot")
        read_log = watch_log(standby)
        standby.kill()
        for _ in range(6):
            connection.execute("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
            connection.execute("CHECKPOINT")

        cluster.start()

        wait_for_standbys(cluster, "db-0")
        other.kill()
        connection.execute("CREATE ROLE marker")
    was_cloned = "instance_needs_clone" in read_log()
    assert was_cloned == (max_slot_wal_keep_size == "16MB")


def test_data_directories_that_patroni_has_never_run_open(create_cluster):
    """As in 0.1.0: a primary on timeline 1, its clone, and no etcd."""
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE note (id serial PRIMARY KEY, body text)")
    insert_row(cluster, tenant)
    cluster.stop()
    primary, standby = (cluster.state_directory / f"data/db-0-postgres-{i}" for i in range(2))
    subprocess.run(["cp", "--archive", primary, standby], check=True)
    subprocess.run(["cp", "--archive", "PG_VERSION", "standby.signal"], cwd=standby / "pgdata")
    for path in (cluster.fleet_file, cluster.state_directory / "deployment.json"):
        path.write_text(re.sub(r'("replica_count"(:| =)) 1', r"\1 2", path.read_text()))

    cluster.start()

    assert len(list_instances(cluster, "db-0")) == 2
    assert_instances_have_rows(cluster, tenant, 1)


def test_fix_that_doctor_names_takes_effect_under_patroni(create_cluster):
    parameters = {"wal_level": "replica", "tenantshift.launched": "off"}  # as a user's Patroni
    cluster = create_postgres_cluster(
        create_cluster,
        1,
        {"replica_count": 2},
        app_server_count=0,
        postgres={"parameters": parameters},
    )
    findings = json.loads(cluster.run_command("doctor", "--json").stdout)
    (fix,) = [item["fix"] for item in findings if item["problem"].startswith("wal_level")]
    edit_command, restart_command = re.findall("`patronictl (.*?)`", fix)
    instance = get_primary_instance(cluster, "db-0")

    run_patronictl(instance, *edit_command.split(), "--force")
    wait_until(lambda: run_patronictl(instance, "list").count("wal_level") == 2, "it is pending")
    run_patronictl(instance, *restart_command.split(), "--force")

    wait_until(lambda: cluster.run_command("doctor").returncode == 0, "doctor finds no error")


def test_invalid_setting_fails_up(create_cluster):
    postgres = {"parameters": {"work_mem": "plenty"}}
    cluster = create_postgres_cluster(
        create_cluster, 1, {"replica_count": 2}, start=False, postgres=postgres
    )
    assert cluster.run_command("up", cluster.fleet_file).returncode == 1
    assert any("work_mem" in item.log_file.read_text() for item in list_instances(cluster, "db-0"))


def test_status_reports_a_patroni_that_keeps_exiting(cluster, tenant):
    _, standby, _ = get_instances(cluster)

    def is_reported():
        return "so that instance cannot fail over" in cluster.run_command("status").stdout

    patroni = find_patroni(standby)
    reaper = patroni.parent()
    reaper.suspend()  # It would start Patroni again.
    try:
        patroni.kill()
        wait_until(is_reported, "status names the instance")
    finally:
        reaper.resume()
    wait_until(lambda: not is_reported(), "the problem has ended")


def test_instance_and_patroni_start_without_the_first_etcd_member(cluster, tenant):
    primary, standby, _ = get_instances(cluster)
    patroni = find_patroni(primary)
    cluster.get_process("db-0-etcd-0").kill()

    standby.restart()
    kill_time = time.time()
    patroni.kill()

    wait_for_standbys(cluster, "db-0")
    query = "SELECT count(*) FROM pg_stat_activity WHERE application_name ^@ 'Patroni' "
    query += "AND backend_start > to_timestamp(%s)"
    with connect_to_server(cluster, "db-0") as connection:
        wait_until(lambda: fetch_value(connection, query, kill_time), "a new Patroni has connected")
    assert primary.name in run_patronictl(primary, "list")
    assert_instances_have_rows(cluster, tenant, 0)
