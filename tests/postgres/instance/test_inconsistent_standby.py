"""A rewound instance that lacks the WAL to become consistent is a witness of a promotion."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.instance.test_torn_wal import reject_replication
from tests.postgres.support.connections import connect_to_instance, fetch_value, promote_standby
from tests.postgres.support.patroni import expire_leader_lock
from tests.postgres.support.replicated_server import (
    assert_instances_have_rows,
    crash_instances,
    create_server,
    create_tenant,
    get_instances,
    insert_row,
    stop_with_unsent_wal,
    watch_log,
)

# pg_rewind calls this function after it has copied the WAL, for the minimum recovery point.
BLOCK_REWIND = """
ALTER FUNCTION pg_current_wal_insert_lsn() RENAME TO get_insert_lsn;
CREATE FUNCTION pg_catalog.pg_current_wal_insert_lsn() RETURNS pg_lsn LANGUAGE plpgsql AS $$
BEGIN
    IF current_query() = 'SELECT pg_current_wal_insert_lsn()' THEN
        PERFORM pg_advisory_xact_lock(7001);
        RETURN get_insert_lsn() + {unflushed_bytes};
    END IF;
    RETURN get_insert_lsn();
END $$;
SELECT pg_advisory_lock(7001)
"""
IS_BLOCKED_QUERY = "SELECT count(*) FROM pg_locks WHERE objid = 7001 AND NOT granted"


@pytest.mark.parametrize("unflushed_bytes", [0, pytest.param(2**20, marks=pytest.mark.extended)])
def test_primary_that_crashes_just_after_a_rewind_is_replaced(create_cluster, unflushed_bytes):
    """With `unflushed_bytes`, the minimum recovery point is after the next timeline's fork."""
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    rewound, *_ = get_instances(cluster)
    stop_with_unsent_wal(cluster, rewound)
    primary = promote_standby(cluster, rewound)
    with connect_to_instance(cluster, primary) as connection:
        connection.execute(BLOCK_REWIND.format(unflushed_bytes=unflushed_bytes))
        rewound.start()
        wait_until(lambda: fetch_value(connection, IS_BLOCKED_QUERY), "pg_rewind has copied WAL")
        insert_row(cluster, tenant)
        reject_replication(cluster, primary)
        read_log = watch_log(rewound)
    wait_until(lambda: "rejects replication" in read_log(), f"{rewound} has replayed its WAL")
    assert "consistent recovery state reached" not in read_log()

    crash_instances(primary)
    expire_leader_lock(cluster, primary)
    primary.start()

    wait_until(lambda: "follows_crashed_primary" in read_log(), f"{rewound} restarts")
    assert_instances_have_rows(cluster, tenant, 1)
