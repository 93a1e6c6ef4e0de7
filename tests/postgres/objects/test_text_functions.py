"""Common wrappers need no lookup of each row, because no session can change their results."""

import contextlib

import pytest
from psycopg.conninfo import conninfo_to_dict

from tenantshift.postgres.schema.text_functions import read_text_functions
from tenantshift.postgres.sql.session import SqlSession
from tests.postgres.objects.databases import SOURCE, DatabasePair, parse_case

pytestmark = pytest.mark.parametrize("versions", [(15, 15)], indirect=True, ids=["15-15"])

# The name of each function says whether the proof must succeed.
FUNCTIONS = """
-- superuser setup
CREATE EXTENSION unaccent; CREATE EXTENSION pg_trgm;
CREATE FUNCTION proven_alias(regdictionary, text) RETURNS text IMMUTABLE
    LANGUAGE c AS '$libdir/unaccent', 'unaccent_dict';
CREATE FUNCTION unproven_alias(text) RETURNS text IMMUTABLE
    LANGUAGE internal AS 'show_config_by_name';
SET ROLE tenant_owner;
CREATE TABLE alias (name text);
CREATE FUNCTION proven_parsed(text) RETURNS text IMMUTABLE
    RETURN proven_alias(regdictionary 'public.unaccent', $1);
CREATE FUNCTION proven_string(name text) RETURNS text IMMUTABLE LANGUAGE sql
    AS $$ SELECT lower(public.unaccent('public.unaccent'::regdictionary, name)) -- no accents $$;
CREATE FUNCTION proven_search(title text, tags text[]) RETURNS tsvector IMMUTABLE
    LANGUAGE plpgsql AS $$ BEGIN RETURN setweight(to_tsvector('english', coalesce(title, '')), 'A')
        || to_tsvector('simple', array_to_string(tags, ' ')); END $$;
CREATE FUNCTION unproven_search(text) RETURNS tsvector RETURN to_tsvector(concat($1, 'a'));
CREATE FUNCTION unproven_argument(timestamptz) RETURNS text RETURN concat($1);
CREATE FUNCTION unproven_cast(text) RETURNS text LANGUAGE sql AS 'SELECT $1::bytea::text';
CREATE FUNCTION unproven_table(alias text) RETURNS text LANGUAGE sql AS 'SELECT name FROM alias';
CREATE FUNCTION unproven_caller(text) RETURNS text LANGUAGE sql AS 'SELECT unproven_table($1)';
CREATE SCHEMA other; CREATE FUNCTION other.proven_twin(text) RETURNS text RETURN upper($1);
CREATE FUNCTION proven_twin(text) RETURNS text RETURN lower($1);
CREATE FUNCTION unproven_path(text) RETURNS text LANGUAGE sql AS 'SELECT proven_twin($1)';
CREATE FUNCTION unproven_role(text) RETURNS text RETURN $1 || current_user;
CREATE FUNCTION unproven_default(text = current_user) RETURNS text RETURN $1;
"""


async def test_only_functions_that_transform_their_arguments_are_proven(servers):
    pair = DatabasePair(servers, parse_case(FUNCTIONS))
    parameters = conninfo_to_dict(servers.get_conninfo(SOURCE, pair.tenant))
    with contextlib.closing(await SqlSession.connect(parameters)) as session:
        expected = await session.fetch_rows("SELECT oid FROM pg_proc WHERE proname ~ '^proven'")
        assert await read_text_functions(session) == {oid for (oid,) in expected}


def test_large_trigram_index_on_a_wrapper_moves(servers):
    """Looking each of these rows up would exceed the check's timeout."""
    script = """
    CREATE TABLE person AS SELECT 'Zoë ' || n AS name FROM generate_series(1, 200000) n;
    CREATE INDEX ON person USING gin (proven_parsed(name) gin_trgm_ops)"""
    DatabasePair(servers, parse_case(FUNCTIONS + script)).assert_move_succeeds("dump")
