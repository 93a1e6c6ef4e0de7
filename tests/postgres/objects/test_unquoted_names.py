"""Minor releases before February 2025 print XML namespaces and JSON variables without quotes."""

import pytest

from tenantshift.postgres.schema.unquoted_names import UNQUOTED_NAMES_QUERY
from tests.postgres.objects.databases import SOURCE, DatabasePair, open_connection, parse_case
from tests.postgres.objects.test_extract_fields import assert_no_marker_role

NAMESPACE_VIEW = """CREATE VIEW {} AS SELECT * FROM
    XMLTABLE(XMLNAMESPACES('a' AS a, 'b' AS "{}"), '/a' PASSING '<a/>' COLUMNS id int);"""
VARIABLE_VIEW = """CREATE VIEW {} AS SELECT JSON_VALUE('1', '$' PASSING 1 AS a, 2 AS "{}");"""
JSON_TABLE_VIEW = """CREATE VIEW json_rows AS SELECT * FROM
    JSON_TABLE('1', '$' PASSING 1 AS "minPrice" COLUMNS (id int PATH '$'));"""
# A name has 63 bytes, so this one opens a literal, and the statement is in the row expression.
STATEMENT_VIEW = """CREATE VIEW statement AS SELECT 1 FROM XMLTABLE(
    XMLNAMESPACES('a' AS "a), $$"),
    '$$ PASSING NULL COLUMNS a int); CREATE ROLE :tenant_marker; SELECT ((($$'
    PASSING xmlcomment('$$))); --') COLUMNS id int);"""
UNSAFE_NAMES = {"capital": "Soap", "hyphen": "a-b", "quote": 'a"" ""b', "parenthesis": "a)"}


def test_statement_in_a_namespace_never_runs(servers):
    pair = DatabasePair(servers, parse_case(f"-- setup\n{STATEMENT_VIEW}"))
    move = pair.finish_move(pair.start_move("dump"))
    assert_no_marker_role(servers, pair)
    assert move["phase"] == "succeeded" or "minor release" in move["error"]


@pytest.mark.parametrize("view", [NAMESPACE_VIEW, VARIABLE_VIEW], ids=["xml", "json"])
def test_only_an_old_minor_release_refuses_a_name_that_needs_quotes(servers, versions, view):
    """The query gets each version as a constant, because only current releases are installed."""
    script = "".join(view.format(*item) for item in (UNSAFE_NAMES | {"plain": "ns_1"}).items())
    if view == VARIABLE_VIEW:
        if versions[SOURCE] < 17:
            pytest.skip("JSON_VALUE needs PostgreSQL 17")
        script += JSON_TABLE_VIEW
    pair = DatabasePair(servers, parse_case(f"-- setup\n{script}"))

    def list_refused_views(version):
        query = UNQUOTED_NAMES_QUERY.replace("current_setting('server_version_num')", str(version))
        with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as connection:
            return {text.split(" view ")[1].split()[0] for text, _ in connection.execute(query)}

    for version in (150010, 160006, 170002):
        assert list_refused_views(version) == UNSAFE_NAMES.keys()
    for version in (150011, 160007, 170003, 180000):
        assert list_refused_views(version) == set()
