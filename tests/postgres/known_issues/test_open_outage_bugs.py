"""Known outages of PostgreSQL tenants and their moves. See docs/known-issues.md."""

import contextlib
import subprocess

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_unknown_handoffs import (
    accepts_connections,
    kill_processes,
    list_agents,
    start_processes,
    wait_for_database,
)
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    get_standby_agent,
)
from tests.postgres.support.external_server import (
    add_external_server,
    run_external_server,
    run_program,
)

pytestmark = pytest.mark.extended

RECOVERY_TIMEOUT_SECONDS = 30


@pytest.fixture
def cluster(create_cluster):
    postgres = {"parameters": {"max_prepared_transactions": "1"}}
    return create_postgres_cluster(create_cluster, app_server_count=0, postgres=postgres)


@pytest.fixture
def tenant(cluster):
    return cluster.create_tenants("db-0", file_count=0)[0]


@pytest.mark.xfail(reason="record-1", raises=TimeoutError)
def test_restarted_source_serves_a_moving_tenant_without_its_target(cluster):
    get_standby_agent(cluster, "db-0").kill()
    moving, resident = cluster.create_tenants("db-0", 2, file_count=0)
    source = [*list_agents(cluster, "db-0"), cluster.get_process("db-0-postgres-0")]
    with cluster.pause_operation_at("server.before_freeze", "move", moving, "--to=db-1"):
        kill_processes(*list_agents(cluster, "db-1"), *source)
    start_processes(*source)
    wait_for_database(cluster, "db-0", resident)
    wait_until(
        lambda: accepts_connections(cluster, "db-0", moving),
        f"db-0 serves {moving=}",
        RECOVERY_TIMEOUT_SECONDS,
    )


@pytest.mark.xfail(reason="record-3", raises=TimeoutError)
def test_prepared_grant_of_another_database_does_not_prevent_a_deletion(cluster, tenant):
    with connect_to_server(cluster, "db-0") as connection:
        grant = f'GRANT CREATE ON DATABASE "{tenant}" TO PUBLIC'
        connection.execute(f"BEGIN; {grant}; PREPARE TRANSACTION 'grant'")
    with cluster.start_command("tenant", "delete", tenant, "--yes") as command:
        try:
            wait_until(lambda: command.poll() == 0, "the deletion ends", RECOVERY_TIMEOUT_SECONDS)
        finally:
            command.kill()


@pytest.mark.xfail(reason="limits-3", raises=subprocess.CalledProcessError)
def test_paused_agent_of_a_stream_does_not_delay_a_fast_shutdown(create_cluster):
    with run_external_server(0) as (source,), run_external_server(0) as (target,):
        cluster = add_external_server(create_cluster, [source])
        url = f"postgresql://postgres@{target.address}/postgres"
        cluster.run_json("server", "add", "db-1", f"--connection-string={url}")
        (tenant,) = cluster.create_tenants("db-0", file_count=0)
        get_standby_agent(cluster, "db-0").kill()
        arguments = ("move", tenant, "--to=db-1", "--strategy=stream")
        with cluster.pause_operation_at("postgres.after_first_round", *arguments):
            with source.connect() as connection:
                connection.execute("CREATE TABLE unconfirmed_wal ()")
            timeout = f"--timeout={RECOVERY_TIMEOUT_SECONDS}"
            run_program("pg_ctl", "stop", "-D", source.pgdata, "--mode=fast", timeout)


@pytest.mark.xfail(reason="connector-4", raises=AssertionError)
def test_tenant_moves_while_a_pipeline_never_drains(cluster, tenant):
    def send_statement():
        pgconn.send_query_params(b"SELECT pg_sleep(0.02)", None)
        pgconn.pipeline_sync()
        pgconn.flush()

    with contextlib.closing(connect_to_tenant(cluster, tenant)) as client:
        pgconn = client.pgconn
        pgconn.enter_pipeline_mode()
        send_statement()
        with cluster.start_command("move", tenant, "--to=db-1") as move:
            while move.poll() is None:
                send_statement()
                for _ in range(3):  # the rows, their end, and the reply to Sync
                    pgconn.get_result()
    assert move.returncode == 0
