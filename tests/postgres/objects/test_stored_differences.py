"""What no copy can reproduce is refused by name, until the operator accepts it."""

import pytest

from tests.postgres.objects.databases import SOURCE, DatabasePair, open_connection, parse_case

SALES = """
CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE {} IMMUTABLE AS '{}';
CREATE TABLE sale (id int, sold_at timestamptz);
CREATE INDEX by_day ON sale {};
SET TimeZone = 'Australia/Sydney';
INSERT INTO sale SELECT n, to_timestamp(n * 4000) FROM generate_series(1, 500) n;
"""
SEARCH = """
CREATE FUNCTION parse_text(text) RETURNS tsvector IMMUTABLE RETURN to_tsvector($1);
CREATE TABLE sale (note text);
CREATE INDEX by_day ON sale USING gin (parse_text(note));
SET default_text_search_config = simple;
INSERT INTO sale VALUES ('{}');
"""
INLINED = "sql", "SELECT $1::date"
PROCEDURAL = "plpgsql", "BEGIN RETURN $1::date; END"
# Probing each of the earlier rows, which have one key, would take minutes.
LATE_SALES = f"""
CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS '{PROCEDURAL[1]}';
CREATE TABLE sale (sold_at timestamptz) WITH (fillfactor = 10);
CREATE INDEX by_day ON sale USING gin ((ARRAY[get_day(sold_at)])) WITH (fastupdate = off);
INSERT INTO sale SELECT '2000-01-01 20:00+00' FROM generate_series(1, 50000);
SET TimeZone = 'Australia/Sydney';
INSERT INTO sale SELECT '2001-01-01 20:00+00' FROM generate_series(1, 150000);
"""
REPLACED_FUNCTION = """
CREATE FUNCTION list_ids(int) RETURNS int[] IMMUTABLE RETURN ARRAY[$1, 0];
CREATE TABLE sale AS SELECT 1 AS id; CREATE INDEX by_day ON sale USING gin (list_ids(id));
CREATE OR REPLACE FUNCTION list_ids(int) RETURNS int[] IMMUTABLE RETURN ARRAY[$1];
"""
LAST_OF_MANY_SALES = LATE_SALES.replace("generate_series(1, 150000)", "generate_series(1, 1)")
SWAPPED_KEYS = """
CREATE FUNCTION get_rank(int) RETURNS int IMMUTABLE RETURN $1 + 0;
CREATE TABLE sale AS SELECT generate_series(1, 2) AS id; CREATE INDEX by_day ON sale (get_rank(id));
CREATE OR REPLACE FUNCTION get_rank(int) RETURNS int IMMUTABLE RETURN 3 - $1;
"""
REPLACED_WRAPPER = """
CREATE FUNCTION parse_text(text) RETURNS tsvector IMMUTABLE RETURN to_tsvector('simple', $1);
CREATE TABLE sale AS SELECT 'dogs' AS note;
CREATE INDEX by_day ON sale USING gin (parse_text(note));
CREATE OR REPLACE FUNCTION parse_text(text) RETURNS tsvector IMMUTABLE
    RETURN to_tsvector('english', $1);
"""
CAST = """
CREATE TABLE sale (value {}); CREATE INDEX by_day ON sale ((value::text));
SET LOCAL {}; INSERT INTO sale VALUES ({});
"""
# Only the check disables sequential scans.
FAILING_FUNCTION = """
CREATE FUNCTION get_rank(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
    ASSERT current_setting('enable_seqscan')::bool; RETURN $1; END $$;
CREATE TABLE sale AS SELECT 1 AS id; CREATE INDEX by_day ON sale (get_rank(id));
"""
SECURED = "ALTER TABLE sale ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"


def accept_difference(servers, pair, name):
    servers.cluster.run_json("tenant", "accept-difference", pair.tenant, name)


@pytest.mark.parametrize(
    "script",
    [
        SALES.format(*INLINED, "(get_day(sold_at))"),
        SALES.format(*PROCEDURAL, "USING hash (get_day(sold_at))"),
        SALES.format(*PROCEDURAL, "(id) WHERE get_day(sold_at) < '1970-01-09'"),
        SALES.format(*PROCEDURAL, "(id) WHERE get_day(sold_at) > '1970-01-09'"),
        SALES.format(*INLINED, "(id, get_day(sold_at))") + SECURED,
        "CREATE EXTENSION citext;"
        + SALES.format(*INLINED, "(((get_day(sold_at) - '1970-01-01')::text::citext) text_ops)"),
        SALES.format(*PROCEDURAL, "USING gin ((ARRAY[get_day(sold_at)]))"),
        SALES.format(*PROCEDURAL, "USING gist (daterange(get_day(sold_at), NULL))"),
        SEARCH.format("running dogs"),
        SEARCH.format("the dog"),
        LATE_SALES,
        SEARCH.format("the tree"),
        LAST_OF_MANY_SALES,
        SWAPPED_KEYS,
        SALES.format(*PROCEDURAL, "(nullif(id, id), get_day(sold_at) DESC)"),
        SALES.format(*PROCEDURAL, "(nullif(get_day(sold_at), '1970-01-01'))"),
        SALES.format(*PROCEDURAL, "(id, get_day(sold_at)); CREATE UNIQUE INDEX ON sale (id)"),
        CAST.format("bytea", "bytea_output = escape", "'a'"),
        CAST.format("float8", "extra_float_digits = -5", "pi()"),
        FAILING_FUNCTION,
        REPLACED_WRAPPER,
        SALES.format(*PROCEDURAL, "(get_day(sold_at))")
        + "ALTER DATABASE :database SET enable_indexscan = off;"
        + "ALTER DATABASE :database SET enable_bitmapscan = off;"
        + "ALTER DATABASE :database SET random_page_cost = 1000",
        pytest.param(
            REPLACED_FUNCTION,
            marks=pytest.mark.xfail(
                reason="assumption in docs/guarantees.md: additional GIN entries", strict=True
            ),
        ),
    ],
    ids=[
        *("btree", "hash", "missing_rows", "additional_rows", "secured", "citext"),
        *("gin", "gist", "text_search", "additional_lexeme", "late_rows", "same_initial"),
        *("last_of_many_rows", "swapped_keys", "null_in_other_column", "null_key", "other_index"),
        *("bytea_cast", "float_cast", "failing_check", "replaced_wrapper"),
        *("disabled_index_scans", "replaced_function"),
    ],
)
def test_index_that_was_written_under_other_settings_is_refused(servers, script):
    pair = DatabasePair(servers, parse_case(f"-- setup\n{script}"))
    pair.assert_move_is_refused("dump", "index:public.by_day")
    accept_difference(servers, pair, "index:public.by_day")
    pair.assert_move_succeeds("dump")


@pytest.mark.parametrize("strategy", ["dump", "stream"])
@pytest.mark.parametrize(
    ("key", "definition"),
    [
        ("PRIMARY KEY", "(get_day(sold_at))"),
        ("", "USING gin ((ARRAY[get_day(sold_at)]))"),
        ("PRIMARY KEY", "(id) WHERE get_day(sold_at) > '2000-01-01'"),
    ],
    ids=["btree", "keyless_gin", "partial"],
)
def test_wrong_entry_in_the_last_round_is_refused(servers, strategy, key, definition):
    script = SALES.format(*PROCEDURAL, definition).replace("SET TimeZone", "-- ")
    pair = DatabasePair(servers, parse_case("-- setup" + script.replace("id int", f"id int {key}")))
    with pair.pause_before_freeze(strategy) as operation_id:
        pair.write_to_tenant(
            "SET LOCAL TimeZone = 'Australia/Sydney'; "
            "INSERT INTO sale VALUES (0, '2000-01-01 20:00+00')"
        )
    assert "index:public.by_day" in pair.finish_move(operation_id)["error"]


def test_index_without_a_lookup_operator_is_refused(servers):
    script = """-- setup
    CREATE FUNCTION list_tags(text) RETURNS text[] IMMUTABLE RETURN ARRAY[$1, now()::text];
    CREATE TABLE item AS SELECT 'a' AS name;
    CREATE INDEX by_tag ON item USING hash (name) WHERE cardinality(list_tags(name)) > 0"""
    DatabasePair(servers, parse_case(script)).assert_move_is_refused("dump", "offers no lookup")


@pytest.mark.parametrize(
    "body", ["LANGUAGE sql AS 'SELECT current_database() || $1'", "RETURN current_catalog || $1"]
)
def test_index_that_depends_on_the_name_of_the_database_is_refused(servers, body):
    script = f"""-- setup
    CREATE FUNCTION qualify(text) RETURNS text IMMUTABLE {body};
    CREATE TABLE item AS SELECT 'a' AS name; CREATE INDEX by_name ON item (qualify(name))"""
    DatabasePair(servers, parse_case(script)).assert_move_is_refused("dump", "public.by_name")


def test_index_moves_once_it_agrees_with_the_settings_of_the_database(servers):
    script = SALES.format(*INLINED, "(get_day(sold_at))")
    script += "ALTER DATABASE :database SET TimeZone = 'Australia/Sydney'"
    DatabasePair(servers, parse_case(f"-- setup\n{script}")).assert_move_succeeds("dump")


@pytest.mark.parametrize("schema", ["public", "extensions"])
def test_indexes_with_another_equality_than_their_types_move(servers, schema):
    script = f"""-- setup
    CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA {schema};
    SET search_path = public, extensions;
    CREATE FUNCTION normalize_email(citext) RETURNS citext IMMUTABLE RETURN btrim($1);
    CREATE TABLE account AS SELECT (name || n)::citext AS email
        FROM generate_series(1, 200) n, unnest(ARRAY['user', 'USER']) name;
    CREATE INDEX ON account (normalize_email(email));
    CREATE INDEX ON account (normalize_email(email) text_pattern_ops);
    CREATE INDEX ON account (normalize_email(email) citext_pattern_ops);
    CREATE INDEX ON account USING hash (normalize_email(email) text_ops);
    CREATE INDEX ON account (email text_ops) WHERE normalize_email(email) IS NOT NULL;
    CREATE INDEX ON account (normalize_email(email)) WHERE email IS DISTINCT FROM 'user1';
    CREATE TYPE price AS (amount numeric);
    CREATE FUNCTION get_price(numeric) RETURNS price IMMUTABLE RETURN ROW($1)::price;
    CREATE TABLE offer AS SELECT unnest(ARRAY[1.0, 1.00]) AS amount;
    CREATE INDEX ON offer (get_price(amount) record_image_ops)"""
    DatabasePair(servers, parse_case(script)).assert_move_succeeds("dump")


def test_consistent_indexes_of_other_access_methods_are_checked_and_move(servers):
    script = r"""-- setup
    CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gist; CREATE EXTENSION hstore;
    CREATE EXTENSION intarray;
    CREATE FUNCTION fold(text) RETURNS text LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN PERFORM; RETURN lower($1); END';
    CREATE TABLE note AS SELECT unnest(ARRAY['', NULL, 'A b', $$it' 's \ & 'x$$, 'A b']) AS body;
    CREATE INDEX ON note USING gin (fold(body) gin_trgm_ops, hstore('a', fold(body)));
    CREATE INDEX ON note USING gist (fold(body) gist_trgm_ops, fold(body), point(length(body), 1));
    CREATE INDEX ON note USING gin (string_to_array(fold(body), ' ', 'a'));
    CREATE INDEX ON note USING gin (jsonb_object(ARRAY['a', fold(body)]) jsonb_path_ops);
    CREATE INDEX ON note USING gin (array_remove(ARRAY[length(fold(body))], NULL) gin__int_ops);
    CREATE INDEX ON note USING gist (array_remove(ARRAY[length(fold(body))], NULL));
    CREATE INDEX ON note USING gin (array_to_tsvector(string_to_array(fold(body), '&')));
    CREATE INDEX ON note USING gist (to_tsvector('english', fold(body)));
    CREATE INDEX ON note USING spgist (fold(body)) WHERE body <> '';
    CREATE INDEX ON note USING brin (fold(body))"""
    DatabasePair(servers, parse_case(script)).assert_move_succeeds("dump")


@pytest.mark.parametrize("value", ["'audit'::regclass", "ARRAY['audit'::regclass]"])
def test_stored_oid_of_a_table_is_refused_also_if_it_arrives_late(servers, value):
    type_name = "oid[]" if value.startswith("ARRAY") else "oid"
    script = f"""-- setup
    CREATE TABLE audit (id int PRIMARY KEY, relid {type_name}, attachment oid, builtin oid);
    INSERT INTO audit SELECT n, NULL, lo_create(90000 + n), 25 FROM generate_series(1, 9) n"""
    pair = DatabasePair(servers, parse_case(script))
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_tenant(f"INSERT INTO audit VALUES (0, {value})")
    assert "oid:public.audit.relid" in pair.finish_move(operation_id)["error"]
    pair.assert_move_is_refused("dump", "oid:public.audit.relid")
    accept_difference(servers, pair, "oid:public.audit.relid")
    pair.assert_move_succeeds("dump")


def test_stored_oid_of_a_dropped_table_never_names_another_one(servers):
    script = """-- setup
    CREATE TABLE audit AS SELECT id::regclass AS relation FROM generate_series(16384, 60000) id
        WHERE id NOT IN (SELECT oid FROM pg_class);
    CREATE TABLE first (); CREATE TABLE dropped (); CREATE TABLE second (); DROP TABLE dropped"""
    pair = DatabasePair(servers, parse_case(script))
    pair.assert_move_is_refused("dump", '"relation" may have the OID of a dropped object')


def test_row_in_an_unknown_catalog_is_refused(servers):
    pair = DatabasePair(servers, parse_case("-- setup\nSELECT"))
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        connection.execute(
            "UPDATE pg_class SET relname = 'pg_future' WHERE relname = 'pg_init_privs'"
        )
    assert "catalog pg_future" in pair.get_blocked_reason()
