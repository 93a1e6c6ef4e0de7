"""Faults and checks for a server `db-0` under Patroni, whose tenant has a table `note`."""

import contextlib
import signal
import time
from pathlib import Path

import psutil
import psycopg

from tenantshift.verification.polling import wait_until
from tenantshift.verification.process import is_process_alive
from tests.postgres.support.connections import (
    connect_to_instance,
    connect_to_tenant,
    connect_to_url,
    create_postgres_cluster,
    fetch_value,
    get_password,
    get_primary_instance,
    get_sql_ports,
    is_primary_instance,
    list_instances,
    wait_for_standbys,
)
from tests.postgres.support.patroni import expire_leader_lock, find_patroni

COUNT_QUERY = "SELECT count(*) FROM note"


def create_server(create_cluster, replica_count=3, **parameters):
    return create_postgres_cluster(
        create_cluster,
        1,
        {"replica_count": replica_count},
        app_server_count=0,
        orchestrator_count=1,
        postgres={"parameters": parameters},
    )


def create_tenant(cluster):
    cluster.start()
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE note (id serial PRIMARY KEY, body text)")
    wait_for_standbys(cluster, "db-0")
    return tenant


def get_instances(cluster):
    """Returns the primary, then the standbys."""
    primary = get_primary_instance(cluster, "db-0")
    return [primary, *(item for item in list_instances(cluster, "db-0") if item != primary)]


def execute_when_available(cluster, tenant, query):
    """Returns the first value of the first answer through the gateway."""

    (port,) = get_sql_ports(cluster, "gateway").values()
    url = f"postgresql://tenant_owner@127.0.0.1:{port}/{tenant}"

    def try_query():
        with (
            contextlib.suppress(psycopg.OperationalError),
            connect_to_url(url, password=get_password(cluster)) as connection,
        ):
            return connection.execute(query).fetchone()

    return wait_until(try_query, f"{tenant} answers")[0]


def insert_row(cluster, tenant, body=""):
    query = f"INSERT INTO note (body) VALUES ('{body}') RETURNING id"
    return execute_when_available(cluster, tenant, query)


def assert_instances_have_rows(cluster, tenant, expected_count):
    assert execute_when_available(cluster, tenant, COUNT_QUERY) == expected_count
    cluster.start()
    insert_row(cluster, tenant)
    wait_for_standbys(cluster, "db-0")
    for instance in list_instances(cluster, "db-0"):
        with connect_to_instance(cluster, instance, tenant) as connection:
            assert fetch_value(connection, COUNT_QUERY) == expected_count + 1


def assert_no_primary(cluster, instances, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        assert not any(is_primary_instance(cluster, instance) for instance in instances)
        time.sleep(0.1)


def watch_log(instance):
    """Returns a function that reads what `instance` has logged since this call."""
    offset = instance.log_file.stat().st_size
    return lambda: instance.log_file.read_bytes()[offset:].decode(errors="replace")


def crash_instances(*instances):
    processes = [process for item in instances for process in item.list_process_tree()]
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    wait_until(lambda: not any(map(is_process_alive, processes)), f"{instances} have exited")


def disconnect_standbys(primary, connection):
    """Lasts until the supervisor restarts. Commits on `connection` wait for no standby."""
    rules = Path(fetch_value(connection, "SHOW hba_file"))
    rules.write_text("host replication all all reject\n" + rules.read_text())
    connection.execute("SET synchronous_commit = local")
    load_time = fetch_value(connection, "SELECT pg_conf_load_time(), pg_reload_conf()")
    query = "SELECT pg_conf_load_time() > %s"
    wait_until(lambda: fetch_value(connection, query, load_time), "the rule is loaded")
    query = "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_replication"
    wait_until(lambda: fetch_value(connection, query), "no standby is connected")


def detach_standby(cluster, standby):
    """It stays a verified witness, but neither reconnects nor follows the next primary."""
    find_patroni(standby).suspend()
    with connect_to_instance(cluster, standby) as connection:
        connection.execute("ALTER SYSTEM SET primary_conninfo = ''")
        connection.execute("SELECT pg_reload_conf()")
        query = "SELECT count(*) = 0 FROM pg_stat_wal_receiver"
        wait_until(lambda: fetch_value(connection, query), f"{standby} has disconnected")


def _write_unsent_wal(cluster, primary):
    with connect_to_instance(cluster, primary) as connection:
        disconnect_standbys(primary, connection)
        connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 1000))")


def crash_with_unsent_wal(cluster, primary):
    _write_unsent_wal(cluster, primary)
    crash_instances(primary)
    expire_leader_lock(cluster, primary)


def stop_with_unsent_wal(cluster, primary):
    """Unlike a crashed primary, it then starts as a diverged standby."""
    _write_unsent_wal(cluster, primary)
    primary.kill(signal.SIGTERM)
    expire_leader_lock(cluster, primary)
