"""What the data API and the library show of commits that no standby has."""

import asyncio
import contextlib

import psycopg
import pytest

from tenantshift.protocol.postgres import CUTOVER_LOCK_KEY, LSN_SEQUENCE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.asynchronous_servers import run_asynchronous_cluster
from tests.postgres.support.connections import (
    connect_to_instance,
    connect_to_server,
    fetch_value,
    open_library_client,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.replicated_server import (
    COUNT_QUERY,
    create_server,
    create_tenant,
    disconnect_standbys,
    get_instances,
)

WAITING_QUERY = (
    "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = %s"
)


def lose_writes(create_cluster, clock_step_seconds):
    """Returns the value after a promotion, the ETags of the lost writes, and later ETags."""
    with run_asynchronous_cluster(create_cluster, ["db-0"], app_server_count=1) as cluster:
        return promote_lagging_standby(cluster, clock_step_seconds)


def promote_lagging_standby(cluster, clock_step_seconds):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    api, row = cluster.get_data_api(), (tenant, "note", "key")

    def put_value(value):
        return wait_until(lambda: api.put_row(*row, value).headers.get("etag"), "it is written")

    put_value(b"old")
    if clock_step_seconds:  # A step back leaves the sequence this far ahead of the clock.
        with connect_to_server(cluster, "db-0", tenant) as connection:
            query = f"SELECT setval('{LSN_SEQUENCE}', nextval('{LSN_SEQUENCE}') + %s)"
            connection.execute(query, [clock_step_seconds * 10**6])
    wait_for_standbys(cluster, "db-0")
    primary, _ = get_instances(cluster)
    with connect_to_instance(cluster, primary) as connection:
        disconnect_standbys(primary, connection)
    etags = {put_value(b"new") for _ in range(40)}  # PostgreSQL logs 32 values in advance.
    primary.kill()
    promote_standby(cluster, primary)
    wait_until(lambda: api.get_row(*row).status == 200, "the standby serves")
    result = api.get_row(*row).body, etags, {put_value(b"other") for _ in range(40)}
    cluster.stop()
    return result


@pytest.mark.parametrize("clock_step_seconds", [0, 3600])
def test_etag_does_not_recur_after_an_asynchronous_promotion(create_cluster, clock_step_seconds):
    value, lost_etags, later_etags = lose_writes(create_cluster, clock_step_seconds)
    assert value == b"old"
    assert not lost_etags & later_etags


@pytest.mark.xfail(
    reason="assumption in docs/guarantees.md: a signal ends a commit's wait",
    strict=True,
    raises=AssertionError,
)
def test_commit_that_pg_cancel_backend_ends_stays_invisible_without_its_quorum(create_cluster):
    cluster = create_server(create_cluster, 2)
    tenant = create_tenant(cluster)
    primary, _ = get_instances(cluster)
    with (
        contextlib.closing(connect_to_instance(cluster, primary, tenant)) as writer,
        connect_to_instance(cluster, primary, tenant) as reader,
    ):
        disconnect_standbys(primary, reader)
        writer.pgconn.send_query(b"INSERT INTO note DEFAULT VALUES")
        wait_until(lambda: fetch_value(reader, WAITING_QUERY, tenant), "the commit waits")

        reader.execute("SELECT pg_cancel_backend(%s)", [writer.info.backend_pid])

        query = "SELECT backend_xid IS NULL FROM pg_stat_activity WHERE pid = %s"
        wait_until(lambda: fetch_value(reader, query, writer.info.backend_pid), "it has ended")
        assert fetch_value(reader, COUNT_QUERY) == 0


async def test_commit_that_the_library_abandons_stays_invisible_without_its_quorum(create_cluster):
    cluster = create_server(create_cluster, 2)
    tenant = create_tenant(cluster)
    primary, _ = get_instances(cluster)

    async def insert_row():
        async with client.begin_transaction(tenant) as connection:
            await connection.execute("INSERT INTO note DEFAULT VALUES")
            disconnect_standbys(primary, monitor)

    with contextlib.closing(connect_to_instance(cluster, primary, tenant)) as monitor:
        async with open_library_client(cluster) as client:
            writer = asyncio.create_task(insert_row())
            while not writer.done() and not fetch_value(monitor, WAITING_QUERY, tenant):
                await asyncio.sleep(0.05)

            writer.cancel()

            with pytest.raises(asyncio.CancelledError):
                await writer
        assert fetch_value(monitor, COUNT_QUERY) == 0


def raise_rollback():
    raise psycopg.Rollback


@pytest.mark.parametrize("ending", ["none", "exception", "COMMIT", "ROLLBACK"])
async def test_library_block_that_reads_an_unreplicated_row_fails(create_cluster, ending):
    cluster = create_server(create_cluster, 2)
    tenant = create_tenant(cluster)
    primary, _ = get_instances(cluster)
    async with open_library_client(cluster) as client, contextlib.AsyncExitStack() as block:
        connection = await block.enter_async_context(client.begin_transaction(tenant))
        with connect_to_instance(cluster, primary, tenant) as writer:
            disconnect_standbys(primary, writer)
            writer.execute("INSERT INTO note DEFAULT VALUES")
        assert await (await connection.execute(COUNT_QUERY)).fetchone() == (1,)
        if ending == "exception":
            block.callback(raise_rollback)
        elif ending != "none":
            await connection.execute(ending)

        with pytest.raises(psycopg.OperationalError):
            await block.aclose()


async def test_explicit_rollback_ends_a_library_block_without_an_error(create_cluster):
    cluster = create_server(create_cluster, 2)
    tenant = create_tenant(cluster)
    async with open_library_client(cluster) as client:
        for statement in ("INSERT INTO note DEFAULT VALUES", "SELECT 1 / 0"):
            async with client.begin_transaction(tenant) as connection:
                assert await (await connection.execute(COUNT_QUERY)).fetchone() == (0,)
                with contextlib.suppress(psycopg.errors.DivisionByZero):
                    await connection.execute(statement)
                raise psycopg.Rollback
        for statement in ("ROLLBACK", "COMMIT"):
            async with client.begin_transaction(tenant) as connection:
                await connection.execute("INSERT INTO note DEFAULT VALUES")
                await connection.execute(statement)
        with connect_to_server(cluster, "db-0", tenant) as observer:
            assert fetch_value(observer, "SELECT pg_try_advisory_lock(%s)", CUTOVER_LOCK_KEY)
