"""A migration during a move costs only the rows that it changes."""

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
from tests.postgres.objects.test_resumed_copies import fetch_value, interrupt_move

CASE = """
-- setup
CREATE TYPE mood AS ENUM ('sad', 'fine');
CREATE FUNCTION normalize_name(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
    ASSERT NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user);
    RETURN lower($1); END $$;
CREATE TABLE item (id serial PRIMARY KEY, name text, body text, mood mood DEFAULT 'sad');
ALTER TABLE item ALTER body SET STORAGE EXTERNAL, SET (toast.autovacuum_enabled = off);
CREATE INDEX item_name ON item (lower(name));
INSERT INTO item (name, body) SELECT 'Item ' || n, CASE WHEN n % 100 = 0 THEN repeat('x', 9000) END
FROM generate_series(1, 3000) n;
CREATE TABLE note (id serial PRIMARY KEY, item_id int REFERENCES item, a int, b int);
INSERT INTO note (item_id, a, b) SELECT n, n, -n FROM generate_series(1, 3000) n;
CREATE TABLE event (day int, total int) PARTITION BY RANGE (day);
CREATE INDEX ON event (total);
CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (0) TO (10);
CREATE TABLE event_other PARTITION OF event DEFAULT;
INSERT INTO event SELECT n % 20, n FROM generate_series(1, 3000) n;
CREATE TABLE bookmark AS SELECT 'item'::regclass AS target, ARRAY['note'::regclass] AS others;
CREATE MATERIALIZED VIEW summary AS SELECT mood, count(*) FROM item GROUP BY 1;
CREATE VIEW sad_item AS SELECT id FROM item WHERE mood = 'sad';
-- check
SET enable_seqscan = off; SELECT id FROM item WHERE lower(name) IN ('item 5', 'new')
SET enable_seqscan = off; SELECT id FROM item WHERE normalize_name(name) IN ('item 5', 'new')
SET enable_seqscan = off; SELECT count(*) FROM event WHERE total < 50
INSERT INTO note (item_id) VALUES (-1)
"""
# None of these rewrites table item, and each is followed by a write to it.
MIGRATIONS = {
    "table": "CREATE TABLE tag (id serial PRIMARY KEY, item_id int REFERENCES item, moods mood[]);"
    "INSERT INTO tag VALUES (DEFAULT, 1, '{fine}')",
    "columns": "ALTER TABLE item ADD rank int NOT NULL DEFAULT 7, ADD labels text[] DEFAULT '{a}';"
    "ALTER TABLE item ALTER rank SET DEFAULT 8, ADD comment text; ALTER TABLE event ADD note text",
    "enum column": "CREATE TYPE state AS ENUM ('open', 'closed');"
    "ALTER TABLE item ADD state state DEFAULT 'closed'; CREATE INDEX ON item (state)",
    "indexes": "CREATE UNIQUE INDEX ON item (normalize_name(name)); DROP INDEX item_name;"
    "CREATE INDEX ON summary (count); ALTER TABLE item ADD CHECK (normalize_name(name) <> '')",
    "partition": "CREATE TABLE event_3 PARTITION OF event FOR VALUES FROM (20) TO (30);"
    "INSERT INTO event VALUES (25, 1); DROP TABLE event_1",
    "other rows": "ALTER TABLE note DROP a; ALTER TABLE note ALTER b TYPE int8 USING b * 2",
    "exchanged columns": "ALTER TABLE note RENAME a TO c; ALTER TABLE note RENAME b TO a;"
    "ALTER TABLE note RENAME c TO b",
    "reversed rename": "ALTER TABLE note RENAME TO hidden; UPDATE hidden SET a = 0 WHERE id < 9;"
    "ALTER TABLE hidden RENAME TO note",
    "function": "CREATE OR REPLACE FUNCTION normalize_name(text) RETURNS text IMMUTABLE RETURN $1",
}
WRITE = "INSERT INTO item (name) VALUES ('New'); UPDATE item SET body = 'short' WHERE id = 200"


@contextlib.contextmanager
def suspend_move(servers, pair, strategy, failpoint_name="postgres.after_first_round"):
    failpoint = servers.cluster.arm_failpoint(failpoint_name, "suspend")
    operation_id = pair.start_move(strategy)
    with failpoint.keep_suspended():
        yield
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    assert len(servers.cluster.list_moves(tenant=pair.tenant)) == 1


def read_target_xid(servers):
    return fetch_value(servers, TARGET, "SELECT pg_current_xact_id()::xid")


def count_kept_items(pair, xid):
    return pair.fetch_rows(f"SELECT count(*) FROM item WHERE age(xmin) > age(xid '{xid}')")[0][0]


def check_storage(servers, pair):
    """A file that no relation has would never be deleted."""
    with open_connection(servers.get_conninfo(TARGET, pair.tenant)) as connection:
        with connection.transaction(force_rollback=True):
            connection.execute("CREATE EXTENSION amcheck")
            connection.execute(
                "SELECT bt_index_check(oid, true) FROM pg_class "
                "WHERE oid >= 16384 AND relkind = 'i'"
            )
            query = """SELECT msg FROM pg_class c, verify_heapam(c.oid, check_toast => true)
                WHERE c.oid >= 16384 AND relkind IN ('r', 'm')"""
            assert connection.execute(query).fetchall() == []
        query = """SELECT file FROM pg_database d, concat('base/', d.oid, '/') path,
            pg_ls_dir(path) file WHERE datname = current_database() AND file ~ '^[0-9]+$'
                AND (pg_stat_file(path || file, true)).size > 0
                AND pg_filenode_relation(0, file::oid) IS NULL"""
        assert connection.execute(query).fetchall() == []


@pytest.mark.parametrize(
    ("name", "strategy"),
    [*((name, "stream") for name in MIGRATIONS), ("columns", "dump"), ("other rows", "dump")],
)
def test_migration_keeps_the_rows_that_it_does_not_change(servers, versions, name, strategy):
    pair = DatabasePair(servers, parse_case(CASE))
    with suspend_move(servers, pair, strategy):
        xid = read_target_xid(servers)
        pair.write_to_both(f"{MIGRATIONS[name]}\n{WRITE}")
    assert count_kept_items(pair, xid) == 3000 - 1
    check_storage(servers, pair)
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize("name", ["columns", "enum column", "indexes"])
def test_resumed_copy_follows_an_earlier_migration(servers, versions, name):
    pair = DatabasePair(servers, parse_case(CASE))
    with interrupt_move(servers, pair, SOURCE, "stream"):
        xid = read_target_xid(servers)
        pair.write_to_both(f"{MIGRATIONS[name]}\n{WRITE}")
    assert count_kept_items(pair, xid) == 3000 - 1
    check_storage(servers, pair)
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_round_outlasts_the_tables_that_it_has_yet_to_read(servers, versions, strategy):
    pair = DatabasePair(servers, parse_case(CASE.partition("-- check")[0]))
    with suspend_move(servers, pair, strategy, "postgres.after_schema_dump"):
        pair.write_to_both("DROP TABLE note, bookmark; ALTER TABLE event RENAME total TO sum")
        pair.write_to_both("ALTER TABLE event ADD total int")
    pair.assert_equal_on_source_version(versions)


def test_large_table_gains_a_column_without_a_second_copy(servers, versions):
    rows = "INSERT INTO item (body) SELECT repeat('x', 1500) FROM generate_series(1, 24000)"
    pair = DatabasePair(servers, parse_case(CASE.replace("-- check", f"{rows};\n-- check")))
    with suspend_move(servers, pair, "stream"):
        xid = read_target_xid(servers)
        pair.write_to_both(f"{MIGRATIONS['columns']}\n{WRITE}")
    assert count_kept_items(pair, xid) == 27000 - 1
    query = "SELECT rank, labels, count(*) FROM item GROUP BY 1, 2 ORDER BY 1"
    assert pair.fetch_rows(query) == [(7, ["a"], 27000), (8, ["a"], 1)]


@pytest.mark.parametrize(
    "migration",
    [
        "CREATE EXTENSION citext",
        # The text of the view hides that the patch drops it with the function.
        "CREATE OR REPLACE FUNCTION negate(int) RETURNS int RETURN 0 - $1",
    ],
)
def test_copy_starts_over_if_no_patch_is_right(servers, versions, migration):
    setup = """CREATE FUNCTION negate(int) RETURNS int RETURN -$1;
        CREATE OPERATOR ## (RIGHTARG = int, FUNCTION = negate); CREATE VIEW one AS SELECT ## -1;"""
    pair = DatabasePair(servers, parse_case(CASE.replace("-- check", f"{setup}\n-- check")))
    with suspend_move(servers, pair, "stream"):
        xid = read_target_xid(servers)
        pair.write_to_both(migration)
    assert count_kept_items(pair, xid) == 0
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize("constant", ["'{item}'::regclass[]", "'(item,)'::bookmark"])
def test_constant_keeps_naming_a_table_that_a_migration_alters(servers, versions, constant):
    view = f"CREATE VIEW watched AS SELECT {constant} AS value;"
    pair = DatabasePair(servers, parse_case(CASE.replace("-- check", f"{view}\n-- check")))
    with suspend_move(servers, pair, "stream"):
        pair.write_to_both("ALTER TABLE item ADD rank int")
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize(
    "migration",
    [
        "ALTER TYPE pair DROP ATTRIBUTE b; ALTER TYPE pair ADD ATTRIBUTE b int",
        "ALTER TABLE point_2d DROP y, ADD y int",
    ],
)
def test_values_change_with_their_type_although_its_dump_is_the_same(servers, versions, migration):
    setup = """-- setup
        CREATE TYPE pair AS (a int, b int); CREATE DOMAIN pairs AS pair[];
        CREATE TABLE point_2d (x int, y int);
        CREATE TABLE nested (id int PRIMARY KEY, value pairs);
        CREATE TABLE plain (id int PRIMARY KEY, value point_2d);
        INSERT INTO nested VALUES (1, '{"(1,2)"}'); INSERT INTO plain VALUES (1, '(1,2)')"""
    pair = DatabasePair(servers, parse_case(setup))
    with suspend_move(servers, pair, "stream", "server.before_freeze"):
        pair.write_to_both(migration)
    pair.assert_equal_on_source_version(versions)


def test_large_object_can_be_granted_to_a_new_role(servers, versions):
    setup = "-- server setup\nCREATE ROLE :tenant_reader\n-- setup\nSELECT lo_create(7)"
    pair = DatabasePair(servers, parse_case(setup))
    with suspend_move(servers, pair, "stream"):
        pair.write_to_both("GRANT SELECT ON LARGE OBJECT 7 TO :tenant_reader")
    pair.assert_equal_on_source_version(versions)


def test_migration_that_adds_an_unsupported_object_is_refused(servers):
    pair = DatabasePair(servers, parse_case(CASE))
    failpoint = servers.cluster.arm_failpoint("postgres.after_first_round", "suspend")
    operation_id = pair.start_move("stream")
    with failpoint.keep_suspended():
        pair.write_to_both("ALTER TABLE item ADD position pg_lsn")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "rolled_back" and "WAL positions" in move["error"]
    pair.assert_equal()


def test_migration_does_not_wait_for_the_read_of_its_table(servers, versions):
    """The index makes the source call a function, which waits for the test's advisory lock."""
    setup = """-- setup
        CREATE FUNCTION pass_lock(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN $1; END';
        CREATE TABLE item AS SELECT generate_series(1, 100) AS id;
        CREATE INDEX ON item (pass_lock(id))"""
    pair = DatabasePair(servers, parse_case(setup))
    migration = "ALTER TABLE item ADD note text DEFAULT 'a'"
    query = "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        connection.execute("SELECT pg_advisory_lock(1)")
        operation_id = pair.start_move("stream")
        reader_pids = wait_until(lambda: connection.execute(query).fetchall(), "the read waits")
        pair.write_to_both(migration)
        repeated_pids = wait_until(lambda: connection.execute(query).fetchall(), "it waits again")
    assert repeated_pids == reader_pids
    assert pair.finish_move(operation_id)["phase"] == "succeeded"
    pair.assert_equal_on_source_version(versions)
