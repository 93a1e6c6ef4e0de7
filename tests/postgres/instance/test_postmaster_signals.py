"""Signals that reach only a postmaster, whose open sessions continue."""

import contextlib
import signal
import time

import psutil
import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tenantshift.verification.process import is_process_alive
from tests.postgres.support.connections import (
    connect_to_instance,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
    wait_for_problem,
)
from tests.postgres.support.gateways import pause_processes
from tests.postgres.support.replicated_server import (
    assert_instances_have_rows,
    create_server,
    create_tenant,
    get_instances,
    insert_row,
    watch_log,
)

OBSERVATION_SECONDS = 8
"""More than twice the watchdog's delay."""


@pytest.fixture(scope="module")
def replicated_cluster(create_shared_cluster):
    return create_server(create_shared_cluster)


@pytest.fixture(scope="module")
def single_cluster(create_shared_cluster):
    return create_server(create_shared_cluster, replica_count=1)


def find_checkpointer(connection):
    query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    return psutil.Process(fetch_value(connection, query))


def wait_for_login(cluster, instance):
    def try_login():
        instance.start()  # As the host's supervisor does: a single instance exits with PostgreSQL.
        with contextlib.suppress(psycopg.OperationalError), connect_to_instance(cluster, instance):
            return True

    wait_until(try_login, f"{instance} admits a session")


@pytest.mark.parametrize("signal_name", ["SIGTERM", "SIGSTOP"])
@pytest.mark.parametrize("role", ["primary", "standby", "single"])
def test_instance_admits_sessions_again(request, role, signal_name):
    fixture_name = "single_cluster" if role == "single" else "replicated_cluster"
    cluster = request.getfixturevalue(fixture_name)
    tenant = create_tenant(cluster)
    insert_row(cluster, tenant)
    instance = get_instances(cluster)[1 if role == "standby" else 0]

    with contextlib.closing(connect_to_instance(cluster, instance)) as connection:
        postmaster = find_checkpointer(connection).parent()
        postmaster.send_signal(signal.Signals[signal_name])
        if signal_name == "SIGTERM":
            wait_until(lambda: not is_process_alive(postmaster), "the postmaster has exited")
        wait_for_login(cluster, instance)

    assert_instances_have_rows(cluster, tenant, 1)


def test_long_shutdown_is_reported_and_stays_clean(single_cluster):
    cluster = single_cluster
    cluster.start()
    (instance,) = get_instances(cluster)
    read_log = watch_log(instance)
    with connect_to_instance(cluster, instance) as connection:
        checkpointer = find_checkpointer(connection)
    postmaster = checkpointer.parent()

    with pause_processes([checkpointer]):
        postmaster.send_signal(signal.SIGINT)
        time.sleep(OBSERVATION_SECONDS)
        wait_for_problem(cluster, "db-0 .*(not healthy|cannot commit)")
        assert is_process_alive(postmaster)

    wait_for_login(cluster, instance)
    assert "database system was shut down at" in read_log()


def test_postmaster_without_a_supervisor_is_reported(create_cluster):
    """An adopted server has no supervisor either."""
    cluster = create_server(create_cluster, replica_count=1)
    wait_until(lambda: not cluster.run_json("status")["problems"], "status has no problem")
    (instance,) = get_instances(cluster)
    with (
        pause_processes([instance.find_process()]),
        contextlib.closing(connect_to_instance(cluster, instance)) as connection,
    ):
        postmaster = find_checkpointer(connection).parent()
        with pause_processes([postmaster]):
            wait_for_problem(cluster, "postmaster is suspended")
        wait_until(
            lambda: "postmaster is suspended" not in str(cluster.run_json("status")["problems"]),
            "the problem is cleared",
        )
        postmaster.terminate()
        wait_for_problem(cluster, "PostgreSQL is shutting down")


def test_shutdown_does_not_wait_for_the_stream_of_a_paused_agent(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    (instance,) = get_instances(cluster)
    get_standby_agent(cluster, "db-0").kill()
    arguments = ("move", tenant, "--to=db-1", "--strategy=stream")
    with cluster.pause_operation_at("postgres.after_first_round", *arguments):
        with connect_to_instance(cluster, instance) as connection:
            connection.execute("CREATE TABLE unconfirmed_wal ()")
            postmaster = find_checkpointer(connection).parent()
        read_log = watch_log(instance)

        postmaster.send_signal(signal.SIGINT)

        wait_until(lambda: "database system is shut down" in read_log(), "the shutdown has ended")
    assert "replication timeout" not in read_log()
    assert "abnormal" not in read_log()
