"""Servers that `up` did not start: a primary behind its standby, and an absent standby."""

import contextlib
import os
import re
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_tenant,
    connect_to_url,
    execute_with_timeout,
    fetch_value,
    flip_wal_bit,
    get_password,
)
from tests.postgres.support.external_server import add_external_server, run_external_server
from tests.postgres.support.limited_relay import relay_connections

TENANT = "acme"
COUNT_QUERY = "SELECT count(*) FROM note"


@pytest.fixture
def instances():
    with run_external_server() as instances:
        yield instances


@pytest.fixture
def cluster(instances, create_cluster):
    cluster = add_external_server(create_cluster, instances)
    cluster.run_json("tenant", "create", TENANT)
    with instances[0].connect(TENANT) as connection:
        connection.execute("CREATE TABLE note (body text); GRANT SELECT ON note TO PUBLIC")
    return cluster


def count_rows(instance):
    """Returns None if the database refuses connections."""
    with contextlib.suppress(psycopg.Error), instance.connect(TENANT) as connection:
        return fetch_value(connection, COUNT_QUERY)


def insert_replicated_row(primary, standby, body):
    with primary.connect(TENANT) as connection:
        connection.execute("INSERT INTO note VALUES (%s)", [body])
    wait_until(lambda: count_rows(standby) == 1, "the standby has the row")


def write_wal(primary, byte_count):
    with primary.connect() as connection:
        connection.execute(
            "SELECT pg_logical_emit_message(true, '', repeat('x', %s))", [byte_count]
        )


def kill_agents(cluster):
    for process in cluster.get_processes(server="db-0"):
        process.kill()


def assert_primary_serves_nobody(cluster, primary, standby):
    for process in cluster.get_processes(server="db-0"):
        process.start()
    wait_until(
        lambda: f"{standby.address} has WAL" in cluster.run_command("status").stdout,
        "status names the standby",
    )
    assert count_rows(primary) is None


def give_up_commits(cluster):
    def find_path():
        return re.search("`touch (.*?)`", cluster.run_command("status").stdout)

    Path(wait_until(find_path, "status names the file")[1]).touch()


def restart_with_old_disk(primary, standby):
    """Returns the directory of the latest disk."""
    backup = primary.data_directory / "backup"
    primary.crash()
    subprocess.run(["cp", "--archive", primary.pgdata, backup], check=True)
    primary.start()
    primary.open_gates()
    write_wal(primary, 100_000)
    insert_replicated_row(primary, standby, "")
    primary.crash()
    latest_disk = primary.pgdata.rename(primary.data_directory / "latest")
    backup.rename(primary.pgdata)
    primary.start()
    return latest_disk


def make_rules_read_only(instance, rules=None):
    """From the next start, `instance` has `rules`, or else gated ones."""
    directory = instance.data_directory / "read-only"
    directory.mkdir()
    gates = f"@{instance.pgdata}/postmaster.opts,@{instance.pgdata}/postmaster.pid"
    (directory / "pg_hba.conf").write_text(rules or f"host postgres,{gates} all all trust\n")
    instance.change_setting("hba_file", directory / "pg_hba.conf")
    (directory / "pg_hba.conf").chmod(0o444)
    directory.chmod(0o555)


def wait_for_streaming_attempt(standby):
    def count_attempts():
        log = (standby.data_directory / "log").read_text()
        return len(re.findall("FATAL|started streaming", log))

    initial_count = count_attempts()
    wait_until(lambda: count_attempts() > initial_count, "the standby tries to stream")


def test_standby_streams_again_once_the_latest_disk_is_back(cluster, instances):
    primary, standby = instances
    latest_disk = restart_with_old_disk(primary, standby)
    assert_primary_serves_nobody(cluster, primary, standby)
    primary.crash()
    shutil.rmtree(primary.pgdata)
    latest_disk.rename(primary.pgdata)

    primary.start()

    primary.wait_until_open(TENANT)
    with primary.connect(TENANT) as connection:
        connection.execute("INSERT INTO note VALUES ('')")
    wait_until(lambda: count_rows(standby) == 2, "the standby streams")


@pytest.mark.parametrize("name", ["tenantshift_stale_primary", "tenantshift_old_ledger"])
def test_agent_does_not_query_a_view_named_like_its_table(cluster, instances, name):
    with instances[0].connect() as connection:
        connection.execute(f"""
            CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
            CREATE SEQUENCE calls;
            CREATE VIEW {name} AS SELECT nextval('calls')::text::name AS datname,
                nextval('calls')::text AS standby, 1 AS timeline""")
        generation = cluster.get_servers()["db-0"]["generation"]
        kill_agents(cluster)
        cluster.start()
        wait_until(lambda: cluster.get_servers()["db-0"]["generation"] > generation, "takeover")
        cluster.wait_until_in_sync()
        assert not fetch_value(connection, "SELECT is_called FROM calls")


def test_database_closed_by_an_earlier_release_is_opened(cluster, instances):
    kill_agents(cluster)
    with instances[0].connect() as connection:
        connection.execute(f"""
            CREATE TABLE public.tenantshift_stale_primary AS
                SELECT '{TENANT}'::name AS datname, 'removed:5432' AS standby, 1 AS timeline;
            ALTER DATABASE {TENANT} ALLOW_CONNECTIONS false""")
    cluster.start()
    wait_until(lambda: count_rows(instances[0]) == 0, "the database is open")


@pytest.mark.parametrize("has_more_wal", [False, True])
def test_old_disk_is_closed_until_the_standby_is_promoted(cluster, instances, has_more_wal):
    primary, standby = instances
    restart_with_old_disk(primary, standby)

    assert_primary_serves_nobody(cluster, primary, standby)
    if has_more_wal:
        write_wal(primary, 500_000)
        wait_for_streaming_attempt(standby)
    primary.crash()
    with standby.connect() as connection:
        connection.execute("SELECT pg_promote()")
    wait_until(lambda: cluster.get_servers()["db-0"]["healthy"], "the agents serve the standby")
    assert count_rows(standby) == 1


@pytest.mark.parametrize(
    ("has_standby_reconnected", "byte_count"), [(False, 1000), (True, 1000), (True, 50_000_000)]
)
def test_flipped_wal_bit_is_found_after_the_primary_has_passed_the_standby(
    cluster, instances, has_standby_reconnected, byte_count
):
    primary, standby = instances
    kill_agents(cluster)
    insert_replicated_row(primary, standby, "<marker>")
    if not has_standby_reconnected:
        with standby.connect() as connection:
            connection.execute("ALTER SYSTEM SET primary_conninfo = ''")
            connection.execute("SELECT pg_reload_conf()")
    primary.crash()
    flip_wal_bit(primary, "<marker>")

    primary.start()
    primary.open_gates()  # as on a server whose rules are not gated
    assert count_rows(primary) == 0
    write_wal(primary, byte_count)
    if has_standby_reconnected:
        with standby.connect() as connection:
            query = "SELECT pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()"
            wait_until(lambda: fetch_value(connection, query), "the standby's WAL is overwritten")

    assert_primary_serves_nobody(cluster, primary, standby)
    if has_standby_reconnected and byte_count == 1000:
        assert "neither restart nor promote" in cluster.run_command("status").stdout
        assert count_rows(standby) == 1
    standby.crash()  # Without the evidence, the primary is still stale.
    kill_agents(cluster)
    assert_primary_serves_nobody(cluster, primary, standby)
    give_up_commits(cluster)
    wait_until(lambda: count_rows(primary) == 0, "the operator has given up the row")
    standby.clone(primary)
    standby.start()
    insert_replicated_row(primary, standby, "")


def test_gateway_does_not_use_a_restarted_primary_before_an_agent_has(cluster, instances):
    primary, standby = instances
    with connect_to_tenant(cluster, TENANT) as pooled:
        insert_replicated_row(primary, standby, "<marker>")
        assert fetch_value(pooled, COUNT_QUERY) == 1
        kill_agents(cluster)
        primary.crash()
        flip_wal_bit(primary, "<marker>")

        primary.start()
        primary.open_gates(replication=False)

        assert count_rows(primary) == 0
        assert execute_with_timeout(pooled, COUNT_QUERY, timeout_seconds=5) is None


def test_gateway_does_not_use_a_primary_after_the_crash_of_a_backend(cluster, instances):
    """The lease remains valid, because the supervisor renews it without the agents."""
    primary, standby = instances
    with connect_to_tenant(cluster, TENANT) as pooled:
        assert fetch_value(pooled, COUNT_QUERY) == 0
        kill_agents(cluster)
        insert_replicated_row(primary, standby, "<marker>")
        flip_wal_bit(primary, "<marker>")

        primary.crash_backend()

        assert count_rows(primary) == 0
        assert execute_with_timeout(pooled, COUNT_QUERY, timeout_seconds=5) is None
    assert_primary_serves_nobody(cluster, primary, standby)


def test_gateway_serves_after_a_backend_crash_and_a_reset_of_statistics(cluster, instances):
    def count_pooled_rows():
        with contextlib.suppress(psycopg.Error), connect_to_url(url, password=password) as pooled:
            return execute_with_timeout(pooled, COUNT_QUERY, timeout_seconds=5)

    primary, standby = instances
    url, password = cluster.get_tenants()[TENANT]["connection_url"], get_password(cluster)
    insert_replicated_row(primary, standby, "")
    primary.crash_backend()
    wait_until(count_pooled_rows, "the gateway serves after the crash")
    with primary.connect() as connection:
        connection.execute("SELECT pg_stat_reset_shared('recovery_prefetch')")
        query = "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = %s"
        connection.execute(query, [TENANT])
    assert wait_until(count_pooled_rows, "the gateway serves after the reset") == 1


def test_intact_primary_serves_after_a_crash_with_or_without_its_standby(cluster, instances):
    primary, standby = instances
    insert_replicated_row(primary, standby, "")
    for crashed in ([primary], [standby, primary]):
        generation = cluster.get_servers()["db-0"]["generation"]
        for instance in crashed:
            instance.crash()
        primary.start()
        wait_until(lambda g=generation: cluster.get_servers()["db-0"]["generation"] > g, "takeover")
        cluster.wait_until_in_sync()
        assert count_rows(primary) == 1


def test_unlisted_standby_is_remembered_across_restarts(instances, create_cluster):
    primary, standby = instances
    cluster = add_external_server(create_cluster, [primary])
    assert "standby" not in cluster.run_command("status").stdout

    cluster.stop()
    standby.crash()
    cluster.start()

    wait_until(lambda: "standby_count=1" in cluster.run_command("status").stdout, "it is reported")


def test_old_disk_is_closed_although_its_rules_are_not_gated(cluster, instances):
    primary, standby = instances
    make_rules_read_only(primary, "host all,replication all all trust\n")
    restart_with_old_disk(primary, standby)
    wait_until(lambda: count_rows(primary) is None, "an agent has closed it")
    assert_primary_serves_nobody(cluster, primary, standby)


def test_standby_is_protected_until_its_promotion_if_the_rules_are_read_only(cluster, instances):
    primary, standby = instances
    make_rules_read_only(primary)
    restart_with_old_disk(primary, standby)
    assert_primary_serves_nobody(cluster, primary, standby)
    write_wal(primary, 500_000)
    wait_for_streaming_attempt(standby)
    primary.crash()

    standby.promote()

    wait_until(lambda: cluster.get_servers()["db-0"]["healthy"], "the agents serve the standby")
    assert count_rows(standby) == 1


def test_standby_that_lacks_a_switched_segments_padding_is_not_ahead(cluster, instances):
    primary, standby = instances
    with primary.connect() as source:
        source.execute("SELECT pg_switch_wal()")  # The relay passes only a segment's beginning.
    insert_replicated_row(primary, standby, "")
    query = "SELECT pg_last_wal_replay_lsn() > pg_last_wal_receive_lsn()"
    with primary.connect() as source, standby.connect() as own:
        name = fetch_value(source, "SELECT pg_walfile_name(pg_current_wal_lsn())")
        with (standby.pgdata / "pg_wal" / name).open("r+b") as file:
            file.seek(-8192, os.SEEK_END)
            file.write(b"x" * 8192)  # as in a recycled file
        with relay_connections(primary.port, max_reply_bytes=4 << 20) as port:
            standby.change_setting("wal_receiver_timeout", "0")
            standby.change_setting("primary_conninfo", f"user=postgres host=127.0.0.1 port={port}")
            receiver = "SELECT count(*) FROM pg_stat_wal_receiver WHERE sender_port = %s"
            wait_until(lambda: fetch_value(own, receiver, port), "it streams through the relay")
            source.execute("SELECT pg_switch_wal()")
            wait_until(lambda: fetch_value(own, query), "it has replayed the switch")
            generation = cluster.get_servers()["db-0"]["generation"]

            kill_agents(cluster)
            cluster.start()

            assert cluster.get_servers()["db-0"]["generation"] > generation
            assert count_rows(primary) == 1


@pytest.mark.parametrize("fault", ["old_disk", "flipped_bit"])
@pytest.mark.parametrize("byte_count", [500_000, 50_000_000])
def test_standby_that_reconnects_before_any_check_can_be_promoted(
    cluster, instances, fault, byte_count
):
    primary, standby = instances
    kill_agents(cluster)
    if fault == "old_disk":
        restart_with_old_disk(primary, standby)
    else:
        insert_replicated_row(primary, standby, "<marker>")
        primary.crash()
        flip_wal_bit(primary, "<marker>")
        primary.start()
    write_wal(primary, byte_count)
    wait_for_streaming_attempt(standby)
    assert count_rows(primary) is None
    assert_primary_serves_nobody(cluster, primary, standby)
    assert "promote the most" in cluster.run_command("status").stdout
    primary.crash()

    standby.promote()

    standby.crash()  # Its crash recovery needs the whole segment.
    standby.start()
    assert wait_until(lambda: count_rows(standby), "an agent admits clients") == 1
