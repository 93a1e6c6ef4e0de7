"""Cutovers of a session-pooled tenant whose clients are never all between two transactions."""

import collections
import contextlib
import itertools
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.pq import ExecStatus

from tenantshift.verification.polling import wait_until
from tests.postgres.gateway.test_pooled_clients import (
    WRITE_QUERY,
    count_notes,
    create_session_tenant,
    fail_first_cutover,
    send_batches,
)
from tests.postgres.support.connections import connect_to_tenant, create_postgres_cluster
from tests.postgres.support.external_server import run_external_server
from tests.postgres.support.standby_agent import stop_standby_agent

WORKER_COUNT = 8
LOCK_QUERY = "SELECT pg_advisory_lock(1)"
WAITERS_QUERY = """
SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'
"""
END_HOLDERS = "--end-lock-holders"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    postgres = {"parameters": {"max_prepared_transactions": str(WORKER_COUNT)}}
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, postgres=postgres)


def assert_tenant_moves(cluster, tenant, run_transaction, connection_count, count=WORKER_COUNT):
    """`count` workers repeat `run_transaction`, which inserts a note, and reconnect on errors."""
    stopped, commits = threading.Event(), []

    def run_worker():
        while not stopped.is_set():
            try:
                with contextlib.ExitStack() as cleanup:
                    connections = [
                        cleanup.enter_context(connect_to_tenant(cluster, tenant))
                        for _ in range(connection_count)
                    ]
                    while not stopped.wait(0.003):
                        run_transaction(*connections)
                        commits.append(None)
            except psycopg.Error:
                time.sleep(0.05)

    with ThreadPoolExecutor(count) as pool:
        workers = [pool.submit(run_worker) for _ in range(count)]
        try:
            result = cluster.run_command("move", tenant, "--to=db-1")
        finally:
            stopped.set()
    for worker in workers:
        worker.result()
    assert result.returncode == 0, result.stdout
    assert count_notes(cluster, tenant) == len(commits)


@pytest.mark.parametrize(
    ("query", "options"),
    [
        ("SELECT", []),
        ("SELECT pg_advisory_lock_shared(1)", [END_HOLDERS]),
    ],
)
def test_tenant_whose_transactions_use_two_sessions_moves(cluster, query, options):
    """pooler-1"""
    tenant = create_session_tenant(cluster, *options)

    def run_transaction(first, second):
        with first.transaction():
            first.execute("INSERT INTO note DEFAULT VALUES")
            time.sleep(random.uniform(0.005, 0.03))
            second.execute(query)

    assert_tenant_moves(cluster, tenant, run_transaction, connection_count=2)


def test_sessions_finish_their_two_phase_commits_before_a_cutover(cluster):
    """cutover-4"""
    tenant = create_session_tenant(cluster)

    def run_transaction(connection):
        name = uuid.uuid4()
        connection.execute(f"BEGIN; INSERT INTO note DEFAULT VALUES; PREPARE TRANSACTION '{name}'")
        time.sleep(0.02)
        try:
            connection.execute(f"COMMIT PREPARED '{name}'")
        except psycopg.OperationalError:  # A coordinator recovers on a new connection.
            with connect_to_tenant(cluster, tenant) as replacement:
                replacement.execute(f"COMMIT PREPARED '{name}'")

    assert_tenant_moves(cluster, tenant, run_transaction, connection_count=1)


def insert_note_under_lock(connection, key=1):
    connection.execute(f"SELECT pg_advisory_lock({key})")
    time.sleep(0.01)
    connection.execute(f"INSERT INTO note SELECT FROM pg_advisory_unlock({key})")


@pytest.mark.extended
def test_tenant_with_waiters_for_two_advisory_locks_moves(cluster):
    """closing-2: Neither holder blocks the other's waiters."""
    keys = collections.defaultdict(itertools.cycle([1, 2]).__next__)  # by thread

    def run_transaction(connection):
        insert_note_under_lock(connection, keys[threading.get_ident()])

    assert_tenant_moves(cluster, create_session_tenant(cluster), run_transaction, 1)


@pytest.mark.extended
def test_tenant_with_an_unrelated_idle_lock_holder_moves(cluster):
    def run_transaction(connection):
        connection.execute("SELECT lock_job()")
        time.sleep(0.05)
        connection.execute("INSERT INTO note SELECT FROM pg_advisory_unlock(1)")

    tenant = create_session_tenant(cluster, END_HOLDERS)
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as leader:
        leader.execute(
            "CREATE FUNCTION lock_job() RETURNS void BEGIN ATOMIC SELECT pg_advisory_lock(1); END"
        )
        leader.execute("SELECT pg_advisory_lock(99)")
        assert_tenant_moves(cluster, tenant, run_transaction, 1)


@pytest.mark.extended
def test_tenant_with_many_waiters_for_an_advisory_lock_moves(cluster):
    """session-3"""
    assert_tenant_moves(cluster, create_session_tenant(cluster), insert_note_under_lock, 1, 18)


@pytest.mark.extended
@pytest.mark.parametrize("options", [[END_HOLDERS], []])
def test_tenant_with_a_large_pool_of_lock_waiters_moves(create_cluster, options):
    cluster = create_postgres_cluster(
        create_cluster,
        app_server_count=0,
        postgres={"parameters": {"max_connections": "200"}},
    )
    tenant = create_session_tenant(cluster, *options)
    assert_tenant_moves(cluster, tenant, insert_note_under_lock, 1, 90)


def test_session_whose_pipeline_never_drains_prevents_no_move(cluster):
    """connector-4"""
    tenant, commit_count = create_session_tenant(cluster), 0

    def send_statement():
        pgconn.send_query_params(b"INSERT INTO note SELECT FROM pg_sleep(0.05)", None)
        pgconn.pipeline_sync()
        pgconn.flush()

    def read_results():
        """Return whether the statement has committed."""
        results = [pgconn.get_result() for _ in range(3)]  # its tag, its end, the reply to Sync
        return results[-1] is not None and results[-1].status == ExecStatus.PIPELINE_SYNC

    with contextlib.closing(connect_to_tenant(cluster, tenant)) as client:
        pgconn = client.pgconn
        pgconn.enter_pipeline_mode()
        send_statement()
        send_statement()
        with cluster.start_command("move", tenant, "--to=db-1") as move:
            with contextlib.suppress(psycopg.OperationalError):
                while move.poll() is None and read_results():
                    commit_count += 1
                    send_statement()
            assert move.wait() == 0
    assert count_notes(cluster, tenant) >= commit_count > 0


def start_waiting_for_lock(waiter, holder, query=LOCK_QUERY):
    waiter_count = holder.execute(WAITERS_QUERY).rowcount
    waiter.pgconn.send_query(query.encode())
    wait_until(lambda: holder.execute(WAITERS_QUERY).rowcount > waiter_count, "it awaits the lock")


@pytest.mark.parametrize("activity", ["none", "waiter", "keepalive"])
def test_session_keeps_its_advisory_lock_while_a_transaction_is_open(cluster, activity):
    """session-1: The cutover gives up, and the lock still protects that transaction."""
    tenant, stopped = create_session_tenant(cluster), threading.Event()

    def take_lock():
        holder.execute(LOCK_QUERY)
        if activity == "waiter":
            start_waiting_for_lock(waiter, holder)

    def send_keepalives():
        while activity == "keepalive" and not stopped.wait(0.01):
            holder.execute("SELECT")

    with contextlib.ExitStack() as cleanup:
        holder, writer, waiter = (
            cleanup.enter_context(contextlib.closing(connect_to_tenant(cluster, tenant)))
            for _ in range(3)
        )
        executor = cleanup.enter_context(ThreadPoolExecutor())
        cleanup.callback(stopped.set)
        keepalives = executor.submit(send_keepalives)
        move = fail_first_cutover(cluster, tenant, writer, take_lock)
        stopped.set()
        keepalives.result()
        assert holder.execute("SELECT pg_advisory_unlock(1)").fetchone() == (True,)
        writer.execute("COMMIT")
        waiter.close()  # It would keep the lock, and so hold the move.
        move.assert_ends_in("succeeded")


@pytest.mark.parametrize(
    ("begin", "query"),
    [
        (WRITE_QUERY, LOCK_QUERY),
        ("BEGIN", "SELECT pg_advisory_xact_lock(1)"),
        ("BEGIN", LOCK_QUERY),
    ],
)
def test_session_keeps_its_lock_while_a_transaction_waits_for_another(cluster, begin, query):
    """closing-2"""
    tenant = create_session_tenant(cluster)
    with contextlib.ExitStack() as cleanup:
        holder, writer, blocker = (
            cleanup.enter_context(contextlib.closing(connect_to_tenant(cluster, tenant)))
            for _ in range(3)
        )

        def take_locks():
            holder.execute("SELECT pg_advisory_lock(2)")
            blocker.execute(LOCK_QUERY)
            start_waiting_for_lock(writer, blocker, query)

        move = fail_first_cutover(cluster, tenant, writer, take_locks, begin)
        cleanup.callback(move.assert_ends_in, "succeeded")
        for connection in (blocker, writer):
            cleanup.callback(connection.close)
        assert holder.execute("SELECT pg_advisory_unlock(2)").fetchone() == (True,)


def assert_pipelined_batch_ends(cluster, tenant, target):
    """A cutover begins during the second of two batches."""
    cluster.run_json("tenant", "pool-mode", tenant, "session")
    with (
        stop_standby_agent(cluster, cluster.get_tenants()[tenant]["server"]),
        contextlib.closing(connect_to_tenant(cluster, tenant)) as client,
    ):
        with cluster.pause_operation_at("server.before_freeze", "move", tenant, f"--to={target}"):
            send_batches(client, "SELECT pg_sleep(0.1)", "SELECT pg_sleep(2)")
        result = [client.pgconn.get_result() for _ in range(4)][-1]
        assert result.command_status == b"SELECT 1", result.error_message


@pytest.mark.extended
def test_session_keeps_its_pipelined_batch_on_a_server_with_a_unix_socket(create_cluster):
    """connector-3"""
    with run_external_server(standby_count=0) as (source,):
        source.crash()
        source.start("-o", f"-k {source.data_directory}")
        cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
        conninfo = f"host={source.data_directory} port={source.port} user=postgres dbname=postgres"
        cluster.run_json("server", "add", "db-1", f"--connection-string={conninfo}")
        cluster.run_json("tenant", "create", "acme", "--server=db-1")
        assert_pipelined_batch_ends(cluster, "acme", "db-0")
