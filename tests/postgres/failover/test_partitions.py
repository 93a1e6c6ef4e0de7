"""Partitions PostgreSQL, its agents and the gateway. Requires root.

The default run covers each partition at one step of a cutover. `-m extended` runs every step.
"""

import asyncio
import contextlib
import ctypes
import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from tenantshift.protocol.errors import UnavailableError
from tenantshift.verification.faults.partitions import PacketFilter
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_instance,
    connect_to_tenant,
    connect_to_url,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
    get_password,
    get_primary_instance,
    get_sql_ports,
    is_primary_instance,
    list_instances,
    open_library_client,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.cutover_steps import (
    FAULT_SECONDS,
    MAX_CUTOVER_SECONDS,
    SERVERS,
    assert_move_ends,
    assert_write_gap,
    list_cases,
    pause_move_at,
)
from tests.postgres.support.gateways import (
    GATEWAY,
    get_gateway_address,
    wait_for_problem,
)
from tests.postgres.support.writers import check_writers

CLONE_NEWNET = 0x4000_0000
MARKER_QUERY = """SELECT value FROM "load-0" WHERE key = 'marker'"""
PARTITIONS = [
    ("source-primary", "all", "both"),
    ("source-primary", "source-standbys", "both"),
    ("target-primary", "target-standbys", "inbound"),
    ("target-primary", "all", "outbound"),
    ("gateway", "all", "both"),
    ("gateway", "target-primary", "inbound"),
    ("source-primary", "source-agent", "outbound"),
    ("gateway", "source-agent", "both"),
    ("target-primary", "all", "both"),
    ("source-primary", "all", "inbound"),
    ("gateway", "source-primary", "outbound"),
]


@pytest.fixture(scope="module")
def network_namespace():
    """Applies to this thread, and to the threads and processes that it starts."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original:
        assert libc.unshare(CLONE_NEWNET) == 0, "creating a network namespace requires root"
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(original.fileno(), CLONE_NEWNET) == 0


@pytest.fixture(scope="module")
def cluster(network_namespace, create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster, 2, {"replica_count": 3, "standby_count": 1}, app_server_count=1
    )


@pytest.fixture(scope="module")
def packet_filter(cluster):
    processes = cluster.get_processes()
    cluster.stop()
    return PacketFilter(processes)


@pytest.fixture
def tenant(cluster, packet_filter):
    packet_filter.heal_partitions()
    start_processes(cluster, packet_filter)
    return cluster.create_tenants("db-0", file_count=0)[0]


def start_processes(cluster, packet_filter):
    for process in cluster.get_processes():
        process.start(packet_filter.get_group_id(process))
    cluster.start()
    for server in SERVERS.values():
        wait_for_standbys(cluster, server)


def find_processes(cluster, name):
    side, _, kind = name.rpartition("-")
    if not side:
        return cluster.get_processes() if kind == "all" else [cluster.get_process(GATEWAY)]
    agent = cluster.get_primary(SERVERS[side])
    primary = get_primary_instance(cluster, SERVERS[side])
    standbys = [item for item in list_instances(cluster, SERVERS[side]) if item != primary]
    return {"agent": [agent], "primary": [primary], "standbys": standbys}[kind]


@contextlib.contextmanager
def partition_processes(packet_filter, isolated, others, direction="both"):
    others = [process for process in others if process not in isolated]
    try:
        if direction != "inbound":
            packet_filter.drop_packets(isolated, others)
        if direction != "outbound":
            packet_filter.drop_packets(others, isolated)
        yield
    finally:
        packet_filter.heal_partitions()


def wait_for_demotions(cluster):
    """A direct connection can reach a superseded primary until its Patroni has stopped it."""

    def count_primaries(server):
        return sum(is_primary_instance(cluster, item) for item in list_instances(cluster, server))

    wait_until(lambda: set(map(count_primaries, SERVERS.values())) == {1}, "one primary remains")


def wait_for_route(cluster, tenant, instance):
    (port,) = get_sql_ports(cluster, instance.name).values()
    url = f"postgresql://tenant_owner@{get_gateway_address(cluster)}/{tenant}"

    def is_routed():
        with contextlib.closing(connect_to_url(url, password=get_password(cluster))) as connection:
            return execute_with_timeout(connection, "SELECT inet_server_port()", 3) == port

    wait_until(is_routed, f"the gateway uses {instance}")


@pytest.mark.parametrize(("step", "isolated", "others", "direction"), list_cases(PARTITIONS))
def test_partition_during_cutover(
    cluster, packet_filter, tenant, step, isolated, others, direction
):
    sides = find_processes(cluster, isolated), find_processes(cluster, others)

    with check_writers(cluster, tenant) as writers:
        with contextlib.ExitStack() as partition:
            with pause_move_at(cluster, tenant, step) as operation:
                partition.enter_context(partition_processes(packet_filter, *sides, direction))
            time.sleep(FAULT_SECONDS)
        cluster.wait_for_operation(operation.id)
        wait_for_demotions(cluster)
        assert_move_ends(cluster, tenant, operation)

    case = f"{isolated} {others} {direction} {step}"
    assert_write_gap(writers, MAX_CUTOVER_SECONDS, case)


@pytest.mark.parametrize(
    ("step", "side", "direction"), list_cases(itertools.product(SERVERS, ["outbound", "both"]))
)
def test_promotion_after_a_host_is_partitioned_during_cutover(
    cluster, packet_filter, tenant, step, side, direction
):
    """The old primary is stopped before the promotion, but no peer receives its TCP resets."""
    host = find_processes(cluster, f"{side}-primary") + find_processes(cluster, f"{side}-agent")

    with check_writers(cluster, tenant) as writers:
        with contextlib.ExitStack() as partition:
            with pause_move_at(cluster, tenant, step) as operation:
                others = cluster.get_processes()
                partition.enter_context(partition_processes(packet_filter, host, others, direction))
            time.sleep(1)
            host[0].kill()
            promote_standby(cluster, host[0])
            promotion_time = time.monotonic()
            writers.write_through_new_connection()
            recovery_seconds = time.monotonic() - promotion_time
            cluster.wait_for_operation(operation.id)
        start_processes(cluster, packet_filter)
        assert_move_ends(cluster, tenant, operation)

    print(f"first write after the promotion: {recovery_seconds:.2f} s {side} {direction} {step}")


@pytest.mark.extended
@pytest.mark.parametrize("off_seconds", [6, 30])
def test_power_loss_of_a_primary_and_its_agent(cluster, packet_filter, tenant, off_seconds):
    """No peer receives a TCP reset. Patroni's leader lock outlasts only the shorter outage."""
    host = find_processes(cluster, "source-primary") + find_processes(cluster, "source-agent")

    with check_writers(cluster, tenant) as writers:
        with partition_processes(packet_filter, host, cluster.get_processes()):
            for process in [child for item in host for child in item.list_process_tree()]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            time.sleep(off_seconds)
        start_processes(cluster, packet_filter)

    assert_write_gap(writers, MAX_CUTOVER_SECONDS, f"{off_seconds=}")


@pytest.mark.parametrize("is_agent_isolated", [False, True])
def test_clients_never_return_to_a_superseded_primary_that_still_runs(
    cluster, packet_filter, tenant, is_agent_isolated
):
    old_primary, agent = get_primary_instance(cluster, "db-0"), cluster.get_primary("db-0")
    url = cluster.get_tenants()[tenant]["connection_url"]
    api, row = cluster.get_data_api(), (tenant, "load-0", "marker")
    cluster.wait_for_write(tenant, "db-0")
    wait_for_route(cluster, tenant, old_primary)
    clients = [*cluster.get_processes("app_server"), cluster.get_process(GATEWAY)]
    isolated = [old_primary]
    if is_agent_isolated:
        isolated.append(agent)
    others = [process for process in cluster.get_processes() if process not in clients]

    def assert_reads_are_fresh():
        with connect_to_url(url, password=get_password(cluster)) as connection:
            for _ in range(40):
                time.sleep(0.1)
                assert fetch_value(connection, 'SELECT value FROM "load-0"') == b"new"
                response = api.get_row(*row)
                assert response.status == 503 or response.body == b"new"
                assert cluster.get_servers()["db-0"]["state"] == "active"

    with contextlib.ExitStack() as cleanup:
        cleanup.callback(old_primary.kill)
        with partition_processes(packet_filter, isolated, others):
            new_primary = promote_standby(cluster, old_primary)
            with connect_to_instance(cluster, new_primary, tenant) as connection:
                connection.execute("""UPDATE "load-0" SET value = 'new'""")
            wait_for_route(cluster, tenant, new_primary)
            assert_reads_are_fresh()
        assert_reads_are_fresh()

        for process in map(cluster.get_process, ("db-0-0", "db-0-1")):
            process.kill()
            process.start(packet_filter.get_group_id(process))
        assert_reads_are_fresh()
        cluster.wait_for_write(tenant, "db-0")
        wait_until(lambda: "superseded" in cluster.run_command("doctor").stdout, "doctor names it")
    start_processes(cluster, packet_filter)
    assert_nothing_leaked(cluster)


async def read_through_library(client, tenant):
    """Returns None if the transaction does not begin."""
    with contextlib.suppress(UnavailableError):
        async with client.begin_transaction(tenant, timeout_seconds=5) as connection:
            return (await (await connection.execute(MARKER_QUERY)).fetchone())[0]


async def test_superseded_primary_answers_no_client_that_has_not_heard_of_the_promotion(
    cluster, packet_filter, tenant
):
    """No agent reaches the standbys, so every agent and route still names the old primary."""
    old_primary = get_primary_instance(cluster, "db-0")
    standbys = find_processes(cluster, "source-standbys")
    api, table = cluster.get_data_api(), (tenant, "load-0")
    await asyncio.to_thread(cluster.wait_for_write, tenant, "db-0")
    assert (await asyncio.to_thread(api.put_row, *table, "marker", b"old")).status == 204
    requests = {
        "updated row": lambda: api.get_row(*table, "marker"),
        "new row": lambda: api.get_row(*table, "added"),
        "new table": lambda: api.get_row(tenant, "added", "marker"),
        "deletion of a new row": lambda: api.delete_row(*table, "added"),
        "new ETag": lambda: api.put_row(*table, "marker", b"", headers={"If-Match": '"1000"'}),
    }

    async with contextlib.AsyncExitStack() as cleanup:
        client = await cleanup.enter_async_context(open_library_client(cluster))
        pooled = cleanup.enter_context(connect_to_tenant(cluster, tenant))
        assert fetch_value(pooled, MARKER_QUERY) == b"old"
        assert await read_through_library(client, tenant) == b"old"
        isolated = [old_primary, *map(cluster.get_process, ("db-0-0", "db-0-1"))]
        cleanup.enter_context(partition_processes(packet_filter, isolated, standbys))
        cleanup.callback(old_primary.kill)
        new_primary = promote_standby(cluster, old_primary)
        with connect_to_instance(cluster, new_primary, tenant, "tenant_owner") as writer:
            writer.execute(
                """UPDATE "load-0" SET value = 'new', lsn = 1000;
                CREATE TABLE added AS TABLE "load-0";
                INSERT INTO "load-0" VALUES ('added', '', 1001)"""
            )

        with ThreadPoolExecutor(len(requests)) as executor:
            responses = {name: executor.submit(request) for name, request in requests.items()}
            results = {
                "gateway": execute_with_timeout(pooled, MARKER_QUERY, timeout_seconds=3),
                "library": await read_through_library(client, tenant),
                **{name: response.result().status for name, response in responses.items()},
            }

    assert results == {"gateway": None, "library": None, **dict.fromkeys(requests, 503)}
    await asyncio.to_thread(
        wait_until, lambda: requests["updated row"]().body == b"new", "the new primary is used"
    )


def test_superseded_primary_rejects_no_request(cluster, packet_filter, tenant):
    """The cause of each rejection has been removed on the new primary."""
    old_primary = get_primary_instance(cluster, "db-0")
    standbys = find_processes(cluster, "source-standbys")
    api, row = cluster.get_data_api(), (tenant, "load-0", "marker")
    wait_until(lambda: api.put_row(*row, b"old").status == 204, "the old primary commits")
    with connect_to_instance(cluster, old_primary, tenant) as connection:
        connection.execute(
            """ALTER TABLE "load-0" ADD CONSTRAINT is_old CHECK (value <> 'new');
            CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO audit_log VALUES (1); RETURN NULL; END';
            CREATE TRIGGER audit AFTER DELETE ON "load-0" EXECUTE FUNCTION audit_row()"""
        )
    requests = [lambda: api.put_row(*row, b"new").status, lambda: api.delete_row(*row).status]
    wait_until(lambda: [request() for request in requests] == [409, 409], "both are rejected")

    with contextlib.ExitStack() as cleanup:
        isolated = [old_primary, *map(cluster.get_process, ("db-0-0", "db-0-1"))]
        cleanup.enter_context(partition_processes(packet_filter, isolated, standbys))
        cleanup.callback(old_primary.kill)
        new_primary = promote_standby(cluster, old_primary)
        with connect_to_instance(cluster, new_primary, tenant) as connection:
            connection.execute(
                'ALTER TABLE "load-0" DROP CONSTRAINT is_old; DROP FUNCTION audit_row CASCADE'
            )
        with ThreadPoolExecutor(len(requests)) as executor:
            statuses = list(executor.map(lambda request: request(), requests))

    assert 409 not in statuses


async def test_block_that_has_read_a_superseded_primary_fails(cluster, packet_filter, tenant):
    old_primary = get_primary_instance(cluster, "db-0")
    standbys = find_processes(cluster, "source-standbys")
    async with contextlib.AsyncExitStack() as cleanup:
        client = await cleanup.enter_async_context(open_library_client(cluster))
        block = await cleanup.enter_async_context(contextlib.AsyncExitStack())
        connection = await block.enter_async_context(client.begin_transaction(tenant))
        cleanup.enter_context(partition_processes(packet_filter, [old_primary], standbys))
        cleanup.callback(old_primary.kill)
        new_primary = promote_standby(cluster, old_primary)
        with connect_to_instance(cluster, new_primary, tenant, "tenant_owner") as writer:
            writer.execute("CREATE TABLE added ()")

        with pytest.raises(psycopg.OperationalError):
            await connection.execute("SELECT to_regclass('added')")
            await block.aclose()


def test_gateway_cannot_use_a_lease_from_before_the_promotion(cluster, packet_filter, tenant):
    """The gateway reaches only the old primary, so it cannot hear of the promotion."""
    old_primary, gateway = get_primary_instance(cluster, "db-0"), cluster.get_process(GATEWAY)
    others = [process for process in cluster.get_processes() if process != gateway]
    api, row = cluster.get_data_api(), (tenant, "load-0", "marker")
    wait_until(lambda: api.put_row(*row, b"old").status == 204, "the old primary commits")

    with contextlib.ExitStack() as cleanup:
        pooled = cleanup.enter_context(connect_to_tenant(cluster, tenant))
        cleanup.callback(gateway.kill)
        assert fetch_value(pooled, MARKER_QUERY) == b"old"
        cleanup.enter_context(partition_processes(packet_filter, [old_primary, gateway], others))
        cleanup.callback(old_primary.kill)
        promote_standby(cluster, old_primary)
        wait_until(lambda: api.put_row(*row, b"new").status == 204, "the new primary commits")

        assert execute_with_timeout(pooled, MARKER_QUERY, timeout_seconds=3) is None


def test_cutover_waits_while_the_gateway_cannot_reach_the_target(cluster, packet_filter, tenant):
    agents = [cluster.get_process(f"db-1-{index}") for index in range(2)]
    with connect_to_tenant(cluster, tenant) as connection:
        with partition_processes(packet_filter, find_processes(cluster, "gateway"), agents):
            operation_id = cluster.start_operation("move", tenant, "--to=db-1")
            wait_until(
                lambda: "cannot reach db-1" in cluster.run_command("status").stdout, "it waits"
            )
            assert fetch_value(connection, "SELECT 1") == 1
        cluster.assert_operation_reaches(operation_id, "succeeded")
        assert fetch_value(connection, "SELECT 1") == 1


def test_query_that_gateway_sends_to_an_unreachable_primary_fails(cluster, packet_filter, tenant):
    """Keepalives do not apply to unacknowledged data, which Linux retransmits for 15 minutes."""
    sides = find_processes(cluster, "gateway"), find_processes(cluster, "source-primary")
    with connect_to_tenant(cluster, tenant) as connection, ThreadPoolExecutor() as executor:
        connection.execute("BEGIN")
        with partition_processes(packet_filter, *sides):
            error = executor.submit(connection.execute, "SELECT").exception(timeout=90)
    assert isinstance(error, psycopg.OperationalError)


@pytest.mark.extended
@pytest.mark.xfail(reason="silent-pgbouncer: no route arrives", raises=psycopg.OperationalError)
def test_gateway_without_the_control_plane_serves_a_moved_tenant(cluster, packet_filter, tenant):
    wait_for_route(cluster, tenant, get_primary_instance(cluster, "db-0"))
    host = find_processes(cluster, "gateway")
    control_plane = [p for p in cluster.get_processes() if "-postgres-" not in p.name]
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as connection,
        partition_processes(packet_filter, host, control_plane),
    ):
        wait_until(
            lambda: cluster.run_command("move", tenant, "--to=db-1").returncode == 0,
            f"{tenant=} moves",
        )
        connection.execute("SELECT 1")


def test_status_names_a_gateway_that_reaches_the_agents_but_not_the_primary(
    cluster, packet_filter, tenant
):
    """partition-6"""
    kind, client = "gateway_server_unreachable", cluster.create_admin_client()
    connect_to_tenant(cluster, tenant).close()
    sides = find_processes(cluster, "gateway"), find_processes(cluster, "source-primary")
    with partition_processes(packet_filter, *sides):
        problem = wait_for_problem(cluster, kind)
    assert (problem["subject"], problem["server"]) == (get_gateway_address(cluster), "db-0")
    wait_until(
        lambda: (
            kind not in {p["kind"] for p in client.send_request("GET", "/v1/region")["problems"]}
        ),
        "the problem ends",
    )


def test_gateway_that_cannot_reach_the_primary_refuses_logins(cluster, packet_filter, tenant):
    """After a successful login, libpq tries no other host of its URL."""
    url = cluster.get_tenants()[tenant]["connection_url"]
    connect_to_tenant(cluster, tenant).close()
    sides = find_processes(cluster, "gateway"), find_processes(cluster, "source-primary")
    with partition_processes(packet_filter, *sides):
        wait_for_problem(cluster, "gateway_server_unreachable")
        with pytest.raises(psycopg.OperationalError, match="cannot connect to db-0"):
            psycopg.connect(url, password=get_password(cluster), connect_timeout=5)
