"""Moves while a zone or a gateway's host drops all packets. Requires root."""

import contextlib
import itertools
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.verification.faults.lost_hosts import list_zone_processes, lose_hosts
from tenantshift.verification.polling import wait_until
from tests.postgres.failover.test_partitions import network_namespace  # noqa: F401
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
    get_primary_instance,
    get_sql_ports,
    list_databases,
    list_instances,
    wait_for_problem,
    wait_for_standbys,
)

pytestmark = pytest.mark.usefixtures("network_namespace")

MAX_LOCK_SECONDS = 24
"""A lost gateway's transaction lasts about 8 s, and that of another client 25 s or more."""


def create_zonal_cluster(create_cluster, server_count=2, **fleet_overrides):
    return create_postgres_cluster(
        create_cluster,
        server_count,
        {"replica_count": 3, "postgres_version": 15},
        catalog="etcd",
        app_server_count=0,
        gateway={"count": 2},
        **fleet_overrides,
    )


@pytest.fixture(scope="module")
def shared_cluster(create_shared_cluster, network_namespace):  # noqa: F811
    return create_zonal_cluster(create_shared_cluster)


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.start()
    for name, server in shared_cluster.get_servers().items():
        if server["state"] != "active":
            shared_cluster.run_json("uncordon", name)
        wait_for_standbys(shared_cluster, name)
    return shared_cluster


@contextlib.contextmanager
def check_acknowledged_writes(cluster, tenant):
    """A client with the timeouts that a lost host requires. Yields a wait for its next write."""
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE event (id bigint PRIMARY KEY)")
    url, password = cluster.get_tenants()[tenant]["connection_url"], get_password(cluster)
    options = {"connect_timeout": 2, "tcp_user_timeout": 3000}
    options |= {"keepalives_idle": 1, "keepalives_interval": 1}
    ids, acknowledged, stopped = itertools.count(), [], threading.Event()

    def write_rows():
        while not stopped.wait(0.1):
            with (
                contextlib.suppress(psycopg.OperationalError),
                psycopg.connect(url, password=password, autocommit=True, **options) as connection,
            ):
                while not stopped.wait(0.02):
                    connection.execute("INSERT INTO event VALUES (%s)", [row_id := next(ids)])
                    acknowledged.append(row_id)

    def wait_for_write():
        count = len(acknowledged)
        wait_until(lambda: len(acknowledged) > count + 1, f"{tenant} accepts a write", 120)

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_rows)
        try:
            wait_for_write()
            yield wait_for_write
            wait_for_write()
        finally:
            stopped.set()
    writer.result()
    with connect_to_tenant(cluster, tenant) as connection:
        assert set(acknowledged) <= set(fetch_value(connection, "SELECT array_agg(id) FROM event"))


def get_standby(cluster, server):
    primary = get_primary_instance(cluster, server)
    return next(item for item in list_instances(cluster, server) if item != primary)


def kill_standby(cluster, server):
    (standby := get_standby(cluster, server)).kill()
    wait_for_problem(cluster, f"{server} has 1 streaming")
    return standby


def test_tenant_leaves_a_degraded_server_but_does_not_lose_a_live_copy(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    standby = kill_standby(cluster, "db-0")
    cluster.run_json("move", tenant, "--to=db-1")

    operation_id = cluster.start_operation("move", tenant, "--to=db-0")

    wait_for_problem(cluster, "db-0 has 1 streaming .* source has 2")
    assert cluster.get_tenants()[tenant]["server"] == "db-1"
    standby.start()
    cluster.assert_operation_reaches(operation_id, "succeeded")


def test_drain_admits_no_move_that_would_lose_a_live_copy(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.create_tenants("db-1", file_count=0)
    standby = kill_standby(cluster, "db-1")

    operation_id = cluster.start_operation("drain", "db-0")

    assert "source has 2" in cluster.wait_for_operation(operation_id, "blocked")["blocked_reason"]
    assert cluster.list_moves(tenant=tenant) == []
    standby.start()
    cluster.assert_operation_reaches(operation_id, "succeeded")


def test_retired_copy_stays_until_the_target_has_as_many_live_copies(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    arguments = "orchestrator.before_handoff", "move", tenant, "--to=db-1"
    leader = cluster.arm_failpoint(arguments[0], "stop")
    orchestrators = cluster.get_processes("orchestrator")
    orchestrators[0].kill()  # It would take over.
    with cluster.start_command(*arguments[1:], "--detach"), leader.keep_paused():
        get_standby(cluster, "db-1").kill()
    (move,) = cluster.list_moves(tenant=tenant)
    pattern = f"db-1 has 1 streaming .* source has 2.*{move['id']}"
    wait_until(lambda: re.search(pattern, orchestrators[1].log_file.read_text()), "it is refused")
    assert f"{tenant}.1.old" in list_databases(cluster, "db-0")

    kill_standby(cluster, "db-0")

    wait_until(lambda: f"{tenant}.1.old" not in list_databases(cluster, "db-0"), "it is deleted")


@pytest.mark.parametrize("has_unacknowledged_reply", [False, True])
def test_cutovers_continue_without_the_host_of_a_tenants_gateway(cluster, has_unacknowledged_reply):
    """The lost gateway has a client of the tenant, whose transaction blocks a cutover.

    Keepalives end that transaction, unless its backend retransmits a reply.
    """
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with (
        check_acknowledged_writes(cluster, tenant) as wait_for_write,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as connection,
    ):
        connection.execute("BEGIN; INSERT INTO event VALUES (-1)")
        pid = fetch_value(connection, "SELECT pg_backend_pid()")
        if has_unacknowledged_reply:
            connection.pgconn.send_query(b"SELECT pg_sleep(3)")
            time.sleep(1)  # The gateway reports its backends twice a second.
        names = {port: name for name, port in get_sql_ports(cluster, "gateway").items()}

        with lose_hosts([cluster.get_process(names[connection.info.port])]):
            with connect_to_server(cluster, "db-0") as direct:
                query = "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = %s"
                wait_until(lambda: fetch_value(direct, query, pid), "it ends", MAX_LOCK_SECONDS)
            for server in ("db-1", "db-0"):
                cluster.run_json("move", tenant, f"--to={server}")
                wait_for_write()

    assert {move["phase"] for move in cluster.list_moves(tenant=tenant)} == {"succeeded"}


@pytest.mark.extended
def test_drain_finishes_while_a_zone_is_lost(create_cluster):
    cluster = create_zonal_cluster(create_cluster)
    first, *_ = cluster.create_tenants("db-0", count=4, file_count=0)
    cluster.run_json("move", first, "--to=db-1")
    with check_acknowledged_writes(
        cluster, cluster.create_tenants("db-0", file_count=0)[0]
    ) as wait:
        operation_id = cluster.start_operation("drain", "db-0")

        with lose_hosts(list_zone_processes(cluster, 0)):
            cluster.assert_operation_reaches(operation_id, "succeeded")
            wait()

    assert cluster.count_tenants_by_server() == {"db-1": 5}
    cluster.start()
    assert_nothing_leaked(cluster)
