"""Rows and settings that only version 18 has."""

import contextlib

import pytest
from psycopg.conninfo import conninfo_to_dict

from tenantshift.postgres.server import PostgresServer
from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)
from tests.postgres.support import fetch_value

pytestmark = pytest.mark.extended

CASE = parse_case("""
-- setup
CREATE TABLE ratio (id serial PRIMARY KEY, a int, b int, label text,
    quotient int GENERATED ALWAYS AS (a / b) VIRTUAL);
INSERT INTO ratio (a, b) SELECT n, n % 2 FROM generate_series(1, 3000) n;
ALTER TABLE ratio ADD NOT NULL label NOT VALID;
CREATE TABLE ratio_log (a int, b int, quotient int GENERATED ALWAYS AS (a / b) VIRTUAL);
-- during move
INSERT INTO ratio (a, b, label) VALUES (1, 0, 'late'); INSERT INTO ratio_log VALUES (1, 0);
-- check
SELECT count(*), count(label) FROM ratio;
SELECT quotient FROM ratio WHERE id = 7;
INSERT INTO ratio (id, a, b) VALUES (0, 1, 1);
""")


@pytest.fixture(scope="module")
def versions():
    return dict.fromkeys((SOURCE, TARGET, REFERENCE), 18)


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_unvalidated_not_null_and_failing_virtual_column_move(servers, strategy):
    pair = DatabasePair(servers, CASE)
    with pair.write_continuously():
        pair.assert_move_succeeds(strategy)
    pair.assert_equal()


async def test_pooled_agent_session_ignores_transaction_timeout(servers):
    conninfo = servers.get_conninfo(REFERENCE)
    with open_connection(conninfo) as connection:
        generation = fetch_value(connection, "SELECT generation FROM tenantshift.server")
        connection.execute("ALTER ROLE ALL SET transaction_timeout = '1h'")
        try:
            server = PostgresServer(conninfo_to_dict(conninfo), 18, generation)
            with contextlib.closing(server):
                assert await server.fetch_column("SHOW transaction_timeout") == ["0"]
        finally:
            connection.execute("ALTER ROLE ALL RESET transaction_timeout")
