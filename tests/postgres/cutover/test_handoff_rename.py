"""The source's database is renamed in one transaction, and handed off in the next."""

import contextlib
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
    wait_for_problem,
)


@pytest.fixture
def cluster(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    get_standby_agent(cluster, "db-0").kill()
    return cluster


def has_lock_wait(connection, lock_type):
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = %s"
    return fetch_value(connection, query, lock_type)


def assert_source_serves(cluster, tenant):
    with connect_to_server(cluster, "db-0", tenant) as connection:
        query = "SELECT datdba::regrole::text FROM pg_database WHERE datname = current_database()"
        assert fetch_value(connection, query) == "tenant_owner"


def test_setting_that_starts_during_the_handoff_is_not_lost(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with (
        connect_to_server(cluster, "db-0") as operator,
        ThreadPoolExecutor(1) as executor,
        connect_to_server(cluster, "db-0", autocommit=False) as blocker,
    ):
        with cluster.pause_operation_at(
            "server.before_handoff_committed", "move", tenant, "--to=db-1"
        ) as move:
            blocker.execute("LOCK tenantshift.log IN SHARE MODE")
        wait_until(
            lambda: has_lock_wait(blocker, "relation"), "the handoff runs its last statement"
        )
        statement = f"ALTER DATABASE \"{tenant}\" SET TimeZone = 'Asia/Tokyo'"
        change = executor.submit(operator.execute, statement)
        wait_until(
            lambda: change.done() or has_lock_wait(blocker, "object"), "the change has begun"
        )
    move.assert_ends_in("succeeded")
    with connect_to_server(cluster, "db-1", tenant) as connection:
        assert change.exception() or fetch_value(connection, "SHOW TimeZone") == "Asia/Tokyo"


@pytest.mark.parametrize("subject", ["DATABASE", "ROLE CURRENT_USER IN DATABASE"])
def test_setting_that_waits_for_the_rename_rolls_the_move_back(cluster, subject):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with (
        connect_to_server(cluster, "db-0") as operator,
        ThreadPoolExecutor(1) as executor,
        connect_to_server(cluster, "db-0", autocommit=False) as blocker,
    ):
        with cluster.pause_operation_at(
            "server.before_handoff_committed", "move", tenant, "--to=db-1"
        ) as move:
            blocker.execute("SELECT FROM tenantshift.databases FOR UPDATE")
        wait_until(lambda: has_lock_wait(blocker, "transactionid"), "the rename is uncommitted")
        statement = f"ALTER {subject} \"{tenant}\" SET TimeZone = 'Asia/Tokyo'"
        change = executor.submit(operator.execute, statement)
        wait_until(lambda: change.done() or has_lock_wait(blocker, "object"), "the change waits")
    change.result()

    move.assert_ends_in("failed")
    assert_source_serves(cluster, tenant)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        assert fetch_value(connection, "SHOW TimeZone") == "Asia/Tokyo"


@contextlib.contextmanager
def break_at_function(pid, function):
    """Yields a function that returns once process `pid` is suspended at the start of `function`."""

    def wait_for_output(text):
        if not any(text in line for line in debugger.stdout):
            raise EOFError(f"gdb has exited without {text=}")

    argv = ["gdb", "--quiet", "--nx", f"--pid={pid}", "-ex", "handle all nostop pass"]
    argv += ["-ex", f"break {function}", "-ex", "continue"]
    with subprocess.Popen(
        argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as debugger:
        try:
            wait_for_output("Breakpoint 1 at")
            yield lambda: wait_for_output("Breakpoint 1,")
        finally:
            debugger.communicate("detach\n")


@pytest.mark.extended
@pytest.mark.skipif(not shutil.which("gdb"), reason="needs gdb")
def test_setting_whose_backend_stalls_before_its_lock_is_not_lost(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    statement = f"ALTER DATABASE \"{tenant}\" SET TimeZone = 'Asia/Tokyo'"
    with connect_to_server(cluster, "db-0") as operator, ThreadPoolExecutor(1) as executor:
        pid = operator.info.backend_pid
        with contextlib.ExitStack() as stall:
            wait_for_breakpoint = stall.enter_context(
                break_at_function(pid, "shdepLockAndCheckObject")
            )
            change = executor.submit(operator.execute, statement)
            wait_for_breakpoint()
            result = cluster.run_command("move", tenant, "--to=db-1")
        change.result()
    assert result.returncode == 1
    with connect_to_server(cluster, "db-0", tenant) as connection:
        assert fetch_value(connection, "SHOW TimeZone") == "Asia/Tokyo"


def test_only_a_statement_that_makes_no_progress_stops_a_handoff(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    query = "SELECT state = 'active' FROM pg_stat_activity WHERE pid = %s"
    with (
        connect_to_server(cluster, "db-0") as observer,
        connect_to_server(cluster, "db-0") as report,
        ThreadPoolExecutor(1) as executor,
    ):
        pid = report.info.backend_pid
        executor.submit(report.execute, "DO 'BEGIN LOOP END LOOP; END'")
        try:
            wait_until(lambda: fetch_value(observer, query, pid), "the statement runs")
            os.kill(pid, signal.SIGSTOP)
            result = cluster.run_command("move", tenant, "--to=db-1")
            assert f"pid {pid} makes no progress" in " ".join(result.stderr.split())
            assert_source_serves(cluster, tenant)

            os.kill(pid, signal.SIGCONT)

            cluster.run_json("move", tenant, "--to=db-1")
            assert fetch_value(observer, query, pid)
        finally:
            os.kill(pid, signal.SIGCONT)
            report.cancel_safe()


def test_source_stays_frozen_while_another_database_has_the_name_it_gave_up(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_server(cluster, "db-0") as connection:
        step = "postgres.after_handoff_rename"
        with cluster.pause_operation_at(step, "move", tenant, "--to=db-1") as move:
            for index in range(2):
                cluster.get_process(f"db-0-{index}").kill()
        connection.execute(f'CREATE DATABASE "{tenant}"')
        cluster.start()

        wait_for_problem(cluster, f'another database called "{tenant}"')
        query = "SELECT datallowconn FROM pg_database WHERE datname = %s"
        assert fetch_value(connection, query, f"{tenant}.1.old") is False
        connection.execute(f'DROP DATABASE "{tenant}"')
    move.assert_ends_in("failed")
    assert_source_serves(cluster, tenant)


def test_next_agent_reverts_a_rename_without_a_handoff(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    step = "postgres.after_handoff_rename"
    with cluster.pause_operation_at(step, "move", tenant, "--to=db-1") as move:
        for index in range(2):
            cluster.get_process(f"db-0-{index}").kill()
    next_freeze = cluster.arm_failpoint("server.before_freeze", "suspend")
    cluster.start()

    with next_freeze.keep_suspended():
        assert_source_serves(cluster, tenant)
    move.assert_ends_in("succeeded")
    cluster.assert_converged()
