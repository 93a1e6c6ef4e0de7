"""A PgBouncer starts with the current routes of tenants that moved while it was down."""

import contextlib

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_unknown_handoffs import kill_processes, list_agents
from tests.postgres.support.connections import (
    COPY_IDENTITY,
    connect_to_pooler_console,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
)
from tests.postgres.support.poolers import POOLER, list_sidecars

NO_REDIRECT = [pytest.mark.extended, pytest.mark.xfail(reason="orm-2", strict=True)]


@pytest.fixture
def cluster(create_cluster):
    return create_postgres_cluster(create_cluster, 3, app_server_count=0, orchestrator_count=1)


@pytest.fixture
def reaches_moved_tenant(cluster):
    """One tenant moves twice, and another is deleted, while PgBouncer and its sidecars are down."""
    deleted, moved = cluster.create_tenants("db-0", 2, file_count=0)
    for tenant in (deleted, moved):
        connect_to_tenant(cluster, tenant).close()
    url, password = cluster.get_tenants()[moved]["connection_url"], get_password(cluster)
    cluster.run_json("down", POOLER)
    kill_processes(*list_sidecars(cluster))
    cluster.run_json("tenant", "delete", deleted, "--yes")
    for server in ("db-1", "db-2"):
        cluster.run_json("move", moved, f"--to={server}")
    with connect_to_server(cluster, "db-2", moved) as connection:
        expected = fetch_value(connection, f"SELECT {COPY_IDENTITY}")

    def reaches_tenant():
        with (
            contextlib.suppress(psycopg.OperationalError),
            psycopg.connect(url, password=password, connect_timeout=5) as client,
        ):
            return fetch_value(client, f"SELECT {COPY_IDENTITY}") == expected

    return reaches_tenant


@pytest.mark.parametrize(
    "stopped",
    ["none", "source", "orchestrator", pytest.param("source and orchestrator", marks=NO_REDIRECT)],
)
def test_pgbouncer_starts_with_the_current_route(cluster, reaches_moved_tenant, stopped):
    """orm-2. On a busy machine, one start can exceed `MISSED_MOVES_TIMEOUT_SECONDS`."""

    def is_console_answering():
        with contextlib.suppress(psycopg.OperationalError), connect_to_pooler_console(cluster):
            return True

    if "orchestrator" in stopped:
        kill_processes(*cluster.get_processes("orchestrator"))
    if "source" in stopped:
        kill_processes(*list_agents(cluster, "db-0"))
    pooler = cluster.get_process(POOLER)
    for _ in range(5):
        pooler.start()
        wait_until(is_console_answering, "PgBouncer has started")
        if reaches_moved_tenant():
            return
        cluster.run_json("down", POOLER)
    pytest.fail("PgBouncer keeps the route to db-0")
