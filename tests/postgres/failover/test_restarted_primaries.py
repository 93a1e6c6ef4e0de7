"""A primary with synchronous standbys, which `up` did not start, restarts or is replaced."""

import shutil

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_direct_clients import copy_disk, restore_disk
from tests.postgres.failover.test_external_standbys import (
    TENANT,
    count_rows,
    give_up_commits,
    insert_replicated_row,
    kill_agents,
    wait_for_streaming_attempt,
    write_wal,
)
from tests.postgres.support.connections import fetch_value, flip_wal_bit
from tests.postgres.support.external_server import add_external_server, run_external_server


@pytest.fixture
def instances():
    with run_external_server(standby_count=2) as instances:
        primary, *standbys = instances
        for name, standby in zip("ab", standbys, strict=True):
            conninfo = f"user=postgres host=127.0.0.1 port={primary.port} application_name={name}"
            standby.change_setting("primary_conninfo", conninfo)
        for instance in instances:
            instance.change_setting("synchronous_standby_names", "ANY 1 (a, b)")
            instance.change_setting("wal_retrieve_retry_interval", "500ms")
        yield instances


@pytest.fixture
def cluster(instances, create_cluster):
    cluster = add_external_server(create_cluster, instances)
    cluster.run_json("tenant", "create", TENANT)
    with instances[0].connect(TENANT) as connection:
        connection.execute("CREATE TABLE note (body text)")
    wait_until(lambda: all(count_rows(item) == 0 for item in instances), "all have the table")
    return cluster


def start_agents(cluster):
    for process in cluster.get_processes(server="db-0"):
        process.start()


def wait_for_status(cluster, text):
    wait_until(lambda: text in cluster.run_command("status").stdout, f"status has {text!r}")


def wait_for_takeover(cluster, generation):
    wait_until(lambda: cluster.get_servers()["db-0"]["generation"] > generation, "a takeover")
    cluster.wait_until_in_sync()


def restart_through_promotion(instance):
    """As Patroni restarts its leader."""
    instance.crash()
    shutil.copy2(instance.pgdata / "PG_VERSION", instance.pgdata / "standby.signal")
    shutil.chown(instance.pgdata / "standby.signal", instance.pgdata.owner())
    instance.start()
    instance.promote()


def lose_commit(cluster, primary, standby):
    """No agent has seen the commit. `primary` is left stopped, with a disk that lacks it."""
    kill_agents(cluster)
    copy_disk(primary, "backup")
    primary.start()
    primary.open_gates()
    write_wal(primary, 100_000)
    insert_replicated_row(primary, standby, "")
    restore_disk(primary, "backup")


def test_old_disk_waits_for_the_standby_that_does_not_answer(cluster, instances):
    primary, current, lagging = instances
    lagging.crash()
    lose_commit(cluster, primary, current)
    current.crash()
    primary.start()
    lagging.start()
    start_agents(cluster)

    wait_for_status(cluster, f"commits that only {current.address} has")
    assert count_rows(primary) is None
    with primary.connect() as connection:  # Streaming would overwrite the commit.
        connection.execute("SET synchronous_commit = local")
        connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 500000))")
    current.start()
    wait_for_status(cluster, f"{current.address} has WAL")
    wait_for_streaming_attempt(current)
    primary.crash()
    current.promote()
    current.open_gates(replication=False)
    assert count_rows(current) == 1


@pytest.mark.parametrize("does_standby_return", [True, False])
def test_intact_primary_serves_once_its_standby_is_compared_or_given_up(
    cluster, instances, does_standby_return
):
    primary, absent, other = instances
    generation = cluster.get_servers()["db-0"]["generation"]
    absent.crash()
    primary.crash()
    primary.start()
    wait_for_status(cluster, f"commits that only {absent.address} has")

    if does_standby_return:
        absent.start()
    else:
        give_up_commits(cluster)

    wait_for_takeover(cluster, generation)
    insert_replicated_row(primary, other, "")


def test_absent_standby_delays_nothing_unless_it_may_have_a_lost_commit(cluster, instances):
    primary, absent, synchronous = instances
    absent.crash()
    generation = cluster.get_servers()["db-0"]["generation"]
    kill_agents(cluster)
    with primary.connect() as connection:
        connection.execute("SELECT pg_stat_reset_shared('recovery_prefetch')")
    start_agents(cluster)
    wait_for_takeover(cluster, generation)

    generation = cluster.get_servers()["db-0"]["generation"]
    primary.change_setting("synchronous_standby_names", "b")
    restart_through_promotion(primary)
    wait_for_takeover(cluster, generation)
    insert_replicated_row(primary, synchronous, "")


@pytest.mark.parametrize("fault", ["old_disk", "flipped_bit"])
def test_primary_that_is_promoted_at_its_restart_is_compared(cluster, instances, fault):
    primary, *standbys = instances
    if fault == "old_disk":
        lose_commit(cluster, primary, standbys[0])
    else:
        kill_agents(cluster)
        insert_replicated_row(primary, standbys[0], "<marker>")
        primary.crash()
        flip_wal_bit(primary, "<marker>")
    restart_through_promotion(primary)
    start_agents(cluster)

    wait_for_status(cluster, f"{standbys[0].address} has WAL")
    assert count_rows(primary) is None
    with pytest.raises(Exception, match="pg_basebackup"):  # Patroni cannot replace a standby.
        standbys[1].clone(primary)
    standbys[0].crash()
    restart_through_promotion(primary)
    kill_agents(cluster)
    start_agents(cluster)
    wait_for_status(cluster, f"{standbys[0].address} has WAL")


def promote_and_clone(primary, standbys):
    restart_through_promotion(primary)
    primary.open_gates(clients=False)  # An operator overrides the gate, which stops these clones.
    for standby in standbys:
        standby.clone(primary)
        standby.start()
    primary.change_setting("synchronous_standby_names", "*")


def test_promoted_old_disk_is_quarantined_although_its_standbys_were_cloned(cluster, instances):
    primary, *standbys = instances
    copy_disk(primary, "backup")
    primary.start()
    wait_until(lambda: cluster.run_command("tenant", "create", "later").returncode == 0, "a commit")
    kill_agents(cluster)
    restore_disk(primary, "backup")
    promote_and_clone(primary, standbys)

    start_agents(cluster)

    wait_until(lambda: cluster.get_servers()["db-0"]["state"] == "quarantined", "quarantine")
    cluster.run_json("server", "accept-rollback", "db-0", "--yes")
    wait_until(lambda: count_rows(primary) == 0, "the database is open")


@pytest.mark.xfail(
    reason="assumption in docs/guarantees.md: an old disk is opened without an agent",
    raises=AssertionError,
)
def test_old_disk_is_not_served_if_its_standbys_were_cloned_before_any_report(cluster, instances):
    primary, *standbys = instances
    lose_commit(cluster, primary, standbys[0])
    promote_and_clone(primary, standbys)

    start_agents(cluster)

    def is_checked():
        is_quarantined = cluster.get_servers()["db-0"]["state"] == "quarantined"
        return is_quarantined or cluster.run_command("tenant", "create", "later").returncode == 0

    wait_until(is_checked, "db-0 is quarantined or served")
    assert count_rows(primary) != 0


@pytest.mark.parametrize("is_lagging", [False, True])
def test_promoted_standby_serves_only_if_no_other_is_ahead(cluster, instances, is_lagging):
    primary, candidate, other = instances
    generation = cluster.get_servers()["db-0"]["generation"]
    kill_agents(cluster)
    ahead, behind = (other, candidate) if is_lagging else (candidate, other)
    behind.change_setting("primary_conninfo", "")
    with behind.connect() as connection:
        query = "SELECT count(*) = 0 FROM pg_stat_wal_receiver"
        wait_until(lambda: fetch_value(connection, query), "it has disconnected")
    insert_replicated_row(primary, ahead, "")
    primary.crash()
    candidate.promote()
    conninfo = f"user=postgres host=127.0.0.1 port={candidate.port} application_name=b"
    other.change_setting("primary_conninfo", conninfo)

    start_agents(cluster)

    if is_lagging:
        wait_for_status(cluster, f"{other.address} has WAL")
        assert count_rows(candidate) is None
    else:
        wait_for_takeover(cluster, generation)
        assert count_rows(candidate) == 1


def test_closed_start_protects_a_standby_without_any_agent(cluster, instances):
    primary, standby, _ = instances
    lose_commit(cluster, primary, standby)
    primary.start()
    with primary.connect() as connection:
        connection.execute("SET synchronous_commit = local")
        connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 500000))")
    wait_for_streaming_attempt(standby)
    start_agents(cluster)
    wait_for_status(cluster, f"{standby.address} has WAL")
    primary.crash()
    standby.promote()
    assert count_rows(standby) == 1
