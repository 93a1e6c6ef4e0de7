"""Rows that change just before the freeze, in tables too large to be simply copied again."""

import pytest

from tenantshift.postgres.transfer.step_pipeline import MAX_STEP_COUNT
from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
    skip_if_unsupported,
)
from tests.postgres.support.connections import fetch_value

pytestmark = pytest.mark.parametrize("strategy", ["dump", "stream"])

CONSTRAINTS_CASE = """
-- setup
CREATE TABLE member (id serial PRIMARY KEY, email text UNIQUE, stay int4range, nickname text,
    EXCLUDE USING gist (stay WITH &&));
CREATE UNIQUE INDEX ON member (lower(nickname));
INSERT INTO member SELECT n, 'm' || n, int4range(n, n + 1), 'N' || n
    FROM generate_series(1, 3000) n;
CREATE UNLOGGED TABLE unlogged (LIKE member INCLUDING ALL);
CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE, email text UNIQUE DEFERRABLE, stay int4range,
    nickname text);
CREATE TABLE unkeyed (LIKE member, UNIQUE (email));
INSERT INTO unlogged TABLE member; INSERT INTO deferred TABLE member;
INSERT INTO unkeyed TABLE member;
"""
CONSTRAINT_CHANGES = """
DELETE FROM {0} WHERE id = 1; INSERT INTO {0} VALUES (5000, 'm1', '[1,2)', 'n1')
UPDATE {0} SET (email, stay, nickname) = (NULL, NULL, NULL) WHERE id = 2
UPDATE {0} SET (email, stay, nickname) = ('m2', '[2,3)', 'n2') WHERE id = 2999
UPDATE {0} SET (email, stay, nickname) = ('m2999', '[2999,3000)', 'n2999') WHERE id = 2
UPDATE {0} SET id = -id WHERE id IN (10, 11); UPDATE {0} SET id = 21 + id WHERE id < 0
INSERT INTO {0} VALUES (6000, 'temporary'); DELETE FROM {0} WHERE id = 6000
"""
DERIVED_DATA_CASE = """
-- last version
16

-- setup
ALTER DATABASE :database SET timezone = 'Australia/Sydney';
ALTER DATABASE :database SET bytea_output = 'escape';
ALTER DATABASE :database SET enable_seqscan = off;
SET timezone = 'Australia/Sydney'; SET bytea_output = 'escape';
CREATE EXTENSION unaccent;
CREATE FUNCTION get_date(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
CREATE FUNCTION get_ascii(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT unaccent($1)';
CREATE TABLE area (id int PRIMARY KEY, zone int, name text);
CREATE FUNCTION get_zone(int) RETURNS int LANGUAGE sql IMMUTABLE
    AS 'SELECT zone FROM area WHERE id = $1';
CREATE TABLE sale (id int PRIMARY KEY, area_id int, sold_at timestamptz, token bytea);
INSERT INTO area SELECT n, 0, repeat('é', 30) FROM generate_series(1, 30000) n;
INSERT INTO sale SELECT n, n, '2030-01-01 08:00', int4send(n) FROM generate_series(1, 3000) n;
CREATE INDEX ON area (get_ascii(name));
CREATE INDEX ON sale (get_date(sold_at));
CREATE INDEX ON sale (get_zone(area_id));
CREATE UNIQUE INDEX ON sale ((token::text));
CREATE TABLE sale_log (sold_at timestamptz,
    day date GENERATED ALWAYS AS (get_date(sold_at)) STORED);
INSERT INTO sale_log SELECT sold_at FROM sale;
CREATE TABLE daily (sold_at timestamptz) PARTITION BY LIST (get_date(sold_at));
CREATE TABLE daily_june PARTITION OF daily FOR VALUES IN ('2029-06-01');
INSERT INTO daily SELECT '2029-06-01 08:00' FROM sale;
"""
DERIVED_DATA_CHANGES = """
INSERT INTO area VALUES (0, 7, 'Málaga'); INSERT INTO sale VALUES (0, 0, '2029-06-01 08:00', 'ab')
INSERT INTO sale_log VALUES ('2029-06-01 08:00'); INSERT INTO daily VALUES ('2029-06-01 09:00')
"""
DERIVED_DATA_RESULTS = {
    "SELECT count(*) FROM sale WHERE get_date(sold_at) = '2030-01-01'": 3000,
    "SELECT id FROM sale WHERE get_date(sold_at) = '2029-06-01'": 0,
    "SELECT count(*) FROM sale WHERE get_zone(area_id) = 0": 3000,
    "SELECT id FROM sale WHERE get_zone(area_id) = 7": 0,
    "SELECT id FROM sale WHERE token::text = 'ab'": 0,
    "SELECT id FROM area WHERE get_ascii(name) = 'Malaga'": 0,
    "SELECT min(day)::text FROM sale_log": "2029-06-01",
    "SELECT count(*) FROM daily WHERE get_date(sold_at) = '2029-06-01'": 3001,
}
STALE_INDEX_CASE = """
-- setup
CREATE COLLATION library_order (provider = icu, locale = 'en');
CREATE TABLE account (login text COLLATE library_order PRIMARY KEY, number int UNIQUE,
    balance int NOT NULL DEFAULT 0) WITH (fillfactor = 90);
INSERT INTO account SELECT 'user' || n, n FROM generate_series(1, 20000) n;
ANALYZE account;
"""
ENUM_HASH_CASE = """
-- setup
-- This keeps two new servers from choosing the same OIDs.
CREATE TABLE unused (id serial PRIMARY KEY, name text); DROP TABLE unused;
CREATE TYPE channel AS ENUM ('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i', 'j', 'k', 'l');
CREATE TABLE message (id int, channel channel, PRIMARY KEY (id, channel))
    PARTITION BY HASH (channel);
CREATE TABLE message_0 PARTITION OF message FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE message_1 (channel channel NOT NULL, id int NOT NULL);
ALTER TABLE message ATTACH PARTITION message_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON message ((id + 1));
INSERT INTO message SELECT n, c
    FROM generate_series(1, 1000) n, unnest(enum_range(NULL::channel)) c;
CREATE TABLE message_log (channel channel) PARTITION BY HASH (channel);
CREATE TABLE message_log_0 PARTITION OF message_log FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE message_log_1 PARTITION OF message_log FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO message_log SELECT channel FROM message;
"""
LARGE_TABLES_CASE = """
-- setup
CREATE TABLE item (id int PRIMARY KEY, revision int NOT NULL DEFAULT 0);
CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE, revision int NOT NULL DEFAULT 0);
INSERT INTO item SELECT generate_series(1, 60000);
INSERT INTO deferred TABLE item;
SELECT count(lo_from_bytea(100000 + n, 'x')) FROM generate_series(1, 2000) n;
"""


def move_with_late_changes(pair, strategy, lines):
    with pair.pause_before_freeze(strategy) as operation_id:
        pair.write_to_both(lines.strip())
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]


def fetch_target_values(servers, pair, queries):
    with open_connection(servers.get_conninfo(TARGET, pair.tenant)) as connection:
        return {query: fetch_value(connection, query) for query in queries}


def test_reused_and_swapped_unique_values_arrive(servers, versions, strategy):
    pair = DatabasePair(servers, parse_case(CONSTRAINTS_CASE))
    tables = "member", "unlogged", "deferred", "unkeyed"
    lines = "\n".join(CONSTRAINT_CHANGES.strip().format(table) for table in tables)
    swap = "UPDATE deferred SET id = 41 - id WHERE id IN (20, 21)"
    move_with_late_changes(pair, strategy, f"{lines}\n{swap}")
    pair.assert_equal_on_source_version(versions)


def test_changes_to_more_tables_than_one_pipeline_holds_arrive(servers, versions, strategy):
    names = [f"item_{index}" for index in range(MAX_STEP_COUNT // 2)]
    setup = "".join(
        f"CREATE TABLE {name} (id serial PRIMARY KEY, value int);"
        f"INSERT INTO {name} (value) SELECT generate_series(1, 3000);\n"
        for name in names
    )
    pair = DatabasePair(servers, parse_case(f"-- setup\n{setup}"))
    lines = "\n".join(
        f"UPDATE {name} SET value = 0 WHERE id <= {index + 1}; INSERT INTO {name} DEFAULT VALUES"
        for index, name in enumerate(names)
    )
    move_with_late_changes(pair, strategy, lines)
    pair.assert_equal_on_source_version(versions)


def test_derived_data_is_computed_under_the_settings_of_the_database(servers, versions, strategy):
    case = parse_case(DERIVED_DATA_CASE)
    skip_if_unsupported(case, versions)
    pair = DatabasePair(servers, case)
    lines = DERIVED_DATA_CHANGES.strip().splitlines()
    # The gateway keeps the zone that it saw first.
    setting = "SET LOCAL timezone = 'Australia/Sydney'"
    move_with_late_changes(pair, strategy, "\n".join(f"{setting}; {line}" for line in lines))
    assert fetch_target_values(servers, pair, DERIVED_DATA_RESULTS) == DERIVED_DATA_RESULTS


def test_stale_index_on_the_source_hides_no_row(servers, versions, strategy):
    pair = DatabasePair(servers, parse_case(STALE_INDEX_CASE))
    column = "colliculocale" if versions[SOURCE] < 17 else "colllocale"
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        # This imitates a library version with another sort order.
        connection.execute(
            f"UPDATE pg_collation SET {column} = 'en-u-kn-true' WHERE collname = 'library_order'"
        )
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        assert not connection.execute("SELECT FROM account WHERE login = 'user850'").rowcount

    update = "UPDATE account SET balance = 1 WHERE number IN (97, 850, 7001)"
    move_with_late_changes(pair, strategy, update)

    expected = {"SELECT count(balance) FROM account": 20000, "SELECT sum(balance) FROM account": 3}
    assert fetch_target_values(servers, pair, expected) == expected


def test_rows_are_routed_to_the_hash_partitions_of_the_target(servers, strategy):
    pair = DatabasePair(servers, parse_case(ENUM_HASH_CASE))
    lines = """
    UPDATE message SET id = 0 WHERE id = 1; DELETE FROM message WHERE id = 2
    DELETE FROM message_log WHERE channel = 'a'; INSERT INTO message_log VALUES ('a')
    """
    move_with_late_changes(pair, strategy, lines)
    expected = {f"SELECT count(*) FROM message WHERE channel = '{c}'": 999 for c in "abcdefghijkl"}
    expected["SELECT count(*) FROM message WHERE id + 1 = 1"] = 12
    expected["SELECT count(*) FROM message_log WHERE channel = 'a'"] = 1
    expected["SELECT count(*) FROM message_log"] = 11001
    assert fetch_target_values(servers, pair, expected) == expected


def test_only_changed_rows_are_copied_despite_an_old_transaction(servers, versions, strategy):
    pair = DatabasePair(servers, parse_case(LARGE_TABLES_CASE))
    lines = """
    UPDATE item SET revision = 2 WHERE id = 1; UPDATE deferred SET revision = 2 WHERE id = 1
    SELECT lo_put(100001, 0, 'y'); GRANT SELECT ON LARGE OBJECT 100002 TO PUBLIC
    """
    with open_connection(servers.get_conninfo(SOURCE)) as other, other.transaction():
        other.execute("SELECT pg_current_xact_id()")
        pair.write_to_both("UPDATE item SET revision = 1")
        move_with_late_changes(pair, strategy, lines)

    tables = "item", "deferred", "pg_largeobject", "pg_largeobject_metadata"
    expected = {f"SELECT pg_stat_get_tuples_deleted('{name}'::regclass)": 1 for name in tables}
    assert fetch_target_values(servers, pair, expected) == expected
    pair.assert_equal_on_source_version(versions)


def test_large_table_is_replaced_although_a_foreign_key_references_it(servers, versions, strategy):
    setup = "CREATE TABLE line (item_id int REFERENCES item); INSERT INTO line VALUES (1);"
    check = "-- check\nDELETE FROM item WHERE id = 1;\n"
    pair = DatabasePair(servers, parse_case(f"{LARGE_TABLES_CASE}{setup}\n{check}"))
    move_with_late_changes(pair, strategy, "DELETE FROM item WHERE id = 2\nVACUUM FULL item")
    pair.assert_equal_on_source_version(versions)


@pytest.mark.extended
@pytest.mark.xfail(reason="docs 25: a table without a key is copied in full during the write pause")
def test_table_without_a_key_moves_under_steady_updates(servers, strategy):
    case = """-- setup
    CREATE TABLE counter AS SELECT n AS id, 0 AS value FROM generate_series(1, 3000) n;
    CREATE FUNCTION delay(id int) RETURNS int LANGUAGE sql IMMUTABLE
        AS 'SELECT id FROM pg_sleep(0.001)';
    CREATE INDEX ON counter (delay(id)) WHERE delay(id) > 0 AND delay(value) >= 0;
-- during move
UPDATE counter SET value = value + 1 WHERE ctid = (SELECT min(ctid) FROM counter)"""
    pair = DatabasePair(servers, parse_case(case))
    with pair.write_continuously():
        pair.assert_move_succeeds(strategy)


@pytest.mark.extended
def test_million_large_objects_move(servers, strategy):
    pair = DatabasePair(servers, parse_case("-- setup\nSELECT lo_from_bytea(1, 'x');"))
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        for _ in range(100):
            connection.execute("SELECT count(lo_from_bytea(0, 'x')) FROM generate_series(1, 10000)")
    move_with_late_changes(pair, strategy, "SELECT lo_put(1, 0, 'y')")
    expected = {"SELECT count(*) FROM pg_largeobject": 1_000_001, "SELECT lo_get(1)": b"y"}
    assert fetch_target_values(servers, pair, expected) == expected
