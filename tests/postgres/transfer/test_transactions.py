"""Sessions and transactions that are open when a cutover begins."""

import asyncio
import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.sql.session import SessionLostError, SqlError
from tenantshift.protocol.postgres import CUTOVER_LOCK_KEY, LocateDatabase
from tenantshift.protocol.types import CopyId
from tenantshift.runtime.rpc import TcpNetwork
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    COPY_IDENTITY,
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
    open_library_client,
    open_source_server,
)
from tests.postgres.support.writers import check_writers

INSERT = "INSERT INTO note DEFAULT VALUES"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    postgres = {"max_retained_wal_bytes": 64 << 20}
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, postgres=postgres)


@pytest.fixture
def tenant(cluster):
    (name,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, name) as connection:
        connection.execute("CREATE TABLE note (id serial PRIMARY KEY)")
    return name


def connect_to_source(cluster, tenant, user="tenant_owner"):
    return connect_to_server(cluster, "db-0", tenant, user)


def count_notes(cluster, tenant):
    with connect_to_tenant(cluster, tenant) as connection:
        return fetch_value(connection, "SELECT count(*) FROM note")


def count_export_retries(cluster):
    agents = (cluster.get_process(f"db-0-{index}") for index in range(2))
    return sum(agent.log_file.read_text().count("export_retrying") for agent in agents)


def pause_before_freeze(cluster, tenant, strategy="stream"):
    arguments = ("move", tenant, "--to=db-1", f"--strategy={strategy}")
    return cluster.pause_operation_at("server.before_freeze", *arguments)


@pytest.fixture
def single_agent(cluster):
    """Keeps the other agent from taking over while a test holds the primary at a failpoint."""
    standby = get_standby_agent(cluster, "db-0")
    standby.kill()
    yield
    standby.start()
    assert_nothing_leaked(cluster)


@pytest.mark.usefixtures("single_agent")
@pytest.mark.parametrize("kind", ["pooled", "direct", "prepared"])
def test_open_transaction_delays_the_cutover_and_then_commits(cluster, tenant, kind):
    connect = connect_to_tenant if kind == "pooled" else connect_to_source
    agent_log = cluster.get_primary("db-0").log_file
    with check_writers(cluster, tenant) as writers, connect(cluster, tenant) as connection:
        with pause_before_freeze(cluster, tenant) as operation:
            connection.execute(
                f"BEGIN; {INSERT}" + "; PREPARE TRANSACTION 'x'" * (kind == "prepared")
            )
            retry_count = agent_log.read_text().count("export_retrying")
        wait_until(
            lambda: agent_log.read_text().count("export_retrying") > retry_count, "it unfreezes"
        )
        writers.wait_for_pooled_write()
        assert cluster.get_tenants()[tenant]["server"] == "db-0"

        connection.execute("COMMIT PREPARED 'x'" if kind == "prepared" else "COMMIT")
        operation.assert_ends_in("succeeded")

    assert count_notes(cluster, tenant) == 1


@pytest.mark.usefixtures("single_agent")
def test_fence_stops_a_superuser(cluster, tenant):
    arguments = ("move", tenant, "--to=db-1")
    with (
        connect_to_source(cluster, tenant, "postgres") as connection,
        cluster.pause_operation_at("postgres.after_fence", *arguments) as operation,
    ):
        with pytest.raises(psycopg.OperationalError):
            connection.execute(INSERT)
        with pytest.raises(psycopg.OperationalError, match="not currently accepting connections"):
            connect_to_source(cluster, tenant, "postgres")
    operation.assert_ends_in("succeeded")


@pytest.mark.parametrize(
    ("application", "expected"),
    [("", "(role tenant_owner)"), ("report %s", "(role tenant_owner, application 'report %s')")],
)
async def test_long_transaction_is_described_with_its_application(
    cluster, tenant, application, expected
):
    with connect_to_source(cluster, tenant) as connection:
        connection.execute("SELECT set_config('application_name', %s, false)", [application])
        connection.execute(f"BEGIN; {INSERT}")
        with contextlib.closing(open_source_server(cluster)) as server:
            description = await Fence(server, tenant).find_long_transaction(min_age_seconds=0)
        assert f"pid {connection.info.backend_pid} {expected} has been open" in description


async def test_fence_stops_a_backend_that_is_still_starting(cluster, tenant):
    database = tenant
    arguments = (cluster, "db-0", database, "tenant_owner")
    with ThreadPoolExecutor() as executor, connect_to_server(cluster, "db-0") as connection:
        starting = executor.submit(connect_to_server, *arguments, options="-c post_auth_delay=30")
        query = "SELECT count(*) FROM pg_locks JOIN pg_database ON oid = objid WHERE datname = %s"
        wait_until(lambda: fetch_value(connection, query, database), "the backend is starting")

        with contextlib.closing(open_source_server(cluster)) as server:
            await Fence(server, database).block_writes(grace_seconds=60)
            with pytest.raises(psycopg.OperationalError):
                starting.result().execute(INSERT)
            await Fence(server, database).unblock_writes()


async def test_fence_lets_transactions_start_until_its_advisory_lock_is_granted(cluster, tenant):
    with contextlib.closing(open_source_server(cluster)) as server:
        session = await server.open_session(tenant)
        fence = Fence(server, tenant, [session.pid])
        fencing = asyncio.create_task(fence.block_writes(grace_seconds=60, awaits_lock=True))
        query = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'advisory'"
        while not await server.fetch_rows(query):
            assert not fencing.done()
        with connect_to_source(cluster, tenant) as connection:
            connection.execute(INSERT)
        await session.execute("SELECT pg_advisory_lock(1)")
        await fencing
        assert await fence.is_blocked()
        await fence.unblock_writes()


async def test_only_an_error_before_the_commit_is_a_refusal(cluster, tenant):
    failing_query = "SELECT 1 / (random() * 0)::int"
    with contextlib.closing(open_source_server(cluster)) as server:
        session, insertion = (
            await server.open_session(tenant),
            "INSERT INTO public.note VALUES ({})",
        )
        with pytest.raises(SqlError):
            await session.commit_and_query([insertion.format(1), failing_query], "SELECT 1")
        with pytest.raises(SessionLostError):
            await session.commit_and_query([insertion.format(2)], failing_query)
        rows = await session.commit_and_query([insertion.format(3)], "TABLE public.note")
    assert rows == [["2"], ["3"]]


@pytest.mark.parametrize(
    ("failpoint", "server"),
    [("server.before_handoff_committed", "db-0"), ("server.before_import_activated", "db-1")],
)
def test_cutover_waits_for_a_session_that_exits_slowly(cluster, tenant, failpoint, server):
    # With `max(pid)` and no session, `psutil.Process(None)` would suspend this process.
    pids_query = "SELECT pid FROM pg_stat_activity WHERE starts_with(datname, %s) ORDER BY 1 DESC"
    waiting_query = (
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' "
        "AND query ~ 'target name' AND query_start < now() - interval '0.2 s'"
    )
    arguments = ("move", tenant, "--to=db-1", "--strategy=dump")
    with connect_to_server(cluster, server) as connection, contextlib.ExitStack() as repairs:
        with cluster.suspend_operation_at(failpoint, *arguments) as operation:
            backend = psutil.Process(fetch_value(connection, pids_query, tenant))
            backend.suspend()
            repairs.callback(backend.resume)
        wait_until(lambda: fetch_value(connection, waiting_query), "the agent waits for the exit")
    operation.assert_ends_in("succeeded")
    assert count_notes(cluster, tenant) == 0
    assert_nothing_leaked(cluster)


@pytest.mark.usefixtures("single_agent")
def test_stuck_move_drops_its_slot_before_the_disk_fills(cluster, tenant):
    target = cluster.get_process("db-1-postgres-0")
    arguments = ("move", tenant, "--to=db-1", "--strategy=stream")
    with connect_to_server(cluster, "db-0") as connection, contextlib.ExitStack() as repairs:
        with cluster.pause_operation_at("postgres.after_first_round", *arguments) as operation:
            repairs.enter_context(target.keep_paused())
        query = "SELECT max(slot_name::text) FROM pg_replication_slots WHERE restart_lsn > '0/0'"
        slot = wait_until(lambda: fetch_value(connection, query), "the move has a slot")
        connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 80 << 20))")
        wait_until(lambda: fetch_value(connection, query) != slot, "the slot is dropped")
    cluster.wait_for_operation(operation.id)

    assert "max_retained_wal_bytes" in cluster.list_moves(tenant=tenant)[0]["error"]


async def test_burst_of_lookups_does_not_exhaust_the_connections(cluster, tenant):
    cluster_file = json.loads((cluster.state_directory / "cluster.json").read_text())
    agent = cluster.get_primary("db-0").name
    (address,) = (
        item["rpc_address"] for item in cluster_file["processes"] if item["name"] == agent
    )
    request = LocateDatabase(CopyId(tenant, 1), server="db-0", incarnation=1)
    with connect_to_server(cluster, "db-0") as connection:
        request_count = 2 * int(fetch_value(connection, "SHOW max_connections"))

    with contextlib.closing(TcpNetwork(lambda: cluster_file["data_token"], None)) as network:
        calls = [network.call(address, request, 120) for _ in range(request_count)]
        replies = await asyncio.gather(*calls)

    assert {reply.location.database for reply in replies} == {tenant}


async def test_library_transactions_follow_moves_without_an_error(cluster, tenant):
    databases = []

    def move_there_and_back():
        cluster.run_json("move", tenant, "--to=db-1", "--strategy=stream")
        cluster.run_json("move", tenant, "--to=db-0", "--strategy=dump")

    async def insert_note(client):
        async with client.begin_transaction(tenant, timeout_seconds=120) as connection:
            cursor = await connection.execute(f"{INSERT} RETURNING {COPY_IDENTITY}")
            await asyncio.sleep(0.01)
        databases.append((await cursor.fetchone())[0])

    async def insert_notes(client, moves):
        while not moves.done():
            await insert_note(client)
        await insert_note(client)

    async with open_library_client(cluster) as client:
        await insert_note(client)
        with pytest.raises(ZeroDivisionError):
            async with client.begin_transaction(tenant) as connection:
                await connection.execute(INSERT)
                raise ZeroDivisionError
        moves = asyncio.create_task(asyncio.to_thread(move_there_and_back))
        await asyncio.gather(moves, *(insert_notes(client, moves) for _ in range(3)))

    assert len(set(databases)) == 3
    assert count_notes(cluster, tenant) == len(databases)


@pytest.mark.usefixtures("single_agent")
async def test_block_that_outlasts_the_cutovers_lock_wait_gets_no_block_terminated(cluster, tenant):
    """The second block starts once that wait has ended, and is open when the first one ends."""
    query = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ExclusiveLock'"
    with connect_to_server(cluster, "db-0") as monitor:
        async with (
            open_library_client(cluster) as client,
            contextlib.AsyncExitStack() as slow_block,
        ):
            async with client.begin_transaction(tenant), client.begin_transaction(tenant):
                pass  # The pool then has two connections, so neither block needs an agent.
            with pause_before_freeze(cluster, tenant) as operation:
                await slow_block.enter_async_context(client.begin_transaction(tenant))
                retry_count = count_export_retries(cluster)
            wait_until(
                lambda: fetch_value(monitor, query) or count_export_retries(cluster) > retry_count,
                "the cutover waits for its lock",
            )
            wait_until(lambda: not fetch_value(monitor, query), "that wait has ended")
            await asyncio.sleep(0.1)
            async with client.begin_transaction(tenant, timeout_seconds=120) as connection:
                await slow_block.aclose()
                await connection.execute(f"SELECT pg_sleep(1); {INSERT}")
    operation.assert_ends_in("succeeded")
    assert count_notes(cluster, tenant) == 1


@pytest.mark.parametrize(
    ("statement", "expected_error"),
    [
        ("SELECT pg_terminate_backend(pg_backend_pid())", psycopg.OperationalError),
        ("SELECT 1 / 0", psycopg.errors.InFailedSqlTransaction),
    ],
)
async def test_block_fails_if_a_handled_error_has_ended_its_transaction(
    cluster, tenant, statement, expected_error
):
    async with open_library_client(cluster) as client:
        with pytest.raises(expected_error, match="nothing was committed"):
            async with client.begin_transaction(tenant) as connection:
                with contextlib.suppress(psycopg.Error):
                    await connection.execute(statement)


async def test_block_fails_if_an_abandoned_stream_has_ended_its_transaction(cluster, tenant):
    query = "SELECT repeat('x', 100000), pg_sleep(0.01) FROM generate_series(1, 100000)"
    async with open_library_client(cluster) as client:
        with pytest.raises(psycopg.errors.InFailedSqlTransaction):
            async with client.begin_transaction(tenant) as connection:
                await connection.execute(INSERT)
                async for _ in connection.cursor().stream(query):
                    break
    assert count_notes(cluster, tenant) == 0


@pytest.mark.parametrize("isolation_level", [psycopg.IsolationLevel.REPEATABLE_READ, None])
async def test_first_query_of_a_block_takes_its_snapshot(cluster, tenant, isolation_level):
    async with (
        open_library_client(cluster) as client,
        client.begin_transaction(tenant, isolation_level=isolation_level) as connection,
    ):
        if isolation_level is None:
            await connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        with connect_to_source(cluster, tenant) as writer:
            for _ in range(2):
                writer.execute(INSERT)
                assert (await connection.execute("TABLE note")).rowcount == 1


@pytest.mark.parametrize("statement", [INSERT, "SELECT 1 / 0", "SELECT pg_advisory_unlock_all()"])
async def test_block_that_has_ended_does_not_hold_up_a_cutover(cluster, tenant, statement):
    async with open_library_client(cluster) as client:
        with contextlib.suppress(psycopg.errors.DivisionByZero):
            async with client.begin_transaction(tenant) as connection:
                await connection.execute(statement)
        with connect_to_source(cluster, tenant) as other:
            assert fetch_value(other, f"SELECT pg_try_advisory_lock({CUTOVER_LOCK_KEY})")


@pytest.mark.parametrize("statement", [INSERT, "SELECT 1 / 0"])
async def test_client_holds_the_cutover_lock_only_in_a_transaction(cluster, tenant, statement):
    """A client can be paused in any iteration of its event loop. No timeout ends an idle one."""
    query = f"""
        SELECT state FROM pg_stat_activity JOIN pg_locks USING (pid)
        WHERE datname = %s AND locktype = 'advisory' AND objid = {CUTOVER_LOCK_KEY & 0xFFFFFFFF}
    """
    states = set()

    async def run_block(client):
        with contextlib.suppress(psycopg.errors.DivisionByZero):
            async with client.begin_transaction(tenant) as connection:
                await asyncio.sleep(0)
                await connection.execute(statement)

    with connect_to_server(cluster, "db-0") as monitor:
        async with open_library_client(cluster) as client:
            for _ in range(20):
                block = asyncio.create_task(run_block(client))
                while not block.done():
                    # One query reads the two views at different times.
                    samples = [{*monitor.execute(query, [tenant])} for _ in range(2)]
                    states |= samples[0] & samples[1]
                    await asyncio.sleep(0)
                await block

    assert ("idle in transaction",) in states
    assert ("idle",) not in states
