"""A move to a newer major version keeps a database's behavior, or is refused in advance."""

import json

import pytest

from tenantshift.verification.cluster import CommandError
from tests.postgres.objects.databases import REFERENCE, SOURCE, TARGET, DatabasePair, parse_case

PUBLISHED_TABLE = """
CREATE TABLE article (id int PRIMARY KEY, title text,
    slug text GENERATED ALWAYS AS (lower(title)) STORED);
INSERT INTO article VALUES (1, 'First');
CREATE PUBLICATION capture FOR TABLE article;
"""
SEARCH_TABLE = """
CREATE TABLE comment (id serial PRIMARY KEY, body text,
    search tsvector GENERATED ALWAYS AS (to_tsvector('{}', body)) STORED);
CREATE INDEX ON comment USING gin (search);
INSERT INTO comment (body) VALUES ('{}');
"""
TWO_RATE_TABLES = """
CREATE SCHEMA other; CREATE TABLE other.rate AS SELECT 3 AS factor;
CREATE TABLE rate AS SELECT 2 AS factor;
CREATE FUNCTION get_factor() RETURNS int STABLE LANGUAGE sql AS 'SELECT factor FROM rate';
CREATE MATERIALIZED VIEW revenue AS SELECT get_factor();
"""


def build_function(body, returned_type="void", declarations=""):
    return f"""CREATE FUNCTION run() RETURNS {returned_type} LANGUAGE plpgsql
        AS $body$ DECLARE {declarations} BEGIN {body}; END $body$;"""


# The owner's script, and a part of the reason.
CHANGED_BEHAVIORS = {
    "full_identity": (
        f"{PUBLISHED_TABLE} ALTER TABLE article REPLICA IDENTITY FULL",
        "publication:capture",
    ),
    "generated_key": (
        """CREATE TABLE tag (name text,
            slug text GENERATED ALWAYS AS (lower(name)) STORED PRIMARY KEY);
        CREATE PUBLICATION capture FOR TABLE tag""",
        "publication:capture",
    ),
    "english_stem": (SEARCH_TABLE.format("english", "Added a file"), "'added' into 'add'"),
    "german_stem": (SEARCH_TABLE.format("german", "Das System der Häuser"), "german_stem"),
    "text_not_stored": (
        "CREATE TABLE page AS SELECT to_tsvector('english', 'added') AS search",
        "stemmer:public.page.search",
    ),
    "saved_search": (
        "CREATE TABLE alert AS SELECT 'added' AS words, plainto_tsquery('added') AS query",
        "stemmer:public.alert.query",
    ),
    "unaccent_rule": (
        "CREATE EXTENSION unaccent; CREATE TABLE address AS SELECT 'Nº 7' AS street",
        "file:unaccent.rules",
    ),
    "ambiguous_path": (TWO_RATE_TABLES, "path:public.get_factor()"),
    "name_lookup_in_view": (
        """CREATE TABLE item AS SELECT 'item' AS name;
        CREATE MATERIALIZED VIEW size AS SELECT pg_table_size(name::regclass) > 0 FROM item""",
        "path:public.size",
    ),
    "reserved_variable": (
        build_function("RETURN system_user", "text", "system_user text = 'batch';"),
        "built-in:system_user",
    ),
    "new_keyword": (
        "CREATE FUNCTION json_value(jsonb, text) RETURNS text RETURN $1 ->> $2",
        "built-in:json_value",
    ),
    "new_function": (
        "CREATE FUNCTION array_sort(anyarray) RETURNS anyarray LANGUAGE sql AS 'SELECT $1'",
        "built-in:array_sort",
    ),
    "new_overload": ("CREATE FUNCTION random(int, int) RETURNS int RETURN 4", "built-in:random"),
    "new_reserved_word": ("CREATE TABLE login (system_user text)", "login.system_user"),
    "new_system_view": ("CREATE TABLE pg_stat_io (id int)", "built-in:pg_stat_io"),
    "removed_setting": (
        build_function("PERFORM current_setting('lc_collate')"),
        "built-in:lc_collate",
    ),
    "removed_column": (
        build_function("EXECUTE 'SELECT checkpoints_timed FROM pg_stat_bgwriter'"),
        "built-in:pg_stat_bgwriter.checkpoints_timed",
    ),
    "added_column": (
        "CREATE TABLE history AS TABLE pg_stat_user_tables;"
        + build_function("INSERT INTO history SELECT * FROM pg_stat_user_tables"),
        "built-in:pg_stat_user_tables.*",
    ),
    "invalid_body": (
        "CREATE FUNCTION get_age() RETURNS interval LANGUAGE sql AS $$SELECT interval '1 d d'$$",
        "body:public.get_age()",
    ),
    "bound_cursor": (
        build_function("OPEN items; RETURN items", "refcursor", "items CURSOR FOR SELECT 1;"),
        "release:bound-cursors",
    ),
    "view_rule": (
        build_function('CREATE RULE "_RETURN" AS ON SELECT TO item DO INSTEAD SELECT 1'),
        "release:view-rules",
    ),
    "role_management": (build_function("ALTER ROLE reader INHERIT"), "release:role-management"),
    "interval_ago": (
        build_function("PERFORM interval '1 day ago 2 hours'"),
        "release:interval-ago",
    ),
    "statistics_target": (
        "CREATE VIEW untuned AS SELECT attname FROM pg_attribute WHERE attstattarget = -1",
        "release:statistics-targets",
    ),
    "rule_privilege": (build_function("GRANT RULE ON item TO PUBLIC"), "release:rule-privilege"),
    "deferred_trigger": (
        build_function("RAISE NOTICE '%', current_user; RETURN NULL", "trigger")
        + """CREATE TABLE item (id int); CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON item
        INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run()""",
        "release:trigger-roles",
    ),
    "zone_abbreviation": ("ALTER DATABASE :database SET TimeZone = 'Asia/Shanghai'", "reads CST"),
}
# The move fails with PostgreSQL's own error, which the dry run announces.
REJECTED_SCHEMAS = {
    "foreign_key_collation": (
        """CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2',
            deterministic = false);
        CREATE TABLE login (email text COLLATE folded PRIMARY KEY);
        CREATE TABLE invitation (email text REFERENCES login)""",
        "invitation_email_fkey",
    ),
    "nulls_not_distinct_key": (
        """CREATE TABLE item (id int); CREATE UNIQUE INDEX item_key ON item (id) NULLS NOT DISTINCT;
        ALTER TABLE item ADD PRIMARY KEY USING INDEX item_key""",
        "item_key",
    ),
    "removed_view_column": (
        "CREATE VIEW counts AS SELECT checkpoints_timed FROM pg_stat_bgwriter",
        "checkpoints_timed",
    ),
    "removed_database_setting": (
        "ALTER DATABASE :database SET force_parallel_mode = off",
        "force_parallel_mode",
    ),
    "generated_child_column": (
        """CREATE TABLE parent (a int, b int) PARTITION BY LIST (a);
        CREATE TABLE child (a int, b int GENERATED ALWAYS AS (a) STORED);
        ALTER TABLE parent ATTACH PARTITION child DEFAULT""",
        "generated column",
    ),
}
# The owner's script, and a query whose result the move keeps.
ADAPTED_SCHEMAS = {
    "unlogged_partitioned_table": (
        """CREATE UNLOGGED TABLE cache (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, key serial)
            PARTITION BY LIST (id);
        CREATE UNLOGGED TABLE part PARTITION OF cache DEFAULT; INSERT INTO cache DEFAULT VALUES""",
        "SELECT id, relpersistence FROM cache JOIN pg_class c ON c.oid = cache.tableoid",
    ),
    "check_named_like_not_null": (
        """CREATE TABLE "it's" (topic text, id int); CREATE TABLE child () INHERITS ("it's");
        ALTER TABLE "it's" ADD CONSTRAINT "it's_topic_not_null" CHECK (topic IS NOT NULL) NOT VALID;
        ALTER TABLE "it's" ALTER topic SET NOT NULL""",
        "SELECT conname FROM pg_constraint WHERE contype = 'c' AND conrelid <> 0",
    ),
}
# Each of these resembles an input above, and behaves the same on both versions.
UNCHANGED_CASE = parse_case(f"""
-- server setup
CREATE ROLE :tenant_reader;

-- setup
{PUBLISHED_TABLE}
{SEARCH_TABLE.format("english", "The queue of this system is running, and Zoë attached files")}
CREATE TABLE note (body text,
    search tsvector GENERATED ALWAYS AS (to_tsvector('simple', body)) STORED);
INSERT INTO note VALUES ('added');
CREATE TABLE label AS SELECT 'a:1A b:2'::tsvector AS letters;
CREATE TABLE issue AS SELECT 'added “quotes”' AS title;
CREATE INDEX ON issue USING gin (to_tsvector('english', title));
CREATE POLICY visible ON issue TO :tenant_reader USING (true);
GRANT SELECT ON issue TO :tenant_reader;
CREATE EXTENSION unaccent;
CREATE FUNCTION date_add(date, int) RETURNS date RETURN $1 + $2;
CREATE FUNCTION pick(uuid, uuid) RETURNS uuid RETURN greatest($1, $2);
CREATE AGGREGATE max(uuid) (sfunc = pick, stype = uuid);
CREATE TABLE payload (json text CHECK (json <> 'system_user'), json_value text, lc_collate text);
CREATE TYPE shape AS ENUM ('dot');
CREATE FUNCTION json(shape) RETURNS json RETURN to_json($1);
CREATE CAST (shape AS json) WITH FUNCTION json(shape);
{build_function("OPEN items; FETCH items INTO id; CLOSE items -- system_user" + chr(10),
                "void", "id int; items CURSOR FOR SELECT count(*) FROM pg_stat_bgwriter;")}
SET check_function_bodies = off;
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT id FROM absent';
ALTER DATABASE :database SET TimeZone = 'America/New_York';

-- during move
INSERT INTO comment (body) VALUES ('another searching word'); UPDATE article SET title = 'Next'
INSERT INTO note VALUES ('added é')
""")  # fmt: skip
MAINTENANCE_CASE = parse_case("""
-- superuser setup
CREATE EXTENSION cube; CREATE EXTENSION earthdistance;
SET ROLE tenant_owner;
CREATE EXTENSION unaccent;
CREATE TABLE rate AS SELECT 2 AS factor;
CREATE FUNCTION get_factor() RETURNS int STABLE LANGUAGE sql AS 'SELECT factor FROM rate';
CREATE FUNCTION convert_amount(int) RETURNS int RETURN $1 * get_factor();
CREATE VIEW converted AS SELECT convert_amount(10) AS amount;
CREATE MATERIALIZED VIEW revenue AS TABLE converted;
CREATE FUNCTION fold_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(unaccent($1))';
CREATE EXTENSION citext;
CREATE FUNCTION is_admin(citext) RETURNS bool LANGUAGE sql AS $$ SELECT $1 IN ('ADMIN') $$;
CREATE MATERIALIZED VIEW administrator AS SELECT is_admin('admin');
CREATE FUNCTION add_one(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
CREATE FUNCTION count_rates() RETURNS int8 LANGUAGE sql AS 'SELECT count(*) FROM rate';
CREATE TABLE person (id serial PRIMARY KEY, name text, latitude float8 DEFAULT 1);
CREATE INDEX ON person (fold_name(name), add_one(id));
CREATE INDEX ON person USING gist (ll_to_earth(latitude, 0));

-- during move
INSERT INTO person (name) VALUES ('Zoë')
""")


@pytest.fixture(scope="module")
def versions():
    return {SOURCE: 15, TARGET: 18, REFERENCE: 15}


def create_pair(servers, script):
    return DatabasePair(servers, parse_case(f"-- setup\n{script}"))


@pytest.mark.parametrize("name", [*CHANGED_BEHAVIORS, *REJECTED_SCHEMAS])
def test_dry_run_and_move_refuse_a_changed_behavior(servers, name):
    script, expected_text = (CHANGED_BEHAVIORS | REJECTED_SCHEMAS)[name]
    pair = create_pair(servers, script)
    assert expected_text in (pair.get_blocked_reason() or "")
    pair.assert_move_is_refused("dump", expected_text)
    assert pair.get_blocked_reason(REFERENCE) is None
    servers.cluster.run_json("tenant", "delete", pair.tenant, "--yes")


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_unaffected_database_moves(servers, strategy):
    pair = DatabasePair(servers, UNCHANGED_CASE)
    assert pair.get_blocked_reason() is None
    with pair.write_continuously():
        pair.assert_move_succeeds(strategy)


@pytest.mark.parametrize("strategy", ["dump", "stream"])
@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["keyed", "keyless"])
def test_changed_word_in_the_last_round_is_refused(servers, strategy, key):
    script = SEARCH_TABLE.format("english", "running").replace("PRIMARY KEY", key)
    pair = create_pair(servers, script)
    with pair.pause_before_freeze(strategy) as operation_id:
        pair.write_to_tenant("INSERT INTO comment (body) VALUES ('added')")
    assert "'added' into 'add'" in pair.finish_move(operation_id)["error"]


def test_maintenance_finds_the_names_in_function_bodies(servers, versions):
    pair = DatabasePair(servers, MAINTENANCE_CASE)
    assert pair.get_blocked_reason() is None
    with pair.write_continuously():
        pair.assert_move_succeeds("stream")

    pair.write_to_tenant("REFRESH MATERIALIZED VIEW revenue; REINDEX TABLE person; ANALYZE person")
    assert pair.fetch_rows("TABLE revenue") == [(20,)]
    pair.write_to_tenant("REFRESH MATERIALIZED VIEW administrator")
    assert pair.fetch_rows("TABLE administrator") == [(True,)]
    pinned = pair.fetch_rows("SELECT proname FROM pg_proc WHERE proconfig::text ~ 'pg_tenantshift'")
    assert sorted(pinned) == [("fold_name",), ("get_factor",), ("is_admin",), ("ll_to_earth",)]
    assert pair.get_blocked_reason(SOURCE) is None
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize("name", ADAPTED_SCHEMAS)
def test_schema_whose_dump_the_target_rejects_moves(servers, name):
    script, query = ADAPTED_SCHEMAS[name]
    pair = create_pair(servers, script)
    expected_rows = pair.fetch_rows(query)
    assert pair.get_blocked_reason() is None
    pair.assert_move_succeeds("dump")
    assert pair.fetch_rows(query) == expected_rows != []


def test_one_command_accepts_a_difference_for_all_tenants(servers):
    script = f"{PUBLISHED_TABLE} ALTER TABLE article REPLICA IDENTITY FULL; {TWO_RATE_TABLES}"
    pairs = [create_pair(servers, script) for _ in range(2)]

    def list_problems():
        findings = json.loads(servers.cluster.run_command("doctor", "--json").stdout)
        problems = [finding["problem"] for finding in findings if finding["server"] == SOURCE]
        return [text for text in problems if any(pair.tenant in text for pair in pairs)]

    assert len([text for text in list_problems() if "cannot move to version 18" in text]) == 4
    for name in ("publication:capture", "path:*"):
        view = servers.cluster.run_json("tenant", "accept-difference", "--all", name)
        assert {pair.tenant for pair in pairs} <= set(view["tenants"])
    assert not list_problems()
    for pair in pairs:
        pair.assert_move_succeeds("dump")
        pair.write_to_tenant("UPDATE article SET title = ''; REFRESH MATERIALIZED VIEW revenue")
        assert pair.fetch_rows("TABLE revenue") == [(2,)]
    with pytest.raises(CommandError, match="no tenant has"):
        servers.cluster.run_json("tenant", "accept-difference", "--all", "public.absent.column")
