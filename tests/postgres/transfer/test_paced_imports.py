"""Imports into a server whose tenants must not notice them."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tenantshift.postgres.lifecycle.usage import MIN_TRAFFIC_RATE
from tenantshift.postgres.schema.schema_roles import BATCH_ROW_COUNT
from tenantshift.postgres.transfer.checkpoints import MIN_FILE_COUNT
from tenantshift.postgres.transfer.imports import MAX_IMPORT_WAIT_SECONDS
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)

OWNERS = ["first", "second", "third"]
TABLE = "CREATE TABLE table_{} (id serial PRIMARY KEY, name text UNIQUE)"
LARGE_TABLE = """
CREATE TABLE note (id int PRIMARY KEY, body text UNIQUE, parent_id int REFERENCES note);
CREATE INDEX ON note (lower(body));
CREATE INDEX ON note (parent_id) WHERE parent_id IS NOT NULL;
INSERT INTO note SELECT n, md5(random()::text), nullif(n / 2, 0) FROM generate_series(1, 5000) n
"""
CONTENTS_QUERY = """
SELECT ARRAY[(SELECT md5(string_agg(note::text, '' ORDER BY id)) FROM note),
    (SELECT count(*)::text FROM pg_index WHERE indisvalid AND indisready AND indrelid >= 16384),
    (SELECT string_agg(DISTINCT owner::regrole::text, ' ') FROM (
        SELECT relowner FROM pg_class WHERE oid >= 16384
        UNION SELECT typowner FROM pg_type WHERE oid >= 16384
        UNION SELECT refobjid FROM pg_shdepend JOIN pg_database d ON d.oid = dbid
            WHERE datname = current_database()) owners(owner))]
"""
INDEX_CHECK = """
CREATE EXTENSION amcheck;
SELECT bt_index_parent_check(indexrelid, true) FROM pg_index WHERE indrelid = 'note'::regclass
"""


@contextlib.contextmanager
def keep_reading(cluster, tenant):
    """Enters once the tenant's server has measured the traffic."""
    is_stopped = threading.Event()

    def run_queries():
        with connect_to_tenant(cluster, tenant) as connection:
            while not is_stopped.wait(0.01):
                # A backend reports its transactions only along with the statistics of a table.
                connection.execute("SELECT FROM pg_am")

    def is_busy():
        return cluster.get_tenants()[tenant]["load"] > MIN_TRAFFIC_RATE

    with ThreadPoolExecutor(1) as executor:
        reading = executor.submit(run_queries)
        try:
            wait_until(is_busy, f"{tenant} is busy")
            yield
        finally:
            is_stopped.set()
    reading.result()


def test_busy_server_with_a_standby_imports_equal_databases(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 2, {"replica_count": 2}, app_server_count=0)
    (stationary,) = cluster.create_tenants("db-1", file_count=0)
    expected = {}
    for owner in OWNERS:
        with connect_to_server(cluster, "db-0") as connection:
            connection.execute(f"CREATE ROLE {owner} LOGIN PASSWORD 'secret'")
            connection.execute(f"CREATE DATABASE {owner} OWNER {owner}")
        with connect_to_server(cluster, "db-0", owner) as connection:
            tables = map(TABLE.format, range(BATCH_ROW_COUNT * 2 // 3))
            connection.execute(";".join([f"SET ROLE {owner}", *tables, LARGE_TABLE]))
            expected[owner] = fetch_value(connection, CONTENTS_QUERY)
    cluster.run_json("tenant", "adopt", "--server", "db-0")
    assert sum(tenant["file_count"] for tenant in cluster.get_tenants().values()) > MIN_FILE_COUNT

    with keep_reading(cluster, stationary), connect_to_server(cluster, "db-1") as connection:
        first_lsn = fetch_value(connection, "SELECT pg_current_wal_lsn()")
        cluster.run_json("drain", "db-0")
        query = "SELECT redo_lsn > %s FROM pg_control_checkpoint()"
        wait_until(lambda: fetch_value(connection, query, first_lsn), "a checkpoint has run")

    for owner in OWNERS:
        with connect_to_server(cluster, "db-1", owner) as connection:
            assert fetch_value(connection, CONTENTS_QUERY) == expected[owner]
            connection.execute(INDEX_CHECK)


def test_autovacuum_is_left_only_the_tables_that_need_it(create_cluster):
    parameters = {"autovacuum": "off"}
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, postgres={"parameters": parameters}
    )
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        for name, row_count in {"small": 100, "large": 5000, "unanalyzed": 100}.items():
            connection.execute(f"CREATE TABLE {name} AS SELECT generate_series(1, {row_count})")
        connection.execute("ANALYZE small, large")

    cluster.run_json("move", tenant, "--to=db-1")

    query = "SELECT relname, n_mod_since_analyze FROM pg_stat_user_tables WHERE n_live_tup > 0"
    with connect_to_server(cluster, "db-1", tenant) as connection:
        assert dict(connection.execute(query).fetchall()) == {"large": 5000, "unanalyzed": 100}


def test_first_busy_tenant_of_a_target_waits_a_limited_time_for_its_other_imports(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    busy, stalled = cluster.create_tenants("db-0", count=2, file_count=0)

    with keep_reading(cluster, busy), connect_to_server(cluster, "db-0", stalled) as connection:
        connection.execute("CREATE TABLE note ()")
        with connection.transaction():
            connection.execute("LOCK note")
            operation_id = cluster.start_operation("move", stalled, "--to=db-1")
            query = "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)"
            wait_until(lambda: fetch_value(connection, query), f"the copy of {stalled} is blocked")
            started_at = time.monotonic()
            cluster.run_json("move", busy, "--to=db-1")
            assert time.monotonic() - started_at >= MAX_IMPORT_WAIT_SECONDS

    cluster.assert_operation_reaches(operation_id, "succeeded")
