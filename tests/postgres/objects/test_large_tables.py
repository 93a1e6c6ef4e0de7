"""A large table is read in ranges, and hashed by the servers."""

import pytest

from tests.postgres.objects.databases import DatabasePair, parse_case

# The fill factor gives few rows many pages.
TABLE = """
CREATE TYPE mood AS ENUM ('sad', 'fine');
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE item (
    id positive PRIMARY KEY, r mood, data text, tags int[], absent bytea,
    doubled int GENERATED ALWAYS AS (2 * id) STORED, filler char(500) DEFAULT 'ä'
) WITH (fillfactor = 10);
CREATE INDEX ON item (length(data));
INSERT INTO item (id, r, data, tags)
SELECT n, CASE WHEN n % 3 = 0 THEN 'sad'::mood END,
    repeat('x', CASE WHEN n % 500 = 0 THEN 100000 ELSE n % 7 END), ARRAY[n, NULL]
FROM generate_series(1, 4500) n;
UPDATE item SET tags[2] = 0 WHERE id < 100;
DELETE FROM item WHERE id BETWEEN 1000 AND 1200;
"""
WRITE = "UPDATE item SET data = data || 'y' WHERE id = 7"


@pytest.mark.parametrize("setup", ["setup", "superuser setup"])
def test_large_table_equals_its_reference(servers, setup):
    script = f"{TABLE} GRANT ALL ON item TO tenant_owner"
    pair = DatabasePair(servers, parse_case(f"-- {setup}\n{script}\n-- during move\n{WRITE}"))
    assert pair.fetch_rows("SELECT pg_relation_size('item') > 32 << 20") == [(True,)]
    with pair.write_continuously():
        pair.assert_move_succeeds("stream")
    pair.assert_equal()
