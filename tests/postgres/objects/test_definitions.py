"""The comparison of two catalogs notices a change to the definition of any kind of object."""

import contextlib

import pytest
from psycopg.conninfo import conninfo_to_dict

from tenantshift.postgres.schema.inventory import find_different_object, read_inventory
from tenantshift.postgres.sql.session import SqlSession
from tests.postgres.objects.databases import REFERENCE, SOURCE, TARGET

TABLE = "CREATE TABLE item (a int, b int);"
FUNCTION = "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';"
SERVER = "CREATE FOREIGN DATA WRAPPER inert; CREATE SERVER remote FOREIGN DATA WRAPPER inert;"
VARIATIONS = [
    ("CREATE TABLE item (a text DEFAULT {})", "'EUR'", "'USD'"),
    ("CREATE TABLE item (a text DEFAULT {})", "'a (b)'", "'a b'"),
    ("CREATE TABLE item (a numeric CHECK (a < {}))", "1.5", "2.5"),
    ("CREATE TABLE item (a int, b int GENERATED ALWAYS AS (a {} 2) STORED)", "+", "*"),
    (TABLE + "CREATE VIEW answer AS SELECT a FROM item WHERE {}", "a < b", "b < a"),
    (TABLE + "CREATE VIEW answer AS SELECT {}(a) AS value FROM item", "min", "max"),
    (TABLE + "CREATE VIEW answer AS SELECT '{{{}}}'::regclass[] AS names", "item", "99999999"),
    (TABLE + "CREATE INDEX by_value ON item ({})", "a, b", "b, a"),
    (TABLE + "CREATE INDEX by_value ON item (a) WHERE b {}", "IS NULL", "IS NOT NULL"),
    (TABLE + "CREATE POLICY visible ON item {} (a = 1)", "USING", "WITH CHECK"),
    (TABLE + "CREATE POLICY visible ON item USING (a = {})", "1", "2"),
    (TABLE + "CREATE STATISTICS shifted ON (a + {}), b FROM item", "1", "2"),
    (TABLE + "CREATE PUBLICATION feed FOR TABLE item WHERE (a = {})", "1", "2"),
    (TABLE + "CREATE PUBLICATION feed WITH (publish = '{}')", "insert", "insert, delete"),
    (
        f"{TABLE} {FUNCTION} CREATE TRIGGER fired BEFORE UPDATE ON item FOR EACH ROW "
        "WHEN ({}.a = 1) EXECUTE FUNCTION fire()",
        "old",
        "new",
    ),
    ("CREATE TABLE item (a int, b int) PARTITION BY LIST ({})", "a", "b"),
    (
        "CREATE TABLE item (a int) PARTITION BY LIST (a);"
        "CREATE TABLE part PARTITION OF item FOR VALUES IN ({})",
        "1",
        "2",
    ),
    ("CREATE DOMAIN amount AS int DEFAULT {}", "1", "2"),
    ("CREATE DOMAIN amount AS varchar({})", "1", "2"),
    ("CREATE TYPE span AS RANGE (subtype = float8 {})", "", ", subtype_diff = float8mi"),
    ("CREATE FUNCTION get_value(a int DEFAULT {}) RETURNS int RETURN a", "1", "2"),
    ("CREATE FUNCTION get_value() RETURNS int RETURN {}", "1", "2"),
    ("CREATE AGGREGATE total(int) (sfunc = {}, stype = int)", "int4pl", "int4mul"),
    (SERVER + "CREATE FOREIGN TABLE item () SERVER remote OPTIONS (name '{}')", "a", "A"),
    (SERVER + "CREATE USER MAPPING FOR PUBLIC SERVER remote OPTIONS (password '{}')", "a", "b"),
    (TABLE + "GRANT SELECT {} ON item TO PUBLIC", "", ", MAINTAIN"),
    (
        TABLE + "GRANT SELECT ON item TO tenant_owner WITH GRANT OPTION;"
        "SET ROLE {}; GRANT SELECT ON item TO PUBLIC; RESET ROLE",
        "tenant_owner",
        "NONE",
    ),
]


@pytest.fixture(scope="module")
def versions():
    return dict.fromkeys((SOURCE, TARGET, REFERENCE), 17)


@pytest.mark.parametrize(("script", "value", "other_value"), VARIATIONS)
async def test_different_definition_is_found(servers, script, value, other_value):
    session = await SqlSession.connect(conninfo_to_dict(servers.get_conninfo(REFERENCE)))

    async def create_objects(text):
        await session.execute("ROLLBACK; BEGIN; SET LOCAL search_path = public")
        await session.execute(script.format(text), "SET LOCAL search_path = pg_catalog")

    with contextlib.closing(session):
        await create_objects(value)
        expected = await read_inventory(session, [])
        await create_objects(value)
        assert await find_different_object(session, [], expected) is None
        await create_objects(other_value)
        assert await find_different_object(session, [], expected)
