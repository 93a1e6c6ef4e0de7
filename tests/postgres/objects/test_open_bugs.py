"""Known bugs of the copy of a schema. See docs/known-issues.md."""

from contextlib import suppress

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import SOURCE, DatabasePair, open_connection, parse_case
from tests.postgres.objects.test_source_resources import LONG_WAIT_QUERY, MIGRATION_CASE

pytestmark = pytest.mark.extended


@pytest.mark.xfail(reason="pgcopy-5", raises=AssertionError)
def test_migration_with_a_lower_deadlock_timeout_succeeds_during_a_move(servers):
    pair, is_committed = DatabasePair(servers, MIGRATION_CASE), False
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as migration:
        migration.execute("BEGIN; SET deadlock_timeout = '1ms'; ALTER TABLE issue ADD note text")
        operation_id = pair.start_move("dump")
        wait_until(lambda: migration.execute(LONG_WAIT_QUERY).rowcount, "pg_dump waits")
        with suppress(psycopg.errors.DeadlockDetected):  # The move must end in any case.
            migration.execute("ALTER TABLE account ADD note text; COMMIT")
            is_committed = True
    pair.finish_move(operation_id)
    assert is_committed


def test_session_can_be_reset_after_a_cutover(servers):
    pair = DatabasePair(servers, parse_case("-- setup\nCREATE TABLE item (id int)"))
    servers.cluster.run_json("tenant", "pool-mode", pair.tenant, "session")
    with open_connection(servers.wait_for_pooled_conninfo(pair.tenant)) as connection:
        connection.execute("INSERT INTO item VALUES (1)")
        pair.assert_move_succeeds("dump")
        connection.execute("RESET ALL")


@pytest.mark.xfail(reason="M18", strict=True, raises=AssertionError)
def test_view_whose_composite_constant_names_a_later_table_moves(servers):
    case = """-- setup
    CREATE TYPE reference AS (relation regclass);
    CREATE TABLE later_table (id int);
    CREATE VIEW earlier_view AS SELECT '(later_table)'::reference AS value"""
    DatabasePair(servers, parse_case(case)).assert_move_succeeds("dump")
