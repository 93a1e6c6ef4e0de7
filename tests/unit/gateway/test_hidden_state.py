"""What the gateway concludes from SQL text about state that no query can list."""

import time

import pytest

from tenantshift.gateway.data.hidden_state import RequestScanner, TextFindings
from tenantshift.gateway.data.messages import QUERY
from tenantshift.gateway.data.sql_text import find_prepared_query


def scan_query(text):
    scanner = RequestScanner()
    scanner.scan_message(QUERY, text.encode() + b"\0", is_streamed=False, may_be_skipped=False)
    return scanner


@pytest.mark.parametrize(
    "text",
    [
        "SET app.id = 1",
        "UPDATE note SET id = 1; SET app.id = 1",
        "select 1;set local App.Id to default",
        'SET"app.id"=1',
        'SET SESSION "app"/**/.-- x\n"id" FROM CURRENT',
        "SELECT pg_catalog.\"set_config\" (E'app.id'::text, f(1), false)",
        "SELECT current_setting('app.id', true)",
        "DO 'BEGIN PERFORM set_config(''app.id'', ''1'', false); END'",
        "DO $$ BEGIN EXECUTE 'SET app.id = ' || quote_literal(1); END $$",
        "SELECT query_to_xml('SELECT set_config(''app.id'', ''1'', false)', true, true, '')",
    ],
)
def test_literal_name_is_found(text):
    scanner = scan_query(text)
    assert (scanner.names, scanner.obstacle) == ({b"app.id"}, "")


@pytest.mark.parametrize("schema", ["session", "local"])
def test_name_may_start_with_a_keyword(schema):
    assert scan_query(f"SET {schema}.id = 1").names == {schema.encode() + b".id"}


@pytest.mark.parametrize(
    "text",
    [
        "SELECT set_config('app.' || key, value, false) FROM settings",
        "SELECT set_config('app.'\n'id', '1', false)",
        "SELECT set_config($$app.id$$, '1', false)",
        "SELECT set_config(E'app\\x2eid', '1', false)",
        "SELECT set_config(key, f(x, true), false)",
        "SELECT set_config(key, ', true)', false)",
        "SELECT set_config(key, 'x', false /*, true) */)",
        "SELECT set_config(key, E'\\', true)', false)",
        "PREPARE assign AS SELECT set_config($1, $2, false)",
        "SET /* /* */ */ app.id = 1",
        "SET app /* /* */ */ .id = 1",
        "SET app. /* /* */ */ id = 1",
        'SET U&"app.id" = 1',
        "SET äpp.id = 1",
        "SET seed = 0",
        'SET "seed" = 0',
        "SELECT setseed(0)",
        "SELECT dblink_connect('')",
        "SELECT query_to_xml(query, true, true, '') FROM queries",
        "CREATE FUNCTION pg_temp.run(q text) RETURNS void AS 'BEGIN EXECUTE q; END'",
        "DO LANGUAGE plperl $$ 1 $$",
        "DO /**/ E'BEGIN \\x53ET app.id = 1; END'",
        *(
            f"DO $$ BEGIN EXECUTE {expression}; END $$"
            for expression in (
                "query",
                "'SET app.' || key || ' = 1'",
                "'SELECT ' || expression",
                "format('SELECT %1$s', expression)",
                "format('SET app.%I = 1', key)",
                "format('SELECT; SET SESSION %I.id = 1', key)",
                "'SET app.' || quote_ident(key) || ' = 1'",
                "'SELECT set_' || 'config(key, ''1'', false)'",
                "format('SELECT %I(%L, %L, false)', function, key, value)",
                "format('SELECT set_config(%L, %L, false)', key, value)",
                "format('DO %L', code)",
            )
        ),
    ],
)
def test_text_that_can_hide_state_is_an_obstacle(text):
    assert scan_query(text).obstacle


@pytest.mark.parametrize(
    "text",
    [
        "UPDATE note SET body = 'git config set --global; do ''execute'' it' OFFSET 1",
        "UPDATE note SET -- the key\n id = 1",
        "SET TIME ZONE 'UTC'; SET search_path TO a, b; SELECT set_config('jit', 'off', false)",
        "SELECT set_config(item->>0, coalesce(item->>1, ''), true) FROM items",
        "INSERT INTO note VALUES (1) ON CONFLICT DO NOTHING",
        "DO $$ BEGIN /* execute it */ RAISE 'cannot execute x'; END $$ LANGUAGE plpgsql",
        "DO $$ BEGIN GRANT EXECUTE ON FUNCTION f TO app; END $$",
        "DO $$ BEGIN EXECUTE format('UPDATE %I SET %I = $1', lower(t), c) USING 1; END $$",
        "DO $$ BEGIN EXECUTE 'DROP TABLE ' || quote_ident(name); END $$",
        "DO $$ BEGIN EXECUTE 'INSERT INTO ' || name || '_log SELECT $1.*' USING new; END $$",
        "DO $$ BEGIN EXECUTE format('CREATE INDEX %1$s_i ON app.%1$I (id)', t); END $$",
    ],
)
def test_ordinary_text_is_no_obstacle(text):
    scanner = scan_query(text)
    assert (scanner.names, scanner.obstacle) == (set(), "")


def test_name_is_found_at_every_boundary_of_a_streamed_text():
    text = b"SELECT 1; SET app.id = 1"
    for offset in range(1, len(text)):
        scanner = RequestScanner()
        scanner.scan_message(QUERY, text[:offset], is_streamed=True, may_be_skipped=False)
        scanner.scan_part(text[offset:], is_last=True)
        assert scanner.names == {b"app.id"}


@pytest.mark.parametrize(
    "part", ["set -- ", "set /* ", "set a.", "set_config((", "$a$ $b", "execute '", "crosstab($"]
)
def test_scan_time_is_linear(part):
    def measure_seconds(count):
        started_at = time.thread_time()
        TextFindings().scan_code(part.encode() * count, includes_executions=True)
        scan_query("do " + part * count)
        return time.thread_time() - started_at

    assert measure_seconds(16_000) < 64 * measure_seconds(1000)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("PREPARE Plan AS SELECT ';' -- ;\n; SELECT 2", " SELECT ';' -- ;\n"),
        ("SELECT E'\\'; PREPARE plan AS x'; PREPARE plan(int) AS (SELECT $1)", " (SELECT $1)"),
        ("SELECT $a$; PREPARE plan AS x$a$", None),
        ('PREPARE "Plan" AS SELECT', None),
    ],
)
def test_prepared_query_is_found_among_other_statements(text, expected):
    assert find_prepared_query(text.encode(), b"plan") == (expected and expected.encode())
