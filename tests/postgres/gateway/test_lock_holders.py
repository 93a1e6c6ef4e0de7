"""A cutover releases no advisory lock, unless the tenant has `--end-lock-holders`."""

import contextlib

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.gateway.test_dependent_sessions import (
    END_HOLDERS,
    LOCK_QUERY,
    start_waiting_for_lock,
)
from tests.postgres.gateway.test_pooled_clients import (
    create_session_tenant,
    fail_first_cutover,
    send_batches,
)
from tests.postgres.support.connections import connect_to_tenant, create_postgres_cluster

UNLOCK_QUERY = "SELECT pg_advisory_unlock(1)"


@pytest.fixture(
    scope="module",
    params=[
        pytest.param({"max_write_pause_ms": 20_000}, id="long wait", marks=pytest.mark.extended),
        pytest.param({}, id="default wait"),
    ],
)
def cluster(create_shared_cluster, request):
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, moves=request.param)


def has_result(connection):
    connection.pgconn.consume_input()
    return not connection.pgconn.is_busy()


def test_session_that_waits_for_an_idle_sessions_lock_prevents_no_move(cluster):
    tenant = create_session_tenant(cluster, END_HOLDERS)
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as leader,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as candidate,
    ):
        with cluster.suspend_operation_at(
            "server.before_freeze", "move", tenant, "--to=db-1"
        ) as move:
            leader.execute("SELECT pg_advisory_lock(1)")
            candidate.pgconn.send_query(b"SELECT pg_advisory_lock(1)")
        move.assert_ends_in("succeeded")


def test_session_keeps_its_pipelined_wait_for_an_advisory_lock(cluster):
    tenant, agent_log = create_session_tenant(cluster), cluster.get_primary("db-0").log_file
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as client,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as lock_holder,
    ):
        with cluster.suspend_operation_at(
            "server.before_freeze", "move", tenant, "--to=db-1"
        ) as move:
            lock_holder.execute(LOCK_QUERY)
            send_batches(client, "SELECT pg_sleep(0.1)", "SELECT pg_advisory_lock(1)")
            waiters = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
            wait_until(lambda: lock_holder.execute(waiters).rowcount, "the second batch waits")
            retry_count = agent_log.read_text().count("export_retrying")
        wait_until(lambda: agent_log.read_text().count("export_retrying") > retry_count, "it waits")
        assert lock_holder.execute(UNLOCK_QUERY).fetchone() == (True,)
        result = [client.pgconn.get_result() for _ in range(4)][-1]
        assert result.command_status == b"SELECT 1", result.error_message
        client.close()
        move.assert_ends_in("succeeded")


@pytest.mark.parametrize("has_waiter", [False, True])
def test_lock_protects_the_work_of_another_session_until_it_is_released(cluster, has_waiter):
    """session-1, closing-2"""
    tenant = create_session_tenant(cluster)
    with contextlib.ExitStack() as cleanup:
        holder, writer, waiter = (
            cleanup.enter_context(contextlib.closing(connect_to_tenant(cluster, tenant)))
            for _ in range(3)
        )

        def take_lock():
            holder.execute(LOCK_QUERY)
            if has_waiter:
                start_waiting_for_lock(waiter, holder)

        move = fail_first_cutover(cluster, tenant, writer, take_lock, begin="SELECT")
        writer.execute("INSERT INTO note DEFAULT VALUES")
        assert not (has_waiter and has_result(waiter))
        assert holder.execute(UNLOCK_QUERY).fetchone() == (True,)
        waiter.close()
        move.assert_ends_in("succeeded")


def test_move_names_the_holder_of_a_lock_and_waits_for_its_release(cluster):
    tenant, agent_log = create_session_tenant(cluster), cluster.get_primary("db-0").log_file
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as holder:
        holder.execute(LOCK_QUERY)
        operation_id = cluster.start_operation("move", tenant, "--to=db-1")
        reason = f"pid {holder.info.backend_pid} holds an advisory lock"
        wait_until(lambda: reason in agent_log.read_text(), "the cutover waits")
        assert holder.execute(UNLOCK_QUERY).fetchone() == (True,)
        cluster.assert_operation_reaches(operation_id, "succeeded")


def test_ended_lock_holders_other_session_ends_with_its_lock(cluster):
    """session-1"""
    tenant = create_session_tenant(cluster, END_HOLDERS)
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as holder,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as writer,
    ):
        holder.execute(LOCK_QUERY)
        cluster.run_json("move", tenant, "--to=db-1")
        for connection in (writer, holder):
            with pytest.raises(psycopg.OperationalError):
                connection.execute("INSERT INTO note DEFAULT VALUES")
