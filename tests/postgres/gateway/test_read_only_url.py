"""`read_only_url` reads from a recent standby or the primary, and never from a retired copy."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_instance,
    connect_to_tenant,
    connect_to_url,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
    get_password,
    promote_standby,
    wait_for_problem,
)
from tests.postgres.support.gateways import GATEWAY, pause_processes
from tests.postgres.support.replicated_server import (
    COUNT_QUERY,
    create_server,
    create_tenant,
    get_instances,
)

MAX_LAG_SECONDS = 3
INSERT = "INSERT INTO note DEFAULT VALUES"
STATE_QUERY = f"SELECT pg_is_in_recovery(), ({COUNT_QUERY})"
SLEEP_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster,
        app_server_count=0,
        orchestrator_count=1,
        servers=[{"name": "db-0", "replica_count": 2}, {"name": "db-1"}],
        gateway={"max_standby_lag_s": MAX_LAG_SECONDS},
    )


@pytest.fixture
def tenant(cluster):
    return create_tenant(cluster)


@pytest.fixture
def standby(cluster, tenant):
    with connect_to_instance(cluster, get_instances(cluster)[1]) as connection:
        yield connection


def pause_replay(standby):
    """Patroni would undo `pg_wal_replay_pause`."""
    pid = fetch_value(standby, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'")
    return pause_processes([psutil.Process(pid)])


def connect_reader(cluster, tenant):
    url = cluster.run_json("tenant", "show", tenant)["read_only_url"]
    reader = connect_to_url(url, password=get_password(cluster))
    wait_until(lambda: reader.execute(STATE_QUERY).fetchone()[0], "the client reads on a standby")
    return reader


def begin_on_standby(reader):
    def try_begin():
        reader.execute("ROLLBACK; BEGIN")
        return reader.execute(STATE_QUERY).fetchone()[0]

    wait_until(lambda: reader.execute("ROLLBACK") and try_begin(), "a transaction is on a standby")


@pytest.mark.parametrize("pool_mode", ["session", "transaction"])
def test_reader_leaves_a_lagging_standby_and_returns(cluster, tenant, standby, pool_mode):
    cluster.run_json("tenant", "pool-mode", tenant, pool_mode)
    with connect_reader(cluster, tenant) as reader, connect_to_tenant(cluster, tenant) as writer:
        reader.execute("SET TimeZone = 'Asia/Tokyo'")

        def has_left_standby():
            is_late = time.monotonic() > deadline
            is_standby, row_count = reader.execute(STATE_QUERY).fetchone()
            assert row_count == 1 or not is_late
            return not is_standby

        with pause_replay(standby):
            writer.execute(INSERT)
            deadline = time.monotonic() + MAX_LAG_SECONDS
            wait_until(has_left_standby, "the client reads on the primary")
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                reader.execute(INSERT)
        wait_until(lambda: reader.execute(STATE_QUERY).fetchone() == (True, 1), "it has returned")
        assert fetch_value(reader, "SHOW TimeZone") == "Asia/Tokyo"


def test_statement_on_a_standby_can_be_cancelled(cluster, tenant, standby):
    with connect_reader(cluster, tenant) as reader, ThreadPoolExecutor() as executor:
        begin_on_standby(reader)
        statement = executor.submit(reader.execute, "SELECT pg_sleep(600)")
        wait_until(lambda: fetch_value(standby, SLEEP_QUERY), "the statement runs")
        reader.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            statement.result(timeout=60)


def test_move_waits_for_a_transaction_on_a_standby_and_its_client_follows(cluster, tenant):
    with connect_reader(cluster, tenant) as reader, connect_to_tenant(cluster, tenant) as writer:
        begin_on_standby(reader)
        operation_id = cluster.start_operation("move", tenant, "--to=db-1")
        wait_for_problem(cluster, "read_only_url is open on a standby")
        writer.execute(INSERT)
        assert reader.execute(STATE_QUERY).fetchone()[0]
        reader.execute("COMMIT")
        cluster.assert_operation_reaches(operation_id, "succeeded")
        writer.execute(INSERT)
        assert reader.execute(STATE_QUERY).fetchone() == (False, 2)


def test_gateway_that_missed_a_handoff_returns_no_row_of_the_retired_copy(
    cluster, tenant, stopped_standby_agent
):
    """No agent of the source runs, so only the grant's expiry tells the gateway."""
    reader, gateway = connect_reader(cluster, tenant), cluster.get_process(GATEWAY).find_process()
    begin_on_standby(reader)
    with reader, contextlib.ExitStack() as cleanup:
        with pause_processes([gateway]):
            handoff = cluster.pause_operation_at(
                "server.after_handoff_committed", "move", tenant, "--to=db-1"
            )
            move = cleanup.enter_context(handoff)
        assert execute_with_timeout(reader, COUNT_QUERY, 60) is None
    move.assert_ends_in("succeeded")


def test_reader_follows_a_failover_to_a_standby_of_the_new_primary(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    cluster.run_json("tenant", "pool-mode", tenant, "transaction")
    primary = get_instances(cluster)[0]
    with connect_reader(cluster, tenant) as reader:
        primary.kill()
        promote_standby(cluster, primary)
        with connect_to_tenant(cluster, tenant) as writer:
            writer.execute(INSERT)
        wait_until(lambda: reader.execute(STATE_QUERY).fetchone() == (True, 1), "it has followed")
