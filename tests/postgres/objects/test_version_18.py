"""Constraints and columns that only PostgreSQL 18 has."""

import contextlib

import pytest
from psycopg.conninfo import conninfo_to_dict

from tenantshift.postgres.schema.tables import read_tables
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    override_setting,
    parse_case,
)
from tests.postgres.support.connections import fetch_value

CASE = """
-- setup
CREATE EXTENSION btree_gist;
CREATE TABLE ratio (id serial PRIMARY KEY, a int, b int, note text);
INSERT INTO ratio (a, b) SELECT n, n % 2 FROM generate_series(1, 4000) n;
ALTER TABLE ratio ADD quotient int GENERATED ALWAYS AS (a / b) VIRTUAL;
ALTER TABLE ratio ADD CONSTRAINT has_note NOT NULL note NOT VALID;
ALTER TABLE ratio ADD CHECK (a < 0) NOT ENFORCED;
CREATE TABLE reading (a int, twice int GENERATED ALWAYS AS (a * 2) VIRTUAL);
INSERT INTO reading SELECT generate_series(1, 4000);
CREATE INDEX ON reading (abs(a));
CREATE TABLE price (id int, period int4range, PRIMARY KEY (id, period WITHOUT OVERLAPS));
INSERT INTO price SELECT n, '[0,9)' FROM generate_series(1, 4000) n;
CREATE TABLE sale (id int, period int4range, FOREIGN KEY (id, PERIOD period) REFERENCES price,
    ratio_id int REFERENCES ratio NOT ENFORCED);
ALTER DATABASE :database SET transaction_timeout = '60s';

-- during move
INSERT INTO ratio (a, b, note) VALUES (1, 1, ''); INSERT INTO reading VALUES (1)
INSERT INTO sale VALUES (1, '[1,2)', -1)
UPDATE price SET period = int4range(0, upper(period) + 1) WHERE id = 2

-- check
INSERT INTO ratio (id, a, b) VALUES (0, 1, 1);
SELECT sum(twice) FROM reading;
"""


@pytest.fixture(scope="module")
def versions():
    return dict.fromkeys((SOURCE, TARGET, REFERENCE), 18)


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_rows_that_fail_a_constraint_or_a_virtual_column_arrive(servers, strategy):
    pair = DatabasePair(servers, parse_case(CASE))
    with pair.write_continuously():
        pair.assert_move_succeeds(strategy)
    pair.assert_equal()


async def test_temporal_key_identifies_rows(servers):
    pair = DatabasePair(servers, parse_case(CASE))
    conninfo = conninfo_to_dict(servers.get_conninfo(SOURCE, pair.tenant))
    with contextlib.closing(await SqlSession.connect(conninfo)) as session:
        table = (await read_tables(session))["public.price"]
    assert [column.name for column in table.key] == ['"id"', '"period"'] and table.is_streamed


def test_stream_works_if_the_server_lists_only_other_plugins(servers):
    pair = DatabasePair(servers, parse_case("-- setup\nCREATE TABLE item (id int)"))
    with override_setting(servers, SOURCE, "output_plugin_libraries", "pgoutput"):
        pair.assert_move_succeeds("stream")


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
