"""A catch-up skips exactly the relations that neither server has changed since their staging."""

import json

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    get_primary_instance,
    list_databases,
)

CHANGED_TABLES = {"updated", "shortened", "truncated", "refilled", "first_row", "tiny", "total"}
SETUP = """
CREATE TABLE unchanged (id serial PRIMARY KEY, name text);
INSERT INTO unchanged (name) SELECT md5(i::text) FROM generate_series(1, 3000) i;
CREATE TABLE updated (LIKE unchanged INCLUDING INDEXES);
INSERT INTO updated TABLE unchanged;
CREATE UNLOGGED TABLE late (LIKE unchanged INCLUDING INDEXES);
INSERT INTO late TABLE unchanged;
CREATE TABLE shortened AS TABLE unchanged;
CREATE TABLE truncated AS TABLE unchanged;
CREATE TABLE refilled AS TABLE unchanged;
CREATE UNLOGGED TABLE volatile AS TABLE unchanged;
CREATE TABLE first_row (id serial);
CREATE TABLE tiny AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM shortened;
CREATE SEQUENCE never_called;
CREATE SEQUENCE reset;
SELECT setval('reset', 50)
"""
CHANGES = """
UPDATE updated SET name = 'new' WHERE id = 7;
DELETE FROM shortened WHERE id = 3000;
TRUNCATE truncated, refilled;
INSERT INTO refilled SELECT id, 'new' FROM unchanged;
INSERT INTO first_row DEFAULT VALUES;
UPDATE tiny SET id = 2;
REFRESH MATERIALIZED VIEW total;
SELECT setval('never_called', 20, false), setval('reset', 1, false)
"""
TABLES = sorted({*CHANGED_TABLES, "unchanged", "late", "volatile"})
SEQUENCES = ["unchanged_id_seq", "first_row_id_seq", "never_called", "reset"]
CONTENTS_QUERY = "SELECT " + ", ".join(
    [f"(SELECT md5(string_agg(t::text, '' ORDER BY t::text)) FROM {name} t)" for name in TABLES]
    + [f"(SELECT concat(last_value, is_called) FROM {name})" for name in SEQUENCES]
)


def create_tenants(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    tenants = cluster.create_tenants("db-0", count=2, file_count=0)
    for tenant in tenants:
        with connect_to_tenant(cluster, tenant) as connection:
            connection.execute(SETUP)
    return cluster, tenants


def suspend_staged_drain(cluster):
    return cluster.suspend_operation_at("orchestrator.before_staging_sync", "drain", "db-0")


def read_contents(cluster, server, tenant, statements="SELECT"):
    with connect_to_server(cluster, server, tenant) as connection:
        connection.execute(statements)
        return connection.execute(CONTENTS_QUERY).fetchone()


def list_compared_tables(cluster, tenant):
    """Returns the tenant's own tables, for each catch-up that has skipped others."""
    paths = (cluster.state_directory / "logs").glob("db-0-[0-9].log")
    lines = [line for path in paths for line in path.read_text().splitlines()]
    events = [json.loads(line) for line in lines if '"unchanged_tables_skipped"' in line]
    return [
        {name.removeprefix("public.") for name in event["compared_tables"] if "pg_" not in name}
        for event in events
        if event["database"] == tenant
    ]


def test_catch_up_compares_only_the_changed_tables(create_cluster):
    cluster, tenants = create_tenants(create_cluster)

    with suspend_staged_drain(cluster) as drain:
        expected = [read_contents(cluster, "db-0", tenant, CHANGES) for tenant in tenants]
    drain.assert_ends_in("succeeded")

    assert [read_contents(cluster, "db-1", tenant) for tenant in tenants] == expected
    assert list_compared_tables(cluster, tenants[0]) == [CHANGED_TABLES]


def test_skipped_table_can_change_before_the_freeze(create_cluster):
    cluster, (tenant, other_tenant) = create_tenants(create_cluster)
    change = "DELETE FROM late WHERE id = 1; UPDATE late SET name = 'new' WHERE id = 2"

    with suspend_staged_drain(cluster) as drain:
        failpoint = cluster.arm_failpoint("server.before_freeze", "suspend")
    with failpoint.keep_suspended():
        wait_until(lambda: cluster.count_tenants_by_server().get("db-1"), "one tenant has moved")
        tenant = tenant if tenant in list_databases(cluster, "db-0") else other_tenant
        expected = read_contents(cluster, "db-0", tenant, change)
    drain.assert_ends_in("succeeded")

    assert read_contents(cluster, "db-1", tenant) == expected
    assert list_compared_tables(cluster, tenant) == [{"total"}]


def test_staged_copy_that_accepted_connections_is_compared(create_cluster):
    cluster, (tenant, _) = create_tenants(create_cluster)
    expected, staged_name = read_contents(cluster, "db-0", tenant), f"{tenant}.2.new"

    with suspend_staged_drain(cluster) as drain, connect_to_server(cluster, "db-1") as target:
        target.execute("SET default_transaction_read_only = off")
        target.execute(f'ALTER DATABASE "{staged_name}" ALLOW_CONNECTIONS true')
        with connect_to_server(cluster, "db-1", staged_name) as connection:
            connection.execute("SET default_transaction_read_only = off")
            connection.execute("UPDATE unchanged SET name = 'altered' WHERE id = 1")
        target.execute(f'ALTER DATABASE "{staged_name}" ALLOW_CONNECTIONS false')
    drain.assert_ends_in("succeeded")

    assert read_contents(cluster, "db-1", tenant) == expected


def test_crash_of_the_target_has_all_tables_compared(create_cluster):
    """The crash empties the staged copy's unlogged table."""
    cluster, (tenant, _) = create_tenants(create_cluster)
    expected = read_contents(cluster, "db-0", tenant)

    instance = get_primary_instance(cluster, "db-1")
    failpoint_name = "orchestrator.before_staging_cutovers"
    with cluster.pause_operation_at(failpoint_name, "drain", "db-0") as drain:
        instance.kill()
        instance.start()
    drain.assert_ends_in("succeeded")

    assert read_contents(cluster, "db-1", tenant) == expected
    assert len(cluster.list_moves(tenant=tenant)) == 1
