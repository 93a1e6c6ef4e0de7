"""Passwords, sessions and routes of a gateway's clients, while tenants move and processes fail."""

import contextlib
import itertools
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    COPY_IDENTITY,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
    get_primary_instance,
    list_instances,
    promote_standby,
)
from tests.postgres.support.gateways import (
    GATEWAY,
    repeat_action,
    wait_for_refusal,
)

TENANT_NAMES = (f"shop-{index}" for index in itertools.count())
WRITE_QUERY = "BEGIN; INSERT INTO note DEFAULT VALUES"


@pytest.fixture(scope="module")
def shared_cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, app_server_count=0)


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.start()
    return shared_cluster


def create_tenant(cluster):
    name = next(TENANT_NAMES)
    cluster.run_json("tenant", "create", name, "--server=db-0")
    with connect_to_tenant(cluster, name) as connection:
        connection.execute("CREATE TABLE note (id serial PRIMARY KEY)")
    return name


def adopt_tenant(cluster, server, role=None):
    """By default its owner has the tenant's name. The password is `first`."""
    name = next(TENANT_NAMES)
    with connect_to_server(cluster, server) as connection:
        connection.execute(f"""CREATE ROLE "{role or name}" LOGIN PASSWORD 'first'""")
        connection.execute(f'CREATE DATABASE "{name}" OWNER "{role or name}"')
    cluster.run_json("tenant", "adopt", f"--server={server}", name)
    return name


def execute_on_server(cluster, server, statement):
    with connect_to_server(cluster, server) as connection:
        connection.execute(statement)


def assert_login_works(cluster, tenant, password):
    with connect_to_tenant(cluster, tenant, password=password) as connection:
        assert fetch_value(connection, "SELECT current_database()") == tenant


def test_password_follows_the_server_of_the_tenant(cluster):
    adopt_tenant(cluster, "db-0")  # The gateway keeps following the source.
    tenant = adopt_tenant(cluster, "db-0")
    url = cluster.get_tenants()[tenant]["connection_url"]
    cluster.run_json("move", tenant, "--to=db-1")
    cluster.assert_converged()
    execute_on_server(cluster, "db-0", f'DROP ROLE IF EXISTS "{tenant}"')
    execute_on_server(cluster, "db-0", f"""CREATE ROLE "{tenant}" LOGIN PASSWORD 'unrelated'""")
    repeat_action(lambda: psycopg.connect(url, password="first").close(), duration_seconds=2.5)

    execute_on_server(cluster, "db-1", f"""ALTER ROLE "{tenant}" PASSWORD 'second'""")

    assert_login_works(cluster, tenant, "second")
    for password in ("first", "unrelated"):
        wait_for_refusal(url, "authentication failed", password=password)


def test_role_of_another_tenant_needs_connect(cluster):
    other, own = (adopt_tenant(cluster, "db-0") for _ in range(2))
    execute_on_server(cluster, "db-0", f'REVOKE CONNECT ON DATABASE "{own}" FROM PUBLIC')
    assert_login_works(cluster, own, "first")
    assert_login_works(cluster, other, "first")

    url = cluster.get_tenants()[own]["connection_url"]
    wait_for_refusal(url, "permission denied", user=other, password="first")
    execute_on_server(cluster, "db-0", f'GRANT CONNECT ON DATABASE "{own}" TO "{other}"')
    connect_to_tenant(cluster, own, user=other, password="first").close()


def test_role_name_that_another_server_uses_locks_nobody_out(cluster):
    first = adopt_tenant(cluster, "db-1", role="application")
    assert_login_works(cluster, first, "first")
    second = adopt_tenant(cluster, "db-0", role="application")
    for tenant in (first, second):
        assert_login_works(cluster, tenant, "first")


def test_role_that_never_uses_a_gateway_is_no_problem(cluster):
    for server in ("db-0", "db-1"):
        tenant = adopt_tenant(cluster, server)
        statement = f"""CREATE ROLE provisioner LOGIN PASSWORD 'secret' IN ROLE "{tenant}" """
        execute_on_server(cluster, server, statement)

    def assert_not_reported():
        assert "provisioner" not in cluster.run_command("status").stdout

    repeat_action(assert_not_reported, duration_seconds=4)
    for server in ("db-0", "db-1"):
        execute_on_server(cluster, server, "DROP ROLE provisioner")


def test_password_of_a_shared_role_is_changed_without_a_command(cluster):
    servers = ("db-0", "db-1")
    tenants = [adopt_tenant(cluster, server, role="shared") for server in servers]
    cluster.run_json("role", "sync", "shared", "--from=db-0")
    for tenant in tenants:
        assert_login_works(cluster, tenant, "first")
    wait_until(lambda: cluster.run_json("status")["healthy"], "the servers have a common hash")

    execute_on_server(cluster, "db-0", "ALTER ROLE shared PASSWORD 'second'")
    assert_login_works(cluster, tenants[0], "second")
    repeat_action(lambda: assert_login_works(cluster, tenants[1], "first"), duration_seconds=2.5)
    execute_on_server(cluster, "db-1", "ALTER ROLE shared PASSWORD 'second'")

    wait_until(lambda: cluster.run_json("status")["healthy"], "the fleet is healthy")
    for tenant, server in zip(tenants, servers, strict=True):
        assert_login_works(cluster, tenant, "second")
        connect_to_server(cluster, server, tenant, "shared", password="second").close()


def test_gateway_that_fails_during_the_copy_holds_no_cutover(cluster):
    tenant = create_tenant(cluster)
    arguments = ("move", tenant, "--to=db-1")
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as connection,
        cluster.suspend_operation_at("postgres.after_first_round", *arguments) as operation,
    ):
        connection.execute("INSERT INTO note DEFAULT VALUES")
        cluster.get_process(GATEWAY).kill()

    operation.assert_ends_in("succeeded")
    cluster.start()
    wait_until(lambda: count_notes(cluster, tenant) == 1, "the gateway has the new route")


def count_notes(cluster, tenant):
    with (
        contextlib.suppress(psycopg.OperationalError),
        connect_to_tenant(cluster, tenant) as connection,
    ):
        return fetch_value(connection, "SELECT count(*) FROM note")


def test_cutover_ends_after_the_paused_gateway_has_failed(cluster):
    tenant = create_tenant(cluster)
    arguments = ("move", tenant, "--to=db-1")
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as connection:
        source_copy = fetch_value(connection, f"SELECT {COPY_IDENTITY}")
        with cluster.suspend_operation_at("postgres.after_pause", *arguments) as move:
            cluster.get_process(GATEWAY).kill()
    state = cluster.wait_for_operation(move.id)["state"]
    cluster.start()
    with connect_to_tenant(cluster, tenant) as connection:
        has_moved = fetch_value(connection, f"SELECT {COPY_IDENTITY}") != source_copy
    assert has_moved == (state == "succeeded")


@pytest.mark.extended
def test_clients_are_served_after_a_downgrade(create_cluster):
    servers = [{"name": "db-0", "postgres_version": 17}, {"name": "db-1", "postgres_version": 15}]
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, servers=servers)
    tenant = create_tenant(cluster)
    with connect_to_tenant(cluster, tenant) as earlier:
        cluster.run_json("move", tenant, "--to=db-1")
        with connect_to_tenant(cluster, tenant) as later:
            for connection in (earlier, later):
                assert fetch_value(connection, "SHOW server_version").startswith("15")
                assert connection.info.parameter_status("server_version").startswith("15")


def create_session_tenant(cluster, *options):
    def has_sessions():
        with (
            connect_to_tenant(cluster, tenant) as first,
            connect_to_tenant(cluster, tenant) as other,
        ):
            return (
                len({fetch_value(item, "SELECT pg_backend_pid()") for item in (first, other) * 2})
                > 1
            )

    tenant = create_tenant(cluster)
    assert cluster.run_json("tenant", "show", tenant)["pool_mode"] == "transaction"
    cluster.run_json("tenant", "pool-mode", tenant, "session", *options)
    wait_until(has_sessions, f"{tenant} has session pooling")
    return tenant


def write_in_sessions(url, password, is_finished, is_preparing=False):
    """Returns the count of acknowledged inserts, and of sessions."""
    insert_count = session_count = 0
    while not is_finished.is_set():
        with contextlib.suppress(psycopg.OperationalError):
            connection = psycopg.connect(
                url,
                password=password,
                autocommit=True,
                prepare_threshold=0 if is_preparing else None,
            )
            with contextlib.closing(connection):
                connection.execute("SET application.marker = 'set'")
                session_count += 1
                while not is_finished.is_set():
                    connection.execute("BEGIN")
                    try:
                        if is_preparing:  # This client is also rarely idle.
                            connection.execute("SELECT pg_sleep(0.02)")
                        marker = fetch_value(connection, "SHOW application.marker")
                        connection.execute("INSERT INTO note DEFAULT VALUES; COMMIT", prepare=False)
                    except psycopg.Error as error:
                        raise AssertionError(f"a transaction failed: {error}") from None
                    assert marker == "set"
                    insert_count += 1
    return insert_count, session_count


@pytest.mark.parametrize("is_preparing", [False, True])
def test_sessions_end_between_transactions_at_each_cutover(cluster, is_preparing):
    tenant, is_finished = create_session_tenant(cluster, "--end-lock-holders"), threading.Event()
    arguments = cluster.get_tenants()[tenant]["connection_url"], get_password(cluster), is_finished
    with contextlib.ExitStack() as cleanup:
        listener = cleanup.enter_context(contextlib.closing(connect_to_tenant(cluster, tenant)))
        listener.execute("SELECT pg_advisory_lock(1)")
        executor = cleanup.enter_context(ThreadPoolExecutor())
        cleanup.callback(is_finished.set)
        writers = [executor.submit(write_in_sessions, *arguments, is_preparing) for _ in range(3)]
        for server in ("db-1", "db-0"):
            cluster.run_json("move", tenant, f"--to={server}")
        with pytest.raises(psycopg.OperationalError):  # It must not continue without its lock.
            listener.execute("SELECT")

    insert_counts, session_counts = zip(*(writer.result() for writer in writers), strict=True)
    assert count_notes(cluster, tenant) == sum(insert_counts)
    assert min(session_counts) >= 2
    assert re.search("Pool mode:? +session", cluster.run_command("tenant", "show", tenant).stdout)
    with connect_to_tenant(cluster, tenant) as first, connect_to_tenant(cluster, tenant) as second:
        first.execute("LISTEN jobs")
        second.execute("NOTIFY jobs")
        assert next(first.notifies(timeout=60)).channel == "jobs"


def send_batches(client, *queries):
    """Pipeline each query with its own Sync, and read no result."""
    client.pgconn.enter_pipeline_mode()
    for query in queries:
        client.pgconn.send_query_params(query.encode(), None)
        client.pgconn.pipeline_sync()


@pytest.mark.usefixtures("stopped_standby_agent")
def test_session_keeps_its_pipelined_transaction_while_a_cutover_waits(cluster):
    """The reply to the first batch must not count as the end of the second."""
    tenant, agent_log = create_session_tenant(cluster), cluster.get_primary("db-0").log_file
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as client,
        contextlib.closing(connect_to_server(cluster, "db-0")) as blocker,
    ):
        statement = f"""COMMENT ON DATABASE "{tenant}" IS NULL"""
        with cluster.pause_operation_at(
            "server.before_freeze", "move", tenant, "--to=db-1"
        ) as move:
            blocker.execute(f"BEGIN; {statement}")
            send_batches(client, "SELECT pg_sleep(0.1)", statement)
            retry_count = agent_log.read_text().count("export_retrying")
        wait_until(
            lambda: agent_log.read_text().count("export_retrying") > retry_count, "it unfreezes"
        )
        blocker.execute("ROLLBACK")
        results = [client.pgconn.get_result() for _ in range(4)]
        assert results[-1].command_status == b"COMMENT", results[-1].error_message
        move.assert_ends_in("succeeded")


@pytest.mark.usefixtures("stopped_standby_agent")
def test_cutover_does_not_commit_half_of_a_pipelined_batch(cluster):
    tenant, agent_log = create_tenant(cluster), cluster.get_primary("db-0").log_file
    statement = b"INSERT INTO note DEFAULT VALUES"
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as client:
        pgconn = client.pgconn
        with cluster.pause_operation_at(
            "server.before_freeze", "move", tenant, "--to=db-1"
        ) as move:
            send_batches(client, "SELECT pg_sleep(0.5)")
            pgconn.send_query_params(statement, None)
            pgconn.flush()
            for _ in range(3):  # the rows, their end, and the reply to Sync
                pgconn.get_result()
            retry_count = agent_log.read_text().count("export_retrying")
        wait_until(
            lambda: (
                cluster.get_tenants()[tenant]["server"] == "db-1"
                or agent_log.read_text().count("export_retrying") > retry_count
            ),
            "the cutover ends or gives up",
        )
        pgconn.send_query_params(statement, None)
        pgconn.pipeline_sync()
        move.assert_ends_in("succeeded")
        wait_until(lambda: count_notes(cluster, tenant), "the batch commits")
    assert count_notes(cluster, tenant) == 2


@pytest.mark.parametrize("case", ["failed COPY", "failed COPY in a session", "former session"])
def test_idle_client_that_keeps_its_server_connection_prevents_no_move(cluster, case):
    tenant = create_session_tenant(cluster) if "session" in case else create_tenant(cluster)
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as client:
        client.execute("CREATE TABLE item (id int)")
        if "COPY" in case:
            with (
                pytest.raises(psycopg.DataError),
                client.cursor().copy("COPY item FROM STDIN") as copy,
            ):
                for _ in range(5):
                    copy.write("invalid\n" * 20_000)
                    time.sleep(0.1)
        else:
            cluster.run_json("tenant", "pool-mode", tenant, "transaction")
        cluster.run_json("move", tenant, "--to=db-1")


def fail_first_cutover(cluster, tenant, connection, before_cutover=lambda: None, begin=WRITE_QUERY):
    """Return the move once it has given up on a transaction, which `connection` leaves open."""
    agent_log = cluster.get_primary("db-0").log_file
    with cluster.suspend_operation_at("server.before_freeze", "move", tenant, "--to=db-1") as move:
        connection.execute(begin)
        before_cutover()
        retry_count = agent_log.read_text().count("export_retrying")
    wait_until(lambda: agent_log.read_text().count("export_retrying") > retry_count, "it unfreezes")
    return move


def test_session_keeps_its_open_transaction_while_a_cutover_waits(cluster):
    tenant, is_finished = create_session_tenant(cluster), threading.Event()
    arguments = cluster.get_tenants()[tenant]["connection_url"], get_password(cluster), is_finished
    with contextlib.ExitStack() as cleanup:
        connection = cleanup.enter_context(contextlib.closing(connect_to_tenant(cluster, tenant)))
        executor = cleanup.enter_context(ThreadPoolExecutor())
        cleanup.callback(is_finished.set)
        writer = executor.submit(write_in_sessions, *arguments)
        move = fail_first_cutover(cluster, tenant, connection)
        connection.execute("COMMIT")
        move.assert_ends_in("succeeded")

    assert count_notes(cluster, tenant) == writer.result()[0] + 1


@pytest.mark.parametrize(
    "has_stored_routes", [True, pytest.param(False, marks=pytest.mark.extended)]
)
def test_routes_follow_a_promotion_while_the_catalog_waits_for_another_server(
    create_cluster, has_stored_routes
):
    servers = [{"name": "db-0", "replica_count": 3}, {"name": "db-1"}]
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, servers=servers)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    url = cluster.get_tenants()[tenant]["connection_url"]
    connect_to_tenant(cluster, tenant).close()
    with connect_to_server(cluster, "db-0") as connection:
        query = "SELECT count(*) FROM tenantshift.running_instances"
        wait_until(lambda: fetch_value(connection, query) == 3, "all starts of db-0 are recorded")
    list_instances(cluster, "db-1")[0].kill()
    restarted = [*cluster.get_processes("catalog"), *cluster.get_processes("gateway")]
    cluster.run_json("down", *(process.name for process in restarted))
    if not has_stored_routes:
        shutil.rmtree(cluster.get_process(GATEWAY).data_directory)
    for process in restarted:
        process.start()

    old_primary = get_primary_instance(cluster, "db-0")
    old_primary.kill()
    promote_standby(cluster, old_primary)

    def is_served():
        with (
            contextlib.suppress(psycopg.OperationalError),
            psycopg.connect(url, password=get_password(cluster), connect_timeout=2) as connection,
        ):
            return fetch_value(connection, "SELECT true")

    wait_until(is_served, f"the gateway routes {tenant} to the new primary")
