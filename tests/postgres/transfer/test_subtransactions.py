"""A power loss during a transaction with many savepoints. No standby then accepts connections."""

import contextlib

import pytest

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.verification.polling import wait_until
from tests.postgres.failover.test_external_standbys import (
    TENANT,
    count_rows,
    give_up_commits,
    insert_replicated_row,
    kill_agents,
    wait_for_streaming_attempt,
    write_wal,
)
from tests.postgres.support.connections import (
    connect_to_instance,
    fetch_value,
    flip_wal_bit,
    is_primary_instance,
)
from tests.postgres.support.external_server import add_external_server, run_external_server
from tests.postgres.support.patroni import expire_leader_lock
from tests.postgres.support.replicated_server import (
    assert_instances_have_rows,
    crash_instances,
    create_server,
    create_tenant,
    get_instances,
    insert_row,
    watch_log,
)


def overflow_subtransactions(batch, connect_primary, *connect_standbys):
    """Leaves the transaction of `batch` open, in the last checkpoint of each instance."""
    batch.execute("BEGIN")
    for _ in range(100):
        batch.execute("SAVEPOINT item; INSERT INTO note DEFAULT VALUES; RELEASE item")
    with connect_primary() as connection:
        connection.execute("CHECKPOINT")
        lsn = fetch_value(connection, "SELECT pg_current_wal_flush_lsn()")
    for connect in connect_standbys:
        with connect() as standby:
            query = "SELECT pg_last_wal_replay_lsn() >= %s"
            wait_until(lambda s=standby, q=query: fetch_value(s, q, lsn), "it has the checkpoint")
            standby.execute("CHECKPOINT")


@pytest.mark.parametrize("restarts", ["all", "all_with_one_that_answers", "one_forced"])
def test_server_under_patroni_gets_a_primary(create_cluster, restarts):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    primary, offline, other = instances = get_instances(cluster)
    connections = [lambda item=item: connect_to_instance(cluster, item) for item in instances]
    if restarts == "all_with_one_that_answers":
        crash_instances(other)
        connections.pop()
    with contextlib.closing(connect_to_instance(cluster, primary, tenant)) as batch:
        overflow_subtransactions(batch, *connections)
        insert_row(cluster, tenant)
        crash_instances(*instances)

    if restarts == "one_forced":
        expire_leader_lock(cluster, primary)
        read_log = watch_log(primary)
        primary.start()
        wait_until(lambda: "force-promotion" in read_log(), "the log names the override")
        (primary.data_directory / "force-promotion").touch()
        wait_until(lambda: is_primary_instance(cluster, primary), f"{primary} is promoted")
    elif restarts == "all_with_one_that_answers":
        # Until `offline` reports its position, `other` could copy the WAL and be promoted instead.
        expire_leader_lock(cluster, primary)
        read_log = watch_log(primary)
        primary.start()
        wait_until(lambda: "data_is_unchecked" in read_log(), f"{primary} offers its WAL")
        read_log = watch_log(offline)
        offline.start()
        wait_until(lambda: "promotion_waits_for_peers" in read_log(), f"{offline} has a position")
    cluster.start()

    assert_instances_have_rows(cluster, tenant, 1)
    assert any("standby_needs_crash_recovery" in item.log_file.read_text() for item in instances)


def test_adopted_primary_waits_for_the_operator_if_its_standby_needs_wal_first(create_cluster):
    with run_external_server() as (primary, standby):
        primary.change_setting("synchronous_standby_names", "*")
        cluster = add_external_server(create_cluster, [primary, standby])
        cluster.run_json("tenant", "create", TENANT)
        with contextlib.closing(primary.connect(TENANT)) as batch:
            batch.execute("CREATE TABLE note (body text)")
            insert_replicated_row(primary, standby, "")
            overflow_subtransactions(batch, primary.connect, standby.connect)
            standby.crash()
            primary.crash()
        primary.start()
        wait_until(lambda: "Start that standby" in cluster.run_command("status").stdout, "it waits")

        standby.start("--no-wait")

        wait_for_streaming_attempt(standby)
        assert count_rows(primary) is None
        give_up_commits(cluster)
        wait_until(lambda: count_rows(primary) == 1, "the primary is open")
        wait_until(lambda: count_rows(standby) == 1, "the standby streams")


def test_standby_that_needs_wal_keeps_a_commit_that_its_primary_lacks(create_cluster):
    with run_external_server() as (primary, standby):
        primary.change_setting("synchronous_standby_names", "*")
        cluster = add_external_server(create_cluster, [primary, standby])
        cluster.run_json("tenant", "create", TENANT)
        with contextlib.closing(primary.connect(TENANT)) as batch:
            batch.execute("CREATE TABLE note (body text)")
            overflow_subtransactions(batch, primary.connect, standby.connect)
            kill_agents(cluster)  # No report covers the next commit.
            insert_replicated_row(primary, standby, "<marker>")
            standby.crash()
            primary.crash()
        flip_wal_bit(primary, "<marker>")
        primary.start()
        primary.change_setting("synchronous_commit", "local")
        write_wal(primary, 100_000)
        for process in cluster.get_processes(server="db-0"):
            process.start()
        wait_until(lambda: "Start that standby" in cluster.run_command("status").stdout, "it waits")

        def is_overwritten():
            segments = DataFiles(standby.data_directory).list_wal_segments()
            return not any(b"<marker>" in path.read_bytes() for path in segments)

        standby.start("--no-wait")

        for _ in range(5):  # 25 s. An earlier release let the standby stream after 11 s.
            wait_for_streaming_attempt(standby)
        assert not is_overwritten()
