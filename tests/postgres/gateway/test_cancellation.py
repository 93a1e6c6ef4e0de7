"""A cancel request through a gateway ends a statement, and never acknowledges a lost write."""

import contextlib
import select
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import psycopg
import pytest
from psycopg.pq import ConnStatus

from tenantshift.gateway.data.backend import ABANDONED_STATEMENT_SECONDS
from tenantshift.protocol.cancellation import CANCELLATION_TIMEOUT_SECONDS
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_instance,
    connect_to_server,
    connect_to_tenant,
    connect_to_url,
    create_postgres_cluster,
    fetch_value,
    get_password,
    get_primary_instance,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.external_server import run_external_server, run_program
from tests.postgres.support.gateways import (
    GATEWAY,
    pause_processes,
    read_gateway_metric,
)

EVENT_TIMEOUT_SECONDS = 0.75 * ABANDONED_STATEMENT_SECONDS
"""Only a cancel request ends the statement of a disconnected client within this time."""
WAIT_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE datname = %s AND wait_event = %s"
LOCKING_TRIGGER = """
CREATE FUNCTION take_lock() RETURNS trigger LANGUAGE plpgsql
AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER take_lock AFTER INSERT ON note INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION take_lock()
"""


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    servers = [{"name": "db-0", "replica_count": 2}, {"name": "db-1", "replica_count": 1}]
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, servers=servers)


@pytest.fixture
def cluster_without_standbys(create_cluster):
    """Its gateway needs no lease, which would expire while it is paused."""
    return create_postgres_cluster(create_cluster, 1, app_server_count=0)


@pytest.fixture
def executor():
    with ThreadPoolExecutor(32) as executor:
        yield executor


@contextlib.contextmanager
def open_client(cluster, server="db-0"):
    """Yields a client of a new tenant, and a function that waits for its backend's wait event."""
    cluster.start()
    wait_for_standbys(cluster, server)
    (tenant,) = cluster.create_tenants(server, file_count=0)
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as client,
        contextlib.closing(connect_to_server(cluster, server)) as monitor,
    ):

        def wait_for_event(event, expected_count=1):
            wait_until(
                lambda: fetch_value(monitor, WAIT_QUERY, tenant, event) == expected_count,
                f"{expected_count} backends have {event=}",
                EVENT_TIMEOUT_SECONDS,
            )

        client.execute("CREATE TABLE note (id int)")
        yield client, wait_for_event


def pause_wal_senders(cluster):
    """No WAL leaves the primary, not even into a socket buffer of its standby."""
    tree = get_primary_instance(cluster, "db-0").list_process_tree()
    with connect_to_server(cluster, "db-0") as connection:
        pids = fetch_value(connection, "SELECT array_agg(pid) FROM pg_stat_replication")
    return pause_processes([process for process in tree if process.pid in pids])


@contextlib.contextmanager
def cancel_unreplicated_commit(cluster, executor, client, wait_for_event, begin, commit):
    """Yields the future of `commit`, whose wait for the standby a cancel request has ended.

    The standby stalls, and the commit starts, after the check that precedes the delivery.
    """
    client.execute(LOCKING_TRIGGER)
    senders = pause_wal_senders(cluster)
    with (
        connect_to_server(cluster, "db-0", client.info.dbname) as lock_holder,
        contextlib.ExitStack() as cleanup,
    ):
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        client.execute(begin)
        write = executor.submit(client.execute, commit)
        wait_for_event("advisory")
        failpoint = cluster.arm_failpoint("gateway.before_cancel", "stop")
        client.cancel_safe()
        with failpoint.keep_paused():
            cleanup.enter_context(senders)
            lock_holder.close()
            wait_for_event("SyncRep")
        wait_for_event("SyncRep", expected_count=0)
        yield write


@pytest.mark.parametrize("server", ["db-0", "db-1"])
def test_cancelled_query_fails_and_keeps_its_session(cluster, executor, server):
    with open_client(cluster, server) as (client, wait_for_event):
        client.execute("BEGIN; INSERT INTO note VALUES (1); SAVEPOINT before_query")
        query = executor.submit(client.execute, "SELECT pg_sleep(60)")
        wait_for_event("PgSleep")
        client.cancel_safe()
        assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
        client.execute("ROLLBACK TO before_query; COMMIT")
        assert fetch_value(client, "SELECT count(*) FROM note") == 1


def test_gateway_survives_a_cancel_request_for_a_paused_primary(cluster, executor):
    """Its lease expires, so the tenant is disconnected while the request is unanswered."""
    with open_client(cluster) as (client, wait_for_event):
        tenant, gateway = client.info.dbname, cluster.get_process(GATEWAY).find_process()
        query = executor.submit(client.execute, "SELECT pg_sleep(60)")
        wait_for_event("PgSleep")
        with pause_processes(get_primary_instance(cluster, "db-0").list_process_tree()):
            with contextlib.suppress(psycopg.OperationalError):
                client.cancel_safe()
            assert isinstance(query.exception(), psycopg.OperationalError)
        connect_to_tenant(cluster, tenant).close()
        assert gateway.is_running()


@pytest.mark.parametrize("server", ["db-0", "db-1"])
def test_delayed_cancel_request_ends_no_later_statement(cluster, executor, server):
    """The cancelled statement ends by itself before the request is delivered."""

    def run_statements():
        client.execute("SELECT pg_advisory_xact_lock(1)")
        client.execute("SELECT pg_sleep(3)")

    with (
        open_client(cluster, server) as (client, wait_for_event),
        connect_to_server(cluster, server, client.info.dbname) as lock_holder,
    ):
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        client.execute("BEGIN")
        statements = executor.submit(run_statements)
        wait_for_event("advisory")
        failpoint = cluster.arm_failpoint("gateway.before_cancel", "suspend")
        client.cancel_safe()
        with failpoint.keep_suspended():
            lock_holder.close()
            wait_for_event("advisory", expected_count=0)
            time.sleep(1)
        statements.result()


def test_delayed_cancel_request_ends_its_statement(cluster_without_standbys, executor):
    cluster = cluster_without_standbys
    with open_client(cluster) as (client, wait_for_event):
        query = executor.submit(client.execute, "SELECT pg_sleep(60)")
        wait_for_event("PgSleep")
        with pause_processes([cluster.get_process(GATEWAY).find_process()]):
            request = executor.submit(client.cancel_safe)
            time.sleep(1)
        request.result()
        assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
        wait_for_event("PgSleep", expected_count=0)


@pytest.mark.parametrize("server", ["db-0", "db-1"])
def test_burst_of_cancel_requests_ends_every_statement(cluster, executor, server):
    with open_client(cluster, server) as (first, wait_for_event), contextlib.ExitStack() as cleanup:
        clients = [connect_to_tenant(cluster, first.info.dbname) for _ in range(15)]
        for client in clients:
            cleanup.callback(client.close)
        queries = [executor.submit(client.execute, "SELECT pg_sleep(60)") for client in clients]
        wait_for_event("PgSleep", len(clients))
        list(executor.map(psycopg.Connection.cancel_safe, clients))
        assert all(isinstance(query.exception(), psycopg.OperationalError) for query in queries)
        wait_for_event("PgSleep", expected_count=0)


@pytest.mark.parametrize("server", ["db-0", "db-1"])
def test_statement_of_a_client_that_cancels_and_disconnects_ends(cluster, server):
    with open_client(cluster, server) as (client, wait_for_event):
        client.pgconn.send_query(b"SELECT pg_sleep(600)")
        wait_for_event("PgSleep")
        client.cancel_safe()
        client.close()
        wait_for_event("PgSleep", expected_count=0)


@pytest.mark.parametrize("server", ["db-0", "db-1"])
def test_statement_ends_if_its_client_disconnects_just_before_the_delivery(cluster, server):
    with open_client(cluster, server) as (client, wait_for_event):
        client.pgconn.send_query(b"SELECT pg_sleep(600)")
        wait_for_event("PgSleep")
        failpoint = cluster.arm_failpoint("gateway.before_cancel", "suspend")
        client.cancel_safe()
        with failpoint.keep_suspended():
            client.close()
            wait_until(lambda: not read_gateway_metric(cluster, "clients"), "the session ends")
        wait_for_event("PgSleep", expected_count=0)


def test_cancel_request_during_a_long_quorum_outage_is_delivered_after_it(cluster):
    with open_client(cluster) as (client, wait_for_event):
        client.pgconn.send_query(b"SELECT pg_sleep(600)")
        wait_for_event("PgSleep")
        with pause_wal_senders(cluster):
            client.cancel_safe()
            client.close()
            time.sleep(CANCELLATION_TIMEOUT_SECONDS + PRIMARY_LEASE_SECONDS + 1)
            wait_for_event("PgSleep")
        wait_for_event("PgSleep", expected_count=0)


def test_statement_ends_although_the_gateway_is_killed_before_the_delivery(cluster):
    with open_client(cluster, "db-1") as (client, wait_for_event):
        client.pgconn.send_query(b"SELECT pg_sleep(600)")
        wait_for_event("PgSleep")
        failpoint = cluster.arm_failpoint("gateway.before_cancel", "suspend")
        client.cancel_safe()
        with failpoint.keep_suspended():
            cluster.get_process(GATEWAY).kill()
        wait_for_event("PgSleep", expected_count=0)


def test_repeated_cancel_requests_let_the_reply_through(cluster, executor):
    """Each request holds the replies."""
    with open_client(cluster) as (client, wait_for_event):
        query = executor.submit(client.execute, "SELECT pg_sleep(600)")
        wait_for_event("PgSleep")
        deadline = time.monotonic() + 60
        while not query.done() and time.monotonic() < deadline:
            client.cancel_safe()
        assert query.done()
        assert isinstance(query.exception(), psycopg.OperationalError)


def test_gateway_survives_abandoned_cancel_requests(cluster):
    """Each client closes its request's connection at another stage of the forwarding."""
    with open_client(cluster, "db-1") as (bystander, wait_for_event):
        url = cluster.get_tenants()[bystander.info.dbname]["connection_url"]
        for index in range(20):
            with contextlib.closing(connect_to_url(url, password=get_password(cluster))) as client:
                client.pgconn.send_query(b"SELECT pg_sleep(0.2)")
                time.sleep(0.05)
                request = client.pgconn.cancel_conn()
                request.start()
                while request.status not in (ConnStatus.AWAITING_RESPONSE, ConnStatus.BAD):
                    select.select([], [request.socket], [], 1)
                    request.poll()
                time.sleep(0.0002 * index)
                request.finish()
            wait_for_event("PgSleep", expected_count=0)
            bystander.execute("SELECT")


def test_query_that_streams_rows_can_be_cancelled(cluster):
    with open_client(cluster) as (client, wait_for_event):
        rows = client.cursor().stream("SELECT repeat('x', 100000), generate_series(1, 1000000)")
        next(rows)
        wait_for_event("ClientWrite")
        client.cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled):
            sum(1 for _ in rows)
        assert fetch_value(client, "SELECT 1") == 1


def test_cancelled_commit_succeeds_only_once_the_standby_has_it(cluster, executor):
    with open_client(cluster) as (client, wait_for_event):
        arguments = client, wait_for_event, "", "INSERT INTO note VALUES (1)"
        with cancel_unreplicated_commit(cluster, executor, *arguments) as write:
            time.sleep(0.5)
            assert not write.done()
        assert write.result().rowcount == 1


@pytest.mark.parametrize("is_quorum_restored", [True, False])
def test_commit_that_pg_cancel_backend_ends_succeeds_only_with_a_quorum(
    cluster, executor, is_quorum_restored
):
    with (
        open_client(cluster) as (client, wait_for_event),
        connect_to_server(cluster, "db-0") as administrator,
    ):
        with pause_wal_senders(cluster):
            write = executor.submit(client.execute, "INSERT INTO note VALUES (1)")
            wait_for_event("SyncRep")
            query = WAIT_QUERY.replace("count(*)", "pg_cancel_backend(pid)")
            assert fetch_value(administrator, query, client.info.dbname, "SyncRep")
            wait_for_event("SyncRep", expected_count=0)
            time.sleep(0.5)
            assert not write.done()
            if not is_quorum_restored:
                assert isinstance(write.exception(), psycopg.OperationalError)
        if is_quorum_restored:
            assert write.result().rowcount == 1


def test_cancel_request_shows_other_clients_no_commit_without_a_quorum(cluster, executor):
    """A retry with ON CONFLICT DO NOTHING would succeed on a row that a promotion can lose."""
    with (
        open_client(cluster) as (client, wait_for_event),
        contextlib.closing(connect_to_tenant(cluster, client.info.dbname)) as other_client,
        pause_wal_senders(cluster),
    ):
        write = executor.submit(client.execute, "INSERT INTO note VALUES (1)")
        wait_for_event("SyncRep")
        client.cancel_safe()
        while not write.done():
            read = executor.submit(fetch_value, other_client, "SELECT count(*) FROM note")
            wait([read, write], return_when=FIRST_COMPLETED)
            if not read.done() or read.exception():  # The lease has ended.
                break
            assert read.result() == 0
        assert isinstance(write.exception(), psycopg.OperationalError)

        with connect_to_server(cluster, "db-0", client.info.dbname) as direct_client:
            time.sleep(CANCELLATION_TIMEOUT_SECONDS + PRIMARY_LEASE_SECONDS)
            assert fetch_value(direct_client, "SELECT count(*) FROM note") == 0


def test_cancel_requests_around_the_commit_acknowledge_no_write_without_a_quorum(cluster, executor):
    def write_and_cancel(client, delay_seconds):
        write = executor.submit(client.execute, "INSERT INTO note SELECT 1 FROM pg_sleep(0.1)")
        time.sleep(delay_seconds)
        client.cancel_safe()
        return write.exception()

    with open_client(cluster) as (first, _), contextlib.ExitStack() as cleanup:
        clients = [connect_to_tenant(cluster, first.info.dbname) for _ in range(12)]
        for client in clients:
            cleanup.callback(client.close)
            client.execute("BEGIN")
        for client in clients:  # Each leaves a server connection in the pool.
            client.execute("COMMIT")
        delays = [0.03 + 0.01 * index for index in range(len(clients))]
        with pause_wal_senders(cluster):
            errors = list(executor.map(write_and_cancel, clients, delays))
    assert all(isinstance(error, psycopg.OperationalError) for error in errors), errors


def test_cancellation_that_is_pending_when_a_copy_ends_acknowledges_nothing(cluster):
    """A backend that waits for the rows of a COPY defers the cancellation, here to its commit."""
    with open_client(cluster) as (client, _), contextlib.ExitStack() as block:
        client.execute("ALTER TABLE note ADD created_at timestamptz DEFAULT clock_timestamp()")
        copy = block.enter_context(client.cursor().copy("COPY note (id) FROM STDIN"))
        copy.write("1\n")
        client.pgconn.flush()
        with connect_to_server(cluster, "db-0") as monitor:
            query = "SELECT sum(tuples_processed) FROM pg_stat_progress_copy"
            wait_until(lambda: fetch_value(monitor, query), "the row is inserted")
        client.cancel_safe()
        time.sleep(0.5)
        with pause_wal_senders(cluster), pytest.raises(psycopg.OperationalError):
            block.close()


def test_without_agents_a_cancel_request_ends_the_query_and_its_connection(cluster, executor):
    with open_client(cluster) as (client, wait_for_event):
        query = executor.submit(client.execute, "SELECT pg_sleep(60)")
        wait_for_event("PgSleep")
        for name in ("db-0-0", "db-0-1"):
            cluster.get_process(name).kill()
        client.cancel_safe()
        assert not isinstance(query.exception(), psycopg.errors.QueryCanceled)
        assert client.broken
        wait_for_event("PgSleep", expected_count=0)


@pytest.mark.extended
def test_cancel_request_over_a_unix_socket_keeps_the_connection(create_cluster, executor):
    with run_external_server() as (primary, _):
        directory = primary.data_directory
        options = f"-p {primary.port} -h 127.0.0.1 -k {directory} --wal_level=logical"
        run_program(
            "pg_ctl", "restart", "-D", primary.pgdata, "-o", options, "-l", directory / "log"
        )
        with primary.connect() as monitor:
            query = "SELECT count(replay_lsn) FROM pg_stat_replication"
            wait_until(lambda: fetch_value(monitor, query), "the standby streams again")
        cluster = create_cluster(0, app_server_count=0, orchestrator_count=1)
        url = f"host={directory} port={primary.port} user=postgres dbname=postgres"
        cluster.run_json(
            "server", "add", "db-0", f"--connection-string={url}", "--durability=asynchronous"
        )
        cluster.run_json("tenant", "create", "acme")
        with (
            contextlib.closing(connect_to_tenant(cluster, "acme")) as client,
            primary.connect() as monitor,
        ):
            query = executor.submit(client.execute, "SELECT pg_sleep(600)")
            wait_until(lambda: fetch_value(monitor, WAIT_QUERY, "acme", "PgSleep"), "it runs")
            client.cancel_safe()
            assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
            wait_until(lambda: not fetch_value(monitor, WAIT_QUERY, "acme", "PgSleep"), "it ends")
            assert fetch_value(client, "SELECT 1") == 1


def test_messages_as_long_as_a_cancel_request_pass_unchanged(cluster):
    with open_client(cluster) as (client, _):
        numbers = range(100, 1000)  # With its header, each query has 16 bytes.
        results = [client.pgconn.exec_(b"SELECT %d" % number) for number in numbers]
        assert [int(result.get_value(0, 0)) for result in results] == list(numbers)


@pytest.mark.parametrize(
    ("begin", "commit"),
    [
        ("BEGIN; SET LOCAL client_min_messages = error; INSERT INTO note VALUES (1)", "COMMIT"),
        pytest.param("", "INSERT INTO note VALUES (1)", marks=pytest.mark.extended),
    ],
    ids=["commit", "autocommit"],
)
def test_cancelled_commit_that_a_promotion_loses_is_not_acknowledged(
    cluster, executor, begin, commit
):
    with open_client(cluster) as (client, wait_for_event):
        tenant, primary = client.info.dbname, get_primary_instance(cluster, "db-0")
        arguments = client, wait_for_event, begin, commit
        with cancel_unreplicated_commit(cluster, executor, *arguments) as write:
            primary.kill()
        new_primary = promote_standby(cluster, primary)
        with connect_to_instance(cluster, new_primary, tenant) as connection:
            assert fetch_value(connection, "SELECT count(*) FROM note") == 0
        assert isinstance(write.exception(), psycopg.OperationalError)


@pytest.mark.extended
@pytest.mark.xfail(
    reason="assumption in docs/guarantees.md: a commit starts as a cancel request arrives",
    raises=AssertionError,
)
def test_commit_that_starts_as_its_cancel_request_is_delivered_stays_invisible(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, {"replica_count": 2}, app_server_count=0)
    with (
        open_client(cluster) as (client, wait_for_event),
        ThreadPoolExecutor(1) as executor,
        cancel_unreplicated_commit(
            cluster, executor, client, wait_for_event, "SELECT", "INSERT INTO note VALUES (1)"
        ),
        connect_to_server(cluster, "db-0", client.info.dbname) as reader,
    ):
        row_count = fetch_value(reader, "SELECT count(*) FROM note")
    assert row_count == 0
