"""A moved tenant's queries get the plans that they had, without waiting for autovacuum."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import DatabasePair, parse_case

CASE = parse_case("""
-- setup
CREATE TABLE event (id int PRIMARY KEY, account_id int, payload text);
INSERT INTO event SELECT n, n % 50, repeat('x', 300) FROM generate_series(1, 10000) n;
CREATE INDEX ON event (account_id);
CREATE TABLE t0 (id serial PRIMARY KEY);
DO $$ BEGIN FOR n IN 1..120 LOOP
    EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY, parent_id int REFERENCES t%s,
        name text NOT NULL UNIQUE)', n, n / 2);
END LOOP; END $$;
""")
COUNT_QUERY = "SELECT count(*) FROM event WHERE account_id = 7"
VISIBILITY_QUERY = "SELECT relallvisible = relpages FROM pg_class WHERE relname = 'event'"
CATALOG_QUERY = "SELECT FROM pg_constraint WHERE contype = 'f'"


@pytest.fixture(scope="module")
def server_parameters():
    return {"autovacuum": "off"}


def explain_query(pair, query):
    return pair.fetch_rows(f"EXPLAIN (ANALYZE, FORMAT JSON) {query}")[0][0][0]["Plan"]


def count_heap_fetches(pair):
    (scan,) = explain_query(pair, COUNT_QUERY)["Plans"]
    assert scan["Node Type"] == "Index Only Scan"
    return scan["Heap Fetches"]


def test_index_only_scans_and_catalog_estimates_survive_a_move(servers):
    pair = DatabasePair(servers, CASE)

    def vacuum_source():  # Any older snapshot keeps the pages from being marked.
        pair.write_to_tenant("VACUUM ANALYZE event")
        return pair.fetch_rows(VISIBILITY_QUERY)[0][0]

    wait_until(vacuum_source, "all pages are visible on the source")
    assert count_heap_fetches(pair) == 0

    pair.assert_move_succeeds("dump")

    assert count_heap_fetches(pair) == 0
    assert explain_query(pair, CATALOG_QUERY)["Plan Rows"] == 120
