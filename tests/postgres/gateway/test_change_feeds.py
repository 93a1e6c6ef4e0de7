"""A subscriber on a tenant's `replication_url` gets every change once, across moves."""

import contextlib
import itertools
import re
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
    list_instances,
    wait_for_problem,
)
from tests.postgres.support.external_server import run_external_server
from tests.postgres.support.replicated_server import watch_log

# Without a key, a repeated change shows as a duplicate row.
TABLE = "CREATE TABLE event (id int)"
SLOTS_QUERY = "SELECT ARRAY(SELECT slot_name::text FROM pg_replication_slots WHERE database = %s)"
_names = (f"feed_{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return prepare_servers(create_postgres_cluster(create_shared_cluster, app_server_count=0))


def prepare_servers(cluster):
    """`db-0` gets higher WAL positions than `db-1`, whose changes a subscriber would skip."""
    password = "secret"
    for server in ("db-0", "db-1"):
        with connect_to_server(cluster, server) as connection:
            connection.execute(f"CREATE ROLE warehouse LOGIN REPLICATION PASSWORD '{password}'")
            query = "SELECT rolpassword FROM pg_authid WHERE rolname = 'warehouse'"
            password = fetch_value(connection, query)  # Both servers get the same hash.
            for _ in range(30 if server == "db-0" else 0):
                connection.execute("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
    return cluster


@pytest.fixture(scope="module")
def warehouse():
    with run_external_server(standby_count=0) as (instance,):
        with instance.connect() as connection:
            connection.execute("ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'")
        instance.reload()
        yield instance


class Feed:
    """A tenant on `db-0` whose table `event` is published, and has the numbers from 1."""

    def __init__(self, cluster):
        self.cluster, self.name, self.row_count = cluster, next(_names), 0
        (self.tenant,) = cluster.create_tenants("db-0", file_count=0)
        self.connection = connect_to_tenant(cluster, self.tenant)
        self.connection.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE event")
        self.connection.execute("GRANT SELECT ON event TO warehouse")
        with connect_to_server(cluster, "db-0") as connection:
            connection.execute(f'GRANT CONNECT ON DATABASE "{self.tenant}" TO warehouse')
        url = cluster.run_json("tenant", "show", self.tenant)["replication_url"]
        self.url = f"{url}&user=warehouse&password=secret"

    def insert_rows(self, count=10):
        for _ in range(count):
            self.connection.execute(f"INSERT INTO event VALUES ({self.row_count + 1})")
            self.row_count += 1

    @contextlib.contextmanager
    def keep_inserting(self):
        is_stopped = threading.Event()

        def insert_until_stopped():
            while not is_stopped.wait(0.01):
                self.insert_rows(1)

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(insert_until_stopped)
            try:
                yield
            finally:
                is_stopped.set()
            future.result()
        self.insert_rows()

    def move_tenant(self, target, strategy="auto"):
        self.cluster.run_json("move", self.tenant, "--to", target, "--strategy", strategy)

    def list_slots(self, server):
        with connect_to_server(self.cluster, server) as connection:
            return fetch_value(connection, SLOTS_QUERY, self.tenant)


class Subscription:
    def __init__(self, warehouse, feed, url, options):
        self._warehouse, self._feed = warehouse, feed
        with warehouse.connect() as connection:
            connection.execute(f"CREATE DATABASE {feed.name}")
        self.run_statement(TABLE)
        self.run_statement(
            f"CREATE SUBSCRIPTION {feed.name} CONNECTION {quote_literal(url)} PUBLICATION feed "
            f"WITH ({options})"
        )
        query = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
        feed.insert_rows()
        wait_until(lambda: self.run_statement(query), "the table is synchronized")

    def run_statement(self, statement):
        with self._warehouse.connect(self._feed.name) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchone()[0] if cursor.description else None

    def alter(self, change):
        self.run_statement(f"ALTER SUBSCRIPTION {self._feed.name} {change}")

    def assert_has_each_row_once(self):
        query = f"SELECT max(id) = {self._feed.row_count} FROM event"
        wait_until(lambda: self.run_statement(query), "the subscriber has the last row")
        ids = self.run_statement("SELECT array_agg(id ORDER BY id) FROM event")
        assert ids == list(range(1, self._feed.row_count + 1))


@pytest.fixture
def feed(cluster):
    feed = Feed(cluster)
    with feed.connection:
        yield feed


@contextlib.contextmanager
def subscribe(warehouse, feed, url=None, options="streaming = on"):
    subscription = Subscription(warehouse, feed, url or feed.url, options)
    yield subscription
    subscription.assert_has_each_row_once()
    subscription.run_statement(f"DROP SUBSCRIPTION {feed.name}")
    assert feed.list_slots("db-0") == feed.list_slots("db-1") == []


def test_subscription_follows_moves_without_an_error(warehouse, feed):
    feed.insert_rows()
    with subscribe(warehouse, feed, options="disable_on_error = true") as subscription:
        with feed.keep_inserting():
            feed.move_tenant("db-1", "stream")
        subscription.assert_has_each_row_once()
        assert (feed.list_slots("db-0"), feed.list_slots("db-1")) == ([], [feed.name])
        with feed.keep_inserting():
            feed.move_tenant("db-0", "dump")


def test_subscriber_resumes_from_its_stored_position(warehouse, feed):
    """That position is first the source's, and then one that the target's slot has forgotten."""
    with subscribe(warehouse, feed) as subscription:
        feed.move_tenant("db-1")
        for restarts_server in (False, True):
            subscription.alter("DISABLE")
            query = "SELECT count(pid) = 0 FROM pg_stat_subscription"
            wait_until(lambda q=query: subscription.run_statement(q), "its worker has ended")
            feed.insert_rows()
            if restarts_server:
                list_instances(feed.cluster, "db-1")[0].restart()
                feed.cluster.start()
            subscription.alter("ENABLE")
            subscription.assert_has_each_row_once()


def test_direct_subscriber_moves_once_it_uses_the_gateway(warehouse, feed):
    cluster = feed.cluster
    with connect_to_server(cluster, "db-0") as connection:
        address = f"127.0.0.1:{connection.info.port}"
    direct_url = f"postgresql://warehouse:secret@{address}/{feed.tenant}"
    with subscribe(warehouse, feed, direct_url) as subscription:
        preview = cluster.run_command("move", feed.tenant, "--to", "db-1", "--dry-run")
        assert "replication_url" in preview.stdout + preview.stderr
        with feed.keep_inserting():
            subscription.alter(f"CONNECTION {quote_literal(feed.url)}")
            wait_until(
                lambda: (
                    cluster.run_command("move", feed.tenant, "--to", "db-1", "--dry-run").returncode
                    == 0
                ),
                "the slot can move",
            )
            feed.move_tenant("db-1")


def test_cutover_waits_for_an_absent_subscriber(warehouse, feed):
    cluster = feed.cluster
    with subscribe(warehouse, feed) as subscription:
        arguments = "move", feed.tenant, "--to", "db-1"
        with cluster.suspend_operation_at("postgres.after_fence", *arguments) as operation:
            subscription.alter("DISABLE")
            query = "SELECT count(pid) = 0 FROM pg_stat_subscription"
            wait_until(lambda: subscription.run_statement(query), "its worker has ended")
        feed.insert_rows()
        wait_for_problem(cluster, f"replication slot {feed.name} has no subscriber")
        assert cluster.get_tenants()[feed.tenant]["server"] == "db-0"
        subscription.alter("ENABLE")
        operation.assert_ends_in("succeeded")
        feed.insert_rows()


def test_pg_recvlogical_gets_each_change_once(feed, tmp_path):
    program, output = find_server_directory(MAJOR_VERSION) / "pg_recvlogical", tmp_path / "changes"
    argv = [program, f"--dbname={feed.url}", f"--slot={feed.name}"]
    subprocess.run([*argv, "--create-slot", "--plugin=test_decoding"], check=True)

    def read_ids():
        text = output.read_text() if output.exists() else ""
        return [
            int(n) for n in re.findall(r"table public.event: INSERT: id\[integer\]:(\d+)", text)
        ]

    with subprocess.Popen([*argv, "--start", "--no-loop", f"--file={output}"]) as receiver:
        try:
            feed.insert_rows()
            wait_until(read_ids, "the stream has started")
            with feed.keep_inserting():
                feed.move_tenant("db-1")
            wait_until(lambda: feed.row_count in read_ids(), "the last row has arrived")
        finally:
            receiver.send_signal(signal.SIGINT)
    assert receiver.returncode == 0
    assert read_ids() == list(range(1, feed.row_count + 1))
    subprocess.run([*argv, "--drop-slot"], check=True)


def test_slot_name_that_the_target_has_rolls_the_move_back(warehouse, feed):
    with subscribe(warehouse, feed), connect_to_server(feed.cluster, "db-1") as connection:
        connection.execute(f"SELECT pg_create_physical_replication_slot('{feed.name}')")
        refused = feed.cluster.run_command("move", feed.tenant, "--to", "db-1")
        assert f"another replication slot with the name {feed.name}" in refused.stderr
        connection.execute(f"SELECT pg_drop_replication_slot('{feed.name}')")
        feed.insert_rows()


@pytest.mark.parametrize(
    "command",
    ["BASE_BACKUP", "START_REPLICATION 0/1000000", "CREATE_REPLICATION_SLOT other PHYSICAL"],
)
def test_gateway_refuses_physical_replication(feed, command):
    with psycopg.connect(feed.url, autocommit=True) as connection:
        assert connection.execute("IDENTIFY_SYSTEM").fetchone()[3] == feed.tenant
        with pytest.raises(psycopg.Error, match="only logical replication"):
            connection.execute(command)


def test_role_needs_the_replication_attribute(feed):
    with pytest.raises(psycopg.OperationalError, match=r"(?i)replication"):
        psycopg.connect(feed.url, user="tenant_owner", password=get_password(feed.cluster))


def test_table_is_synchronized_and_streamed_after_a_move(warehouse, feed):
    """The workers compare their positions, and a large transaction arrives before its commit."""
    url = f"{feed.url}&options=-c%20logical_decoding_work_mem%3D64kB"
    with subscribe(warehouse, feed, url) as subscription:
        feed.move_tenant("db-1")
        subscription.run_statement("CREATE TABLE late (id int)")
        feed.connection.execute("CREATE TABLE late AS SELECT 0 id; GRANT SELECT ON late TO PUBLIC")
        feed.connection.execute("ALTER PUBLICATION feed ADD TABLE late")
        subscription.alter("REFRESH PUBLICATION")
        feed.connection.execute("INSERT INTO late SELECT generate_series(1, 20000)")
        query = "SELECT CASE WHEN max(id) = 20000 THEN count(*) END FROM late"
        assert wait_until(lambda: subscription.run_statement(query), "it is copied") == 20001
        first = feed.row_count + 1
        feed.row_count += 20000
        feed.connection.execute(
            f"INSERT INTO event SELECT generate_series({first}, {feed.row_count})"
        )


@pytest.mark.extended
def test_feeds_survive_a_staged_upgrade_and_a_kill_in_each_step(create_cluster, warehouse):
    servers = [{"name": "db-0"}, {"name": "db-1", "postgres_version": 18}]
    cluster = create_postgres_cluster(
        create_cluster, 2, {"replica_count": 2}, servers=servers, app_server_count=0
    )
    feeds = [Feed(prepare_servers(cluster)), Feed(cluster)]
    names = "before_import_prepared", "after_import_prepared", "after_handoff_committed"
    failpoints = [cluster.arm_failpoint(f"server.{name}") for name in names]
    with contextlib.ExitStack() as stack:
        for feed in feeds:
            stack.enter_context(feed.connection)
            stack.enter_context(subscribe(warehouse, feed))
            stack.enter_context(feed.keep_inserting())
        operation_id = cluster.start_operation("drain", "db-0")
        agents = [p for p in cluster.get_processes("db_server") if "postgres" not in p.name]

        def has_drained():
            for agent in agents:
                agent.start()
            return cluster.get_servers()["db-0"]["state"] == "drained"

        wait_until(has_drained, "db-0 is drained", 600)
        cluster.assert_operation_reaches(operation_id, "succeeded")
    assert all(failpoint.is_hit() for failpoint in failpoints)


def test_subscriber_is_refused_while_the_first_epoch_is_reset(warehouse, feed):
    cluster, setting = feed.cluster, "tenantshift.first_feed_epoch"
    with subscribe(warehouse, feed) as subscription:
        feed.move_tenant("db-1")
        feed.insert_rows()
        subscription.assert_has_each_row_once()
        with connect_to_server(cluster, "db-1", feed.tenant) as connection:
            first_epoch = fetch_value(connection, f"SHOW {setting}")
            connection.execute(f'ALTER DATABASE "{feed.tenant}" RESET {setting}')
            (gateway,) = cluster.get_processes("gateway")
            read_log = watch_log(gateway)
            query = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots"
            connection.execute(f"{query} WHERE slot_name = %s", [feed.name])
            wait_until(lambda: f"{setting} was reset" in read_log(), "the subscriber is refused")
            feed.insert_rows()
            connection.execute(f'ALTER DATABASE "{feed.tenant}" SET {setting} = {first_epoch}')


def advance_slot_as_advised(warehouse, feed, slot):
    def find_position():
        log = (warehouse.data_directory / "log").read_text()
        return re.search(r"pg_replication_slot_advance\(SLOT, '(.+?)'\)", log)

    position = wait_until(find_position, "the gateway has refused the ambiguous position")[1]
    with connect_to_server(feed.cluster, "db-1", feed.tenant) as connection:
        connection.execute("SELECT pg_replication_slot_advance(%s, %s)", [slot, position])


@pytest.mark.extended
@pytest.mark.parametrize("uses_gateway", [False, True])
def test_later_direct_subscriber_repeats_no_unconfirmed_change(warehouse, feed, uses_gateway):
    """An earlier copy of the slot simulates a confirmation that the server has not received."""
    with subscribe(warehouse, feed):
        feed.move_tenant("db-1")
    feed.name = next(_names)
    with connect_to_server(feed.cluster, "db-1", feed.tenant) as connection:
        direct_url = f"postgresql://warehouse:secret@127.0.0.1:{connection.info.port}/{feed.tenant}"
        subscription = Subscription(warehouse, feed, direct_url, "streaming = on")
        earlier_slot = f"{feed.name}_earlier"
        query = "SELECT pg_copy_logical_replication_slot(%s, %s)"
        connection.execute(query, [feed.name, earlier_slot])
        feed.insert_rows()
        subscription.assert_has_each_row_once()
        subscription.alter("DISABLE")
        query = "SELECT NOT active FROM pg_replication_slots WHERE slot_name = %s"
        wait_until(lambda: fetch_value(connection, query, feed.name), "its slot is inactive")
        connection.execute("SELECT pg_drop_replication_slot(%s)", [feed.name])
    subscription.alter(f"SET (slot_name = {earlier_slot})")
    subscription.alter(f"CONNECTION {quote_literal(feed.url if uses_gateway else direct_url)}")
    subscription.alter("ENABLE")
    feed.insert_rows()
    try:
        if uses_gateway:
            advance_slot_as_advised(warehouse, feed, earlier_slot)
        subscription.assert_has_each_row_once()
    finally:
        subscription.run_statement(f"DROP SUBSCRIPTION {feed.name}")
