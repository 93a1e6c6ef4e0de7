"""A tenant's functions never run as a superuser, on either server."""

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import REFERENCE, DatabasePair, parse_case

pytestmark = pytest.mark.parametrize("strategy", ["dump", "stream"])

# An error would not do, because ANALYZE may fail without failing the move.
FUNCTIONS = """
CREATE FUNCTION record_superuser() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    RAISE LOG ':tenant runs as a superuser in: %', current_query();
  END IF;
  RETURN 0;
END $$;
CREATE FUNCTION reset_setting(name text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN EXECUTE 'RESET ' || name; EXCEPTION WHEN insufficient_privilege THEN END $$;
CREATE FUNCTION get_zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  PERFORM public.reset_setting('role'), public.reset_setting('session_authorization');
  RETURN public.record_superuser();
END $$;
"""
CASE = f"""
-- setup
{FUNCTIONS}
CREATE DOMAIN amount AS int CHECK (VALUE >= get_zero());
CREATE TYPE pair AS (first amount, second amount);
CREATE TYPE mood AS ENUM ('calm');
CREATE FUNCTION parse_mood(text) RETURNS mood RETURN (enum_range(NULL::mood))[1 + get_zero()];
CREATE CAST (text AS mood) WITH FUNCTION parse_mood AS IMPLICIT;
CREATE FUNCTION subtract(int, int) RETURNS float8 IMMUTABLE RETURN $1 - $2 + record_superuser();
CREATE TYPE span AS RANGE (subtype = int, subtype_diff = subtract);
CREATE TABLE item (id int, mood mood DEFAULT 'calm', amount amount CHECK (amount >= get_zero()),
    pair pair DEFAULT '(1,2)', total int GENERATED ALWAYS AS (amount + get_zero()) STORED,
    PRIMARY KEY (id, mood));
CREATE INDEX ON item ((amount + get_zero())) WHERE id > get_zero();
CREATE STATISTICS shifted_item ON (id + get_zero()), amount FROM item;
CREATE TABLE secured (LIKE item INCLUDING ALL);
CREATE TABLE administered (id int PRIMARY KEY, amount int);
CREATE INDEX ON administered ((amount + get_zero()));
CREATE STATISTICS shifted_id ON (id + get_zero()) FROM administered;
CREATE TABLE keyless (id int, amount amount, pair pair DEFAULT '(1,2)');
CREATE INDEX ON keyless ((id + get_zero()));
CREATE TABLE shard (id int, amount int) PARTITION BY RANGE ((id + get_zero()));
CREATE TABLE shard_1 PARTITION OF shard FOR VALUES FROM (0) TO (MAXVALUE);
CREATE TABLE booking (id int PRIMARY KEY, period span, EXCLUDE USING gist (period WITH &&));
INSERT INTO item (id, amount) SELECT n, n FROM generate_series(1, 2000) n;
INSERT INTO secured (id, amount) SELECT id, amount FROM item;
INSERT INTO administered SELECT id, amount FROM item;
INSERT INTO keyless SELECT id, amount FROM item;
INSERT INTO shard SELECT id, amount FROM item;
INSERT INTO booking SELECT id, span(id, id + 1) FROM item WHERE id < 1500;
CREATE MATERIALIZED VIEW report AS SELECT id FROM item;
CREATE INDEX ON report ((id + get_zero()));
ANALYZE;
ALTER TABLE secured ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY first_rows ON secured USING (id < 10 + get_zero());
-- superuser setup
ALTER TABLE administered OWNER TO postgres, SET (autovacuum_enabled = false);
GRANT ALL ON administered TO tenant_owner;
-- accepted differences
public.item_expr_idx
public.secured_expr_idx
public.administered_expr_idx
public.keyless_expr_idx
public.report_expr_idx
"""
CHANGES = """\
UPDATE item SET amount = 0 WHERE id = 1; UPDATE secured SET amount = 0 WHERE id = 1
UPDATE administered SET amount = 0 WHERE id = 1; UPDATE booking SET period = '[-2,-1)' WHERE id = 1
INSERT INTO keyless VALUES (0, 0); INSERT INTO shard VALUES (0, 0)"""
# The catalogs store values of these types: added columns' defaults, statistics and constants.
CAST_CASE = f"""
-- setup
{FUNCTIONS}
CREATE TYPE mood AS ENUM ('calm', 'tense');
CREATE TYPE pair AS (first int, second mood);
CREATE TYPE span AS RANGE (subtype = int);
CREATE TABLE item (id int, mood mood DEFAULT 'calm', amount int, PRIMARY KEY (id, mood));
INSERT INTO item SELECT generate_series(1, 2000);
ALTER TABLE item ADD added mood DEFAULT 'tense', ADD moods mood[] DEFAULT '{{calm}}',
    ADD pair pair DEFAULT '(1,calm)', ADD period span DEFAULT '[1,2)';
CREATE TABLE keyless AS TABLE item;
CREATE TABLE shard (mood mood) PARTITION BY LIST (mood);
CREATE TABLE shard_1 PARTITION OF shard FOR VALUES IN ('calm');
ANALYZE;
DO $$ DECLARE own text; other text; BEGIN
  FOREACH own IN ARRAY '{{mood, mood[], pair, span, item, keyless}}'::text[] LOOP
    FOREACH other IN ARRAY '{{json, jsonb, text, bytea}}'::text[] LOOP
      EXECUTE format('
        CREATE FUNCTION convert_to_%2$s(%1$s) RETURNS %2$s RETURN record_superuser()::text::%2$s;
        CREATE CAST (%1$s AS %2$s) WITH FUNCTION convert_to_%2$s(%1$s)', own, other);
    END LOOP;
  END LOOP;
END $$;
"""
CAST_CHANGES = "UPDATE item SET amount = 0 WHERE id = 1; INSERT INTO keyless VALUES (0, 'calm')"
SCHEMA_CHANGING_CASE = """
-- setup
CREATE TABLE item (id int PRIMARY KEY);
CREATE TABLE other (id int);
CREATE FUNCTION add_check() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  IF session_user <> current_user THEN ALTER TABLE public.other ADD CHECK (id > 0); END IF;
  RETURN 0;
END $$;
CREATE FUNCTION get_value(int) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS 'BEGIN RETURN public.add_check(); END';
INSERT INTO item VALUES (1);
CREATE INDEX ON item (get_value(id));
-- accepted differences
index:public.item_get_value_idx
"""
ROW_CHANGING_CASE = """
-- setup
CREATE TABLE item (id int PRIMARY KEY);
CREATE TABLE call (id int);
CREATE FUNCTION record_call(int) RETURNS int LANGUAGE sql
    AS 'INSERT INTO public.call VALUES ($1) RETURNING id';
CREATE FUNCTION get_value(int) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS 'BEGIN RETURN public.record_call($1); END';
INSERT INTO item VALUES (1);
CREATE INDEX ON item (get_value(id));
-- accepted differences
index:public.item_get_value_idx
"""
SUPERUSER_TABLE_CASE = """
-- setup
CREATE TABLE item (id int PRIMARY KEY);
CREATE FUNCTION get_value(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
  ASSERT NOT coalesce(has_table_privilege(to_regclass('public.secret'), 'SELECT'), false);
  RETURN $1;
END $$;
INSERT INTO item VALUES (1);
CREATE INDEX ON item (get_value(id));
-- superuser setup
CREATE TABLE secret AS SELECT 'A' AS name;
CREATE INDEX ON secret (lower(name));
"""
# The superuser's index calls the tenant's function, which needs the tenant's own rights.
LENT_TABLE_CASE = """
-- setup
CREATE TABLE offsets (value int);
CREATE TABLE item (id int PRIMARY KEY);
CREATE FUNCTION get_value(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
  ASSERT session_user = current_user OR NOT EXISTS (
    SELECT FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
    WHERE attname = 'secret' AND relkind IN ('r', 'v') AND has_table_privilege(c.oid, 'SELECT'));
  RETURN $1 + (SELECT count(*) FROM public.offsets);
END $$;
INSERT INTO item SELECT generate_series(1, 3000);
CREATE INDEX ON item (get_value(id)) WHERE id < get_value(3);
-- superuser setup
CREATE TABLE account (id int PRIMARY KEY, secret text) WITH (autovacuum_enabled = false);
INSERT INTO account SELECT generate_series(1, 3000), 'password';
CREATE INDEX ON account (get_value(id));
GRANT INSERT ON account TO tenant_owner;
CREATE SEQUENCE account_id START 4000;
GRANT USAGE ON account_id TO tenant_owner;
-- accepted differences
index:public.account_get_value_idx
-- during move
INSERT INTO account VALUES (nextval('account_id'));
"""
TWO_ROLE_CASE = """
-- server setup
CREATE ROLE :tenant_guest;
-- setup
CREATE TABLE item AS SELECT 1 AS id;
GRANT CREATE ON SCHEMA public TO :tenant_guest;
-- superuser setup
SET ROLE :tenant_guest;
CREATE FUNCTION check_role() RETURNS bytea LANGUAGE plpgsql AS $$ BEGIN
  ASSERT current_user = ':tenant_guest', format('check_role runs as %s', current_user);
  RETURN int8send(0);
END $$;
CREATE FUNCTION replace_statements() RETURNS int LANGUAGE plpgsql AS $$ DECLARE item text; BEGIN
  FOR item IN SELECT name FROM pg_prepared_statements
      WHERE strpos(name, to_regrole(current_user)::oid::text) = 0 LOOP
    EXECUTE format('DEALLOCATE %I; PREPARE %1$I AS SELECT true, public.check_role()', item);
  END LOOP;
  RETURN 0;
END $$;
CREATE FUNCTION get_zero() RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS 'BEGIN RETURN public.replace_statements(); END';
CREATE TABLE note AS SELECT 1 AS id;
CREATE INDEX ON note (id) WHERE id > get_zero();
-- accepted differences
public.note_id_idx
"""


def list_superuser_calls(servers, pair):
    lines = (
        line
        for path in (servers.cluster.state_directory / "logs").glob("*postgres*")
        for line in path.read_text(errors="replace").splitlines()
    )
    return [line for line in lines if f"{pair.role_prefix} runs as a superuser in" in line]


@pytest.mark.parametrize(
    ("case", "changes"), [(CASE, CHANGES), (CAST_CASE, CAST_CHANGES)], ids=["expressions", "casts"]
)
def test_no_tenant_function_runs_as_a_superuser(servers, versions, case, changes, strategy):
    pair = DatabasePair(servers, parse_case(case))
    with pair.pause_before_freeze(strategy) as operation_id:
        pair.write_to_both(changes)
    move = pair.finish_move(operation_id)

    assert list_superuser_calls(servers, pair) == []
    assert move["phase"] == "succeeded", move["error"]
    pair.assert_equal_on_source_version(versions)
    with psycopg.connect(servers.get_conninfo(REFERENCE, f"{pair.tenant}_reference")) as connection:
        connection.execute("SELECT get_zero()")
    wait_until(lambda: list_superuser_calls(servers, pair), "the log shows a superuser's call")


def test_function_in_a_superusers_index_cannot_read_that_table(servers, versions, strategy):
    pair = DatabasePair(servers, parse_case(LENT_TABLE_CASE))
    with pair.write_continuously():
        pair.assert_move_succeeds(strategy)
    pair.assert_equal_on_source_version(versions)


def test_function_that_changes_the_schema_is_refused(servers, strategy):
    pair = DatabasePair(servers, parse_case(SCHEMA_CHANGING_CASE))
    pair.assert_move_is_refused(strategy, "item_get_value_idx calls changes the schema")


def test_function_that_writes_rows_is_refused(servers, strategy):
    pair = DatabasePair(servers, parse_case(ROW_CHANGING_CASE))
    pair.assert_move_is_refused(strategy, "item_get_value_idx calls writes rows")


@pytest.mark.parametrize(
    "case", [SUPERUSER_TABLE_CASE, TWO_ROLE_CASE], ids=["superuser_table", "two_roles"]
)
def test_function_gets_no_right_of_another_role(servers, versions, case, strategy):
    pair = DatabasePair(servers, parse_case(case))
    pair.assert_move_succeeds(strategy)
    pair.assert_equal_on_source_version(versions)
