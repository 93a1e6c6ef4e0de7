"""Sessions, listeners and reports of a tenant that moves, with the default pool mode."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_url,
    create_postgres_cluster,
    fetch_value,
    get_password,
)

GRACE_SECONDS = 1.25  # with the default `max_write_pause_ms`


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster,
        app_server_count=0,
        orchestrator_count=1,
        gateway={"count": 2, "default_pool_mode": None},
        postgres={"parameters": {"max_prepared_transactions": 4}},
    )


@pytest.fixture
def tenant(cluster):
    (name,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_server(cluster, "db-0", name, "tenant_owner") as connection:
        connection.execute("CREATE TABLE note (id int PRIMARY KEY)")
    return name


@pytest.fixture
def connect(cluster, tenant):
    urls = cluster.get_tenants()[tenant]["single_host_urls"]
    with contextlib.ExitStack() as cleanup:

        def connect_client(gateway_index=0, **parameters):
            url, password = urls[gateway_index], get_password(cluster)
            client = connect_to_url(url, password=password, **parameters)
            return cleanup.enter_context(contextlib.closing(client))

        yield connect_client


@contextlib.contextmanager
def repeat_actions(*actions):
    """Runs each action in a loop of its own during the block, and raises their errors."""
    is_finished = threading.Event()

    def repeat_action(action):
        while not is_finished.wait(0.002):
            action()

    with ThreadPoolExecutor(len(actions)) as executor:
        loops = [executor.submit(repeat_action, action) for action in actions]
        try:
            yield
        finally:
            is_finished.set()
    for loop in loops:
        loop.result()


def receive_payloads(listener, count):
    return [int(item.payload) for item in listener.notifies(timeout=60, stop_after=count)]


def test_busy_session_keeps_its_state_through_moves(cluster, tenant, connect):
    client, keys = connect(prepare_threshold=0), itertools.count()
    client.execute("CREATE TYPE mood AS ENUM ('calm')")
    client.execute("SET app.user_id = 42")
    client.execute("PREPARE add_note(int) AS INSERT INTO note VALUES ($1)")
    query = "SELECT current_setting('app.user_id'), 'mood'::regtype::oid, count(*) FROM note"
    _, type_oid, _ = client.execute(query).fetchone()

    def add_note():
        key = next(keys)
        client.execute(f"EXECUTE add_note({key})", prepare=False)
        assert client.execute(query).fetchone() == ("42", type_oid, key + 1)

    with repeat_actions(add_note):
        for server in ("db-1", "db-0"):
            cluster.run_json("move", tenant, f"--to={server}")
    add_note()


def test_listeners_of_two_gateways_get_every_notification(cluster, tenant, connect):
    listeners, payloads = [connect(0), connect(1)], itertools.count()
    for listener in listeners:
        listener.execute('LISTEN "new ""job"""')
    senders = itertools.cycle([connect(0), connect(1)])

    def send_notification():
        next(senders).execute("""SELECT pg_notify('new "job"', %s)""", [str(next(payloads))])

    with repeat_actions(send_notification):
        for server in ("db-1", "db-0"):
            cluster.run_json("move", tenant, f"--to={server}")
    send_notification()
    count = next(payloads)
    for listener in listeners:
        assert receive_payloads(listener, count) == list(range(count))


def test_listener_gets_a_direct_clients_notification_from_within_the_pause(
    cluster, tenant, connect
):
    listener = connect()
    listener.execute("LISTEN jobs")
    with cluster.suspend_operation_at("postgres.after_pause", "move", tenant, "--to=db-1") as move:
        sender = connect_to_server(cluster, "db-0", tenant)
        with contextlib.closing(sender):
            sender.execute("NOTIFY jobs, '1'")
    move.assert_ends_in("succeeded")
    listener.execute("NOTIFY jobs, '2'")
    first, second = listener.notifies(timeout=60, stop_after=2)
    assert (first.payload, second.payload, second.pid) == ("1", "2", listener.info.backend_pid)


def test_listener_ends_if_a_direct_client_has_used_the_target_first(cluster, tenant, connect):
    listener = connect()
    listener.execute("LISTEN jobs")
    arguments = "move", tenant, "--to=db-1"
    with cluster.suspend_operation_at("gateway.before_subscription", *arguments) as move:
        with connect_to_server(cluster, "db-1", tenant) as sender:
            sender.execute("NOTIFY jobs")
            query, pid = "SELECT FROM pg_stat_activity WHERE pid = %s", sender.info.backend_pid
        with connect_to_server(cluster, "db-1") as server:
            wait_until(lambda: not server.execute(query, [pid]).rowcount, "the sender has exited")
    move.assert_ends_in("succeeded")
    with pytest.raises(psycopg.OperationalError, match="missed a notification"):
        listener.execute("SELECT")


def test_listener_outlasts_a_cutover_that_is_called_off_after_the_fence(cluster, tenant, connect):
    listener = connect()
    listener.execute("LISTEN jobs")
    arguments = "move", tenant, "--to=db-1"
    with cluster.suspend_operation_at("server.after_freeze", *arguments) as move:
        connect().execute("NOTIFY jobs, '1'")  # It waits until the freeze has timed out.
    move.assert_ends_in("succeeded")
    connect().execute("NOTIFY jobs, '2'")
    assert receive_payloads(listener, 2) == [1, 2]


def test_tenant_with_overlapping_reports_on_a_shared_pool_moves(cluster, tenant, connect):
    """Each connection serves reports and writes in turn."""
    pool, keys = [connect() for _ in range(5)], itertools.count()
    report_seconds, acknowledged = 3 * GRACE_SECONDS, [0]

    @contextlib.contextmanager
    def borrow_connection():
        connection = pool.pop(0)
        with connection.transaction():
            yield connection
        pool.append(connection)

    def run_report():
        expected_count = acknowledged[0]
        with borrow_connection() as connection:
            query = f"SELECT count(*) FROM note, pg_sleep({report_seconds})"
            assert fetch_value(connection, query) >= expected_count

    def run_later_report():
        time.sleep(next(delays, 0))
        run_report()

    def add_note():
        with borrow_connection() as connection:
            connection.execute("INSERT INTO note VALUES (%s)", [next(keys)])
        acknowledged[0] += 1

    delays = iter([report_seconds / 2])
    add_note()
    with repeat_actions(run_report, run_later_report, add_note):
        cluster.run_json("move", tenant, "--to=db-1")
    assert fetch_value(pool[0], "SELECT count(*) FROM note") == acknowledged[0]
    log = cluster.get_primary("db-0").log_file.read_text()
    assert "hold the next such reports" in log
    assert "stayed open" not in log, "a pause has waited for a report"
