"""A database moves although its roles cannot use PL/pgSQL, in which the agents confine its code."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)
from tests.postgres.objects.test_templates import move_together
from tests.postgres.support.connections import fetch_value

SETUP = """-- setup
CREATE EXTENSION hstore;
CREATE FUNCTION double(int) RETURNS int IMMUTABLE RETURN $1 * 2;
CREATE TABLE event (id int, tags hstore) PARTITION BY LIST (double(id));
CREATE TABLE first_event PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (1);

-- superuser setup
CREATE TABLE plan (id int PRIMARY KEY); CREATE INDEX ON plan (double(id));
INSERT INTO plan SELECT generate_series(1, 3000); GRANT ALL ON plan TO tenant_owner;
"""
REMOVAL = "DROP EXTENSION plpgsql"


def wait_until_language_is_dropped(servers, server, pair):
    query = "SELECT count(*) = 0 FROM pg_language WHERE lanname ~ 'tenantshift'"
    with open_connection(servers.get_conninfo(server, pair.tenant)) as connection:
        wait_until(lambda: fetch_value(connection, query), "the agents' sessions have ended")


@pytest.mark.parametrize("statement", [REMOVAL, "REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC"])
def test_database_without_plpgsql_moves(servers, statement):
    pair = DatabasePair(servers, parse_case(SETUP + statement))
    assert pair.get_blocked_reason() is None
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_both("INSERT INTO plan VALUES (0); INSERT INTO event VALUES (1)")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_move_succeeds("dump", SOURCE)
    wait_until_language_is_dropped(servers, SOURCE, pair)
    pair.assert_equal()


def test_template_neither_adds_nor_removes_plpgsql(servers):
    statements = [REMOVAL, REMOVAL, "", f"{REMOVAL}; CREATE TABLE other ()", "", REMOVAL]
    pairs = [DatabasePair(servers, parse_case(SETUP + statement)) for statement in statements]
    for start in range(0, len(pairs), 2):
        move_together(servers, pairs[start : start + 2], "dump")
    query = "SELECT FROM pg_language WHERE lanname = 'plpgsql'"
    for pair, statement in zip(pairs, statements, strict=True):
        with open_connection(servers.get_conninfo(TARGET, pair.tenant)) as connection:
            assert connection.execute(query).rowcount == (not statement)
