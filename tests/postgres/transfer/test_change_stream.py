import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.transfer.change_stream import ChangeStream
from tenantshift.protocol.errors import RefusedError
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
)

STATE_QUERY = """
SELECT sync_state, flush_lsn IS NOT NULL FROM pg_stat_replication WHERE write_lsn IS NOT NULL
"""
RELEASE_QUERY = "SELECT FROM pg_replication_slots WHERE slot_name = %s AND confirmed_flush_lsn > %s"
COMMIT_WAIT_QUERY = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    """An agent's commit would wait for the absent standby, and block the creation of a slot."""
    cluster = create_postgres_cluster(create_shared_cluster, 1, app_server_count=0)
    for agent in ("db-0-0", "db-0-1"):
        cluster.get_process(agent).kill()
    return cluster


@contextlib.asynccontextmanager
async def open_stream(connection, starts_stream=True):
    info = connection.info
    parameters = {key: getattr(info, key) for key in ("host", "port", "dbname", "user", "password")}
    generation = fetch_value(connection, "SELECT generation FROM tenantshift.server")
    with contextlib.closing(PostgresServer(parameters, 15, generation)) as server:
        session = await server.open_session("postgres")
        stream = ChangeStream(server, await server.open_session("postgres", replication="database"))
        if starts_stream:
            await stream.try_start(timeout_seconds=45)
        yield stream, session


async def run_round(stream, session):
    await stream.begin_snapshot(session)
    (await stream.read_changes({})).close()
    await session.execute("COMMIT")
    await stream.send_status()


async def check_receiver(cluster, connection, has_flush_position):
    def wait_for_row(query, *parameters):
        wait_until(lambda: connection.execute(query, parameters or None).rowcount, query)

    async with open_stream(connection) as (stream, session):
        lsn = fetch_value(connection, "SELECT pg_current_wal_insert_lsn()")
        await run_round(stream, session)
        while not connection.execute(RELEASE_QUERY, [stream.slot_name, lsn]).rowcount:
            await asyncio.sleep(0.05)
            await stream.send_status()
        expected = ("async", has_flush_position)
        wait_until(lambda: connection.execute(STATE_QUERY).fetchone() == expected, "it is async")
        if has_flush_position:
            return
        with connect_to_server(cluster, "db-0") as writer, ThreadPoolExecutor(1) as executor:
            executor.submit(writer.execute, "SELECT pg_logical_emit_message(true, '', '')")
            try:
                wait_for_row(COMMIT_WAIT_QUERY)
                lsn = fetch_value(connection, "SELECT pg_current_wal_insert_lsn()")
                await run_round(stream, session)
                wait_for_row("SELECT FROM pg_stat_replication WHERE write_lsn > %s", lsn)
                assert not connection.execute(RELEASE_QUERY, [stream.slot_name, lsn]).rowcount
                assert connection.execute(COMMIT_WAIT_QUERY).rowcount
            finally:
                writer.cancel()


async def test_table_that_is_rewritten_while_the_slot_is_created_is_decoded(cluster):
    """The creation waits for the open transactions twice, and ignores DDL during its first wait."""
    wait_query = "SELECT FROM pg_locks WHERE transactionid = ANY(%s::xid[]) AND NOT granted"

    async def wait_for_slot(*xids):
        while not connection.execute(wait_query, [list(xids)]).rowcount:
            await asyncio.sleep(0.01)

    def begin_transaction(writer, statement="SELECT"):
        writer.execute(f"BEGIN; {statement}")
        return fetch_value(writer, "SELECT pg_current_xact_id()::xid::text")

    with contextlib.ExitStack() as stack:
        connection, first, rewriter, last, writer = (
            stack.enter_context(connect_to_server(cluster, "db-0")) for _ in range(5)
        )
        connection.execute("CREATE TABLE issue (id int)")
        async with asyncio.timeout(180), open_stream(connection, False) as (stream, session):
            first_xid = begin_transaction(first)
            starting = asyncio.create_task(stream.try_start(timeout_seconds=120))
            await wait_for_slot(first_xid)
            last_xid = begin_transaction(last)
            rewriter_xid = begin_transaction(rewriter, "TRUNCATE issue")
            first.execute("COMMIT")
            await wait_for_slot(last_xid, rewriter_xid)
            rewriter.execute("COMMIT")
            begin_transaction(writer, "INSERT INTO issue VALUES (1)")
            last.execute("COMMIT")
            query = "SELECT FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted"
            while not (starting.done() or connection.execute(query).rowcount):
                await asyncio.sleep(0.01)
            writer.execute("COMMIT")
            await starting
            assert stream.is_started
            await run_round(stream, session)


async def test_schema_that_is_renamed_before_the_first_snapshot_is_refused(cluster):
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE SCHEMA blue")
        async with open_stream(connection) as (stream, session):
            await stream.check_schema_names(session)
            connection.execute("ALTER SCHEMA blue RENAME TO green")
            with pytest.raises(RefusedError, match="schema green"):
                await stream.check_schema_names(session)


@pytest.mark.parametrize(
    ("standby_names", "has_flush_position"), [("", True), ("ANY 1 (*)", False)]
)
def test_stream_releases_wal_and_acknowledges_no_commit(cluster, standby_names, has_flush_position):
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{standby_names}'")
        connection.execute("SELECT pg_reload_conf()")
        try:
            wait_until(
                lambda: fetch_value(connection, "SHOW synchronous_standby_names") == standby_names,
                "the server has reloaded its settings",
            )
            check = check_receiver(cluster, connection, has_flush_position)
            asyncio.run(asyncio.wait_for(check, 180))
        finally:
            connection.execute("ALTER SYSTEM RESET synchronous_standby_names")
            connection.execute("SELECT pg_reload_conf()")
