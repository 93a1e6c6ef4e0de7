"""A PostgreSQL fleet of two hosts with TLS. Each host is a loopback address."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import psycopg

from tenantshift.verification.polling import wait_until
from tests.operator.test_several_hosts import NETWORK_PREFIX, start_host
from tests.postgres.support.connections import connect_to_url, create_postgres_cluster, fetch_value

HOSTS = ["a", "b"]


def test_tenant_moves_over_tls_and_other_tenants_keep_their_connections(create_cluster):
    hosts = [
        {
            "name": name,
            "address": f"{NETWORK_PREFIX}.{index + 11}",
            "catalog": index == 0,
            "orchestrator_count": 1,
        }
        for index, name in enumerate(HOSTS)
    ]
    servers = [
        {"name": "db-0", "hosts": HOSTS, "replica_count": 2},
        {"name": "db-1", "hosts": ["b"]},
    ]
    cluster = create_postgres_cluster(create_cluster, start=False, hosts=hosts, servers=servers)
    cluster.run_json("certificates", "fleet.toml")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        for host in HOSTS:
            stack.callback(cluster.run_json, "down", "--state-dir", host)
        list(executor.map(lambda host: start_host(cluster, host), HOSTS))
        password = json.loads((cluster.directory / "b/cluster.json").read_text())[
            "postgres_password"
        ]
        tenant = cluster.run_json("tenant", "create", "acme", "--server=db-0", "--state-dir=b")
        other = cluster.run_json("tenant", "create", "globex", "--server=db-0", "--state-dir=b")

        with (
            connect_to_url(tenant["connection_url"], password=password) as connection,
            connect_to_url(other["connection_url"], password=password) as other_connection,
        ):
            connection.execute("CREATE TABLE note AS SELECT 'hello' AS body")
            # The gateway closes an idle connection anyway, and an outdated one at the commit.
            with other_connection.transaction():
                other_pid = fetch_value(other_connection, "SELECT pg_backend_pid()")
                cluster.run_json("move", "acme", "--to=db-1", "--strategy=stream", "--state-dir=b")
            assert fetch_value(other_connection, "SELECT pg_backend_pid()") == other_pid
            assert connection.pgconn.ssl_in_use
            assert fetch_value(
                connection, "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
            )
            assert (
                fetch_value(connection, "SELECT body || current_database() FROM note")
                == "helloacme"
            )
            query = executor.submit(other_connection.execute, "SELECT pg_sleep(600)")
            wait_until(lambda: other_connection.cancel_safe() or query.done(), "it is cancelled")
            assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
