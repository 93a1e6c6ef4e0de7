"""Reinstallations that are partial, repeated or late, and restarts of a whole server."""

import asyncio
import contextlib
import json
import shutil
import signal

import pytest

from tenantshift.postgres.instance.control_file import read_control_fields, run_program
from tenantshift.postgres.instance.settings import Installation, ReinstallInstance
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.credentials import read_credentials
from tenantshift.runtime.rpc import TcpNetwork
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_instance,
    connect_to_tenant,
    create_postgres_cluster,
    is_primary_instance,
    list_instances,
    promote_standby,
)
from tests.postgres.support.patroni import run_patronictl
from tests.postgres.support.replicated_server import (
    COUNT_QUERY,
    assert_instances_have_rows,
    create_server,
    create_tenant,
    execute_when_available,
    get_instances,
    insert_row,
)


def request_reinstallation(cluster, instance, ended_incarnation):
    """Acts as a hook that reaches only `instance`."""
    processes = json.loads((cluster.state_directory / "cluster.json").read_text())["processes"]
    (address,) = (item["rpc_address"] for item in processes if item["name"] == instance.name)
    token = read_credentials(cluster.state_directory / "credentials.json").cluster_tokens[0]
    request = ReinstallInstance(Installation(ended_incarnation, MAJOR_VERSION))

    async def send_request():
        with contextlib.closing(TcpNetwork(lambda: token, None)) as network:
            await network.call(address, request, 30)

    asyncio.run(send_request())


def test_reinstallation_of_one_standby_does_not_spread(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    insert_row(cluster, tenant)
    _, standby, _ = get_instances(cluster)
    request_reinstallation(cluster, standby, 1)
    path = standby.data_directory / "installation.json"
    wait_until(lambda: json.loads(path.read_text())["ended_incarnation"], f"{standby} is erased")

    cluster.stop()
    cluster.start()

    assert_instances_have_rows(cluster, tenant, 1)


def test_late_reinstallation_is_refused(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    cluster.run_json("rebuild", "db-0")
    tenant = create_tenant(cluster)

    with pytest.raises(RefusedError, match="incarnation=2"):
        request_reinstallation(cluster, get_instances(cluster)[0], 1)

    assert_instances_have_rows(cluster, tenant, 0)


@pytest.mark.parametrize("replica_count", [1, 2])
def test_second_reinstallation_changes_the_version(create_cluster, replica_count):
    script = 'for version in 17 15; do "$0" server reinstall --postgres-version=$version; done'
    hooks = {"reverse": ["sh", "-ec", script, str(DEFAULT_EXECUTABLE)]}
    servers = [{"name": "db-0", "replica_count": replica_count}, {"name": "db-1"}]
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, hooks=hooks, servers=servers
    )

    cluster.run_json("rebuild", "db-0", "--hook=reverse")

    for instance in list_instances(cluster, "db-0"):
        with connect_to_instance(cluster, instance) as connection:
            assert connection.info.server_version // 10_000 == 15


def test_up_without_a_fleet_file_creates_missing_certificates(create_cluster):
    """Version 0.1.0 created none for a fleet on loopback."""
    cluster = create_server(create_cluster, 2)
    tenant = create_tenant(cluster)
    cluster.stop()
    shutil.rmtree(cluster.state_directory / "tls")

    cluster.run_json("up")

    assert_instances_have_rows(cluster, tenant, 0)


def create_unlogged_row(cluster, *statements):
    tenant = create_tenant(cluster)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("; ".join(["ALTER TABLE note SET UNLOGGED", *statements]))
    insert_row(cluster, tenant)
    return tenant


@pytest.mark.parametrize("replica_count", [2, 3])
def test_clean_restart_keeps_unlogged_tables(create_cluster, replica_count):
    cluster = create_server(create_cluster, replica_count)
    tenant = create_unlogged_row(cluster)

    for row_count in (1, 2):
        cluster.stop()
        cluster.start()

        assert execute_when_available(cluster, tenant, COUNT_QUERY) == row_count
        assert insert_row(cluster, tenant) > row_count  # Its sequence is unlogged too.
    query = "SELECT count(*) FROM note WHERE id = 1"
    with connect_to_instance(cluster, get_instances(cluster)[0], tenant) as connection:
        connection.execute("SET enable_seqscan = off")
        assert connection.execute(query).fetchone() == (1,)


def test_unlogged_rows_do_not_return_after_another_primary(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_unlogged_row(cluster)
    first = get_instances(cluster)[0]
    first.kill(signal.SIGTERM)
    second = promote_standby(cluster, first)
    cluster.start()

    run_patronictl(second, "switchover", f"--candidate={first.name}", "--force")

    wait_until(lambda: is_primary_instance(cluster, first), f"{first} is promoted")
    assert execute_when_available(cluster, tenant, COUNT_QUERY) == 0
    assert not (first.data_directory / "unlogged-files").exists()


def enable_checksums(cluster):
    cluster.stop()
    for instance in list_instances(cluster, "db-0"):
        pgdata, programs = instance.data_directory / "pgdata", find_server_directory(MAJOR_VERSION)
        if read_control_fields(pgdata, programs)["Data page checksum version"] == "0":
            run_program(programs / "pg_checksums", "--enable", "-N", pgdata).check_returncode()
    cluster.start()


@pytest.mark.parametrize("has_checksums", [False, True])
def test_clean_restart_keeps_an_unlogged_table_with_a_gist_index(create_cluster, has_checksums):
    cluster = create_server(create_cluster, 2)
    if has_checksums:
        enable_checksums(cluster)
    insert_rows = "INSERT INTO note SELECT FROM generate_series(1, 5000)"  # It splits pages.
    create_index = "CREATE INDEX ON note USING gist (int4range(id, id + 1))"
    tenant = create_unlogged_row(cluster, create_index, insert_rows)

    for row_count in (5001, 10002):
        cluster.stop()
        cluster.start()

        assert execute_when_available(cluster, tenant, COUNT_QUERY) == row_count
        with connect_to_instance(cluster, get_instances(cluster)[0], tenant) as connection:
            connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
            query = "SELECT count(*) FROM note WHERE int4range(id, id + 1) && '(,)'"
            insert_row(cluster, tenant)  # The root page gets an LSN from the reset counter.
            assert connection.execute(query).fetchone() == (row_count + 1,)
            connection.execute(insert_rows)
            assert connection.execute(query).fetchone() == (row_count + 5001,)


@pytest.mark.extended
def test_superseded_primary_starts_without_rewriting_a_gist_index(create_cluster):
    cluster = create_server(create_cluster, 2)
    create_index = "CREATE INDEX ranges ON note USING gist (int4range(id, id + 1))"
    tenant = create_unlogged_row(cluster, create_index)
    first = get_instances(cluster)[0]
    with connect_to_instance(cluster, first, tenant) as connection:
        (path,) = connection.execute("SELECT pg_relation_filepath('ranges')").fetchone()
    first.kill(signal.SIGTERM)
    promote_standby(cluster, first)
    link = cluster.directory / "index"
    link.hardlink_to(first.data_directory / "pgdata" / path)
    expected = link.read_bytes()

    cluster.start()

    assert execute_when_available(cluster, tenant, COUNT_QUERY) == 0
    assert link.read_bytes() == expected
