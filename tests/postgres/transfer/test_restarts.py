"""A copy that is interrupted within a large table continues there."""

import pytest

from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_primary_instance,
    promote_standby,
    wait_for_standbys,
)

ROW_COUNT = 60_000
ROW_BYTES = 1000
CHECKSUM_QUERY = "SELECT concat(count(*), ' ', sum(hashtext(item::text))) FROM item"


def create_large_tenant(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute(f"""CREATE TABLE item AS
            SELECT id, rpad(id::text, {ROW_BYTES}) AS text FROM generate_series(1, {ROW_COUNT}) id;
            ALTER TABLE item ADD PRIMARY KEY (id), ADD CHECK (id > 0)""")
    return tenant


def count_loaded_rows(connection):
    """An import accepts no connection, so its size stands for its rows."""
    query = """SELECT coalesce(max(pg_database_size(oid)) - pg_database_size('template0'), 0)
        FROM pg_database WHERE datname LIKE '%.new'"""
    return fetch_value(connection, query) // (8192 // 7)


def suspend_copy_at_row(cluster, failpoint, row_count):
    """Lets one batch pass at a time. Returns the failpoint that then holds the copy."""
    with connect_to_server(cluster, "db-1") as target:
        while True:
            failpoint.wait_until_hit()
            if count_loaded_rows(target) >= row_count:
                return failpoint
            for name in ("postgres.after_batch", "postgres.before_batch"):
                with failpoint.keep_suspended():
                    failpoint = cluster.arm_failpoint(name, "suspend")


@pytest.mark.parametrize("server", ["db-0", "db-1"], ids=["source", "target"])
@pytest.mark.parametrize("fault", ["agent_restart", "crash", "failover"])
def test_copy_repeats_at_most_a_tenth(create_cluster, server, fault):
    cluster = create_postgres_cluster(
        create_cluster,
        server_defaults={"replica_count": 2 if fault == "failover" else 1},
        app_server_count=0,
        orchestrator_count=1,
    )
    tenant = create_large_tenant(cluster)
    failpoint = cluster.arm_failpoint("postgres.before_batch", "suspend")
    operation_id = cluster.start_operation("move", tenant, "--to=db-1")

    with suspend_copy_at_row(cluster, failpoint, 0.8 * ROW_COUNT).keep_suspended():
        with connect_to_tenant(cluster, tenant) as connection:
            connection.execute("UPDATE item SET text = 'changed' WHERE id % 1000 = 0")
            expected_checksum = fetch_value(connection, CHECKSUM_QUERY)
        with connect_to_server(cluster, "db-1") as target:
            loaded_count = count_loaded_rows(target)
            xid = fetch_value(target, "SELECT pg_current_xact_id()::xid")
            target.execute("SELECT pg_logical_emit_message(true, '', '')")  # It flushes the WAL.
        assert loaded_count < ROW_COUNT
        if fault == "agent_restart":
            cluster.get_primary(server).restart()
        else:
            wait_for_standbys(cluster, server)
            instance = get_primary_instance(cluster, server)
            instance.kill()
            if fault == "failover":
                promote_standby(cluster, instance)
            instance.start()

    cluster.assert_operation_reaches(operation_id, "succeeded")
    assert len(cluster.list_moves(tenant=tenant)) == 1
    with connect_to_tenant(cluster, tenant) as connection:
        assert fetch_value(connection, CHECKSUM_QUERY) == expected_checksum
        query = "SELECT count(*) FROM item WHERE age(xmin) > age(%s::xid)"
        assert fetch_value(connection, query, xid) >= loaded_count - 0.1 * ROW_COUNT
        connection.execute("SET enable_seqscan = off")
        assert fetch_value(connection, "SELECT count(*) FROM item WHERE id > 0") == ROW_COUNT
    assert_nothing_leaked(cluster)


def test_altered_row_of_a_large_table_fails_its_verification(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    tenant = create_large_tenant(cluster)
    failpoint = cluster.arm_failpoint("postgres.before_batch", "suspend")
    operation_id = cluster.start_operation("move", tenant, "--to=db-1")

    with suspend_copy_at_row(cluster, failpoint, 0.7 * ROW_COUNT).keep_suspended():
        with connect_to_server(cluster, "db-1") as target:
            target.execute(f'ALTER DATABASE "{tenant}.2.new" ALLOW_CONNECTIONS true')
        with connect_to_server(cluster, "db-1", f"{tenant}.2.new") as connection:
            assert connection.execute("UPDATE item SET text = 'altered' WHERE id = 1").rowcount

    cluster.wait_for_operation(operation_id)
    assert "public.item differs on the target" in cluster.list_moves(tenant=tenant)[0]["error"]
