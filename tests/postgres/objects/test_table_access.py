"""Late changes to tables whose names are ambiguous, or whose schemas their roles cannot use."""

import pytest

from tests.postgres.objects.databases import DatabasePair, parse_case

SIMILAR_NAMES_CASE = """
-- setup
CREATE SCHEMA a; CREATE SCHEMA "a.b";
CREATE TABLE "a.b".c (id int PRIMARY KEY);
CREATE TABLE a."b.c" (id int PRIMARY KEY, name text);
CREATE INDEX ON a."b.c" (lower(name));
INSERT INTO "a.b".c SELECT generate_series(1, 4000);
INSERT INTO a."b.c" SELECT n, n FROM generate_series(1, 4000) n;
"""
SIMILAR_NAMES_CHANGES = """INSERT INTO "a.b".c VALUES (0); INSERT INTO a."b.c" VALUES (0, 'A')"""
PRIVATE_SCHEMA_CASE = """
-- server setup
CREATE ROLE :tenant_storage;
-- setup
CREATE FUNCTION fold(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower($1); END';
-- superuser setup
CREATE SCHEMA audit;
CREATE TYPE audit.action AS ENUM ('insert');
CREATE TABLE audit.event (id int PRIMARY KEY, action audit.action DEFAULT 'insert', name text);
CREATE INDEX ON audit.event (lower(name));
INSERT INTO audit.event (id, name) SELECT n, n FROM generate_series(1, 4000) n;
CREATE TABLE audit.label AS SELECT id, name FROM audit.event;
CREATE INDEX ON audit.label (fold(name));
ALTER TABLE audit.label OWNER TO :tenant_storage;
CREATE PROCEDURE record_event() LANGUAGE sql SECURITY DEFINER AS $$
    INSERT INTO audit.event (id, name) VALUES (0, 'A'); INSERT INTO audit.label VALUES (0, 'A') $$;
"""


@pytest.mark.parametrize("strategy", ["dump", "stream"])
@pytest.mark.parametrize(
    ("case", "changes"),
    [(SIMILAR_NAMES_CASE, SIMILAR_NAMES_CHANGES), (PRIVATE_SCHEMA_CASE, "CALL record_event()")],
    ids=["similar_names", "private_schema"],
)
def test_late_rows_arrive(servers, versions, case, changes, strategy):
    pair = DatabasePair(servers, parse_case(case))
    with pair.pause_before_freeze(strategy) as operation_id:
        pair.write_to_both(changes)
    move = pair.finish_move(operation_id)

    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)
