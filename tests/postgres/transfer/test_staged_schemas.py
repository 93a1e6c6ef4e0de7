"""A staged server gets its databases by copying a template's files, and follows migrations."""

import subprocess

import psycopg
from psycopg.conninfo import make_conninfo

from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    assert_nothing_leaked,
    connect_to_instance,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    list_instances,
)

SETUP = "CREATE TABLE item AS SELECT generate_series(1, 1000) AS id; CREATE INDEX ON item (id)"
MIGRATION = "ALTER TABLE item ADD rank int DEFAULT 7; CREATE TABLE tag AS SELECT 1 AS id"
TEMPLATE_QUERY = "SELECT oid FROM pg_database WHERE datname ~ '^tenantshift_template_[0-9]'"
# CREATE DATABASE logs no page under FILE_COPY, so its pages keep the template's positions.
HEADER_QUERY = """
SELECT count(DISTINCT pg_read_binary_file(concat('base/', oid, '/1255'), 0, 8))
FROM pg_database WHERE datname ~ '^tenantshift_template_[0-9]|\\.new$'
"""


def start_slow_backup(connection, directory):
    info = connection.info
    conninfo = make_conninfo(host=info.host, port=info.port, user=info.user, password=info.password)
    program = find_server_directory(MAJOR_VERSION) / "pg_basebackup"
    options = "--max-rate=32k", "--checkpoint=fast", "--wal-method=none", f"--pgdata={directory}"
    return subprocess.Popen([program, f"--dbname={conninfo}", *options])


def test_catch_up_sends_no_unchanged_schema(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    tenants = cluster.create_tenants("db-0", count=2, file_count=0)
    query = "SELECT count(*) FROM tenantshift.import_schemas"

    with (
        cluster.suspend_operation_at("orchestrator.before_staging_sync", "drain", "db-0") as drain,
        connect_to_server(cluster, "db-1") as target,
    ):
        target.execute("SET default_transaction_read_only = off")
        target.execute("DELETE FROM tenantshift.import_schemas")  # A dump would store it again.
    drain.assert_ends_in("succeeded")

    assert cluster.count_tenants_by_server() == {"db-1": len(tenants)}
    with connect_to_server(cluster, "db-1") as target:
        assert fetch_value(target, query) == 0


def test_migration_of_all_tenants_keeps_their_staged_rows(create_cluster, tmp_path):
    servers = [{"name": "db-0"}, {"name": "db-1", "replica_count": 2}]
    cluster = create_postgres_cluster(
        create_cluster, servers=servers, app_server_count=0, orchestrator_count=1
    )
    tenants = cluster.create_tenants("db-0", count=3, file_count=0)
    for tenant in tenants:
        with connect_to_tenant(cluster, tenant) as connection:
            connection.execute(SETUP)

    with (
        cluster.suspend_operation_at("orchestrator.before_staging_sync", "drain", "db-0") as drain,
        connect_to_server(cluster, "db-1") as target,
    ):
        assert target.execute(TEMPLATE_QUERY).rowcount == 1
        assert fetch_value(target, HEADER_QUERY) == 1
        xid = fetch_value(target, "SELECT pg_current_xact_id()::xid")
        backup = start_slow_backup(target, tmp_path / "backup")
        query = "SELECT FROM pg_stat_progress_basebackup WHERE backup_streamed > 0"
        wait_until(lambda: target.execute(query).rowcount, "the backup runs")
        for tenant in tenants:
            with connect_to_tenant(cluster, tenant) as connection:
                connection.execute(MIGRATION)
    try:
        drain.assert_ends_in("succeeded")
        assert backup.wait(60) != 0
    finally:
        backup.kill()

    def read_contents(instance, tenant):
        query = """SELECT count(*), sum(rank), (TABLE tag) FROM item
            WHERE age(xmin) > age(%s::xid) AND id > 0"""
        try:
            with connect_to_instance(cluster, instance, tenant) as connection:
                connection.execute("SET enable_seqscan = off")
                return connection.execute(query, [xid]).fetchone()
        except psycopg.OperationalError:  # A standby replays the activation later.
            return None

    for instance in list_instances(cluster, "db-1"):
        for tenant in tenants:
            contents = wait_until(lambda i=instance, t=tenant: read_contents(i, t), "it is open")
            assert contents == (1000, 7000, 1)
    assert_nothing_leaked(cluster)
