"""Schemas that pg_dump prints inexactly, or that depend on the version, move from 15 to 17."""

import pytest

from tenantshift.verification.polling import wait_until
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

PRIVATE_FUNCTION = """
CREATE SCHEMA extensions; CREATE EXTENSION unaccent SCHEMA extensions;
CREATE FUNCTION fold(text) RETURNS text LANGUAGE sql IMMUTABLE
    AS $$ SELECT extensions.unaccent('extensions.unaccent', $1) $$;
CREATE FUNCTION get_one() RETURNS int RETURN 1; ALTER FUNCTION get_one OWNER TO tenant_owner;
REVOKE ALL ON FUNCTION fold FROM PUBLIC; GRANT ALL ON FUNCTION fold TO tenant_owner;
GRANT USAGE ON SCHEMA extensions TO tenant_owner;
CREATE TABLE person (id int PRIMARY KEY, name text); CREATE INDEX ON person (fold(name));
INSERT INTO person SELECT n, 'é' || n FROM generate_series(1, 3000) n;
GRANT ALL ON person TO tenant_owner;
"""
REPRINTED_EXPRESSIONS = """
CREATE TABLE item (id int PRIMARY KEY WITH (fillfactor = 70), "json" json, "system_user" text,
    state varchar(9) CHECK (state IN ('a', 'b')), ids bigint[] DEFAULT ARRAY[1, 2]::bigint[],
    amount numeric CHECK (amount BETWEEN 1 AND 5 AND amount <> 3));
CREATE INDEX ON item (("json" ->> 'a')) WITH (deduplicate_items = OFF) WHERE state IN ('a', 'b');
CREATE FUNCTION list_items() RETURNS SETOF item LANGUAGE sql AS 'TABLE public.item';
CREATE VIEW listed AS SELECT id, "system_user" FROM list_items();
CREATE VIEW merged AS SELECT 'a' AS name, 1 AS value UNION ALL SELECT 'b', 2 + 2;
CREATE VIEW nested AS SELECT xmlserialize(CONTENT '<a/>' AS text) FROM item
    WHERE EXISTS (SELECT 'x', NULL FROM item WHERE id = 1);
CREATE POLICY visible ON item USING (id IN (SELECT id FROM item WHERE state IN ('a')));
ALTER TABLE item ADD later int;
-- accepted differences
built-in:system_user
"""
# Each has a superuser's script, and a query that must be true on the target.
CASES = {
    "reprinted_expressions": (REPRINTED_EXPRESSIONS, "SELECT count(*) = 2 FROM merged"),
    "inlined_extension_function": (
        "CREATE EXTENSION earthdistance VERSION '1.1' CASCADE;"
        "CREATE TABLE office AS SELECT 1::float8 AS latitude, 2::float8 AS longitude;"
        "CREATE INDEX ON office USING gist (ll_to_earth(latitude, longitude))",
        "SELECT count(*) = 1 FROM office "
        "WHERE earth_box(ll_to_earth(1, 2), 9) @> ll_to_earth(latitude, longitude)",
    ),
    "default_privileges_before_extension": (
        "ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO tenant_owner;"
        "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;"
        "CREATE EXTENSION pg_stat_statements; CREATE EXTENSION fuzzystrmatch",
        "SELECT has_table_privilege('tenant_owner', 'pg_stat_statements', 'INSERT') "
        "AND NOT has_function_privilege('public', 'soundex(text)', 'EXECUTE')",
    ),
    "null_default_after_widening": (
        "CREATE TABLE a (b varchar(255) DEFAULT NULL); ALTER TABLE a ALTER b TYPE varchar",
        "INSERT INTO a DEFAULT VALUES RETURNING b IS NULL",
    ),
    "storage_of_inheritance_parent": (
        "CREATE TABLE event (body text); CREATE TABLE old_event () INHERITS (event);"
        "ALTER TABLE ONLY event ALTER body SET COMPRESSION lz4, ALTER body SET STORAGE MAIN",
        "SELECT (attcompression, attstorage) = ('', 'x') FROM pg_attribute "
        "WHERE (attrelid, attname) = ('old_event'::regclass, 'body')",
    ),
    "domain_without_the_default_of_its_base": (
        "CREATE DOMAIN base AS int DEFAULT 7; CREATE DOMAIN derived AS base;"
        "ALTER DOMAIN derived DROP DEFAULT; CREATE TABLE a (b derived)",
        "INSERT INTO a DEFAULT VALUES RETURNING b IS NULL",
    ),
    "array_constant_before_its_objects": (
        """CREATE TABLE "z ""z" (); CREATE VIEW y AS SELECT;
        CREATE VIEW b AS SELECT ARRAY['y'::regclass] || '{"\\"z \\"\\"z\\""}'::regclass[] AS names;
        CREATE VIEW c AS TABLE b; COMMENT ON VIEW c IS 'c'; GRANT SELECT ON c TO PUBLIC;
        CREATE TABLE a (id serial PRIMARY KEY, names regclass[] DEFAULT '{y}')""",
        """SELECT names[2] = '"z ""z"'::regclass FROM c""",
    ),
    "array_constants_that_name_indexes_and_operators": (
        """CREATE TABLE item (id int PRIMARY KEY); CREATE INDEX item_id ON item (id);
        CREATE OPERATOR ## (RIGHTARG = int, FUNCTION = int4um);
        CREATE DOMAIN calls AS regoperator[] DEFAULT '{"##(NONE,int)"}';
        CREATE VIEW indexes AS SELECT '{item_id}'::regclass[] AS names;
        CREATE TABLE a (id int PRIMARY KEY, calls calls, names regclass[] DEFAULT '{item_pkey}');
        COMMENT ON INDEX a_pkey IS 'a'; CREATE TABLE b (id int REFERENCES a)""",
        "SELECT names[1] = 'item_id'::regclass FROM indexes",
    ),
    "cycle_of_array_constants": (
        """CREATE TABLE item (id int); CREATE INDEX "é's" ON item (id); INSERT INTO item VALUES (1);
        CREATE VIEW listed AS TABLE item; CREATE DOMAIN types AS regtype[];
        ALTER TABLE item ADD names regclass[] DEFAULT '{é''s,NULL,pg_class}', ADD types types,
            ADD CHECK (names <> '{listed}');
        CREATE FUNCTION list_names() RETURNS regclass[] LANGUAGE sql
            AS $$ SELECT '{"item"}'::"regclass"[] $$;
        ALTER DOMAIN types SET DEFAULT '{item}'""",
        """INSERT INTO item DEFAULT VALUES
        RETURNING names[1] = '"é''s"'::regclass AND types[1] = 'item'::regtype""",
    ),
    "cycle_with_repeated_elements": (
        """CREATE TABLE item (id int); CREATE INDEX item_id ON item (id);
        ALTER TABLE item ADD names regclass[] DEFAULT '{item_id,item_id,item_id}'""",
        "INSERT INTO item DEFAULT VALUES RETURNING 'item_id'::regclass = ALL(names)",
    ),
    "foreign_key_with_the_next_generated_name": (
        "CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id);"
        "CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE c (id int REFERENCES p);"
        "ALTER TABLE c ADD FOREIGN KEY (id) REFERENCES p ON DELETE CASCADE;"
        "CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)",
        "SELECT count(*) = 6 FROM pg_constraint WHERE starts_with(conname, 'c_id_fkey')",
    ),
    "function_that_needs_grants": (
        PRIVATE_FUNCTION,
        "SELECT count(*) = 1 FROM person WHERE fold(name) = 'e7'",
    ),
    "type_in_a_private_schema": (
        "CREATE SCHEMA extensions; CREATE EXTENSION hstore SCHEMA extensions;"
        "CREATE TABLE a AS SELECT 'b=>c'::extensions.hstore AS b; CREATE TABLE c (id int)",
        "SELECT count(b) = 1 FROM a",
    ),
}


@pytest.fixture(scope="module")
def versions():
    return {SOURCE: 15, TARGET: 17, REFERENCE: 15}


def fetch_from_target(servers, pair, query):
    with open_connection(servers.get_conninfo(TARGET, pair.tenant)) as connection:
        return fetch_value(connection, query)


@pytest.mark.parametrize("name", CASES)
def test_schema_moves(servers, name):
    script, query = CASES[name]
    pair = DatabasePair(servers, parse_case(f"-- superuser setup\n{script}"))
    assert pair.get_blocked_reason() is None
    pair.assert_move_succeeds("dump")
    assert fetch_from_target(servers, pair, query)


@pytest.mark.parametrize(
    "script",
    [
        f"-- superuser setup\n{PRIVATE_FUNCTION}",
        f"-- superuser setup\n{PRIVATE_FUNCTION}"
        "ALTER TABLE person ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON person USING (id = 0)",
        f"-- superuser setup\n{PRIVATE_FUNCTION} GRANT ALL ON FUNCTION fold TO PUBLIC;"
        "ALTER TABLE person ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON person USING (id = 0)",
        "-- setup\nCREATE TABLE person (id int PRIMARY KEY, name text);"
        "INSERT INTO person SELECT generate_series(1, 3000); CREATE INDEX ON person (lower(name));"
        "ALTER DATABASE :database SET temp_buffers = '64MB'",
        "-- setup\nCREATE TYPE kind AS ENUM ('a');"
        "CREATE TABLE person (id int, kind kind, PRIMARY KEY (id, kind));"
        "INSERT INTO person SELECT generate_series(1, 3000), 'a';"
        "CREATE CAST (kind AS text) WITH INOUT AS IMPLICIT",
    ],
    ids=[
        "function_that_needs_grants",
        "row_security",
        "inlined_function",
        "temp_buffers",
        "implicit_cast_of_key",
    ],
)
def test_late_row_gets_its_index_entry(servers, script):
    pair = DatabasePair(servers, parse_case(script))
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_both("INSERT INTO person VALUES (0, 'a')")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_move_succeeds("dump", SOURCE)
    pair.assert_equal()


def test_vacuum_during_a_read_of_a_superusers_table_rolls_no_move_back(servers):
    """pgcopy-18. The planner evaluates `wait_for_lock`, after it has inlined the first index."""
    script = f"""-- superuser setup\n{PRIVATE_FUNCTION} GRANT ALL ON FUNCTION fold TO PUBLIC;
    ALTER TABLE person ENABLE ROW LEVEL SECURITY, SET (autovacuum_enabled = off);
    CREATE FUNCTION wait_for_lock() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
        PERFORM pg_advisory_xact_lock_shared(18); RETURN 0; END $$;
    CREATE INDEX waiting ON person ((id + wait_for_lock())); DELETE FROM person WHERE id > 2000"""
    pair = DatabasePair(servers, parse_case(script))
    for index in (
        "person_fold_idx",
        "waiting",
    ):  # Their check would plan first.
        servers.cluster.run_json(
            "tenant", "accept-difference", pair.tenant, f"index:public.{index}"
        )
    query = (
        "SELECT count(*) FROM pg_locks WHERE (locktype, objid, granted) = ('advisory', 18, false)"
    )
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
        connection.execute("SELECT pg_advisory_lock(18)")
        operation_id = pair.start_move("dump")
        wait_until(lambda: fetch_value(connection, query), "the agent plans a read")
        connection.execute("VACUUM ANALYZE person")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]


@pytest.mark.parametrize(
    ("body", "argument"),
    [
        ("RETURN $1 || current_setting('Work_Mem')", ""),
        ("LANGUAGE plpgsql AS $$ BEGIN RETURN $1 || current_setting('Work_Mem'); END $$", ""),
        ("RETURN $1 || current_setting($2)", "work_mem"),
        ("RETURN $1 || current_setting('work_' || $2)", "mem"),
    ],
    ids=["sql_body", "plpgsql", "argument", "computed_name"],
)
def test_index_that_reads_a_setting_by_name_keeps_its_entries(servers, body, argument):
    """pgcopy-10."""
    script = f"""-- setup
    ALTER DATABASE :database SET work_mem = '5MB'; SET work_mem = '5MB';
    ALTER DATABASE :database SET temp_buffers = '64MB';
    CREATE FUNCTION get_buffers() RETURNS text RETURN current_setting('temp_buffers');
    CREATE FUNCTION tag(int, text) RETURNS text IMMUTABLE {body};
    CREATE TABLE note (id int PRIMARY KEY); INSERT INTO note SELECT generate_series(1, 3000);
    CREATE INDEX ON note (tag(id, '{argument}'))"""
    pair = DatabasePair(servers, parse_case(script))
    if argument:
        assert "computes a statement or the name of a setting" in pair.get_blocked_reason()
        pair.accept_difference("public.note_tag_idx")
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_tenant("INSERT INTO note VALUES (0)")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    with open_connection(servers.get_conninfo(TARGET, pair.tenant)) as connection:
        connection.execute("SET enable_seqscan = off")
        query = f"SELECT FROM note WHERE tag(id, '{argument}') IN ('05MB', '15MB')"
        assert connection.execute(query).rowcount == 2


@pytest.mark.parametrize(
    ("setting", "value"),
    [
        ("work_mem", "5MB"),
        ("statement_timeout", "1h"),
    ],
)
def test_index_that_names_a_setting_in_a_default_keeps_its_entries(servers, setting, value):
    script = f"""-- setup
    ALTER DATABASE :database SET {setting} = '{value}'; SET {setting} = '{value}';
    CREATE FUNCTION tag(int, text = '{setting}') RETURNS text IMMUTABLE
        RETURN $1 || current_setting($2);
    CREATE TABLE note AS SELECT 1 AS id; CREATE INDEX ON note (tag(id))"""
    pair = DatabasePair(servers, parse_case(script))
    pair.accept_difference("public.note_tag_idx")  # The name of the setting is an argument.
    pair.assert_move_succeeds("dump")
    with open_connection(servers.get_conninfo(TARGET, pair.tenant)) as connection:
        connection.execute("SET enable_seqscan = off")
        connection.execute(f"SET {setting} = '{value}'")
        assert connection.execute(f"SELECT FROM note WHERE tag(id) = '1{value}'").rowcount == 1


@pytest.mark.parametrize("setting", ["temp_tablespaces", "default_tablespace"])
def test_database_whose_setting_names_an_absent_tablespace_moves(servers, setting):
    script = f"""-- setup
    ALTER DATABASE :database SET {setting} = absent;
    CREATE FUNCTION get_setting() RETURNS text RETURN current_setting('{setting}');
    CREATE FUNCTION tag(int) RETURNS int IMMUTABLE RETURN $1 + 1;
    CREATE TABLE note AS SELECT 1 AS id; CREATE INDEX ON note (tag(id))"""
    DatabasePair(servers, parse_case(script)).assert_move_succeeds("dump")


def test_function_that_needs_grants_moves_under_row_security(servers):
    script = f"{PRIVATE_FUNCTION} ALTER TABLE person ENABLE ROW LEVEL SECURITY"
    DatabasePair(servers, parse_case(f"-- superuser setup\n{script}")).assert_move_succeeds("dump")


def test_index_whose_check_lacks_a_grant_is_refused_unless_it_only_folds_text(servers):
    script = PRIVATE_FUNCTION.replace("$1) $$", "$1) || to_tsvector($1)::text $$")
    script += "ALTER TABLE person ENABLE ROW LEVEL SECURITY"
    pair = DatabasePair(servers, parse_case(f"-- superuser setup\n{script}"))
    pair.assert_move_is_refused("dump", "permission denied for function fold")


@pytest.mark.parametrize("columns", ["LIKE event INCLUDING ALL", "id serial"])
def test_partition_with_its_own_identity_is_named_before_an_upgrade(servers, columns):
    script = f"""-- setup
    CREATE TABLE event (id int GENERATED BY DEFAULT AS IDENTITY) PARTITION BY RANGE (id);
    CREATE TABLE part ({columns}); ALTER TABLE event ATTACH PARTITION part DEFAULT"""
    pair = DatabasePair(servers, parse_case(script))
    assert "public.part.id" in pair.get_blocked_reason()
    pair.assert_move_is_refused("dump", "DROP IDENTITY")
    pair.write_to_tenant("ALTER TABLE part ALTER id DROP IDENTITY IF EXISTS, ALTER id DROP DEFAULT")
    pair.assert_move_succeeds("dump")


@pytest.mark.parametrize("alteration", ["RENAME name TO title", "ADD title text"])
def test_whole_row_of_a_join_keeps_its_fields(servers, alteration):
    view = "CREATE OR REPLACE VIEW answer AS SELECT to_json(j) FROM (a JOIN b USING (id)) j"
    script = f"CREATE TABLE a (id int, name text); CREATE TABLE b (id int); {view}"
    pair = DatabasePair(servers, parse_case(f"-- setup\n{script}; ALTER TABLE a {alteration}"))
    pair.assert_move_is_refused("dump", "public.answer")
    pair.write_to_tenant(view)
    pair.assert_move_succeeds("dump")


def test_icu_locale_that_the_target_canonicalizes_moves(servers):
    case = "-- database options\nLOCALE_PROVIDER icu ICU_LOCALE 'en_US' ENCODING UTF8"
    pair = DatabasePair(servers, parse_case(case))
    pair.assert_move_succeeds("dump")
    assert fetch_from_target(servers, pair, "SELECT 'a' < 'B'")


@pytest.mark.parametrize("value", ["'infinity'::interval", "ARRAY['-infinity'::interval]"])
def test_infinite_interval_prevents_a_downgrade(servers, value):
    pair = DatabasePair(servers, parse_case("-- setup\nSELECT"))
    pair.assert_move_succeeds("dump")
    pair.write_to_tenant(f"CREATE TABLE retention AS SELECT {value} AS period")
    pair.assert_move_is_refused("dump", "public.retention", SOURCE)


def test_catalogs_of_a_large_schema_have_statistics(servers):
    script = "".join(f"CREATE TABLE t{n} (a int UNIQUE, b int UNIQUE);" for n in range(400))
    pair = DatabasePair(servers, parse_case(f"-- setup\n{script}"))
    with override_setting(servers, TARGET, "autovacuum", "off"):  # It would analyze the names.
        pair.assert_move_succeeds("dump")
        query = "SELECT reltuples FROM pg_class WHERE relname = 'pg_constraint'"
        assert fetch_from_target(servers, pair, query) >= 800
        query = "SELECT count(*) FROM pg_stats WHERE histogram_bounds::text ~ 't[0-9]+_a_key'"
        assert fetch_from_target(servers, pair, query) == 0


def test_index_build_starts_no_parallel_worker(servers):
    """Older minor releases refuse them, because an import accepts no connections."""
    script = """-- setup
    CREATE FUNCTION get_value(int) RETURNS int LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$ BEGIN
        ASSERT inet_client_port() IS NOT NULL OR (SELECT datallowconn FROM pg_database
            WHERE oid = (SELECT datid FROM pg_stat_get_activity(pg_backend_pid())));
        PERFORM pg_sleep(0.001);
        RETURN $1;
    END $$;
    CREATE TABLE item WITH (parallel_workers = 2) AS SELECT generate_series(1, 2000) AS id;
    CREATE INDEX ON item (get_value(id));"""
    DatabasePair(servers, parse_case(script)).assert_move_succeeds("dump")
