"""The rounds, the logins and the upgrades of a copy whose agents are no superusers."""

import pytest

from tenantshift.postgres.restricted.login import LOGIN_PREFIX
from tenantshift.verification.polling import wait_until
from tests.postgres.objects import test_resumed_copies as resumed
from tests.postgres.objects.databases import REFERENCE, SOURCE, TARGET, parse_case
from tests.postgres.objects.restricted_servers import RestrictedPair, run_restricted_servers

FOREIGN_KEYS = """
-- setup
CREATE TABLE team (id int PRIMARY KEY, code text UNIQUE, rank int UNIQUE);
CREATE TABLE member (id int PRIMARY KEY, team_id int REFERENCES team ON DELETE CASCADE,
  team_code text REFERENCES team (code) ON UPDATE CASCADE ON DELETE SET NULL);
CREATE TABLE badge (member_id int REFERENCES member ON DELETE RESTRICT, label text);
CREATE TABLE audit (name text);
CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql
AS $$ BEGIN INSERT INTO audit VALUES (TG_OP); RETURN NULL; END $$;
CREATE TRIGGER record AFTER UPDATE OR DELETE ON member EXECUTE FUNCTION record();
INSERT INTO team SELECT n, 'team ' || n, n FROM generate_series(1, 3000) n;
INSERT INTO member SELECT n, n % 3000 + 1, 'team ' || n % 2000 + 1 FROM generate_series(1, 6000) n;
INSERT INTO badge SELECT n, 'first' FROM generate_series(1, 50) n;
"""
LAST_CHANGES = {
    "cascaded delete": "DELETE FROM team WHERE id = 100",
    "cascaded update": "UPDATE team SET code = 'renamed' WHERE id = 2",
    "new parent and child": "INSERT INTO team VALUES (-1); INSERT INTO member VALUES (-1, -1)",
    "exchanged unique values": "UPDATE team SET rank = -rank WHERE id IN (2, 3);"
    "UPDATE team SET rank = 5 + rank WHERE id IN (2, 3)",
    "reused referenced value": "UPDATE team SET code = 'renamed' WHERE id = 2;"
    "UPDATE team SET code = 'team 2' WHERE id = 3",
    "recreated parent": "DELETE FROM team WHERE id = 200;"
    "INSERT INTO team VALUES (5000, 'team 200');"
    "INSERT INTO member VALUES (-1, 5000, 'team 200')",
}
# A role that can reset its identity to the agent's can create roles.
RIGHTS = """
-- setup
CREATE FUNCTION check_rights(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
  IF EXISTS (SELECT FROM pg_roles WHERE (rolcreaterole OR rolname = 'pg_monitor')
      AND pg_has_role(current_user, oid, 'MEMBER')) THEN
    RAISE 'check_rights runs as %', current_user;
  END IF;
  RETURN $1;
END $$;
CREATE DOMAIN checked AS int CHECK (check_rights(VALUE) > 0);
CREATE TABLE item (id serial PRIMARY KEY, value checked DEFAULT 1 CHECK (check_rights(value) > 0),
  copy int GENERATED ALWAYS AS (check_rights(id)) STORED);
CREATE INDEX ON item (check_rights(id + check_rights(1)));
INSERT INTO item DEFAULT VALUES;
-- during move
INSERT INTO item DEFAULT VALUES;
"""
# `depot` is both read by a function and indexed with one.
LOOKUPS = """
-- setup
CREATE TABLE zone (id int PRIMARY KEY, name text);
CREATE FUNCTION get_zone(int) RETURNS text IMMUTABLE LANGUAGE sql
AS 'SELECT name FROM public.zone WHERE id = $1';
CREATE TABLE parcel (id int PRIMARY KEY, zone_id int);
CREATE TABLE depot (id int PRIMARY KEY, zone_id int);
CREATE INDEX ON parcel (get_zone(zone_id)); CREATE INDEX ON depot (get_zone(zone_id));
CREATE FUNCTION is_depot(int) RETURNS bool STABLE RETURN $1 IN (SELECT id FROM depot);
CREATE TABLE route (id int PRIMARY KEY, depot_id int CHECK (is_depot(depot_id)));
-- check
SET enable_seqscan = off; SELECT id FROM parcel WHERE get_zone(zone_id) = 'south'
SET enable_seqscan = off; SELECT id FROM depot WHERE get_zone(zone_id) = 'south'
"""
WRITING_CHECK = """
-- setup
CREATE TABLE audit (id int);
CREATE FUNCTION record(int) RETURNS bool LANGUAGE sql
AS 'INSERT INTO audit VALUES ($1) RETURNING true';
CREATE TABLE item (id int PRIMARY KEY CHECK (record(id)));
"""
UPGRADED = """
-- setup
CREATE EXTENSION unaccent;
CREATE TYPE period AS RANGE (subtype = date);
CREATE TABLE city (id serial PRIMARY KEY, name text, parent_id int REFERENCES city, seen period);
CREATE FUNCTION fold(text) RETURNS text LANGUAGE sql IMMUTABLE
AS 'SELECT lower(public.unaccent(''public.unaccent'', $1))';
CREATE INDEX ON city (fold(name));
GRANT SELECT ON city TO PUBLIC;
INSERT INTO city (name) VALUES ('Besançon');
-- during move
INSERT INTO city (name, parent_id) VALUES ('Málaga', 1);
-- check
SET enable_seqscan = off; SELECT id FROM city WHERE fold(name) = 'besancon'
"""


@pytest.fixture(
    scope="module",
    params=[
        pytest.param(((16, 16), ()), id="restricted"),
        pytest.param(((16, 18), ()), id="16-18", marks=pytest.mark.extended),
        pytest.param(((17, 17), [SOURCE]), id="superuser-source", marks=pytest.mark.extended),
        pytest.param(((17, 17), [TARGET]), id="superuser-target", marks=pytest.mark.extended),
    ],
)
def layout(request):
    (source_version, target_version), launched_names = request.param
    return {
        SOURCE: source_version,
        TARGET: target_version,
        REFERENCE: source_version,
    }, launched_names


@pytest.fixture(scope="module")
def servers(layout, create_shared_cluster):
    with run_restricted_servers(create_shared_cluster, *layout) as servers:
        yield servers


@pytest.fixture
def versions(layout):
    return layout[0]


@pytest.mark.parametrize("name", LAST_CHANGES)
def test_last_round_runs_no_action_and_no_trigger(servers, versions, name):
    pair = RestrictedPair(servers, parse_case(FOREIGN_KEYS))
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_both(LAST_CHANGES[name])
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)


def test_resumed_copy_suspends_the_triggers_of_a_compared_table(servers, versions):
    pair = RestrictedPair(servers, parse_case(FOREIGN_KEYS))
    with resumed.interrupt_move(servers, pair, SOURCE, "stream"):
        pair.write_to_both("UPDATE member SET team_id = 1 WHERE id = 100")
    pair.assert_equal_on_source_version(versions)


def test_exchange_in_a_linked_list_fits_into_a_round(servers, versions):
    """One pass for each row of the list would exceed the test's timeout."""
    setup = """-- setup
    CREATE TABLE node (id int PRIMARY KEY, rank int UNIQUE,
      previous_id int REFERENCES node ON DELETE CASCADE);
    CREATE INDEX ON node (previous_id);
    INSERT INTO node SELECT n, n, nullif(n - 1, 0) FROM generate_series(1, 20000) n"""
    pair = RestrictedPair(servers, parse_case(setup))
    with resumed.interrupt_move(servers, pair, SOURCE, "stream"):
        pair.write_to_both(
            "UPDATE node SET rank = -rank WHERE id < 3;UPDATE node SET rank = 3 + rank WHERE id < 3"
        )
    pair.assert_equal_on_source_version(versions)


def test_index_sees_the_rows_of_its_own_round(servers, versions):
    pair = RestrictedPair(servers, parse_case(LOOKUPS))
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_both(
            "INSERT INTO zone VALUES (2, 'south'); INSERT INTO parcel VALUES (2, 2);"
            "INSERT INTO depot VALUES (2, 2); INSERT INTO route VALUES (2, 2)"
        )
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)


def test_tenant_code_has_no_right_of_the_agent(servers, versions):
    pair = RestrictedPair(servers, parse_case(RIGHTS))
    with pair.write_continuously():
        pair.assert_move_succeeds("stream")
    pair.assert_equal_on_source_version(versions)
    query = f"SELECT count(*) FROM pg_roles WHERE starts_with(rolname, '{LOGIN_PREFIX}')"
    wait_until(lambda: not resumed.fetch_value(servers, TARGET, query), "the logins are dropped")


@pytest.mark.parametrize("is_first_round", [True, False])
def test_check_that_writes_rows_is_refused(servers, layout, is_first_round):
    if TARGET in layout[1]:
        pytest.skip("a superuser evaluates no check")
    pair = RestrictedPair(servers, parse_case(WRITING_CHECK))
    if is_first_round:
        pair.write_to_both("INSERT INTO item VALUES (1)")
        operation_id = pair.start_move("stream")
    else:
        with pair.pause_before_freeze("stream") as operation_id:
            pair.write_to_both("INSERT INTO item VALUES (1)")
    assert "writes rows" in pair.finish_move(operation_id)["error"]
    pair.assert_equal()


@pytest.mark.parametrize(("server", "strategy"), [(SOURCE, "stream"), (TARGET, "dump")])
def test_interrupted_copy_is_resumed(servers, versions, server, strategy):
    pair = RestrictedPair(servers, parse_case(resumed.CASE))
    pair.accept_announced_differences(["refresh"])
    with resumed.interrupt_move(servers, pair, server, strategy):
        changes = resumed.CHANGES
        pair.write_to_both(changes if server == SOURCE else changes.rpartition("\n")[0])
        xid = resumed.fetch_value(servers, TARGET, "SELECT pg_current_xact_id()::xid")
    assert resumed.count_older_items(pair, xid) == 3000 - 30 - 2
    pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("REVOKE EXECUTE ON FUNCTION crypt FROM PUBLIC", "crypt"),
        ("GRANT SELECT (subconninfo) ON pg_subscription TO tenant_owner", "pg_subscription"),
    ],
)
def test_dry_run_names_a_grant_that_needs_a_superuser(servers, layout, statement, expected):
    if TARGET in layout[1]:
        pytest.skip("a superuser repeats the grant")
    case = f"-- setup\nCREATE EXTENSION pgcrypto\n-- superuser setup\n{statement}"
    assert expected in RestrictedPair(servers, parse_case(case)).get_blocked_reason()


def test_migration_during_the_move_arrives(servers, versions):
    pair = RestrictedPair(servers, parse_case(FOREIGN_KEYS))
    with pair.pause_before_freeze("stream") as operation_id:
        pair.write_to_both(
            "ALTER TABLE team ADD size int DEFAULT 4; CREATE TABLE added AS SELECT 1"
        )
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)


def test_sessions_end_only_if_a_used_type_gets_another_oid(servers, layout, versions):
    cases = f"{FOREIGN_KEYS}-- during move\nSELECT * FROM audit", UPGRADED
    pairs = [RestrictedPair(servers, parse_case(case)) for case in cases]
    for pair in pairs:
        assert pair.get_blocked_reason() is None
        with pair.write_continuously():
            pair.assert_move_succeeds("stream")
    assert [pair.reconnection_count for pair in pairs] == [0, int(TARGET not in layout[1])]
    pairs[1].assert_equal_on_source_version(versions)


def test_truncation_between_the_reads_of_two_tables_repeats_the_copy(servers, versions):
    """The large child is read first, and the parent once the schema has been dumped."""
    setup = """-- setup
    CREATE TABLE parent AS SELECT 1 AS id; ALTER TABLE parent ADD PRIMARY KEY (id);
    CREATE TABLE child (parent_id int REFERENCES parent, body text);
    INSERT INTO child SELECT 1, repeat('x', 1000) FROM generate_series(1, 27000)"""
    pair = RestrictedPair(servers, parse_case(setup))
    failpoint = servers.cluster.arm_failpoint("postgres.after_schema_dump", "suspend")
    operation_id = pair.start_move("stream")
    with failpoint.keep_suspended():
        pair.write_to_both("TRUNCATE parent, child; INSERT INTO parent VALUES (2)")
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)
