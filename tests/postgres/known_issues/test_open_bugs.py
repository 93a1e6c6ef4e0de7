"""Known bugs of the agents. See docs/known-issues.md."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.postgres.support.connections import (
    connect_to_tenant,
    create_postgres_cluster,
    get_primary_instance,
)


@pytest.mark.xfail(
    reason="assumption in docs/guarantees.md: a tenant's own statements create files",
    strict=True,
    raises=AssertionError,
)
def test_ddl_does_not_exceed_the_file_budget(create_cluster):
    file_budget = 2500
    cluster = create_postgres_cluster(
        create_cluster, 1, {"file_budget": file_budget}, app_server_count=0
    )
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection, contextlib.suppress(psycopg.Error):
        for batch in range(20):
            connection.execute("".join(f"CREATE TABLE t{batch}_{n} ();" for n in range(100)))
    directory = get_primary_instance(cluster, "db-0").data_directory
    assert len(list(directory.glob("pgdata/base/*/*"))) <= file_budget


@pytest.mark.extended
def test_tenant_with_steady_two_phase_commits_moves(create_cluster):
    postgres = {"parameters": {"max_prepared_transactions": "16"}}
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, postgres=postgres)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    stopped, identifiers = threading.Event(), itertools.count()

    def run_client(connection):
        with connection:
            while not stopped.wait(0.02):
                identifier = next(identifiers)
                connection.execute(f"BEGIN; PREPARE TRANSACTION '{identifier}'")
                stopped.wait(0.02)
                connection.execute(f"COMMIT PREPARED '{identifier}'")

    with ThreadPoolExecutor(8) as executor:
        try:
            for _ in range(8):
                executor.submit(run_client, connect_to_tenant(cluster, tenant))
            assert cluster.run_command("move", tenant, "--to=db-1").returncode == 0
        finally:
            stopped.set()
