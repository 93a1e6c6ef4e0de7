"""Tenants whose own sessions or writes prevent a short write pause."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    wait_for_problem,
)

INSERT = "INSERT INTO note DEFAULT VALUES"
HELD_QUERY = """
SELECT count(*) FROM (
    SELECT datname FROM pg_stat_activity WHERE application_name ~ '^tenantshift [0-9]'
    UNION ALL SELECT database FROM pg_replication_slots) held
WHERE split_part(datname, '.', 1) = %s
"""
MOVES = {
    "max_write_pause_ms": 2000,
    "blocked_cutover_deadline_s": 3,
    "blocked_write_pause_ms": 16_000,
}
HOLD_SECONDS = 1.5  # A pause waits 0.5 s for a job before the deadline, and 4 s after it.


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    gateway = {"default_pool_mode": "session"}
    return create_postgres_cluster(
        create_shared_cluster, app_server_count=0, moves=MOVES, gateway=gateway
    )


@pytest.fixture
def tenant(cluster):
    (name,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, name) as connection:
        connection.execute("CREATE TABLE note (id serial PRIMARY KEY)")
    yield name
    assert_nothing_leaked(cluster)


def start_move(cluster, tenant, *options):
    return cluster.start_operation("move", tenant, "--to=db-1", "--strategy=stream", *options)


def wait_for_stagings(cluster, tenant, count):
    def has_stagings():
        timelines = [move["timeline"] for move in cluster.list_moves(tenant=tenant)]
        return sum(e["event"] == "staged" for e in itertools.chain(*timelines)) >= count

    wait_until(has_stagings, f"the move has been staged {count} times")


def wait_for_only_move(cluster, tenant, operation_id):
    """Return the blockers because of which the move was staged."""
    cluster.assert_operation_reaches(operation_id, "succeeded")
    (move,) = cluster.list_moves(tenant=tenant)
    print("write_pause_ms", move["write_pause_ms"], move["timeline"])
    return [entry["detail"] for entry in move["timeline"] if entry["event"] == "staged"]


def count_notes(cluster, tenant):
    with connect_to_tenant(cluster, tenant) as connection:
        return fetch_value(connection, "SELECT count(*) FROM note")


def get_database_oid(cluster, pattern):
    with connect_to_server(cluster, "db-1") as connection:
        return fetch_value(connection, "SELECT oid FROM pg_database WHERE datname LIKE %s", pattern)


@contextlib.contextmanager
def run_overlapping_clients(cluster, tenant, run_job):
    """Two gateway clients repeat `run_job(connection, name)`, so that one is always within a job.

    Any error fails the test. Yields a function that stops them, and
    returns the number of jobs.
    """
    stopped, started = threading.Event(), threading.Semaphore(0)

    def run_client(index):
        stopped.wait(index * HOLD_SECONDS / 2)
        with connect_to_tenant(cluster, tenant) as connection:
            started.release()
            job_count = 0
            while not stopped.is_set():
                run_job(connection, index + 1)
                job_count += 1
            return job_count

    def stop_clients():
        stopped.set()
        return sum(client.result() for client in clients)

    with ThreadPoolExecutor(2) as executor:
        clients = [executor.submit(run_client, index) for index in range(2)]
        try:
            assert all(started.acquire(timeout=60) for _ in clients)
            yield stop_clients
        finally:
            stopped.set()


def hold_locks(connection, key):
    """The job needs a second lock to finish, and the next job follows without a gap."""
    for lock_key in (key, -key):
        connection.execute("SELECT pg_advisory_lock(%s)", [lock_key])
        time.sleep(HOLD_SECONDS / 2)
    connection.execute(INSERT)
    for lock_key in (key, -key):
        assert fetch_value(connection, "SELECT pg_advisory_unlock(%s)", lock_key)


def hold_transaction(connection, key):
    with connection.transaction():
        connection.execute(INSERT)
        time.sleep(HOLD_SECONDS)


def hold_prepared_transaction(connection, key):
    connection.execute(f"BEGIN; {INSERT}; PREPARE TRANSACTION 'job-{key}'")
    time.sleep(HOLD_SECONDS)
    connection.execute(f"COMMIT PREPARED 'job-{key}'")


def test_long_transaction_stages_the_move_which_keeps_its_import(cluster, tenant):
    with connect_to_tenant(cluster, tenant) as blocker:
        blocker.execute(f"BEGIN; {INSERT}")
        pid = fetch_value(blocker, "SELECT pg_backend_pid()")
        operation_id = start_move(cluster, tenant)
        wait_for_stagings(cluster, tenant, 1)
        import_oid = get_database_oid(cluster, f"{tenant}.%.new")
        wait_for_problem(cluster, f"transaction of pid {pid} ")
        blocker.execute("COMMIT")
        wait_for_only_move(cluster, tenant, operation_id)
        assert count_notes(cluster, tenant) == 1
    assert get_database_oid(cluster, tenant) == import_oid


@pytest.mark.parametrize("ending", ["cancel", "delete"])
def test_staged_move_holds_no_session_or_slot_and_its_end_removes_the_copy(cluster, tenant, ending):
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as blocker:
        blocker.execute("SELECT pg_advisory_lock(1)")
        start_move(cluster, tenant)
        wait_for_stagings(cluster, tenant, 1)
        cluster.run_json("region", "pause")  # No run is admitted.
        wait_until(lambda: cluster.list_moves(tenant=tenant)[0]["phase"] == "staged", "it is idle")
    for server in ("db-0", "db-1"):
        with connect_to_server(cluster, server) as connection:
            wait_until(lambda c=connection: not fetch_value(c, HELD_QUERY, tenant), "sessions exit")
    assert cluster.run_json("status")["regions"][0]["staged_move_count"] == 1
    assert cluster.run_json("audit")["mismatches"] == []
    (move,) = cluster.list_moves(tenant=tenant)
    if ending == "cancel":
        cluster.run_json("cancel", move["id"])
    else:
        cluster.run_json("tenant", "delete", tenant, "--yes")
    cluster.run_json("region", "resume")
    wait_until(lambda: cluster.list_moves(tenant=tenant)[0]["phase"] == "rolled_back", "it ends")


@pytest.mark.parametrize("run_job", [hold_locks, hold_transaction, hold_prepared_transaction])
def test_tenant_that_is_always_within_a_job_moves_without_an_error(cluster, tenant, run_job):
    with run_overlapping_clients(cluster, tenant, run_job) as stop_clients:
        blockers = wait_for_only_move(cluster, tenant, start_move(cluster, tenant))
        job_count = stop_clients()
    assert count_notes(cluster, tenant) == job_count
    assert 1 <= len(blockers) <= 10  # At most 4 runs precede the deadline.


def test_option_ends_a_lock_holder_with_the_open_transactions_but_no_prepared_one(cluster, tenant):
    with contextlib.ExitStack() as cleanup:
        holder, writer, coordinator = (
            cleanup.enter_context(contextlib.closing(connect_to_tenant(cluster, tenant)))
            for _ in range(3)
        )
        holder.execute("SELECT pg_advisory_lock(1)")
        writer.execute(f"BEGIN; {INSERT}")
        coordinator.execute(f"BEGIN; {INSERT}; PREPARE TRANSACTION 'kept'")
        operation_id = start_move(cluster, tenant, "--end-blocking-sessions")
        wait_for_stagings(cluster, tenant, 5)  # The last run was allowed to end sessions.
        wait_for_problem(cluster, "prepared transaction 'kept'")
        for connection in (holder, writer):
            connection.execute("SELECT")
        coordinator.execute("COMMIT PREPARED 'kept'")

        wait_for_only_move(cluster, tenant, operation_id)
        assert count_notes(cluster, tenant) == 1
        for connection in (holder, writer):
            with pytest.raises(psycopg.OperationalError):
                connection.execute(INSERT)


def test_steadily_updated_table_without_a_key_moves_with_the_longer_pause(create_cluster):
    moves = MOVES | {"max_write_pause_ms": 20, "blocked_write_pause_ms": 120_000}
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, moves=moves)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)

    def count_hit(connection, key):
        connection.execute("UPDATE hit SET count = count + 1 WHERE page = %s", [key])
        time.sleep(0.02)

    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute(
            "CREATE TABLE hit AS SELECT generate_series(1, 100000) AS page, 0 AS count; "
            "CREATE INDEX ON hit (page)"
        )
        with run_overlapping_clients(cluster, tenant, count_hit) as stop_clients:
            blockers = wait_for_only_move(cluster, tenant, start_move(cluster, tenant))
            hit_count = stop_clients()
        assert fetch_value(connection, "SELECT sum(count) FROM hit") == hit_count
    # The pause waits 5 ms for transactions, so a slow UPDATE can be a run's last blocker instead.
    assert blockers and all("public.hit" in b or "has been open for" in b for b in blockers)
    agent_logs = (cluster.state_directory / "logs").glob("db-0-?.log")
    assert any("each change to public.hit needs" in path.read_text() for path in agent_logs)
