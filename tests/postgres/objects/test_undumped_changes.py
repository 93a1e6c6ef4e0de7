"""pg_dump omits each of these changes, so a dry run and the move must name the object."""

import pytest

from tests.postgres.objects.databases import DatabasePair, parse_case

PARTITIONS = """
CREATE TABLE reading (site_id int) PARTITION BY LIST (site_id);
CREATE TABLE reading_1 PARTITION OF reading FOR VALUES IN (1);
"""
BUILT_IN_OBJECTS = {
    "ALTER FUNCTION ts_match_vq LEAKPROOF": "ts_match_vq",
    "ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR word WITH simple": "english",
    "ALTER TEXT SEARCH CONFIGURATION simple DROP MAPPING FOR email": "simple",
    "ALTER TEXT SEARCH DICTIONARY english_stem (stopwords)": "english_stem",
    "ALTER OPERATOR FAMILY integer_ops USING hash ADD FUNCTION 1 hashoid(oid)": "integer_ops",
    "UPDATE pg_cast SET castcontext = 'a' WHERE castfunc = 'bool(int)'::regprocedure": "cast",
    "REVOKE USAGE ON SCHEMA information_schema FROM PUBLIC": "information_schema",
    "REVOKE SELECT ON information_schema.tables FROM PUBLIC": "information_schema.tables",
    "CREATE COLLATION pg_catalog.plain (locale = 'C')": "plain",
    "COMMENT ON FUNCTION pg_sleep IS 'avoid'": "pg_sleep",
    "DROP VIEW pg_stat_activity": "pg_stat_activity",
    "DROP SCHEMA information_schema CASCADE": "information_schema",
}
EXTENSION_MEMBERS = {
    "CREATE EXTENSION dict_int; ALTER TEXT SEARCH DICTIONARY intdict (maxlen = 4)": "intdict",
    "CREATE EXTENSION lo; ALTER FUNCTION lo_oid OWNER TO tenant_owner": "lo_oid",
    "CREATE EXTENSION lo; ALTER FUNCTION lo_oid CALLED ON NULL INPUT": "lo_oid",
    "CREATE EXTENSION lo; ALTER DOMAIN lo SET DEFAULT 1": "public.lo",
    "CREATE EXTENSION lo; ALTER DOMAIN lo ADD CONSTRAINT nonzero CHECK (VALUE <> 0)": "nonzero",
    "CREATE EXTENSION lo; COMMENT ON FUNCTION lo_oid IS 'a'": "lo_oid",
    "CREATE EXTENSION lo; CREATE CAST (text AS int) WITH INOUT; "
    "ALTER EXTENSION lo ADD CAST (text AS int)": "text AS integer",
    "CREATE EXTENSION citext; ALTER OPERATOR =(citext, citext) SET (RESTRICT = NONE)": "citext",
}
OWN_OBJECTS = {
    "CREATE TABLE secret (); REVOKE USAGE ON TYPE secret FROM PUBLIC": "secret",
    # The state that an interrupted DETACH PARTITION CONCURRENTLY leaves.
    PARTITIONS + "UPDATE pg_inherits SET inhdetachpending = true": "reading_1",
    # The real extension needs shared_preload_libraries.
    "CREATE EXTENSION lo; UPDATE pg_extension SET extname = 'pg_cron' WHERE extname = 'lo'": (
        "cron.schedule_in_database"
    ),
    "ALTER DATABASE :database IS_TEMPLATE true": "IS_TEMPLATE",
}
CHANGES = BUILT_IN_OBJECTS | EXTENSION_MEMBERS | OWN_OBJECTS


@pytest.mark.parametrize("strategy", [pytest.param("dump", marks=pytest.mark.extended), "stream"])
@pytest.mark.parametrize("script", CHANGES, ids=lambda script: script.split(";")[-1].strip())
def test_move_is_refused(servers, script, strategy):
    pair = DatabasePair(servers, parse_case(f"-- superuser setup\n{script}"))
    assert CHANGES[script] in pair.get_blocked_reason()
    pair.assert_move_is_refused(strategy, CHANGES[script])
