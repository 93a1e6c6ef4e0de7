"""A database depends on objects outside it, which the target can lack or have in another form."""

import contextlib
import time
import uuid

import pytest
from psycopg.conninfo import make_conninfo

from tenantshift.postgres.sql.server import DEFAULTS_MAX_AGE_SECONDS
from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    execute_statements,
    install_extension,
    open_connection,
    override_setting,
    parse_case,
)

TABLESPACE_CASE = """
-- database options
TABLESPACE {0}

-- server setup
CREATE ROLE :tenant_migrations ROLE tenant_owner;
GRANT CREATE ON TABLESPACE {1} TO :tenant_migrations;
ALTER ROLE :tenant_migrations SET temp_tablespaces = {1};
COMMENT ON ROLE :tenant_migrations IS 'Creates partitions';

-- setup
CREATE TABLE archive (id serial PRIMARY KEY USING INDEX TABLESPACE {1}, body text);
CREATE TABLE event (id int) PARTITION BY LIST (id) TABLESPACE {1};
CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1);
CREATE INDEX ON event (id);
CREATE MATERIALIZED VIEW total TABLESPACE {1} AS SELECT count(*) FROM event;
ALTER DATABASE :database SET default_tablespace = {1};

-- during move
INSERT INTO archive (body) VALUES ('a');
INSERT INTO event VALUES (1);

-- check
CREATE TABLE IF NOT EXISTS event_2 PARTITION OF event FOR VALUES IN (2);
SELECT relname, spcname FROM pg_class, pg_tablespace t WHERE t.oid = reltablespace AND relname !~ '^pg_' ORDER BY 1;
"""  # noqa: E501
EXTENSION_SCRIPT = """
CREATE TABLE job (id serial PRIMARY KEY, is_standard bool, command text);
INSERT INTO job (is_standard, command) VALUES (true, 'vacuum'), (true, 'analyze');
SELECT pg_extension_config_dump('job', 'WHERE NOT is_standard');
SELECT pg_extension_config_dump('job_id_seq', '');
CREATE TABLE installation (token uuid DEFAULT gen_random_uuid());
INSERT INTO installation DEFAULT VALUES;
"""
EXTENSION_CASE = parse_case("""
-- superuser setup
CREATE EXTENSION scheduler;
GRANT ALL ON job, job_id_seq, installation TO tenant_owner;
DELETE FROM job WHERE command = 'vacuum';
UPDATE job SET command = 'analyze verbose';
UPDATE installation SET token = md5('a')::uuid;

-- during move
INSERT INTO job (is_standard, command) VALUES (false, 'report');

-- check
SELECT * FROM job ORDER BY id;
SELECT * FROM installation;
SELECT last_value FROM job_id_seq;
""")
STRATEGIES = ["dump", "stream"]


def create_tablespace(servers, names, tablespace=None):
    tablespace = tablespace or f"space_{uuid.uuid4().hex}"
    creation = f"CREATE TABLESPACE {tablespace} LOCATION ''"
    execute_statements(servers, names, "SET allow_in_place_tablespaces = on", creation)
    return tablespace


@pytest.fixture
def scheduler_extension(servers):
    """No bundled extension has a configuration table."""
    with install_extension(servers, "scheduler", EXTENSION_SCRIPT):
        yield


# Only Debian's build has the setting `extension_destdir`.
@pytest.mark.parametrize("versions", [(15, 15)], indirect=True, ids=["15-15"])
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_all_rows_of_extension_tables_arrive(servers, scheduler_extension, strategy):
    pair = DatabasePair(servers, EXTENSION_CASE)
    with pair.write_continuously():
        pair.assert_move_succeeds(strategy)
    pair.assert_equal()


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_relations_keep_their_tablespaces(servers, versions, strategy):
    tablespaces = [create_tablespace(servers, versions) for _ in range(2)]
    pair = DatabasePair(servers, parse_case(TABLESPACE_CASE.format(*tablespaces)))
    with pair.write_continuously():
        pair.assert_move_succeeds(strategy)
    pair.assert_equal_on_source_version(versions)


def create_pair_in_tablespace(servers, versions, grantee):
    tablespace = create_tablespace(servers, versions)
    case = f"""
-- server setup
CREATE ROLE :tenant_writer;
GRANT CREATE ON TABLESPACE {tablespace} TO {grantee}
-- superuser setup
CREATE TABLE item () TABLESPACE {tablespace};
GRANT SELECT ON item TO :tenant_writer
"""
    return DatabasePair(servers, parse_case(case)), tablespace


def test_tablespace_grant_arrives_and_does_not_return_once_revoked(servers, versions):
    pair, tablespace = create_pair_in_tablespace(servers, versions, ":tenant_writer")
    role = f"{pair.role_prefix}_writer"
    pair.assert_move_succeeds("dump")
    with open_connection(servers.get_conninfo(TARGET)) as connection:
        query = "SELECT has_tablespace_privilege(r, %s, 'CREATE') FROM unnest(%s::name[]) r"
        rows = connection.execute(query, [tablespace, [role, "tenant_owner"]]).fetchall()
    assert rows == [(True,), (False,)]

    revocation = f'REVOKE CREATE ON TABLESPACE "{tablespace}" FROM "{role}"'
    execute_statements(servers, [TARGET], revocation)
    pair.assert_move_is_refused("dump", revocation, SOURCE)
    execute_statements(servers, [SOURCE], revocation)
    pair.assert_move_succeeds("dump", SOURCE)


def test_tablespace_grant_to_public_must_exist_on_the_target(servers, versions):
    pair, tablespace = create_pair_in_tablespace(servers, versions, "PUBLIC")
    pair.assert_move_is_refused("dump", f'lacks CREATE on tablespace "{tablespace}"')
    execute_statements(servers, [TARGET], f"GRANT CREATE ON TABLESPACE {tablespace} TO PUBLIC")
    pair.assert_move_succeeds("dump")


def test_sessions_start_with_the_defaults_of_the_source(servers):
    case = """
-- setup
CREATE TABLE event AS SELECT timestamptz '2020-01-01 20:00+00' AS at;
-- superuser setup
ALTER DATABASE :database SET bytea_output = hex;
ALTER ROLE tenant_owner IN DATABASE :database SET app.plan = 'own'
"""
    query = """SELECT at::date::text, current_setting('app.region'), current_setting('app.plan'),
        current_setting('search_path'), 'a'::bytea::text, interval '1 day'::text FROM event"""
    defaults = (
        "app.region = 'eu'",
        "app.plan = 'all'",
        "bytea_output = escape",
        "search_path = 'A', public",
    )
    pair = DatabasePair(servers, parse_case(case))

    def read_row(server):
        conninfo = servers.get_conninfo(server, pair.tenant)
        with open_connection(make_conninfo(conninfo, **servers.owner_login)) as connection:
            return connection.execute(query).fetchone()

    with contextlib.ExitStack() as cleanup:
        cleanup.callback(time.sleep, DEFAULTS_MAX_AGE_SECONDS)  # Later tests need equal servers.
        cleanup.enter_context(override_setting(servers, SOURCE, "TimeZone", "Asia/Tokyo"))
        cleanup.enter_context(override_setting(servers, SOURCE, "DateStyle", "ISO, DMY"))
        cleanup.enter_context(override_setting(servers, TARGET, "IntervalStyle", "iso_8601"))
        cleanup.callback(execute_statements, servers, [SOURCE], "ALTER ROLE ALL RESET ALL")
        execute_statements(servers, [SOURCE], *(f"ALTER ROLE ALL SET {item}" for item in defaults))
        expected = ("2020-01-02", "eu", "own", '"A", public', "\\x61", "1 day")
        assert read_row(SOURCE) == expected
        time.sleep(DEFAULTS_MAX_AGE_SECONDS)
        pair.assert_move_succeeds("dump")
        assert read_row(TARGET) == expected


def test_default_tablespace_of_target_is_ignored(servers, versions):
    pair = DatabasePair(servers, parse_case("-- setup\nCREATE TABLE item (id int PRIMARY KEY)"))
    tablespace = create_tablespace(servers, [TARGET])
    with override_setting(servers, TARGET, "default_tablespace", tablespace):
        pair.assert_move_succeeds("dump")
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize(
    "setup",
    [
        "CREATE TABLE item () TABLESPACE {}",
        "ALTER DATABASE :database SET default_tablespace = {}",
        "ALTER ROLE tenant_owner IN DATABASE :database SET temp_tablespaces = pg_default, {}",
        "CREATE ROLE :tenant_a; ALTER ROLE :tenant_a SET session_preload_libraries = {}; "
        "GRANT CONNECT ON DATABASE :database TO :tenant_a",
    ],
)
def test_name_that_target_lacks_is_refused(servers, setup):
    name = create_tablespace(servers, [SOURCE, REFERENCE])
    pair = DatabasePair(servers, parse_case(f"-- superuser setup\n{setup.format(name)}"))
    pair.assert_move_is_refused("stream", name)


ROLE_CASE = parse_case("""
-- server setup
CREATE ROLE :tenant_writers;
CREATE ROLE :tenant_contractor LOGIN IN ROLE :tenant_writers;
CREATE ROLE :tenant_analyst IN ROLE :tenant_writers, pg_read_all_data;
GRANT SET ON PARAMETER log_statement TO :tenant_analyst;

-- target setup
CREATE ROLE :tenant_analyst IN ROLE pg_read_all_data;
GRANT SET ON PARAMETER log_statement TO :tenant_analyst;

-- setup
CREATE TABLE item ();
GRANT INSERT ON item TO :tenant_writers;
GRANT SELECT ON item TO :tenant_analyst;
""")
REVOCATIONS = {
    "REVOKE {0}_writers FROM {0}_contractor": "contractor",
    "DROP ROLE {0}_contractor": "contractor",
    "REVOKE {0}_writers FROM {0}_analyst": "analyst",
    "REVOKE pg_read_all_data FROM {0}_analyst": "analyst",
    "REVOKE SET ON PARAMETER log_statement FROM {0}_analyst": "analyst",
}


@pytest.mark.parametrize("revocation", REVOCATIONS)
def test_revoked_access_does_not_return_on_a_previous_server(servers, revocation):
    pair = DatabasePair(servers, ROLE_CASE)
    pair.assert_move_succeeds("dump")
    execute_statements(servers, [TARGET], revocation.format(pair.role_prefix))
    if "pg_read_all_data" in revocation or "PARAMETER" in revocation:  # Both are server-wide.
        pair.assert_move_is_refused("dump", REVOCATIONS[revocation], SOURCE)
        return
    pair.assert_move_succeeds("dump", SOURCE)
    roles = [f"{pair.role_prefix}_{name}" for name in (REVOCATIONS[revocation], "writers")]
    with open_connection(servers.get_conninfo(SOURCE)) as connection:
        assert connection.execute("SELECT pg_has_role(%s, %s, 'MEMBER')", roles).fetchone() == (
            False,
        )


@pytest.mark.parametrize("revocation", REVOCATIONS)
def test_revocation_during_move_rolls_it_back(servers, revocation):
    pair = DatabasePair(servers, ROLE_CASE)
    failpoint = servers.cluster.arm_failpoint("server.before_freeze", "stop")
    operation_id = pair.start_move("stream")
    with failpoint.keep_paused():
        execute_statements(servers, [SOURCE], revocation.format(pair.role_prefix))
    move = pair.finish_move(operation_id)
    assert move["phase"] == "rolled_back" and REVOCATIONS[revocation] in move["error"], move


def test_role_label_without_provider_is_refused(servers):
    """No label provider is bundled, so the test writes the label into the catalog."""
    pair = DatabasePair(servers, ROLE_CASE)
    role = f"{pair.role_prefix}_contractor"
    values = f"'{role}'::regrole, 'pg_authid'::regclass, 'anon', 'MASKED'"
    execute_statements(servers, [SOURCE], f"INSERT INTO pg_shseclabel VALUES ({values})")
    pair.assert_move_is_refused("dump", role)
