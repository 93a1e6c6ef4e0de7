"""An object without any privilege, even its owner's, can be granted again after a move."""

import pytest

from tests.postgres.objects.databases import DatabasePair, parse_case

SUPERUSER_TABLE = """-- setup
CREATE FUNCTION get_value(int) RETURNS int IMMUTABLE RETURN $1;
-- superuser setup
CREATE TABLE item AS SELECT 1 AS id; CREATE INDEX ON item (get_value(id));"""
CASES = {
    "table": """-- setup
CREATE TABLE item (id int CHECK (id > 0)); INSERT INTO item VALUES (1);
REVOKE ALL ON item FROM CURRENT_USER;
-- check
GRANT SELECT ON item TO CURRENT_USER; TABLE item""",
    "large object": """-- setup
SELECT lo_from_bytea(7, 'a'); REVOKE ALL ON LARGE OBJECT 7 FROM CURRENT_USER;
-- check
GRANT SELECT ON LARGE OBJECT 7 TO CURRENT_USER; SELECT lo_get(7)""",
    "superuser's table": f"""{SUPERUSER_TABLE}
REVOKE ALL ON item FROM CURRENT_USER;
-- check
SELECT count(*) FROM information_schema.tables WHERE table_schema = 'public'""",
    "superuser's function": f"""{SUPERUSER_TABLE}
CREATE FUNCTION get_key() RETURNS int IMMUTABLE RETURN 1;
REVOKE ALL ON FUNCTION get_key FROM PUBLIC, CURRENT_USER;
-- check
SELECT has_function_privilege('get_key()', 'EXECUTE')""",
}


@pytest.mark.parametrize("kind", CASES)
def test_object_without_privileges_keeps_a_valid_acl(servers, versions, kind):
    pair = DatabasePair(servers, parse_case(CASES[kind]))
    pair.assert_move_succeeds("dump")
    pair.assert_equal_on_source_version(versions)
