"""After REINDEX, an index can have other entries for rows that have not changed."""

import pytest

from tests.postgres.objects.databases import DatabasePair, parse_case
from tests.postgres.objects.test_followed_ddl import suspend_move

CASE = """
-- setup
CREATE TABLE rate (factor int);
INSERT INTO rate VALUES (1);
CREATE FUNCTION convert_id(numeric) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1::int';
CREATE FUNCTION scale_id(int) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS $$ BEGIN RETURN public.convert_id($1) * (SELECT factor FROM public.rate); END $$;
CREATE TABLE item AS SELECT generate_series(1, 100) AS id;
CREATE INDEX item_scaled ON item (scale_id(id));
-- check
SET enable_seqscan = off; SELECT id FROM item WHERE scale_id(id) = -5
"""
CHANGES = {
    "row": "UPDATE rate SET factor = -1",
    "overload": "CREATE FUNCTION convert_id(int) RETURNS int IMMUTABLE RETURN -$1",
}


@pytest.mark.parametrize("name", CHANGES)
def test_index_that_is_built_again_during_a_move_has_its_new_entries(servers, name):
    pair = DatabasePair(servers, parse_case(CASE))
    with suspend_move(servers, pair, "stream"):
        pair.write_to_both(f"{CHANGES[name]}\nREINDEX INDEX item_scaled")
    pair.assert_equal()
