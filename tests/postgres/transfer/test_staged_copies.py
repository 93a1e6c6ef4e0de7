"""A staged copy holds nothing, and is current at its cutover."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)

SETUP = """
CREATE TABLE item (id serial PRIMARY KEY, price numeric, weight float8, tags text[]);
INSERT INTO item (price, weight, tags) SELECT 1.0, 0, '{a}' FROM generate_series(1, 5000);
CREATE TABLE rate (factor int);
INSERT INTO rate VALUES (1);
CREATE FUNCTION scale_id(int) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS $$ BEGIN RETURN $1 * (SELECT factor FROM public.rate); END $$;
CREATE TABLE scaled AS SELECT generate_series(1, 100) AS id;
CREATE INDEX ON scaled (scale_id(id));
CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
CREATE FUNCTION fold(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT public.fold_case($1)';
CREATE TABLE word AS SELECT 'Word' || generate_series(1, 100) AS text;
CREATE INDEX ON word (fold(text));
ANALYZE
"""
# The first three change only the stored form of a value.
CHANGES = """
UPDATE item SET price = 1.00 WHERE id = 1;
UPDATE item SET weight = '-0' WHERE id = 2;
UPDATE item SET tags = '[2:2]={a}' WHERE id = 3;
UPDATE item SET price = NULL WHERE id > 4500;
SELECT nextval('item_id_seq');
UPDATE rate SET factor = 2;
REINDEX TABLE scaled;
ANALYZE item;
ALTER DATABASE "{tenant}" SET work_mem = '5MB';
REVOKE TEMPORARY ON DATABASE "{tenant}" FROM PUBLIC
"""
MIGRATION = """
CREATE OR REPLACE FUNCTION fold_case(text) RETURNS text LANGUAGE sql IMMUTABLE
    AS 'SELECT lower($1)';
REINDEX TABLE word
"""
CONTENTS_QUERY = """
SELECT (SELECT md5(string_agg(item::text, '' ORDER BY id)) FROM item),
    (SELECT last_value FROM item_id_seq),
    (SELECT null_frac FROM pg_stats WHERE (tablename, attname) = ('item', 'price')),
    (SELECT count(*) FROM word WHERE fold(text) = 'word5'),
    (SELECT id FROM scaled WHERE scale_id(id) = 100),
    current_setting('work_mem'), has_database_privilege('public', current_database(), 'TEMP')
"""
HELD_RESOURCES_QUERY = """
SELECT (SELECT count(*) FROM pg_replication_slots) + count(*) FROM pg_stat_activity
WHERE datname <> 'postgres' AND application_name ~ '^tenantshift'
"""


def read_contents(cluster, server, tenant):
    with connect_to_server(cluster, server, tenant) as connection:
        connection.execute("SET enable_seqscan = off")
        return connection.execute(CONTENTS_QUERY).fetchone()


@pytest.mark.parametrize("migration", ["", MIGRATION], ids=["same_schema", "replaced_function"])
def test_cutover_has_every_change_since_staging(create_cluster, migration):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    tenant, _ = cluster.create_tenants("db-0", count=2, file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute(SETUP)

    with (
        cluster.suspend_operation_at("orchestrator.before_staging_sync", "drain", "db-0") as drain,
        connect_to_server(cluster, "db-0") as source,
        connect_to_server(cluster, "db-1") as target,
    ):
        wait_until(
            lambda: not any(fetch_value(c, HELD_RESOURCES_QUERY) for c in (source, target)),
            "the staged copies hold no session and no slot",
        )
        xid = fetch_value(target, "SELECT pg_current_xact_id()::xid")
        with connect_to_tenant(cluster, tenant) as connection:
            connection.execute(CHANGES.replace("{tenant}", tenant) + ";" + migration)
        expected = read_contents(cluster, "db-0", tenant)
    drain.assert_ends_in("succeeded")

    assert read_contents(cluster, "db-1", tenant) == expected
    with connect_to_tenant(cluster, tenant) as connection:
        query = "SELECT count(*) FROM item WHERE age(xmin) > age(%s::xid)"
        assert fetch_value(connection, query, xid) == 4500 - 3
    assert_nothing_leaked(cluster)
