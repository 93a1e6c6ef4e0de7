"""Cutovers that must end an idle session, because another session waits for its advisory lock.

Only a move's first cutover can: afterwards the wait is a long transaction, which blocks the next.
So this fleet's cutovers wait 5 s for transactions. tests/unit/pgbouncer/test_sessions.py checks in
virtual time that the default wait suffices, and `-m extended` does so on a real fleet.
"""

import contextlib

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_dependent_sessions import LOCK_QUERY, start_waiting_for_lock
from tests.postgres.pgbouncer.test_pooled_clients import (
    create_session_tenant,
    fail_first_cutover,
    send_batches,
)
from tests.postgres.support.connections import connect_to_tenant, create_postgres_cluster


@pytest.fixture(
    scope="module",
    params=[
        pytest.param({"max_write_pause_ms": 20_000}, id="long wait"),
        pytest.param({}, id="default wait", marks=pytest.mark.extended),
    ],
)
def cluster(create_shared_cluster, request):
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, moves=request.param)


def has_result(connection):
    connection.pgconn.consume_input()
    return not connection.pgconn.is_busy()


@pytest.mark.usefixtures("stopped_standby_agent")
def test_session_that_waits_for_an_idle_sessions_lock_prevents_no_move(cluster):
    tenant = create_session_tenant(cluster)
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as leader,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as candidate,
    ):
        with cluster.pause_operation_at(
            "server.before_freeze", "move", tenant, "--to=db-1"
        ) as move:
            leader.execute("SELECT pg_advisory_lock(1)")
            candidate.pgconn.send_query(b"SELECT pg_advisory_lock(1)")
        move.assert_ends_in("succeeded")


@pytest.mark.usefixtures("stopped_standby_agent")
def test_session_keeps_its_pipelined_wait_for_an_advisory_lock(cluster):
    tenant = create_session_tenant(cluster)
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as client,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as lock_holder,
    ):
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        with cluster.pause_operation_at(
            "server.before_freeze", "move", tenant, "--to=db-1"
        ) as move:
            send_batches(client, "SELECT pg_sleep(0.1)", "SELECT pg_advisory_lock(1)")
            waiters = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
            wait_until(lambda: lock_holder.execute(waiters).rowcount, "the second batch waits")
        move.assert_ends_in("succeeded")
        result = [client.pgconn.get_result() for _ in range(4)][-1]
        assert result.command_status == b"SELECT 1", result.error_message


@pytest.mark.usefixtures("stopped_standby_agent")
def test_lock_holders_other_session_ends_with_its_lock(cluster):
    """session-1: The cutover gives up, because the waiter's transaction then stays open."""
    tenant = create_session_tenant(cluster)
    with contextlib.ExitStack() as cleanup:
        holder, writer, waiter = (
            cleanup.enter_context(contextlib.closing(connect_to_tenant(cluster, tenant)))
            for _ in range(3)
        )
        holder.execute(LOCK_QUERY)
        writer.execute("SELECT")
        move = fail_first_cutover(
            cluster, tenant, waiter, lambda: start_waiting_for_lock(waiter, holder)
        )
        wait_until(lambda: has_result(waiter), "the waiter has the lock")
        with pytest.raises(psycopg.OperationalError):
            writer.execute("INSERT INTO note DEFAULT VALUES")
        waiter.close()
        move.assert_ends_in("succeeded")
