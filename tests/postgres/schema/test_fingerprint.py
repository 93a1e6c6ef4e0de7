"""Only equal schemas have one fingerprint, and only those share an analysis."""

import contextlib
import itertools
from collections import defaultdict

import pytest

from tenantshift.postgres.schema import analysis
from tenantshift.postgres.schema.analysis import SchemaCache
from tenantshift.postgres.schema.fingerprint import FingerprintReader
from tenantshift.postgres.schema.properties import read_properties
from tenantshift.postgres.schema.restore import SchemaMismatchError, SchemaVerifier
from tenantshift.postgres.schema.schema_roles import read_schema_roles
from tenantshift.postgres.transfer.trial_restore import begin_trial_analysis, dump_trial_schema

SCHEMA = """
CREATE EXTENSION citext;
CREATE TYPE mood AS ENUM ('sad', 'fine');
CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE FUNCTION get_one() RETURNS int IMMUTABLE RETURN 1;
CREATE FUNCTION get_two() RETURNS int IMMUTABLE RETURN 2;
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TABLE account (id serial PRIMARY KEY, name text NOT NULL, email citext DEFAULT 'a',
    mood mood DEFAULT 'sad', price numeric(10, 2) DEFAULT 1.5, size positive, a int, b int);
CREATE TABLE task (id serial PRIMARY KEY, account_id int REFERENCES account,
    other_id int REFERENCES account, total int DEFAULT get_one() - get_two());
CREATE UNIQUE INDEX account_a ON account (a);
CREATE UNIQUE INDEX account_b ON account (b);
CREATE INDEX account_name ON account (lower(name)) WHERE email <> 'b';
CREATE TABLE event (day int, note text) PARTITION BY RANGE (day);
CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (0) TO (10);
CREATE VIEW summary AS SELECT mood, count(*), CASE mood WHEN 'sad' THEN 1 END AS rank
    FROM account JOIN task USING (id) GROUP BY 1 ORDER BY 1;
CREATE MATERIALIZED VIEW cached AS SELECT id FROM task;
CREATE TRIGGER keep BEFORE INSERT ON task FOR EACH ROW EXECUTE FUNCTION keep_row();
CREATE POLICY visible ON account TO :reader USING (id > 0);
GRANT SELECT ON account TO :reader;
COMMENT ON TABLE task IS 'tasks';
"""
SCHEMA_CHANGES = """
CREATE TABLE extra ()
CREATE SCHEMA extra
CREATE SEQUENCE extra
DROP TABLE event_1
ALTER TABLE task RENAME TO job
ALTER TABLE task RENAME total TO sum
ALTER TABLE task ADD extra int
ALTER TABLE task ADD extra int; ALTER TABLE task DROP extra
ALTER TABLE task ALTER total TYPE int8
ALTER TABLE task ALTER total SET DEFAULT get_two() - get_one()
ALTER TABLE task ALTER total SET DEFAULT get_one() + get_two()
ALTER TABLE task ALTER total SET DEFAULT 16384
ALTER TABLE task ALTER total SET DEFAULT 16385
ALTER TABLE task ALTER total SET DEFAULT nextval('task_id_seq') - nextval('account_id_seq')
ALTER TABLE task ALTER total SET DEFAULT nextval('account_id_seq') - nextval('task_id_seq')
ALTER TABLE task ALTER total SET DEFAULT 1.25::numeric(5, 0)
ALTER TABLE task ALTER total SET DEFAULT 1.25::numeric(5, 2)
ALTER TABLE task ALTER total DROP DEFAULT
ALTER TABLE task ALTER CONSTRAINT task_other_id_fkey DEFERRABLE
ALTER TABLE task DROP account_id, ADD account_id int REFERENCES account
ALTER TABLE task ADD CHECK (id > 0)
ALTER TABLE task ADD CHECK (id > 0) NOT VALID
ALTER TABLE task DISABLE TRIGGER keep
ALTER TABLE task DISABLE TRIGGER ALL
ALTER TABLE task SET UNLOGGED
ALTER TABLE task REPLICA IDENTITY FULL
ALTER TABLE task CLUSTER ON task_pkey
ALTER TABLE task OWNER TO postgres
ALTER TABLE task OWNER TO :reader
ALTER TABLE task SET TABLESPACE spare
ALTER TABLE account SET (toast.autovacuum_enabled = off)
ALTER TABLE account SET (autovacuum_enabled = off)
ALTER TABLE account ALTER name SET STORAGE PLAIN
ALTER TABLE account ALTER name SET COMPRESSION pglz
ALTER TABLE account ALTER name SET STATISTICS 5
ALTER TABLE account ALTER name SET (n_distinct = 5)
ALTER TABLE account ALTER name DROP NOT NULL
ALTER TABLE account ALTER name TYPE text COLLATE "C"
ALTER TABLE account ALTER mood SET DEFAULT 'fine'
ALTER TABLE account ALTER email SET DEFAULT 'A'
ALTER TABLE account ALTER price TYPE numeric(10, 3)
ALTER TABLE account ENABLE ROW LEVEL SECURITY
ALTER TABLE account FORCE ROW LEVEL SECURITY
ALTER TABLE event DETACH PARTITION event_1
ALTER TABLE event DETACH PARTITION event_1; ALTER TABLE event ATTACH PARTITION event_1 DEFAULT
DROP INDEX account_a; CREATE UNIQUE INDEX account_a ON account (a)
DROP INDEX account_b; CREATE UNIQUE INDEX account_b ON account (b DESC)
DROP INDEX account_b; CREATE UNIQUE INDEX account_b ON account (b) NULLS NOT DISTINCT
ALTER INDEX account_a RENAME TO account_c
ALTER INDEX account_a SET (fillfactor = 50)
ALTER INDEX account_name ALTER 1 SET STATISTICS 5
ALTER SEQUENCE task_id_seq INCREMENT 2
ALTER SEQUENCE task_id_seq OWNED BY account.id
ALTER SEQUENCE task_id_seq OWNED BY NONE
ALTER TYPE mood ADD VALUE 'glad'
ALTER TYPE mood ADD VALUE 'glad' BEFORE 'fine'
ALTER TYPE mood RENAME VALUE 'sad' TO 'bad'
ALTER TYPE pair ADD ATTRIBUTE c int
ALTER DOMAIN positive SET NOT NULL
ALTER DOMAIN positive SET DEFAULT 1
ALTER DOMAIN positive DROP CONSTRAINT positive_check
CREATE OR REPLACE FUNCTION get_one() RETURNS int IMMUTABLE RETURN 3
CREATE OR REPLACE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'
ALTER FUNCTION get_one SECURITY DEFINER
ALTER FUNCTION get_one SET work_mem = 99
ALTER FUNCTION get_one DEPENDS ON EXTENSION citext
ALTER EXTENSION citext ADD FUNCTION get_one
ALTER FUNCTION citext_eq COST 7
ALTER FUNCTION now COST 7
ALTER VIEW summary SET (security_barrier)
ALTER VIEW summary RENAME rank TO score
CREATE RULE quiet AS ON DELETE TO task DO INSTEAD NOTHING
ALTER POLICY visible ON account TO PUBLIC
ALTER POLICY visible ON account TO :owner
ALTER POLICY visible ON account USING (id > 1)
GRANT SELECT ON account TO :reader WITH GRANT OPTION
GRANT UPDATE ON account TO :reader
GRANT SELECT ON account TO PUBLIC
GRANT SELECT ON account TO pg_monitor
GRANT SELECT ON account TO pg_read_all_stats
GRANT SELECT (ctid) ON task TO PUBLIC
GRANT SELECT (id) ON task TO PUBLIC
REVOKE ALL ON task FROM :owner
GRANT CREATE ON SCHEMA public TO PUBLIC
GRANT SELECT ON pg_statistic TO PUBLIC
REVOKE EXECUTE ON FUNCTION now FROM PUBLIC
REVOKE USAGE ON LANGUAGE sql FROM PUBLIC
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC
COMMENT ON TABLE task IS 'jobs'
COMMENT ON COLUMN task.id IS 'tasks'; COMMENT ON TABLE task IS NULL
COMMENT ON SCHEMA public IS NULL
COMMENT ON FUNCTION now IS NULL
DROP VIEW pg_rules
DROP VIEW pg_indexes
ALTER TEXT SEARCH CONFIGURATION english DROP MAPPING FOR url
ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR url WITH english_stem
CREATE TEXT SEARCH DICTIONARY words (TEMPLATE = simple)
CREATE STATISTICS joint ON a, b FROM account
CREATE AGGREGATE total (int) (sfunc = int4pl, stype = int)
CREATE TYPE span AS RANGE (subtype = int)
CREATE COLLATION plain (locale = 'C')
CREATE CAST (mood AS int) WITH INOUT
CREATE OPERATOR ## (LEFTARG = int, RIGHTARG = int, FUNCTION = int4pl)
CREATE OPERATOR FAMILY spare USING btree
CREATE CONVERSION spare FOR 'LATIN1' TO 'UTF8' FROM iso8859_1_to_utf8
CREATE PUBLICATION feed FOR TABLE task
CREATE PUBLICATION feed FOR TABLE task WHERE (id > 0)
CREATE FOREIGN DATA WRAPPER inert
"""
DATA_CHANGES = """
INSERT INTO account (name) SELECT 'a' FROM generate_series(1, 1000)
TRUNCATE account CASCADE
REFRESH MATERIALIZED VIEW cached
VACUUM FULL account
ANALYZE
REINDEX TABLE account
SELECT lo_create(1); COMMENT ON LARGE OBJECT 1 IS 'a file'
CREATE TEMP TABLE scratch (id serial PRIMARY KEY, mood public.mood CHECK (id > 0), note text)
CREATE FUNCTION pg_temp.get_three() RETURNS int RETURN 3; CREATE TEMP VIEW three AS SELECT 3
"""
_database_numbers = itertools.count()


def expand_roles(database, script):
    return script.replace(":owner", f"{database}_owner").replace(":reader", f"{database}_reader")


def create_databases(instance, script, count=2):
    """Each has its own roles. Their statements alternate, and so do their OIDs."""
    names = [f"tenant{next(_database_numbers)}" for _ in range(count)]
    with contextlib.ExitStack() as stack, instance.connect() as superuser:
        connections = {}
        for name in names:
            superuser.execute(f"CREATE ROLE {name}_owner; CREATE ROLE {name}_reader")
            superuser.execute(f"CREATE DATABASE {name} OWNER {name}_owner")
            connections[name] = stack.enter_context(instance.connect(name))
            connections[name].execute(f"SET ROLE {name}_owner")
        for statement, name in itertools.product(script.split(";\n"), names):
            connections[name].execute(expand_roles(name, statement))
    return names


async def read_digest(server, database):
    with contextlib.closing(await server.open_session(database)) as session:
        roles = await read_schema_roles(server, database)
        return await FingerprintReader(server).read_fingerprint(session, roles)


async def dump_schema(server, cache, database):
    with contextlib.closing(await server.open_session(database)) as session:
        roles = await read_schema_roles(server, database)
        result = await begin_trial_analysis(cache, session, roles)
        tables = await result.read_tables(session)
        properties = await read_properties(server, database)
        return await dump_trial_schema(session, result, properties), tables


def list_statements(schema):
    lines = b"".join(entry.script for entry in schema.get_entries(18)).splitlines()
    return [line for line in lines if not line.startswith((b"--", b"\\"))]


async def test_each_schema_change_has_its_own_fingerprint(instance, server):
    (database,) = create_databases(instance, SCHEMA, count=1)
    with instance.connect() as connection:
        connection.execute("SET allow_in_place_tablespaces = on")
        connection.execute("CREATE TABLESPACE spare LOCATION ''")
    reader, roles = FingerprintReader(server), await read_schema_roles(server, database)
    changes_by_digest = defaultdict(list)
    with contextlib.closing(await server.open_session(database)) as session:
        for change in ["SELECT", *SCHEMA_CHANGES.strip().splitlines(), "SELECT"]:
            statements = "SET LOCAL search_path = public", expand_roles(database, change)
            await session.execute("BEGIN", *statements, "SET LOCAL search_path = pg_catalog")
            changes_by_digest[await reader.read_fingerprint(session, roles)].append(change)
            await session.execute("ROLLBACK")
    assert [items for items in changes_by_digest.values() if len(items) > 1] == [["SELECT"] * 2]


async def test_fingerprint_ignores_oids_role_names_data_and_temporary_objects(instance, server):
    first, second = create_databases(instance, SCHEMA)
    expected = await read_digest(server, first)
    with instance.connect(second) as connection:
        for change in DATA_CHANGES.strip().splitlines():
            connection.execute(change)
            assert await read_digest(server, second) == expected, change


@pytest.mark.parametrize(
    "constant",
    ["'{sad}'::mood[]", "'(1,a)'::pair", "'{task}'::regclass[]", "'=r/postgres'::aclitem"],
)
async def test_constant_that_hides_an_oid_is_not_shared_with_other_roles(
    instance, server, constant
):
    first, second = create_databases(instance, f"{SCHEMA} CREATE VIEW v AS SELECT {constant}")
    assert await read_digest(server, first) != await read_digest(server, second)


async def test_clones_differ_if_only_a_hidden_oid_names_another_table(instance, server):
    """The constant has the same bytes in both, and the other catalog rows correspond."""
    script = "CREATE VIEW v AS SELECT NULL::regclass[] AS x;\nCREATE TABLE a ();\nCREATE TABLE b ()"
    (first,) = create_databases(instance, script, count=1)
    with instance.connect(first) as connection:
        connection.execute("CREATE OR REPLACE VIEW v AS SELECT '{b}'::regclass[] AS x")
    with instance.connect() as connection:
        connection.execute(f"CREATE DATABASE {first}_clone TEMPLATE {first} OWNER {first}_owner")
    assert await read_digest(server, first) == await read_digest(server, f"{first}_clone")
    with instance.connect(f"{first}_clone") as connection:
        connection.execute("DROP TABLE a; ALTER TABLE b RENAME TO a")
        connection.execute(f"SET ROLE {first}_owner; CREATE TABLE b ()")
    assert await read_digest(server, first) != await read_digest(server, f"{first}_clone")


@pytest.mark.parametrize(
    ("addition", "expected_dump_count"),
    [("", 1), ("COMMENT ON TABLE account IS 'for \"{}_owner\"'", 2)],
)
async def test_cached_analysis_equals_a_new_one(
    instance, server, monkeypatch, addition, expected_dump_count
):
    first, second = create_databases(instance, SCHEMA)
    for database in (first, second):
        with instance.connect(database) as connection:
            connection.execute(addition.format(first))
    expected, expected_tables = await dump_schema(server, SchemaCache(server), second)
    dumped_databases, run_dump = [], analysis.dump_schema

    def record_dump(server, database, *arguments):
        dumped_databases.append(database)
        return run_dump(server, database, *arguments)

    monkeypatch.setattr(analysis, "dump_schema", record_dump)
    cache = SchemaCache(server)
    await dump_schema(server, cache, first)
    actual, actual_tables = await dump_schema(server, cache, second)
    assert len(dumped_databases) == expected_dump_count
    assert list_statements(actual) == list_statements(expected)
    assert (actual.fingerprint, actual_tables) == (expected.fingerprint, expected_tables)


async def test_analysis_during_a_reversed_change_is_not_shared(instance, server):
    first, second = create_databases(instance, SCHEMA)
    cache = SchemaCache(server)
    with (
        contextlib.closing(await server.open_session(first)) as session,
        instance.connect(first) as connection,
    ):
        result = await begin_trial_analysis(cache, session, await read_schema_roles(server, first))
        connection.execute("ALTER INDEX account_a RENAME TO intruder")
        wrong_inventory = await result.read_inventory()
        connection.execute("ALTER INDEX intruder RENAME TO account_a")
        await session.execute("COMMIT")
        await result.check_unchanged()
    schema, _ = await dump_schema(server, cache, second)
    assert schema.get_inventory() != wrong_inventory


async def test_verifier_rejects_a_change_to_a_schema_that_it_has_accepted(instance, server):
    first, second = create_databases(instance, SCHEMA)
    schema, _ = await dump_schema(server, SchemaCache(server), first)
    verifier, roles = SchemaVerifier(server), await read_schema_roles(server, second)
    with contextlib.closing(await server.open_session(second)) as session:
        await verifier.verify_schema(session, schema, roles)
        await session.execute("ALTER TABLE public.task ALTER total SET NOT NULL")
        with pytest.raises(SchemaMismatchError, match="total"):
            await verifier.verify_schema(session, schema, roles)
