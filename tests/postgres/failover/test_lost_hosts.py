"""A host stops answering in a way that keepalives do not detect. Requires root."""

import asyncio
import contextlib

import psycopg
import pytest

from tenantshift.runtime.libpq import abort_connection
from tenantshift.verification.polling import wait_until
from tests.postgres.failover.test_partitions import (
    network_namespace,  # noqa: F401
    partition_processes,
)
from tests.postgres.gateway.test_superseded_routes import start_with_packet_filter
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    fetch_value,
    is_primary_instance,
    open_library_client,
    promote_standby,
)
from tests.postgres.support.gateways import GATEWAY, pause_processes
from tests.postgres.support.replicated_server import create_server, create_tenant, get_instances
from tests.support.mounts import mount_file_system, run_program

TIMEOUT_SECONDS = 120
"""Far below the 15 minutes for which Linux retransmits."""

pytestmark = pytest.mark.usefixtures("network_namespace")


def test_locks_of_a_lost_gateway_host_are_released(create_cluster):
    """A client that only stops reading keeps its transaction."""
    cluster = create_server(create_cluster, 1)
    packet_filter = start_with_packet_filter(cluster, cluster.get_processes())
    tenant, gateway = create_tenant(cluster), cluster.get_process(GATEWAY)
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as pooled,
        contextlib.closing(connect_to_server(cluster, "db-0", tenant)) as reader,
        connect_to_server(cluster, "db-0", tenant) as direct,
    ):
        rows = reader.cursor().stream("SELECT repeat('x', 100000) FROM generate_series(1, 1000)")
        next(rows)
        direct.execute("SELECT pg_advisory_lock(1)")
        pooled.pgconn.send_query(b"BEGIN; SELECT pg_advisory_xact_lock(1)")
        query = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
        wait_until(lambda: fetch_value(direct, query), "the statement waits")

        with partition_processes(packet_filter, [gateway], get_instances(cluster)):
            direct.execute("SELECT pg_advisory_unlock(1)")

            query = "SELECT pg_try_advisory_lock(1)"
            wait_until(lambda: fetch_value(direct, query), "the lock is free", TIMEOUT_SECONDS)
        assert sum(1 for _ in rows) == 999


async def test_library_block_on_a_paused_primary_fails_after_the_promotion(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    primary, *_ = get_instances(cluster)
    async with contextlib.AsyncExitStack() as cleanup:
        client = await cleanup.enter_async_context(open_library_client(cluster))
        cleanup.enter_context(contextlib.suppress(psycopg.OperationalError))  # the block's end
        connection = await cleanup.enter_async_context(client.begin_transaction(tenant))
        cleanup.callback(abort_connection, connection)
        cleanup.enter_context(pause_processes(primary.list_process_tree()))
        statement = asyncio.create_task(connection.execute("TABLE note"))

        await asyncio.to_thread(promote_standby, cluster, primary)

        await asyncio.wait([statement], timeout=TIMEOUT_SECONDS)
        has_failed = statement.done() and statement.exception()
    assert has_failed


@pytest.mark.extended
def test_primary_whose_disk_hangs_is_replaced(create_cluster):
    def has_new_primary():
        return any(is_primary_instance(cluster, item) for item in standbys)

    cluster = create_server(create_cluster)
    instances = get_instances(cluster)
    cluster.stop()
    with contextlib.ExitStack() as cleanup:
        for instance in instances:
            image, directory = cluster.directory / f"{instance.name}.img", instance.data_directory
            run_program("mkfs.ext4", "-q", "-d", directory, image, "1G")
            cleanup.enter_context(mount_file_system(directory, "--options=loop", image))
        cleanup.callback(cluster.stop)
        create_tenant(cluster)
        primary, *standbys = get_instances(cluster)

        run_program("fsfreeze", "--freeze", primary.data_directory)

        cleanup.callback(run_program, "fsfreeze", "--unfreeze", primary.data_directory)
        wait_until(has_new_primary, "a standby is promoted", 60)
