"""An accepted backup of an earlier timeline continues the generations of the later one."""

import contextlib
import signal

import psycopg

from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS
from tenantshift.verification.polling import wait_until
from tests.postgres.recovery.test_old_disks import start_restored_instance
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
)

GENERATION_QUERY = "SELECT generation FROM tenantshift.server"
UPTIME_QUERY = "SELECT extract(epoch FROM clock_timestamp() - pg_postmaster_start_time())"


def test_promotion_after_an_accepted_backup_waits_for_the_leases(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    instance = cluster.get_process("db-0-postgres-0")
    instance.kill(signal.SIGTERM)
    backup = instance.snapshot_disk()
    for starts_timeline in (True, False):  # Timeline 2, then timeline 1 again.
        instance.restore_disk(backup)
        start_restored_instance(cluster, instance, starts_timeline)
        cluster.start()
        cluster.create_tenants("db-0", file_count=0)  # The agent reports its ledger position.
    with connect_to_server(cluster, "db-0") as connection:
        generation = fetch_value(connection, GENERATION_QUERY)

    instance.kill(signal.SIGTERM)
    start_restored_instance(cluster, instance, starts_timeline=True)

    def find_uptime_after_takeover():
        with (
            contextlib.suppress(psycopg.OperationalError),
            connect_to_server(cluster, "db-0") as connection,
        ):
            has_taken_over = fetch_value(connection, GENERATION_QUERY) > generation
            return has_taken_over and fetch_value(connection, UPTIME_QUERY)

    assert wait_until(find_uptime_after_takeover, "an agent takes over") > PRIMARY_LEASE_SECONDS
