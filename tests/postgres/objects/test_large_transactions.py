"""A known issue of transactions that exceed `logical_decoding_work_mem`. See README.md."""

import pytest

from tests.postgres.objects.databases import DatabasePair, parse_case

pytestmark = pytest.mark.extended


@pytest.mark.xfail(reason="campaign-15: every round copies all streamed tables again")
def test_tenant_with_steady_large_transactions_moves(servers):
    """The index makes a copy of `item` exceed `max_write_pause_ms`."""
    case = """-- setup
    CREATE TABLE item (id int PRIMARY KEY, body text);
    ALTER TABLE item ALTER body SET STORAGE EXTERNAL;
    INSERT INTO item SELECT generate_series(1, 6000);
    CREATE FUNCTION delay_value(id int) RETURNS int LANGUAGE sql IMMUTABLE
        AS 'SELECT id FROM pg_sleep(0.001)';
    CREATE INDEX ON item (delay_value(id));
-- during move
UPDATE item SET body = repeat(md5(random()::text), 2200000) FROM pg_sleep(2) WHERE id = 1"""
    pair = DatabasePair(servers, parse_case(case))
    with pair.write_continuously():
        pair.assert_move_succeeds("stream")
