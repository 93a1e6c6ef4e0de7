"""Reinstallations that are partial, repeated or late, and restarts of a whole server."""

import asyncio
import contextlib
import json
import shutil
import signal

import psycopg
import pytest

from tenantshift.launcher.processes import TERMINATE_TIMEOUT_SECONDS
from tenantshift.postgres.instance.admission import ADMISSION_FILE_NAME
from tenantshift.postgres.instance.settings import Installation, ReinstallInstance
from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.credentials import read_credentials
from tenantshift.runtime.rpc import TcpNetwork
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_instance,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    is_primary_instance,
    list_instances,
    promote_standby,
)
from tests.postgres.support.external_server import run_external_server
from tests.postgres.support.patroni import run_patronictl
from tests.postgres.support.replicated_server import (
    COUNT_QUERY,
    assert_instances_have_rows,
    create_server,
    create_tenant,
    execute_when_available,
    get_instances,
    insert_row,
)


def request_reinstallation(cluster, instance, ended_incarnation):
    """Acts as a hook that reaches only `instance`."""
    processes = json.loads((cluster.state_directory / "cluster.json").read_text())["processes"]
    (address,) = (item["rpc_address"] for item in processes if item["name"] == instance.name)
    token = read_credentials(cluster.state_directory / "credentials.json").cluster_tokens[0]
    request = ReinstallInstance(Installation(ended_incarnation, MAJOR_VERSION))

    async def send_request():
        with contextlib.closing(TcpNetwork(lambda: token, None)) as network:
            await network.call(address, request, 30)

    asyncio.run(send_request())


def test_reinstallation_of_one_standby_does_not_spread(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    insert_row(cluster, tenant)
    _, standby, _ = get_instances(cluster)
    request_reinstallation(cluster, standby, 1)
    path = standby.data_directory / "installation.json"
    wait_until(lambda: json.loads(path.read_text())["ended_incarnation"], f"{standby} is erased")

    cluster.stop()
    cluster.start()

    assert_instances_have_rows(cluster, tenant, 1)


def test_late_reinstallation_is_refused(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    cluster.run_json("rebuild", "db-0")
    tenant = create_tenant(cluster)

    with pytest.raises(RefusedError, match="incarnation=2"):
        request_reinstallation(cluster, get_instances(cluster)[0], 1)

    assert_instances_have_rows(cluster, tenant, 0)


@pytest.mark.parametrize("replica_count", [1, 2])
def test_second_reinstallation_changes_the_version(create_cluster, replica_count):
    script = 'for version in 17 15; do "$0" server reinstall --postgres-version=$version; done'
    hooks = {"reverse": ["sh", "-ec", script, str(DEFAULT_EXECUTABLE)]}
    servers = [{"name": "db-0", "replica_count": replica_count}, {"name": "db-1"}]
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, hooks=hooks, servers=servers
    )

    cluster.run_json("rebuild", "db-0", "--hook=reverse")

    for instance in list_instances(cluster, "db-0"):
        with connect_to_instance(cluster, instance) as connection:
            assert connection.info.server_version // 10_000 == 15


def test_up_without_a_fleet_file_creates_missing_certificates(create_cluster):
    """Version 0.1.0 created none for a fleet on loopback."""
    cluster = create_server(create_cluster, 2)
    tenant = create_tenant(cluster)
    cluster.stop()
    shutil.rmtree(cluster.state_directory / "tls")

    cluster.run_json("up")

    assert_instances_have_rows(cluster, tenant, 0)


RANGE_FUNCTION = """
FUNCTION public.get_range(id int) RETURNS int4range IMMUTABLE LANGUAGE plpgsql AS $$BEGIN {}; END$$
"""


def create_unlogged_row(cluster, *statements):
    tenant = create_tenant(cluster)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("; ".join(["ALTER TABLE note SET UNLOGGED", *statements]))
    insert_row(cluster, tenant)
    return tenant


@pytest.mark.parametrize("replica_count", [2, 3])
def test_clean_restart_keeps_unlogged_tables(create_cluster, replica_count):
    cluster = create_server(create_cluster, replica_count)
    tenant = create_unlogged_row(cluster)

    for row_count in (1, 2):
        cluster.stop()
        cluster.start()

        assert execute_when_available(cluster, tenant, COUNT_QUERY) == row_count
        assert insert_row(cluster, tenant) > row_count  # Its sequence is unlogged too.
    query = "SELECT count(*) FROM note WHERE id = 1"
    with connect_to_instance(cluster, get_instances(cluster)[0], tenant) as connection:
        connection.execute("SET enable_seqscan = off")
        assert connection.execute(query).fetchone() == (1,)


def test_unlogged_rows_do_not_return_after_another_primary(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_unlogged_row(cluster)
    first = get_instances(cluster)[0]
    first.kill(signal.SIGTERM)
    second = promote_standby(cluster, first)
    cluster.start()

    run_patronictl(second, "switchover", f"--candidate={first.name}", "--force")

    wait_until(lambda: is_primary_instance(cluster, first), f"{first} is promoted")
    assert execute_when_available(cluster, tenant, COUNT_QUERY) == 0
    assert not (first.data_directory / "unlogged-files").exists()


def test_clean_restart_keeps_an_unlogged_table_with_a_gist_index(create_cluster):
    cluster = create_server(create_cluster, 2)
    insert_rows = "INSERT INTO note SELECT FROM generate_series(1, 5000)"  # It splits pages.
    create_index = "CREATE INDEX ON note USING gist (int4range(id, id + 1))"
    tenant = create_unlogged_row(cluster, create_index, insert_rows)

    for row_count in (5001, 10002):
        cluster.stop()
        cluster.start()

        assert execute_when_available(cluster, tenant, COUNT_QUERY) == row_count
        with connect_to_instance(cluster, get_instances(cluster)[0], tenant) as connection:
            connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
            query = "SELECT count(*) FROM note WHERE int4range(id, id + 1) && '(,)'"
            insert_row(cluster, tenant)  # The root page gets an LSN from the reset counter.
            assert connection.execute(query).fetchone() == (row_count + 1,)
            connection.execute(insert_rows)
            assert connection.execute(query).fetchone() == (row_count + 5001,)


@pytest.mark.parametrize("replica_count", [2, pytest.param(3, marks=pytest.mark.extended)])
def test_rolling_restart_keeps_unlogged_tables(create_cluster, replica_count):
    cluster = create_server(create_cluster, replica_count)
    tenant = create_unlogged_row(cluster)
    instances = get_instances(cluster)

    cluster.run_json("restart", *(instance.name for instance in instances))

    assert execute_when_available(cluster, tenant, COUNT_QUERY) == 1
    assert is_primary_instance(cluster, instances[0])
    instances[0].kill()
    promote_standby(cluster, instances[0])  # The standbys no longer wait for it.


@pytest.mark.extended
def test_restart_with_a_slow_shutdown_keeps_unlogged_tables(create_cluster):
    cluster = create_server(create_cluster, 2)
    tenant = create_unlogged_row(cluster)
    primary, _ = get_instances(cluster)
    program = (
        'trap "" INT TERM; until grep -q stopping postmaster.pid; do sleep 0.1; done; '
        f"sleep {TERMINATE_TIMEOUT_SECONDS + 2}"
    )
    with contextlib.closing(connect_to_instance(cluster, primary)) as connection:
        connection.pgconn.send_query(f"COPY (SELECT WHERE false) TO PROGRAM '{program}'".encode())

        cluster.run_json("restart", primary.name)

    assert execute_when_available(cluster, tenant, COUNT_QUERY) == 1


def test_stock_postgresql_has_no_unlogged_row_after_a_crash_or_a_promotion():
    """This is the premise of journal/bugs/operations/pgfault-11-unlogged-tables.md."""
    with run_external_server() as (primary, standby):
        with primary.connect() as connection:
            connection.execute("CREATE UNLOGGED TABLE note AS SELECT 1; CHECKPOINT")
            lsn = fetch_value(connection, "SELECT pg_current_wal_flush_lsn()")
        with standby.connect() as connection:
            query = "SELECT pg_last_wal_replay_lsn() >= %s"
            wait_until(lambda: fetch_value(connection, query, lsn), "the standby has the table")

        primary.crash()
        standby.promote()
        primary.start()

        for instance in (primary, standby):
            with instance.connect() as connection:
                assert fetch_value(connection, COUNT_QUERY) == 0


def test_gist_index_gives_no_wrong_answer_while_its_rebuild_runs_or_fails(create_cluster):
    cluster = create_server(create_cluster, 2)
    tenant = create_unlogged_row(
        cluster,
        f"CREATE {RANGE_FUNCTION.format('RETURN int4range(id, id + 1)')}",
        "CREATE INDEX ON note USING gist (get_range(id))",
    )
    primary, _ = get_instances(cluster)
    with connect_to_tenant(cluster, tenant) as connection:
        # Only the first rebuild sleeps, because a sequence's change outlasts the rollback.
        body = "PERFORM pg_sleep(600) WHERE nextval('public.attempt') = 1; RAISE division_by_zero"
        connection.execute(
            f"CREATE SEQUENCE attempt; CREATE OR REPLACE {RANGE_FUNCTION.format(body)}"
        )
    cluster.run_json("down", "db-0")

    for process in cluster.get_processes(server="db-0"):
        process.start()

    wait_until(lambda: "admits no client yet" in cluster.run_command("status").stdout, "the hold")
    with connect_to_instance(cluster, primary) as connection:
        assert (primary.data_directory / ADMISSION_FILE_NAME).read_text() == "postgres\n"
        query = (
            "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE query ^@ 'REINDEX'"
        )
        wait_until(
            lambda: fetch_value(connection, f"{query} AND wait_event = 'PgSleep'"), "REINDEX"
        )
    assert execute_when_available(cluster, tenant, "SELECT 1") == 1
    with connect_to_instance(cluster, get_instances(cluster)[0], tenant) as connection:
        connection.execute("SET enable_seqscan = off")
        query = "SELECT id FROM note WHERE get_range(id) && '(,)'"
        with pytest.raises(psycopg.errors.DataCorrupted):
            connection.execute(query)
        body = "RETURN int4range(id, id + 1)"
        connection.execute(f"CREATE OR REPLACE {RANGE_FUNCTION.format(body)}")

        def read_rows():
            with contextlib.suppress(psycopg.errors.DataCorrupted):
                return [connection.execute(query).fetchall()]

        assert wait_until(read_rows, "the index is rebuilt") == [[(1,)]]
