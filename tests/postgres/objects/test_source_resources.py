"""A move or a dry run exhausts nothing on the source, and aborts none of its transactions."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)
from tests.postgres.support import fetch_value

MIGRATION_CASE = parse_case("""
-- setup
CREATE TABLE account (id int); CREATE TABLE issue (id int);
-- superuser setup
CREATE EXTENSION tsm_system_time;
COMMENT ON EXTENSION tsm_system_time IS ':tenant'; -- No earlier trial restore covers this.
ALTER DATABASE :database SET deadlock_timeout = '3s';
""")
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


def test_migration_succeeds_although_the_agent_of_its_move_is_paused(servers):
    pair = DatabasePair(servers, MIGRATION_CASE)
    agent = servers.cluster.get_primary(SOURCE)
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as migration:
        migration.execute("BEGIN; ALTER TABLE issue ADD note text")
        operation_id = pair.start_move("dump")
        wait_until(lambda: migration.execute(LONG_WAIT_QUERY).rowcount, "pg_dump waits")
        with agent.keep_paused():
            migration.execute("ALTER TABLE account ADD note text; COMMIT")
    assert pair.finish_move(operation_id)["phase"] == "rolled_back"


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
def test_concurrent_index_build_does_not_wait_for_the_first_round(servers, lock_timeout):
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
    assert is_built and phase == "rolled_back"


@pytest.mark.xfail(reason="drivers-8", strict=True)
def test_move_leaves_the_connection_limit_to_the_application(servers):
    pair = DatabasePair(
        servers, parse_case("-- setup\nALTER DATABASE :database CONNECTION LIMIT 2")
    )
    conninfo = make_conninfo(servers.get_conninfo(SOURCE, pair.tenant), **servers.owner_login)
    is_connected = False
    with pair.pause_before_freeze("dump") as operation_id, suppress(psycopg.OperationalError):
        open_connection(conninfo).close()
        is_connected = True
    pair.finish_move(operation_id)
    assert is_connected


def test_rollback_drops_more_read_views_than_the_lock_table_holds(servers):
    pair = DatabasePair(servers, parse_case("-- setup\nSELECT"))
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        for start in range(0, 2000, 100):
            connection.execute("".join(f"CREATE SEQUENCE s{start + n};" for n in range(100)))
        with pair.pause_before_freeze("dump") as operation_id:
            assert fetch_value(connection, VIEW_COUNT_QUERY) == 2000
            connection.execute("CREATE TABLE added ()")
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
    agent.start()
    assert pair.finish_move(operation_id)["phase"] == "rolled_back"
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
