"""Each check of the copied rows can fail, and a wait for a replication slot is reported."""

import contextlib

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)
from tests.postgres.support.connections import fetch_value

CASE = parse_case("""
-- setup
CREATE TABLE item (id int PRIMARY KEY, amount int);
INSERT INTO item SELECT n, 0 FROM generate_series(1, 5000) n;
""")
LOSSY_CASE = parse_case("""
-- setup
CREATE TYPE named_filter AS (name text, filter tsquery);
CREATE TABLE exact (item named_filter);
INSERT INTO exact VALUES (ROW('first', 'a & b')), (NULL), (ROW(NULL, NULL));
CREATE TABLE lossy (item named_filter);
INSERT INTO lossy VALUES (ROW('second', 'a & (b & c)'));
""")
# Without a stream, each round rebuilds this index, which takes more than a second.
SLOW_DUMP_CASE = parse_case("""
-- setup
CREATE FUNCTION delay(id int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT id FROM pg_sleep(0.1)';
CREATE TABLE item (id int PRIMARY KEY, amount int);
INSERT INTO item SELECT n, 0 FROM generate_series(1, 11) n;
CREATE INDEX ON item (delay(id));
-- during move
UPDATE item SET amount = amount + 1 WHERE id = 1;
""")


@contextlib.contextmanager
def connect_to_import(servers, pair):
    with open_connection(servers.get_conninfo(TARGET)) as server:
        query = "SELECT datname FROM pg_database WHERE starts_with(datname, %s)"
        name = fetch_value(server, query, pair.tenant)
        server.execute(f'ALTER DATABASE "{name}" ALLOW_CONNECTIONS true')
        with open_connection(servers.get_conninfo(TARGET, name)) as connection:
            server.execute(f'ALTER DATABASE "{name}" ALLOW_CONNECTIONS false')
            yield connection


@pytest.mark.parametrize("strategy", ["dump", "stream"])
@pytest.mark.parametrize(
    ("failpoint_name", "damage", "expected_error"),
    [
        ("server.before_freeze", "DELETE FROM item WHERE id = 1", "0 deleted rows, expected 1"),
        (
            "postgres.after_first_round",
            "UPDATE item SET amount = 9 WHERE id = 2",
            "5000 rows, hash",
        ),
    ],
)
def test_damaged_target_rolls_move_back(servers, strategy, failpoint_name, damage, expected_error):
    pair = DatabasePair(servers, CASE)
    failpoint = servers.cluster.arm_failpoint(failpoint_name, "stop")
    operation_id = pair.start_move(strategy)
    with failpoint.keep_paused(), connect_to_import(servers, pair) as connection:
        connection.execute(damage)
        pair.write_to_both("UPDATE item SET amount = 1 WHERE id = 1")

    move = pair.finish_move(operation_id)

    assert move["phase"] == "rolled_back"
    assert f"public.item differs on the target: {expected_error}" in move["error"]
    pair.assert_equal()


def test_value_that_its_text_form_would_change_is_refused(servers):
    pair = DatabasePair(servers, LOSSY_CASE)
    pair.assert_move_is_refused("dump", 'column "item" of public.lossy')


def test_move_that_needs_a_slot_names_the_transaction_and_waits(servers, versions):
    pair = DatabasePair(servers, SLOW_DUMP_CASE)
    with pair.write_continuously(), open_connection(servers.get_conninfo(SOURCE)) as other:
        with other.transaction():
            other.execute("SELECT pg_current_xact_id()")
            operation_id = pair.start_move("stream")
            expected = f"transaction of pid {other.info.backend_pid} in database postgres"

            def is_transaction_named():
                moves = servers.cluster.list_moves(tenant=pair.tenant)
                return any(expected in (move["waiting_for"] or "") for move in moves)

            wait_until(is_transaction_named, "the move names the transaction")
        move = pair.finish_move(operation_id)

    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)
