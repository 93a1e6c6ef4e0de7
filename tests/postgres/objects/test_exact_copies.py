"""A move carries each value and definition exactly, or rolls back and names the object."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)

PATH = "$ ? ((@.estimate - @.actual).abs() > 5)"
LOCK_WAIT_QUERY = "SELECT FROM pg_locks WHERE locktype = 'relation' AND NOT granted"
WIDEN_KEY = "ALTER TABLE issue ALTER id TYPE bigint USING id::bigint; ANALYZE issue"
SECURED_TABLE = """CREATE TABLE {0} (id text PRIMARY KEY, amount int);
ALTER TABLE {0} ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY all_rows ON {0} USING (true);"""


def create_pair(servers, setup, check=""):
    return DatabasePair(servers, parse_case(f"-- setup\n{setup}\n-- check\n{check}"))


@pytest.mark.parametrize(
    "setup",
    [
        f"CREATE TABLE inexact AS SELECT '{PATH}'::jsonpath",
        f"CREATE TABLE inexact AS SELECT ARRAY['{PATH}'::jsonpath]",
        f"CREATE VIEW inexact AS SELECT '1'::jsonb @? '{PATH}' AS is_match",
        f"CREATE TABLE inexact (fields jsonb CHECK (fields @? '{PATH}'))",
        "CREATE VIEW inexact AS SELECT 'a & (b & c)'::tsquery",
        """CREATE VIEW inexact AS SELECT '<?xml version="1.0"?><a/>'::xml::text""",
        "CREATE EXTENSION seg; CREATE VIEW inexact AS SELECT '{20.123456}'::seg[]",
        "CREATE EXTENSION seg; CREATE TABLE inexact AS SELECT '20.123456 .. 31.987654'::seg",
    ],
)
def test_value_with_inexact_text_is_refused(servers, setup):
    create_pair(servers, setup).assert_move_is_refused("dump", "public.inexact")


def test_values_with_exact_text_arrive(servers, versions):
    values = "SELECT '$.a ? (@ > 5)'::jsonpath, '1.25 .. 7.5'::seg, '1 day -2 s'::interval"
    pair = create_pair(
        servers, f"CREATE EXTENSION seg; CREATE TABLE a AS {values}; CREATE VIEW b AS {values}"
    )
    pair.assert_move_succeeds("dump")
    pair.assert_equal_on_source_version(versions)


def test_large_objects_survive_a_rewrite_of_their_catalog(servers, versions):
    pair = create_pair(
        servers,
        """SELECT lo_from_bytea(n, (
            SELECT string_agg(sha256(int4send(n * m)), '') FROM generate_series(1, 3000) m))
        FROM generate_series(1001, 1040) n""",
    )
    with pair.pause_before_freeze("dump") as operation_id:
        pair.write_to_both(
            "SELECT lo_unlink(n) FROM generate_series(1001, 1010) n\nVACUUM FULL pg_largeobject"
        )
    assert pair.finish_move(operation_id)["phase"] == "succeeded"
    pair.assert_equal_on_source_version(versions)


def test_name_swap_before_the_first_snapshot_arrives(servers, versions):
    tables = "".join(SECURED_TABLE.format(f"t{n}") for n in range(120))
    pair = create_pair(servers, f"{tables} INSERT INTO t0 VALUES ('first')")
    swap = "ALTER TABLE t0 RENAME TO old; ALTER TABLE t1 RENAME TO t0; ALTER TABLE old RENAME TO t1"
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as migration:
        migration.execute("BEGIN; LOCK t119")
        operation_id = pair.start_move("dump")
        wait_until(lambda: migration.execute(LOCK_WAIT_QUERY).rowcount, "the move waits")
        migration.execute(f"{swap}; COMMIT")
    pair.write_to_reference(swap)
    assert pair.finish_move(operation_id)["phase"] == "succeeded"
    pair.assert_equal_on_source_version(versions)


def commit_during_second_round(servers, pair, strategy, change, statements):
    """`statements` commit after the round's snapshot, while it waits for their lock."""
    failpoint = servers.cluster.arm_failpoint("postgres.after_first_round", "stop")
    operation_id = pair.start_move(strategy)
    with open_connection(servers.get_conninfo(SOURCE, pair.tenant)) as migration:
        with failpoint.keep_paused():
            pair.write_to_both(change)
            migration.execute(f"BEGIN; SET LOCAL ROLE tenant_owner; {statements}")
        wait_until(lambda: migration.execute(LOCK_WAIT_QUERY).rowcount, "the round waits")
        migration.execute("COMMIT")
    pair.write_to_reference(statements)
    return pair.finish_move(operation_id)


@pytest.mark.parametrize(
    "statements",
    [
        WIDEN_KEY,
        f"{WIDEN_KEY}; ALTER TABLE issue RENAME id TO number; ALTER TABLE issue ADD id text",
        "ALTER TABLE issue DROP amount",
        "DROP TABLE issue",
    ],
    ids=["type", "type_and_name", "drop_column", "drop_table"],
)
def test_migration_under_a_read_view_succeeds_and_crashes_no_server(servers, versions, statements):
    rows = "INSERT INTO issue SELECT generate_series(1, 5000); ANALYZE issue"
    pair = create_pair(servers, SECURED_TABLE.format("issue") + rows)
    change = "UPDATE issue SET amount = 1 WHERE id = '7'"
    with open_connection(servers.get_conninfo(SOURCE)) as other_session:
        move = commit_during_second_round(servers, pair, "stream", change, statements)
        other_session.execute("SELECT")
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)


def test_read_view_of_a_dropped_table_breaks_no_catalog_query(servers, versions):
    pair = create_pair(servers, SECURED_TABLE.format("issue"))
    with pair.pause_before_freeze("dump") as operation_id:
        pair.write_to_both("DROP TABLE issue\nSELECT max(definition) FROM pg_views")
    assert pair.finish_move(operation_id)["phase"] == "succeeded"
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize("strategy", ["dump", "stream"])
@pytest.mark.parametrize(
    "rewrite", ["CLUSTER issue", "TRUNCATE issue; INSERT INTO issue VALUES (1)"]
)
def test_table_that_is_rewritten_during_a_round_is_copied_again(
    servers, versions, strategy, rewrite
):
    pair = create_pair(
        servers,
        "CREATE TABLE issue (id int PRIMARY KEY, amount int);"
        "INSERT INTO issue SELECT generate_series(1, 20000); CLUSTER issue USING issue_pkey;"
        "DELETE FROM issue WHERE id < 100",
    )
    change = "DELETE FROM issue WHERE id = 500"
    move = commit_during_second_round(servers, pair, strategy, change, rewrite)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)


def test_table_that_is_read_in_parts_arrives(servers):
    pair = create_pair(
        servers,
        "CREATE TABLE part AS SELECT n, 'pg_class'::regclass, repeat('x', 1900) "
        "FROM generate_series(1, 40000) n",
    )
    pair.assert_move_succeeds("dump")
    with open_connection(servers.get_conninfo(TARGET, pair.tenant)) as connection:
        counts = connection.execute("SELECT count(*), count(DISTINCT n) FROM part").fetchone()
    assert counts == (40000, 40000)


def test_computed_nan_in_a_table_without_a_key_arrives(servers):
    pair = create_pair(servers, "CREATE TABLE metric AS SELECT 1::float8 AS value")
    failpoint = servers.cluster.arm_failpoint("postgres.after_first_round", "stop")
    operation_id = pair.start_move("stream")
    with failpoint.keep_paused():
        pair.write_to_both("INSERT INTO metric VALUES ('inf'::float8 - 'inf')")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]


def test_oid_array_constant_names_the_tables_of_a_similar_schema(servers, versions):
    setup = "".join(f"CREATE TABLE t{n} (id int PRIMARY KEY);" for n in range(12))
    setup += "CREATE VIEW watched AS SELECT '{t0,t1}'::regclass[] AS names;"
    pairs = [create_pair(servers, setup + text) for text in ("", "", "ALTER TABLE t0 ADD a int")]
    for pair in pairs:
        pair.assert_move_succeeds("dump")
    pairs[-1].assert_equal_on_source_version(versions)


def test_index_with_non_ascii_text_keeps_its_order(servers, versions):
    pair = create_pair(
        servers,
        "CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE member (email text, login text);"
        "CREATE UNIQUE INDEX ON member (email) WHERE login <> 'gelöscht';"
        "CREATE UNIQUE INDEX ON member (login)",
        "SELECT relname FROM pg_class WHERE relname ~ '^member_' ORDER BY oid",
    )
    pair.assert_move_succeeds("dump")
    pair.assert_equal_on_source_version(versions)


def test_comment_on_a_temporary_table_is_no_schema_change(servers):
    pair = create_pair(servers, "CREATE TABLE issue (id int); COMMENT ON COLUMN issue.id IS 'a'")
    pair.write_to_tenant("CREATE TEMP TABLE staging (LIKE issue INCLUDING ALL)")
    pair.assert_move_succeeds("dump")


@pytest.mark.parametrize("change", ["ALTER TABLE b ADD c int", "GRANT SELECT ON b TO PUBLIC"])
def test_change_beside_a_rewritten_table_arrives(servers, versions, change):
    pair = create_pair(
        servers, "CREATE TABLE a (); ALTER TABLE a ADD c int DEFAULT 0; CREATE TABLE b ()"
    )
    with pair.pause_before_freeze("dump") as operation_id:
        pair.write_to_both(f"{change}\nVACUUM FULL a")
    assert pair.finish_move(operation_id)["phase"] == "succeeded"
    pair.assert_equal_on_source_version(versions)


def test_rewrite_of_a_table_with_an_added_default_is_no_schema_change(servers):
    pair = create_pair(servers, "CREATE TABLE a AS SELECT 1 b; ALTER TABLE a ADD c int DEFAULT 0")
    with pair.pause_before_freeze("dump") as operation_id:
        pair.write_to_both("VACUUM FULL a")
    assert pair.finish_move(operation_id)["phase"] == "succeeded"
