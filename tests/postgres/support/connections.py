"""Connections to the servers and tenants of a PostgreSQL test cluster."""

import contextlib
import json
import os
import re
import threading

import psycopg

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.router import connect_router
from tenantshift.router.postgres import PostgresClient
from tenantshift.runtime.libpq import abort_connection
from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.polling import DEFAULT_TIMEOUT_SECONDS, wait_until
from tests.postgres.support.patroni import expire_leader_lock, find_patroni

MAJOR_VERSION = int(os.environ.get("TEST_POSTGRES_VERSION", "15"))
COPY_IDENTITY = (
    "(SELECT system_identifier || '/' || oid FROM pg_control_system(), pg_database "
    "WHERE datname = current_database())"
)
"""An SQL expression that differs between the copies of a tenant, but not after a promotion."""


def create_postgres_cluster(create_cluster, server_count=2, server_defaults=(), **fleet_overrides):
    server_defaults = {
        "driver": "postgres",
        "postgres_version": MAJOR_VERSION,
        **dict(server_defaults),
    }
    return create_cluster(server_count, server_defaults=server_defaults, **fleet_overrides)


def create_slow_request_client(cluster, region=None):
    """An admin client for requests that wait for a server's disk, which has no time bound."""
    return CheckerAdminClient(cluster.get_endpoints(region), DEFAULT_TIMEOUT_SECONDS)


def get_password(cluster, role="tenant_owner"):
    return json.loads((cluster.state_directory / "credentials.json").read_text())["passwords"][role]


def get_sql_ports(cluster, name_prefix):
    """Returns the ports of PostgreSQL instances or gateways, by process name."""
    ports = json.loads((cluster.state_directory / "deployment.json").read_text())["ports"]
    return {
        key.removesuffix("/sql"): port
        for key, port in ports["127.0.0.1"].items()
        if key.startswith(name_prefix) and key.endswith("/sql")
    } | {
        name: instance.port
        for name, instance in getattr(cluster, "adopted_instances", {}).items()
        if name.startswith(name_prefix)
    }


def connect_to_server(cluster, server, database="postgres", user="postgres", **parameters):
    """Connects directly to the server's primary, in autocommit mode."""
    ports = [str(port) for port in get_sql_ports(cluster, f"{server}-postgres-").values()]
    defaults = {
        "host": ",".join("127.0.0.1" for _ in ports),
        "port": ",".join(ports),
        "target_session_attrs": "primary",
        "password": parameters.get("password") or get_password(cluster, user),
        "autocommit": True,
        "keepalives_idle": 1,  # A server that is killed behind a partition sends no reset.
        "keepalives_interval": 1,
    }
    return psycopg.connect(dbname=database, user=user, **defaults | parameters)


def connect_to_tenant(cluster, tenant, **parameters):
    """A tenant is listed without its URL while no agent of its server answers."""
    url = wait_until(lambda: cluster.get_tenants()[tenant]["connection_url"], f"{tenant} has a URL")
    return connect_to_url(url, **{"password": get_password(cluster)} | parameters)


def connect_to_url(url, **parameters):
    """Connects through a gateway, once it admits the login."""
    defaults = {"autocommit": True, "prepare_threshold": None}

    def try_connect():
        try:
            return psycopg.connect(url, **defaults | parameters)
        except psycopg.OperationalError:
            return None

    return wait_until(try_connect, f"{url} accepts connections")


def fetch_value(connection, query, *parameters):
    return connection.execute(query, parameters or None).fetchone()[0]


def execute_with_timeout(connection, query, timeout_seconds):
    """Returns the first value, or None if the connection fails or the timeout expires."""
    timer = threading.Timer(timeout_seconds, abort_connection, [connection])
    timer.start()
    try:
        return fetch_value(connection, query)
    except psycopg.OperationalError:
        return None
    finally:
        timer.cancel()


def list_databases(cluster, server):
    with connect_to_server(cluster, server) as connection:
        return fetch_value(
            connection,
            "SELECT ARRAY(SELECT datname FROM pg_database "
            "WHERE oid >= 16384 AND datname <> 'provider_admin' ORDER BY 1)",  # a vendor's
        )


def assert_nothing_leaked(cluster, feed_slots=()):
    """Each server has exactly its tenants' databases and standbys' slots. Templates expire."""
    cluster.assert_converged()
    tenants = cluster.get_tenants().values()
    for server in cluster.get_servers():
        expected = {t["name"] for t in tenants if t["server"] == server}
        names = list_databases(cluster, server)
        assert {name for name in names if not name.startswith("tenantshift_template_")} == expected
        with connect_to_server(cluster, server) as connection:
            query = "SELECT ARRAY(SELECT slot_name::text FROM pg_replication_slots)"
            standby_slots = {name.replace("-", "_") for name in get_sql_ports(cluster, server)}
            assert set(fetch_value(connection, query)) <= {*standby_slots, *feed_slots}


def wait_for_problem(cluster, pattern):
    def find_problem():
        problems = cluster.run_json("status")["problems"]
        return next((problem for problem in problems if re.search(pattern, problem)), None)

    return wait_until(find_problem, f"status has a problem that matches {pattern!r}")


def get_standby_agent(cluster, server):
    cluster.wait_until_in_sync()
    (name,) = {f"{server}-0", f"{server}-1"} - {cluster.get_primary(server).name}
    return cluster.get_process(name)


def get_primary_instance(cluster, server):
    with connect_to_server(cluster, server) as connection:
        names = {port: name for name, port in get_sql_ports(cluster, server).items()}
        return cluster.get_process(names[connection.info.port])


def connect_to_instance(cluster, instance, *arguments, **parameters):
    (port,) = get_sql_ports(cluster, instance.name).values()
    address = {"host": "127.0.0.1", "port": port, "target_session_attrs": "any"}
    return connect_to_server(cluster, instance.server, *arguments, **address | parameters)


def list_instances(cluster, server):
    return [cluster.get_process(name) for name in get_sql_ports(cluster, f"{server}-postgres-")]


def is_primary_instance(cluster, instance):
    with (
        contextlib.suppress(psycopg.OperationalError),
        connect_to_instance(cluster, instance, connect_timeout=2) as connection,
    ):
        return not fetch_value(connection, "SELECT pg_is_in_recovery()")
    return False


def promote_standby(cluster, old_primary):
    """Returns the standby that Patroni promotes, without waiting for the leader lock's TTL.

    If `old_primary` still runs, its Patroni is paused, so that PostgreSQL remains a primary.
    """
    if old_primary.name in cluster.adopted_instances:
        return old_primary.promote_standby()
    if patroni := find_patroni(old_primary):
        patroni.suspend()
    standbys = [item for item in list_instances(cluster, old_primary.server) if item != old_primary]

    def find_new_primary():
        expire_leader_lock(cluster, old_primary)
        return next((item for item in standbys if is_primary_instance(cluster, item)), None)

    return wait_until(find_new_primary, f"a standby of {old_primary} is promoted")


def flip_wal_bit(instance, marker):
    """Damages the WAL record that contains `marker`."""
    for path in sorted(instance.data_directory.glob("pgdata/pg_wal/" + "?" * 24), reverse=True):
        if (offset := path.read_bytes().rfind(marker.encode())) >= 0:
            with path.open("r+b") as file:
                return os.pwrite(file.fileno(), bytes([ord(marker[0]) ^ 1]), offset)
    raise AssertionError(f"{marker=} is not in the WAL of {instance}")


def wait_for_standbys(cluster, server):
    expected_count = len(list_instances(cluster, server)) - 1
    query = "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= %s"
    with connect_to_server(cluster, server) as connection:
        connection.execute("SET synchronous_commit = local")
        lsn = fetch_value(connection, "SELECT pg_logical_emit_message(true, '', '')")
        wait_until(
            lambda: fetch_value(connection, query, lsn) == expected_count,
            f"the standbys of {server} are streaming",
        )


@contextlib.asynccontextmanager
async def open_library_client(cluster, **parameters):
    cluster_file = json.loads((cluster.state_directory / "cluster.json").read_text())
    addresses = [p["rpc_address"] for p in cluster_file["processes"] if p["role"] == "orchestrator"]
    async with connect_router(addresses, cluster_file["data_token"]) as router:
        client = PostgresClient(router, password=get_password(cluster), **parameters)
        with contextlib.closing(client):
            yield client


def open_source_server(cluster):
    """Return the agents' SQL interface to db-0."""
    with connect_to_server(cluster, "db-0") as connection:
        parameters = connection.info.get_parameters() | {"password": connection.info.password}
        generation = fetch_value(connection, "SELECT generation FROM tenantshift.server")
        return PostgresServer(parameters, connection.info.server_version // 10_000, generation)
