"""Cutovers of a session-pooled tenant whose clients are never all between two transactions."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.pq import ExecStatus

from tenantshift.verification.polling import wait_until
from tests.postgres.support import connect_to_tenant, create_postgres_cluster
from tests.postgres.test_pooled_clients import count_notes, create_session_tenant

WORKER_COUNT = 8


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, app_server_count=0)


def test_tenant_whose_transactions_use_two_sessions_moves(cluster):
    """pooler-1"""
    tenant, stopped, commits = create_session_tenant(cluster), threading.Event(), []

    def run_transactions(first, second):
        while not stopped.wait(0.003):
            with first.transaction():
                first.execute("INSERT INTO note DEFAULT VALUES")
                time.sleep(random.uniform(0.005, 0.03))
                second.execute("SELECT")
            commits.append(None)

    def run_worker():
        while not stopped.is_set():
            try:
                with (
                    connect_to_tenant(cluster, tenant) as first,
                    connect_to_tenant(cluster, tenant) as second,
                ):
                    run_transactions(first, second)
            except psycopg.Error:
                time.sleep(0.05)

    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        workers = [pool.submit(run_worker) for _ in range(WORKER_COUNT)]
        try:
            result = cluster.run_command("move", tenant, "--to=db-1")
        finally:
            stopped.set()
    for worker in workers:
        worker.result()
    assert result.returncode == 0, result.stdout
    assert count_notes(cluster, tenant) == len(commits)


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


def test_idle_session_stays_connected_if_the_cutover_gives_up(cluster):
    tenant, agent_log = create_session_tenant(cluster), cluster.get_primary("db-0").log_file
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as leader,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as writer,
    ):
        leader.execute("SELECT pg_advisory_lock(1)")
        with cluster.pause_operation_at(
            "server.before_freeze", "move", tenant, "--to=db-1"
        ) as move:
            writer.execute("BEGIN; INSERT INTO note DEFAULT VALUES")
            retry_count = agent_log.read_text().count("export_retrying")
        wait_until(
            lambda: agent_log.read_text().count("export_retrying") > retry_count, "it unfreezes"
        )
        leader.execute("SELECT")
        writer.execute("COMMIT")
        move.assert_ends_in("succeeded")
