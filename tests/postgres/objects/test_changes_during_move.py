"""One statement runs after the first copy and before the cutover. It must never be lost."""

import pytest

from tests.postgres.objects.databases import DatabasePair, parse_case

CASE = parse_case("""
-- setup
CREATE TYPE mood AS ENUM ('sad');
CREATE DOMAIN quantity AS int;
CREATE TABLE item (id serial PRIMARY KEY, amount int);
INSERT INTO item (amount) VALUES (1), (2);
CREATE TABLE card (id int PRIMARY KEY, position int UNIQUE);
INSERT INTO card SELECT n, n FROM generate_series(1, 6000) n;
CREATE TABLE unused (id int);
CREATE TABLE document (body text) WITH (toast.autovacuum_vacuum_threshold = 9);
CREATE TABLE reading (id int) PARTITION BY LIST (id);
CREATE TABLE reading_1 PARTITION OF reading FOR VALUES IN (1);
CREATE VIEW answer AS SELECT 1 AS value;
CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM item;
CREATE FUNCTION get_one() RETURNS int RETURN 1;
CREATE POLICY visible ON item USING (true);
SELECT lo_from_bytea(1001, 'content');
""")
DATA_CHANGES = [
    "UPDATE item SET amount = 3 - amount",
    "UPDATE card SET position = -position; UPDATE card SET position = 6001 + position",
    "DELETE FROM item",
    "DELETE FROM item WHERE id = 1; INSERT INTO item DEFAULT VALUES",
    "GRANT SELECT ON LARGE OBJECT 1001 TO PUBLIC",
    "TRUNCATE item RESTART IDENTITY",
    "INSERT INTO unused VALUES (1)",
    "SELECT setval('item_id_seq', 2, false)",
    "REFRESH MATERIALIZED VIEW total WITH NO DATA",
    "SELECT lo_truncate(lo_open(1001, 131072), 3)",
]
SCHEMA_CHANGES = [
    "CREATE TABLE added ()",
    "DROP TABLE unused",
    "DROP VIEW answer",
    "DROP FUNCTION get_one",
    "ALTER TABLE item ADD note text DEFAULT 'a'",
    "ALTER TABLE item ALTER amount TYPE int USING amount * 2",
    "ALTER TABLE item ALTER id SET DEFAULT 0",
    "ALTER TABLE item ADD CHECK (amount > 0)",
    "ALTER TABLE item ENABLE ROW LEVEL SECURITY",
    "ALTER TABLE document SET (toast.autovacuum_enabled = false)",
    "ALTER TABLE document RESET (toast.autovacuum_vacuum_threshold)",
    "GRANT SELECT (ctid) ON item TO PUBLIC",
    "ALTER TABLE unused SET UNLOGGED",
    "ALTER TABLE reading DETACH PARTITION reading_1",
    "CREATE INDEX CONCURRENTLY by_amount ON item (amount)",
    "ALTER SEQUENCE item_id_seq INCREMENT 5",
    "ALTER SEQUENCE item_id_seq OWNED BY NONE",
    "ALTER TYPE mood ADD VALUE 'fine'",
    "ALTER DOMAIN quantity SET NOT NULL",
    "CREATE OR REPLACE VIEW answer AS SELECT 2 AS value",
    "CREATE OR REPLACE FUNCTION get_one() RETURNS int RETURN 2",
    "ALTER POLICY visible ON item USING (false)",
    "COMMENT ON TABLE item IS 'a'",
    "GRANT SELECT (id) ON item TO PUBLIC",
    "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
    "CREATE EXTENSION tsm_system_rows",
    "ALTER DATABASE :database SET work_mem = 99",
]


def move_with_change(servers, strategy, statement):
    pair = DatabasePair(servers, CASE)
    pair.write_to_reference(statement)
    assert pair.find_difference(), "the comparison would not detect the loss of this statement"
    with pair.pause_before_freeze(strategy) as operation_id:
        pair.write_to_tenant(statement)
    return pair, pair.finish_move(operation_id)


@pytest.mark.parametrize("strategy", ["dump", "stream"])
@pytest.mark.parametrize("statement", DATA_CHANGES)
def test_data_change_arrives(servers, versions, statement, strategy):
    pair, move = move_with_change(servers, strategy, statement)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize("strategy", [pytest.param("dump", marks=pytest.mark.extended), "stream"])
@pytest.mark.parametrize("statement", SCHEMA_CHANGES)
def test_schema_change_arrives(servers, versions, statement, strategy):
    pair, move = move_with_change(servers, strategy, statement)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)
