"""PostgreSQL prints the field of EXTRACT without quotes, whatever string it was."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)
from tests.postgres.support.connections import fetch_value

SPELLING_CASE = """
-- setup
CREATE TABLE report (day date CHECK (extract('Month' FROM day) > 0),
    decade int DEFAULT extract('dec' FROM date '2020-01-01'), "EXTRACT(A FROM " text
    DEFAULT 'EXTRACT(YEAR FROM day)');
CREATE UNIQUE INDEX ON report (extract('YEAR' FROM day));
CREATE VIEW "it's" AS SELECT extract('DOW' FROM day), extract(epoch FROM day) AS epoch FROM report;
CREATE FUNCTION get_year() RETURNS int LANGUAGE sql AS 'SELECT EXTRACT(YEAR FROM now())';
-- check
INSERT INTO report VALUES ('2020-01-01') ON CONFLICT (extract('YEAR' FROM day)) DO NOTHING
"""
REPLACEMENT_CASE = """
-- setup
CREATE TYPE :tenant AS ENUM (); CREATE CAST (:tenant AS int) WITH INOUT;
CREATE TABLE item (); CREATE FUNCTION period() RETURNS numeric RETURN 1;
-- superuser setup
ALTER DATABASE :database SET deadlock_timeout = '60s';
"""
STATEMENT_AS_FIELD = (
    "extract('year FROM now()); CREATE ROLE :tenant_marker; SELECT extract(year' FROM now())"
)


def assert_no_marker_role(servers, pair):
    for server in (SOURCE, TARGET):
        with open_connection(servers.get_conninfo(server)) as connection:
            assert not fetch_value(connection, f"SELECT to_regrole('{pair.role_prefix}_marker')")


def test_field_keeps_its_spelling(servers, versions):
    pair = DatabasePair(servers, parse_case(SPELLING_CASE))
    pair.assert_move_succeeds("dump")
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE VIEW period AS SELECT",
        "CREATE DOMAIN period AS numeric DEFAULT",
        "CREATE FUNCTION period() RETURNS numeric RETURN",
    ],
    ids=["view", "domain", "function"],
)
def test_statement_in_a_field_never_runs(servers, statement):
    """The cast makes a dry run restore the schema."""
    script = f"""-- setup
    CREATE TYPE mood AS ENUM (); CREATE CAST (mood AS int) WITH INOUT;
    {statement} {STATEMENT_AS_FIELD}"""
    pair = DatabasePair(servers, parse_case(script))
    blocked_reason = pair.get_blocked_reason()
    move = pair.finish_move(pair.start_move("dump"))
    assert_no_marker_role(servers, pair)
    for reason in (blocked_reason, move["error"]):
        assert "EXTRACT" in reason and "public.period" in reason


@pytest.mark.parametrize("is_dry_run", [False, True], ids=["move", "dry_run"])
def test_statement_that_is_newer_than_the_snapshot_never_runs(servers, is_dry_run):
    """pg_dump prints the newest body of a function."""
    pair = DatabasePair(servers, parse_case(REPLACEMENT_CASE))
    body = STATEMENT_AS_FIELD.replace(":tenant", pair.role_prefix)
    with (
        ThreadPoolExecutor(1) as executor,
        open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as migration,
        open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as observer,
    ):
        migration.execute("BEGIN; LOCK item")
        migration.execute(f"CREATE OR REPLACE FUNCTION period() RETURNS numeric RETURN {body}")
        result = executor.submit(
            pair.get_blocked_reason
            if is_dry_run
            else lambda: pair.finish_move(pair.start_move("dump"))
        )
        query = "SELECT FROM pg_stat_activity WHERE starts_with(query, 'LOCK TABLE')"
        wait_until(lambda: result.done() or observer.execute(query).rowcount, "pg_dump waits")
        migration.execute("COMMIT")
        result.result()
    assert_no_marker_role(servers, pair)
