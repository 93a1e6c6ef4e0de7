"""Known bugs of copies. See the known issues in README.md."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
)


@pytest.mark.xfail(reason="pgfault-14")
def test_setting_that_starts_during_the_handoff_is_not_lost(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    get_standby_agent(cluster, "db-0").kill()
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with (
        connect_to_server(cluster, "db-0") as operator,
        ThreadPoolExecutor(1) as executor,
        connect_to_server(cluster, "db-0", autocommit=False) as blocker,
    ):

        def has_lock_wait(lock_type):
            query = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = %s"
            return fetch_value(blocker, query, lock_type)

        with cluster.pause_operation_at(
            "server.before_handoff_committed", "move", tenant, "--to=db-1"
        ) as move:
            blocker.execute("LOCK tenantshift.log IN SHARE MODE")
        wait_until(lambda: has_lock_wait("relation"), "the handoff runs its last statement")
        statement = f"ALTER DATABASE \"{tenant}\" SET TimeZone = 'Asia/Tokyo'"
        change = executor.submit(operator.execute, statement)
        wait_until(lambda: change.done() or has_lock_wait("object"), "the change has begun")
    move.assert_ends_in("succeeded")
    with connect_to_server(cluster, "db-1", tenant) as connection:
        assert change.exception() or fetch_value(connection, "SHOW TimeZone") == "Asia/Tokyo"
