"""A move or a dry run exhausts nothing on the source, and aborts none of its transactions."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from tenantshift.postgres.transfer.lock_watchdog import BLOCKED_SECONDS_QUERY
from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)
from tests.postgres.support.connections import fetch_value

MIGRATION_CASE = parse_case("""
-- setup
CREATE TABLE account (id int); CREATE TABLE issue (id int);
-- superuser setup
CREATE EXTENSION tsm_system_time;
COMMENT ON EXTENSION tsm_system_time IS ':tenant'; -- No earlier trial restore covers this.
ALTER DATABASE :database SET deadlock_timeout = '3s';
""")
CONNECTION_LIMIT = 10
LIMITED_CASE = MIGRATION_CASE | {"database options": f"CONNECTION LIMIT {CONNECTION_LIMIT}"}
# After its own check for a deadlock, a waiting session would not be the one that is aborted.
LONG_WAIT_QUERY = """
SELECT FROM pg_locks waiting JOIN pg_locks held USING (pid)
WHERE waiting.relation = 'issue'::regclass AND held.relation = 'account'::regclass
    AND waiting.waitstart < clock_timestamp() - interval '3.2 s'
"""
VIEW_COUNT_QUERY = "SELECT count(*) FROM pg_class WHERE relname ~ '^tenantshift_[0-9]+$'"


@pytest.fixture(scope="module")
def server_parameters():
    return {"max_locks_per_transaction": "10"}


def test_migration_succeeds_although_the_agent_of_its_move_is_paused(servers, versions):
    pair = DatabasePair(servers, MIGRATION_CASE)
    agent = servers.cluster.get_primary(SOURCE)
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as migration:
        migration.execute("BEGIN; ALTER TABLE issue ADD note text")
        operation_id = pair.start_move("dump")
        wait_until(lambda: migration.execute(LONG_WAIT_QUERY).rowcount, "pg_dump waits")
        with agent.keep_paused():
            migration.execute("ALTER TABLE account ADD note text; COMMIT")
    pair.write_to_reference("ALTER TABLE issue ADD note text; ALTER TABLE account ADD note text")
    assert pair.finish_move(operation_id)["phase"] == "succeeded"
    pair.assert_equal_on_source_version(versions)


def test_migration_succeeds_during_a_dry_run(servers):
    pair = DatabasePair(servers, MIGRATION_CASE)
    with (
        ThreadPoolExecutor(1) as executor,
        open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as migration,
    ):
        migration.execute("BEGIN; ALTER TABLE issue ADD note text")
        dry_run = executor.submit(pair.get_blocked_reason)
        wait_until(
            lambda: dry_run.done() or migration.execute(LONG_WAIT_QUERY).rowcount, "pg_dump waits"
        )
        migration.execute("ALTER TABLE account ADD note text; COMMIT")
        assert dry_run.result() is None


@pytest.mark.parametrize(
    "lock_timeout", ["30s", pytest.param("1ms", marks=pytest.mark.xfail(reason="drivers-7"))]
)
def test_concurrent_index_build_does_not_wait_for_the_first_round(servers, versions, lock_timeout):
    pair = DatabasePair(servers, MIGRATION_CASE)
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as batch:
        batch.execute("BEGIN; LOCK account")
        operation_id = pair.start_move("dump")
        query = "SELECT FROM pg_locks WHERE relation = 'account'::regclass AND NOT granted"
        wait_until(lambda: batch.execute(query).rowcount, "the first round waits")
        with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as migration:
            migration.execute(f"SET lock_timeout = '{lock_timeout}'")
            with suppress(psycopg.errors.LockNotAvailable):  # The move must end in any case.
                migration.execute("CREATE INDEX CONCURRENTLY ON issue (id)")
            query = "SELECT bool_and(indisvalid) FROM pg_index WHERE indrelid = 'issue'::regclass"
            is_built = fetch_value(migration, query)
    phase = pair.finish_move(operation_id)["phase"]
    assert is_built and phase == "succeeded"
    pair.write_to_reference("CREATE INDEX ON issue (id)")
    pair.assert_equal_on_source_version(versions)


@contextmanager
def block_schema_dump(servers, pair, strategy):
    """Start a move, and yield its operation's ID while pg_dump holds a lock on `account`."""
    query = """SELECT FROM pg_locks waiting JOIN pg_locks held USING (pid) WHERE NOT waiting.granted
        AND waiting.relation = 'issue'::regclass AND held.relation = 'account'::regclass"""
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as batch:
        batch.execute("BEGIN; LOCK issue")
        operation_id = pair.start_move(strategy)
        wait_until(lambda: batch.execute(query).rowcount, "pg_dump waits")
        yield operation_id


def test_migration_with_a_short_lock_timeout_ends_the_first_round(servers, versions):
    pair = DatabasePair(servers, MIGRATION_CASE)

    def try_migration():  # A busy machine can delay one poll beyond the timeout.
        with suppress(psycopg.errors.LockNotAvailable):
            return migration.execute("SET lock_timeout = '200ms'; ALTER TABLE account ADD n int")

    with (
        block_schema_dump(servers, pair, "dump") as operation_id,
        open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as migration,
    ):
        wait_until(try_migration, "the migration succeeds")
    pair.write_to_reference("ALTER TABLE account ADD n int")
    assert pair.finish_move(operation_id)["phase"] == "succeeded"
    pair.assert_equal_on_source_version(versions)


def test_move_yields_within_the_timeouts_of_a_migration_role(servers):
    pair = DatabasePair(servers, MIGRATION_CASE)
    role = f"{pair.role_prefix}_migration"
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        for statement, expected_seconds in [
            (f"CREATE ROLE {role}; ALTER ROLE {role} SET lock_timeout = 400", 0.5),
            (f"ALTER TABLE account OWNER TO {role}", 0.2),
            (f"ALTER ROLE {role} SET lock_timeout = 0", 0.5),
            (f"ALTER ROLE {role} SET deadlock_timeout = '0.08 s'", 0.04),
            (f'ALTER DATABASE "{pair.tenant}" SET lock_timeout = 30', 0.025),
        ]:
            connection.execute(statement)
            assert fetch_value(connection, BLOCKED_SECONDS_QUERY) == expected_seconds


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_move_leaves_the_connection_limit_to_the_application(servers, strategy):
    pair = DatabasePair(servers, LIMITED_CASE)
    with block_schema_dump(servers, pair, strategy) as operation_id:
        client_count = measure_client_capacity(servers, pair)
    move = pair.finish_move(operation_id)
    assert (client_count, move["phase"]) == (CONNECTION_LIMIT, "succeeded"), move["error"]


@pytest.mark.xfail(reason="drivers-8", strict=True)
def test_move_without_free_wal_senders_leaves_the_connection_limit(servers):
    pair = DatabasePair(servers, LIMITED_CASE)
    with (
        exhaust_connections(make_conninfo(servers.get_conninfo(SOURCE), replication="database")),
        block_schema_dump(servers, pair, "dump") as operation_id,
    ):
        client_count = measure_client_capacity(servers, pair)
    pair.finish_move(operation_id)
    assert client_count == CONNECTION_LIMIT


@contextmanager
def exhaust_connections(conninfo):
    with ExitStack() as connections:
        with suppress(psycopg.OperationalError):
            while True:
                connections.enter_context(open_connection(conninfo))
        yield


def measure_client_capacity(servers, pair):
    """Return how many sessions the tenant's database accepts besides the agent's."""
    query = f"""SELECT count(*) FROM pg_stat_activity WHERE datname = '{pair.tenant}'
        AND backend_type = 'client backend' AND application_name !~ '^tenantshift-agent'"""
    conninfo = make_conninfo(servers.get_conninfo(SOURCE, pair.tenant), **servers.owner_login)
    with open_connection(servers.get_conninfo(SOURCE)) as observer, exhaust_connections(conninfo):
        return fetch_value(observer, query)


def test_rollback_drops_more_read_views_than_the_lock_table_holds(servers):
    pair = DatabasePair(servers, parse_case("-- setup\nSELECT"))
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        for start in range(0, 2000, 100):
            connection.execute("".join(f"CREATE SEQUENCE s{start + n};" for n in range(100)))
        with pair.pause_before_freeze("dump") as operation_id:
            assert fetch_value(connection, VIEW_COUNT_QUERY) == 2000
            connection.execute("CREATE TABLE added (position pg_lsn)")  # No move supports it.
        assert pair.finish_move(operation_id)["phase"] == "rolled_back"
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        wait_until(lambda: not fetch_value(connection, VIEW_COUNT_QUERY), "the views are dropped")


@pytest.mark.parametrize("failpoint_name", ["postgres.after_first_round", "postgres.after_fence"])
def test_read_views_of_a_crashed_agent_are_dropped(servers, failpoint_name):
    script = "".join(f"CREATE SEQUENCE s{n};" for n in range(250))
    pair = DatabasePair(servers, parse_case(f"-- superuser setup\n{script}"))
    agent = servers.cluster.get_primary(SOURCE)
    failpoint = servers.cluster.arm_failpoint(failpoint_name)
    operation_id = pair.start_move("dump")
    failpoint.wait_until_hit()
    agent.kill()
    resumption = servers.cluster.arm_failpoint("postgres.before_batch", "suspend")
    agent.start()
    with resumption.keep_suspended():  # The new transfer has not touched the views yet.
        servers.cluster.run_json("cancel", operation_id)
        wait_until(
            lambda: pair.finish_move(operation_id)["phase"] == "rolled_back", "the move rolls back"
        )
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        wait_until(lambda: not fetch_value(connection, VIEW_COUNT_QUERY), "the views are dropped")


def test_large_transaction_spills_no_file_for_each_subtransaction(servers):
    setup = "-- setup\nCREATE TABLE item (id int PRIMARY KEY, body text)"
    pair = DatabasePair(servers, parse_case(setup))
    slot_query = """SELECT (SELECT count(*) FROM pg_ls_replslotdir(slot_name))
        FROM pg_stat_replication_slots JOIN pg_replication_slots USING (slot_name)
        JOIN pg_stat_activity ON pid = active_pid WHERE wait_event = 'WalSenderWriteData'
            OR lower(wait_event) = 'walsenderwaitforwal' AND spill_count + stream_count > 0"""
    failpoint = servers.cluster.arm_failpoint("postgres.after_first_round", "stop")
    operation_id = pair.start_move("stream")
    with (
        failpoint.keep_paused(),
        open_connection(servers.get_conninfo(SOURCE)) as observer,
        open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as batch,
        batch.transaction(),
    ):
        has_slot = observer.execute("SELECT FROM pg_stat_replication_slots").rowcount
        batch.execute("""DO $$ BEGIN FOR n IN 1..40000 LOOP BEGIN
            INSERT INTO item VALUES (n, repeat('x', 1900));
            EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$""")
        if has_slot:  # Another database's transaction can prevent it.
            (file_count,) = wait_until(
                lambda: observer.execute(slot_query).fetchone(), "the slot has decoded the rows"
            )
            assert file_count < 100
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    with open_connection(servers.get_conninfo(TARGET, pair.tenant)) as connection:
        assert fetch_value(connection, "SELECT count(*) FROM item") == 40000
