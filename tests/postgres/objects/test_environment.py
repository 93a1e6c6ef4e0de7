"""A server's settings, files and libraries can change the results of an identical database."""

import contextlib
import time

import pytest

from tenantshift.postgres.sql.server import DEFAULTS_MAX_AGE_SECONDS
from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    execute_statements,
    open_connection,
    override_setting,
    parse_case,
)

pytestmark = pytest.mark.parametrize("versions", [(15, 17)], indirect=True, ids=["15-17"])


def create_pair(servers, script, options=""):
    case = f"-- database options\n{options}\n-- superuser setup\n{script}"
    return DatabasePair(servers, parse_case(case))


def fetch_rows(servers, server, query, *parameters, database="postgres"):
    with open_connection(servers.get_conninfo(server, database)) as connection:
        return connection.execute(query, parameters or None).fetchall()


def accept_difference(servers, pair, name):
    servers.cluster.run_json("tenant", "accept-difference", pair.tenant, name)


@contextlib.contextmanager
def override_settings(servers, server, **settings):
    """Unlike ALTER SYSTEM, this accepts the setting of a library that is not loaded."""
    statements = [f"ALTER ROLE ALL SET {name} = '{value}'" for name, value in settings.items()]
    execute_statements(servers, [server], *statements)
    time.sleep(DEFAULTS_MAX_AGE_SECONDS)
    try:
        yield
    finally:
        execute_statements(servers, [server], "ALTER ROLE ALL RESET ALL")
        time.sleep(DEFAULTS_MAX_AGE_SECONDS)


def replace_target_locale(servers, collation, locale):
    """Imitates a library with another order. New databases copy the collations of template0."""
    statement = "ALTER DATABASE template0 ALLOW_CONNECTIONS {}"
    execute_statements(servers, [TARGET], statement.format(True))
    query = "UPDATE pg_collation SET colllocale = %s WHERE collname = %s RETURNING 1"
    assert fetch_rows(servers, TARGET, query, locale, collation, database="template0")
    execute_statements(servers, [TARGET], statement.format(False))
    templates = "SELECT datname FROM pg_database WHERE datname ~ '^tenantshift_template_'"
    assert not fetch_rows(servers, TARGET, templates), "a template has the previous collation"


@pytest.fixture(scope="module", autouse=True)
def changed_collations(servers):
    replace_target_locale(servers, "de-AT-x-icu", "de-AT-u-kn")  # 9 precedes 10.
    replace_target_locale(servers, "de-CH-x-icu", "de-u-co-phonebk")  # ä is ae.


def test_other_order_of_ascii_text_is_refused_until_accepted(servers):
    pair = create_pair(servers, 'CREATE TABLE item (name text COLLATE "de-AT-x-icu")')
    pair.assert_move_is_refused("dump", "accept-difference TENANT collation:de-AT-x-icu")
    accept_difference(servers, pair, "collation:de-AT-x-icu")
    pair.assert_move_succeeds("dump")


@pytest.mark.parametrize(
    "script",
    [
        """CREATE FUNCTION precedes(text, text) RETURNS bool LANGUAGE sql
            AS 'SELECT $1 < $2 COLLATE "de-AT-x-icu"'""",
        """CREATE VIEW used_collation AS SELECT '' COLLATE "de-AT-x-icu" AS name""",
    ],
    ids=["function", "view"],
)
def test_collation_that_no_column_has_is_compared(servers, script):
    create_pair(servers, script).assert_move_is_refused("dump", "collation:de-AT-x-icu")


def test_doctor_warns_of_another_icu_version(servers):
    query = "SELECT collversion FROM pg_collation WHERE collname = 'und-x-icu'"
    is_different = fetch_rows(servers, SOURCE, query) != fetch_rows(servers, TARGET, query)
    report = servers.cluster.run_command("doctor", "--server", TARGET).stdout
    assert ("its ICU collations have version" in report) == is_different


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_other_order_is_refused_only_for_affected_text(servers, strategy):
    """The bytes of the integer and of the bytea are those of an affected character."""
    pair = create_pair(
        servers,
        """CREATE TABLE word (id int PRIMARY KEY, name text COLLATE "de-CH-x-icu", raw bytea);
        INSERT INTO word VALUES (50084, 'af', 'ä'), (2, 'é', NULL); GRANT ALL ON word TO PUBLIC""",
    )
    with pair.pause_before_freeze(strategy) as operation_id:
        pair.write_to_tenant("INSERT INTO word VALUES (3, 'äz')")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "rolled_back" and 'public.word."name"' in move["error"], move

    pair.write_to_tenant("DELETE FROM word WHERE id = 3")
    pair.assert_move_succeeds(strategy)


def test_default_collation_of_another_icu_version_keeps_its_order(servers):
    """Unicode 16 assigned U+1FAE9, so it sorts before the letters since ICU 76."""
    query = """SELECT U&'\\+01FAE9' < 'a' COLLATE "en-x-icu" """
    is_equal = fetch_rows(servers, SOURCE, query) == fetch_rows(servers, TARGET, query)
    script = "CREATE TABLE note AS SELECT unnest(ARRAY['Ana', 'ärger', 'Юля', '{}']) AS body"
    options = "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"
    create_pair(servers, script.format("😀"), options).assert_move_succeeds("dump")
    pair = create_pair(servers, script.format("\U0001fae9"), options)
    if is_equal:
        pair.assert_move_succeeds("dump")
    else:
        pair.assert_move_is_refused("dump", "collation:default")


def test_time_zone_with_other_offsets_is_refused(servers):
    query = """SELECT name, timezone(name, timestamptz '2030-01-15 12:00Z')
        FROM pg_timezone_names WHERE name ~ '^(Africa|America|Asia|Europe)/'"""
    source, target = (dict(fetch_rows(servers, name, query)) for name in (SOURCE, TARGET))
    script = "ALTER DATABASE :database SET timezone = '{}'"
    create_pair(servers, script.format("Asia/Tokyo")).assert_move_succeeds("dump")
    if not (zones := [name for name in source if source[name] != target.get(name)]):
        pytest.skip("both servers have the same tzdata")
    pair = create_pair(servers, script.format(zones[0]))
    assert f"zone:{zones[0]}" in pair.get_blocked_reason()
    pair.assert_move_is_refused("dump", f"zone:{zones[0]}")


def test_other_dictionary_file_is_refused_until_accepted(servers):
    """Of the bundled files, only unaccent.rules differs between the versions."""
    create_pair(servers, "CREATE EXTENSION unaccent").assert_move_succeeds("dump")
    pair = create_pair(
        servers,
        "CREATE EXTENSION dict_xsyn; "
        "CREATE TEXT SEARCH DICTIONARY words (TEMPLATE = xsyn_template, RULES = 'unaccent')",
    )
    assert "file:unaccent.rules" in pair.get_blocked_reason()
    pair.assert_move_is_refused("stream", "file:unaccent.rules")
    accept_difference(servers, pair, "file:unaccent.rules")
    pair.assert_move_succeeds("stream")


def test_setting_that_only_the_target_has_is_refused(servers):
    pair, accepted = create_pair(servers, ""), create_pair(servers, "")
    overriding = create_pair(servers, "ALTER DATABASE :database SET app.region = 'eu'")
    with override_settings(servers, TARGET, **{"app.region": "us"}):
        assert "setting:app.region" in pair.get_blocked_reason()
        pair.assert_move_is_refused("dump", "setting:app.region")
        overriding.assert_move_succeeds("dump")
        accept_difference(servers, accepted, "setting:app.region")
        accepted.assert_move_succeeds("dump")


@pytest.mark.parametrize("server", [SOURCE, TARGET])
def test_tuning_leaves_no_setting_on_the_database(servers, server):
    pair = create_pair(servers, "CREATE TABLE item (id int PRIMARY KEY)")
    tuning = {
        "work_mem": "64MB",
        "random_page_cost": "1.1",
        "log_min_duration_statement": "1s",
        "auto_explain.log_min_duration": "1s",
        "pg_stat_statements.track": "all",
        "hnsw.ef_search": "100",
        "pg_trgm.similarity_threshold": "0.5",
    }
    with override_settings(servers, server, **tuning):
        pair.assert_move_succeeds("dump")
    query = """SELECT setconfig FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase
        WHERE datname = %s"""
    assert fetch_rows(servers, TARGET, query, pair.tenant) == []


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("session_replication_role", "replica"),  # No trigger or foreign key would act.
        ("lo_compat_privileges", "on"),
        ("default_transaction_read_only", "on"),
    ],
)
def test_server_wide_mode_of_the_target_does_not_apply(servers, name, value):
    pair, query = create_pair(servers, ""), f"SHOW {name}"
    expected = fetch_rows(servers, SOURCE, query, database=pair.tenant)
    with override_setting(servers, TARGET, name, value):
        time.sleep(DEFAULTS_MAX_AGE_SECONDS)
        pair.assert_move_succeeds("dump")
        assert fetch_rows(servers, TARGET, query, database=pair.tenant) == expected


def test_case_insensitive_collation_moves_between_versions(servers):
    """Version 17 returns equal strings in any order, even with a second sort key on the column."""
    script = """
        CREATE COLLATION ci (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE member AS SELECT 'Zoë' COLLATE ci AS name"""
    create_pair(servers, script).assert_move_succeeds("dump")


def test_secret_of_the_source_server_is_not_published_on_the_target(servers):
    """Every role of a server can read the settings of its databases."""
    pair, secret = create_pair(servers, ""), {"app.jwt_secret": "hidden"}
    with override_settings(servers, SOURCE, **secret):
        pair.assert_move_is_refused("dump", "setting:app.jwt_secret")
        with override_settings(servers, TARGET, **secret):
            pair.assert_move_succeeds("dump")
    query = "SELECT setconfig FROM pg_db_role_setting WHERE setconfig::text ~ 'hidden'"
    assert fetch_rows(servers, TARGET, query) == []
