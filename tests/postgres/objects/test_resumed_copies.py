"""A transfer that follows an interrupted one keeps the target's rows, and repairs what differs."""

import contextlib

import pytest

from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)

CASE = """
-- setup
CREATE TABLE item (id serial PRIMARY KEY, name text CHECK (name <> ''), code int UNIQUE);
CREATE INDEX ON item (lower(name));
INSERT INTO item (name, code) SELECT 'Item ' || n, n FROM generate_series(1, 3000) n;
CREATE TABLE event (kind int, total int GENERATED ALWAYS AS (kind * 2) STORED);
INSERT INTO event SELECT n % 3 FROM generate_series(1, 3000) n;
CREATE UNLOGGED TABLE emptied AS SELECT generate_series(1, 100) AS id;
CREATE TABLE rewritten AS SELECT generate_series(1, 1000) AS id;
CREATE TABLE filled (id int);
CREATE MATERIALIZED VIEW summary AS SELECT kind, count(*) FROM event GROUP BY 1;
CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'fired'; END $$;
CREATE TRIGGER guard BEFORE INSERT ON rewritten FOR EACH ROW EXECUTE FUNCTION fail();
ALTER TABLE rewritten ENABLE ALWAYS TRIGGER guard;
SELECT lo_from_bytea(77, 'first');
-- check
SET enable_seqscan = off; SELECT id FROM item WHERE lower(name) IN ('item 5', 'new', 'item 2999')
"""
CHANGES = """
UPDATE item SET code = -code WHERE id < 3; UPDATE item SET code = 3 + code WHERE id < 3
DELETE FROM item WHERE id % 100 = 0; INSERT INTO item (name) VALUES ('New')
DELETE FROM event WHERE ctid IN (SELECT ctid FROM event WHERE kind = 1 LIMIT 2)
INSERT INTO event VALUES (2), (2); REFRESH MATERIALIZED VIEW summary
TRUNCATE emptied; INSERT INTO filled VALUES (1); UPDATE rewritten SET id = -id
SELECT lo_put(77, 0, 'second'), lo_from_bytea(78, 'new')
ALTER DATABASE :database SET work_mem = '5MB'
""".strip()


def fetch_value(servers, server, query):
    with open_connection(servers.get_conninfo(server)) as connection:
        return connection.execute(query).fetchone()[0]


@contextlib.contextmanager
def interrupt_move(servers, pair, server, strategy):
    """The block runs after the first round. The sessions on `server` are then lost."""
    failpoint = servers.cluster.arm_failpoint("postgres.after_first_round", "suspend")
    operation_id = pair.start_move(strategy)
    with failpoint.keep_suspended():
        yield
        fetch_value(
            servers,
            server,
            "SELECT count(pg_terminate_backend(pid, 10000)) FROM pg_stat_activity "
            f"WHERE starts_with(datname, '{pair.tenant}') AND application_name ~ '^tenantshift'",
        )
    move = pair.finish_move(operation_id)
    assert move["phase"] == "succeeded", move["error"]
    assert len(servers.cluster.list_moves(tenant=pair.tenant)) == 1


def count_older_items(pair, xid):
    return pair.fetch_rows(f"SELECT count(*) FROM item WHERE age(xmin) > age(xid '{xid}')")[0][0]


@pytest.mark.parametrize(("server", "strategy"), [(SOURCE, "stream"), (TARGET, "dump")])
def test_only_the_changed_rows_are_copied_again(servers, server, strategy):
    pair = DatabasePair(servers, parse_case(CASE))
    with interrupt_move(servers, pair, server, strategy):
        pair.write_to_both(CHANGES if server == SOURCE else CHANGES.rpartition("\n")[0])
        xid = fetch_value(servers, TARGET, "SELECT pg_current_xact_id()::xid")
    pair.assert_equal()
    assert count_older_items(pair, xid) == 3000 - 30 - 2
