"""A transaction of a session-pooled tenant waits for a query on another connection."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.postgres.support import connect_to_tenant, create_postgres_cluster
from tests.postgres.test_pooled_clients import create_session_tenant

WORKER_COUNT = 8


@pytest.mark.extended
@pytest.mark.xfail(reason="pooler-1", raises=AssertionError)
def test_tenant_whose_transactions_use_two_sessions_moves(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    tenant, stopped = create_session_tenant(cluster), threading.Event()

    def run_transactions(first, second):
        while not stopped.wait(0.003):
            with first.transaction():
                first.execute("INSERT INTO note DEFAULT VALUES")
                time.sleep(random.uniform(0.005, 0.03))
                second.execute("SELECT")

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
