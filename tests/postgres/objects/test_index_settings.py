"""An index's functions get the application's settings, and the agents' statements do not."""

import pytest

from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    parse_case,
)

TABLE_SETUP = """
CREATE TABLE note (id int PRIMARY KEY); INSERT INTO note SELECT generate_series(1, 3000);
CREATE INDEX by_tag ON note (tag(id));
"""
NESTED_PATH_SETUP = f"""-- setup
CREATE SCHEMA private;
CREATE FUNCTION private.get_name() RETURNS text RETURN 'private';
CREATE FUNCTION public.get_name() RETURNS text RETURN 'public';
CREATE FUNCTION get_suffix() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN get_name(); END';
CREATE FUNCTION tag(int) RETURNS text IMMUTABLE SET search_path = private
    RETURN $1 || public.get_suffix(); {TABLE_SETUP}"""
OWNER_VALUES = {
    "statement_timeout": "1h",
    "lock_timeout": "1min",
    "idle_in_transaction_session_timeout": "2h",
    "default_transaction_isolation": "serializable",
    "synchronous_commit": "local",
    "work_mem": "5MB",
}
HARMFUL_VALUES = {
    "session_replication_role": "local",
    "default_table_access_method": "other_heap",
    "default_transaction_read_only": "on",
    "exit_on_error": "on",
    "track_counts": "off",
    "application_name": "other",
    "client_encoding": "LATIN1",
    "enable_tidscan": "off",
}


@pytest.fixture(scope="module")
def versions():
    return {SOURCE: 15, TARGET: 17, REFERENCE: 15}


def move_with_late_row(servers, script, tags):
    """`tags` has the keys of the rows 0 and 1, which the index must find."""
    pair = DatabasePair(servers, parse_case(script))
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_both("BEGIN READ WRITE; INSERT INTO note VALUES (0); COMMIT")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    query = f"SELECT count(*) = 2 FROM note WHERE tag(id) IN {tags!r}"
    pair.write_to_tenant(f"DO $$ BEGIN SET LOCAL enable_seqscan = off; ASSERT ({query}); END $$")
    return pair


def test_index_that_reads_the_settings_of_an_agent_keeps_its_entries(servers):
    """pgcopy-10 and last-1."""
    calls = ", ".join(f"current_setting(reverse('{name[::-1]}'))" for name in OWNER_VALUES)
    script = "-- setup\n" + "".join(
        f"ALTER DATABASE :database SET {name} = '{value}'; SET {name} = '{value}';"
        for name, value in OWNER_VALUES.items()
    )
    script += f"""
    CREATE FUNCTION get_suffix() RETURNS text LANGUAGE sql AS $$ SELECT concat({calls}) $$;
    CREATE FUNCTION tag(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN $1 || Get_Suffix (); END'; {TABLE_SETUP}"""
    script += "\n-- accepted differences\npublic.by_tag"  # It computes the names.
    suffix = "".join(OWNER_VALUES.values())
    move_with_late_row(servers, script, (f"0{suffix}", f"1{suffix}"))


def test_timeout_of_the_owner_does_not_cancel_an_index_build(servers):
    script = """-- setup
    CREATE FUNCTION tag(int) RETURNS text IMMUTABLE
        RETURN concat($1, pg_sleep(2.5), current_setting('statement_timeout'));
    CREATE TABLE note (id int); CREATE INDEX ON note (tag(id));
    DO $$ BEGIN SET statement_timeout = '2s'; INSERT INTO note VALUES (1); RESET ALL; END $$;
    ALTER ROLE tenant_owner IN DATABASE :database SET statement_timeout = '2s'"""
    DatabasePair(servers, parse_case(script)).assert_move_succeeds("dump")


@pytest.mark.parametrize(
    "other_use",
    ["", "CREATE TABLE item (name text CHECK (name <> get_suffix()))"],
    ids=["nested_only", "also_direct"],
)
def test_nested_function_keeps_the_path_of_its_caller(servers, other_use):
    """nested-path."""
    move_with_late_row(servers, NESTED_PATH_SETUP + other_use, ("0private", "1private"))


def test_function_that_a_build_calls_with_two_paths_is_refused(servers):
    script = (
        "ALTER FUNCTION get_suffix IMMUTABLE; CREATE INDEX ON note ((id::text || get_suffix()))"
    )
    pair = DatabasePair(servers, parse_case(NESTED_PATH_SETUP + script))
    assert "by_tag calls public.get_suffix()" in pair.get_blocked_reason()
    pair.assert_move_is_refused("dump", "by_tag calls public.get_suffix()")


def test_settings_that_a_function_names_do_not_control_the_copy(servers):
    script = f"""-- setup
    CREATE FUNCTION list_names() RETURNS text RETURN '{" ".join(HARMFUL_VALUES)}';
    CREATE FUNCTION tag(int) RETURNS text IMMUTABLE RETURN $1 || current_setting('enable_tidscan');
    SET enable_tidscan = off; {TABLE_SETUP} CREATE TABLE event (name text);
    CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN INSERT INTO event VALUES ('é'); RETURN NULL; END $$;
    CREATE TRIGGER logged AFTER INSERT ON note FOR EACH ROW EXECUTE FUNCTION log_event();"""
    script += "\n-- superuser setup\n"
    script += "CREATE ACCESS METHOD other_heap TYPE TABLE HANDLER heap_tableam_handler;"
    script += "".join(
        f"ALTER DATABASE :database SET {n} = {v!r};" for n, v in HARMFUL_VALUES.items()
    )
    pair = move_with_late_row(servers, script, ("0off", "1off"))
    pair.write_to_tenant("DO $$ BEGIN ASSERT (TABLE event) = 'é'; END $$")


@pytest.mark.parametrize(
    ("setting", "body"),
    [
        ("temp_buffers", "RETURN current_setting('temp_buffers')"),
        ("transaction_isolation", "LANGUAGE sql AS $$ SELECT current_setting('{}') $$"),
    ],
)
def test_index_that_reads_an_unreproducible_setting_is_refused(servers, setting, body):
    script = f"""-- setup
    CREATE FUNCTION get_suffix() RETURNS text {body.format(setting)};
    CREATE FUNCTION tag(int) RETURNS text IMMUTABLE RETURN $1 || get_suffix(); {TABLE_SETUP}"""
    pair = DatabasePair(servers, parse_case(script))
    assert setting in pair.get_blocked_reason()
    pair.assert_move_is_refused("dump", "public.by_tag")


@pytest.mark.parametrize(
    ("setup", "expression"),
    [
        ("", "current_setting('temp_' || 'buffers')"),
        ("CREATE VIEW size AS SELECT current_setting('temp_buffers');", "(TABLE size)"),
        ("CREATE VIEW size AS SELECT max(name) FROM pg_settings;", "(TABLE size)"),
        (
            """CREATE FUNCTION read(int) RETURNS text RETURN current_setting('temp_buffers');
            CREATE OPERATOR ### (function = read, rightarg = int);""",
            "(### 1)",
        ),
        (
            """CREATE FUNCTION read() RETURNS text LANGUAGE plpgsql AS $$ DECLARE size text;
            BEGIN EXECUTE 'SELECT current_' || 'setting($1)' INTO size USING 'temp_buffers';
            RETURN size; END $$;""",
            "read()",
        ),
    ],
    ids=["computed_name", "view", "settings_view", "operator", "computed_call"],
)
def test_index_that_reads_a_setting_indirectly_is_refused(servers, setup, expression):
    """pgcopy-10."""
    script = f"""-- setup
    ALTER DATABASE :database SET temp_buffers = '9MB'; SET temp_buffers = '9MB'; {setup}
    CREATE FUNCTION tag(int) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT $1 || {expression} $$;
    {TABLE_SETUP}"""
    pair = DatabasePair(servers, parse_case(script))
    assert "public.by_tag" in pair.get_blocked_reason()
    pair.assert_move_is_refused("dump", "public.by_tag")


def test_index_that_only_resembles_a_reader_of_a_setting_moves(servers):
    """schema-2."""
    script = f"""-- setup
    CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM current_setting('application_name'); RETURN NULL; END $$;
    CREATE FUNCTION test() RETURNS text RETURN current_setting('application_name');
    CREATE FUNCTION tag(application_name int) RETURNS float8 IMMUTABLE LANGUAGE sql AS $$
        -- The order in which we show applications
        SELECT log(greatest(application_name, 1)) $$; {TABLE_SETUP}"""
    DatabasePair(servers, parse_case(script)).assert_move_succeeds("dump")


def test_function_in_a_default_argument_gets_the_path_of_the_owner(servers):
    """schema-3."""
    script = f"""-- setup
    CREATE FUNCTION get_name() RETURNS text RETURN 'public';
    CREATE FUNCTION get_suffix() RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN get_name(); END';
    CREATE FUNCTION tag(int, text = get_suffix()) RETURNS text IMMUTABLE RETURN $1 || $2;
    {TABLE_SETUP}"""
    move_with_late_row(servers, script, ("0public", "1public"))


def test_qualified_call_reaches_only_its_own_schema(servers):
    """schema-4. A call by name must not stand for each of those functions."""
    script = "-- setup\n" + "".join(
        f"""CREATE SCHEMA s{n}; SET search_path = s{n}; CREATE TABLE note (id int);
        CREATE FUNCTION add_one(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
        CREATE FUNCTION tag(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT s{n}.add_one($1)';
        CREATE INDEX ON note (tag(id));"""
        for n in range(200)
    )
    script += """CREATE OR REPLACE FUNCTION s7.add_one(int) RETURNS int IMMUTABLE LANGUAGE sql
        AS $$ SELECT length(current_setting('temp_buffers')) $$"""
    (reason,) = DatabasePair(servers, parse_case(script)).get_blocked_reason().split("\n")
    assert "index s7.note_tag_idx" in reason
